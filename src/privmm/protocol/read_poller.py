"""Reads of many sockets in one wake-up of the event loop. See journal/read-coalescing.md."""

import asyncio
import select
from collections.abc import Callable

COALESCING_INTERVAL_S = 0.015


class ReadPoller:
    """Has the event loop's `add_reader` and `remove_reader`, for callbacks that raise no exception.

    While `is_coalescing()`, a wake-up that finds input defers the next one by COALESCING_INTERVAL_S.
    Kernels evict the interpreter from the CPU's caches, so a wake-up costs more than its message.
    """

    def __init__(self, is_coalescing: Callable[[], bool]) -> None:
        self._is_coalescing, self._loop = is_coalescing, asyncio.get_running_loop()
        self._epoll, self._callbacks = select.epoll(), dict[int, Callable[[], None]]()
        self._is_deferring = False
        self._loop.add_reader(self._epoll.fileno(), self._run_callbacks)

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        self._epoll.register(descriptor, select.EPOLLIN)
        self._callbacks[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        if self._callbacks.pop(descriptor, None):
            self._epoll.unregister(descriptor)

    def _run_callbacks(self) -> None:
        events = self._epoll.poll(0)
        for descriptor, _ in events:
            if callback := self._callbacks.get(descriptor):  # An earlier callback may have removed it.
                callback()
        was_deferring, self._is_deferring = self._is_deferring, bool(events) and self._is_coalescing()
        if self._is_deferring:
            self._loop.call_later(COALESCING_INTERVAL_S, self._run_callbacks)
            if not was_deferring:
                self._loop.remove_reader(self._epoll.fileno())
        elif was_deferring:
            self._loop.add_reader(self._epoll.fileno(), self._run_callbacks)
