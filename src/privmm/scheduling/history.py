"""A worker's penalties. They belong to its name, so a new connection or process does not reset them."""

from dataclasses import dataclass, field

from privmm.scheduling import tuning


@dataclass(eq=False)
class RolePause:
    """A time without a role."""

    count: int = 0
    ends_at: float = 0.0

    def start(self, now: float) -> None:
        if now >= self.ends_at:
            count = self.get_recent_count(now)
            self.ends_at, self.count = now + tuning.ROLE_PAUSE_S * 2**count, count + 1

    def get_recent_count(self, now: float) -> int:
        return self.count if now < self.ends_at + tuning.ROLE_PAUSE_MEMORY_S else 0

    def restore(self, count: int, ends_at: float) -> None:
        if not self.count or ends_at > self.ends_at:
            self.count, self.ends_at = count, ends_at


@dataclass(eq=False)
class WorkerHistory:
    loss_count: int = 0
    """Shares lost while in use. It is negative while the worker has credit."""
    paused_until: float = 0.0
    """It gets no share before this time."""
    interruption_count: int = 0
    """The times that it gave up work, by a Release or by closing a connection."""
    excused_count: int = 0
    """`interruption_count` at its last verified piece."""
    was_unresponsive: bool = False
    """Whether it was in `Fleet.unresponsive` when it last left, and has had no piece verified since."""
    peer_pause: RolePause = field(default_factory=RolePause)
    """It neither deals nor collects."""
    collector_pause: RolePause = field(default_factory=RolePause)
    collector_delay_s: float = 0.0
    """The delays that it has caused as a collector, on the scale of `PeerRoles.record_delays`."""

    @property
    def is_unreliable(self) -> bool:
        """Whether it has given up work repeatedly since its last verified piece."""
        return self.interruption_count - self.excused_count > tuning.FREE_INTERRUPTION_COUNT

    def record_verified_piece(self) -> None:
        """Excuse the interruptions. Halve the count of losses, or earn the credit for one."""
        self.excused_count, self.was_unresponsive = self.interruption_count, False
        self.loss_count = max(-tuning.MAX_LOSS_CREDIT, min(self.loss_count // 2, self.loss_count - 1))
