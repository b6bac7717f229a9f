"""Follows the main process's assignments, and reports to it."""

import asyncio
import contextlib
import copy
import logging
import socket
import time
from dataclasses import dataclass, field

from aiohttp import web

from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.server import create_data_application
from privmm.config import CoordinatorConfig
from privmm.coordinator.serving import serve_application
from privmm.coordinator.shard import control
from privmm.coordinator.shard.blocks import BlockRunner, EndToEndCheckError
from privmm.coordinator.shard.distributor import Demand, Distributor
from privmm.coordinator.shard.fleet import Fleet
from privmm.coordinator.shard.segments import SegmentStore, get_sharing, serialize_projection, split_sharing
from privmm.coordinator.shard.sessions import WorkerSession
from privmm.coordinator.telemetry import Telemetry
from privmm.errors import PrivmmError
from privmm.metadata.records import Counters, ResultRecord
from privmm.protocol import messages
from privmm.protocol.identity import create_transport_context
from privmm.protocol.tls_sockets import serve_tls
from privmm.runtime import run_until_stopped, wait_for_event
from privmm.scheduling.specs import SegmentSpec

_REPORT_INTERVAL_S = 0.5
_MIN_REPORT_INTERVAL_S = 0.05
_REPORTED_WORKERS_PER_SECOND = 150
_SHARE_IDLE_S = 1.0
_MAX_UNASSIGNED_RUNS = 64
_logger = logging.getLogger(__name__)


@dataclass
class _Job:
    assignment: control.Assignment
    counters: Counters = field(default_factory=Counters)
    """Traffic since this shard's last stored block."""
    has_reported_counters: bool = False
    """Whether the last telemetry holds some of `counters`."""
    blocks: dict[int, asyncio.Task[None]] = field(default_factory=dict)
    offers: contextlib.ExitStack = field(default_factory=contextlib.ExitStack)


class Shard:
    def __init__(self, config: CoordinatorConfig, index: int) -> None:
        self._config, self._index = config, index
        self._name = control.get_shard_name(config, index)
        self._main = control.ControlConnection(control.MainMessage, self._receive_message)
        self._totals = Counters()
        self._chunks = ChunkReplicator(config)
        self._segments = SegmentStore(self._chunks, self._name, config.shard_memory_bytes)
        self._distributor = Distributor(self._segments, self._totals)
        self._fleet = Fleet(
            self._distributor, self._totals, lambda x: self._main.send_message(control.LiarCaught(x))
        )
        self._runner = BlockRunner(self._fleet, self._segments, self._chunks, config.shard_memory_bytes)
        self._jobs: dict[str, _Job] = {}
        self._unassigned_counters: dict[str, Counters] = {}
        """By run ID: traffic of ended plans that no stored block holds. The run's next plan takes it over."""
        self._revoked_serials: set[str] = set()
        self._has_view = asyncio.Event()

    async def run(self, control_socket: socket.socket) -> None:
        """Serve until the main process closes `control_socket`."""
        loop = asyncio.get_running_loop()
        await loop.create_unix_connection(lambda: self._main, sock=control_socket)
        await self._has_view.wait()  # No peer is admitted before exclusions and revocations are known.
        config = self._config
        application = create_data_application(
            config, self._chunks, lambda serial: serial in self._revoked_serials
        )
        application.router.add_get(
            r"/internal/projections/{sharing_id}/{first:\d+}/{stop:\d+}", self._send_projection
        )
        worker_server = serve_tls(
            lambda: WorkerSession(self._fleet),
            config.bind_host,
            config.endpoint.get_worker_port(self._index),
            create_transport_context(config.credential_directory),
        )
        data_server = serve_application(application, config, config.endpoint.get_data_port(self._index))
        async with worker_server, data_server:
            await run_until_stopped(
                self._main.closed, self._fleet.run(), self._distributor.run(), self._run_reports()
            )

    def _receive_message(self, message: control.MainMessage) -> None:
        match message:
            case control.ClusterView():
                self._revoked_serials = message.revoked_serials
                self._chunks.set_coordinators(message.coordinators)
                self._fleet.set_view(message)
                self._segments.shard_urls = {
                    control.get_shard_name(record, index): (
                        f"https://{record.endpoint.host}:{record.endpoint.get_data_port(index)}"
                    )
                    for record in message.coordinators
                    for index in range(record.shard_count)
                }
                self._has_view.set()
            case control.Assignment():
                self._apply_assignment(message)
            case control.Unassignment(assignment_id) if assignment_id in self._jobs:
                job = self._jobs.pop(assignment_id)
                job.offers.close()
                for task in job.blocks.values():
                    task.cancel()
                if job.counters != Counters():
                    self._unassigned_counters[job.assignment.run_id] = job.counters
                if len(self._unassigned_counters) > _MAX_UNASSIGNED_RUNS:
                    del self._unassigned_counters[next(iter(self._unassigned_counters))]
            case control.SharingSetDeleted(set_id):
                self._segments.forget_set(set_id)
                if self._index == 0:
                    self._fleet.broadcast(messages.Forget(set_id), is_urgent=False)

    def _apply_assignment(self, assignment: control.Assignment) -> None:
        counters = self._unassigned_counters.pop(assignment.run_id, Counters())
        job = self._jobs.setdefault(assignment.id, _Job(assignment, counters, counters != Counters()))
        job.assignment, plan, partition = assignment, assignment.plan, assignment.plan.layout.b
        holder_count = len(self._fleet.sessions) if plan.prefetch_b else plan.layout.code.recovery_threshold
        demand = Demand((plan.priority, -1), plan.is_express, holder_count, job.counters)
        with job.offers:  # The old offers end after the new ones begin.
            job.offers = contextlib.ExitStack()
            for index in range(partition.sharing_count):
                sharing = get_sharing(assignment.b, *divmod(index, partition.part_count))
                for owner, segment in split_sharing(assignment.b, sharing, assignment.segment_owners):
                    if owner == self._name:
                        job.offers.enter_context(self._fleet.offer_segment(segment, demand))
        for index in job.blocks.keys() - set(assignment.block_indexes):
            job.blocks.pop(index).cancel()
        for index in assignment.block_indexes:
            if index not in job.blocks:
                job.blocks[index] = asyncio.create_task(self._run_block(job, index))

    async def _run_block(self, job: _Job, index: int) -> None:
        assignment = job.assignment
        try:
            chunks = await self._runner.run_block(lambda: job.assignment, index, job.counters)
        except Exception as error:
            _logger.exception("block_failed", extra={"job_id": assignment.job_id, "block_index": index})
            cause = str(error) if isinstance(error, PrivmmError) else f"a shard raised {type(error).__name__}"
            rejected_count = error.rejected_piece_count if isinstance(error, EndToEndCheckError) else 0
            self._main.send_message(control.PlanFailed(assignment.id, cause, rejected_count))
            return
        rows, columns = assignment.plan.layout.get_block_region(index)
        counters = copy.copy(job.counters)
        for name in counters.__struct_fields__:
            setattr(job.counters, name, 0)
        if job.has_reported_counters:  # The job's status would count them twice.
            self._send_telemetry()
        result = ResultRecord(
            run_id=assignment.run_id, rows=rows, columns=columns, chunks=tuple(chunks), counters=counters
        )
        self._main.send_message(control.BlockStored(assignment.id, result))

    async def _send_projection(self, request: web.Request) -> web.Response:
        path = request.match_info
        segment = self._distributor.get_segment(
            SegmentSpec(path["sharing_id"], int(path["first"]), int(path["stop"]))
        )
        if segment is None:
            raise web.HTTPNotFound
        return web.Response(body=serialize_projection(await self._segments.project_segment(segment)))

    def _send_telemetry(self, has_workers: bool = False) -> None:
        telemetry = Telemetry(
            {name: session.report for name, session in self._fleet.sessions.items()} if has_workers else {},
            self._totals,
            self._unassigned_counters | {job.assignment.run_id: job.counters for job in self._jobs.values()},
            len(self._fleet.stripes),
        )
        self._main.send_message(control.TelemetryReport(telemetry, has_workers))
        for job in self._jobs.values():
            job.has_reported_counters = job.counters != Counters()

    async def _run_reports(self) -> None:
        sessions, workers_due_at = dict[str, WorkerSession](), 0.0
        while True:
            has_workers = time.monotonic() >= workers_due_at or sessions != self._fleet.sessions
            if has_workers:
                sessions = dict(self._fleet.sessions)
                workers_due_at = time.monotonic() + len(sessions) / _REPORTED_WORKERS_PER_SECOND
            self._send_telemetry(has_workers)
            self._report_stalls()
            await asyncio.sleep(_MIN_REPORT_INTERVAL_S)
            await wait_for_event(self._fleet.changed, _REPORT_INTERVAL_S)

    def _report_stalls(self) -> None:
        now = time.monotonic()
        if now > self._distributor.sent_at + _SHARE_IDLE_S:
            for stripe_id, assignment in self._runner.stripe_assignments.items():
                if piece_count := self._fleet.scheduler.count_stalled_pieces(stripe_id, now):
                    self._main.send_message(control.PlanStalled(assignment.id, piece_count))
