"""For how long a worker's processor or link has been in use. The leader finds the bottleneck from it."""

_MAX_QUEUED_S = 10.0
"""A payload counts when it is queued, so the link's time may extend this far into later intervals."""


class BusyMeter:
    """In each interval, the busiest of the processor, the downlink and the uplink counts."""

    def __init__(self, now: float) -> None:
        self.busy_s = 0.0
        """Of the intervals that have ended."""
        self.interval_started_at = self._changed_at = now
        self._computation_count = 0
        self._compute_s = self._link_s = 0.0
        self._total_bytes = [0, 0]

    def count_computations(self, change: int, now: float) -> None:
        """Record that a computation has started (1) or ended (-1). Concurrent ones count once."""
        if self._computation_count:
            self._compute_s += now - self._changed_at
        self._computation_count += change
        self._changed_at = now

    def end_interval(self, total_bytes: list[int], link_bytes_per_second: float, now: float) -> None:
        """`total_bytes` has the payload bytes of each direction, since the worker started."""
        self.count_computations(0, now)
        size_bytes = max(new - old for new, old in zip(total_bytes, self._total_bytes, strict=True))
        self._link_s += size_bytes / link_bytes_per_second if link_bytes_per_second else 0.0
        duration_s = now - self.interval_started_at
        self.busy_s += min(max(self._compute_s, self._link_s), duration_s)
        self._link_s = min(max(self._link_s - duration_s, 0.0), _MAX_QUEUED_S)
        self.interval_started_at, self._compute_s, self._total_bytes = now, 0.0, total_bytes.copy()
