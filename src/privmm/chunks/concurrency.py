"""Limits on the chunks that a process holds in memory, and helpers to process several at once."""

import asyncio
import contextlib
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Sequence
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")

SMALL_FRAME_BYTES = 256 << 10
_SMALL_FRAME_MULTIPLIER = 8


class FrameLimiter:
    """Admits `frame_count` large frames, and separately 8 times as many small ones.

    One source gets at most `source_frame_count` of them, so a paused source cannot block the others.
    """

    def __init__(self, frame_count: int, source_frame_count: int | None = None) -> None:
        self._source_frame_count = source_frame_count or frame_count
        self._total = {
            scale: asyncio.Semaphore(frame_count * scale) for scale in (1, _SMALL_FRAME_MULTIPLIER)
        }
        self._by_source = weakref.WeakValueDictionary[Hashable, asyncio.Semaphore]()

    @contextlib.asynccontextmanager
    async def reserve(self, size_bytes: int, source: Hashable = None) -> AsyncIterator[None]:
        scale = _SMALL_FRAME_MULTIPLIER if size_bytes <= SMALL_FRAME_BYTES else 1
        semaphore = asyncio.Semaphore(self._source_frame_count * scale)
        async with self._by_source.setdefault((source, scale), semaphore), self._total[scale]:
            yield


async def run_computation(size_bytes: int, function: Callable[..., T], *arguments: object) -> T:
    """Call `function` on a thread, unless its input is so small that the switch would cost more."""
    if size_bytes <= SMALL_FRAME_BYTES:
        return function(*arguments)
    return await asyncio.to_thread(function, *arguments)


async def map_concurrently(function: Callable[[T], Awaitable[R]], items: Sequence[T], limit: int) -> list[R]:
    """Return `function` of each item, with `limit` calls at a time. The first error cancels the rest."""
    if len(items) == 1:
        return [await function(items[0])]
    results: dict[int, R] = {}
    remaining = enumerate(items)

    async def process_items() -> None:
        for index, item in remaining:
            results[index] = await function(item)

    tasks = [asyncio.create_task(process_items()) for _ in range(min(limit, len(items)))]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
    return [results[index] for index in range(len(items))]
