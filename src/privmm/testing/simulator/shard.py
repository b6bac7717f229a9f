"""A simulated shard: the production PieceReceiverState, and a model of the encoding and sending of shares.

Its processor serves pieces first, and encodes in the time that they leave.
"""

import functools
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, cast

from privmm.coding.geometry import SharingGeometry
from privmm.coding.verification import StripeVerifier, get_projection_size
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.piece_receiver_state import PieceReceiverState
from privmm.planning.cost_model import S_PER_COEFFICIENT, S_PER_MESSAGE, S_PER_PIECE_BYTE, S_PER_SHARE_BYTE
from privmm.protocol.commands import (
    CancelSegment,
    CloseBlock,
    Message,
    OpenCell,
    SendSegment,
    ShardCommand,
    Task,
)
from privmm.protocol.identity import Identity
from privmm.protocol.specs import Run, SegmentSpec, ShareSpec, count_task_macs, get_piece_size
from privmm.testing.simulator.clock import TIMER_RESOLUTION_S, Resource
from privmm.testing.simulator.links import Link
from privmm.testing.simulator.worker import SimulatedWorker

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

_INPUT_ENTRY_BYTES = 2
_CACHED_PROJECTION_COUNT = 32
_RIGHT_PIECE, _WRONG_PIECE = b"right", b"wrong"


class _Verifier:
    def check_packed_piece(self, point: int, packed: bytes) -> bool:
        return packed == _RIGHT_PIECE


class SimulatedShard:
    def __init__(self, cluster: "SimulatedCluster", name: str, link: Link) -> None:
        self._cluster, self._clock, self._name, self.link = cluster, cluster.clock, name, link
        self.piece_receiver = PieceReceiverState(self)
        self.processor = Resource(self._clock)
        self.encoding_s = 0.0
        self._block_ids: dict[int, int] = {}
        """By cell ID."""
        self._waves: dict[SegmentSpec, set[str]] = {}
        self._is_encoding = False
        self._projections = deque[tuple[str, int]](maxlen=_CACHED_PROJECTION_COUNT)

    def receive_command(self, command: ShardCommand) -> None:
        match command:
            case OpenCell():
                self._open_cell(command)
            case CloseBlock(block_id):
                for cell_id in [key for key, value in self._block_ids.items() if value == block_id]:
                    self._close_cell(cell_id)
            case SendSegment(_, segment, keys):
                self._waves.setdefault(segment, set()).update(
                    self._cluster.add_holders(segment.sharing_id, keys)
                )
                self._clock.call_at(self._clock.now, self._start_wave)
            case CancelSegment(segment, keys):
                self._waves.get(segment, set()).difference_update(keys)

    def begin_piece(self, key: str, cell_id: int, size_bytes: int) -> float:
        """Return when the link has carried the piece."""
        self._cluster.totals.received_bytes += size_bytes
        self._cluster.byte_counts["pieces"] += size_bytes
        self.piece_receiver.begin_piece(key, key, cell_id, size_bytes)
        return self.link.receive_bytes(size_bytes)

    def receive_piece(self, key: str, task: Task, is_right: bool) -> None:
        duration_s = S_PER_MESSAGE + get_piece_size(task.a, task.b) * S_PER_PIECE_BYTE / 2
        self._clock.call_at(self.processor.reserve_time(duration_s), self._check_piece, key, task, is_right)

    def fetch_projection(self, a_segment: SegmentSpec, b_id: str) -> None:
        """Fetch side b's projection for the inner range of `a_segment`. No cell waits for it."""
        if (b_id, a_segment.first_tile) not in self._projections:
            self._projections.append((b_id, a_segment.first_tile))
            a, b = map(self._cluster.get_geometry, (a_segment.sharing_id, b_id))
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
        self._cluster.receive_report(self._name, message)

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
            self._cluster.get_geometry(side[0].sharing_id)
            for side in (command.a_segments, command.b_segments)
        )
        size_bytes = get_piece_size(ShareSpec.from_geometry(a), ShareSpec.from_geometry(b))
        cell = CellPieces(command.run, command.size_class, a.code.recovery_threshold, size_bytes)
        cell.set_verifier(cast(StripeVerifier, _Verifier()))
        self._block_ids[command.cell_id] = command.block_id
        self.piece_receiver.open_cell(command.cell_id, cell)

    def _check_piece(self, key: str, task: Task, is_right: bool) -> None:
        cluster, sender = self._cluster, Identity("worker", key, int(key) + 1, key)
        self.piece_receiver.receive_piece(
            task.cell_id, ReceivedPiece(key, sender, _RIGHT_PIECE if is_right else _WRONG_PIECE)
        )
        if (cell := self.piece_receiver.cells.get(task.cell_id)) and cell.is_complete.is_set():
            cluster.used_mac_count += len(cell.accepted) * count_task_macs(task.a, task.b)
            self._close_cell(task.cell_id)
            decode_s = len(cell.accepted) * cell.piece_size_bytes * S_PER_PIECE_BYTE / 2
            self._clock.call_at(
                self.processor.reserve_time(decode_s), cluster.notify, cluster.finish_cell, task.cell_id
            )

    def _read_plaintext(self, geometry: SharingGeometry, segment: SegmentSpec) -> None:
        """Each chunk is on two coordinators."""
        start, stop = geometry.get_plaintext_range(range(segment.first_tile, segment.stop_tile))
        remote_fraction = max(0.0, 1 - 2 / len(self._cluster.links))
        size_bytes = int(remote_fraction * _INPUT_ENTRY_BYTES * geometry.width * (stop - start))
        self._cluster.copy_bytes("chunks", size_bytes, self._cluster.get_other_link(self.link), self.link)

    def _close_cell(self, cell_id: int) -> None:
        del self._block_ids[cell_id]
        self.piece_receiver.close_cell(cell_id)

    def _start_wave(self) -> None:
        while self._waves and not self._is_encoding:
            segment = next(iter(self._waves))
            keys, geometry = sorted(self._waves.pop(segment)), self._cluster.get_geometry(segment.sharing_id)
            spec = ShareSpec.from_geometry(geometry)
            size_bytes = spec.packed_bytes * (segment.stop_tile - segment.first_tile) // spec.tile_count
            duration_s = bool(keys) * size_bytes / 1.5 * geometry.coefficient_count * S_PER_COEFFICIENT
            duration_s += len(keys) * (S_PER_MESSAGE + size_bytes * S_PER_SHARE_BYTE)
            self._cluster.totals.sent_bytes += len(keys) * size_bytes
            self._cluster.byte_counts["shares"] += len(keys) * size_bytes
            self.encoding_s += duration_s
            self._cluster.wave_counts[segment] += bool(keys)
            arrivals = [
                (
                    worker,
                    worker.downlink.reserve_time(
                        self._clock.add_jitter(size_bytes / worker.profile.link_bytes_per_second)
                    ),
                )
                for worker in map(self._cluster.workers.__getitem__, keys)
            ]
            self._is_encoding = True
            if keys:
                self._read_plaintext(geometry, segment)
            encoded_at, busy_s = self._clock.now + duration_s, self.processor.busy_s
            self.link.start_transfer(
                len(keys) * size_bytes,
                None,
                functools.partial(self._finish_wave, spec, segment, arrivals, encoded_at, busy_s),
            )

    def _finish_wave(
        self,
        spec: ShareSpec,
        segment: SegmentSpec,
        arrivals: list[tuple[SimulatedWorker, float]],
        encoded_at: float,
        busy_s: float,
    ) -> None:
        """`encoded_at` leaves out the time that pieces have taken since the processor was at `busy_s`."""
        if (delayed_at := encoded_at + self.processor.busy_s - busy_s) > self._clock.now:
            self._clock.call_at(delayed_at, self._finish_wave, spec, segment, arrivals, encoded_at, busy_s)
            return
        for worker, arrived_at in arrivals:
            self._clock.call_at(arrived_at, worker.receive_segment, spec, segment)
        self._is_encoding = False
        self._start_wave()
        if not self._is_encoding:
            self._cluster.notify(self._cluster.scheduler.set_shard_backlog, self._name, 0)
