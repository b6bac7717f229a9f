"""Who holds each share, which shard encodes it, and what each worker's downlink carries."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from msgspec.structs import replace

from privmm.coding.geometry import SharingGeometry, get_set_id
from privmm.coding.parameters import Side, divide_up
from privmm.planning.memory import FETCH_MEMORY_FRACTION, SOURCE_MEMORY_FRACTION
from privmm.scheduling.commands import CancelSegment, Forget, Outbox, PlaceSegments, SendSegment
from privmm.scheduling.counters import Counters
from privmm.scheduling.fleet import SHARD_BYTES_PER_SECOND, Fleet, Shard, Worker
from privmm.scheduling.specs import SegmentSpec, ShareSpec
from privmm.scheduling.state import Holders, Job, Share

_ORDER_LATENCY_S = 0.05
"""A downlink has at least this much data on order. It is also the least work worth a segment."""
_MAX_SEGMENT_S = 10.0
"""A longer segment would leave other shards idle, and hold its plaintext's memory for too long."""
_MAX_IMBALANCE_BYTES = SHARD_BYTES_PER_SECOND / 2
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
        self._orders: dict[Share, tuple[int, int]] = {}
        """The size class and the workers of each share that `flush_orders` will order."""
        self._paused_until: dict[Worker, float] = {}
        self.downlinks: dict[Worker, Downlink] = {}
        self.in_transit: set[Share] = set()
        self.transit_bytes = 0
        self.free_links = 0
        """The workers whose downlinks have room."""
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

    def place_share(self, share: Share, shard: Shard | None = None) -> list[SegmentSpec]:
        """Return the share's segments. One of side b is spread over the shards, because all cells need it."""
        if not share.segments:
            shards, geometry, spec = self._fleet.live_shards, share.geometry, share.spec
            send_s = spec.packed_bytes * self._fleet.usable.bit_count() / SHARD_BYTES_PER_SECOND
            count = min(int(send_s / _MAX_SEGMENT_S) + 1, len(shards), spec.tile_count)
            if spec.side == "b":
                source_bytes = 8 * geometry.width * (geometry.inner_range[1] - geometry.inner_range[0])
                limit_bytes = int(SOURCE_MEMORY_FRACTION * shards[0].memory_bytes)
                count = min(
                    int(send_s / _ORDER_LATENCY_S), divide_up(len(shards), geometry.partition.sharing_count)
                )
                count = min(max(count, divide_up(source_bytes, limit_bytes)), spec.tile_count)
            first = (
                shards.index(shard)
                if shard
                else zlib.crc32(geometry.set_id.encode()) + geometry.index * count
            )
            bounds = itertools.pairwise(spec.tile_count * index // count for index in range(count + 1))
            share.segments = [
                SegmentSpec(shards[(first + index) % len(shards)].name, spec.sharing_id, *tiles)
                for index, tiles in enumerate(bounds)
            ]
        return share.segments

    def move_segments(self, lost_shard: Shard) -> None:
        """Give a lost shard's segments to the others, which send them again."""
        replacements = itertools.cycle(self._fleet.live_shards)
        for share in self._shares.values():
            if not self._fleet.live_shards:
                self.cancel_share(share, share.holders.fetching)
                share.segments = []
            for index, segment in enumerate(share.segments):
                if segment.shard == lost_shard.name:
                    moved = share.segments[index] = replace(segment, shard=next(replacements).name)
                    if share.run and (keys := self._fleet.list_keys(share.holders.fetching)):
                        self._outbox.send_to_shard(moved.shard, SendSegment(share.run, moved, keys, 1))

    def order_share(self, share: Share, workers: int, job: Job) -> None:
        """Have `share` sent to those of `workers` that neither hold nor await it."""
        if workers := workers & ~share.holders.future:
            self.place_share(share)
            if share.run is None and len(share.segments) > 1:
                self._balance_segments(share, workers.bit_count())
            share.holders.future |= workers
            share.run = job.spec.run
            self.in_transit.add(share)
            self._orders[share] = job.spec.size_class, workers | self._orders.get(share, (0, 0))[1]
            for worker in self._fleet.iterate_workers(workers):
                self.downlinks[worker].fetches[share] = job.spec.run.run_id
                self._update_downlink(worker, share, 1)

    def flush_orders(self) -> None:
        """Order each share for all its new recipients at once, so that they share one pass of the masks."""
        for share, (size_class, workers) in self._orders.items():
            assert share.run
            keys = self._fleet.list_keys(workers)
            for segment in share.segments:
                self._outbox.send_to_shard(segment.shard, SendSegment(share.run, segment, keys, size_class))
        self._orders.clear()

    def finish_fetch(self, worker: Worker, share: Share) -> None:
        if share.holders.fetching & worker.bit:
            self._traffic[self._end_fetch(worker, share)].sent_bytes += share.spec.packed_bytes
        share.holders.held |= worker.bit
        share.holders.future |= worker.bit

    def cancel_share(self, share: Share, workers: int) -> None:
        if workers := workers & share.holders.fetching:
            for worker in self._fleet.iterate_workers(workers):
                self._end_fetch(worker, share)
            for segment in share.segments:
                self._outbox.send_to_shard(
                    segment.shard, CancelSegment(segment, self._fleet.list_keys(workers))
                )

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
            self._paused_until[worker] = now + _ORDER_LATENCY_S * 2 ** min(downlink.loss_count, 10)
            self.paused |= worker.bit

    def resume_workers(self, now: float) -> float:
        """End the pauses that have passed, and return the end of the next."""
        self._paused_until = {worker: at for worker, at in self._paused_until.items() if at > now}
        self.paused = sum(worker.bit for worker in self._paused_until)
        return min(self._paused_until.values(), default=float("inf"))

    def _balance_segments(self, share: Share, recipient_count: int) -> None:
        """Before a share's first tile, move its segments from backlogged shards to the least loaded."""
        shards, placed = self._fleet.shards, list(share.segments)
        size_bytes = share.spec.packed_bytes * recipient_count // len(placed)
        for index, segment in enumerate(placed):
            shard, target = shards[segment.shard], min(self._fleet.live_shards, key=lambda s: s.queued_bytes)
            if shard.queued_bytes > target.queued_bytes + _MAX_IMBALANCE_BYTES:
                shard, placed[index] = target, replace(segment, shard=target.name)
            shard.queued_bytes += size_bytes
        if placed != share.segments:
            share.segments = placed
            for name in shards:
                self._outbox.send_to_shard(name, PlaceSegments(placed))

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
        has_room = downlink.size_bytes <= FETCH_MEMORY_FRACTION * 0.75 * worker.status.memory_bytes and (
            downlink.stream_count <= rate * len(self.downlinks) / SHARD_BYTES_PER_SECOND
            or downlink.size_bytes < rate * _ORDER_LATENCY_S
        )
        self.free_links = self.free_links | worker.bit if has_room else self.free_links & ~worker.bit
