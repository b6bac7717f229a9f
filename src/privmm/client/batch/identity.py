"""What tells one run of a batch from others whose inputs have the same names."""

import contextlib
import socket
import time

from privmm.chunks.manifests import Matrix
from privmm.client.batch.digests import hash_matrix
from privmm.client.batch.inputs import FileInput, Input, InputListing, compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan
from privmm.client.formats.source import ReadError
from privmm.protocol.batch_api import PartIdentity

_MAX_INPUT_AGE_S = 12 * 3600.0
"""A part that started earlier is of another night, whatever the times of the input files."""
_KEY_LENGTH = 12


def create_identity(plan: BatchPlan, ledger: Ledger) -> PartIdentity:
    lost_run_ids = ledger.list_runs_with_lost_outputs(plan)
    features_keys = [item.get_keys().portable for item in plan.features]
    weights_keys = [item.get_keys().portable for item in plan.weights]
    source = plan.options.name or _list_directories(plan.features)
    files = [item for item in (*plan.features, *plan.weights) if isinstance(item, FileInput)]
    age_s = time.time() - max((item.changed_at for item in files), default=0.0)
    return PartIdentity(
        shared_id=plan.shared_id,
        destination_key=_compute_destination_key(plan, ledger),
        is_resumable=plan.output_directory is not None,
        input_keys=[
            compute_key(features_keys, weights_keys[index :: plan.part_count], plan.options.format)[
                :_KEY_LENGTH
            ]
            for index in range(plan.part_count)
        ],
        source_key=compute_key(source) if source else None,
        input_age_s=min(max(0.0, age_s), _MAX_INPUT_AGE_S),
        lost_run_ids=lost_run_ids,
        is_run_recorded=plan.output_directory is not None,
    )


def _list_directories(inputs: list[Input]) -> list[str]:
    return sorted({str(item.source.parent.resolve()) for item in inputs if isinstance(item, FileInput)})


def _compute_destination_key(plan: BatchPlan, ledger: Ledger) -> str:
    """A consumer has no location, so its batch is known by `name` and by the products that it selects."""
    if directory := plan.output_directory:
        return compute_key(None if directory.is_remote else socket.gethostname(), str(directory.resolve()))
    name, pairs = plan.options.name, sorted(map(tuple, plan.options.pairs or ()))
    sides = [_describe_listing(listing, bool(name)) for listing in plan.listings]
    if name:
        return compute_key(name, sides, pairs)
    # A name such as "cohort" does not identify features in memory, so their content must.
    versions = [
        item.get_keys().portable if plan.part_count > 1 else _describe_content(item) or ledger.id
        for item in plan.features
        if not isinstance(item, FileInput)
    ]
    if versions and plan.part_count == 1:  # Nor does a name such as "model" identify weights.
        versions += [
            _describe_content(item) or ledger.id for item in plan.weights if not isinstance(item, FileInput)
        ]
    has_local_file = any(isinstance(item, FileInput) and not item.source.is_remote for item in plan.features)
    return compute_key(has_local_file and socket.gethostname(), sides, pairs, versions)


def _describe_content(item: Input) -> object:
    """Return None for an invalid input, and for a source that loads or generates its values on demand."""
    if isinstance(item.source, Matrix):
        return item.source.id
    if isinstance(item.source, list | tuple) or hasattr(item.source, "__array__"):
        with contextlib.suppress(OSError, ReadError):
            return hash_matrix(item)
    return None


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
