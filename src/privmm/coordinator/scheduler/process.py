"""Stands by until this coordinator leads, and then runs one Term for each epoch."""

import asyncio
import contextlib
import socket
from collections.abc import Callable

from privmm.config import CoordinatorConfig
from privmm.coordinator import messages
from privmm.coordinator.scheduler.registrations import RegistrationQueue
from privmm.coordinator.scheduler.term import Term
from privmm.coordinator.sessions import WorkerSession
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.errors import PrivmmError
from privmm.protocol.identity import Identity, create_transport_context, get_peer_identity
from privmm.protocol.messages import Heartbeat
from privmm.protocol.tls_sockets import serve_tls
from privmm.runtime import run_until_stopped


class _RoleSwitch(asyncio.BufferedProtocol):
    """Hands a connection to the protocol for its certificate's role, or closes it if there is none."""

    def __init__(self, create_protocol: Callable[[Identity], asyncio.BaseProtocol | None]) -> None:
        self._create_protocol = create_protocol

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.suppress(PrivmmError):
            if protocol := self._create_protocol(get_peer_identity(transport)):
                transport.set_protocol(protocol)
                protocol.connection_made(transport)
                return
        transport.close()


class SchedulerProcess:
    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        self._main = messages.TrustedConnection(messages.MainMessage, self._receive_message)
        self._registrations = RegistrationQueue()
        self._term: Term | None = None
        self._last_leader: str | None = None

    async def run(self, main_socket: socket.socket) -> None:
        """Serve until the main process closes `main_socket`."""
        await asyncio.get_running_loop().create_unix_connection(lambda: self._main, sock=main_socket)
        config = self._config
        async with serve_tls(
            lambda: _RoleSwitch(self._create_protocol),
            config.bind_host,
            config.endpoint.get_scheduler_port(config.shard_count),
            create_transport_context(config.credential_directory),
        ):
            await run_until_stopped(self._main.closed, self._send_heartbeats())

    def _get_serving_term(self) -> Term | None:
        """Return None while the main process is silent, because the scheduler then gets no jobs.

        The scheduler then sends no heartbeats and refuses coordinators, so the followers end its epoch.
        """
        term = self._term
        return term if term and self._main.missed_heartbeat_count <= term.silence.interval_count else None

    def _create_protocol(self, identity: Identity) -> asyncio.BaseProtocol | None:
        table, term = self._registrations.table, self._get_serving_term()
        if term and identity.role == "coordinator" and not table.find_refusal(identity):
            return term.create_shard_connection(identity)
        return WorkerSession(table) if identity.role == "worker" else None

    async def _send_heartbeats(self) -> None:
        while True:
            self._main.send_message(Heartbeat())
            self._main.missed_heartbeat_count += 1
            if term := self._get_serving_term():
                term.check_peers()
            await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    def _receive_message(self, message: messages.MainMessage) -> None:
        if isinstance(message, messages.ClusterView):
            self._registrations.table.set_view(message)
            epoch = message.epoch if message.leader and message.leader.name == self._config.name else 0
            if self._term and self._term.epoch != epoch:
                self._term.close()
                self._term = None
            if epoch and not self._term:
                predecessor = None if self._last_leader == self._config.name else self._last_leader
                self._term = Term(
                    self._config.name, epoch, self._registrations, self._main.send_message, predecessor
                )
            self._last_leader = message.leader.name if message.leader else None
        if self._term:
            self._term.receive_from_main(message)
