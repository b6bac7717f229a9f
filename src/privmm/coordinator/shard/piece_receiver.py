"""Connects a PieceReceiverState to a shard's sessions and event loop."""

import asyncio
import contextlib
import hashlib
import logging
import time
from collections.abc import Callable, Coroutine, Iterator, Sequence

import numpy as np

from privmm.chunks.concurrency import run_computation
from privmm.coding.decoding import WrongResult, finish_interpolation, is_result_forged
from privmm.coding.pads import add_pad
from privmm.coordinator import messages
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.collection import Audit, AuthorRecord, CollectedCell
from privmm.coordinator.shard.operands import LiveOperand, OperandStore, SharingRetiredError
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.peer_roles import ShardRole
from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState
from privmm.coordinator.shard.segments import Segment
from privmm.metadata.records import ExclusionRecord
from privmm.protocol.collecting_messages import CollectingReport
from privmm.protocol.commands import Message, OpenCell
from privmm.protocol.counters import Counters
from privmm.protocol.messages import Grant
from privmm.protocol.specs import Run
from privmm.scheduling import events

_USEFUL_MESSAGE_REFUND_S = 3e-4
"""More than a message costs its worker's budget, which so never limits an honest collector."""
_logger = logging.getLogger(__name__)


class PieceReceiver(ShardRole):
    message_types = CollectingReport.__args__

    def __init__(
        self,
        sessions: SessionTable,
        directory: PeerDirectory,
        operands: OperandStore,
        totals: Counters,
        send_event: Callable[[Message], None],
        send_to_main: Callable[[Message], None],
        report_failure: Callable[[Run, Exception], None],
    ) -> None:
        self._sessions, self._operands, self._totals = sessions, operands, totals
        self._send_event, self._send_to_main = send_event, send_to_main
        self._report_failure = report_failure
        self.state = PieceReceiverState(self, sessions.active, directory)
        self._unrefreshed_operands: dict[int, list[LiveOperand]] = {}
        """By cell ID."""
        self._tasks: set[asyncio.Task[None]] = set()

    @contextlib.contextmanager
    def receive_pieces(self, command: OpenCell, cell: CellPieces, sides: Sequence[Segment]) -> Iterator[None]:
        cell_id, collections = command.cell_id, self.state.collections
        self.state.open_cell(cell_id, cell)
        # A pad rests on AES-256, which stored masks exist to avoid.
        if command.collector_keys and not any(side.operand.sharing_set.chunks for side in sides):
            self._unrefreshed_operands[cell_id] = [side.operand for side in sides]
            a, b = (side.sharing for side in sides)
            collections.open_cell(command, cell, a, b, [side.operand.gate for side in sides])
        try:
            yield
        finally:
            if collected := collections.cells.get(cell_id):
                self._totals.peer_bytes += collected.peer_bytes
            self._unrefreshed_operands.pop(cell_id, None)
            self.state.close_cell(cell_id)

    def begin_piece(self, session: WorkerSession, cell_id: int, size_bytes: int) -> memoryview | None:
        """Return the buffer for a piece, or None to discard it."""
        self._totals.received_bytes += size_bytes
        is_needed = self.state.begin_piece(session.key, session.identity.name, cell_id, size_bytes)
        return np.empty(size_bytes, np.uint8).data if is_needed else None

    def begin_payload(self, session: WorkerSession, message: Message, size_bytes: int) -> memoryview | None:
        self._totals.received_bytes += size_bytes
        is_expected = self.state.collections.is_payload_expected(session, message, size_bytes)
        return np.empty(size_bytes, np.uint8).data if is_expected else None

    def receive_message(self, session: WorkerSession, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, CollectingReport)
        if self.state.collections.receive_message(session, message, payload):
            session.add_cost(-_USEFUL_MESSAGE_REFUND_S)

    def remove_session(self, session: WorkerSession) -> None:
        self.state.remove_worker(session.key, session.identity.name)

    # The PieceReceiverState's actions.

    def get_wall_time(self) -> float:
        return time.time()

    def is_excluded(self, name: str) -> bool:
        return self._sessions.is_excluded(name)

    def refresh_holders(self, cell: CollectedCell) -> None:
        for operand in self._unrefreshed_operands.pop(cell.command.cell_id, ()):
            self._start_task(cell, self._operands.add_holders(operand, []))

    def start_check(self, cell: CollectedCell) -> None:
        verifier, pad_keys, pieces = cell.pieces.verifier, cell.list_pad_keys(), cell.used_pieces
        results = [collector.results for collector in cell.collectors]
        assert verifier

        async def run_check() -> None:
            outcome = await run_computation(
                cell.result_bytes, finish_interpolation, verifier, pad_keys, pieces, results
            )
            cell.pieces.blocks = None if isinstance(outcome, WrongResult) else outcome
            self.state.collections.finish_check(cell, outcome if isinstance(outcome, WrongResult) else None)

        self._start_task(cell, run_check())

    def start_interpolation(self, cell: CollectedCell, audit: Audit) -> None:
        assert cell.pieces.verifier
        parts = [audit.passed_parts[author] for author in cell.used_authors.values()]
        arguments = (
            cell.pieces.verifier,
            cell.list_pad_keys(),
            cell.used_pieces,
            audit.prime_index,
            audit.result,
            parts,
        )

        async def run_interpolation() -> None:
            if not (is_forged := await run_computation(cell.result_bytes, is_result_forged, *arguments)):
                _logger.error("collection_check_faulty", extra={"run_id": cell.command.run.run_id})
            self.state.collections.finish_audit(cell, is_forged)

        self._start_task(cell, run_interpolation())

    def check_part(
        self, cell: CollectedCell, author: AuthorRecord, prime_index: int, payload: memoryview
    ) -> bool | None:
        if hashlib.sha256(payload).digest() != author.part_hashes[prime_index]:
            return None
        part = add_pad(np.frombuffer(payload, np.uint8), author.pad_key, prime_index, cell.residue_count, -1)
        assert cell.pieces.verifier
        return part is not None and cell.pieces.verifier.check_part(
            author.session.identity.point, prime_index, part
        )

    def get_time(self) -> float:
        return time.monotonic()

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(delay_s, callback)

    def send_event(self, message: Message) -> None:
        if isinstance(message, events.CollectionFailed):
            _logger.info("collectors_replaced", extra={"workers": message.collector_keys})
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

    def _start_task(self, cell: CollectedCell, coroutine: Coroutine[None, None, None]) -> None:
        def finish_task(task: asyncio.Task[None]) -> None:
            self._tasks.discard(task)
            error = None if task.cancelled() else task.exception()
            if isinstance(error, Exception) and not isinstance(error, SharingRetiredError):
                self._report_failure(cell.command.run, error)

        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(finish_task)
