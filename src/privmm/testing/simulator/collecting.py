"""Runs the production PieceReceiverState, Author and Collector on stand-ins for pieces and kernels."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any, cast

from privmm.coding.decoding import WrongResult
from privmm.coding.geometry import get_set_id
from privmm.coding.verification import StripeVerifier
from privmm.coordinator.sessions import WorkerSession
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.collection import Audit, AuthorRecord, CollectedCell
from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState
from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.field.primes import get_packed_size
from privmm.planning.cost_model import S_PER_PIECE_BYTE
from privmm.planning.memory import get_role_memory_bytes
from privmm.planning.quorums import get_worker_name
from privmm.protocol import collecting_messages as messages
from privmm.protocol.commands import Message, OpenCell, Task
from privmm.protocol.peer_messages import Peer
from privmm.protocol.specs import Run, ShareSpec, count_task_macs, get_piece_size
from privmm.testing.simulator.peers import SimulatedNetwork, SimulatedRole, create_payload
from privmm.worker.peers.author import Author, HashedParts
from privmm.worker.peers.collector import Collector, PartStore

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster
    from privmm.testing.simulator.distributor import SimulatedSession
    from privmm.testing.simulator.shard import SimulatedShard
    from privmm.testing.simulator.worker import SimulatedWorker

RIGHT, WRONG = b"right", b"wrong"
"""The content of a piece, a part or a result. A part's is also its hash."""
_PAD_S_PER_BYTE, _HASH_S_PER_BYTE, _INTERPOLATION_S_PER_BYTE = 2e-10, 6e-10, 5e-10
"""For each byte of a part. journal/collecting.md has the measurements."""


class _Verifier:
    def check_packed_piece(self, point: int, packed: bytes) -> bool:
        return packed == RIGHT


class _PartStore(PartStore):
    def __init__(self, command: messages.OpenCollection, worker: "SimulatedWorker") -> None:
        self._part_bytes, self._worker = get_packed_size(command.residue_count), worker
        self.contents: dict[int, bytes] = {}

    def get_part(self, row: int) -> memoryview:
        return create_payload(self._part_bytes, self.contents.get(row))

    def hash_parts(self, rows: dict[str, int]) -> dict[str, bytes]:
        self._worker.network.thread.reserve_time(len(rows) * self._part_bytes * _HASH_S_PER_BYTE)
        return {name: self.contents[row] for name, row in rows.items()}

    def prepare_results(self, request: messages.Interpolate, rows: list[int]) -> Callable[[slice, int], Any]:
        is_honest = self._worker.profile.behavior != "bad_collector"
        content = RIGHT if is_honest and all(self.contents[row] == RIGHT for row in rows) else WRONG

        def interpolate_range(byte_range: slice, count: int) -> memoryview:
            size_bytes = get_packed_size(count)
            self._worker.network.thread.reserve_time(len(rows) * size_bytes * _INTERPOLATION_S_PER_BYTE)
            return create_payload(len(request.exponents) * size_bytes, content)

        return interpolate_range


class _Collector(Collector):
    def receive_from_peer(self, peer: Peer, message: Message, payload: Any) -> None:
        collection = self.collections[cast(messages.Part, message).collection_id]
        cast(_PartStore, collection.store).contents[collection.rows[peer.name]] = payload.content
        super().receive_from_peer(peer, message, payload)


def add_collecting_roles(network: SimulatedNetwork, worker: "SimulatedWorker") -> None:
    def pad_piece(task: Task, piece: object, pad_key: bytes) -> HashedParts:
        size_bytes, content = get_piece_size(task.a, task.b), RIGHT if worker.count_piece() else WRONG
        network.thread.reserve_time(size_bytes * (2 * _PAD_S_PER_BYTE + _HASH_S_PER_BYTE))
        part = create_payload(size_bytes // task.a.prime_count, content)
        return [] if worker.profile.behavior == "silent" else [(part, content)] * task.a.prime_count

    memory_bytes = get_role_memory_bytes(worker.profile.memory_bytes)
    network.add_role(Author(network, worker.state, pad_piece))
    network.add_role(_Collector(network, memory_bytes, lambda command: _PartStore(command, worker)))


class SimulatedPieceReceiver(SimulatedRole):
    message_types = messages.CollectingReport.__args__

    def __init__(self, cluster: "SimulatedCluster", shard: "SimulatedShard") -> None:
        super().__init__(cluster, shard)
        self.state = PieceReceiverState(self, shard.sessions, shard.directory)
        self._block_ids: dict[int, int] = {}
        """By cell ID."""

    def open_cell(self, command: OpenCell) -> None:
        store, sides = self._cluster.sharing_sets, (command.a_segments, command.b_segments)
        a, b = (store.get_geometry(side[0].sharing_id) for side in sides)
        specs = ShareSpec.from_geometry(a), ShareSpec.from_geometry(b)
        cell = CellPieces(command.run, command.size_class, a.code.recovery_threshold, get_piece_size(*specs))
        cell.set_verifier(cast(StripeVerifier, _Verifier()))
        cell.on_full = cell.on_complete = lambda: self._clock.call_at(
            0, self._decode_cell, command.cell_id, specs
        )
        self._block_ids[command.cell_id] = command.block_id
        self.state.open_cell(command.cell_id, cell)
        if command.collector_keys:
            gates = [PrivacyGate(store.records[side.set_id]) for side in (a, b)]
            self.state.collections.open_cell(command, cell, a, b, gates)

    def close_block(self, block_id: int | None) -> None:
        """None closes all blocks."""
        for cell_id in [key for key, value in self._block_ids.items() if block_id in (value, None)]:
            del self._block_ids[cell_id]
            self.state.close_cell(cell_id)

    def receive_piece(self, key: str, task: Task, is_right: bool) -> None:
        piece = ReceivedPiece(key, self._cluster.workers[key].identity, RIGHT if is_right else WRONG)
        duration_s = self._shard.message_s + get_piece_size(task.a, task.b) * S_PER_PIECE_BYTE / 2
        checked_at = self._shard.processor.reserve_time(duration_s)
        self._clock.call_at(checked_at, self.state.receive_piece, task.cell_id, piece)

    def begin_payload(self, session: WorkerSession, message: Message, size_bytes: int) -> memoryview | None:
        self._shard.processor.reserve_time(size_bytes * S_PER_PIECE_BYTE / 2)
        return create_payload(size_bytes)

    def receive_message(self, session: WorkerSession, message: Any, payload: memoryview | None) -> None:
        if isinstance(message, messages.PartsPushed):
            self._shard.processor.reserve_time(self._shard.message_s)
        self.state.collections.receive_message(session, message, payload)

    def remove_session(self, session: WorkerSession) -> None:
        self.state.remove_worker(session.key, session.identity.name)

    def check_forward(self, session: "SimulatedSession", forward: messages.Forward) -> None:
        command = self.state.collections.cells[forward.cell_id].command
        sharing_ids = command.a_segments[0].sharing_id, command.b_segments[0].sharing_id
        checker = self._cluster.privacy_checker
        checker.check_pad_key(forward.pad_key, sharing_ids, session.identity, self._clock.now)

    def _decode_cell(self, cell_id: int, specs: tuple[ShareSpec, ShareSpec]) -> None:
        if self._block_ids.pop(cell_id, None) is None:
            return
        cluster, cell = self._cluster, self.state.cells[cell_id]
        cluster.used_mac_count += len(cell.accepted) * count_task_macs(*specs)
        size_bytes = len(cell.accepted) * cell.piece_size_bytes
        if (collected := self.state.collections.cells.get(cell_id)) and collected.used_authors:
            size_bytes = collected.result_bytes
        self.state.close_cell(cell_id)
        decoded_at = self._shard.processor.reserve_time(size_bytes * S_PER_PIECE_BYTE / 2)
        self._clock.call_at(decoded_at, cluster.term.send_call, cluster.finish_cell, cell_id)

    # The PieceReceiverState's actions.

    def send_grant(self, worker_key: str, cell_id: int) -> bool:
        worker = self._cluster.workers[get_worker_name(worker_key)]
        self._clock.send_message(worker.state.receive_grant, cell_id)
        return worker.is_connected

    def accept_piece(self, worker_key: str) -> None:
        self._cluster.totals.accepted_piece_count += 1

    def reject_piece(self, run: Run, name: str, size_bytes: int, fault: str) -> None:
        self._cluster.exclude_worker(name)

    def is_excluded(self, name: str) -> bool:
        return name in self._cluster.excluded_keys

    def refresh_holders(self, cell: CollectedCell) -> None:
        for gate, side in zip(cell.gates, (cell.command.a_segments, cell.command.b_segments), strict=True):
            gate.update_holders(self._cluster.sharing_sets.records[get_set_id(side[0].sharing_id)])

    def start_check(self, cell: CollectedCell) -> None:
        wrong_result = None
        for index, collector in enumerate(cell.collectors):
            if wrong_result is None and any(item.content == WRONG for item in collector.results):
                points = [
                    point for point, item in cell.used_authors.items() if item.part_hashes[index] == WRONG
                ]
                wrong_result = WrongResult(index, points[0] if len(points) == 1 else None)
        size_bytes = cell.code.recovery_threshold * cell.pieces.piece_size_bytes
        checked_at = self._shard.processor.reserve_time(
            size_bytes * (_PAD_S_PER_BYTE + _INTERPOLATION_S_PER_BYTE)
        )
        self._clock.call_at(checked_at, self.state.collections.finish_check, cell, wrong_result)

    def start_interpolation(self, cell: CollectedCell, audit: Audit) -> None:
        size_bytes = len(audit.passed_parts) * cell.part_bytes
        done_at = self._shard.processor.reserve_time(
            size_bytes * (2 * _PAD_S_PER_BYTE + 3 * _INTERPOLATION_S_PER_BYTE)
        )
        is_forged = any(item.content == WRONG for item in audit.result)
        self._clock.call_at(done_at, self.state.collections.finish_audit, cell, is_forged)

    def check_part(
        self, cell: CollectedCell, author: AuthorRecord, prime_index: int, payload: Any
    ) -> bool | None:
        self._shard.processor.reserve_time(payload.nbytes * (2 * _PAD_S_PER_BYTE + _HASH_S_PER_BYTE))
        if payload.content == author.part_hashes[prime_index]:
            return bool(payload.content == RIGHT)
        self._cluster.contradicted_names.add(cell.collectors[prime_index].session.identity.name)
        return None
