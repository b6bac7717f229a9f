"""A simulated shard. Its processor serves pieces first, and encodes in the time that they leave."""

import functools
import math
from collections import Counter, deque
from typing import TYPE_CHECKING

from privmm.coding.geometry import SharingGeometry
from privmm.coding.verification import get_projection_size
from privmm.planning.cost_model import S_PER_COEFFICIENT, S_PER_MESSAGE, S_PER_PIECE_BYTE, S_PER_SHARE_BYTE
from privmm.protocol.commands import CancelSegment, CloseBlock, OpenCell, SendSegment, ShardCommand, Task
from privmm.protocol.specs import SegmentSpec, ShareSpec, count_task_macs, get_piece_size
from privmm.scheduling.grants import GrantWindow
from privmm.testing.simulator.clock import Resource
from privmm.testing.simulator.links import Link
from privmm.testing.simulator.worker import SimulatedWorker

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

_REPORT_DELAY_S = 0.003
_INPUT_ENTRY_BYTES = 2
_CACHED_PROJECTION_COUNT = 8


class SimulatedShard:
    def __init__(self, cluster: "SimulatedCluster", name: str, link: Link) -> None:
        self._cluster, self._clock, self._name, self.link = cluster, cluster.clock, name, link
        self._projected_ids = deque[str](maxlen=_CACHED_PROJECTION_COUNT)
        self.processor = Resource(self._clock)
        self.encoding_s = 0.0
        self._cells: dict[int, tuple[OpenCell, set[str]]] = {}
        self.grants = GrantWindow()
        self._grants_expire_at = math.inf
        self._waves: dict[SegmentSpec, set[str]] = {}
        self._is_encoding = False
        self._unchecked_counts = Counter[int]()

    def receive_command(self, command: ShardCommand) -> None:
        match command:
            case OpenCell(cell_id):
                self._cells[cell_id] = command, set()
                self._cluster.notify(self._cluster.scheduler.confirm_cell, cell_id, is_timed=True)
            case CloseBlock(block_id):
                for cell_id in [key for key, (cell, _) in self._cells.items() if cell.block_id == block_id]:
                    self._close_cell(cell_id)
            case SendSegment(_, segment, keys):
                self._waves.setdefault(segment, set()).update(keys)
                self._clock.call_at(self._clock.now, self._start_wave)
            case CancelSegment(segment, keys):
                self._waves.get(segment, set()).difference_update(keys)

    def receive_offer(self, worker: SimulatedWorker, task: Task, rate: float) -> None:
        if task.cell_id in self._cells:
            self.grants.add_offer(
                (task.cell_id, worker.key), task.size_class, get_piece_size(task.a, task.b), rate
            )
            self._issue_grants()
            if self.grants.waiting_counts[task.cell_id] == 1:
                self._report_pieces(task.cell_id, [])

    def receive_piece(self, worker: SimulatedWorker, task: Task, is_right: bool) -> None:
        size_bytes = get_piece_size(task.a, task.b)
        self._cluster.totals.received_bytes += size_bytes
        self._cluster.byte_counts["pieces"] += size_bytes
        checked_at = self.processor.reserve_time(S_PER_MESSAGE + size_bytes * S_PER_PIECE_BYTE / 2)
        self._unchecked_counts[task.cell_id] += 1
        if self._unchecked_counts[task.cell_id] == 1 and checked_at > self._clock.now + _REPORT_DELAY_S:
            self._report_pieces(task.cell_id, [])
        self._clock.call_at(checked_at, self._check_piece, worker, task, is_right)

    def _issue_grants(self) -> None:
        for cell_id, key in self.grants.iterate_grants(self._clock.now):
            if not self._cluster.workers[key].is_connected:
                self.grants.finish_transfer((cell_id, key))
                self._clock.call_at(self._clock.now, self._issue_grants)
            elif task := self._cluster.workers[key].tasks.get(cell_id):
                self._clock.send_message(self._cluster.workers[key].send_piece, task)
            if not self.grants.waiting_counts[cell_id]:
                self._report_pieces(cell_id, [])
        if not self._clock.now < self._grants_expire_at <= self.grants.next_expiry:
            self._grants_expire_at = self.grants.next_expiry
            if self._grants_expire_at < math.inf:
                self._clock.call_at(self._grants_expire_at, self._issue_grants)

    def _report_pieces(self, cell_id: int, keys: list[str]) -> None:
        is_backlogged = self.grants.waiting_counts[cell_id] + self._unchecked_counts[cell_id] > 0
        self._cluster.notify(
            self._cluster.scheduler.record_pieces, cell_id, keys, [], is_backlogged, is_timed=True
        )

    def _check_piece(self, worker: SimulatedWorker, task: Task, is_right: bool) -> None:
        self.grants.finish_transfer((task.cell_id, worker.key))
        self._unchecked_counts[task.cell_id] -= 1
        cluster, cell = self._cluster, self._cluster.scheduler.window.cells.get(task.cell_id)
        if cell and task.cell_id in self._cells and not is_right:
            cluster.exclude_worker(worker.key)
            self._report_pieces(task.cell_id, [])
        elif cell and task.cell_id in self._cells:
            keys = self._cells[task.cell_id][1]
            keys.add(worker.key)
            if len(keys) == 1:
                self._fetch_projections(cell.a.segments)
                self._fetch_projections(cell.b.segments)
            cluster.totals.accepted_piece_count += 1
            self._report_pieces(task.cell_id, [worker.key])
            if len(keys) == cell.recovery_threshold:
                cluster.used_mac_count += len(keys) * count_task_macs(task.a, task.b)
                self._close_cell(task.cell_id)
                decode_s = len(keys) * get_piece_size(task.a, task.b) * S_PER_PIECE_BYTE / 2
                self._clock.call_at(
                    self.processor.reserve_time(decode_s), cluster.notify, cluster.finish_cell, task.cell_id
                )
        self._issue_grants()

    def _fetch_projections(self, segments: list[SegmentSpec]) -> None:
        """They load the links. The wait for them is not modelled."""
        if segments[0].sharing_id not in self._projected_ids:
            self._projected_ids.append(segments[0].sharing_id)
            geometry = self._cluster.get_geometry(segments[0].sharing_id)
            for segment in segments:
                size_bytes = get_projection_size(geometry, range(segment.first_tile, segment.stop_tile))
                self._cluster.copy_bytes(
                    "projections", size_bytes, self._cluster.shards[segment.shard].link, self.link
                )

    def _read_plaintext(self, geometry: SharingGeometry, segment: SegmentSpec) -> None:
        """Each chunk is on two coordinators."""
        start, stop = geometry.get_plaintext_range(range(segment.first_tile, segment.stop_tile))
        remote_fraction = max(0.0, 1 - 2 / len(self._cluster.links))
        size_bytes = int(remote_fraction * _INPUT_ENTRY_BYTES * geometry.width * (stop - start))
        self._cluster.copy_bytes("chunks", size_bytes, self._cluster.get_other_link(self.link), self.link)

    def _close_cell(self, cell_id: int) -> None:
        del self._cells[cell_id]
        self.grants.close_cell(cell_id)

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
