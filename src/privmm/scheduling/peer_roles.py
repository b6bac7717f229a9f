"""Which workers deal and collect.

A role costs its worker time and memory, and a worker that fails in it costs the job time. No worker's word
stops another's role: only a shard's own observation does, or the reports of a fifth of the fleet.
"""

import math
from collections import Counter
from collections.abc import Iterable
from typing import NamedTuple

from privmm.planning.memory import get_collection_bytes, get_role_memory_bytes
from privmm.planning.paths import count_dealt_shares, count_slices
from privmm.protocol.operations_api import PeerRoleState
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet
from privmm.scheduling.history import WorkerHistory
from privmm.scheduling.state import Cell, Job, Share
from privmm.scheduling.worker_set import NO_WORKERS, FleetWorker, WorkerSet


class Dealing(NamedTuple):
    dealers: WorkerSet
    slice_count: int
    share_count: float
    """What the shard sends, in units of one share."""


class PeerRoles:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._reporters: dict[WorkerHistory, WorkerSet] = {}
        """The connected workers that have reported each name since its roles last stopped."""
        self._reserved_bytes = Counter[FleetWorker]()
        self._collectors: dict[Cell, list[FleetWorker]] = {}
        """Of each open cell that is collected, by prime."""
        self._next_index = 0
        self._ported = self._stopped = self._late_collectors = NO_WORKERS
        self.update_at = 0.0

    def update_workers(self, now: float) -> None:
        """Derive the sets of workers from their statuses and penalties, if either has changed."""
        if now < self.update_at:
            return
        workers = [worker for worker in self._fleet.workers.values() if worker.status.has_peer_port]
        self._ported = WorkerSet.from_workers(workers)
        self._stopped = WorkerSet.from_workers(w for w in workers if w.history.peer_pause.ends_at > now)
        self._late_collectors = WorkerSet.from_workers(
            worker for worker in workers if worker.history.collector_pause.ends_at > now
        )
        pauses = (pause for w in workers for pause in (w.history.peer_pause, w.history.collector_pause))
        self.update_at = min((pause.ends_at for pause in pauses if pause.ends_at > now), default=math.inf)

    def remove_worker(self, worker: FleetWorker) -> None:
        self._reporters = {
            history: reporters - worker.as_set for history, reporters in self._reporters.items()
        }

    def get_state(self, worker: FleetWorker) -> PeerRoleState:
        return "stopped" if worker in self._stopped else "active" if worker in self._ported else "none"

    def record_report(self, reporter: FleetWorker, names: Iterable[str], now: float) -> None:
        for history in filter(None, map(self._fleet.histories.get, names)):
            reporters = self._reporters[history] = self._reporters.get(history, NO_WORKERS) | reporter.as_set
            if len(reporters) > tuning.REPORT_QUORUM_FACTOR * self._fleet.max_malicious_count:
                del self._reporters[history]
                history.peer_pause.start(now)
                self.update_at = now

    def record_late_collectors(self, keys: Iterable[str], now: float) -> None:
        for key in keys:
            if history := self._fleet.histories.get(key.partition("/")[0]):
                history.collector_pause.start(now)
                self.update_at = now

    def choose_dealers(self, share: Share, recipient_count: int) -> Dealing | None:
        """Return None if the shard should send `share` itself."""
        if not share.paths.is_dealt:
            return None
        dealers = self.find_peers() - share.holders.sharing_set.refused
        dealer_count, geometry = self._fleet.count_points(dealers), share.geometry
        mask_count = geometry.code.get_mask_count(share.spec.side)
        if not (slice_count := count_slices(dealer_count, mask_count, len(self._fleet.usable))):
            return None
        share_count = count_dealt_shares(geometry.coefficient_count, dealer_count, slice_count)
        is_useful = share.paths.is_forced or share_count < recipient_count
        return Dealing(dealers, slice_count, share_count) if is_useful else None

    def may_open_cell(self, job: Job) -> bool:
        """A liar spoils every collection in progress that has its piece, so few are.

        An urgent job does not wait for those of a larger size class.
        """
        if not job.spec.paths.is_collected:
            return True
        max_count = tuning.COLLECTED_CELLS_PER_SHARD * len(self._fleet.live_shards)
        return sum(cell.task.size_class <= job.spec.size_class for cell in self._collectors) < max_count

    def assign_collectors(self, cell: Cell) -> list[str]:
        """Return the key of each prime's collector and then the spares, or none if too few have memory."""
        if not cell.job.spec.paths.is_collected:
            return []
        fleet, prime_count = self._fleet, cell.task.a.prime_count
        candidates = (cell.find_eligible_workers(fleet) & self.find_peers()) - self._late_collectors
        # Workers take turns, and a slow one collects only if the others have no memory.
        workers = sorted(fleet.iterate_workers(candidates, self._next_index), key=self._is_slow)
        size_bytes, chosen = _get_collection_bytes(cell), list[FleetWorker]()
        for worker in workers * math.ceil(prime_count / max(1, len(workers))):
            needed_bytes = self._reserved_bytes[worker] + (chosen.count(worker) + 1) * size_bytes
            if needed_bytes <= get_role_memory_bytes(worker.status.memory_bytes):
                chosen.append(worker)
            if len(chosen) == prime_count + tuning.SPARE_COLLECTOR_COUNT:
                break
        if len(chosen) < prime_count:
            return []
        self._collectors[cell] = chosen[:prime_count]
        self._next_index = chosen[prime_count - 1].index + 1
        for worker in self._collectors[cell]:
            self._reserved_bytes[worker] += size_bytes
        return [worker.key for worker in chosen]

    def release_collectors(self, cell: Cell) -> None:
        for worker in self._collectors.pop(cell, ()):
            self._reserved_bytes -= Counter({worker: _get_collection_bytes(cell)})

    def find_peers(self) -> WorkerSet:
        return (self._fleet.usable & self._ported) - self._stopped - self._fleet.overdue

    def _is_slow(self, worker: FleetWorker) -> bool:
        full_rate = self._fleet.pace.link_bytes_per_second
        return worker in self._fleet.late or (
            0 < worker.status.link_bytes_per_second < tuning.SLOW_LINK_FRACTION * full_rate
        )


def _get_collection_bytes(cell: Cell) -> int:
    return get_collection_bytes(cell.a.geometry.code, cell.piece_bytes)
