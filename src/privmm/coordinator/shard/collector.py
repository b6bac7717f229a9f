"""Receives the pieces of a shard's open cells under flow control, and reports each verdict."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections.abc import Callable, Iterator

import numpy as np

from privmm.coordinator import messages
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.metadata.records import ExclusionRecord
from privmm.protocol.commands import Message
from privmm.protocol.counters import Counters
from privmm.protocol.messages import Grant, Offer
from privmm.protocol.specs import Run
from privmm.scheduling.grants import GrantWindow

_REPORT_DELAY_S = 0.003
"""Verdicts are gathered for this long, except a cell's last."""
_logger = logging.getLogger(__name__)


class Collector:
    def __init__(
        self,
        sessions: SessionTable,
        totals: Counters,
        send_event: Callable[[Message], None],
        send_to_main: Callable[[Message], None],
    ) -> None:
        self._sessions, self._totals = sessions, totals
        self._send_event, self._send_to_main = send_event, send_to_main
        self._loop = asyncio.get_running_loop()
        self.cells: dict[int, CellPieces] = {}
        self._grants = GrantWindow()
        self._grant_timer: asyncio.TimerHandle | None = None
        self._verdicts: dict[int, tuple[list[str], list[str]]] = {}
        """By cell: the accepted and the duplicate pieces' worker keys that are not yet reported."""
        self._backlogged_ids: set[int] = set()

    @contextlib.contextmanager
    def collect_pieces(self, cell_id: int, cell: CellPieces) -> Iterator[None]:
        cell.on_verdict = functools.partial(self._record_verdict, cell_id, cell.run)
        self.cells[cell_id] = cell
        self._send_event(messages.CellOpened(cell_id))
        try:
            yield
        finally:
            self._report_verdicts()
            del self.cells[cell_id]
            self._backlogged_ids.discard(cell_id)
            self._grants.close_cell(cell_id)
            self._issue_grants()

    def receive_offer(self, session: WorkerSession, offer: Offer) -> None:
        if cell := self.cells.get(offer.cell_id):
            transfer = offer.cell_id, session.key
            self._grants.add_offer(
                transfer, cell.size_class, cell.piece_size_bytes, offer.link_bytes_per_second
            )
            self._issue_grants()
            self._note_backlog(offer.cell_id)

    def begin_piece(self, session: WorkerSession, cell_id: int, size_bytes: int) -> memoryview | None:
        self._totals.received_bytes += size_bytes
        self._grants.begin_transfer((cell_id, session.key))
        if not (cell := self.cells.get(cell_id)):
            return None
        if size_bytes != cell.piece_size_bytes:
            self.reject_piece(
                cell.run,
                session.identity.name,
                size_bytes,
                f"has {size_bytes} bytes, not {cell.piece_size_bytes}",
            )
            return None
        return np.empty(size_bytes, np.uint8).data

    def receive_piece(self, session: WorkerSession, cell_id: int, payload: memoryview) -> None:
        self._grants.finish_transfer((cell_id, session.key))
        self._issue_grants()
        if cell := self.cells.get(cell_id):
            cell.add_piece(ReceivedPiece(session.key, session.identity, payload))
            self._note_backlog(cell_id)

    def reject_piece(self, run: Run, name: str, size_bytes: int, fault: str) -> None:
        self._totals.rejected_piece_count += 1
        self._send_event(messages.PieceRejected(run.run_id, size_bytes))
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

    def _record_verdict(self, cell_id: int, run: Run, piece: ReceivedPiece, is_valid: bool | None) -> None:
        accepted_keys, duplicate_keys = self._get_verdicts(cell_id)
        if is_valid is None:
            duplicate_keys.append(piece.worker_key)
        elif is_valid:
            accepted_keys.append(piece.worker_key)
            self._totals.accepted_piece_count += 1
            if session := self._sessions.active.get(piece.worker_key):
                session.record_accepted_piece()
        else:
            self.reject_piece(
                run, piece.sender.name, len(piece.data), "is out of range, or fails Freivalds' test"
            )

    def _is_backlogged(self, cell_id: int) -> bool:
        return bool(self._grants.waiting_counts[cell_id] or self.cells[cell_id].unchecked)

    def _note_backlog(self, cell_id: int) -> None:
        if self._is_backlogged(cell_id) != (cell_id in self._backlogged_ids):
            self._get_verdicts(cell_id)

    def _get_verdicts(self, cell_id: int) -> tuple[list[str], list[str]]:
        if not self._verdicts:
            self._loop.call_later(_REPORT_DELAY_S, self._report_verdicts)
        return self._verdicts.setdefault(cell_id, ([], []))

    def _report_verdicts(self) -> None:
        for cell_id, keys in self._verdicts.items():
            is_backlogged = self._is_backlogged(cell_id)
            (self._backlogged_ids.add if is_backlogged else self._backlogged_ids.discard)(cell_id)
            self._send_event(messages.PiecesChecked(cell_id, *keys, is_backlogged))
        self._verdicts.clear()

    def _issue_grants(self) -> None:
        for cell_id, key in self._grants.iterate_grants(time.monotonic()):
            if session := self._sessions.active.get(key):
                session.send_message(Grant(cell_id))
            else:
                self._grants.finish_transfer((cell_id, key))
                self._loop.call_soon(self._issue_grants)
            self._note_backlog(cell_id)
        if self._grant_timer:
            self._grant_timer.cancel()
        if (expires_at := self._grants.next_expiry) < math.inf:
            self._grant_timer = self._loop.call_later(expires_at - time.monotonic(), self._issue_grants)
