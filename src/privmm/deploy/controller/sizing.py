"""How many workers the queue needs. It does no I/O, and the clock is passed in."""

import math

from privmm.protocol.batch_api import BOTTLENECK_WINDOW_S
from privmm.protocol.provisioning_api import FleetView

_TARGET_BUSY_FRACTION = 0.5
"""Well below 0.7, from which the cluster calls the workers its bottleneck."""
_SPARE_RATIO = 1.25
"""Of the workers that a job needs. The spares cover liars and reclaimed machines."""
_MAX_KEPT_FRACTION = 0.8
"""A smaller release is not worth the shares that it discards."""
_GROWTH_FACTOR = 2


class FleetSizer:
    """New work gets the whole fleet, since the first plans fix a batch's code."""

    def __init__(self, max_worker_count: int, idle_timeout_s: float) -> None:
        self._max_worker_count, self._idle_timeout_s = max_worker_count, idle_timeout_s
        self.target_count = 0
        self._has_started = False
        """Whether a job has been queued since the fleet was last released."""
        self._trend, self._trend_since = "", 0.0
        self._peak_usable_count = 0
        self._release_delay_s = 0.0
        """It doubles whenever a release is undone, since each return of a machine costs new shares."""
        self._needed_count = 0
        """The largest since `_trend_since`."""

    def update_target(self, view: FleetView, machine_count: int, now: float) -> None:
        if view.idle_s is not None and view.idle_s >= self._idle_timeout_s:
            self._has_started, self.target_count = False, 0
        elif self._has_started:
            usable_count = sum(worker.is_usable for worker in view.workers)
            if usable_count > self._peak_usable_count:  # A fleet that is starting has yet to be measured.
                self._peak_usable_count, self._trend = usable_count, ""
            self._follow_demand(self._count_needed_workers(view, usable_count), now)
        elif view.job_count:
            self._has_started, self.target_count, self._trend = True, self._max_worker_count, ""
            self._peak_usable_count, self._release_delay_s = 0, max(BOTTLENECK_WINDOW_S, self._idle_timeout_s)
        else:  # These are the machines of an earlier controller.
            self.target_count = min(machine_count, self._max_worker_count)

    def _follow_demand(self, needed_count: int, now: float) -> None:
        """Change `target_count` once the demand has differed from it in one direction for long enough."""
        trend = "grow" if needed_count > self.target_count else ""
        if needed_count < _MAX_KEPT_FRACTION * self.target_count:
            trend = "shrink"
        if trend != self._trend:
            self._trend, self._trend_since, self._needed_count = trend, now, 0
        self._needed_count = max(self._needed_count, needed_count)
        delay_s = self._release_delay_s if trend == "shrink" else BOTTLENECK_WINDOW_S
        if trend and now - self._trend_since >= delay_s:
            self.target_count, self._trend = self._needed_count, ""
            self._release_delay_s *= 2 if trend == "grow" else 1

    def _count_needed_workers(self, view: FleetView, usable_count: int) -> int:
        # A smaller code would put more bytes on the coordinators' links.
        keeps_code = view.bottleneck == "coordinators"
        min_count = max(view.min_worker_count, view.recovery_threshold if keeps_code else 0)
        if not view.job_count:
            count = min(self.target_count, _SPARE_RATIO * min_count)
        elif view.bottleneck == "workers":
            count = max(_GROWTH_FACTOR * self.target_count, min_count)
        elif view.bottleneck:
            busy_count = (view.worker_busy_fraction or 0.0) * usable_count
            count = max(min(self.target_count, busy_count / _TARGET_BUSY_FRACTION), _SPARE_RATIO * min_count)
        else:
            count = max(self.target_count, min_count)
        return min(math.ceil(count), self._max_worker_count)
