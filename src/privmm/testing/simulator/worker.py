"""A simulated worker."""

import math
from collections import Counter, deque
from typing import TYPE_CHECKING, NamedTuple

from privmm.coding.geometry import get_set_id
from privmm.protocol.commands import Cancel, Forget, Task, WorkerCommand
from privmm.protocol.specs import SegmentSpec, ShareSpec, WorkerStatus, count_task_macs, get_piece_size
from privmm.scheduling.grants import MIN_GRANTED_BYTES
from privmm.scheduling.share_cache import CachedShare, ShareCache
from privmm.testing.profile import STALL_FACTOR, falsify_status
from privmm.testing.simulator.clock import MESSAGE_LATENCY_S, Resource

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

TIMED_BEHAVIORS = ("stall_until_late", "stall_until_overdue")
"""They read the scheduler's state, and answer just before the deadline."""
_HONEST_PIECE_COUNTS = {"late": 3, "replay": 1} | dict.fromkeys(
    ("random", "single_entry", "malformed", "coordinated"), 0
)
_DISK_BYTES_PER_SECOND = 5e8


class SimulatedProfile(NamedTuple):
    macs_per_second: float
    """Of all threads, summed over primes."""
    link_bytes_per_second: float
    behavior: str = "honest"
    thread_count: int = 1
    memory_bytes: int = 5 << 29
    disk_bytes: int = 16 << 30


class SimulatedWorker:
    def __init__(self, cluster: "SimulatedCluster", key: str, profile: SimulatedProfile) -> None:
        self._cluster, self._clock, self.key = cluster, cluster.clock, key
        self.profile, self.is_connected = profile, True
        self.cache = ShareCache(self, profile.memory_bytes, profile.disk_bytes, {})
        self.downlink, self._disk = Resource(self._clock), Resource(self._clock)
        self.tasks: dict[int, Task] = {}
        self._queued: dict[int, Task] = {}
        self._running: Task | None = None
        self._uploads = deque[Task]()
        self._tile_counts = Counter[str]()
        self._piece_count = 0

    def get_status(self) -> WorkerStatus:
        profile = self.profile
        status = WorkerStatus(profile.memory_bytes, self.cache.disk_bytes, profile.thread_count, *profile[:2])
        return falsify_status(status, int(self.key)) if profile.behavior == "misreport" else status

    def set_profile(self, profile: SimulatedProfile) -> None:
        self._piece_count *= profile.behavior == self.profile.behavior
        self.profile = profile
        self._cluster.notify(
            self._cluster.scheduler.update_worker, self.key, self.get_status(), is_timed=True
        )

    def receive_command(self, command: WorkerCommand) -> None:
        match command:
            case Task(cell_id, _, shard) if self.profile.behavior == "withhold":
                self._clock.send_message(self._cluster.shards[shard].receive_offer, self, command, 1e15)
            case Task() if self.profile.behavior not in ("hoard", "refetch", "paused"):
                self.tasks[command.cell_id] = self._queued[command.cell_id] = command
                self._pin_shares(command, 1)
            case Cancel(cell_id) if cell_id in self.tasks:
                task = self.tasks.pop(cell_id)
                if self._queued.pop(cell_id, None):
                    self._pin_shares(task, -1)
                if self._running is task:
                    self._running = None
            case Forget(set_ids):
                for sharing_id in self.cache.list_shares():
                    if get_set_id(sharing_id) in set_ids:
                        self.cache.discard_share(sharing_id)
        self._start_task()

    def receive_segment(self, spec: ShareSpec, segment: SegmentSpec) -> None:
        sharing_id, scheduler = spec.sharing_id, self._cluster.scheduler
        if self.profile.behavior == "refetch":
            self.report_loss(sharing_id)
        if self.profile.behavior in ("hoard", "refetch", "paused"):
            return
        share = self.cache.resident.get(sharing_id) or self.cache.add_share(sharing_id, spec.resident_bytes)
        self._tile_counts[sharing_id] += segment.stop_tile - segment.first_tile
        if self._tile_counts[sharing_id] >= spec.tile_count:
            self._finish_share(share)
            self._cluster.notify(scheduler.add_share, self.key, sharing_id)

    def send_piece(self, task: Task) -> None:
        self._uploads.append(task)
        if len(self._uploads) == 1:
            self._start_upload()

    # Actions of the ShareCache.

    def write_share(self, share: CachedShare) -> None:
        written_at = self._disk.reserve_time(share.size_bytes / _DISK_BYTES_PER_SECOND)
        self._clock.call_at(written_at, self.cache.finish_write, share, True)

    def free_buffer(self, sharing_id: str) -> None:
        self._tile_counts.pop(sharing_id, None)

    def delete_file(self, sharing_id: str) -> None:
        pass

    def report_loss(self, sharing_id: str) -> None:
        self._cluster.notify(self._cluster.scheduler.drop_share, self.key, sharing_id, is_timed=True)

    def _pin_shares(self, task: Task, count: int) -> None:
        for spec in task.a, task.b:
            self.cache.pin_share(spec.sharing_id, count)

    def _finish_share(self, share: CachedShare) -> None:
        share.is_complete, share.is_busy = True, False
        self.cache.write_back()
        self._start_task()

    def _load_share(self, spec: ShareSpec) -> bool:
        """Return whether the share is in memory, and otherwise start to read it if it is on disk."""
        share = self.cache.resident.get(spec.sharing_id)
        if share is None and spec.sharing_id in self.cache.files:
            share = self.cache.add_share(spec.sharing_id, spec.resident_bytes)
            share.is_busy = True
            read_at = self._disk.reserve_time(share.size_bytes / _DISK_BYTES_PER_SECOND)
            self._clock.call_at(read_at, self._finish_share, share)
        return share is not None and share.is_complete

    def _start_task(self) -> None:
        ready = [
            task for task in self._queued.values() if self._load_share(task.a) & self._load_share(task.b)
        ]
        if self._running is None and ready:
            task = self._running = min(ready, key=lambda task: (task.size_class, task.cell_id))
            duration_s = self._clock.add_jitter(
                count_task_macs(task.a, task.b) / self.profile.macs_per_second
            )
            duration_s *= STALL_FACTOR if self.profile.behavior == "stall" else 1
            self._clock.call_at(self._clock.now + duration_s, self._finish_task, task)

    def _finish_task(self, task: Task) -> None:
        if self._running is task:
            self._running = None
            self._pin_shares(self._queued.pop(task.cell_id), -1)
            if self.profile.behavior not in ("silent", "paused"):
                self._offer_piece(task)
            self._start_task()

    def _get_answer_time(self, task: Task) -> float:
        scheduler = self._cluster.scheduler
        cell, worker = scheduler.window.cells.get(task.cell_id), scheduler.fleet.workers.get(self.key)
        if not (self.profile.behavior in TIMED_BEHAVIORS and cell and worker and worker in cell.assignments):
            return -math.inf
        assignment = cell.assignments[worker]
        deadline = scheduler.tasks.get_deadlines(cell, assignment)[
            TIMED_BEHAVIORS.index(self.profile.behavior)
        ]
        upload_s = get_piece_size(task.a, task.b) / self.profile.link_bytes_per_second
        return deadline - 0.05 * (deadline - assignment.assigned_at) - upload_s

    def _offer_piece(self, task: Task) -> None:
        if (wait_s := self._get_answer_time(task) - self._clock.now) > MESSAGE_LATENCY_S:
            # The deadline may move while it waits.
            self._clock.call_at(self._clock.now + wait_s / 4 + MESSAGE_LATENCY_S, self._offer_piece, task)
        elif get_piece_size(task.a, task.b) < MIN_GRANTED_BYTES:
            self.send_piece(task)
        else:
            rate = self.get_status().link_bytes_per_second
            self._clock.send_message(self._cluster.shards[task.shard].receive_offer, self, task, rate)

    def _start_upload(self) -> None:
        while self._uploads and self._uploads[0].cell_id not in self.tasks:
            self._uploads.popleft()
        if self._uploads and self.is_connected:
            task = self._uploads[0]
            self._cluster.shards[task.shard].grants.begin_transfer((task.cell_id, self.key))
            duration_s = get_piece_size(task.a, task.b) / self.profile.link_bytes_per_second
            arrived_at = self._cluster.shards[task.shard].link.receive_bytes(get_piece_size(task.a, task.b))
            self._clock.call_at(
                self._clock.now + self._clock.add_jitter(duration_s), self._finish_upload, arrived_at
            )

    def _finish_upload(self, arrived_at: float) -> None:
        """`arrived_at` is when the coordinator's link has carried the piece."""
        task = self._uploads.popleft()
        self.tasks.pop(task.cell_id, None)
        self._piece_count += 1
        is_right = self._piece_count <= _HONEST_PIECE_COUNTS.get(self.profile.behavior, math.inf)
        if self.is_connected:
            arrived_at = max(arrived_at, self._clock.now) + MESSAGE_LATENCY_S
            self._clock.call_at(
                arrived_at, self._cluster.shards[task.shard].receive_piece, self, task, is_right
            )
        self._start_upload()
