"""A shard's decisions about pieces: which to grant, and what to tell the scheduler of them.

It does no I/O. `shard.piece_receiver` drives it with connections, and the simulator with modelled ones.
"""

import functools
import math
from collections.abc import Mapping
from dataclasses import dataclass, field

from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.collection_table import CollectingSession, CollectionTable, PieceReceiverActions
from privmm.coordinator.shard.grants import GrantWindow
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.protocol.messages import Offer
from privmm.protocol.specs import Run
from privmm.scheduling import events

_REPORT_DELAY_S = 0.003
"""Verdicts are gathered for this long, except a cell's last."""
_LONG_REPORT_DELAY_S, _LARGE_PIECE_BYTES = 0.08, 1 << 19
"""The same for a collected cell with such pieces. It lasts seconds, and each report wakes the scheduler."""


@dataclass
class _Verdicts:
    accepted_keys: list[str] = field(default_factory=list)
    duplicate_keys: list[str] = field(default_factory=list)
    push_states: dict[str, bool] = field(default_factory=dict)


class PieceReceiverState:
    def __init__(
        self,
        actions: PieceReceiverActions,
        sessions: Mapping[str, CollectingSession],
        directory: PeerDirectory,
    ) -> None:
        self._actions = actions
        self.cells: dict[int, CellPieces] = {}
        self.collections = CollectionTable(actions, self, sessions, directory)
        self._grants = GrantWindow()
        self._grant_timer_at = math.inf
        self._verdicts: dict[int, _Verdicts] = {}
        """By cell: those that are not yet reported."""
        self._report_delay_s = math.inf
        """Of the timer that will report the verdicts."""
        self._backlogged_ids: set[int] = set()

    def open_cell(self, cell_id: int, cell: CellPieces) -> None:
        cell.on_verdict = functools.partial(self._record_verdict, cell_id, cell.run)
        self.cells[cell_id] = cell
        self._actions.send_event(events.CellOpened(cell_id))

    def close_cell(self, cell_id: int) -> None:
        self._report_verdicts()
        self.collections.close_cell(cell_id)
        del self.cells[cell_id]
        self._backlogged_ids.discard(cell_id)
        self._grants.close_cell(cell_id)
        self._issue_grants()

    def receive_offer(self, session: CollectingSession, offer: Offer) -> None:
        if collected := self.collections.cells.get(offer.cell_id):
            collected.receive_offer(session, offer)
            self.note_backlog(offer.cell_id)
        else:
            self.grant_piece(session.key, offer)

    def report_push(self, cell_id: int, worker_key: str, is_pushing: bool) -> None:
        self._get_verdicts(cell_id).push_states[worker_key] = is_pushing

    def withdraw_pieces(self, cell_id: int, worker_keys: list[str]) -> None:
        self._report_verdicts()
        self._actions.send_event(events.PiecesWithdrawn(cell_id, worker_keys))

    def grant_piece(self, worker_key: str, offer: Offer) -> None:
        if cell := self.cells.get(offer.cell_id):
            self._grants.add_offer(
                (offer.cell_id, worker_key),
                cell.size_class,
                cell.piece_size_bytes,
                offer.link_bytes_per_second,
            )
            self._issue_grants()
            self.note_backlog(offer.cell_id)

    def begin_piece(self, worker_key: str, name: str, cell_id: int, size_bytes: int) -> bool:
        """The first bytes of a piece have arrived. Return whether to receive the rest."""
        self._grants.begin_transfer((cell_id, worker_key))
        cell = self.cells.get(cell_id)
        if cell and size_bytes != cell.piece_size_bytes:
            fault = f"has {size_bytes} bytes, not {cell.piece_size_bytes}"
            self._actions.reject_piece(cell.run, name, size_bytes, fault)
            return False
        if collected := self.collections.cells.get(cell_id):
            collected.received_bytes += size_bytes
        return cell is not None

    def receive_piece(self, cell_id: int, piece: ReceivedPiece) -> None:
        cell = self.cells.get(cell_id)
        is_tested = cell is not None and piece.sender.point not in cell.accepted
        self._grants.finish_transfer((cell_id, piece.worker_key), is_tested)
        self._issue_grants()
        if cell:
            cell.add_piece(piece)
            self.note_backlog(cell_id)

    def remove_worker(self, worker_key: str, name: str) -> None:
        self.collections.remove_worker(worker_key, name)
        for cell_id in self._grants.remove_worker(worker_key):
            self.note_backlog(cell_id)
        self._issue_grants()

    def _record_verdict(self, cell_id: int, run: Run, piece: ReceivedPiece, is_valid: bool | None) -> None:
        verdicts = self._get_verdicts(cell_id)
        if is_valid is None:
            verdicts.duplicate_keys.append(piece.worker_key)
        elif is_valid:
            verdicts.accepted_keys.append(piece.worker_key)
            self._actions.accept_piece(piece.worker_key)
        else:
            fault = "is out of range, or fails Freivalds' test"
            self._actions.reject_piece(run, piece.sender.name, self.cells[cell_id].piece_size_bytes, fault)

    def _is_backlogged(self, cell_id: int) -> bool:
        """Whether pieces of the cell wait for this shard or a collector, so that no author is to blame."""
        if (collected := self.collections.cells.get(cell_id)) and collected.is_backlogged:
            return True
        return bool(self._grants.waiting_counts[cell_id] or self.cells[cell_id].unchecked)

    def note_backlog(self, cell_id: int) -> None:
        if self._is_backlogged(cell_id) != (cell_id in self._backlogged_ids):
            self._get_verdicts(cell_id)

    def is_long_collection(self, cell_id: int) -> bool:
        collected = self.collections.cells.get(cell_id)
        return bool(
            collected and collected.collectors and collected.pieces.piece_size_bytes >= _LARGE_PIECE_BYTES
        )

    def _get_verdicts(self, cell_id: int) -> _Verdicts:
        delay_s = _LONG_REPORT_DELAY_S if self.is_long_collection(cell_id) else _REPORT_DELAY_S
        if delay_s < self._report_delay_s:
            self._report_delay_s = delay_s
            self._actions.call_later(delay_s, self._report_verdicts)
        return self._verdicts.setdefault(cell_id, _Verdicts())

    def _report_verdicts(self) -> None:
        for cell_id, verdicts in self._verdicts.items():
            is_backlogged = self._is_backlogged(cell_id)
            (self._backlogged_ids.add if is_backlogged else self._backlogged_ids.discard)(cell_id)
            keys = verdicts.accepted_keys, verdicts.duplicate_keys
            self._actions.send_event(
                events.PiecesChecked(cell_id, *keys, is_backlogged, verdicts.push_states)
            )
        self._verdicts.clear()
        self._report_delay_s = math.inf

    def _issue_grants(self) -> None:
        now = self._actions.get_time()
        for cell_id, key in self._grants.iterate_grants(now):
            if not self._actions.send_grant(key, cell_id):
                self._grants.finish_transfer((cell_id, key), is_tested=False)
                self._actions.call_later(0, self._issue_grants)
            self.note_backlog(cell_id)
        if self._grants.next_expiry < self._grant_timer_at:
            self._grant_timer_at = self._grants.next_expiry
            callback = functools.partial(self._run_grant_timer, self._grant_timer_at)
            self._actions.call_later(self._grant_timer_at - now, callback)

    def _run_grant_timer(self, time_s: float) -> None:
        if time_s == self._grant_timer_at:
            self._grant_timer_at = math.inf
            self._issue_grants()
