"""The cost of a batch, estimated by the cluster's own planner from shapes alone. Nothing is written."""

import math
import time
from collections import Counter
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from privmm.chunks.format import get_item_size
from privmm.chunks.manifests import Matrix
from privmm.client.batch.budget import get_result_size
from privmm.client.batch.inputs import Input
from privmm.client.batch.ledger import read_ledger
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.summary import measure_blas_speed
from privmm.client.scoring.factors import iterate_blocks
from privmm.client.scoring.preparation import Preparer
from privmm.client.transport import create_path
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.planning import planner
from privmm.planning.cost_model import FleetSummary
from privmm.planning.factors import create_factor
from privmm.protocol.api import check_inner_dimension

if TYPE_CHECKING:
    from privmm.client.client import Client

# Assumed, not fitted. journal/batches.md compares the estimates with real runs.
_START_S = 0.5
_CLIENT_BYTES_PER_S = 4e8
_TRUSTED_S_PER_UPLOADED_BYTE = 3e-9


class BatchEstimate(msgspec.Struct, kw_only=True):
    """The costs are those of BatchSummary, for this part's missing products on an otherwise idle cluster.

    `trusted_cpu_s` counts only the work on the matrices' bytes, so a real run takes more.
    """

    missing_count: int
    skipped_count: int
    failures: dict[str, str]
    """Only those that the shapes and the first rows show."""
    plans: dict[str, int] = {}
    """The planner's description of each plan, with its count of jobs."""
    elapsed_s: float = 0.0
    uploaded_bytes: int = 0
    downloaded_bytes: int = 0
    sent_bytes: int = 0
    received_bytes: int = 0
    trusted_cpu_s: float = 0.0
    local_cpu_s: float = 0.0
    coordinator_core_count: int = 0
    local_elapsed_s: float = 0.0
    """The time that the coordinators' cores would need alone, if they are as fast as this machine's."""


class _Description(NamedTuple):
    shape: tuple[int, int]
    value_bits: int
    is_public: bool
    size_bytes: int
    """To upload."""
    read_s: float


def _describe_input(item: Input, preparer: Preparer, features: Input) -> _Description:
    """Read the first block, or every block of an input that does not state its row count."""
    if isinstance(matrix := item.source, Matrix):
        return _Description(matrix.shape, matrix.value_bits, matrix.public, 0, 0.0)
    with preparer.open_input(item, features) as source:
        row_count, started_at = 0, time.monotonic()
        for block in iterate_blocks(source):
            row_count += len(block)
            if source.row_count is not None:
                break
        shape = (source.row_count or row_count, source.column_count)
        read_s = (time.monotonic() - started_at) * shape[0] / max(1, row_count)
    size_bytes = math.prod(shape) * get_item_size(source.value_bits)
    return _Description(shape, source.value_bits, item.options["public"], size_bytes, read_s)


class _Estimator:
    def __init__(self, client: "Client", plan: BatchPlan, products: list[Product]) -> None:
        self.status = client.get_cluster_status()
        self.fleet = client._connection.request("GET", create_path("fleet"), FleetSummary)
        self.inputs: dict[tuple[Input, str], _Description] = {}
        self._preparer = Preparer(client._connection, plan.scoring, plan.features, plan.weights)
        self._use_counts = plan.product_counts - Counter(product.features for product in plan.products)
        self._use_counts.update(item for product in products for item in product.inputs)

    def describe_product(self, product: Product) -> planner.Problem:
        variant, factors = self._preparer.get_variant(product.features), []
        for axis, item in enumerate(product.inputs):
            if (item, variant) not in self.inputs:
                self.inputs[item, variant] = _describe_input(item, self._preparer, product.features)
            shape, value_bits, is_public, _, _ = self.inputs[item, variant]
            mask_count = 0 if is_public else self.status.collusion_threshold
            factors.append(create_factor(shape[axis], value_bits, mask_count, self._use_counts[item]))
        a, b = (self.inputs[item, variant] for item in product.inputs)
        inner_count = a.shape[1]
        check_inner_dimension(inner_count, b.shape[0])
        result_bits = self._preparer.mode.get_result_bits(*product.inputs, inner_count)
        prime_count = planner.count_product_primes(inner_count, a.value_bits, b.value_bits, result_bits)
        min_count = planner.get_min_recovery_threshold(factors[0].mask_count, factors[1].mask_count)
        if self.fleet.usable_count < min_count:
            raise ClusterUnavailableError(
                f"an estimate needs the fleet that will run the batch: {self.fleet.usable_count} workers are "
                f"usable, and a job needs {min_count}"
            )
        return planner.Problem(factors[0], factors[1], inner_count, prime_count, has_consumer=True)


def estimate_batch(plan: BatchPlan, client: "Client") -> BatchEstimate:
    ledger = read_ledger(plan)
    products = [product for product in plan.products if not ledger.is_complete(product)]
    estimate = BatchEstimate(
        missing_count=len(products),
        skipped_count=len(plan.products) - len(products),
        failures=dict(plan.input_failures),
    )
    estimator, fleet_s, mac_count = _Estimator(client, plan, products), 0.0, 0
    for product in products:
        try:
            problem = estimator.describe_product(product)
            shape = (problem.left.width, problem.inner, problem.right.width)
            if 0 in shape:
                continue
            choice = planner.plan_product(problem, estimator.fleet)
        except ClusterUnavailableError:
            raise
        except PrivmmError as error:
            estimate.failures[product.output_name] = str(error)
            continue
        description = f"{' x '.join(map(str, shape))} with {problem.prime_count} primes: {choice.reason}"
        estimate.plans[description] = estimate.plans.get(description, 0) + 1
        fleet_s += choice.estimate.healthy_s
        mac_count += math.prod(shape)
        estimate.downloaded_bytes += get_result_size((shape[0], shape[2]))
        estimate.sent_bytes += round(choice.estimate.share_bytes)
        estimate.received_bytes += round(choice.estimate.piece_bytes)
        estimate.trusted_cpu_s += choice.estimate.trusted_cpu_s
    if not estimate.plans:
        return estimate
    upload_s = {False: 0.0, True: 0.0}  # By whether the upload overlaps earlier jobs.
    first_group = next(group for group in plan.groups if products[0].features in group.features)
    for (item, _), matrix in estimator.inputs.items():
        estimate.uploaded_bytes += matrix.size_bytes
        is_overlapped = item.side == "features" and item not in first_group.features
        upload_s[is_overlapped] += max(matrix.read_s, matrix.size_bytes / _CLIENT_BYTES_PER_S)
    download_s = estimate.downloaded_bytes / _CLIENT_BYTES_PER_S
    # The parts run together, so each has its fraction of the fleet, and of the later uploads.
    stages_s = (fleet_s * plan.part_count, upload_s[True] / plan.part_count, download_s)
    estimate.elapsed_s = _START_S + upload_s[False] + max(stages_s)
    estimate.trusted_cpu_s += estimate.uploaded_bytes * _TRUSTED_S_PER_UPLOADED_BYTE
    core_counts = {
        info.endpoint.host: info.cpu_count for info in estimator.status.coordinators if info.is_reachable
    }
    estimate.coordinator_core_count = max(1, sum(core_counts.values()))
    estimate.local_cpu_s = mac_count / measure_blas_speed()
    estimate.local_elapsed_s = estimate.local_cpu_s / estimate.coordinator_core_count
    return estimate
