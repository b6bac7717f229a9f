"""The calls of a `consumer` for the models of packs, which may wait for each other.

A waiting call cannot be told from a slow one. So the calls that run at once are limited, and a limit grows
only when no call has started or returned for a timeout, which then doubles.
"""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import wait
from typing import TypeVar

from privmm.client.batch import consumer_calls
from privmm.client.batch.budget import JobBudget
from privmm.client.batch.plan import Product
from privmm.client.threads import SIGNAL_CHECK_PERIOD_S, ThreadPool

INITIAL_MAX_CALL_COUNT = 32
"""Each call may open a file or a connection."""
_CALL_COUNT_GROWTH = 8
_START_DELAY_S = 0.02
"""Calls that return within this time run one after another."""

ResultT = TypeVar("ResultT")


class PackedCalls:
    """Thread-safe. All packs of a batch share the limits."""

    def __init__(self, budget: JobBudget, max_bytes: int) -> None:
        self._budget, self._max_bytes, self._max_count = budget, max_bytes, INITIAL_MAX_CALL_COUNT
        self._held_bytes = self._running_count = 0
        self._progressed_at, self._timeout_s = time.monotonic(), consumer_calls.STALL_TIMEOUT_S
        self._condition = threading.Condition()

    def map_calls(
        self,
        get_size: Callable[[Product], int],
        call: Callable[[Product], ResultT],
        products: Sequence[Product],
    ) -> list[ResultT]:
        """An error aborts the batch at once, because the other calls may wait for the failed one."""

        def run_call(product: Product) -> ResultT:
            try:
                with self._budget.abort_on_error():
                    return call(product)
            finally:
                self._add_calls(-1, get_size(product))

        futures = []
        with ThreadPool(len(products)) as executor:
            for product in products:
                self._admit_call(get_size(product))
                futures.append(executor.submit(run_call, product))
                wait(futures[-1:], _START_DELAY_S)
        return [future.result() for future in futures]

    def _admit_call(self, size_bytes: int) -> None:
        with self._condition:
            while True:
                self._budget.raise_if_aborted()
                has_memory = not self._running_count or self._held_bytes + size_bytes <= self._max_bytes
                if has_memory and self._running_count < self._max_count:
                    self._add_calls(1, size_bytes)
                    return
                if time.monotonic() < self._progressed_at + self._timeout_s:
                    self._condition.wait(SIGNAL_CHECK_PERIOD_S)
                    continue
                if has_memory:
                    self._max_count *= _CALL_COUNT_GROWTH
                else:
                    self._max_bytes = 2 * max(self._max_bytes, size_bytes)
                self._progressed_at, self._timeout_s = time.monotonic(), 2 * self._timeout_s

    def _add_calls(self, count: int, size_bytes: int) -> None:
        with self._condition:
            self._running_count += count
            self._held_bytes += count * size_bytes
            self._progressed_at = time.monotonic()
            self._condition.notify_all()
