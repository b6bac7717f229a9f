"""What a run tells the cluster about its inputs, and about the other runs in its output directory."""

import contextlib
import socket

import numpy as np

from privmm.chunks.manifests import Matrix
from privmm.client.batch.digests import hash_matrix
from privmm.client.batch.inputs import FileInput, Input, InputListing, compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.manifests import RunManifest, list_covered_batches, read_manifests
from privmm.client.batch.plan import BatchPlan
from privmm.client.formats.source import ReadError
from privmm.protocol.batch_api import MAX_KEY_COUNT, PartIdentity

_KEY_LENGTH = 12


def create_identity(plan: BatchPlan, ledger: Ledger) -> PartIdentity:
    directory, stores = plan.output_directory, ledger.read_current_stores()
    manifests = read_manifests(stores)
    features_keys, weights_keys = (
        [item.content_key for item in side] for side in (plan.features, plan.weights)
    )
    return PartIdentity(
        shared_id=plan.shared_id,
        destination_key=compute_key(directory and str(directory.resolve())),
        call_key=_compute_call_key(plan, ledger),
        input_keys=[
            compute_key(features_keys, weights_keys[index :: plan.part_count], plan.options.format)[
                :_KEY_LENGTH
            ]
            for index in range(plan.part_count)
        ],
        is_run_recorded=directory is not None,
        ledger_ids=[ledger.id, *(entries["batch_id"] for entries in stores if "batch_id" in entries)][
            :MAX_KEY_COUNT
        ],
        rival_run_ids=ledger.lease.rival_run_ids[:MAX_KEY_COUNT] if ledger.lease else [],
        lost_run_ids=_list_lost_runs(plan, ledger, manifests)[-MAX_KEY_COUNT:],
        covered_batch_ids=list_covered_batches(plan, manifests)[-MAX_KEY_COUNT:],
    )


def _list_lost_runs(plan: BatchPlan, ledger: Ledger, manifests: list[RunManifest]) -> list[str]:
    """Return the other parts' committed runs that have an output which was since deleted or replaced."""
    manifests = [item for item in manifests if item.is_committed and item.shared_id == plan.shared_id]
    if not (plan.output_directory and plan.other_products and manifests):
        return []
    names = {location.name for location in plan.output_directory.list_children()}
    lost_products = [product for product in plan.other_products if product.output_name not in names]
    if not plan.options.batch_id:  # With it, each part may have its own copy of the inputs.
        lost_products += ledger.list_outdated_products(plan.other_products)
    part_indexes = {item: index % plan.part_count for index, item in enumerate(plan.weights)}
    lost_pairs = [set[tuple[str, str]]() for _ in range(plan.part_count)]
    for product in lost_products:
        lost_pairs[part_indexes[product.weights]].add(product.names)
    return [item.run_id for item in manifests if lost_pairs[item.part[0]].difference(item.missing_pairs)]


def _compute_call_key(plan: BatchPlan, ledger: Ledger) -> str:
    """A call repeats another if it writes the same files, or has a consumer and the same name and inputs."""
    if directory := plan.output_directory:
        host_name = None if directory.is_remote else socket.gethostname()
        return compute_key(host_name, str(directory.resolve()), sorted(plan.output_names))
    name, pairs = plan.options.name, sorted(map(tuple, plan.options.pairs or ()))
    sides = [_describe_listing(listing, bool(name)) for listing in plan.listings]
    if name or plan.options.batch_id:
        return compute_key(name or plan.options.batch_id, sides, pairs)
    versions = [
        item.content_key if plan.part_count > 1 else _describe_content(item) or ledger.id
        for item in (*plan.features, *plan.weights)
        if not isinstance(item, FileInput)
    ]
    has_local_file = any(isinstance(item, FileInput) and not item.source.is_remote for item in plan.features)
    return compute_key(has_local_file and socket.gethostname(), sides, pairs, versions)


def _describe_content(item: Input) -> object:
    """Return None for an invalid input, and for a source that loads or generates its values on demand."""
    if isinstance(item.source, Matrix):
        return item.source.id
    if _is_in_memory(item.source):
        with contextlib.suppress(OSError, ReadError):
            return hash_matrix(item)
    return None


def _is_in_memory(source: object) -> bool:
    if isinstance(source, list | tuple | np.ndarray):
        return not isinstance(source, np.memmap)
    if type(source).__module__.startswith(("pandas.", "polars.", "pyarrow.")):
        return hasattr(source, "__array__")
    return getattr(source, "_in_memory", False) is True  # An xarray.DataArray may be either.


def _describe_listing(listing: InputListing, is_batch_named: bool) -> object:
    """A repair may add or remove a directory's files, or give a named batch another file beside the first."""
    if listing.directory:
        return str(listing.directory.resolve())
    return [
        (name, str((item.source.parent if is_batch_named else item.source).resolve()))
        if isinstance(item, FileInput)
        else name
        for name, item in listing.inputs
    ]
