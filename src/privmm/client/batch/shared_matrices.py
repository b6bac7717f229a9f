"""The left factors that the parts of a batch share.

A shared matrix is named by a digest of its input's content, so a part uses another's upload only if its own
copy is the same. The reports of the parts only save work: a part uploads again whatever it finds missing.
"""

import contextlib
import re
import threading
import time
from collections.abc import Collection, Iterator

from privmm.chunks.manifests import Matrix
from privmm.client.batch.context import BatchContext
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.matrices import BatchMatrices, Slot, create_name, get_stored_size
from privmm.client.batch.plan import GROUP_BYTES
from privmm.client.batch.reporting import PartReporter
from privmm.client.core import CoreClient
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import BatchStatus, PartStatus

TAKEOVER_DELAY_S = 2.0
"""How long the part that is assigned an upload has to claim it, once another part needs the matrix."""
_SLOWEST_PART_DELAY_S = 3 * TAKEOVER_DELAY_S
"""The part that the others have waited for lets one of them claim a large upload first."""
POLL_PERIOD_S, _MAX_POLL_PERIOD_S = 0.25, 1.0
_END_INDEX = 2**62
_NAME_PATTERN = re.compile(r"batch-(?P<batch_id>[^-]+)-.*-[0-9a-f]{24}-(?P<group_index>[0-9]+)")


def _compute_slot_key(slot: Slot, *fields: object) -> str:
    return compute_key(slot.item.name, slot.variant, slot.item.key, *fields)


def _wait_for_next_poll(started_at: float) -> None:
    """Each poll is a linearizable read, so a long wait polls less often. That adds at most a tenth to it."""
    time.sleep(min(max(POLL_PERIOD_S, (time.monotonic() - started_at) / 10), _MAX_POLL_PERIOD_S))


def list_shared_matrices(client: CoreClient, batch_ids: Collection[str]) -> list[Matrix]:
    return [
        matrix
        for matrix in (client.list_matrices() if batch_ids else ())
        if (match := _NAME_PATTERN.fullmatch(matrix.name)) and match["batch_id"] in batch_ids
    ]


def delete_shared_matrices(client: CoreClient, batch_ids: Collection[str]) -> None:
    for matrix in list_shared_matrices(client, batch_ids):
        client.delete(matrix)


class SharedMatrices(BatchMatrices):
    """Up to `spare_bytes` of left factors are kept for parts that are not running."""

    def __init__(self, context: BatchContext, reporter: PartReporter, spare_bytes: int) -> None:
        super().__init__(context)
        self._reporter, self._spare_bytes, plan = reporter, spare_bytes, context.plan
        self._group_indexes = {
            item: index for index, group in enumerate(plan.groups) for item in group.features
        }
        self._unfinished_groups = set(range(len(plan.groups)))
        self._claimed_keys: set[str] = set()
        self._lock = threading.Lock()

    def wait_for_window(self, group_index: int) -> None:
        window, started_at = self._plan.window, time.monotonic()
        if group_index >= window:
            parts = self._list_running_parts()
            is_last = len(parts) > 1
            while any(part.progress.group_index + window <= group_index for part in parts):
                _wait_for_next_poll(started_at)
                parts, is_last = self._list_running_parts(), False
            if is_last and self._plan.groups[group_index].size_bytes > GROUP_BYTES:
                time.sleep(_SLOWEST_PART_DELAY_S)
            self._delete_released_matrices(self._client.get_batch_status(self._ledger.batch_id))

    def release_group(self, group_index: int) -> None:
        for item in self._plan.groups[group_index].features:
            self._forget_matrices(item)
        with self._lock:
            self._unfinished_groups.discard(group_index)
            self._reporter.update_progress(group_index=min(self._unfinished_groups, default=_END_INDEX))
        self._delete_released_matrices(self._reporter.send_report())

    def _obtain_matrix(self, slot: Slot) -> Matrix:
        if (item := slot.item) not in self._plan.uploader_indexes:
            return super()._obtain_matrix(slot)
        key, name = _compute_slot_key(slot), self._create_shared_name(slot)
        started_at = time.monotonic()
        while (matrix := self._client.find_matrix(name)) is None:
            if not self._is_left_to_other_part(item, key, time.monotonic() < started_at + TAKEOVER_DELAY_S):
                try:
                    with self._claim_upload(key) as is_granted:
                        if is_granted and not self._client.find_matrix(name):
                            return self._upload_shared(slot, name)
                except InvalidInputError:
                    if self._client.find_matrix(name) is None:
                        raise
            else:
                self._assist_upload(slot)
            _wait_for_next_poll(started_at)
        item.verify_key()  # Otherwise the key may be that of other content.
        return matrix

    def _create_shared_name(self, slot: Slot, *fields: object) -> str:
        """With `fields`, return that of another matrix, which is deleted with the slot's."""
        prefix, key = f"batch-{self._ledger.batch_id}-", _compute_slot_key(slot, *fields)
        return f"{create_name(prefix, slot.item.name, key)}-{self._group_indexes[slot.item]}"

    def _upload_shared(self, slot: Slot, name: str) -> Matrix:
        return self._upload_input(slot, name, overwrite=False)

    def _assist_upload(self, slot: Slot) -> None:
        """Called periodically while another part uploads the matrix."""

    def _list_running_parts(self) -> list[PartStatus]:
        parts = self._client.get_batch_status(self._ledger.batch_id).parts
        return [part for part in parts if part.progress.state == "running"]

    def _is_left_to_other_part(self, item: Input, key: str, awaits_uploader: bool) -> bool:
        for part in self._list_running_parts():
            will_upload = (
                part.index == self._plan.uploader_indexes[item]
                and part.progress.group_index <= self._group_indexes[item]
            )
            if part.index != self._plan.part_index and (
                key in part.progress.claimed_keys or (awaits_uploader and will_upload)
            ):
                return True
        return False

    @contextlib.contextmanager
    def _claim_upload(self, key: str) -> Iterator[bool]:
        """Yield whether the cluster has granted the claim."""
        self._set_claim(key, True)
        try:
            parts, index = self._reporter.send_report().parts, self._plan.part_index
            yield any(key in part.progress.claimed_keys for part in parts if part.index == index)
        finally:
            self._set_claim(key, False)

    def _set_claim(self, key: str, is_claimed: bool) -> None:
        with self._lock:
            (self._claimed_keys.add if is_claimed else self._claimed_keys.discard)(key)
            self._reporter.update_progress(claimed_keys=sorted(self._claimed_keys))

    def _delete_released_matrices(self, status: BatchStatus) -> None:
        """Delete what every part is done with, and what exceeds the space for parts that are not running."""
        spare_bytes = self._spare_bytes
        for matrix in self._client.list_matrices():
            if not (match := _NAME_PATTERN.fullmatch(matrix.name)) or match["batch_id"] != status.id:
                continue
            states = [
                part.progress.state
                for part in status.parts
                if part.progress.group_index <= int(match["group_index"])
            ]
            if "running" in states:
                continue
            if (states or len(status.parts) < status.part_count) and get_stored_size(matrix) <= spare_bytes:
                spare_bytes -= get_stored_size(matrix)
            else:
                self._client.delete(matrix)
