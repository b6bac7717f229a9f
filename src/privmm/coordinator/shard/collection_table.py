"""What a shard's collected cells share: its link, its clock and its record of failed pushes. No I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any, Protocol

import msgspec
from msgspec.structs import replace

from privmm.coding.decoding import WrongResult
from privmm.coding.geometry import SharingGeometry
from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.collection import Audit, AuthorRecord, CollectedCell, CollectorRecord, Phase
from privmm.coordinator.shard.collector_timing import CollectorTiming
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.privacy_gate import CertifiedSession, PrivacyGate
from privmm.planning.quorums import count_malicious_workers, count_names, has_honest_majority
from privmm.protocol import collecting_messages as messages
from privmm.protocol.commands import Message, OpenCell, RolePauses
from privmm.protocol.specs import Run
from privmm.scheduling import events
from privmm.scheduling.tuning import ROLE_PAUSE_S

if TYPE_CHECKING:
    from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState

_WINDOW_CELL_COUNT, _WINDOW_BYTES = 2, 64 << 20
"""Results that are requested and unchecked stop at the later of these. A liar spoils no others."""
_CHECK_INTERVAL_S = 0.25


class CollectingSession(CertifiedSession, Protocol):
    key: str

    def send_message(self, message: msgspec.Struct) -> None: ...


class PieceReceiverActions(Protocol):
    def get_time(self) -> float: ...

    def get_wall_time(self) -> float: ...

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...

    def send_event(self, message: Message) -> None:
        """Send to the scheduler."""

    def send_grant(self, worker_key: str, cell_id: int) -> bool:
        """Return whether the worker is still connected."""

    def accept_piece(self, worker_key: str) -> None: ...

    def reject_piece(self, run: Run, name: str, size_bytes: int, fault: str) -> None:
        """Exclude the worker `name`. `fault` completes the phrase "a piece that it returned"."""

    def is_excluded(self, name: str) -> bool: ...

    def refresh_holders(self, cell: CollectedCell) -> None:
        """Read the holders of the cell's sharing sets from the metadata store, in the background."""

    def start_check(self, cell: CollectedCell) -> None:
        """Remove the pads from the collectors' results, and test them. `finish_check` follows."""

    def start_interpolation(self, cell: CollectedCell, audit: Audit) -> None:
        """Compare the audited result with the shard's own interpolation. `finish_audit` follows."""

    def check_part(
        self, cell: CollectedCell, author: AuthorRecord, prime_index: int, payload: Any
    ) -> bool | None:
        """Return whether a padded part is correct, or None if it lacks the hash that `author` reported."""


class CollectionTable:
    def __init__(
        self,
        actions: PieceReceiverActions,
        receiver: "PieceReceiverState",
        sessions: Mapping[str, CollectingSession],
        directory: PeerDirectory,
    ) -> None:
        """`sessions` is a live view of the active ones, by key."""
        self.actions, self.receiver, self._sessions, self.directory = actions, receiver, sessions, directory
        self.cells: dict[int, CollectedCell] = {}
        self.cells_by_collection: dict[int, tuple[CollectedCell, int]] = {}
        """With the collection's prime index."""
        self._failed_pushes = defaultdict[str, set[str]](set)
        """By collector key: the keys of the authors whose last push to it has failed."""
        self.transfers_s = defaultdict[CollectingSession, float](float)
        """By collector: the `pending_transfer_s` of all its cells, which share its link."""
        self.timing = CollectorTiming()
        self._has_timer, self._check_at, self._paused_s = False, 0.0, 0.0
        self._pauses, self._pauses_received_at = RolePauses({}, {}), 0.0
        self._faulty_until = -math.inf
        """Nobody collects until then, because this shard has refused a right result."""

    def open_cell(
        self,
        command: OpenCell,
        pieces: CellPieces,
        a: SharingGeometry,
        b: SharingGeometry,
        gates: list[PrivacyGate],
    ) -> None:
        cell = self.cells[command.cell_id] = CollectedCell(self, command, pieces, a, b, gates)
        pieces.on_full = self._request_results
        if not self._has_timer:
            self._schedule_check()
        cell.open_collections()

    def close_cell(self, cell_id: int) -> None:
        if cell := self.cells.pop(cell_id, None):
            cell.close_collections()
            counts = 0, cell.received_bytes, cell.peer_bytes
            self.actions.send_event(events.PeerTrafficCounted(cell.command.run.run_id, *counts))
            self.actions.send_event(events.CollectorsTimed(dict(cell.delays_s)))
            self._request_results()

    def set_pauses(self, pauses: RolePauses) -> None:
        self._pauses, self._pauses_received_at = pauses, self.actions.get_time()
        for cell in self.cells.values() if pauses.is_fleet_paused else ():
            cell.drop_unproven_collectors()
        self._check_cells()

    def return_pauses(self) -> None:
        """A new scheduler has connected."""
        age_s = self.actions.get_time() - self._pauses_received_at
        self.actions.send_event(replace(self._pauses, age_s=age_s))

    def remove_worker(self, worker_key: str, name: str) -> None:
        self.forget_pushes(worker_key)
        self.timing.push_latencies_s.pop(name, None)
        for cell in self.cells.values():
            cell.remove_author(worker_key, name)
        if self.cells:  # It may be a collector, and an audit may be the caller.
            self.actions.call_later(0, self._check_cells)

    def is_payload_expected(self, session: CollectingSession, message: Message, size_bytes: int) -> bool:
        if not isinstance(message, messages.Result | messages.FetchedPart):
            return False
        if message.collection_id not in self.cells_by_collection:
            return False
        cell, prime_index = self.cells_by_collection[message.collection_id]
        collector = cell.collectors[prime_index]
        return collector.session is session and cell.is_payload_expected(
            collector, message.request_id, size_bytes
        )

    def receive_message(
        self, session: CollectingSession, message: messages.CollectingReport, payload: Any
    ) -> bool:
        """Return whether the message brought an expected hash or payload, and so costs its sender nothing."""
        if message.collection_id not in self.cells_by_collection:
            return False
        cell, prime_index = self.cells_by_collection[message.collection_id]
        collector, is_useful = cell.collectors[prime_index], False
        match message:
            case messages.PartsPushed(_, part_hashes):
                cell.record_author_hashes(session, part_hashes)
            case messages.PushFailed():
                cell.record_push_failure(session, collector)
            case messages.CollectionOpened(_, has_memory) if collector.session is session:
                is_useful = not collector.is_open
                cell.confirm_collection(collector, has_memory)
            case messages.PartsHeld(_, hashes_by_name) if collector.session is session:
                is_useful = cell.record_collector_hashes(collector, hashes_by_name) > 0
            case _ if payload is not None and self.is_payload_expected(session, message, payload.nbytes):
                is_useful = True
                cell.receive_payload(collector, payload)
        self.receiver.note_backlog(cell.command.cell_id)
        return is_useful

    def finish_check(self, cell: CollectedCell, wrong_result: WrongResult | None) -> None:
        if self.cells.get(cell.command.cell_id) is cell:
            cell.finish_check(wrong_result)
            self._request_results()

    def finish_audit(self, cell: CollectedCell, is_forged: bool) -> None:
        """Unless the result `is_forged`, the shard's own check is faulty. The direct path needs no pads."""
        if not is_forged:
            self._faulty_until = self.actions.get_time() + ROLE_PAUSE_S
        if self.cells.get(cell.command.cell_id) is cell:
            cell.finish_audit(is_forged)
        self._check_cells()

    def validate_state(self) -> None:
        """Raise AssertionError if two records disagree. Only tests call it."""
        assert self._has_timer or not self.cells, "open cells have no deadlines"
        assert self.cells_by_collection == {
            collector.collection_id: (cell, prime_index)
            for cell in self.cells.values()
            for prime_index, collector in enumerate(cell.collectors)
        }
        for cell in self.cells.values():
            cell.validate_state()

    # What the cells record and ask.

    def get_time(self) -> float:
        """This clock stops while a check is overdue: a paused or busy shard reads no answer."""
        return min(self.actions.get_time() - self._paused_s, self._check_at)

    def has_role(self, session: CollectingSession) -> bool:
        """Whether the worker of `session` may collect for this shard now."""
        name, now = session.identity.name, self.actions.get_time()
        pauses = self._pauses.peers.get(name), self._pauses.collectors.get(name)
        ends_at = (self._pauses_received_at + remaining_s for _, remaining_s in filter(None, pauses))
        return now >= max((self._faulty_until, *ends_at))

    def find_collector(self, worker_key: str) -> tuple[CollectingSession, int] | None:
        """Return the session and the peer index of an active worker that has a peer port and the role."""
        session = self._sessions.get(worker_key)
        entry = self.directory.get_entry(session) if session else None
        return (
            (session, entry.peer_index)
            if session and entry and entry.address and self.has_role(session)
            else None
        )

    def record_push(self, collector: CollectorRecord, author: AuthorRecord, has_arrived: bool) -> None:
        keys = self._failed_pushes[collector.session.key]
        (keys.discard if has_arrived else keys.add)(author.session.key)

    def forget_pushes(self, collector_key: str) -> None:
        self._failed_pushes.pop(collector_key, None)

    def is_collector_unreachable(self, collector: CollectorRecord) -> bool:
        """Whether the pushes of more connected authors have failed than the malicious ones could feign."""
        keys = self._failed_pushes[collector.session.key]
        keys -= {key for key in keys if key not in self._sessions}
        return has_honest_majority(count_names(keys), self.timing.malicious_count)

    def _request_results(self) -> None:
        """A collector under audit gets no further request, which it or one of its authors would spoil too."""
        cells = self.cells.values()
        audited = {collector.session for cell in cells for collector in cell.audited_collectors}
        ready = [c for c in cells if c.is_ready and audited.isdisjoint(item.session for item in c.collectors)]
        for cell in sorted(ready, key=lambda cell: (cell.command.size_class, cell.command.cell_id)):
            sizes = [
                other.result_bytes
                for other in cells
                if other.phase not in (Phase.GATHERING, Phase.DONE)
                and other.command.size_class <= cell.command.size_class
            ]
            if len(sizes) < _WINDOW_CELL_COUNT or sum(sizes) < _WINDOW_BYTES or not cell.collectors:
                cell.request_results()

    def _schedule_check(self) -> None:
        self.timing.malicious_count = count_malicious_workers(count_names(self._sessions))
        self._paused_s = self.actions.get_time() - self.get_time()
        self._has_timer, self._check_at = True, self.get_time() + _CHECK_INTERVAL_S
        self.actions.call_later(_CHECK_INTERVAL_S, self._run_timer)

    def _run_timer(self) -> None:
        self._has_timer = False
        self._check_cells()
        if self.cells:
            self._schedule_check()

    def _check_cells(self) -> None:
        self.transfers_s.clear()
        for cell in self.cells.values():
            for collector in cell.collectors:
                self.transfers_s[collector.session] += cell.pending_transfer_s
        for cell_id, cell in self.cells.items():
            cell.check_deadlines(self.get_time())
            self.receiver.note_backlog(cell_id)
        self._request_results()
