"""The scheduler's record of a worker, and sets of workers."""

import itertools
from collections.abc import Iterable, Iterator

from privmm.protocol.specs import WorkerStatus
from privmm.scheduling.history import WorkerHistory


class FleetWorker:
    def __init__(
        self, key: str, index: int, status: WorkerStatus, point: int | None, history: WorkerHistory
    ) -> None:
        self.key = key
        """Names one process of one identity."""
        self.index = index
        """Its position in every WorkerSet. A later worker reuses it, so a leaver must leave every set."""
        self.status, self.history = status, history
        self.point: object = history if point is None else point
        """A cell accepts one piece from each point."""
        self.round_trip_s = 0.0
        """Of its connection to the scheduler, as the kernel measured it."""
        self.delivered_at = 0.0
        """When its last piece was verified."""
        self.as_set = WorkerSet(1 << index)
        self.same_point = self.as_set
        """The workers at its point, itself included."""


class WorkerSet:
    """An immutable set with a bit for each worker, so that an operation costs the same on any fleet."""

    __slots__ = ("_mask",)

    def __init__(self, mask: int = 0) -> None:
        self._mask = mask

    @classmethod
    def from_workers(cls, workers: Iterable[FleetWorker]) -> "WorkerSet":
        return cls._from_indexes({worker.index for worker in workers})

    @classmethod
    def _from_indexes(cls, indexes: Iterable[int]) -> "WorkerSet":
        return cls(sum(1 << index for index in indexes))

    def __or__(self, other: "WorkerSet") -> "WorkerSet":
        return WorkerSet(self._mask | other._mask)

    def __and__(self, other: "WorkerSet") -> "WorkerSet":
        return WorkerSet(self._mask & other._mask)

    def __sub__(self, other: "WorkerSet") -> "WorkerSet":
        return WorkerSet(self._mask & ~other._mask)

    def __contains__(self, worker: FleetWorker) -> bool:
        return self._mask & worker.as_set._mask != 0

    def __eq__(self, other: object) -> bool:
        return isinstance(other, WorkerSet) and self._mask == other._mask

    def __hash__(self) -> int:
        return hash(self._mask)

    def __bool__(self) -> bool:
        return self._mask != 0

    def __len__(self) -> int:
        return self._mask.bit_count()

    def with_membership(self, worker: FleetWorker, is_member: bool) -> "WorkerSet":
        return self | worker.as_set if is_member else self - worker.as_set

    def iterate_indexes(self, first_index: int = 0) -> Iterator[int]:
        """Yield the members' indexes from `first_index` on, and then those before it."""
        upper_mask = self._mask >> first_index << first_index
        for mask in (upper_mask, self._mask ^ upper_mask):
            while mask:
                lowest_bit = mask & -mask
                mask ^= lowest_bit
                yield lowest_bit.bit_length() - 1

    def take(self, count: int, *preferences: "WorkerSet") -> "WorkerSet":
        """Return at most `count` members: those in the earliest of `preferences`, and then any others."""
        taken = NO_WORKERS
        for preferred in (*preferences, self):
            indexes = ((self & preferred) - taken).iterate_indexes()
            taken |= self._from_indexes(itertools.islice(indexes, count - len(taken)))
        return taken


NO_WORKERS = WorkerSet()
