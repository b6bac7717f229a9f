"""Bounds the share bytes that a shard has in the network, across all its connections.

TCP bounds each connection alone. Hundreds of them together queue seconds of data on a coordinator's link,
ahead of etcd's heartbeats, and its lease expires. Even a short queue starves the streams of products, because
a saturated link divides its rate among the busy connections. See journal/data-path.md.
"""

import random
import statistics
from collections.abc import Collection
from typing import NamedTuple

from privmm.coordinator.shard.transfer import Recipient
from privmm.planning.cost_model import SLOWDOWN
from privmm.planning.quorums import count_malicious_workers

_MIN_WINDOW_BYTES, _MAX_WINDOW_BYTES = 1 << 20, 12 << 20
_MAX_LOADED_ROUND_TRIP_S, _MAX_LOADED_WINDOW_BYTES = 0.04, 4 << 20
"""Busy cores and delayed acknowledgements lengthen the round trip, and the window covers that up to these.
On a full link the window's own queue lengthens it too. See journal/send-window.md."""
_TYPICAL_TILE_BYTES = 1 << 19
_MIN_TRANSFER_BYTES = 1 << 13
_MIN_POLL_INTERVAL_S, _MAX_POLL_INTERVAL_S = 0.004, 0.025
_REFILL_FRACTION = 2 / 3
"""A full window takes tiles again once it has drained to this. Each poll costs system calls for every tile in
transit, so the interval adapts until one poll finds the window between this and half of it."""
_MAX_TRANSFER_S = 0.4
_MIN_BYTES_PER_SECOND = 1e7
"""A tile no longer counts after _MAX_TRANSFER_S, or after the time that the whole window takes at this rate.
So workers that are slow or silent, by accident or on purpose, cannot hold a shard below it."""
_MIN_LINK_FRACTION = 0.5
"""The same for this fraction of the shard's rate, if that takes longer. A minimum above the link's rate would
fill the write buffers of all workers, and dealers would time out for the shard's own backlog."""
_EXEMPTION_S = 5.0
"""A tile that times out, or that a whole window of later tiles overtakes, waits for its worker and not for
the shard's link. That worker's tiles do not count for this long. At most a tenth of the fleet is exempt."""
_MAX_DELAYED_ACK_BYTES = 1 << 16  # Any receiver may delay the acknowledgement of one segment.
_ROUND_TRIP_SAMPLE_COUNT = 15


class _SentTile(NamedTuple):
    session: Recipient
    size_bytes: int
    sent_at: float
    stop_offset: int
    """The bytes that the shard had sent to all workers, with this tile."""


class SendWindow:
    def __init__(self, generator: random.Random) -> None:
        self._generator = generator
        self._tiles: list[_SentTile] = []
        self._sent_bytes = self._max_exempt_count = 0
        self._exempt_until: dict[Recipient, float] = {}
        self._size_bytes, self._limit_bytes = 0, _MIN_WINDOW_BYTES
        self._poll_interval_s = _MIN_POLL_INTERVAL_S
        self._is_full, self._tile_timeout_s = False, _MIN_WINDOW_BYTES / _MIN_BYTES_PER_SECOND

    def set_rates(
        self, shard_bytes_per_second: float, link_bytes_per_second: float, sessions: Collection[Recipient]
    ) -> None:
        """Allow what the shard sends while one tile reaches a slowed worker. More would only queue."""
        workers = list({session.identity.name: session for session in sessions}.values())
        sample = self._generator.sample(workers, min(len(workers), _ROUND_TRIP_SAMPLE_COUNT))
        round_trip_s = statistics.median([session.get_min_round_trip_s() for session in sample] or [0.0])
        tile_s = SLOWDOWN * _TYPICAL_TILE_BYTES / link_bytes_per_second
        transit_s = tile_s + round_trip_s + _MIN_POLL_INTERVAL_S
        loaded_s = statistics.median([session.get_max_round_trip_s() for session in sample] or [0.0])
        loaded_bytes = shard_bytes_per_second * min(loaded_s, _MAX_LOADED_ROUND_TRIP_S)
        size_bytes = max(shard_bytes_per_second * transit_s, min(loaded_bytes, _MAX_LOADED_WINDOW_BYTES))
        self._limit_bytes = min(max(int(size_bytes), _MIN_WINDOW_BYTES), _MAX_WINDOW_BYTES)
        self._tile_timeout_s = max(
            min(_MAX_TRANSFER_S, self._limit_bytes / _MIN_BYTES_PER_SECOND),
            self._limit_bytes / (_MIN_LINK_FRACTION * shard_bytes_per_second),
        )
        self._max_exempt_count = count_malicious_workers(len(workers))

    def poll(self, now: float) -> float:
        """Return 0 if the window has room for a tile, or else the seconds until the next call."""
        if not self._is_full and self._size_bytes <= self._limit_bytes:
            return 0.0
        refill_bytes = _REFILL_FRACTION * self._limit_bytes
        self._update_tiles(now)
        if self._is_full and self._size_bytes > refill_bytes:
            self._poll_interval_s = min(1.5 * self._poll_interval_s, _MAX_POLL_INTERVAL_S)
        elif self._is_full and self._size_bytes < refill_bytes / 2:
            self._poll_interval_s = max(self._poll_interval_s / 2, _MIN_POLL_INTERVAL_S)
        self._is_full = self._size_bytes > refill_bytes
        return self._poll_interval_s if self._is_full else 0.0

    def add_tile(self, session: Recipient, size_bytes: int, now: float) -> None:
        size_bytes = max(size_bytes, _MIN_TRANSFER_BYTES)  # Bounds the length of the list.
        self._sent_bytes += size_bytes
        self._tiles.append(_SentTile(session, size_bytes, now, self._sent_bytes))
        self._size_bytes += size_bytes

    def _update_tiles(self, now: float) -> None:
        since = now - self._tile_timeout_s
        transit_bytes = {s: s.get_bytes_in_transit() for s in {item.session for item in self._tiles}}
        tiles, later_transit_bytes, self._size_bytes = [], 0, 0
        for tile in reversed(self._tiles):  # A connection's bytes in transit are of its latest tiles.
            session = tile.session
            remaining_bytes = min(tile.size_bytes, transit_bytes[session])
            overtaking_bytes = self._sent_bytes - tile.stop_offset - later_transit_bytes
            transit_bytes[session] -= remaining_bytes
            later_transit_bytes += remaining_bytes
            if tile.sent_at <= since or overtaking_bytes >= self._limit_bytes:
                if remaining_bytes > _MAX_DELAYED_ACK_BYTES:
                    self._exempt_session(session, now)
            elif remaining_bytes:
                tiles.append(tile)
                self._size_bytes += remaining_bytes if self._exempt_until.get(session, now) <= now else 0
        self._tiles = tiles[::-1]

    def _exempt_session(self, session: Recipient, now: float) -> None:
        self._exempt_until.pop(session, None)
        self._exempt_until[session] = now + _EXEMPTION_S
        while len(self._exempt_until) > self._max_exempt_count:
            del self._exempt_until[next(iter(self._exempt_until))]
