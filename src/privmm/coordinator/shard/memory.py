"""The bounds on a shard's memory: a budget, and caches."""

import asyncio
import contextlib
import heapq
import itertools
import random
from collections import OrderedDict
from collections.abc import AsyncIterator, Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

ValueT = TypeVar("ValueT")


class MemoryBudget:
    """A semaphore over bytes that serves the lowest priority value first. One holder may exceed it."""

    def __init__(self, capacity_bytes: int) -> None:
        self._capacity_bytes = capacity_bytes
        self._used_bytes = 0
        self._waiters: list[tuple[int, int, int, asyncio.Future[None]]] = []
        self._sequence = itertools.count()

    @property
    def has_waiters(self) -> bool:
        return bool(self._waiters)

    @contextlib.asynccontextmanager
    async def reserve(self, size_bytes: int, priority: int) -> AsyncIterator[None]:
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, next(self._sequence), size_bytes, future))
        self._release(0)
        try:
            await future
            yield
        finally:
            self._release(0 if future.cancelled() else size_bytes)

    def _release(self, size_bytes: int) -> None:
        self._used_bytes -= size_bytes
        while self._waiters:
            _, _, needed_bytes, future = self._waiters[0]
            if not future.cancelled():
                if self._used_bytes and self._used_bytes + needed_bytes > self._capacity_bytes:
                    return
                self._used_bytes += needed_bytes
                future.set_result(None)
            heapq.heappop(self._waiters)


class LruCache(Generic[ValueT]):
    """Evicts the least recently used values beyond `capacity_bytes`, but never the newest."""

    _ENTRY_OVERHEAD_BYTES = 1 << 14

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.size_bytes = 0
        self._entries: OrderedDict[tuple[str, Hashable], tuple[ValueT, int]] = OrderedDict()

    def get_or_create(
        self, key: tuple[str, Hashable], size_bytes: int, create: Callable[[], ValueT]
    ) -> ValueT:
        """Return the value of `key`, whose first item is a sharing set's ID."""
        if key not in self._entries:
            self._entries[key] = create(), size_bytes + self._ENTRY_OVERHEAD_BYTES
            self.size_bytes += self._entries[key][1]
        self._entries.move_to_end(key)
        while self.size_bytes > self.capacity_bytes and len(self._entries) > 1:
            self.discard(self._choose_evicted_key())
        return self._entries[key][0]

    def _choose_evicted_key(self) -> tuple[str, Hashable]:
        return next(iter(self._entries))

    def list_values(self) -> list[ValueT]:
        return [value for value, _ in self._entries.values()]

    def discard(self, key: tuple[str, Hashable]) -> None:
        if key in self._entries:
            self.size_bytes -= self._entries.pop(key)[1]

    def discard_sets(self, set_ids: set[str]) -> None:
        for key in [key for key in self._entries if key[0] in set_ids]:
            self.discard(key)


class TaskCache(LruCache[asyncio.Task[ValueT]]):
    """Concurrent callers share one computation, even after its eviction. A failure is not cached."""

    def __init__(self, capacity_bytes: int) -> None:
        super().__init__(capacity_bytes)
        self._running: dict[tuple[str, Hashable], asyncio.Task[ValueT]] = {}

    def _choose_evicted_key(self) -> tuple[str, Hashable]:
        """A batch uses its models in a cycle. If one did not fit, the least recent would always be next."""
        return random.choice(list(self._entries)[:-1])

    async def get_or_compute(
        self, key: tuple[str, Hashable], size_bytes: int, compute: Callable[[], Coroutine[Any, Any, ValueT]]
    ) -> ValueT:
        def finish_task(task: asyncio.Task[ValueT]) -> None:
            del self._running[key]
            if task.cancelled() or task.exception():
                self.discard(key)

        def start_task() -> asyncio.Task[ValueT]:
            if key not in self._running:
                self._running[key] = asyncio.create_task(compute())
                self._running[key].add_done_callback(finish_task)
            return self._running[key]

        return await asyncio.shield(self.get_or_create(key, size_bytes, start_task))
