"""Waits for a condition, so that no test waits for a fixed time."""

import asyncio
import time

_POLL_INTERVAL_S = 0.01


def wait_until(predicate, timeout_s=120):
    """Return the first true result of `predicate`."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(_POLL_INTERVAL_S)
    return value


async def wait_until_async(predicate, timeout_s=60):
    """`predicate` may be a coroutine function."""
    async with asyncio.timeout(timeout_s):
        while not (await result if asyncio.iscoroutine(result := predicate()) else result):
            await asyncio.sleep(_POLL_INTERVAL_S)
