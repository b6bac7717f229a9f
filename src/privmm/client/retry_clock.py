"""The clock of retry timeouts. It omits the time in which the process is suspended, and so tries nothing."""

import asyncio
import time

_TICK_PERIOD_S = 0.25
_MAX_GAP_S = 1.0


class RetryClock:
    """Create it on an event loop, which then ticks it. Any thread may read it."""

    def __init__(self) -> None:
        self._last_tick = (time.monotonic(), 0.0)
        """The monotonic time, and this clock's."""
        self._tick()

    def get_time(self) -> float:
        ticked_at, time_s = self._last_tick
        return time_s + min(time.monotonic() - ticked_at, _MAX_GAP_S)

    def _tick(self) -> None:
        time_s = self.get_time()
        self._last_tick = (time.monotonic(), time_s)
        asyncio.get_running_loop().call_later(_TICK_PERIOD_S, self._tick)
