"""A shard's connection to the scheduler of the epoch that its own main process names, and to no other."""

import asyncio
import contextlib
from typing import Protocol

from privmm.config import CoordinatorConfig
from privmm.coordinator import messages
from privmm.coordinator.silence import SilenceLimit
from privmm.errors import PrivmmError
from privmm.protocol.commands import Message
from privmm.protocol.identity import create_transport_context, get_peer_identity
from privmm.protocol.messages import Address
from privmm.protocol.tls_sockets import open_tls_connection
from privmm.runtime import run_until_stopped

_RETRY_DELAY_S = 0.05
_CONNECT_TIMEOUT_S = 2.0
_STARTUP_INTERVAL_COUNT = 4
"""Further intervals that a scheduler gets for its first message."""


class SchedulerListener(Protocol):
    def start_epoch(self) -> None: ...

    def end_epoch(self) -> None: ...

    def receive_command(self, command: messages.SchedulerMessage) -> None: ...


class SchedulerLink:
    def __init__(self, config: CoordinatorConfig, shard_name: str, listener: SchedulerListener) -> None:
        self._config, self._shard_name, self._listener = config, shard_name, listener
        self._context = create_transport_context(config.credential_directory)
        self._epoch = 0
        self._address: Address | None = None
        self._has_changed = asyncio.Event()
        self._connection: messages.TrustedConnection | None = None
        self._silent_count = 0
        self.silence = SilenceLimit()

    @property
    def is_serving(self) -> bool:
        """Whether it has reached the scheduler, or is to take no work."""
        return self._connection is not None or self._address is None

    @property
    def silent_epoch(self) -> int:
        return self._epoch if self._address and self._silent_count > self.silence.interval_count else 0

    def count_interval(self) -> None:
        self._silent_count += 1

    def set_scheduler(self, epoch: int, address: Address | None) -> None:
        if (epoch, address) != (self._epoch, self._address):
            self._epoch, self._address, self._silent_count = epoch, address, -_STARTUP_INTERVAL_COUNT
            if self._connection:
                self._connection.abort()
            self._has_changed.set()

    def send_event(self, event: Message) -> None:
        if self._connection:
            self._connection.send_message(event)

    async def run(self) -> None:
        while True:
            self._has_changed.clear()
            await run_until_stopped(self._has_changed, self._maintain_connection())

    async def _maintain_connection(self) -> None:
        while self._address:
            with contextlib.suppress(OSError, PrivmmError):
                await self._run_connection(self._address)
            await asyncio.sleep(_RETRY_DELAY_S)
        await self._has_changed.wait()

    async def _run_connection(self, address: Address) -> None:
        def receive_command(command: messages.SchedulerMessage) -> None:
            if self._connection:
                self._silent_count = 0
                if isinstance(command, messages.SchedulerHeartbeat):
                    self.silence.record_work(command.open_bytes)
                self._listener.receive_command(command)

        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            connection = await open_tls_connection(
                lambda: messages.TrustedConnection(messages.SchedulerMessage, receive_command),
                *address,
                self._context,
            )
        try:
            if get_peer_identity(connection.transport).role == "coordinator":
                self._connection = connection
                connection.send_message(
                    messages.ShardHello(self._shard_name, self._epoch, self._config.shard_memory_bytes)
                )
                self._listener.start_epoch()
                await connection.closed.wait()
        finally:
            connection.abort()
            self._connection = None
            self._listener.end_epoch()
