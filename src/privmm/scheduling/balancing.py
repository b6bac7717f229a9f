"""Which shard sends a long segment. Any shard can, so segments even out the load of the machines."""

import statistics
from collections import Counter, defaultdict
from typing import NamedTuple

from privmm.protocol.specs import SegmentSpec
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet, FleetShard
from privmm.scheduling.segments import SegmentDispatcher
from privmm.scheduling.state import CellState, Share
from privmm.scheduling.window import Window


class _Order(NamedTuple):
    share: Share
    segment: SegmentSpec
    sent_at: float
    size_bytes: int
    backlog_bytes: int
    """Of the shard, with this segment."""
    may_move: bool
    """A segment moves once, since every shard would seem slow if the workers took no tiles."""


class SegmentBalancer:
    def __init__(self, fleet: Fleet, window: Window, dispatcher: SegmentDispatcher) -> None:
        self._fleet, self._window, self._dispatcher = fleet, window, dispatcher
        self._orders: dict[FleetShard, _Order] = {}
        """The last of each shard, while its share is in transit."""
        self._order_counts = Counter[str]()
        self._rates: dict[str, float] = {}
        """By shard: the bytes per second of its last order."""

    @property
    def has_segments(self) -> bool:
        """Whether the shards' backlogs matter."""
        return bool(self._dispatcher.waiting or self._orders)

    def assign_segments(self, now: float) -> None:
        """Give free shards the segments that slow ones have begun, and then the waiting ones."""
        shards = self._fleet.live_shards
        rates = [self._rates[shard.name] for shard in shards if self._orders and shard.name in self._rates]
        usual_rate = statistics.median_high(rates or [0.0])
        for slow_shard in self._find_slow_shards(usual_rate, now):
            fast_shards = [
                s for s in shards if s is not slow_shard and self._rates.get(s.name, 0) >= usual_rate
            ]
            remote_shards = [shard for shard in fast_shards if shard.coordinator != slow_shard.coordinator]
            if not (shard := self._choose_shard(remote_shards or fast_shards)):
                break
            order = self._orders.pop(slow_shard)
            self._rates[slow_shard.name] = 0.0
            self._send_order(
                order.share, order.share.segments.index(order.segment), shard, now, may_move=False
            )
        waiting = self._dispatcher.waiting
        for share in sorted(waiting, key=lambda share: share.size_class):
            while share in waiting:
                if waiting[share] >= len(share.segments):  # All shards were lost.
                    del waiting[share]
                elif shard := self._choose_shard(shards):
                    self._send_order(share, waiting[share], shard, now, may_move=True)
                else:
                    return

    def _send_order(self, share: Share, index: int, shard: FleetShard, now: float, may_move: bool) -> None:
        queued_bytes = shard.queued_bytes
        self._dispatcher.assign_segment(share, index, shard)
        size_bytes = shard.queued_bytes - queued_bytes
        self._order_counts[shard.name] += 1
        self._orders[shard] = _Order(
            share, share.segments[index], now, size_bytes, shard.queued_bytes, may_move
        )

    def _find_slow_shards(self, usual_rate: float, now: float) -> list[FleetShard]:
        """Return those whose last segment has had the usual time, and needs far longer than that again."""
        live_shards, slow_shards = self._fleet.live_shards, []
        for shard, order in list(self._orders.items()):
            holders, age_s = order.share.holders, now - order.sent_at
            sent_bytes = order.backlog_bytes - shard.queued_bytes
            is_current = shard in live_shards and order.segment in order.share.segments
            recovery_threshold = order.share.geometry.code.recovery_threshold
            if not (is_current and holders.pending) or len(holders.held) >= recovery_threshold:
                del self._orders[shard]
                continue
            if shard.queued_bytes and sent_bytes > order.size_bytes / 2 and age_s:
                self._rates[shard.name] = sent_bytes / age_s
            if usual_rate and order.may_move and shard.queued_bytes >= self._fleet.free_backlog_bytes:
                usual_s = max(order.size_bytes / usual_rate, tuning.STALL_TIMEOUT_S)
                remaining_s = shard.queued_bytes * age_s / max(1, sent_bytes)
                if age_s > usual_s and remaining_s > tuning.SEGMENT_MOVE_FACTOR * usual_s:
                    slow_shards.append(shard)
        return slow_shards

    def _choose_shard(self, shards: list[FleetShard]) -> FleetShard | None:
        """Return None until the least loaded shard is free. A busier one would keep the share in transit."""
        fleet, locality = self._fleet, self._window.locality
        lagging_names = locality.find_lagging_coordinators()
        shards = [shard for shard in shards if shard.coordinator not in lagging_names] or shards
        if not (free_shards := [shard for shard in shards if shard.queued_bytes < fleet.free_backlog_bytes]):
            return None
        loads, shard_counts = self._measure_loads(), Counter(shard.coordinator for shard in fleet.live_shards)

        def get_load(shard: FleetShard) -> float:
            return shard.queued_bytes + loads[shard.coordinator] / shard_counts[shard.coordinator]

        if min(shards, key=get_load) not in free_shards:
            return None
        for name, size_bytes in locality.backlog_bytes.items():
            loads[name] += size_bytes
        # The shards of a machine take turns, since each keeps the projections of its segments.
        return min(free_shards, key=lambda shard: (get_load(shard), self._order_counts[shard.name]))

    def _measure_loads(self) -> defaultdict[str, float]:
        """Return the work of each coordinator, in bytes to send. Its shards share its cores."""
        loads = defaultdict[str, float](float)
        for shard in self._fleet.live_shards:
            loads[shard.coordinator] += shard.queued_bytes
        for cell in self._window.cells.values():
            if cell.block and cell.state is CellState.DECODING:
                loads[cell.block.shard.coordinator] += tuning.DECODING_LOAD_FACTOR * cell.block.size_bytes
        return loads
