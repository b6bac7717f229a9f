"""All traffic with one peer: its connections, the frames that await one, and the backoff after a failure."""

import asyncio
import logging
import random
from typing import Protocol, cast

from privmm.errors import PrivmmError
from privmm.protocol.commands import Message
from privmm.protocol.connection import PeerError
from privmm.protocol.peer_messages import Peer
from privmm.protocol.read_poller import ReadPoller
from privmm.protocol.tls_transport import TlsTransport
from privmm.scheduling.message_budget import MessageBudget
from privmm.worker.peers.connection import PeerConnection

MAX_CONNECTION_COUNT = 2
"""Both ends may connect at the same time."""
MIN_RETRY_DELAY_S = 0.5
_MAX_RETRY_DELAY_S = 60.0
_logger = logging.getLogger(__name__)


class LinkListener(Protocol):
    read_poller: ReadPoller

    async def connect_to_peer(self, link: "PeerLink") -> None:
        """Return once `link` has a connection, or raise OSError or PrivmmError."""

    def begin_peer_payload(self, peer: Peer, message: Message, size_bytes: int) -> memoryview | None: ...

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None: ...

    def handle_first_connection(self, peer: Peer) -> None: ...

    def resume_peer(self, peer: Peer) -> None: ...

    def handle_peer_loss(self, peer: Peer) -> None: ...


class PeerLink:
    """A connection serves both directions, whichever end opened it."""

    def __init__(self, peer: Peer, listener: LinkListener, budget: MessageBudget) -> None:
        self.peer, self._listener, self.budget = peer, listener, budget
        self._loop = asyncio.get_running_loop()
        self._connections: list[PeerConnection] = []
        """Only the first is written to, which keeps the order of messages."""
        self._source: PeerConnection | None = None
        """The one that the peer writes to."""
        self._queued_frames: list[tuple[Message, memoryview | None]] = []
        self._has_queued_payload = False
        self._connect_task: asyncio.Task[None] | None = None
        self._retry_delay_s = self._retry_at = 0.0
        self._has_connected = False

    @property
    def is_writable(self) -> bool:
        return self._connections[0].is_writable if self._connections else not self._has_queued_payload

    def connect(self) -> None:
        if not (self._connections or self._connect_task):
            self._connect_task = self._loop.create_task(self._connect())

    def send_message(self, message: Message, payload: memoryview | None) -> None:
        if not self._connections:
            self._queued_frames.append((message, payload))
            self._has_queued_payload |= payload is not None
            self.connect()
        elif payload is None:
            self._connections[0].send_message(message)
        else:
            self._connections[0].send_payload(message, payload)

    def reset(self) -> None:
        """Drop all connections and queued frames, and tell the listener."""
        if self._connect_task:
            self._connect_task.cancel()
        for connection in self._connections:
            connection.abort()
        self._connections, self._queued_frames, self._source = [], [], None
        self._has_queued_payload, self._connect_task = False, None
        self._listener.handle_peer_loss(self.peer)

    def add_connection(self, connection: PeerConnection) -> None:
        if self._source or len(self._connections) == MAX_CONNECTION_COUNT:
            self.reset()  # The peer has given up on them.
        self._connections.append(connection)
        cast(TlsTransport, connection.transport).set_read_poller(self._listener.read_poller)
        if self._connect_task and self._connect_task is not asyncio.current_task():
            self._connect_task.cancel()  # A TLS 1.3 client finishes first, so the peer has not used it.
        frames, self._queued_frames, self._connect_task = self._queued_frames, [], None
        for message, payload in frames:
            self.send_message(message, payload)
        if self._has_queued_payload:
            self._has_queued_payload = False
            self.resume_sending()
        if not self._has_connected:
            self._has_connected = True
            self._listener.handle_first_connection(self.peer)

    def remove_connection(self, connection: PeerConnection) -> None:
        if connection in self._connections:
            self._back_off()
            self.reset()

    def check_source(self, connection: PeerConnection) -> None:
        """With two payloads at once, a peer could change a buffer after a role has checked it."""
        self._source = self._source or connection
        if connection is not self._source:
            raise PeerError("a peer must write to one connection only")

    def resume_sending(self) -> None:
        if self.is_writable:
            self._listener.resume_peer(self.peer)

    def begin_payload(self, message: Message, size_bytes: int) -> memoryview | None:
        return self._listener.begin_peer_payload(self.peer, message, size_bytes)

    def receive_message(self, message: Message, payload: memoryview | None) -> None:
        self._listener.receive_from_peer(self.peer, message, payload)

    async def _connect(self) -> None:
        """During the backoff it fails at once, so that the roles turn to other peers."""
        if self._loop.time() >= self._retry_at:
            try:
                await self._listener.connect_to_peer(self)
                return
            except (OSError, PrivmmError) as error:
                if not self._retry_delay_s:
                    _logger.info("peer_unreachable", extra={"peer": self.peer.name, "error": repr(error)})
                self._back_off()
        self._connect_task = None
        self.reset()

    def _back_off(self) -> None:
        if self._loop.time() > self._retry_at + _MAX_RETRY_DELAY_S:
            self._retry_delay_s = 0.0
        self._retry_delay_s = min(max(2 * self._retry_delay_s, MIN_RETRY_DELAY_S), _MAX_RETRY_DELAY_S)
        self._retry_at = self._loop.time() + self._retry_delay_s * random.uniform(0.5, 1)
