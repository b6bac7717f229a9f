"""The cost of a batch, estimated by the cluster's own planner from shapes alone. Nothing is written."""

import contextlib
import ipaddress
import math
import time
from collections import Counter
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from privmm.chunks.format import get_item_size
from privmm.chunks.manifests import Matrix
from privmm.client.batch.budget import get_result_size
from privmm.client.batch.costs import BatchWork, Hardware, Uploads
from privmm.client.batch.inputs import Input
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.batch.summary import measure_blas_speed
from privmm.client.scoring.factors import iterate_blocks
from privmm.client.scoring.preparation import Preparer
from privmm.client.transport import create_path
from privmm.client.upload import UploadSource
from privmm.coding.parameters import Layout, divide_up
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.field.primes import get_packed_size
from privmm.planning import planner
from privmm.planning.cost_model import FleetSummary
from privmm.planning.factors import create_factor
from privmm.protocol.api import MAX_SAMPLE_ENTRY_COUNT, check_inner_dimension
from privmm.scheduling.job_queue import get_size_class

if TYPE_CHECKING:
    from privmm.client.client import Client

_MIN_TIMED_READ_S = 0.25


class BatchEstimate(msgspec.Struct, kw_only=True):
    """The costs are those of BatchSummary, for this part's missing products on an otherwise idle cluster."""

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
    is_rounded: bool
    read_s: float

    @property
    def size_bytes(self) -> int:
        return math.prod(self.shape) * get_item_size(self.value_bits)


def _time_reading(source: UploadSource) -> tuple[int, float]:
    """Return the row count, and the time to read all rows. Read them all only if their count is unknown.

    The first block may pay for many more, as in a Parquet row group, so the rate is that of the later ones.
    """
    blocks, started_at = iterate_blocks(source), time.monotonic()
    first_count = row_count = len(next(blocks, ()))
    first_s, later_s = time.monotonic() - started_at, 0.0
    for block in blocks:
        row_count, later_s = row_count + len(block), time.monotonic() - started_at - first_s
        if source.row_count is not None and later_s > max(_MIN_TIMED_READ_S, 2 * first_s):
            later_s *= (source.row_count - first_count) / (row_count - first_count)
            return source.row_count, first_s + later_s
    return row_count, first_s + later_s


def _describe_input(item: Input, preparer: Preparer, features: Input) -> _Description:
    if isinstance(matrix := item.source, Matrix):
        return _Description(
            matrix.shape, matrix.value_bits, matrix.public, matrix.max_rounding_error > 0, 0.0
        )
    started_at = time.monotonic()
    with preparer.open_input(item, features) as source:
        open_s = time.monotonic() - started_at
        row_count, read_s = _time_reading(source)
        shape, is_rounded = (row_count, source.column_count), source.get_fields()["max_rounding_error"] > 0
    return _Description(shape, source.value_bits, item.options["public"], is_rounded, open_s + read_s)


def _is_loopback(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


class _Estimator:
    def __init__(self, client: "Client", plan: BatchPlan, products: list[Product]) -> None:
        self.work = BatchWork(plan.part_count, plan.options.format if plan.output_directory else None)
        self._status = client.get_cluster_status()
        self._fleet = client._connection.request("GET", create_path("fleet"), FleetSummary)
        self._inputs: dict[tuple[Input, str], _Description] = {}
        self._counted_inputs: set[tuple[Input, str]] = set()
        self._preparer = Preparer(client._connection, plan.scoring, plan.features, plan.weights)
        self._use_counts = plan.product_counts - Counter(product.features for product in plan.products)
        self._use_counts.update(item for product in products for item in product.inputs)
        missing = {product.features for product in products}
        self._feature_count = len(missing)
        self._first_features = next(
            (set(group.features) for group in plan.groups if not missing.isdisjoint(group.features)), set()
        )

    def get_hardware(self) -> Hardware:
        core_counts = {
            info.endpoint.host: info.cpu_count for info in self._status.coordinators if info.is_reachable
        }
        # Only this machine's processes can reach a coordinator on loopback.
        is_one_machine = all(map(_is_loopback, core_counts))
        return Hardware(max(1, self._fleet.shard_count), max(1, sum(core_counts.values())), is_one_machine)

    def add_product(self, product: Product) -> tuple[tuple[int, int, int], str] | None:
        """Add the product to `work`. Return its shape and its plan's description, or None if it is empty."""
        started_at = time.monotonic()
        variant = self._preparer.get_variant(product.features)
        self._get_uploads(product.features).read_s += time.monotonic() - started_at
        for item in product.inputs:
            if (item, variant) not in self._inputs:
                self._inputs[item, variant] = _describe_input(item, self._preparer, product.features)
        a, b = (self._inputs[item, variant] for item in product.inputs)
        problem = self._create_problem(product, a, b)
        shape = (problem.left.width, problem.inner, problem.right.width)
        if 0 in shape:
            return None
        choice = planner.plan_product(problem, self._fleet)
        self._add_job(shape, problem, choice, (product.features, variant) not in self._counted_inputs)
        for item in product.inputs:
            if (item, variant) not in self._counted_inputs:
                self._counted_inputs.add((item, variant))
                self._add_input(item, self._inputs[item, variant], a.is_rounded or b.is_rounded)
        return shape, f"{' x '.join(map(str, shape))} with {problem.prime_count} primes: {choice.reason}"

    def _create_problem(self, product: Product, a: _Description, b: _Description) -> planner.Problem:
        left, right = (
            create_factor(
                matrix.shape[axis],
                matrix.value_bits,
                0 if matrix.is_public else self._status.collusion_threshold,
                self._use_counts[product.inputs[axis]],
            )
            for axis, matrix in enumerate((a, b))
        )
        inner_count = a.shape[1]
        check_inner_dimension(inner_count, b.shape[0])
        result_bits = self._preparer.mode.get_result_bits(*product.inputs, inner_count)
        prime_count = planner.count_product_primes(inner_count, a.value_bits, b.value_bits, result_bits)
        min_count = planner.get_min_recovery_threshold(left.mask_count, right.mask_count)
        if self._fleet.usable_count < min_count:
            raise ClusterUnavailableError(
                f"an estimate needs the fleet that will run the batch: {self._fleet.usable_count} workers "
                f"are usable, and a job needs {min_count}"
            )
        return planner.Problem(left, right, inner_count, prime_count, has_consumer=True)

    def _get_uploads(self, item: Input) -> Uploads:
        is_first = item.side == "weights" or item in self._first_features
        return self.work.first_uploads if is_first else self.work.later_uploads

    def _add_input(self, item: Input, matrix: _Description, is_checked: bool) -> None:
        uploads = self._get_uploads(item)
        if not isinstance(item.source, Matrix):
            uploads.count += 1
            uploads.size_bytes += matrix.size_bytes
            uploads.read_s += matrix.read_s
        if is_checked:
            limit = MAX_SAMPLE_ENTRY_COUNT if item.side == "features" else math.prod(matrix.shape)
            uploads.checked_entry_count += min(limit, math.prod(matrix.shape))
        self.work.input_bytes += matrix.size_bytes
        self.work.first_input_bytes += matrix.size_bytes // self._feature_count

    def _add_job(
        self, shape: tuple[int, int, int], problem: planner.Problem, choice: planner.Choice, is_first: bool
    ) -> None:
        """`is_first` is whether no earlier job has the same left factor."""
        work, layout, code = self.work, choice.layout, choice.layout.code
        cell_count = layout.a.range_count * layout.b.range_count * layout.a.part_count
        block_count = code.row_splits * code.inner_splits * code.column_splits
        work.job_count += 1
        work.cell_count += cell_count * is_first
        work.task_count += cell_count * code.recovery_threshold
        work.task_mac_count += math.prod(shape) * code.prime_count * code.recovery_threshold / block_count
        is_express = get_size_class(shape) == 0
        work.share_bytes += (
            self._count_express_bytes(problem, layout) if is_express else choice.estimate.share_bytes
        )
        work.piece_bytes += choice.estimate.piece_bytes
        work.result_bytes += get_result_size((shape[0], shape[2]))
        work.planned_fleet_s += choice.estimate.healthy_s
        work.planned_cpu_s += choice.estimate.trusted_cpu_s

    def _count_express_bytes(self, problem: planner.Problem, layout: Layout) -> float:
        """Return one job's share bytes. Its tasks go to any idle workers, whatever shares they hold."""
        code, size_bytes = layout.code, 0.0
        factors = problem.get_factors(layout.a.transposed)
        for factor, split_count in zip(factors, (code.row_splits, code.column_splits), strict=True):
            residue_count = divide_up(factor.width, split_count) * divide_up(problem.inner, code.inner_splits)
            holder_count = min(self._fleet.usable_count, code.recovery_threshold * factor.reuse_count)
            size_bytes += (
                code.prime_count * get_packed_size(residue_count) * holder_count / factor.reuse_count
            )
        return size_bytes


def estimate_batch(plan: BatchPlan, client: "Client") -> BatchEstimate:
    ledger = Ledger(plan)
    products = [product for product in plan.products if not ledger.is_complete(product)]
    estimate = BatchEstimate(
        missing_count=len(products),
        skipped_count=len(plan.products) - len(products),
        failures=dict(plan.input_failures),
    )
    estimator, mac_count = _Estimator(client, plan, products), 0
    for product in products:
        try:
            if job := estimator.add_product(product):
                shape, description = job
                estimate.plans[description] = estimate.plans.get(description, 0) + 1
                mac_count += math.prod(shape)
        except ClusterUnavailableError:
            raise
        except PrivmmError as error:
            estimate.failures[product.output_name] = str(error)
    if not estimate.plans:
        return estimate
    work, hardware = estimator.work, estimator.get_hardware()
    estimate.elapsed_s, estimate.trusted_cpu_s = work.estimate_time(hardware), work.estimate_trusted_cpu()
    estimate.uploaded_bytes, estimate.downloaded_bytes = work.uploaded_bytes, work.result_bytes
    estimate.sent_bytes, estimate.received_bytes = round(work.share_bytes), round(work.piece_bytes)
    estimate.coordinator_core_count = hardware.coordinator_core_count
    estimate.local_cpu_s = mac_count / measure_blas_speed()
    estimate.local_elapsed_s = estimate.local_cpu_s / estimate.coordinator_core_count
    return estimate
