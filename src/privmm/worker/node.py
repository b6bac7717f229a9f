"""The worker process: it runs the scheduler's commands, and decides only the order of its own tasks."""

import asyncio
import contextlib
import functools
import logging
import threading
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import cast

import numpy as np

from privmm.config import WorkerConfig
from privmm.errors import PrivmmError
from privmm.field.compilation import compile_kernels
from privmm.field.gemm import PackedMatrix, multiply, pack_right
from privmm.field.primes import Bytes, Residues, get_packed_size
from privmm.field.tasks import multiply_shares
from privmm.protocol import commands, messages
from privmm.protocol.identity import load_identity
from privmm.protocol.specs import ShareSpec, WorkerStatus, count_task_macs
from privmm.runtime import configure_logging, run_service, run_until_stopped, wait_for_event
from privmm.scheduling.grants import MIN_GRANTED_BYTES
from privmm.worker.budgets import choose_budgets
from privmm.worker.connector import Connector, CoordinatorConnection
from privmm.worker.meters import LinkMeter, RateMeter
from privmm.worker.share_files import ShareFiles
from privmm.worker.share_store import ShareStore

_DRAIN_TIMEOUT_S = 20.0
_PROBE_WEIGHT_S = 1e-5
_SPEED_CHANGE_FACTOR = 2.0
"""A speed that has changed by this factor is reported at once."""
_logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Task:
    command: commands.Task
    cancelled: threading.Event = field(default_factory=threading.Event)
    is_started: bool = False
    piece: Bytes | None = None
    """Set while it awaits a Grant."""


class Worker:
    def __init__(self, config: WorkerConfig) -> None:
        self._loop = asyncio.get_running_loop()
        self._budgets = choose_budgets(config)
        self.point = load_identity(config.credential_directory).point
        self.connector = Connector(config, self.create_connection)
        self._store = ShareStore(
            ShareFiles(config.cache_directory, self.point),
            self._budgets.memory_bytes,
            self._budgets.disk_bytes,
            self.send_report,
            self._start_tasks,
        )
        self._executor = ThreadPoolExecutor(2)
        self._tasks: dict[int, _Task] = {}
        """By cell ID."""
        self._busy_lanes: set[bool] = set()
        """An express task (True) runs beside one other (False)."""
        self._compute_rate = RateMeter()
        self.link = LinkMeter()
        self._reported_status = WorkerStatus(0, 0)
        self._is_draining = self._has_probed_link = False
        self._task_ended, self._is_refused = asyncio.Event(), asyncio.Event()
        self._refusal = ""

    async def run(self, stop: asyncio.Event) -> None:
        self._compute_rate.add_sample(self.measure_speed() * _PROBE_WEIGHT_S, _PROBE_WEIGHT_S)
        self.connector.start()
        await run_until_stopped(stop, self._send_statuses(), self._is_refused.wait())
        _logger.info("draining")
        self._is_draining = True
        self._report_status()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_DRAIN_TIMEOUT_S):
                while self._tasks:
                    await wait_for_event(self._task_ended, None)
        self._cancel_tasks()
        await self.connector.close()
        if self._is_refused.is_set():
            raise PrivmmError(self._refusal)

    # Methods that a test worker overrides.

    def create_connection(self, is_control: bool) -> CoordinatorConnection:
        return CoordinatorConnection(self, is_control)

    def measure_speed(self) -> float:
        """Return the multiply-adds per second of a small product, from which the first job is planned."""
        a, b = np.zeros((4, 96, 512), np.int16), pack_right(np.zeros((4, 512, 256), np.int16))
        duration_s = min(timeit.repeat(lambda: multiply(a, b), number=1, repeat=3))
        return self._budgets.thread_count * a.size * b.shape[2] / duration_s

    def get_status(self) -> WorkerStatus:
        speeds = self._compute_rate.get_rate(), self.link.get_rate()
        budgets = self._budgets
        return WorkerStatus(
            budgets.memory_bytes,
            self._store.cache.disk_bytes,
            budgets.thread_count,
            *speeds,
            self._is_draining,
        )

    def store_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        self._store.add_tile(spec, tile_index, payload)

    def compute_piece(self, a: Residues, b: PackedMatrix, cancelled: threading.Event) -> Bytes:
        """Multiply two shares, off the event loop. The result is discarded once `cancelled` is set."""
        piece = np.empty(len(a) * get_packed_size(a.shape[1] * b.shape[2]), np.uint8)
        multiply_shares([a], b, [piece], self._budgets.thread_count)
        return piece

    def send_piece(self, connection: CoordinatorConnection, task: commands.Task, piece: Bytes) -> None:
        connection.send_payload(messages.Piece(task.cell_id), piece.data)

    def send_report(self, message: commands.Message) -> None:
        if self.connector.control:
            self.connector.control.send_message(message)

    # Events from connections.

    def add_connection(self, connection: CoordinatorConnection) -> None:
        self.connector.add_connection(connection)
        if connection.is_control:
            self._cancel_tasks()
            self._reported_status = self.get_status()
            connection.send_message(messages.Register(self._reported_status, self._store.cache.list_shares()))
        elif not self._has_probed_link:
            self._has_probed_link = True
            connection.send_message(messages.LinkProbe())

    def remove_connection(self, connection: CoordinatorConnection) -> None:
        if connection is self.connector.control:
            self._cancel_tasks()
        self.connector.remove_connection(connection)
        for task in list(self._tasks.values()):
            if task.piece is not None and task.command.shard not in self.connector.shards:
                self._deliver_piece(task, is_granted=False)

    def receive_message(
        self,
        connection: CoordinatorConnection,
        message: messages.CoordinatorMessage,
        payload: memoryview | None,
    ) -> None:
        match message:
            case messages.Tile(spec, tile_index) if payload:
                self.store_tile(spec, tile_index, payload)
            case messages.Grant(cell_id) if cell_id in self._tasks:
                self._deliver_piece(self._tasks[cell_id], is_granted=True)
            case messages.Peers():
                self.connector.update_peers(connection, message)
            case messages.Probe(shard):
                for peer in filter(None, (connection, self.connector.shards.get(shard or ""))):
                    peer.send_message(messages.Heartbeat())
            case messages.Echo(needs_filler):
                filler = messages.ECHO_FILLER
                connection.send_payload(messages.Echo(), filler if needs_filler else filler[:0])
            case messages.LinkProbe():
                self._report_status()
            case messages.Refusal(reason, is_final):
                if reason != self._refusal:
                    _logger.warning("refused", extra={"reason": reason})
                self._refusal = reason
                self._cancel_tasks()
                if is_final:
                    self._is_refused.set()
            case _ if connection is self.connector.control and isinstance(message, commands.WorkerCommand):
                self._run_command(message)

    def _run_command(self, command: commands.WorkerCommand) -> None:
        match command:
            case commands.Task(cell_id) if cell_id not in self._tasks:
                self._tasks[cell_id] = _Task(command)
                self._pin_shares(command, 1)
                self._start_tasks()
            case commands.Cancel(cell_id) if cell_id in self._tasks:
                self._end_task(self._tasks[cell_id])
            case commands.Preload(spec):
                self._store.load_share(spec)
            case commands.Forget(set_ids):
                self._store.forget_sets(set(set_ids))

    def _pin_shares(self, command: commands.Task, count: int) -> None:
        for spec in command.a, command.b:
            self._store.cache.pin_share(spec.sharing_id, count)

    def _start_tasks(self) -> None:
        """Read the shares of all queued tasks, and run the most urgent task that has its own."""
        queued = (task for task in self._tasks.values() if not task.is_started)
        for task in sorted(queued, key=lambda task: (task.command.size_class, task.command.cell_id)):
            a, b = self._store.load_share(task.command.a), self._store.load_share(task.command.b)
            lane = task.command.size_class == 0
            if a is not None and b is not None and lane not in self._busy_lanes:
                task.is_started = True
                self._busy_lanes.add(lane)
                future = self._loop.run_in_executor(
                    self._executor, self._run_task, cast(Residues, a), cast(PackedMatrix, b), task.cancelled
                )
                future.add_done_callback(functools.partial(self._finish_task, task))

    def _run_task(self, a: Residues, b: PackedMatrix, cancelled: threading.Event) -> tuple[Bytes, float]:
        started_at = time.monotonic()
        return self.compute_piece(a, b, cancelled), time.monotonic() - started_at

    def _finish_task(self, task: _Task, future: asyncio.Future[tuple[Bytes, float]]) -> None:
        self._busy_lanes.remove(task.command.size_class == 0)
        self._pin_shares(task.command, -1)
        self._start_tasks()
        if not task.cancelled.is_set():
            task.piece, duration_s = future.result()
            self._deliver_piece(task, is_granted=task.piece.nbytes < MIN_GRANTED_BYTES)
            if task.command.size_class:
                self._compute_rate.add_sample(count_task_macs(task.command.a, task.command.b), duration_s)
            rates = zip(
                (self._compute_rate.get_rate(), self.link.get_rate()),
                (self._reported_status.macs_per_second, self._reported_status.link_bytes_per_second),
                strict=True,
            )
            if any(max(pair) > _SPEED_CHANGE_FACTOR * min(pair) for pair in rates):
                self._report_status()

    def _deliver_piece(self, task: _Task, is_granted: bool) -> None:
        connection, piece = self.connector.shards.get(task.command.shard), task.piece
        if connection is None:
            self.send_report(messages.Release(task.command.cell_id))
            self._end_task(task)
        elif piece is not None and is_granted:
            self.send_piece(connection, task.command, piece)
            self._end_task(task)
        elif piece is not None:
            connection.send_message(
                messages.Offer(task.command.cell_id, self.get_status().link_bytes_per_second)
            )

    def _end_task(self, task: _Task) -> None:
        del self._tasks[task.command.cell_id]
        task.cancelled.set()
        self._task_ended.set()
        if not task.is_started:  # The kernel reads a started task's shares until it returns.
            self._pin_shares(task.command, -1)

    def _cancel_tasks(self) -> None:
        for task in list(self._tasks.values()):
            self._end_task(task)

    def _report_status(self) -> None:
        self._reported_status = self.get_status()
        self.send_report(messages.StatusReport(self._reported_status))

    async def _send_statuses(self) -> None:
        while True:
            # Idle workers report at the same wall time, which costs the scheduler a third of the CPU time.
            idle_delay_s = 0.1 + -(time.time() + 0.1) % messages.IDLE_STATUS_INTERVAL_S
            await asyncio.sleep(messages.STATUS_INTERVAL_S if self._tasks else idle_delay_s)
            self._report_status()


def run_worker(config: WorkerConfig) -> None:
    """Serve until SIGTERM, then finish the assigned tasks and return."""
    configure_logging()
    compile_kernels()
    run_service(lambda stop: Worker(config).run(stop))
