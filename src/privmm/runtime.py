"""Process-level set-up that every node shares."""

import asyncio
import contextlib
import ctypes
import logging
import signal
import traceback
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable
from typing import Any, TypeVar

import msgspec
import uvloop

HEAP_ENVIRONMENT = {
    # glibc keeps freed buffers of every size, which the kernel would otherwise zero and map each time.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
    "MALLOC_ARENA_MAX": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",  # The heap uses transparent huge pages.
}
_PR_SET_PDEATHSIG = 1
_T = TypeVar("_T")
_M_TRIM_THRESHOLD, _M_MMAP_THRESHOLD, _M_ARENA_MAX = -1, -3, -8
_STANDARD_FIELDS = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": record.created,
            "level": record.levelname,
            "logger": record.name,
            "event": record.getMessage(),
            **{key: value for key, value in vars(record).items() if key not in _STANDARD_FIELDS},
        }
        if record.name.partition(".")[0] not in ("privmm", "__main__"):
            fields |= {"event": "library_message", "message": fields["event"]}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
            if record.name.startswith("aiohttp"):  # Its exceptions can quote a request's path or content.
                error_type, _, trace = record.exc_info
                fields["exception"] = "".join(
                    [*traceback.format_tb(trace), getattr(error_type, "__name__", "")]
                )
        return msgspec.json.encode(fields, enc_hook=str).decode()


def configure_logging() -> None:
    """Write one JSON object a line to standard error."""
    handler = logging.StreamHandler()
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def die_with_parent() -> None:
    """Have the kernel kill this process when the thread that created it exits."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)


def keep_freed_buffers() -> None:
    """Have glibc reuse buffers of up to 32 MiB, which saves a quarter of the CPU time of peer traffic."""
    ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 32 << 20)
    ctypes.CDLL(None).mallopt(_M_TRIM_THRESHOLD, 64 << 20)
    ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)  # Otherwise the arena of each thread keeps its own peak.


def log_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """uvloop reports a peer's reset as a fatal error if TLS has data to send. It closes that connection."""
    is_reset = context["message"] == "Fatal error on SSL protocol" and "the handler is closed" in str(
        context.get("exception")
    )
    if not is_reset:
        loop.default_exception_handler(context)


def run_service(serve: Callable[[asyncio.Event], Coroutine[Any, Any, None]]) -> None:
    """Run `serve(stop)` to its end. SIGTERM and SIGINT set `stop`."""

    async def run() -> None:
        asyncio.get_running_loop().set_exception_handler(log_loop_exception)
        stop = asyncio.Event()
        for number in (signal.SIGTERM, signal.SIGINT):
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
        await serve(stop)

    uvloop.run(run())


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


@contextlib.asynccontextmanager
async def start_tasks(*coroutines: Coroutine[Any, Any, _T]) -> AsyncIterator[list[asyncio.Task[_T]]]:
    """Cancel the tasks at the end of the block. Unlike in a TaskGroup, a failure affects no other task."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield tasks
    finally:
        await cancel_tasks(tasks)


async def run_until_stopped(stop: asyncio.Event, *coroutines: Coroutine[Any, Any, Any]) -> None:
    """Run `coroutines` until one ends or `stop` is set, cancel the others, and raise any failure."""
    async with start_tasks(stop.wait(), *coroutines) as tasks:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
    for task in done:
        task.result()


async def wait_until_set(event: asyncio.Event, timeout_s: float) -> bool:
    """Return whether `event` is set within `timeout_s`. asyncio.wait_for could swallow a cancellation."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()


async def wait_for_event(event: asyncio.Event, timeout_s: float | None) -> None:
    """Wait until `event` is set or `timeout_s` has passed, and clear it."""
    timer = None if timeout_s is None else asyncio.get_running_loop().call_later(timeout_s, event.set)
    await event.wait()
    event.clear()
    if timer:
        timer.cancel()
