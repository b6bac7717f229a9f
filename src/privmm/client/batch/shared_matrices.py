"""The left factors that the parts of a batch share.

A shared matrix is named by a digest of its input's content, so a part uses another's upload only if its own
copy is the same. The reports of the parts only save work: a part uploads again whatever it finds missing.
"""

import re
import threading
import time
from collections.abc import Collection, Iterable

from privmm.chunks.manifests import Matrix
from privmm.client.batch.inputs import Input, compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.matrices import BatchMatrices, Slot, create_name, get_stored_size
from privmm.client.batch.plan import BatchPlan
from privmm.client.batch.reporting import PartReporter
from privmm.client.core import CoreClient
from privmm.client.scoring.preparation import Preparer
from privmm.errors import InvalidInputError
from privmm.protocol.batch_api import BatchStatus, PartStatus

POLL_PERIOD_S = 0.25
TAKEOVER_DELAY_S = 2.0
"""How long the part that is assigned an upload has to claim it, once another part needs the matrix."""
_END_INDEX = 2**62
_NAME_PATTERN = re.compile(r"batch-(?P<batch_id>[^-]+)-.*-[0-9a-f]{24}-(?P<group_index>[0-9]+)")


def delete_shared_matrices(client: CoreClient, batch_ids: Collection[str]) -> None:
    for matrix in client.list_matrices() if batch_ids else ():
        if (match := _NAME_PATTERN.fullmatch(matrix.name)) and match["batch_id"] in batch_ids:
            client.delete(matrix)


class SharedMatrices(BatchMatrices):
    """Up to `spare_bytes` of left factors are kept for parts that are not running."""

    def __init__(
        self,
        client: CoreClient,
        plan: BatchPlan,
        ledger: Ledger,
        preparer: Preparer,
        reporter: PartReporter,
        spare_bytes: int,
    ) -> None:
        super().__init__(client, plan, ledger, preparer)
        self._reporter = reporter
        self._spare_bytes = spare_bytes
        self._prefix = f"batch-{ledger.batch_id}-"
        self._uploaders = {item: index % plan.part_count for index, item in enumerate(plan.features)}
        self._group_indexes = {
            item: index for index, group in enumerate(plan.groups) for item in group.features
        }
        self._unfinished_groups = set(range(len(plan.groups)))
        self._claimed_keys: set[str] = set()
        self._lock = threading.Lock()

    def wait_for_window(self, group_index: int) -> None:
        window = self._plan.window
        if group_index >= window:
            while any(
                part.progress.group_index + window <= group_index for part in self._list_running_parts()
            ):
                time.sleep(POLL_PERIOD_S)
            self._delete_released_matrices(self._client.get_batch_status(self._ledger.batch_id))

    def sort_uploads(self, slots: Iterable[Slot]) -> list[Slot]:
        return sorted(slots, key=lambda slot: self._uploaders.get(slot.item) != self._plan.part_index)

    def release_group(self, group_index: int) -> None:
        for item in self._plan.groups[group_index].features:
            self._forget_matrices(item)
        with self._lock:
            self._unfinished_groups.discard(group_index)
            self._reporter.update_progress(group_index=min(self._unfinished_groups, default=_END_INDEX))
        self._delete_released_matrices(self._reporter.send_report())

    def _obtain_matrix(self, slot: Slot) -> Matrix:
        if (item := slot.item) not in self._uploaders:
            return super()._obtain_matrix(slot)
        key = compute_key(item.name, slot.variant, item.key)
        name = create_name(self._prefix, item.name, f"{key}-{self._group_indexes[item]}")
        takeover_at = time.monotonic() + TAKEOVER_DELAY_S
        while (matrix := self._client.find_matrix(name)) is None:
            if not self._is_left_to_other_part(item, key, time.monotonic() < takeover_at):
                try:
                    if self._claim_upload(key):
                        return self._client.find_matrix(name) or self._upload_input(
                            slot, name, overwrite=False
                        )
                except InvalidInputError:
                    if self._client.find_matrix(name) is None:
                        raise
                finally:
                    self._set_claim(key, False)
            time.sleep(POLL_PERIOD_S)
        item.verify_key()  # Otherwise the key may be that of other content.
        return matrix

    def _list_running_parts(self) -> list[PartStatus]:
        parts = self._client.get_batch_status(self._ledger.batch_id).parts
        return [part for part in parts if part.progress.state == "running"]

    def _is_left_to_other_part(self, item: Input, key: str, awaits_uploader: bool) -> bool:
        for part in self._list_running_parts():
            will_upload = (
                part.index == self._uploaders[item] and part.progress.group_index <= self._group_indexes[item]
            )
            if part.index != self._plan.part_index and (
                key in part.progress.claimed_keys or (awaits_uploader and will_upload)
            ):
                return True
        return False

    def _claim_upload(self, key: str) -> bool:
        self._set_claim(key, True)
        parts = self._reporter.send_report().parts
        return any(key in part.progress.claimed_keys for part in parts if part.index == self._plan.part_index)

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
