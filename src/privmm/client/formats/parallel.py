"""An ordered parallel map with a bounded queue, and the threads on which libraries read."""

import asyncio
import itertools
import os
from collections import deque
from collections.abc import Callable, Generator, Iterable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cache
from typing import TypeVar

from privmm.client.threads import ThreadPool

_Input = TypeVar("_Input")
_Output = TypeVar("_Output")
THREAD_COUNT = min(4, os.cpu_count() or 1)


def map_in_threads(function: Callable[[_Input], _Output], items: Iterable[_Input]) -> Generator[_Output]:
    """Yield function(item) in order, with at most one item queued beyond those being processed."""
    items = iter(items)
    if len(first_items := list(itertools.islice(items, 2))) < 2:  # A thread costs more than a small file.
        yield from map(function, first_items)
        return
    futures: deque[Future[_Output]] = deque()
    with ThreadPool(THREAD_COUNT, "privmm-format") as executor:
        for item in itertools.chain(first_items, items):
            futures.append(executor.submit(function, item))
            if len(futures) > THREAD_COUNT:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


class _LoopExecutor(ThreadPool, ThreadPoolExecutor):  # type: ignore[misc]
    """asyncio accepts only a ThreadPoolExecutor. ThreadPool overrides each of its public methods."""


@cache
def replace_default_executor(loop: asyncio.AbstractEventLoop, thread_count: int | None = None) -> None:
    """Give a library's `loop` an executor that, unlike its own, works after the main thread has returned."""
    loop.set_default_executor(_LoopExecutor(thread_count or min(32, 4 + (os.cpu_count() or 1))))
