"""What tells one run of a batch from others whose inputs have the same names."""

import contextlib
import os
import re
import socket
import time
from pathlib import Path

import numpy as np

from privmm.chunks.manifests import Matrix
from privmm.client.batch.digests import hash_matrix
from privmm.client.batch.inputs import FileInput, Input, InputListing, compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.ledger_store import list_part_indexes
from privmm.client.batch.plan import BatchPlan
from privmm.client.formats import Location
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
    shared_directory = plan.output_directory if plan.part_count > 1 else None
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
        mount_key=_compute_mount_key(shared_directory) if shared_directory else None,
        ledger_part_indexes=list_part_indexes(shared_directory, plan.part_count) if shared_directory else [],
    )


def _compute_mount_key(directory: Location) -> str | None:
    """Cloned machines differ in their boot IDs, and containers of one machine in their mounts."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes()
        mounts = [line.split(b" ") for line in Path("/proc/self/mountinfo").read_bytes().split(b"\n") if line]
    except OSError:
        return None
    path = re.sub(
        rb"[ \t\n\\]", lambda match: b"\\%03o" % ord(match[0]), os.fsencode(f"{directory.resolve()}/")
    )
    # The device, the root, the mount point, and the options, which name an overlay's directories.
    fields = [[*mount[2:5], mount[-1]] for mount in mounts if path.startswith(mount[4].rstrip(b"/") + b"/")]
    return compute_key(boot_id, fields)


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
