"""Which share a worker gets next, where links are the limit and no slow worker can download them all.

A worker gets the share that completes the most cells for each byte. A cell weighs more the fewer holders it
has, so that the slow workers' shares cover all cells between them.
"""

import functools
import operator
from typing import NamedTuple

import numpy as np

from privmm.scheduling.fleet import Worker
from privmm.scheduling.state import Job, Share

_HALF_WEIGHT_INDEX = 256
"""The cell this far ahead weighs half as much as the most urgent one."""
_SCARCITY_EXPONENT = 8
"""A cell with h > R holders weighs (R / h) to this power, and any other cell 1."""
_FIRST_SHARE_WEIGHT = 0.1
"""The part of a cell's weight that a share earns if the worker lacks the cell's other share."""


class Demand(NamedTuple):
    """A cell that is open, or that will be."""

    job: Job
    shares: list[Share]
    """The reused ones."""


class Placement:
    def __init__(self, demands: list[Demand], counted: int) -> None:
        """`demands` are most urgent first. Only the holders in the mask `counted` count."""
        self.counted = counted
        self._jobs: dict[Share, Job] = {}
        for job, shares in demands:
            for share in shares:
                self._jobs.setdefault(share, job)
        self._shares = list(self._jobs)
        indexes = {share: index for index, share in enumerate(self._shares)}
        self._first, self._last = (
            np.array([indexes[shares[end]] for _, shares in demands]) for end in (0, -1)
        )
        self._sizes = np.array([share.spec.packed_bytes for share in self._shares])
        self._thresholds = np.array([job.recovery_threshold for job, _ in demands])
        self._holder_counts = np.array(
            [
                (shares[0].holders.future & shares[-1].holders.future & counted).bit_count()
                for _, shares in demands
            ]
        )

    def find_candidates(self) -> int:
        """Return the mask of the workers that lack a share."""
        return ~functools.reduce(operator.and_, [share.holders.future for share in self._shares])

    def choose_share(self, worker: Worker) -> tuple[Share, Job] | None:
        first, last, bit = self._first, self._last, worker.bit
        is_held = np.array([share.holders.future & bit > 0 for share in self._shares])
        is_barred = [share.holders.barred & bit > 0 for share in self._shares]
        has_first, has_last = is_held[first], is_held[last] | (first == last)
        weights = np.minimum(self._thresholds / (self._holder_counts + 1), 1) ** _SCARCITY_EXPONENT
        weights /= 1 + np.arange(len(weights)) / _HALF_WEIGHT_INDEX
        gains = np.bincount(first, weights * (has_last + _FIRST_SHARE_WEIGHT), len(is_held))
        gains += np.bincount(last, weights * (has_first + _FIRST_SHARE_WEIGHT), len(is_held))
        gains[is_held | is_barred | (2 * self._sizes > worker.status.memory_bytes)] = 0
        index = int((gains / self._sizes).argmax())
        if not gains[index]:
            return None
        if self.counted & bit:
            self._holder_counts += (first == index) & has_last | (last == index) & has_first
        return self._shares[index], self._jobs[self._shares[index]]
