"""The sharing sets of each matrix, and those that the leader should delete."""

import heapq
import math
import time
from collections import Counter

from privmm.metadata.access_records import get_policy, is_below_policy
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import MatrixRecord, SharingSetRecord

_DELETION_PERIOD_S = 0.25
"""The sets of deleted matrices share one write in this time. One at a job's end would delay its download."""


class SharingIndex:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._set_ids: dict[str, set[str]] = {}
        """By matrix ID."""
        self._matrix_ids: dict[str, str] = {}
        self._expiries: list[tuple[float, str]] = []
        self.use_counts = Counter[str]()
        """Unfinished jobs by input."""
        self.obsolete_ids: set[str] = set()

    def list_sets(self, matrix_id: str) -> list[SharingSetRecord]:
        records = self._catalog.get_all(SharingSetRecord)
        return [
            records[key]
            for key in self._set_ids.get(matrix_id, ())
            if key in records and key not in self.obsolete_ids
        ]

    def observe_set(self, set_id: str, record: SharingSetRecord | None) -> None:
        if record and set_id not in self._matrix_ids:
            self._matrix_ids[set_id] = record.matrix_id
            self._set_ids.setdefault(record.matrix_id, set()).add(set_id)
            heapq.heappush(self._expiries, (record.expires_at, set_id))
            if len(self._expiries) > 2 * len(self._matrix_ids) + 1024:
                self._expiries = sorted(item for item in self._expiries if item[1] in self._matrix_ids)
            self._review_set(record)
            self.observe_matrix(record.matrix_id)
        elif not record and (matrix_id := self._matrix_ids.pop(set_id, None)):
            self.obsolete_ids.discard(set_id)
            self._set_ids[matrix_id].remove(set_id)
            if not self._set_ids[matrix_id]:
                del self._set_ids[matrix_id]

    def observe_policy(self) -> None:
        for record in self._catalog.get_all(SharingSetRecord).values():
            if record.id in self._matrix_ids:
                self._review_set(record)

    def observe_matrix(self, matrix_id: str) -> None:
        matrix = self._catalog.get(MatrixRecord, matrix_id)
        if (matrix is None or matrix.is_deleted) and not self.use_counts[matrix_id]:
            expires_at = math.ceil(time.time() / _DELETION_PERIOD_S) * _DELETION_PERIOD_S
            for set_id in self._set_ids.get(matrix_id, ()):
                heapq.heappush(self._expiries, (expires_at, set_id))

    def count_use(self, matrix_id: str, count: int) -> None:
        self.use_counts[matrix_id] += count
        if not self.use_counts[matrix_id]:
            del self.use_counts[matrix_id]
            self.observe_matrix(matrix_id)

    def expire_sets(self, now: float) -> float:
        """Mark the expired sets as obsolete, and return the next expiry."""
        while self._expiries and (
            self._expiries[0][0] <= now or self._expiries[0][1] not in self._matrix_ids
        ):
            if (set_id := heapq.heappop(self._expiries)[1]) in self._matrix_ids:
                self.obsolete_ids.add(set_id)
        return self._expiries[0][0] if self._expiries else math.inf

    def _review_set(self, record: SharingSetRecord) -> None:
        if is_below_policy(record, get_policy(self._catalog)):
            self.obsolete_ids.add(record.id)
