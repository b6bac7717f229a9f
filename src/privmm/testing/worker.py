"""The production worker, wrapped so that it follows a WorkerProfile."""

import asyncio
import contextlib
import logging
import signal
import socket
import threading
import time
import uuid
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec
import numpy as np

from privmm.config import WorkerConfig
from privmm.field.compilation import compile_kernels
from privmm.field.gemm import PackedMatrix
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.primes import MAX_POINT, PRIMES, Bytes, Residues
from privmm.protocol import messages
from privmm.protocol.collecting_messages import Forward
from privmm.protocol.commands import Task
from privmm.protocol.specs import ShareSpec, WorkerStatus
from privmm.runtime import configure_logging, run_service, run_until_stopped, wait_for_event
from privmm.testing.peers import ProfiledNetwork
from privmm.testing.profile import STALL_FACTOR, TraceEvent, WorkerProfile, falsify_status, load_profile
from privmm.testing.throttling import ThrottledConnection, ThrottledLink
from privmm.worker.connector import CoordinatorConnection
from privmm.worker.node import Worker
from privmm.worker.state import WorkerTask

_LATE_HONEST_PIECE_COUNT = 3
_TYPICAL_PRIME_COUNT = 4
_PROTOCOL_BEHAVIORS = ("hoard", "withhold", "refetch")
_LYING_BEHAVIORS = ("random", "single_entry", "late", "replay", "malformed", "coordinated", "staggered")
_POLL_INTERVAL_S = 0.01
_logger = logging.getLogger(__name__)


class ProfiledWorker(Worker):
    network_type = ProfiledNetwork
    peers: ProfiledNetwork

    def __init__(self, config: WorkerConfig, profile: WorkerProfile) -> None:
        super().__init__(config)
        self._downlink, self._uplink = ThrottledLink(), ThrottledLink()
        self.peers.links, self.peers.send_report = (self._downlink, self._uplink), self.send_report
        self._cell_claim: socket.socket | None = None
        self._processor = threading.Lock()
        self._random = np.random.default_rng(self.point)
        self._piece_count = 0
        self._previous_piece: Residues | None = None
        self._wrong_pieces: WeakValueDictionary[int, Bytes] = WeakValueDictionary()
        self._set_profile(profile)

    async def follow_profile(self, path: Path, is_changed: asyncio.Event) -> None:
        """Load `path` whenever `is_changed` is set. Log `profile_applied` once a profile is in effect."""
        stale_control = None
        while True:
            is_applied = stale_control is None or self.connector.control not in (None, stale_control)
            if is_applied:
                stale_control = None
                _logger.info("profile_applied", extra={"profile": self._profile})
            await wait_for_event(is_changed, None if is_applied else _POLL_INTERVAL_S)
            previous = self._profile.behavior
            self._set_profile(load_profile(path))
            if self._profile.behavior != previous:
                self._piece_count, self._cell_claim = 0, None
                if previous in (*_PROTOCOL_BEHAVIORS, "silent") and self.connector.control:
                    stale_control = self.connector.control
                    stale_control.abort()  # The scheduler forgets the commands that were ignored.

    def _set_profile(self, profile: WorkerProfile) -> None:
        self._profile = self.peers.profile = profile
        self._downlink.bytes_per_second = self._uplink.bytes_per_second = profile.link_bytes_per_second

    def create_connection(self, is_control: bool) -> CoordinatorConnection:
        return ThrottledConnection(self, is_control).set_links(self._downlink, self._uplink)

    def measure_speed(self) -> float:
        max_speed = _TYPICAL_PRIME_COUNT * (self._profile.macs_per_second or float("inf"))
        return min(super().measure_speed(), max_speed)

    def get_status(self) -> WorkerStatus:
        status = super().get_status()
        return falsify_status(status, self.point) if self._profile.behavior == "misreport" else status

    def receive_message(
        self,
        connection: CoordinatorConnection,
        message: messages.CoordinatorMessage,
        payload: memoryview | None,
    ) -> None:
        if isinstance(message, Task):
            self._trace_event("grant", time.monotonic())
            self.peers.log_frame("scheduler", message, None)
        if isinstance(message, Forward) and (task := self._state.tasks.get(message.cell_id)):
            self._trace_lie(task.piece)
        match self._profile.behavior, message:
            case (
                ("hoard" | "withhold" | "refetch", messages.Grant() | Forward())
                | ("hoard" | "refetch", Task())
                | ("silent", Forward())
            ):
                pass
            case "withhold", Task(cell_id, _, shard):
                self.send_report(messages.PieceHeld(cell_id))
                if shard and shard in self.connector.shards:
                    self.send_offer(shard, messages.Offer(cell_id, 1e15))
            case _:
                super().receive_message(connection, message, payload)

    def start_computation(self, task: WorkerTask, a: Residues, b: PackedMatrix) -> None:
        if self._profile.behavior == "staggered" and self._cell_claim is None:
            self._cell_claim = _claim_cell(task.command)
        super().start_computation(task, a, b)

    def compute_piece(
        self, a: Residues, b: PackedMatrix, thread_count: int, cancelled: threading.Event
    ) -> Bytes:
        profile = self._profile
        if profile.macs_per_second is None and profile.behavior != "stall":
            packed = super().compute_piece(a, b, thread_count, cancelled)
        else:
            with self._processor:  # An express task shares the throttled processor with the other task.
                started_at = time.monotonic()
                packed = super().compute_piece(a, b, thread_count, cancelled)
                elapsed_s = time.monotonic() - started_at
                duration_s = max(
                    elapsed_s, a[0].size * b.shape[2] / (profile.macs_per_second or float("inf"))
                )
                cancelled.wait(duration_s * (STALL_FACTOR if profile.behavior == "stall" else 1) - elapsed_s)
            self._trace_event("task", started_at)
        if self._profile.behavior not in _LYING_BEHAVIORS:
            return packed
        piece = np.empty((len(a), a.shape[1], b.shape[2]), np.int16)
        unpack_residues(packed, piece.reshape(len(piece), -1))
        answer = self._apply_behavior(piece)
        if not np.array_equal(answer, packed):
            self._wrong_pieces[id(answer)] = answer
        return answer

    def send_piece(self, shard: str, task: Task, piece: Bytes) -> None:
        self._trace_lie(piece)
        if self._profile.behavior != "silent":
            super().send_piece(shard, task, piece)

    def store_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        if self._profile.share_log_directory is not None:
            self._log_tile(Path(self._profile.share_log_directory), spec, tile_index, payload)
        if self._profile.behavior not in ("hoard", "refetch"):
            super().store_tile(spec, tile_index, payload)
        elif self._profile.behavior == "refetch" and tile_index == spec.tile_count - 1:
            self.send_report(messages.ShareLost(spec.sharing_id))

    def _trace_lie(self, piece: object) -> None:
        if id(piece) in self._wrong_pieces:
            self._trace_event("lie", time.monotonic())

    def _trace_event(self, kind: str, started_at: float) -> None:
        if self._profile.trace_directory is not None:
            with Path(self._profile.trace_directory, f"{self.point}.trace").open("ab") as file:
                file.write(msgspec.json.encode(TraceEvent(kind, started_at, time.monotonic())) + b"\n")

    def _apply_behavior(self, piece: Residues) -> Bytes:
        self._piece_count += 1
        previous, self._previous_piece = self._previous_piece, piece
        match self._profile.behavior:
            case "random":
                piece = self._random.integers(-MAX_POINT // 2, MAX_POINT // 2, piece.shape, np.int16)
            case "replay" if previous is not None:
                piece = np.resize(previous[:1] if len(previous) < len(piece) else previous, piece.shape)
            case "single_entry":
                piece = self._change_entry(piece)
            case "coordinated":
                # The same constant at every point is itself a codeword, so decoding alone cannot find it.
                piece = piece.copy()
                piece[0, 0, 0] = (piece[0, 0, 0] + 1 + PRIMES[0] // 2) % PRIMES[0] - PRIMES[0] // 2
            case "late" if self._piece_count > _LATE_HONEST_PIECE_COUNT:
                piece = self._change_entry(piece)
            case "staggered" if self._cell_claim:
                piece = self._change_entry(piece)
        packed = pack_residues(piece.reshape(len(piece), -1))
        if self._profile.behavior == "malformed":
            return np.append(packed, packed[:1]) if self._random.integers(2) else _exceed_range(piece)
        return packed

    def _log_tile(self, directory: Path, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        tile = np.empty(spec.get_tile_shape(tile_index), np.int16)
        unpack_residues(payload, tile.reshape(len(tile), -1))
        directory.mkdir(parents=True, exist_ok=True)
        for prime, values in zip(PRIMES, tile, strict=False):
            path = directory / f"{spec.sharing_id}-{tile_index}-{prime}-{self.point}-{uuid.uuid4().hex}.tmp"
            with path.open("wb") as file:
                np.savez(
                    file,
                    sharing_id=spec.sharing_id,
                    side=spec.side,
                    splits=spec.splits,
                    tile_index=tile_index,
                    prime=prime,
                    point=self.point,
                    values=values if spec.side == "a" else values.T,
                )
            path.replace(path.with_suffix(".npz"))

    def _change_entry(self, piece: Residues) -> Residues:
        changed = piece.copy().reshape(-1)
        index = self._random.integers(changed.size)
        changed[index] += -1 if changed[index] > 0 else 1
        return changed.reshape(piece.shape)


def _claim_cell(task: Task) -> socket.socket | None:
    """Return None if another liar of this machine has the cell. An abstract socket is the lock."""
    claim = socket.socket(socket.AF_UNIX)
    with contextlib.suppress(OSError):
        claim.bind(f"\0{task.a.sharing_id} {task.b.sharing_id}")
        return claim
    claim.close()
    return None


def _exceed_range(piece: Residues) -> Bytes:
    return pack_residues(np.full((len(piece), piece[0].size), 2047, np.int16))


def run_profiled_worker(config: WorkerConfig, profile_path: Path) -> None:
    """Like `run_worker`, with the profile in `profile_path`, which SIGUSR1 reloads."""

    async def serve(stop: asyncio.Event) -> None:
        is_changed = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, is_changed.set)
        worker = ProfiledWorker(config, load_profile(profile_path))
        await run_until_stopped(
            asyncio.Event(), worker.run(stop), worker.follow_profile(profile_path, is_changed)
        )

    configure_logging()
    compile_kernels()
    run_service(serve)
