"""Starts a coordinator's shard processes, restarts any that dies or hangs, and merges their telemetry."""

import asyncio
import contextlib
import logging
import os
import socket
import subprocess
import sys
from collections.abc import Callable

import msgspec

from privmm.config import CoordinatorConfig
from privmm.coordinator.shard import control
from privmm.coordinator.telemetry import Telemetry, WorkerReport
from privmm.errors import PrivmmError
from privmm.metadata.records import Counters

_SILENCE_TIMEOUT_S = 120
_MAX_FAILED_START_COUNT = 3
_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    # glibc keeps freed buffers of every size, which the kernel would otherwise zero and map each time.
    "MALLOC_MMAP_MAX_": "0",
    "MALLOC_TRIM_THRESHOLD_": str(1 << 30),
    "MALLOC_ARENA_MAX": "1",
    "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",  # The heap uses transparent huge pages.
}
_logger = logging.getLogger(__name__)


class ShardPool:
    def __init__(self, config: CoordinatorConfig) -> None:
        self._config = config
        self._connections: dict[int, control.ControlConnection] = {}
        self._reports: dict[int, Telemetry] = {}
        self._merged: Telemetry | None = None
        self._workers: dict[str, WorkerReport] | None = None
        self._is_ready = asyncio.Event()
        self.on_start: Callable[[int], None] = lambda index: None
        self.on_report: Callable[[control.ShardReport], None] = lambda report: None

    async def run(self) -> None:
        await asyncio.gather(*map(self._supervise_shard, range(self._config.shard_count)))

    async def wait_until_ready(self) -> None:
        """Return once every shard has listened on its ports."""
        await self._is_ready.wait()

    def send_message(self, index: int, message: control.MainMessage) -> None:
        if index in self._connections:
            self._connections[index].send_message(message)

    def broadcast(self, message: control.MainMessage) -> None:
        for index in self._connections:
            self.send_message(index, message)

    def get_telemetry(self) -> Telemetry:
        if self._merged is None:
            merged = self._merged = Telemetry(self._merge_workers())
            if len(self._reports) == self._config.shard_count:
                merged.min_shard_worker_count = min(len(report.workers) for report in self._reports.values())
            for report in self._reports.values():
                merged.totals.add(report.totals)
                merged.open_stripe_count += report.open_stripe_count
                for run_id, counters in report.uncommitted.items():
                    merged.uncommitted.setdefault(run_id, Counters()).add(counters)
        return self._merged

    def _merge_workers(self) -> dict[str, WorkerReport]:
        if self._workers is None:
            self._workers = {}
            for report in self._reports.values():
                for name, worker in report.workers.items():
                    if (other := self._workers.get(name)) is not None:
                        # The shard that has had more pieces has the more recent speeds.
                        busier = max(worker, other, key=lambda item: item.accepted_piece_count)
                        piece_count = worker.accepted_piece_count + other.accepted_piece_count
                        worker = msgspec.structs.replace(busier, accepted_piece_count=piece_count)
                    self._workers[name] = worker
        return self._workers

    async def _supervise_shard(self, index: int) -> None:
        failed_start_count = 0
        while failed_start_count < _MAX_FAILED_START_COUNT:
            exit_code = await self._run_shard(index)
            _logger.error("shard_exited", extra={"shard_index": index, "exit_code": exit_code})
            has_started = self._reports.pop(index, None) is not None
            failed_start_count = 0 if has_started or exit_code < 0 else failed_start_count + 1
            self._merged = self._workers = None
        raise PrivmmError(f"shard {index} failed to start {failed_start_count} times; the log has its error")

    async def _run_shard(self, index: int) -> int:
        silent_s = 0

        def receive_report(report: control.ShardReport) -> None:
            nonlocal silent_s
            silent_s = 0
            if isinstance(report, control.TelemetryReport):
                if report.has_workers:
                    self._workers = None
                elif index in self._reports:
                    report.telemetry.workers = self._reports[index].workers
                self._reports[index], self._merged = report.telemetry, None
                if len(self._reports) == self._config.shard_count:
                    self._is_ready.set()
            self.on_report(report)

        main_socket, shard_socket = socket.socketpair()
        with shard_socket:
            config_json = msgspec.json.encode(self._config, enc_hook=str).decode()
            process = subprocess.Popen(
                [
                    sys.executable,
                    "-m",
                    "privmm.coordinator.shard",
                    str(index),
                    str(shard_socket.fileno()),
                    config_json,
                ],
                pass_fds=[shard_socket.fileno()],
                stdin=subprocess.DEVNULL,
                env=os.environ | _ENVIRONMENT,
            )
        try:
            _, connection = await asyncio.get_running_loop().create_unix_connection(
                lambda: control.ControlConnection(control.ShardReport, receive_report), sock=main_socket
            )
            self._connections[index] = connection
            self.on_start(index)
            # Counted in waits rather than by the clock, so that a pause of the whole node is not silence.
            while not connection.closed.is_set() and silent_s < _SILENCE_TIMEOUT_S:
                silent_s += 1
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(connection.closed.wait(), 1)
            with contextlib.suppress(subprocess.TimeoutExpired):
                await asyncio.to_thread(process.wait, 1)
        finally:
            self._connections.pop(index, None)
            process.kill()
            process.wait()
        return process.returncode
