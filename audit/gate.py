"""Lets a fault stop the load between its cycles."""

import contextlib
import threading
from collections.abc import Iterator


class Gate:
    def __init__(self) -> None:
        self._changed = threading.Condition()
        self._open_cycle_count = 0
        self._is_closed = False

    @contextlib.contextmanager
    def enter_cycle(self) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: not self._is_closed)
            self._open_cycle_count += 1
        try:
            yield
        finally:
            with self._changed:
                self._open_cycle_count -= 1
                self._changed.notify_all()

    @contextlib.contextmanager
    def suspend_cycles(self) -> Iterator[None]:
        """Wait for the open cycles, whose calls have their own timeouts, and start none during the block."""
        with self._changed:
            self._is_closed = True
            self._changed.wait_for(lambda: not self._open_cycle_count)
        try:
            yield
        finally:
            with self._changed:
                self._is_closed = False
                self._changed.notify_all()
