"""Plans the first queued jobs, stores their plans, and hands them to the scheduler."""

import logging
import math
import secrets
import shutil
import time
from pathlib import Path

from msgspec.structs import replace

from privmm.chunks.format import get_item_size
from privmm.coordinator.context import Context
from privmm.coordinator.control import job_records
from privmm.coordinator.control.job_planner import JobPlanner
from privmm.coordinator.control.job_table import ActiveJob, JobTable
from privmm.coordinator.control.link_rates import LinkRateKeeper
from privmm.coordinator.control.streams import Streams
from privmm.coordinator.control.write_group import MAX_GROUP_BYTES, WriteGroup
from privmm.coordinator.messages import StartJob
from privmm.coordinator.reports import gather_reports
from privmm.coordinator.stored_masks import store_masks
from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata.access_records import POLICY_KEY, get_policy
from privmm.metadata.records import JobRecord, SharingSetRecord
from privmm.protocol.api import MAX_MANIFEST_BYTES
from privmm.protocol.specs import JobSpec, Run

RETRY_DELAY_S = 1.0
_logger = logging.getLogger(__name__)


class JobStarter:
    def __init__(
        self,
        context: Context,
        table: JobTable,
        planner: JobPlanner,
        streams: Streams,
        link_rates: LinkRateKeeper,
    ) -> None:
        self._context, self._catalog, self._table = context, context.catalog, table
        self._planner, self._streams, self._link_rates = planner, streams, link_rates
        self._free_bytes, self._measured_at = 0, -math.inf

    async def start_jobs(self) -> None:
        """Start the jobs that one transaction holds."""
        table, group, taken = self._table, WriteGroup(self._context, self._table.epoch), list[ActiveJob]()
        group.expect(*POLICY_KEY)
        new_sets: list[SharingSetRecord] = []
        try:
            for run_id in table.queue.iterate_startable_jobs(
                lambda run_id: self._streams.is_ready(table.jobs[run_id])
            ):
                job = table.jobs[run_id]
                if (
                    0 not in job.record.shape
                    and (count := self._planner.get_min_worker_count(job.record)) > self._planner.usable_count
                ):
                    table.hold_job(job, count)
                    continue
                table.queue.set_running(run_id, True)
                if self._link_rates.hold_for_probe(
                    job, self._planner.estimate_new_batch_duration(job.record), self._planner.usable_count
                ):
                    continue
                taken.append(job)
                await self._prepare_job(job, group, new_sets)
                if group.is_full:
                    table.may_start.set()
                    break
            await group.commit()
        except ClusterUnavailableError:
            for job in taken:
                table.requeue_job(job)
            raise
        for job in taken:
            await self._hand_over(job)

    async def _prepare_job(self, job: ActiveJob, group: WriteGroup, new_sets: list[SharingSetRecord]) -> None:
        record = replace(job.record, worker_limit=job.worker_limit or job.record.worker_limit)
        group.expect(JobRecord, record.id)
        if 0 in record.shape or job.entry_count == record.shape[0] * record.shape[2]:
            group.put(record.id, job_records.build_ended_job(self._catalog, record, "succeeded"))
        elif not self._planner.is_plan_usable(record):
            try:
                plan, sets = self._planner.plan_job(record, new_sets, job.has_reported_block)
                sets = [await self._add_masks(item, record) for item in sets]
                record = replace(record, state="running", plan=plan, worker_limit=None)
                if WriteGroup.get_size([record, *sets]) > MAX_MANIFEST_BYTES - MAX_GROUP_BYTES:
                    raise PrivmmError(
                        f"the list of the job's stored masks exceeds {MAX_MANIFEST_BYTES} bytes: "
                        "split the matrices, or unset entropy_device"
                    )
            except ClusterUnavailableError:
                raise
            except Exception as error:  # It would end this leader, and then each successor.
                record, sets = (
                    job_records.build_ended_job(
                        self._catalog, record, "failed", error=_describe_error(record, error)
                    ),
                    [],
                )
            new_sets += sets
            group.put(record.id, record)
            for item in sets:
                group.put(item.id, item)
        elif record.state == "queued" and record.plan:
            group.put(
                record.id,
                replace(record, state="running", plan=replace(record.plan, id=secrets.token_hex(8))),
            )

    async def _add_masks(self, record: SharingSetRecord, job: JobRecord) -> SharingSetRecord:
        if (device := get_policy(self._catalog).entropy_device) is None:
            return record
        owner_id = f"{job.run_id}-{record.id[:16]}"
        return replace(
            record, chunks=await store_masks(Path(device), self._context.chunks, owner_id, record.partition)
        )

    async def _hand_over(self, job: ActiveJob) -> None:
        consumer_id = self._streams.choose_consumer(job)
        shortage = None if consumer_id else await self._find_space_shortage(job)
        record, plan = job.record, job.record.plan
        if not (
            plan
            and record.state == "running"
            and self._planner.is_plan_usable(record)
            and not job.worker_limit
            and record.run_id in self._table.jobs
        ):
            return self._table.requeue_job(job)
        if shortage:
            return self._table.delay_job(job, shortage, RETRY_DELAY_S)
        indexes = job_records.list_unfinished_blocks(self._catalog, record)
        if consumer_id:
            row = self._streams.get_delivered_rows(job)
            indexes = [index for index in indexes if plan.layout.get_block_region(index)[0][1] > row]
        elif not self._streams.reserve_space(record):
            # It still counts toward its lane, so that the jobs behind it are not planned.
            job.delay_cause = "the products that its batch has yet to download fill the batch's result space"
            return self._table.hold_job(job, record.consumer_id or "")
        job.run = Run(
            record.id,
            record.run_id,
            plan.id,
            plan.a_sharing_set_id,
            plan.b_sharing_set_id,
            record.magnitude_bits,
            record.result_bits is not None,
            consumer_id,
        )
        job.delay_cause, self._table.started[record.run_id] = None, job
        position = self._table.queue.get_position(record.run_id)
        group = position.get_group(plan.interleave_count)
        _logger.info(
            "job_started",
            extra={"run_id": record.run_id, "plan_id": plan.id, "is_streamed": bool(consumer_id)},
        )
        self._table.send_to_scheduler(
            StartJob(
                JobSpec(
                    job.run,
                    plan.layout,
                    position.size_class,
                    group,
                    plan.limit,
                    plan.is_a_reused,
                    plan.is_b_reused,
                    indexes,
                    self._planner.summarize_fleet().shard_bytes_per_second,
                )
            )
        )

    async def _find_space_shortage(self, job: ActiveJob) -> str | None:
        """A product that cannot be stored must not fill the disks, which other jobs need."""
        context, record = self._context, job.record
        size_bytes = context.chunks.copy_count * (
            job_records.get_product_size(record) - job.entry_count * get_item_size(record.magnitude_bits)
        )
        if 2 * size_bytes < shutil.disk_usage(context.config.data_directory).free:
            return None
        if time.monotonic() > self._measured_at + RETRY_DELAY_S:  # Each waiting job asks once in that time.
            infos = [report.coordinator for report in await gather_reports(context)]
            # Coordinators on one host may share a disk.
            self._free_bytes = sum(
                {i.endpoint.host: i.disk_free_bytes for i in infos if i.is_reachable}.values()
            )
            self._measured_at = time.monotonic()
        if size_bytes < self._free_bytes:
            return None
        return (
            f"the product needs {size_bytes} bytes of the coordinators' disks, and {self._free_bytes} are "
            "free: delete matrices or jobs, or use a batch, which stores no product"
        )


def _describe_error(job: JobRecord, error: Exception) -> str:
    if isinstance(error, PrivmmError | OSError):
        return str(error)
    _logger.error("planning_failed", exc_info=error, extra={"run_id": job.run_id})
    return f"planning raised {type(error).__name__}; the leader's log has the traceback"
