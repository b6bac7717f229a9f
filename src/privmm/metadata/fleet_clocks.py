"""A fleet controller's clocks. The cluster keeps them, so that a restart or a takeover resets none."""

from collections.abc import Collection

import msgspec

MAX_REPORT_GAP_S = 15.0
"""After a longer gap the controller may have been cut off together with its workers."""
_OUTAGE_FRACTION = 0.2


class FleetClocks(msgspec.Struct, frozen=True, kw_only=True):
    reported_at: float = 0.0
    idle_s: float | None = None
    """How long no job has been queued and no batch has run. None while there is work."""
    unusable_s: dict[str, float] = msgspec.field(default_factory=dict)
    """By the serial of a live key: how long its worker has been seen unusable, outside any outage."""
    outage_s: float | None = None
    """How long several workers that had connected, and over a fifth of the fleet, have been unusable."""

    def advance(
        self,
        now: float,
        *,
        is_idle: bool,
        is_observable: bool,
        unusable_serials: Collection[str],
        lost_count: int,
        key_count: int,
    ) -> "FleetClocks":
        """Only time that reports cover counts. `lost_count` of the unusable workers had connected."""
        elapsed_s = max(0.0, now - self.reported_at)
        is_continuous = is_observable and elapsed_s <= MAX_REPORT_GAP_S
        is_outage = is_observable and lost_count > max(1, _OUTAGE_FRACTION * key_count)

        def add_time(duration_s: float | None, is_running: bool) -> float:
            return (
                duration_s + min(elapsed_s, MAX_REPORT_GAP_S)
                if is_running and duration_s is not None
                else 0.0
            )

        return FleetClocks(
            reported_at=now,
            idle_s=add_time(self.idle_s, True) if is_idle else None,
            unusable_s={
                serial: add_time(self.unusable_s.get(serial), is_continuous and not is_outage)
                for serial in unusable_serials
            },
            outage_s=add_time(self.outage_s, is_continuous) if is_outage else None,
        )

    def list_running(self) -> tuple[bool, bool, set[str]]:
        return self.idle_s is not None, self.outage_s is not None, set(self.unusable_s)
