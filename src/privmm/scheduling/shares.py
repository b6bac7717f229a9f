"""Who holds each share, and what each worker's downlink carries."""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from privmm.coding.geometry import SharingGeometry, get_set_id
from privmm.coding.parameters import Side
from privmm.planning.memory import FETCH_MEMORY_FRACTION
from privmm.protocol.commands import Forget, Outbox
from privmm.protocol.counters import Counters
from privmm.protocol.specs import ShareSpec
from privmm.scheduling.fleet import SHARD_BYTES_PER_SECOND, Fleet, Shard, Worker
from privmm.scheduling.segments import ORDER_LATENCY_S, SegmentDispatcher
from privmm.scheduling.state import Holders, Job, Share

_FREE_LOSS_COUNT = 2
_MAX_LOSS_CREDIT = 8
"""An honest worker with a full cache may evict several shares just before their tasks reach it."""


@dataclass(eq=False)
class Downlink:
    fetches: dict[Share, str] = field(default_factory=dict)
    """The run that each share in transit is counted to."""
    size_bytes: int = 0
    stream_count: int = 0
    loss_count: int = 0
    """Shares lost while in use. It is negative while the worker has credit."""

    def record_verified_piece(self) -> None:
        self.loss_count = max(-_MAX_LOSS_CREDIT, min(self.loss_count // 2, self.loss_count - 1))


class ShareTracker:
    def __init__(self, fleet: Fleet, outbox: Outbox, traffic: defaultdict[str, Counters]) -> None:
        self._fleet, self._outbox, self._traffic = fleet, outbox, traffic
        self._holders: dict[str, dict[str, Holders]] = {}
        """By set ID and sharing ID. Workers name sharings here before any job does."""
        self._shares: dict[str, Share] = {}
        self.dispatcher = SegmentDispatcher(fleet, outbox)
        self._paused_until: dict[Worker, float] = {}
        self.downlinks: dict[Worker, Downlink] = {}
        self.in_transit: set[Share] = set()
        self.transit_bytes = 0
        self.free_links = 0
        """The workers whose downlinks have room."""
        self.open_links = 0
        """The workers that may join a wave: their downlinks carry at most twice the limit."""
        self.paused = 0
        """The workers that lose shares so often that they get none for now."""

    def get_share(self, job: Job, side: Side, index: int) -> Share:
        run, layout = job.spec.run, job.spec.layout
        set_id, partition = (run.a_set_id, layout.a) if side == "a" else (run.b_set_id, layout.b)
        geometry = SharingGeometry(set_id, partition, index)
        if geometry.id not in self._shares:
            spec = ShareSpec.from_geometry(geometry)
            self._shares[geometry.id] = Share(geometry, spec, self._get_holders(geometry.id))
        return self._shares[geometry.id]

    def find_share(self, sharing_id: str) -> Share | None:
        return self._shares.get(sharing_id)

    def add_worker(self, worker: Worker, sharing_ids: Iterable[str]) -> None:
        self.downlinks[worker] = Downlink()
        self.free_links |= worker.bit
        self.open_links |= worker.bit
        for sharing_id in sharing_ids:
            holders = self._get_holders(sharing_id)
            holders.held |= worker.bit
            holders.future |= worker.bit

    def remove_worker(self, worker: Worker) -> None:
        self.cancel_fetches(worker)
        others = ~worker.bit
        del self.downlinks[worker]
        self._paused_until.pop(worker, None)
        self.free_links &= others
        self.open_links &= others
        self.paused &= others
        for set_id, group in list(self._holders.items()):
            for sharing_id, holders in list(group.items()):
                holders.held &= others
                holders.future &= others
                holders.dropped &= others
                holders.refused &= others
                if not holders.held and sharing_id not in self._shares:
                    del group[sharing_id]
            if not group:
                del self._holders[set_id]

    def forget_sets(self, set_ids: list[str]) -> None:
        """No job may use the sets any more."""
        workers = 0
        for set_id in set_ids:
            for sharing_id, holders in self._holders.pop(set_id, {}).items():
                workers |= holders.future
                if share := self._shares.pop(sharing_id, None):
                    self.cancel_share(share, holders.fetching)
        self._outbox.send_to_workers(self._fleet.list_keys(workers), Forget(set_ids))

    def forgive_drops(self, set_id: str) -> None:
        for holders in self._holders.get(set_id, {}).values():
            holders.dropped = 0

    def move_segments(self, lost_shard: Shard) -> None:
        for share in self._shares.values():
            if not self._fleet.live_shards:
                self.cancel_share(share, share.holders.fetching)
                share.segments = []
            self.dispatcher.move_segments(share, lost_shard)

    def order_share(self, share: Share, workers: int, job: Job) -> None:
        """Have `share` sent to those of `workers` that neither hold nor await it."""
        if workers := workers & ~share.holders.future:
            self.dispatcher.add_recipients(share, workers, is_first=share.run is None)
            share.holders.future |= workers
            share.run, share.size_class = job.spec.run, job.spec.size_class
            self.in_transit.add(share)
            for worker in self._fleet.iterate_workers(workers):
                self.downlinks[worker].fetches[share] = job.spec.run.run_id
                self._update_downlink(worker, share, 1)

    def finish_fetch(self, worker: Worker, share: Share) -> None:
        if share.holders.fetching & worker.bit:
            self._traffic[self._end_fetch(worker, share)].sent_bytes += share.spec.packed_bytes
        share.holders.held |= worker.bit
        share.holders.future |= worker.bit

    def cancel_share(self, share: Share, workers: int) -> None:
        if workers := workers & share.holders.fetching:
            for worker in self._fleet.iterate_workers(workers):
                self._end_fetch(worker, share)
            self.dispatcher.remove_recipients(share, workers)

    def cancel_fetches(self, worker: Worker) -> None:
        for share in list(self.downlinks[worker].fetches):
            self.cancel_share(share, worker.bit)

    def drop_share(self, worker: Worker, sharing_id: str, is_in_use: bool, now: float) -> None:
        """Record a cache miss. Only repeated ones with no piece in between delay the worker's next share."""
        holders = self._holders.get(get_set_id(sharing_id), {}).get(sharing_id)
        if holders is None or not holders.future & worker.bit:
            return
        if share := self._shares.get(sharing_id):
            self.cancel_share(share, worker.bit)
        holders.held &= ~worker.bit
        holders.future &= ~worker.bit
        holders.dropped |= worker.bit
        downlink = self.downlinks[worker]
        downlink.loss_count += is_in_use
        if is_in_use and downlink.loss_count > _FREE_LOSS_COUNT:
            self._paused_until[worker] = now + ORDER_LATENCY_S * 2 ** min(downlink.loss_count, 10)
            self.paused |= worker.bit

    def resume_workers(self, now: float) -> float:
        """End the pauses that have passed, and return the end of the next."""
        self._paused_until = {worker: at for worker, at in self._paused_until.items() if at > now}
        self.paused = sum(worker.bit for worker in self._paused_until)
        return min(self._paused_until.values(), default=float("inf"))

    def _get_holders(self, sharing_id: str) -> Holders:
        return self._holders.setdefault(get_set_id(sharing_id), {}).setdefault(sharing_id, Holders())

    def _end_fetch(self, worker: Worker, share: Share) -> str:
        share.holders.future &= ~worker.bit
        if not share.holders.fetching:
            self.in_transit.discard(share)
        self._update_downlink(worker, share, -1)
        return self.downlinks[worker].fetches.pop(share)

    def _update_downlink(self, worker: Worker, share: Share, sign: int) -> None:
        """A shard divides its rate among all workers, so a fast link needs several segments at once."""
        downlink, rate = self.downlinks[worker], self._fleet.pace.link_bytes_per_second
        self.transit_bytes += sign * share.spec.packed_bytes
        downlink.size_bytes += sign * share.spec.packed_bytes
        downlink.stream_count += sign * len(share.segments)
        load = max(
            downlink.size_bytes / (FETCH_MEMORY_FRACTION * 0.75 * worker.status.memory_bytes + 1),
            min(
                downlink.stream_count * SHARD_BYTES_PER_SECOND / (rate * len(self.downlinks)),
                downlink.size_bytes / (rate * ORDER_LATENCY_S),
            ),
        )
        self.free_links = self.free_links & ~worker.bit | worker.bit * (load <= 1)
        self.open_links = self.open_links & ~worker.bit | worker.bit * (load <= 2)
