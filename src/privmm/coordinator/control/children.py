"""Starts a coordinator's scheduler and shard processes, and restarts any that dies or hangs."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable

import msgspec

from privmm.config import CoordinatorConfig
from privmm.coordinator import messages
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.errors import PrivmmError
from privmm.protocol.commands import Message
from privmm.protocol.messages import Heartbeat
from privmm.runtime import HEAP_ENVIRONMENT, wait_until_set

_START_TIMEOUT_S = 600.0  # A shard may compile the kernels.
SILENCE_TIMEOUT_S = 20.0
"""A shard's work moves long before this."""
_MAX_FAILED_START_COUNT = 3
_logger = logging.getLogger(__name__)


class Child:
    def __init__(self, config: CoordinatorConfig, kind: str, index: int = 0) -> None:
        self._config, self._kind, self._index = config, kind, index
        self._connection: messages.TrustedConnection | None = None
        self.is_ready = asyncio.Event()
        """Set while the process listens on its ports."""
        self.environment = {**HEAP_ENVIRONMENT, "OPENBLAS_NUM_THREADS": "1"}
        self.get_silence_timeout_s: Callable[[], float] = lambda: SILENCE_TIMEOUT_S
        self.on_start: Callable[[], None] = lambda: None
        self.on_exit: Callable[[], None] = lambda: None
        self.on_message: Callable[[messages.ChildMessage], None] = lambda message: None

    def send_message(self, message: Message) -> None:
        if self._connection:
            self._connection.send_message(message)

    def get_reply_channel(self) -> Callable[[Message], None]:
        """Return a function that sends to the present process, and never to its successor."""
        assert self._connection
        return self._connection.send_message

    async def run(self) -> None:
        failed_start_count = 0
        while failed_start_count < _MAX_FAILED_START_COUNT:
            exit_code = await self._run_process()
            _logger.error(f"{self._kind}_exited", extra={"index": self._index, "exit_code": exit_code})
            failed_start_count = 0 if self.is_ready.is_set() or exit_code < 0 else failed_start_count + 1
            self.is_ready.clear()
            self.on_exit()
        raise PrivmmError(
            f"{self._kind} {self._index} failed to start {failed_start_count} times; the log has its error"
        )

    def _receive_message(self, message: messages.ChildMessage) -> None:
        self.is_ready.set()
        if isinstance(message, Heartbeat | messages.ShardReport):
            self.send_message(Heartbeat())
        self.on_message(message)

    async def _run_process(self) -> int:
        main_socket, child_socket = socket.socketpair()
        with child_socket:
            arguments = (
                self._index,
                child_socket.fileno(),
                msgspec.json.encode(self._config, enc_hook=str).decode(),
            )
            process = subprocess.Popen(
                [sys.executable, "-m", f"privmm.coordinator.{self._kind}", *map(str, arguments)],
                pass_fds=[child_socket.fileno()],
                stdin=subprocess.DEVNULL,
                env=os.environ | self.environment,
            )
        try:
            _, connection = await asyncio.get_running_loop().create_unix_connection(
                lambda: messages.TrustedConnection(messages.ChildMessage, self._receive_message),
                sock=main_socket,
            )
            self._connection = connection
            self.on_start()
            while (
                not connection.closed.is_set()
                and connection.missed_heartbeat_count * HEARTBEAT_INTERVAL_S
                < (self.get_silence_timeout_s() if self.is_ready.is_set() else _START_TIMEOUT_S)
            ):
                connection.missed_heartbeat_count += 1
                await wait_until_set(connection.closed, HEARTBEAT_INTERVAL_S)
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(process.wait, 1 if connection.closed.is_set() else 0)
        finally:
            if self._connection:  # Otherwise its unread messages would be delivered after the process's exit.
                self._connection.abort()
            self._connection = None
            process.kill()
            process.wait()
        return process.returncode
