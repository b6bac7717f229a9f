"""Which shard encodes each segment of a share, and when it is told to."""

import itertools
import zlib
from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from privmm.coding.parameters import divide_up
from privmm.planning.memory import SOURCE_MEMORY_FRACTION, count_dealing_tiles, get_dealer_memory_bytes
from privmm.protocol.commands import CancelSegment, Outbox, PlaceSegments, SendSegment
from privmm.protocol.specs import SegmentSpec
from privmm.scheduling import tuning
from privmm.scheduling.fleet import Fleet, FleetShard
from privmm.scheduling.peer_roles import PeerRoles
from privmm.scheduling.state import Share
from privmm.scheduling.worker_set import NO_WORKERS, WorkerSet

_MAX_ITEM_BYTES = 8
_MIN_DEALING_SHARD_COUNT, _DEALT_SEGMENT_S = 6, 3.0
"""A dealt share of side b is spread over few shards, since each segment costs all recipients' pulls. But its
segments are this short, because the slowest one keeps the share in transit, and with it the later ones."""


class SegmentDispatcher:
    def __init__(
        self, fleet: Fleet, roles: PeerRoles, outbox: Outbox, get_transit_bytes: Callable[[], int]
    ) -> None:
        self._fleet, self._roles, self._outbox = fleet, roles, outbox
        self._get_transit_bytes = get_transit_bytes
        self._orders: dict[Share, WorkerSet] = {}
        """The new recipients of each share."""
        self._deficits = defaultdict[str, float](float)
        """By shard: the fraction of a segment that it is to pass on."""
        self.waiting: dict[Share, int] = {}
        """The shares whose last segments await a free shard, and the index of the first of those."""
        self.projected: dict[str, list[SegmentSpec]] = {}
        """By sharing ID: the segments whose projections the shards have kept from earlier schedulers."""

    def place_share(self, share: Share, shard: FleetShard | None = None) -> list[SegmentSpec]:
        """Return the share's segments. They are on consecutive shards, from `shard` on if that is given."""
        if not share.segments and self._is_projected(share):
            share.segments = self._restore_segments(share)
        elif not share.segments:
            shards, spec, count = self._fleet.live_shards, share.spec, self._count_segments(share)
            first = zlib.crc32(share.geometry.set_id.encode()) + share.geometry.index * count
            first = shards.index(shard) if shard else first
            bounds = itertools.pairwise(spec.tile_count * index // count for index in range(count + 1))
            owners = [shards[(first + index) % len(shards)] for index in range(count)]
            share.segments = [
                SegmentSpec(
                    (owner if owner is shard else self._choose_owner(owner)).name, spec.sharing_id, *tiles
                )
                for owner, tiles in zip(owners, bounds, strict=True)
            ]
        return share.segments

    def add_recipients(self, share: Share, workers: WorkerSet, is_first: bool) -> None:
        """Shards differ in speed, so a long segment goes to whichever is free first, and then stays there.

        While one waits, so do the later shares of its size class, which would otherwise overtake it.
        """
        segment_count = len(self.place_share(share))
        size_bytes = share.spec.packed_bytes * len(self._fleet.usable)
        is_long = (
            segment_count > 1 or share.paths.is_dealt
        ) and size_bytes > segment_count * self._fleet.free_backlog_bytes
        is_behind = is_first and any(other.size_class == share.size_class for other in self.waiting)
        if is_first and (is_long or is_behind) and not self._is_projected(share):
            self.waiting[share] = 0
        self._orders[share] = workers | self._orders.get(share, NO_WORKERS)

    def remove_recipients(self, share: Share, workers: WorkerSet) -> None:
        keys = self._fleet.list_keys(workers)
        for segment in share.segments[: self.waiting.get(share)]:
            self._outbox.send_to_shard(segment.shard, CancelSegment(segment, keys))

    def flush_orders(self) -> None:
        """Order each share for all its new recipients at once, so that they share one pass of the masks."""
        for share, workers in self._orders.items():
            for segment in share.segments[: self.waiting.get(share)]:
                self._send_segment(share, segment, workers & share.holders.pending)
        self._orders.clear()

    def assign_segment(self, share: Share, index: int, shard: FleetShard) -> None:
        """Have `shard` send the first waiting segment of `share`, or one that another shard has begun."""
        segment = share.segments[index]
        if index == self.waiting.get(share):
            self.waiting[share] += 1
        else:
            keys = self._fleet.list_keys(share.holders.pending)
            self._outbox.send_to_shard(segment.shard, CancelSegment(segment, keys))
        share.segments[index] = replace(segment, shard=shard.name)
        self._send_segment(share, share.segments[index], share.holders.pending)
        if self.waiting.get(share, len(share.segments)) == len(share.segments):
            self.waiting.pop(share, None)
            self._announce_segments(share)

    def move_segments(self, share: Share, lost_shard: FleetShard) -> None:
        """Give a lost shard's segments to the others, which send them again."""
        shards = self._fleet.live_shards
        indexes = [index for index, segment in enumerate(share.segments) if segment.shard == lost_shard.name]
        for index in indexes:
            if lost_shard.suspended_until and (keys := self._fleet.list_keys(share.holders.pending)):
                self._outbox.send_to_shard(lost_shard.name, CancelSegment(share.segments[index], keys))
            shard = shards[(share.geometry.index + index) % len(shards)]
            share.segments[index] = replace(share.segments[index], shard=shard.name)
            if index < self.waiting.get(share, len(share.segments)):
                self._send_segment(share, share.segments[index], share.holders.pending)
        if indexes:
            self._announce_segments(share)

    def _choose_owner(self, shard: FleetShard) -> FleetShard:
        """Return `shard` for the fraction `shard.speed` of the calls, and otherwise a fast one."""
        self._deficits[shard.name] += 1 - shard.speed
        if self._deficits[shard.name] < 1:
            return shard
        self._deficits[shard.name] -= 1
        return min(self._fleet.live_shards, key=lambda other: (-other.speed, other.queued_bytes))

    def _is_projected(self, share: Share) -> bool:
        """A share that nobody holds is encoded again, which projects it at no further cost."""
        return share.spec.sharing_id in self.projected and bool(share.holders.held)

    def _restore_segments(self, share: Share) -> list[SegmentSpec]:
        """Keep each projection where it is, since computing it again would read the plaintext."""
        shards, spec = self._fleet.live_shards, share.spec
        names = {shard.name for shard in shards}
        kept = {item.first_tile: item for item in self.projected[spec.sharing_id] if item.shard in names}
        max_length = divide_up(spec.tile_count, self._count_segments(share))
        segments, tile = list[SegmentSpec](), 0
        while tile < spec.tile_count:
            stop_tile = min(spec.tile_count, tile + max_length, *(first for first in kept if first > tile))
            shard = shards[(share.geometry.index + len(segments)) % len(shards)]
            segments.append(kept.get(tile) or SegmentSpec(shard.name, spec.sharing_id, tile, stop_tile))
            tile = segments[-1].stop_tile
        return segments

    def _get_dealer_memory_bytes(self) -> int:
        return get_dealer_memory_bytes(self._fleet.pace.memory_bytes, len(self._fleet.live_shards))

    def _count_segments(self, share: Share) -> int:
        shards, geometry = self._fleet.live_shards, share.geometry
        send_s = share.spec.packed_bytes * len(self._fleet.usable) / self._fleet.shard_bytes_per_second
        short_count = int(send_s / tuning.MAX_SEGMENT_S) + 1
        if dealing := self._roles.choose_dealers(share, len(self._fleet.usable)):
            # A shorter segment than one dealing would only make the subshares smaller.
            tile_count = count_dealing_tiles(geometry, dealing.slice_count, self._get_dealer_memory_bytes())
            short_count = min(short_count, divide_up(share.spec.tile_count, tile_count))
        if share.spec.side == "a":  # Other stripes keep the other shards busy.
            return min(short_count, len(shards), share.spec.tile_count)
        # Every cell waits for side b, so all shards send it. Each segment's plaintext must also fit.
        shard_count = len(shards)
        if dealing:
            dealing_s = send_s * dealing.share_count / len(self._fleet.usable)
            shard_count = min(shard_count, max(_MIN_DEALING_SHARD_COUNT, int(dealing_s / _DEALT_SEGMENT_S)))
        spread_count = divide_up(shard_count, geometry.partition.sharing_count)
        spread_count = min(spread_count, int(send_s / tuning.ORDER_LATENCY_S))
        source_bytes = _MAX_ITEM_BYTES * geometry.width * (geometry.inner_range[1] - geometry.inner_range[0])
        fitting_count = divide_up(source_bytes, int(SOURCE_MEMORY_FRACTION * shards[0].memory_bytes))
        return min(max(short_count, spread_count, fitting_count), share.spec.tile_count)

    def _send_segment(self, share: Share, segment: SegmentSpec, workers: WorkerSet) -> None:
        if share.run and (keys := self._fleet.list_keys(workers)):
            rates = self._fleet.pace.link_bytes_per_second, self._fleet.shard_bytes_per_second
            command, share_count = (
                SendSegment(share.run, segment, keys, share.size_class, *rates),
                float(len(keys)),
            )
            if dealing := self._roles.choose_dealers(share, len(keys)):
                dealer_keys, share_count = self._fleet.list_keys(dealing.dealers), dealing.share_count
                command = replace(
                    command,
                    dealer_keys=dealer_keys,
                    slice_count=dealing.slice_count,
                    dealer_memory_bytes=self._get_dealer_memory_bytes(),
                    is_forced=share.paths.is_forced,
                    backlog_s=self._get_transit_bytes() / (len(self._fleet.live_shards) * rates[1]),
                )
                share.holders.dealt |= workers
            size_bytes = int(share.spec.packed_bytes * share_count) // len(share.segments)
            self._fleet.shards[segment.shard].queued_bytes += size_bytes
            self._fleet.shards[segment.shard].ordered_bytes += size_bytes
            self._outbox.send_to_shard(segment.shard, command)

    def _announce_segments(self, share: Share) -> None:
        for shard in self._fleet.live_shards if share.segments else ():
            if shard.cell_count:
                self._outbox.send_to_shard(shard.name, PlaceSegments(list(share.segments)))
