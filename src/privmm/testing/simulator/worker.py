"""A simulated worker: the production WorkerState and ShareCache, on a modelled processor, disk and link."""

import math
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, NamedTuple

from privmm.coordinator.messages import get_holder_id
from privmm.planning.cost_model import WORKER_CPU_S_PER_BYTE
from privmm.protocol import messages
from privmm.protocol.commands import Message, Task, WorkerCommand
from privmm.protocol.identity import Identity
from privmm.protocol.specs import ShareSpec, WorkerStatus, count_task_macs, get_piece_size
from privmm.scheduling.events import Event, WorkerJoined, WorkerReported
from privmm.testing.profile import STALL_FACTOR, falsify_status
from privmm.testing.simulator.clock import MESSAGE_LATENCY_S, Resource
from privmm.testing.simulator.collecting import WRONG, add_collecting_roles
from privmm.testing.simulator.peers import SimulatedNetwork
from privmm.worker.share_cache import CachedShare, ShareCache
from privmm.worker.state import WorkerState, WorkerTask

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

TIMED_BEHAVIORS = ("stall_until_late", "stall_until_overdue")
"""They read the scheduler's state, and answer just before the deadline."""
EVASIVE_BEHAVIORS = ("paused", "release", "release_when_late", "reconnect", "misreport_memory")
"""They deliver nothing and send no wrong piece. docs/scheduling.md describes each."""
_RECONNECT_DELAY_S = 0.05
_HONEST_PIECE_COUNTS = {"late": 3, "replay": 1} | dict.fromkeys(
    ("random", "single_entry", "malformed", "coordinated"), 0
)
_DEAF_BEHAVIORS = ("hoard", "refetch", "paused", "reconnect")
"""They take no task, and keep no tile."""
_DISK_BYTES_PER_SECOND, _UNPACKED_BYTES_PER_SECOND = 5e8, 3e9


class SimulatedProfile(NamedTuple):
    macs_per_second: float
    """Of all threads, summed over primes."""
    link_bytes_per_second: float
    behavior: str = "honest"
    thread_count: int = 1
    memory_bytes: int = 5 << 29
    disk_bytes: int = 16 << 30
    cpu_s_per_byte: float = WORKER_CPU_S_PER_BYTE
    """Of one thread, for each byte of a tile or a piece."""
    has_peer_port: bool = True
    reported_bytes_per_second: float | None = None
    """What its LinkMeter reads, if that is not `transfer_bytes_per_second`."""

    @property
    def transfer_bytes_per_second(self) -> float:
        """One thread handles all bytes, so it limits a faster link."""
        return self.link_bytes_per_second / max(1.0, self.link_bytes_per_second * self.cpu_s_per_byte)


class SimulatedWorker:
    def __init__(self, cluster: "SimulatedCluster", key: str, profile: SimulatedProfile) -> None:
        self._cluster, self._clock, self.key = cluster, cluster.clock, key
        self.identity = Identity("worker", key, int(key) + 1, key)
        self.holder_id = get_holder_id(key, self.identity.point, self.identity.serial)
        self.profile, self.is_connected = profile, True
        self.ignores_grants = False
        """If so, only TCP limits its part of a shared link: one piece at a time."""
        self.network = SimulatedNetwork(cluster, self)
        self.cache = ShareCache(
            self,
            profile.memory_bytes,
            profile.disk_bytes,
            {},
            lambda message: self.send_report(message),
            lambda: self.state.start_tasks(),
        )
        self.state: WorkerState = WorkerState(self, self.cache, cluster.shards, profile.thread_count)
        add_collecting_roles(self.network, self)
        self.state.record_speed_probe(profile.macs_per_second)
        self._downlink, self._uplink = Resource(self._clock), Resource(self._clock)
        self._disk, self._prefetcher, self._unpacker = (Resource(self._clock) for _ in range(3))
        self._prefetched_at: dict[str, float] = {}
        self._traffic_s = 0.0
        """The time that bytes and peer roles have taken of the whole processor. They preempt a task."""
        self.lost_share_count = 0
        self._unsent_events = deque[Event]()
        self._uploads = deque[tuple[str, Task, object]]()
        self._piece_count, self._reported_at, self._reconnect_at = 0, 0.0, 0.0

    def set_profile(self, profile: SimulatedProfile) -> None:
        self._piece_count *= profile.behavior == self.profile.behavior
        self.profile = profile
        self.state.report_status()

    def receive_command(self, command: WorkerCommand) -> None:
        if isinstance(command, Task) and self.profile.behavior == "withhold":
            self.send_report(messages.PieceHeld(command.cell_id))
            if command.shard:
                self.send_offer(command.shard, messages.Offer(command.cell_id, 1e15))
        elif isinstance(command, Task) and self.profile.behavior.startswith("release"):
            self._release_task(command.cell_id)
        elif not (isinstance(command, Task) and self.profile.behavior in _DEAF_BEHAVIORS):
            self.state.receive_command(command)

    def count_piece(self) -> bool:
        """Return whether the piece that leaves now is right."""
        if self.profile.behavior == "staggered":  # It lies from the exclusion of the last such worker on.
            if not (self._cluster.liar and self._cluster.liar.is_connected):
                self._cluster.liar = self
            return self._cluster.liar is not self
        self._piece_count += 1
        return self._piece_count <= _HONEST_PIECE_COUNTS.get(self.profile.behavior, math.inf)

    def download_bytes(self, size_bytes: int) -> float:
        """Queue bytes on the downlink, and return when the last arrives."""
        return self._downlink.reserve_time(self._draw_transfer_time(size_bytes))

    def upload_bytes(self, size_bytes: int) -> float:
        """Queue bytes on the uplink, and return when the last leaves."""
        self.charge_traffic(size_bytes)
        return self._uplink.reserve_time(self._draw_transfer_time(size_bytes))

    def charge_traffic(self, size_bytes: int) -> None:
        self.preempt_tasks(size_bytes * self.profile.cpu_s_per_byte)

    def preempt_tasks(self, cpu_s: float) -> None:
        self._traffic_s += cpu_s / self.profile.thread_count

    def receive_tile(self, tile: messages.Tile, size_bytes: int) -> None:
        self.charge_traffic(size_bytes)
        spec, tiles = tile.share, range(tile.tile_index, tile.tile_index + 1)
        if self.profile.behavior == "refetch":
            self.send_report(messages.ShareLost(spec.sharing_id))
        if self.profile.behavior == "reconnect" and self._clock.now >= self._reconnect_at:
            self._reconnect_at = self._clock.now + _RECONNECT_DELAY_S
            self._clock.call_at(
                self._reconnect_at, self.send_report, messages.Register(self.get_status(), [])
            )
        if self.profile.behavior not in _DEAF_BEHAVIORS and (share := self.cache.begin_tiles(spec, tiles)):
            self.cache.finish_tiles(share, tiles)

    # The ShareCache's storage.

    def allocate_buffer(self, spec: ShareSpec) -> None:
        pass

    def write_share(self, share: CachedShare) -> None:
        self._clock.call_at(self._reserve_disk(share.spec), self.cache.finish_write, share, True)

    def read_share(self, share: CachedShare) -> None:
        read_at = self._prefetched_at.pop(share.id, None) or self._reserve_disk(share.spec)
        unpacked_at = self._unpacker.reserve_time(share.spec.resident_bytes / _UNPACKED_BYTES_PER_SECOND)
        self._clock.call_at(max(read_at, unpacked_at), self.cache.finish_read, share, True)

    def prefetch_file(self, spec: ShareSpec) -> None:
        """It does not delay other requests, which the kernel interleaves. So it gets half of the rate."""
        duration_s = 2 * spec.resident_bytes / _DISK_BYTES_PER_SECOND
        self._prefetched_at[spec.sharing_id] = self._prefetcher.reserve_time(duration_s)

    def delete_file(self, sharing_id: str) -> None:
        pass

    # The WorkerState's actions.

    def get_status(self) -> WorkerStatus:
        profile = self.profile
        link_rate = profile.reported_bytes_per_second or profile.transfer_bytes_per_second
        speeds = self.state.compute_rate.get_rate(), link_rate
        if profile.behavior == "misreport_memory":
            return WorkerStatus(64, 0, profile.thread_count, *speeds)
        status = WorkerStatus(
            profile.memory_bytes,
            self.cache.disk_bytes,
            profile.thread_count,
            *speeds,
            cpu_s_per_byte=profile.cpu_s_per_byte,
            has_peer_port=profile.has_peer_port,
        )
        return falsify_status(status, int(self.key)) if profile.behavior == "misreport" else status

    def start_computation(self, task: WorkerTask, a: None, b: None) -> None:
        duration_s = count_task_macs(task.command.a, task.command.b) / self.profile.macs_per_second
        duration_s *= self.state.thread_count / task.thread_count
        duration_s = self._clock.add_jitter(
            duration_s * (STALL_FACTOR if self.profile.behavior == "stall" else 1)
        )
        now = self._clock.now
        self._clock.call_at(now + duration_s, self._finish_computation, task, now, self._traffic_s)

    def cancel_computation(self, task: WorkerTask) -> None:
        """The kernel cannot be interrupted."""

    def send_report(self, message: Message, is_urgent: bool = True) -> None:
        """A report that is not urgent leaves with the next urgent one."""
        event: Event = WorkerReported(self.key, message)
        self.lost_share_count += isinstance(message, messages.ShareLost)
        if isinstance(message, messages.Register):
            point, round_trip_s = self.identity.point, self._clock.round_trip_s
            event = WorkerJoined(self.key, message.status, message.sharing_ids, point, round_trip_s)
        self._unsent_events.append(event)
        while is_urgent and self.is_connected and self._unsent_events:
            self._cluster.term.send_event(self._unsent_events.popleft())

    def send_offer(self, shard: str, offer: messages.Offer) -> None:
        if self._is_answer_due(offer.cell_id, self.send_offer, shard, offer):
            self._clock.send_message(self._cluster.shards[shard].receive_offer, self.key, offer)

    def send_piece(self, shard: str, task: Task, piece: object) -> None:
        is_granted = task.is_collected or get_piece_size(task.a, task.b) >= messages.MIN_GRANTED_BYTES
        if self.profile.behavior != "silent" and (
            is_granted or self._is_answer_due(task.cell_id, self.send_piece, shard, task, piece)
        ):
            self._uploads.append((shard, task, piece))
            if len(self._uploads) == 1:
                self._start_upload()

    def _release_task(self, cell_id: int) -> None:
        if self._is_answer_due(cell_id, self._release_task, cell_id):
            self.send_report(messages.Release(cell_id))

    def _reserve_disk(self, spec: ShareSpec) -> float:
        return self._disk.reserve_time(spec.resident_bytes / _DISK_BYTES_PER_SECOND)

    def _draw_transfer_time(self, size_bytes: int) -> float:
        return self._clock.add_jitter(size_bytes / self.profile.transfer_bytes_per_second)

    def _finish_computation(self, task: WorkerTask, started_at: float, counted_traffic_s: float) -> None:
        """The task's duration so far includes `_traffic_s` up to `counted_traffic_s`."""
        now = self._clock.now
        if delay_s := self._traffic_s - counted_traffic_s:
            self._clock.call_at(now + delay_s, self._finish_computation, task, started_at, self._traffic_s)
        elif self.profile.behavior != "paused":
            self.state.finish_computation(task, b"", now - started_at)
            if self._clock.now > self._reported_at + messages.STATUS_INTERVAL_S:
                self._reported_at = self._clock.now
                self.state.report_status()

    def _is_answer_due(self, cell_id: int, retry: Callable[..., None], *arguments: object) -> bool:
        """Return False, and call `retry` later, while a timed behavior can still delay its answer."""
        if self.profile.behavior not in (*TIMED_BEHAVIORS, "release_when_late"):
            return True
        scheduler = self._cluster.scheduler
        cell, worker = scheduler.window.cells.get(cell_id), scheduler.fleet.workers.get(self.key)
        if not (cell and worker and worker in cell.assignments):
            return False
        assignment = cell.assignments[worker]
        late_at, overdue_at = scheduler.deadlines.get_deadlines(cell, assignment)
        deadline = overdue_at if self.profile.behavior == "stall_until_overdue" else late_at
        upload_s = get_piece_size(cell.task.a, cell.task.b) / self.profile.transfer_bytes_per_second
        wait_s = deadline - 0.05 * (deadline - assignment.assigned_at) - upload_s - self._clock.now
        if wait_s > MESSAGE_LATENCY_S:  # The deadline may move while it waits.
            self._clock.call_at(self._clock.now + wait_s / 4 + MESSAGE_LATENCY_S, retry, *arguments)
        return wait_s <= MESSAGE_LATENCY_S

    def _start_upload(self) -> None:
        if self._uploads and self.is_connected:
            shard, task, _ = self._uploads[0]
            size_bytes = get_piece_size(task.a, task.b)
            carried_at = self._cluster.shards[shard].begin_piece(self.key, task.cell_id, size_bytes)
            sent_at = max(self.upload_bytes(size_bytes), carried_at if self.ignores_grants else 0.0)
            self._clock.call_at(sent_at, self._finish_upload, carried_at)

    def _finish_upload(self, carried_at: float) -> None:
        """`carried_at` is when the coordinator's link has carried the piece."""
        shard, task, piece = self._uploads.popleft()
        is_right = self.count_piece() and piece != WRONG
        if self.is_connected:
            arrived_at = max(carried_at, self._clock.now) + MESSAGE_LATENCY_S
            self._clock.call_at(
                arrived_at, self._cluster.shards[shard].piece_receiver.receive_piece, self.key, task, is_right
            )
        self._start_upload()
