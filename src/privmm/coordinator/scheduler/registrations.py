"""Keeps the workers' control connections between epochs, and paces their registrations.

A worker connects to every coordinator's scheduler, and registers on the connection to the leader's. A
failover therefore needs no handshake, but all Register messages arrive at once, and perhaps before this
process learns that it leads.
"""

import asyncio
import logging
import time

from privmm.coordinator.scheduler.workers import WorkerLinks
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.protocol import messages
from privmm.protocol.connection import PeerError

_TIME_SLICE_S = 0.02
"""Registrations take this much of one loop iteration, so that heartbeats and shards are served meanwhile."""
_logger = logging.getLogger(__name__)


class RegistrationQueue:
    """Buffers each session's messages until its Register has had its turn, and then forwards them."""

    def __init__(self) -> None:
        self.table = SessionTable(self, messages.ControlReport)
        self.queued: dict[str, WorkerSession] = {}
        """By key, oldest first: the sessions whose Register is buffered."""
        self._buffers: dict[WorkerSession, list[messages.ControlReport]] = {}
        """Of every active session that has not registered."""
        self._links: WorkerLinks | None = None
        self._is_slice_scheduled = False

    def start_epoch(self, links: WorkerLinks) -> None:
        self._links = links
        self._schedule_slice()

    def end_epoch(self) -> None:
        """Close the registered sessions, because a connection serves one epoch at most."""
        self._links = None
        for session in set(self.table.active.values()).difference(self._buffers):
            self.table.deactivate_session(session)
            session.abort()

    def add_session(self, session: WorkerSession) -> None:
        self._buffers[session] = []

    def remove_session(self, session: WorkerSession) -> None:
        self.queued.pop(session.key, None)
        if self._buffers.pop(session, None) is None and self._links:
            self._links.remove_session(session)

    def begin_payload(self, session: WorkerSession, message: object, size_bytes: int) -> memoryview | None:
        raise PeerError("the scheduler takes no payload")

    def receive_message(
        self, session: WorkerSession, message: messages.ControlReport, payload: memoryview | None
    ) -> None:
        if (buffer := self._buffers.get(session)) is None:
            assert self._links
            self._links.receive_message(session, message)
        elif not isinstance(message, messages.Heartbeat):
            is_large = isinstance(message, messages.AccessReplica | messages.Register)
            if len(buffer) >= (2 if is_large else 2 * messages.MAX_SHARE_COUNT):
                raise PeerError(f"{type(message).__name__} follows {len(buffer)} unprocessed messages")
            buffer.append(message)
            if isinstance(message, messages.Register):
                self.queued[session.key] = session
                self._schedule_slice()

    def _schedule_slice(self) -> None:
        if self._links and self.queued and not self._is_slice_scheduled:
            self._is_slice_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_slice)

    def _run_slice(self) -> None:
        self._is_slice_scheduled, deadline = False, time.monotonic() + _TIME_SLICE_S
        while self._links and self.queued and time.monotonic() < deadline:
            self._register_session(self.queued.pop(next(iter(self.queued))), self._links)
        self._schedule_slice()

    def _register_session(self, session: WorkerSession, links: WorkerLinks) -> None:
        """Of two machines with one credential, the first keeps working."""
        others = session.account.sessions
        if any(other.is_active and other.is_open and other not in self._buffers for other in others):
            peer = session.transport.get_extra_info("peername")
            _logger.warning("duplicate_credential", extra={"worker": session.identity.name, "peer": peer})
            reason = "another process is connected with this credential: give each machine its own"
            session.refuse(reason, is_final=False)
        else:
            for message in self._buffers.pop(session):
                links.receive_message(session, message)
