"""A shard's connection to the scheduler of the epoch that its own main process names, and to no other."""

import asyncio
import contextlib
from typing import Protocol

from privmm.config import CoordinatorConfig
from privmm.coordinator import messages
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, SilenceLimit
from privmm.errors import PrivmmError
from privmm.protocol.commands import Message
from privmm.protocol.identity import create_transport_context, get_peer_identity
from privmm.protocol.messages import Address
from privmm.protocol.tls_sockets import connect_socket, start_tls_client
from privmm.runtime import run_until_stopped

_RETRY_DELAY_S = 0.05
_CONNECT_TIMEOUT_S = 2.0
_HANDSHAKE_TIMEOUT_S = 10.0
"""After a cold start, the whole fleet may be ahead of this shard in the scheduler's accept queue."""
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
        self._is_in_handshake = False
        self._handshake_allowance_s = 0.0
        """The time in handshakes that does not count as silence, until the epoch's first message."""
        self.silence = SilenceLimit()

    @property
    def is_serving(self) -> bool:
        """Whether it has reached the scheduler, or is to take no work."""
        return self._connection is not None or self._address is None

    @property
    def silent_epoch(self) -> int:
        return self._epoch if self._address and self._silent_count > self.silence.interval_count else 0

    def count_interval(self) -> None:
        if self._is_in_handshake and self._handshake_allowance_s > 0:
            self._handshake_allowance_s -= HEARTBEAT_INTERVAL_S
        else:
            self._silent_count += 1

    def set_scheduler(self, epoch: int, address: Address | None) -> None:
        if (epoch, address) != (self._epoch, self._address):
            self._epoch, self._address, self._silent_count = epoch, address, -_STARTUP_INTERVAL_COUNT
            self._handshake_allowance_s = _HANDSHAKE_TIMEOUT_S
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
                self._silent_count, self._handshake_allowance_s = 0, 0.0
                if isinstance(command, messages.SchedulerHeartbeat):
                    self.silence.record_work(command.open_bytes)
                self._listener.receive_command(command)

        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            connected = await connect_socket(*address)
        self._is_in_handshake = True
        try:
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                connection = await start_tls_client(
                    lambda: messages.TrustedConnection(messages.SchedulerMessage, receive_command),
                    connected,
                    self._context,
                )
        finally:
            self._is_in_handshake = False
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
