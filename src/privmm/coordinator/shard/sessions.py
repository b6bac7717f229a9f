"""A shard's connections to workers. Everything that arrives here is untrusted."""

import asyncio
import logging
import time
from dataclasses import dataclass, field
from typing import Protocol

import msgspec

from privmm.coordinator.telemetry import WorkerReport
from privmm.errors import PrivmmError
from privmm.protocol import messages
from privmm.protocol.connection import Connection, PeerError
from privmm.protocol.identity import Identity, get_peer_identity
from privmm.scheduling.message_budget import MessageBudget

MAX_CONNECTIONS_PER_WORKER = 4
_HELLO_TIMEOUT_S = 60.0
_CONNECTION_COST_S = 2e-3
_MESSAGE_COST_S = 1e-5
_PARSED_BYTE_COST_S = 1e-8
_DISCARDED_BYTE_COST_S = 1e-10
_PIECE_REFUND_S = 3e-4  # More than the messages of one task cost, so the budget never limits useful work.
_decoder = msgspec.msgpack.Decoder(messages.WorkerMessage)
_logger = logging.getLogger(__name__)


@dataclass
class WorkerAccount:
    """What a shard keeps of one enrolled worker, across its connections."""

    budget: MessageBudget = field(default_factory=MessageBudget)
    sessions: list["WorkerSession"] = field(default_factory=list)
    """Oldest first, with or without a Hello."""


class SessionListener(Protocol):
    accounts: dict[str, WorkerAccount]

    def admit_session(self, session: "WorkerSession") -> None:
        """Called after the Hello. It sets `is_active` unless the worker is refused."""

    def remove_session(self, session: "WorkerSession") -> None: ...

    def begin_piece(self, session: "WorkerSession", stripe_id: int, size_bytes: int) -> memoryview | None: ...

    def receive_message(
        self, session: "WorkerSession", message: messages.WorkerMessage, payload: memoryview | None
    ) -> None: ...


class WorkerSession(Connection[messages.WorkerMessage]):
    """`identity`, and so the worker's point, comes from its certificate alone."""

    identity: Identity
    report: WorkerReport
    max_write_buffer_bytes = 1 << 25

    def __init__(self, listener: SessionListener) -> None:
        super().__init__(_decoder)
        self._listener = listener
        self._has_hello = False
        self._account = WorkerAccount()
        self._hello_timer = self._loop.call_later(_HELLO_TIMEOUT_S, self.abort)
        self._resume_timer: asyncio.TimerHandle | None = None
        self.is_active = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        try:
            self.identity = get_peer_identity(transport)
            if self.identity.role != "worker":
                raise PrivmmError(f"a {self.identity.role} credential is not accepted on the worker port")
        except PrivmmError as error:
            _logger.warning("connection_refused", extra={"error": str(error)})
            self.abort()
            return
        self._account = self._listener.accounts.setdefault(self.identity.name, self._account)
        self._account.sessions.append(self)
        if len(self._account.sessions) > MAX_CONNECTIONS_PER_WORKER:
            self._account.sessions.pop(0).abort()
        self.add_cost(_CONNECTION_COST_S)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        for timer in filter(None, (self._hello_timer, self._resume_timer)):
            timer.cancel()
        if self in self._account.sessions:
            self._account.sessions.remove(self)
        if self._has_hello:
            self._listener.remove_session(self)

    def add_cost(self, cost_s: float) -> None:
        """Charge `cost_s` of the shard's CPU time to this worker, and stop reading while it is in debt."""
        self._account.budget.add_cost(cost_s)
        pause_s = self._account.budget.update_credit(time.monotonic())
        if pause_s and self.is_open and self._resume_timer is None:
            self.transport.pause_reading()
            self._resume_timer = self._loop.call_later(pause_s, self._resume_reading)

    def _resume_reading(self) -> None:
        self._resume_timer = None
        self.transport.resume_reading()

    def buffer_updated(self, nbytes: int) -> None:
        parsed_bytes = 0 if self._remaining_bytes else nbytes
        super().buffer_updated(nbytes)
        self.add_cost(parsed_bytes * _PARSED_BYTE_COST_S)

    def begin_payload(self, message: messages.WorkerMessage, size_bytes: int) -> memoryview | None:
        if not (self._has_hello and isinstance(message, messages.Piece)):
            return super().begin_payload(message, size_bytes)
        payload = self._listener.begin_piece(self, message.stripe_id, size_bytes) if self.is_active else None
        if payload is None:
            self._account.budget.add_cost(_MESSAGE_COST_S + size_bytes * _DISCARDED_BYTE_COST_S)
        return payload

    def receive_message(self, message: messages.WorkerMessage, payload: memoryview | None) -> None:
        self._account.budget.add_cost(_MESSAGE_COST_S)
        if isinstance(message, messages.Hello) == self._has_hello:
            raise PeerError("the first message, and no other, must be a Hello")
        if isinstance(message, messages.Hello):
            if message.protocol_version != messages.PROTOCOL_VERSION:
                self.send_message(
                    messages.Refusal(f"the protocol version must be {messages.PROTOCOL_VERSION}")
                )
                self.close()
                return
            self._has_hello = True
            self._hello_timer.cancel()
            self.report = WorkerReport(
                self.identity.name, self.identity.point, message.memory_bytes, message.disk_bytes
            )
            self.report.certificate_expires_at = self.identity.expires_at
            self.record_speeds(message.speeds)
            self._listener.admit_session(self)
            if message.needs_probe and self.is_active:
                self.send_payload(
                    messages.Tile(messages.PROBE_ID, 0), memoryview(bytes(messages.PROBE_BYTES))
                )
        elif isinstance(message, messages.SpeedReport):
            self.record_speeds(message.speeds)
        elif self.is_active:
            self._listener.receive_message(self, message, payload)

    def record_accepted_piece(self) -> None:
        self.report.accepted_piece_count += 1
        self._account.budget.add_cost(-_PIECE_REFUND_S)

    def record_speeds(self, speeds: messages.Speeds) -> None:
        self.report.macs_per_second = speeds.macs_per_second
        self.report.link_bytes_per_second = speeds.link_bytes_per_second
