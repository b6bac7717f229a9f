"""A simulated shard: the production PieceReceiverState and DistributorState, on one modelled processor."""

from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, cast

from privmm.coding.verification import StripeVerifier, get_projection_size
from privmm.coordinator.sessions import WorkerSession
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.peer_roles import ShardRole
from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState
from privmm.planning.cost_model import S_PER_MESSAGE, S_PER_PIECE_BYTE
from privmm.protocol.commands import (
    CancelSegment,
    CloseBlock,
    Message,
    OpenCell,
    SendSegment,
    ShardCommand,
    Task,
)
from privmm.protocol.peer_messages import LeaseRequest, PeerEndpoint
from privmm.protocol.specs import Run, SegmentSpec, ShareSpec, count_task_macs, get_piece_size
from privmm.scheduling.events import Event
from privmm.testing.simulator.clock import TIMER_RESOLUTION_S, Resource
from privmm.testing.simulator.distributor import SimulatedDistributor, SimulatedSession
from privmm.testing.simulator.links import Link
from privmm.testing.simulator.peers import fill_buffer
from privmm.testing.simulator.worker import SimulatedWorker

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

_CACHED_PROJECTION_COUNT = 32
_DIRECTORY_DELAY_S = 0.4
_RIGHT_PIECE, _WRONG_PIECE = b"right", b"wrong"


class _Verifier:
    def check_packed_piece(self, point: int, packed: bytes) -> bool:
        return packed == _RIGHT_PIECE


class SimulatedShard:
    def __init__(self, cluster: "SimulatedCluster", name: str, link: Link, memory_bytes: int) -> None:
        self._cluster, self._clock, self.name, self.link = cluster, cluster.clock, name, link
        self.piece_receiver = PieceReceiverState(self)
        self.processor = Resource(self._clock)
        self.message_s = S_PER_MESSAGE
        self.written_at = 0.0
        """When the processor ends its last write of a tile."""
        self.sessions: dict[str, SimulatedSession] = {}
        self.directory = PeerDirectory()
        self.roles: list[ShardRole] = []
        self.distributor: SimulatedDistributor = SimulatedDistributor(cluster, self, memory_bytes)
        self.roles.append(self.distributor)
        self._is_running = True
        self._block_ids: dict[int, int] = {}
        """By cell ID."""
        self._projections = deque[tuple[str, int]](maxlen=_CACHED_PROJECTION_COUNT)

    def receive_command(self, command: ShardCommand) -> None:
        if not self._is_running:
            return
        match command:
            case OpenCell():
                self._open_cell(command)
            case CloseBlock(block_id):
                for cell_id in [key for key, value in self._block_ids.items() if value == block_id]:
                    self._close_cell(cell_id)
            case SendSegment():
                self.distributor.state.send_segment(command)
            case CancelSegment():
                self.distributor.state.cancel_segment(command)

    def end_epoch(self) -> None:
        for cell_id in list(self._block_ids):
            self._close_cell(cell_id)
        self.distributor.state.cancel_transfers()

    def stop_process(self) -> None:
        self._is_running = False
        self.end_epoch()
        for key in self.sessions:
            self._clock.send_message(self._cluster.workers[key].network.remove_shard, self.name)

    def add_session(self, worker: SimulatedWorker) -> None:
        session = self.sessions[worker.key] = SimulatedSession(self._cluster, self, worker)
        endpoint = PeerEndpoint(worker.network.peer.fingerprint, 1 if worker.profile.has_peer_port else None)
        self.directory.add_session(session, endpoint, worker.key)

    def remove_session(self, key: str) -> None:
        if session := self.sessions.pop(key, None):
            session.is_active = False
            self.distributor.state.remove_session(session)
            self.directory.remove_session(session)
            self.call_later(_DIRECTORY_DELAY_S, self.directory.send_updates)
            for role in self.roles:
                role.remove_session(cast(WorkerSession, session))

    def receive_frame(self, key: str, message: Message, payload: memoryview | None) -> None:
        """Pass a message of a worker's peer role to the shard's side of that path."""
        if not (self._is_running and key in self.sessions):
            return
        session = cast(WorkerSession, self.sessions[key])
        role = next((role for role in self.roles if isinstance(message, role.message_types)), ShardRole())
        if isinstance(message, LeaseRequest):
            self.directory.renew_lease(session)
        elif payload is None:
            role.receive_message(session, message, None)
        elif (buffer := role.begin_payload(session, message, payload.nbytes)) is not None:
            role.receive_message(session, message, fill_buffer(buffer, payload))

    def receive_bytes(self, size_bytes: int) -> float:
        """Return when the link has carried a piece or a collector's result."""
        self._cluster.totals.received_bytes += size_bytes
        self._cluster.byte_counts["pieces"] += size_bytes
        return self.link.receive_bytes(size_bytes)

    def begin_piece(self, key: str, cell_id: int, size_bytes: int) -> float:
        self.piece_receiver.begin_piece(key, key, cell_id, size_bytes)
        return self.receive_bytes(size_bytes)

    def receive_piece(self, key: str, task: Task, is_right: bool) -> None:
        duration_s = self.message_s + get_piece_size(task.a, task.b) * S_PER_PIECE_BYTE / 2
        self._clock.call_at(self.processor.reserve_time(duration_s), self._check_piece, key, task, is_right)

    def fetch_projection(self, a_segment: SegmentSpec, b_id: str) -> None:
        """Fetch side b's projection for the inner range of `a_segment`. No cell waits for it."""
        if (b_id, a_segment.first_tile) not in self._projections:
            self._projections.append((b_id, a_segment.first_tile))
            a, b = map(self._cluster.sharing_sets.get_geometry, (a_segment.sharing_id, b_id))
            size_bytes = get_projection_size(b, range(b.tile_count))
            size_bytes = size_bytes * (a_segment.stop_tile - a_segment.first_tile) // a.tile_count
            self._cluster.copy_bytes(
                "projections", size_bytes, self._clock.random.choice(self._cluster.links), self.link
            )

    # The PieceReceiverState's actions.

    def get_time(self) -> float:
        return self._clock.now

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None:
        self._clock.call_at(self._clock.now + delay_s + TIMER_RESOLUTION_S, callback)

    def send_event(self, message: Message) -> None:
        if self._is_running:
            self._cluster.term.send_event(cast(Event, message))

    def send_grant(self, worker_key: str, cell_id: int) -> bool:
        worker = self._cluster.workers[worker_key]
        self._clock.send_message(worker.state.receive_grant, cell_id)
        return worker.is_connected

    def accept_piece(self, worker_key: str) -> None:
        self._cluster.totals.accepted_piece_count += 1

    def reject_piece(self, run: Run, name: str, size_bytes: int, fault: str) -> None:
        self._cluster.exclude_worker(name)

    def _open_cell(self, command: OpenCell) -> None:
        a, b = (
            self._cluster.sharing_sets.get_geometry(side[0].sharing_id)
            for side in (command.a_segments, command.b_segments)
        )
        size_bytes = get_piece_size(ShareSpec.from_geometry(a), ShareSpec.from_geometry(b))
        cell = CellPieces(command.run, command.size_class, a.code.recovery_threshold, size_bytes)
        cell.set_verifier(cast(StripeVerifier, _Verifier()))
        self._block_ids[command.cell_id] = command.block_id
        self.piece_receiver.open_cell(command.cell_id, cell)

    def _check_piece(self, key: str, task: Task, is_right: bool) -> None:
        cluster, sender = self._cluster, self._cluster.workers[key].identity
        self.piece_receiver.receive_piece(
            task.cell_id, ReceivedPiece(key, sender, _RIGHT_PIECE if is_right else _WRONG_PIECE)
        )
        if (cell := self.piece_receiver.cells.get(task.cell_id)) and cell.is_complete.is_set():
            cluster.used_mac_count += len(cell.accepted) * count_task_macs(task.a, task.b)
            self._close_cell(task.cell_id)
            decode_s = len(cell.accepted) * cell.piece_size_bytes * S_PER_PIECE_BYTE / 2
            self._clock.call_at(
                self.processor.reserve_time(decode_s),
                cluster.term.send_call,
                cluster.finish_cell,
                task.cell_id,
            )

    def _close_cell(self, cell_id: int) -> None:
        del self._block_ids[cell_id]
        self.piece_receiver.close_cell(cell_id)
