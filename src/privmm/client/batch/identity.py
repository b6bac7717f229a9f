"""What tells one run of a batch from others whose inputs have the same names."""

import socket
import time

from privmm.client.batch.inputs import FileInput, Input, compute_key
from privmm.client.batch.plan import BatchPlan
from privmm.protocol.batch_api import PartIdentity

_MAX_INPUT_AGE_S = 12 * 3600.0
"""A part that started earlier is of another night, whatever the times of the input files."""
_KEY_LENGTH = 12


def create_identity(plan: BatchPlan) -> PartIdentity:
    features_keys = [item.get_keys().portable for item in plan.features]
    weights_keys = [item.get_keys().portable for item in plan.weights]
    source = plan.options.name or _list_directories(plan.features)
    files = [item for item in (*plan.features, *plan.weights) if isinstance(item, FileInput)]
    age_s = time.time() - max((item.changed_at for item in files), default=0.0)
    return PartIdentity(
        shared_id=plan.shared_id,
        destination_key=_compute_destination_key(plan),
        is_resumable=plan.output_directory is not None,
        input_keys=[
            compute_key(features_keys, weights_keys[index :: plan.part_count])[:_KEY_LENGTH]
            for index in range(plan.part_count)
        ],
        source_key=compute_key(source) if source else None,
        input_age_s=min(max(0.0, age_s), _MAX_INPUT_AGE_S),
    )


def _list_directories(inputs: list[Input]) -> list[str]:
    return sorted({str(item.source.parent.resolve()) for item in inputs if isinstance(item, FileInput)})


def _compute_destination_key(plan: BatchPlan) -> str:
    """A consumer has no location, so its batch is known by `name` and its inputs' directories or names."""
    if directory := plan.output_directory:
        return compute_key(None if directory.is_remote else socket.gethostname(), str(directory.resolve()))
    directories = _list_directories(plan.features)
    names = None if plan.options.name or directories else [item.name for item in plan.features + plan.weights]
    return compute_key(plan.options.name, directories, _list_directories(plan.weights), names)
