"""Which shard encodes each segment of a share, and when it is told to."""

import itertools
import zlib

from msgspec.structs import replace

from privmm.coding.parameters import divide_up
from privmm.planning.memory import SOURCE_MEMORY_FRACTION
from privmm.protocol.commands import CancelSegment, Outbox, PlaceSegments, SendSegment
from privmm.protocol.specs import SegmentSpec
from privmm.scheduling.fleet import SHARD_BYTES_PER_SECOND, Fleet, Shard
from privmm.scheduling.state import Share

ORDER_LATENCY_S = 0.05
"""A downlink has at least this much data on order. It is also the least work worth a segment."""
_MAX_SEGMENT_S = 10.0
"""A longer segment would leave other shards idle, and hold its plaintext's memory for too long."""
_BACKLOG_BYTES = SHARD_BYTES_PER_SECOND
"""A shard with less to send takes another long segment. It lasts for two of the shard's reports."""


class SegmentDispatcher:
    def __init__(self, fleet: Fleet, outbox: Outbox) -> None:
        self._fleet, self._outbox = fleet, outbox
        self._orders: dict[Share, int] = {}
        """The new recipients of each share."""
        self.waiting: dict[Share, int] = {}
        """The shares whose last segments await a free shard, and the index of the first of those."""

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
                    int(send_s / ORDER_LATENCY_S), divide_up(len(shards), geometry.partition.sharing_count)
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

    def add_recipients(self, share: Share, workers: int, is_first: bool) -> None:
        """Shards differ in speed, so a long segment goes to whichever is free first, and then stays there."""
        segment_count = len(self.place_share(share))
        size_bytes = share.spec.packed_bytes * self._fleet.usable.bit_count()
        if is_first and segment_count > 1 and size_bytes > segment_count * _BACKLOG_BYTES:
            self.waiting[share] = 0
        self._orders[share] = workers | self._orders.get(share, 0)

    def remove_recipients(self, share: Share, workers: int) -> None:
        keys = self._fleet.list_keys(workers)
        for segment in share.segments[: self.waiting.get(share)]:
            self._outbox.send_to_shard(segment.shard, CancelSegment(segment, keys))

    def flush_orders(self) -> None:
        """Order each share for all its new recipients at once, so that they share one pass of the masks."""
        for share, workers in self._orders.items():
            for segment in share.segments[: self.waiting.get(share)]:
                self._send_segment(share, segment, workers)
        self._orders.clear()
        for share in sorted(self.waiting, key=lambda share: share.size_class):
            for index in range(self.waiting[share], len(share.segments)):
                shard = min(self._fleet.live_shards, key=lambda shard: shard.queued_bytes)
                if shard.queued_bytes >= _BACKLOG_BYTES:
                    return
                share.segments[index] = replace(share.segments[index], shard=shard.name)
                self.waiting[share] = index + 1
                self._send_segment(share, share.segments[index], share.holders.fetching)
            del self.waiting[share]
            self._announce_segments(share)

    def move_segments(self, share: Share, lost_shard: Shard) -> None:
        """Give a lost shard's segments to the others, which send them again."""
        shards = self._fleet.live_shards
        indexes = [index for index, segment in enumerate(share.segments) if segment.shard == lost_shard.name]
        for index in indexes:
            shard = shards[(share.geometry.index + index) % len(shards)]
            share.segments[index] = replace(share.segments[index], shard=shard.name)
            if index < self.waiting.get(share, len(share.segments)):
                self._send_segment(share, share.segments[index], share.holders.fetching)
        if indexes:
            self._announce_segments(share)

    def _send_segment(self, share: Share, segment: SegmentSpec, workers: int) -> None:
        if share.run and (keys := self._fleet.list_keys(workers)):
            size_bytes = share.spec.packed_bytes * len(keys) // len(share.segments)
            self._fleet.shards[segment.shard].queued_bytes += size_bytes
            rate = self._fleet.pace.link_bytes_per_second
            command = SendSegment(share.run, segment, keys, share.size_class, rate)
            self._outbox.send_to_shard(segment.shard, command)

    def _announce_segments(self, share: Share) -> None:
        for shard in self._fleet.live_shards if share.segments else ():
            if shard.cell_count:
                self._outbox.send_to_shard(shard.name, PlaceSegments(list(share.segments)))
