"""A connection between two workers. Everything that arrives here is untrusted."""

import asyncio
import time
from typing import Any, Protocol

import msgspec

from privmm.protocol import messages
from privmm.protocol.commands import Message
from privmm.protocol.connection import Connection
from privmm.protocol.peer_messages import MAX_PEER_MESSAGE_BYTES, MAX_PEER_PAYLOAD_BYTES
from privmm.scheduling.message_budget import MessageBudget

MAX_BLOCKED_MESSAGE_COUNT = 4096
"""A peer that sends requests and reads no answers loses its connection after this many."""
_CONNECTION_COST_S = 2e-3
_MESSAGE_COST_S = 5e-5
_SHORT_READ_BYTES, _SHORT_READ_COST_S = 1 << 10, 1e-5
_PARSED_BYTE_COST_S = 1e-8
_DISCARDED_BYTE_COST_S = 1e-10
_PAYLOAD_REFUND_S = 10 * _MESSAGE_COST_S
"""For each payload that a role sends or accepts, so that the budget never limits useful work."""


class PeerListener(Protocol):
    budget: MessageBudget

    def add_connection(self, connection: "PeerConnection") -> None: ...

    def remove_connection(self, connection: "PeerConnection") -> None: ...

    def check_source(self, connection: "PeerConnection") -> None: ...

    def resume_sending(self) -> None: ...

    def begin_payload(self, message: Message, size_bytes: int) -> memoryview | None: ...

    def receive_message(self, message: Message, payload: memoryview | None) -> None: ...


class PeerConnection(Connection[Message]):
    """It sends no heartbeats, since a fleet has one for each pair. The roles' timeouts cover silence."""

    decoder: "msgspec.msgpack.Decoder[Any]" = msgspec.msgpack.Decoder(messages.PeerMessage)
    max_message_bytes = MAX_PEER_MESSAGE_BYTES
    max_payload_bytes = MAX_PEER_PAYLOAD_BYTES
    max_write_buffer_bytes = 2 * MAX_PEER_PAYLOAD_BYTES
    staging_bytes = 1 << 10
    keepalive_idle_s = 600

    def __init__(self) -> None:
        super().__init__(self.decoder)
        self._blocked_message_count = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._listener: PeerListener = transport.get_extra_info("pinned_peer")
        self._budget = self._listener.budget
        super().connection_made(transport)
        self._budget.add_cost(_CONNECTION_COST_S)
        self._listener.add_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._listener.remove_connection(self)

    def resume_writing(self) -> None:
        super().resume_writing()
        self._blocked_message_count = 0
        self._listener.resume_sending()

    def send_message(self, message: msgspec.Struct, is_urgent: bool = True) -> None:
        super().send_message(message, is_urgent)
        self._blocked_message_count += not self.is_writable
        if self._blocked_message_count > MAX_BLOCKED_MESSAGE_COUNT:
            self.abort()

    def send_payload(self, message: msgspec.Struct, payload: memoryview) -> None:
        self._budget.add_cost(-_PAYLOAD_REFUND_S)
        super().send_payload(message, payload)

    def begin_payload(self, message: Message, size_bytes: int) -> memoryview | None:
        self._listener.check_source(self)
        payload = self._listener.begin_payload(message, size_bytes)
        self._budget.add_cost(_MESSAGE_COST_S if payload is None else -_PAYLOAD_REFUND_S)
        return payload

    def receive_message(self, message: Message, payload: memoryview | None) -> None:
        self._budget.add_cost(_MESSAGE_COST_S)
        self._listener.check_source(self)
        self._listener.receive_message(message, payload)

    def buffer_updated(self, nbytes: int) -> None:
        """Stop reading while the peer is in debt."""
        if nbytes < _SHORT_READ_BYTES:
            self._budget.add_cost(_SHORT_READ_COST_S)
        if not self._remaining_bytes:
            self._budget.add_cost(nbytes * _PARSED_BYTE_COST_S)
        elif self._payload is None:
            self._budget.add_cost(nbytes * _DISCARDED_BYTE_COST_S)
        super().buffer_updated(nbytes)
        self.pause_reading(self._budget.update_credit(time.monotonic()))
