"""Connects a PieceReceiverState to a shard's sessions and event loop."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Iterator

import numpy as np

from privmm.coordinator import messages
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState
from privmm.metadata.records import ExclusionRecord
from privmm.protocol.commands import Message
from privmm.protocol.counters import Counters
from privmm.protocol.messages import Grant
from privmm.protocol.specs import Run
from privmm.scheduling import events

_logger = logging.getLogger(__name__)


class PieceReceiver:
    def __init__(
        self,
        sessions: SessionTable,
        totals: Counters,
        send_event: Callable[[Message], None],
        send_to_main: Callable[[Message], None],
    ) -> None:
        self._sessions, self._totals = sessions, totals
        self._send_event, self._send_to_main = send_event, send_to_main
        self.state = PieceReceiverState(self)

    @contextlib.contextmanager
    def receive_pieces(self, cell_id: int, cell: CellPieces) -> Iterator[None]:
        self.state.open_cell(cell_id, cell)
        try:
            yield
        finally:
            self.state.close_cell(cell_id)

    def begin_piece(self, session: WorkerSession, cell_id: int, size_bytes: int) -> memoryview | None:
        """Return the buffer for a piece, or None to discard it."""
        self._totals.received_bytes += size_bytes
        is_needed = self.state.begin_piece(session.key, session.identity.name, cell_id, size_bytes)
        return np.empty(size_bytes, np.uint8).data if is_needed else None

    # The PieceReceiverState's actions.

    def get_time(self) -> float:
        return time.monotonic()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(delay_s, callback)

    def send_event(self, message: Message) -> None:
        self._send_event(message)

    def send_grant(self, worker_key: str, cell_id: int) -> bool:
        if session := self._sessions.active.get(worker_key):
            session.send_message(Grant(cell_id))
        return session is not None

    def accept_piece(self, worker_key: str) -> None:
        self._totals.accepted_piece_count += 1
        if session := self._sessions.active.get(worker_key):
            session.record_accepted_piece()

    def reject_piece(self, run: Run, name: str, size_bytes: int, fault: str) -> None:
        self._totals.rejected_piece_count += 1
        self._send_event(events.PieceRejected(run.run_id, size_bytes))
        if not self._sessions.is_excluded(name):
            evidence = f"a piece that it returned {fault}"
            _logger.warning(
                "piece_rejected", extra={"worker": name, "run_id": run.run_id, "evidence": evidence}
            )
            record = ExclusionRecord(
                worker_name=name, excluded_at=time.time(), evidence=evidence, job_id=run.job_id
            )
            self._send_to_main(messages.InvalidPieceReported(record))
            self._sessions.exclude_worker(name)
