"""Keeps this coordinator's children in step with the metadata store, and records what they report."""

import asyncio
import contextlib
import functools
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable

from privmm.chunks.store import IDENTITY_VARIABLE
from privmm.coordinator import messages
from privmm.coordinator.context import Context
from privmm.coordinator.control.access.access_replicas import AccessReplicator
from privmm.coordinator.control.access.deferred_revocations import store_deferred_revocations
from privmm.coordinator.control.access.exclusions import exclude_worker
from privmm.coordinator.control.access.worker_keys import (
    get_issue_cutoffs,
    get_point,
    get_points,
    list_undated_revocations,
)
from privmm.coordinator.control.children import Child
from privmm.coordinator.control.jobs import job_records
from privmm.coordinator.control.jobs.dispatcher import Dispatcher
from privmm.coordinator.control.jobs.holders import add_holders
from privmm.coordinator.control.jobs.mask_keys import decrypt_mask_keys
from privmm.coordinator.control.jobs.mask_writer import delete_set_if_masks_lost
from privmm.coordinator.control.jobs.streams import Streams
from privmm.coordinator.control.membership.api_probe import ApiProbe
from privmm.coordinator.control.membership.registration import find_leader
from privmm.coordinator.reports import fetch_leader_report, fetch_report
from privmm.coordinator.shard.peer_monitor import PeerMonitor
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, SilenceLimit
from privmm.coordinator.telemetry import Telemetry
from privmm.errors import ClusterUnavailableError
from privmm.metadata.access_records import POLICY_NAME, PolicyRecord, RevokedIdentityRecord, get_policy
from privmm.metadata.access_state import AccessState
from privmm.metadata.backup_records import RestoreRecord
from privmm.metadata.fleet_records import ProvisionedWorkerRecord
from privmm.metadata.records import (
    CoordinatorRecord,
    ExclusionRecord,
    JobRecord,
    MatrixRecord,
    Record,
    RevocationRecord,
    SharingSetRecord,
    WorkerRecord,
)
from privmm.metadata.store import retry_until_available
from privmm.planning.planner import get_min_recovery_threshold
from privmm.protocol.commands import Message
from privmm.protocol.counters import sum_counters
from privmm.protocol.identity import create_transport_context, load_issuer_name
from privmm.protocol.messages import Heartbeat
from privmm.protocol.tls_sockets import open_tls_connection
from privmm.runtime import run_until_stopped, wait_for_event, wait_until_set
from privmm.scheduling import events

VIEW_LIFETIME_S = 30.0
"""How long shards serve clients while the store does not answer, and so while a revocation may be unknown."""
_RETRY_DELAY_S = 0.2
_SCHEDULER_TIMEOUT_S, _LOADED_SCHEDULER_TIMEOUT_S = 2.4, 12.0
"""A single coordinator has no other scheduler. But a large load delays heartbeats, and a restart loses it."""
_MASK_CHECK_INTERVAL_S = 2.0
_RESIGNATION_INTERVAL_S = 15.0
_RUNNING_RESIGNATION_INTERVAL_S = 3600.0
"""Applies while enough workers for a job reach the leader. The others may reach no successor either."""
_logger = logging.getLogger(__name__)


class Supervisor:
    def __init__(self, context: Context) -> None:
        self._context, self._catalog, config = context, context.catalog, context.config
        self._scheduler = Child(config, "scheduler")
        self._scheduler.get_silence_timeout_s = lambda: (
            _LOADED_SCHEDULER_TIMEOUT_S if context.membership.leases.has_large_load else _SCHEDULER_TIMEOUT_S
        )
        self._shards = [Child(config, "shard", index) for index in range(config.shard_count)]
        self._children = [self._scheduler, *self._shards]
        self._reports: dict[Child, messages.ShardReport] = {}
        self._deleted_set_ids: list[str] = []
        self._authority_name = load_issuer_name(config.credential_directory)
        self._access_replicator = AccessReplicator(
            config, context.catalog, lambda: context.membership.is_leader
        )
        self._delayed_reports = deque[AccessState | messages.ReplicaMerged | messages.SchedulerReport]()
        """Empty unless a worker's replica is being merged."""
        self._tasks: set[asyncio.Task[None]] = set()
        self._epoch = self._deposed_epoch = 0
        """The epoch that this coordinator leads or 0, and the last that it has tried to end."""
        self._resigned_at = -math.inf
        self._shard_faults = messages.ShardFaults(0, {})
        self._probe: asyncio.Task[None] | None = None
        self._api_probe = ApiProbe(context)
        self._has_epoch_changed = asyncio.Event()
        self._confirmation = messages.ViewConfirmed(time.monotonic() + VIEW_LIFETIME_S)
        self.dispatcher: Dispatcher | None = None
        """Exists while this coordinator leads."""
        for child in self._children:
            child.environment.update({IDENTITY_VARIABLE: context.chunks.store.identity})
            child.on_start = functools.partial(self._initialize_child, child)
            child.on_exit = functools.partial(self._forget_child, child)
            child.on_message = functools.partial(self._receive_message, child)
        self._catalog.subscribe(self._observe_change)
        self._send_view()

    async def run(self) -> None:
        await run_until_stopped(
            asyncio.Event(),
            self._lead(),
            self._confirm_view(),
            self._monitor_mask_writes(),
            self._api_probe.run(self._handle_silent_api),
            store_deferred_revocations(
                self._context.config, self._catalog, lambda: self._context.membership.is_leader
            ),
            *(child.run() for child in self._children),
        )

    async def wait_until_ready(self) -> None:
        for child in self._children:
            await child.is_ready.wait()

    def get_telemetry(self) -> Telemetry:
        telemetry = self.dispatcher.get_telemetry() if self.dispatcher else Telemetry()
        reports = self._reports.values()
        telemetry.totals = sum_counters(report.totals for report in reports)
        telemetry.open_stripe_count = sum(report.open_cell_count for report in reports)
        telemetry.max_shard_worker_count = max((report.worker_count for report in reports), default=0)
        telemetry.silent_epoch = max([self._api_probe.silent_epoch, *(item.silent_epoch for item in reports)])
        if self._shard_faults.epoch == self._epoch:
            telemetry.shard_faults = self._shard_faults.causes
        if len(reports) == len(self._shards):
            telemetry.min_shard_worker_count = min(report.worker_count for report in reports)
        return telemetry

    def get_streams(self) -> Streams | None:
        return self.dispatcher.streams if self.dispatcher else None

    async def _lead(self) -> None:
        while True:
            await wait_for_event(self._has_epoch_changed, None)
            if self.dispatcher:
                publication = self._access_replicator.publish_replicas(self._scheduler.send_message)
                await run_until_stopped(self._has_epoch_changed, self.dispatcher.run(), publication)

    async def _monitor_mask_writes(self) -> None:
        """Only the leader stores masks, so it resigns if it reaches no peer's data port for them."""
        chunks = self._context.chunks
        while True:
            await asyncio.sleep(_MASK_CHECK_INTERVAL_S)
            monitor = PeerMonitor(chunks, SilenceLimit())
            while self.dispatcher and self.dispatcher.is_storing_masks:
                names = monitor.check_peers()
                is_cut_off = bool(names) and len(names) == len(chunks.router.peers) - 1
                if is_cut_off and time.monotonic() > self._resigned_at + _RESIGNATION_INTERVAL_S:
                    self._resigned_at = time.monotonic()
                    self._depose_leader(self._epoch, "it reaches no peer's data port to store masks")
                await asyncio.sleep(HEARTBEAT_INTERVAL_S)

    async def _confirm_view(self) -> None:
        while True:
            started_at, delay_s = time.monotonic(), _RETRY_DELAY_S
            with contextlib.suppress(ClusterUnavailableError):
                await self._catalog.synchronize()
                self._confirmation = messages.ViewConfirmed(started_at + VIEW_LIFETIME_S)
                delay_s = VIEW_LIFETIME_S / 3
                for shard in self._shards:
                    shard.send_message(self._confirmation)
            await asyncio.sleep(delay_s)

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if self.dispatcher:
            self.dispatcher.observe_change(record_type, name, record)
        if self._is_view_outdated(record_type, name, record):
            self._send_view()
        elif record_type is SharingSetRecord and record is None:
            if not self._deleted_set_ids:
                asyncio.get_running_loop().call_soon(self._send_deletions)
            self._deleted_set_ids.append(name)

    def _is_view_outdated(self, record_type: type[Record], name: str, record: Record | None) -> bool:
        """Each view holds all serials and names, so one for each record would overflow the send buffers."""
        view = self._sent_view
        if record_type in (RevocationRecord, ExclusionRecord):
            sent_names = view.revoked_serials if record_type is RevocationRecord else view.excluded_workers
            return (name in sent_names) != (record is not None)
        if record_type in (WorkerRecord, ProvisionedWorkerRecord):
            issued_at = record.issued_at if isinstance(record, ProvisionedWorkerRecord) else 0
            has_other_point = view.assigned_points.get(name) != get_point(self._catalog, name)
            return has_other_point or issued_at > view.issue_cutoffs.get(name, 0)
        if isinstance(record, RevokedIdentityRecord):
            return record.revocation.tokens_before > view.issue_cutoffs.get(record.revocation.name, 0)
        return record_type in (CoordinatorRecord, RestoreRecord, PolicyRecord)

    def _send_deletions(self) -> None:
        for child in self._children:
            child.send_message(events.SetsDeleted(self._deleted_set_ids))
        self._deleted_set_ids = []

    def _build_view(self) -> messages.ClusterView:
        catalog = self._catalog
        return messages.ClusterView(
            sorted(catalog.get_all(CoordinatorRecord).values(), key=lambda record: record.name),
            *find_leader(catalog),
            set(catalog.get_all(ExclusionRecord)),
            set(catalog.get_all(RevocationRecord)),
            self._get_min_worker_count(),
            get_issue_cutoffs(catalog),
            get_points(catalog),
            list_undated_revocations(catalog, self._authority_name),
        )

    def _get_min_worker_count(self) -> int:
        record = self._catalog.get(PolicyRecord, POLICY_NAME)
        threshold = record.policy.collusion_threshold if record else 0
        return get_min_recovery_threshold(threshold, threshold)

    def _send_view(self) -> None:
        view, context = self._build_view(), self._context
        context.chunks.set_coordinators(view.coordinators)
        for child in self._children:
            child.send_message(view)
        self._sent_view = view
        epoch = view.epoch if view.leader and view.leader.name == context.config.name else 0
        if epoch != self._epoch:
            _logger.info(
                "leadership_started" if epoch else "leadership_ended", extra={"epoch": epoch or self._epoch}
            )
            self._epoch = epoch
            send_to_scheduler = functools.partial(self._send_to_scheduler, epoch)
            self.dispatcher = Dispatcher(context, epoch, send_to_scheduler) if epoch else None
            self._has_epoch_changed.set()

    def _send_to_scheduler(self, epoch: int, message: Message) -> None:
        """A former epoch's dispatcher runs until it is cancelled, and must start no job in the new one."""
        if epoch == self._epoch:
            self._scheduler.send_message(message)

    def _initialize_child(self, child: Child) -> None:
        child.send_message(self._confirmation)
        child.send_message(self._build_view())

    def _forget_child(self, child: Child) -> None:
        self._reports.pop(child, None)
        if child is self._scheduler:  # Its successor has none of its jobs, and needs an epoch of its own.
            self._depose_leader(self._epoch, "its scheduler exited")

    def _receive_message(self, child: Child, message: messages.ChildMessage) -> None:
        catalog = self._catalog
        match message:
            case messages.ShardReport():
                self._reports[child] = message
                if message.silent_epoch not in (0, self._epoch) and self._probe not in self._tasks:
                    self._probe = self._start_task(lambda: self._probe_leader(message.silent_epoch))
            case messages.SchedulerIsolated(epoch, None):
                self._depose_leader(epoch, "the workers do not reach its scheduler")
            case messages.SchedulerIsolated(epoch, int(worker_count)):
                can_run_jobs = worker_count >= self._get_min_worker_count()
                interval_s = _RUNNING_RESIGNATION_INTERVAL_S if can_run_jobs else _RESIGNATION_INTERVAL_S
                if time.monotonic() > self._resigned_at + interval_s:
                    self._resigned_at = time.monotonic()
                    self._depose_leader(epoch, f"only {worker_count} workers reach its scheduler")
            case messages.ShardFaults():
                self._shard_faults = message
                if message.is_leader_slow:
                    self._depose_leader(message.epoch, "its link has under a tenth of the others' rate")
            case messages.SetsReported(set_ids):
                if unknown_ids := set_ids.difference(catalog.get_all(SharingSetRecord)):
                    self._start_task(lambda: self._report_deleted_sets(unknown_ids))
            case messages.OperandRequest():
                self._start_task(functools.partial(self._send_operand, child.get_reply_channel(), message))
            case messages.InvalidPieceReported(exclusion):
                self._start_task(lambda: exclude_worker(catalog, exclusion))
            case messages.PlanFailed():
                self._start_task(lambda: self._record_plan_failure(message))
            case messages.ReplicaReturned(key, request_id, replica):
                if state := self._access_replicator.find_missing_state(replica):
                    if not self._delayed_reports:
                        self._start_task(self._process_delayed_reports)
                    self._delayed_reports.append(state)
                self._dispatch_after_merges(messages.ReplicaMerged(key, request_id))
            case _ if isinstance(message, messages.SchedulerReport):
                self._dispatch_after_merges(message)

    def _dispatch_after_merges(self, report: messages.ReplicaMerged | messages.SchedulerReport) -> None:
        if self._delayed_reports:
            self._delayed_reports.append(report)
        else:
            self._dispatch_report(report)

    async def _record_plan_failure(self, report: messages.PlanFailed) -> None:
        """A follower asks the leader for the job's traffic only if this failure may end the job."""
        run, job = report.run, self._catalog.get(JobRecord, report.run.job_id)
        counters = self.dispatcher.streams.get_counters(run.run_id) if self.dispatcher else None
        is_last_plan = job and job.check_failure_count + 1 >= job_records.MAX_PLAN_FAILURE_COUNT
        if counters is None and (is_last_plan or report.outcome == "refuse"):
            leader_report = await fetch_leader_report(self._context)
            counters = leader_report.telemetry.uncommitted.get(run.run_id) if leader_report else None
        await job_records.record_plan_failure(self._catalog, report, counters)
        if report.outcome == "retry":
            for set_id in (run.a_set_id, run.b_set_id):
                await delete_set_if_masks_lost(self._context, set_id)

    def _dispatch_report(self, report: messages.ReplicaMerged | messages.SchedulerReport) -> None:
        if isinstance(report, messages.ReplicaMerged):
            self._scheduler.send_message(report)
        elif self.dispatcher and report.epoch == self._epoch:
            self.dispatcher.receive_report(report)

    async def _process_delayed_reports(self) -> None:
        """In order, so that no plan counts a worker before the policy and exclusions of its replica apply."""
        while self._delayed_reports:
            if isinstance(item := self._delayed_reports[0], AccessState):
                await self._access_replicator.merge_state(item)
                self._scheduler.send_message(self._access_replicator.create_replica())
            else:
                try:
                    self._dispatch_report(item)
                except Exception:  # A new epoch rebuilds the dispatcher's state.
                    _logger.exception("dispatch_failed")
                    self._depose_leader(self._epoch, "its dispatcher failed")
            self._delayed_reports.popleft()

    async def _report_deleted_sets(self, set_ids: set[str]) -> None:
        """A worker may have been offline during their deletion."""
        await self._catalog.synchronize()
        deleted_ids = set_ids.difference(self._catalog.get_all(SharingSetRecord))
        self._scheduler.send_message(events.SetsDeleted(list(deleted_ids)))

    async def _probe_leader(self, epoch: int) -> None:
        """Depose a silent leader, unless it is this coordinator that was cut off or paused."""
        await self._catalog.synchronize()
        leader, current_epoch = find_leader(self._catalog)
        if not leader or epoch != current_epoch or await self._is_scheduler_serving(leader):
            return
        if await self._is_silence_confirmed(epoch):
            self._depose_leader(epoch, "its scheduler is silent")

    async def _handle_silent_api(self, epoch: int) -> None:
        if await self._is_silence_confirmed(epoch):
            self._depose_leader(epoch, "its API port answers no read")

    async def _is_scheduler_serving(self, leader: CoordinatorRecord) -> bool:
        """A scheduler whose main process is silent completes the handshake, and closes the connection."""
        address = leader.endpoint.host, leader.endpoint.get_scheduler_port(leader.shard_count)
        try:
            context = create_transport_context(self._context.config.credential_directory)
            async with asyncio.timeout(HEARTBEAT_INTERVAL_S):
                probe = await open_tls_connection(
                    lambda: messages.TrustedConnection(Heartbeat, lambda _: None), *address, context
                )
        except OSError:
            return False
        try:
            return not await wait_until_set(probe.closed, HEARTBEAT_INTERVAL_S)
        finally:
            probe.abort()

    async def _is_silence_confirmed(self, epoch: int) -> bool:
        """Return whether most coordinators hear nothing from the scheduler. Of two, the follower decides."""
        leader, _ = find_leader(self._catalog)
        voters = [item for item in self._catalog.get_all(CoordinatorRecord).values() if not item.is_retiring]
        peers = [item for item in voters if item != leader and item.name != self._context.config.name]
        reports = await asyncio.gather(*(fetch_report(self._context, peer) for peer in peers))
        silent_count = 1 + sum(report.telemetry.silent_epoch == epoch for report in reports)
        return not peers or 2 * silent_count > len(voters)

    def _depose_leader(self, epoch: int, cause: str) -> None:
        """Failover waits for no lease. A wrong decision costs the open cells, and one registration."""
        if epoch > self._deposed_epoch:
            _logger.warning("leader_deposed", extra={"epoch": epoch, "cause": cause})
            self._deposed_epoch = epoch
            self._start_task(lambda: self._context.membership.end_epoch(epoch))

    async def _send_operand(
        self, send_reply: Callable[[Message], None], request: messages.OperandRequest
    ) -> None:
        catalog = self._catalog
        if not await catalog.wait_until(lambda: catalog.get(SharingSetRecord, request.set_id), 0.05):
            await catalog.synchronize()
        if request.holder_ids:
            self._context.check_witness()
            await add_holders(catalog, request.set_id, request.holder_ids)
        self._context.check_witness()  # The mirror may have followed a restored store since the last check.
        sharing_set = catalog.get(SharingSetRecord, request.set_id)
        matrix = catalog.get(MatrixRecord, sharing_set.matrix_id) if sharing_set else None
        operand = None
        if sharing_set and matrix and matrix.chunks:
            sharing_set = decrypt_mask_keys(self._context.config, sharing_set)
            operand = messages.Operand(matrix.chunks, sharing_set, get_policy(catalog).entropy_device)
        send_reply(messages.OperandReply(request.request_id, operand))

    def _start_task(self, step: Callable[[], Awaitable[None]]) -> asyncio.Task[None]:

        task = asyncio.create_task(retry_until_available(step, "metadata_write_delayed", _RETRY_DELAY_S))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
