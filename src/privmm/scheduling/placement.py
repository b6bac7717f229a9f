"""Which share a worker gets next, where links are the limit and no slow worker can download them all.

A worker gets the share that completes the most cells for each byte. A cell weighs more the fewer holders it
has. The fast workers will hold nearly everything in the end, so a slow worker mainly compares cells by their
slow holders. The slow workers' shares then cover all cells evenly from the start.
"""

import functools
import operator

import numpy as np

from privmm.scheduling import tuning
from privmm.scheduling.state import Demand, Job, Share
from privmm.scheduling.worker_set import FleetWorker, WorkerSet


class Placement:
    def __init__(self, demands: list[Demand], counted: WorkerSet, slow: WorkerSet) -> None:
        """`demands` are most urgent first. Only the holders in `counted` add to a cell's."""
        self._counted, self._slow = counted, slow
        self._jobs: dict[Share, Job] = {}
        for job, shares in demands:
            for share in shares:
                self._jobs.setdefault(share, job)
        self._shares = list(self._jobs)
        indexes = {share: index for index, share in enumerate(self._shares)}
        self._first, self._last = (
            np.array([indexes[shares[end]] for _, shares in demands]) for end in (0, -1)
        )
        """For each cell, the indexes of its two reused shares, or of its one twice."""
        self._sizes = np.array([share.spec.packed_bytes for share in self._shares])
        self._thresholds = np.array([job.recovery_threshold for job, _ in demands])
        holders = [
            shares[0].holders.held_or_pending & shares[-1].holders.held_or_pending & counted
            for _, shares in demands
        ]
        self._holder_counts = np.array([len(workers) for workers in holders])
        self._final_counts = len(counted - slow) + np.array([len(workers & slow) for workers in holders])
        """The holders once every fast worker has every share."""

    def find_full_holders(self) -> WorkerSet:
        """Return the workers that hold or await every share."""
        return functools.reduce(operator.and_, [share.holders.held_or_pending for share in self._shares])

    def choose_share(self, worker: FleetWorker) -> tuple[Share, Job] | None:
        first, last = self._first, self._last
        is_held = np.array([worker in share.holders.held_or_pending for share in self._shares])
        is_ineligible = [worker in share.holders.ineligible for share in self._shares]
        has_first, has_last = is_held[first], is_held[last] | (first == last)
        scarcity = np.minimum(self._thresholds / (self._holder_counts + 1), 1)
        if worker in self._slow:
            final_scarcity = np.minimum(self._thresholds / (self._final_counts + 1), 1)
            weights = scarcity * final_scarcity**tuning.SCARCITY_EXPONENT
        else:
            weights = scarcity**tuning.SCARCITY_EXPONENT
        weights /= 1 + np.arange(len(weights)) / tuning.HALF_WEIGHT_CELL_INDEX
        gains = np.bincount(first, weights * (has_last + tuning.FIRST_SHARE_WEIGHT), len(is_held))
        gains += np.bincount(last, weights * (has_first + tuning.FIRST_SHARE_WEIGHT), len(is_held))
        gains[is_held | is_ineligible | (2 * self._sizes > worker.status.memory_bytes)] = 0
        index = int((gains / self._sizes).argmax())
        if not gains[index]:
            return None
        if worker in self._counted:
            is_completed = (first == index) & has_last | (last == index) & has_first
            self._holder_counts += is_completed
            if worker in self._slow:
                self._final_counts += is_completed
        return self._shares[index], self._jobs[self._shares[index]]
