"""The client's background thread, and blocking calls into it from any other thread."""

import asyncio
import concurrent.futures
import os
import threading
from collections.abc import Callable, Coroutine, Iterator, Mapping
from contextlib import contextmanager, suppress
from typing import Any

import uvloop

from privmm.client.threads import SIGNAL_CHECK_PERIOD_S, ThreadPool
from privmm.client.transport import ResultT, Transport
from privmm.client.watcher import JobWatcher
from privmm.config import ClientConfig
from privmm.errors import PrivmmError
from privmm.runtime import cancel_tasks, log_loop_exception

CLEANUP_TIMEOUT_S = 3.0
_CLOSED_MESSAGE = "the client is closed: create a new Client"


class Connection:
    def __init__(self, config: ClientConfig, retry_timeout_s: float) -> None:
        self._loop = uvloop.new_event_loop()
        self._loop.set_exception_handler(log_loop_exception)
        self._loop.set_default_executor(ThreadPool(min(32, 4 + (os.cpu_count() or 1))))
        self._lock = threading.RLock()
        self._is_closed = False
        self._pid = os.getpid()
        self._thread = threading.Thread(target=self._run_loop, name="privmm-client", daemon=True)
        self._thread.start()

        async def create_transport() -> Transport:
            return Transport(config, retry_timeout_s)

        try:
            self.transport = self.run(create_transport())
        except BaseException:
            self._loop.call_soon_threadsafe(self._loop.stop)
            raise
        self.watcher = JobWatcher(self.transport)

    def start(self, coroutine: Coroutine[Any, Any, ResultT]) -> concurrent.futures.Future[ResultT]:
        try:
            with self._require_loop():
                return asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        except PrivmmError:
            coroutine.close()
            raise

    def wait(self, future: concurrent.futures.Future[ResultT]) -> ResultT:
        """Return the future's result. An interrupt cancels it."""
        try:
            while not future.done():
                with suppress(TimeoutError):
                    future.exception(SIGNAL_CHECK_PERIOD_S)
            return future.result()
        except concurrent.futures.CancelledError:
            raise PrivmmError(_CLOSED_MESSAGE) from None
        finally:
            future.cancel()

    def run(self, coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
        return self.wait(self.start(coroutine))

    def schedule(self, callback: Callable[..., None], *arguments: object) -> None:
        with self._require_loop():
            self._loop.call_soon_threadsafe(callback, *arguments)

    def request(
        self,
        method: str,
        path: str,
        reply_type: type[ResultT] | None,
        body: object = None,
        query: Mapping[str, object] | None = None,
        wait_s: float = 0.0,
        timeout_s: float | None = None,
    ) -> ResultT:
        """The fields of `query` that are None are omitted."""
        fields = {name: str(value) for name, value in (query or {}).items() if value is not None}
        return self.run(self.transport.request(method, path, reply_type, body, fields, wait_s, timeout_s))

    def try_delete(self, paths: list[str], timeout_s: float | None = None) -> set[str]:
        """Delete temporary resources concurrently. They also expire, so a failure is no error.

        After `timeout_s`, by default CLEANUP_TIMEOUT_S, retries go on in the background. The returned set
        gains each path once it is deleted.
        """
        deleted_paths: set[str] = set()

        async def delete_path(path: str) -> None:
            await self.transport.request("DELETE", path, None)
            deleted_paths.add(path)

        async def delete_all() -> None:
            await asyncio.gather(*map(delete_path, paths), return_exceptions=True)

        with suppress(PrivmmError):
            future = self.start(delete_all())
            concurrent.futures.wait([future], CLEANUP_TIMEOUT_S if timeout_s is None else timeout_s)
        return deleted_paths

    def close(self) -> None:
        with suppress(PrivmmError), self._require_loop():
            self._is_closed = True
            asyncio.run_coroutine_threadsafe(self._shut_down(), self._loop)
        if threading.current_thread() is not self._thread:
            self._thread.join()

    @contextmanager
    def _require_loop(self) -> Iterator[None]:
        if os.getpid() != self._pid:
            raise PrivmmError("a Client does not survive fork: create a new Client in this process")
        with self._lock:
            if self._is_closed:
                raise PrivmmError(_CLOSED_MESSAGE)
            yield

    def _run_loop(self) -> None:
        self._loop.run_forever()
        self._loop.close()

    async def _shut_down(self) -> None:
        self.watcher.close(PrivmmError(_CLOSED_MESSAGE))
        await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
        # A graceful TLS shutdown would wait for a paused coordinator.
        with suppress(TimeoutError):
            await asyncio.wait_for(self.transport.close(), 1.0)
        self._loop.stop()
