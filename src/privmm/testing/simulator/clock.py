"""Simulated time, and resources that serve one request at a time."""

import heapq
import itertools
import random
from collections.abc import Callable
from typing import Any

MESSAGE_LATENCY_S = 0.0005
COMMIT_LATENCY_S = 0.01
"""Of a write to the metadata store."""
TIMER_RESOLUTION_S = 1e-6
"""Added to a delay, so that rounding never makes a timer fire early."""


class Clock:
    def __init__(self, seed: int) -> None:
        self.round_trip_s = 2 * MESSAGE_LATENCY_S
        self.now = 1.0
        self.random = random.Random(seed)
        self._events: list[tuple[float, int, Callable[..., object], tuple[Any, ...]]] = []
        self._sequence = itertools.count()

    def call_at(self, time_s: float, function: Callable[..., object], *arguments: Any) -> None:
        heapq.heappush(self._events, (max(time_s, self.now), next(self._sequence), function, arguments))

    def send_message(self, function: Callable[..., object], *arguments: Any) -> None:
        self.call_at(self.now + MESSAGE_LATENCY_S, function, *arguments)

    def add_jitter(self, duration_s: float) -> float:
        return duration_s * self.random.uniform(1.0, 1.03)

    def run_until(self, is_done: Callable[[], bool], timeout_s: float) -> bool:
        deadline = self.now + timeout_s
        while not is_done():
            if not self._events or self._events[0][0] > deadline:
                self.now = deadline
                return False
            self.now, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
        return True


class Resource:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self.free_at = 0.0
        self.busy_s = 0.0

    def reserve_time(self, duration_s: float) -> float:
        """Queue a request, and return when it ends."""
        self.busy_s += duration_s
        self.free_at = max(self.free_at, self._clock.now) + duration_s
        return self.free_at
