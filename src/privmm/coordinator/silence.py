"""How long a process may be silent before its work moves."""

HEARTBEAT_INTERVAL_S = 0.4
MIN_MISSED_HEARTBEAT_COUNT = 4
"""Silence is counted in the listener's own intervals, so that its own pause is not another's silence."""
SUSPICION_S = 2 * HEARTBEAT_INTERVAL_S
"""A worker answers a probe within this time. After this long without a byte from any, some are probed."""
_MAX_MISSED_HEARTBEAT_COUNT = 30
_BYTES_PER_INTERVAL = 1 << 30


class SilenceLimit:
    """Grows with the work that a wrong verdict would discard. Such work also delays heartbeats most.

    A machine that fails whole loses its registration, whatever this limit is. See journal/batch-scheduler.md.
    """

    def __init__(self) -> None:
        self.interval_count = MIN_MISSED_HEARTBEAT_COUNT

    def record_work(self, open_bytes: int) -> None:
        """Call once an interval. The limit falls slowly, so that it outlasts the start of a new epoch."""
        required_count = min(open_bytes // _BYTES_PER_INTERVAL, _MAX_MISSED_HEARTBEAT_COUNT)
        self.interval_count = max(MIN_MISSED_HEARTBEAT_COUNT, required_count, self.interval_count - 1)

    @property
    def timeout_s(self) -> float:
        return self.interval_count * HEARTBEAT_INTERVAL_S
