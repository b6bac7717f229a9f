"""Each shard's speed relative to the fast ones, from the cells that it completes. Work follows that speed.

A shard may complete little only because it got little, or because the workers are the limit. Its cells then
take no longer than the others'. So a shard is slow only if it both completes less and takes longer.
"""

from collections import Counter

from privmm.scheduling.fleet import Fleet, FleetShard

_MIN_SAMPLE_S = 1.0
_SAMPLE_CELLS_PER_SHARD = 4
"""Cells complete in the order of their priority, so a smaller sample would show only whose turn it was."""
_REFERENCE_QUANTILE = 0.75
_HEADROOM = 1.25
"""A shard gets this much more than it has completed, so that its speed rises until it is the limit."""
_MIN_SPEED = 0.05
_IDLE_TIMEOUT_S = 10.0
_MAX_CELL_BYTES = 32 << 20
"""A shard holds few larger cells, and their time is mostly a wait for shares, workers and consumers. A slow
shard gets fewer of them anyway, since it takes one only when another ends."""


class ShardSpeeds:
    def __init__(self, fleet: Fleet) -> None:
        self._fleet = fleet
        self._updated_at = self._recorded_at = 0.0
        self._start_sample()

    def record_cell(self, shard: FleetShard, size_bytes: int) -> None:
        if size_bytes <= _MAX_CELL_BYTES:
            self._completed_bytes[shard] += size_bytes
            self._cell_count += 1
            self._recorded_at = self._updated_at

    def update_speeds(self, now: float) -> None:
        """Call before cells open. It sets `FleetShard.speed` once the sample is large enough."""
        shards, elapsed_s, self._updated_at = self._fleet.live_shards, now - self._updated_at, now
        if now > self._recorded_at + _IDLE_TIMEOUT_S:  # A shard may have been repaired.
            self._recorded_at = now
            for shard in shards:
                shard.speed = 1.0
            return self._start_sample()
        for shard in shards:
            self._byte_seconds[shard] = self._byte_seconds.get(shard, 0.0) + shard.reserved_bytes * elapsed_s
        is_large = self._cell_count >= _SAMPLE_CELLS_PER_SHARD * len(shards) > 0
        if is_large and now >= self._started_at + _MIN_SAMPLE_S:
            ranked = sorted(shards, key=self._completed_bytes.__getitem__)
            reference = ranked[int(_REFERENCE_QUANTILE * len(shards))]
            speeds = [(shard.speed + self._measure_speed(shard, reference)) / 2 for shard in shards]
            for shard, speed in zip(shards, speeds, strict=True):
                min_speed = 1.0 if shard.coordinator in self._fleet.required_disks else _MIN_SPEED
                shard.speed = min(1.0, max(min_speed, speed))
            self._start_sample()

    def _start_sample(self) -> None:
        self._started_at, self._cell_count = self._updated_at, 0
        self._completed_bytes = Counter[FleetShard]()
        self._byte_seconds: dict[FleetShard, float] = {}
        """The integral of `reserved_bytes`. Divided by the completed bytes, it is the latency of a cell."""

    def _measure_speed(self, shard: FleetShard, reference: FleetShard) -> float:
        if not (self._byte_seconds[shard] and self._completed_bytes[reference]):
            return _HEADROOM * shard.speed
        rate_ratio = self._completed_bytes[shard] / self._completed_bytes[reference]
        latency_ratio = rate_ratio * self._byte_seconds[reference] / self._byte_seconds[shard]
        return _HEADROOM * min(1.0, max(rate_ratio, shard.speed * latency_ratio))
