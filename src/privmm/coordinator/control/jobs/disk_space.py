"""Admits jobs to the coordinators' disks.

Invariant: the disks hold all that the advancing jobs have yet to store. A job's reservation lasts until the
job ends, but others may use it while the job is blocked. If the reservations exceed the disks, because those
shrink or a blocked job advances again, the oldest jobs that fit continue, and the others are suspended.
"""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Sequence

from privmm.coordinator.context import Context
from privmm.coordinator.control.jobs import blocked_jobs
from privmm.coordinator.control.jobs.delays import Delay, DelayCause
from privmm.coordinator.control.jobs.job_planner import JobPlanner
from privmm.coordinator.control.jobs.job_records import get_product_size
from privmm.coordinator.control.jobs.job_table import ActiveJob, JobTable, count_unstored_bytes
from privmm.coordinator.reports import NodeReport, gather_reports
from privmm.scheduling.events import RequiredDisks

MEASUREMENT_INTERVAL_S = 1.0
_MAX_AGE_FACTOR = 10
_SMALL_DIVISOR = 16
"""A size within this fraction of the free space needs no margin, and no measurement younger than
_MAX_AGE_FACTOR intervals."""
_PAYLOAD_FRACTION = 0.99
"""The rest is for the headers and last blocks of the files."""
_MAX_UNMEASURED_BYTES = 1 << 20
"""A job that stores no more is compared with the leader's disk alone, so it waits for no silent peer."""
_MARGIN_FRACTION, _MAX_MARGIN_BYTES = 0.05, 64 << 20
"""Of the reserved space. Later jobs also leave this, for the growth of the metadata on the same disk."""
_OVERCOMMIT_FACTOR = 1.05
"""The capacity is an estimate, so a job is suspended only once the reservations exceed it by this factor."""


def compute_capacity(reports: Sequence[NodeReport], copy_count: int) -> int:
    """Return the bytes of one copy that fit. Disks fill evenly, until fewer than `copy_count` have space."""
    disks = [
        ((report.coordinator.endpoint.host, report.chunk_device_id), report.chunk_free_bytes)
        for report in reports
        if report.coordinator.is_reachable and not report.coordinator.is_retiring
    ]
    user_counts = Counter(disk for disk, _ in disks)
    sizes = sorted((free_bytes // user_counts[disk] for disk, free_bytes in disks), reverse=True)
    # Silence shows no lack of space. If the peers are gone, the job's writes report that.
    copy_count = max(1, min(copy_count, len(sizes)))
    return int(_PAYLOAD_FRACTION * sum(min(size, sizes[copy_count - 1]) for size in sizes) / copy_count)


class DiskSpace:
    """All sizes are those of one copy."""

    def __init__(self, context: Context, table: JobTable, planner: JobPlanner) -> None:
        self._context, self._table = context, table
        self.blocked = blocked_jobs.BlockedJobs(planner)
        self._capacity_bytes, self._measured_at = 0, -math.inf
        self._max_reserved_bytes = math.inf
        """Infinite unless every coordinator has answered the last measurement."""
        self._reserved_bytes = 0
        """At the last measurement, and for the admissions since."""
        self._remaining_capacities: dict[str, int] = {}
        """By coordinator: the capacity without its disk."""
        self._required_names: list[str] = []
        self._waiting_sizes: dict[ActiveJob, int] = {}
        self._next_job: ActiveJob | None = None
        """The promoted job that gets the space of the started ones as they are deleted."""
        self._next_job_expires_at = 0.0
        self.mask_bytes = 0
        """Of the masks that are being stored."""

    async def reserve_space(self, job: ActiveJob, size_bytes: int, subject: str) -> bool:
        """Return whether `size_bytes` fit, which include any reservation of `job`.

        If not, the job leaves its lane until they do. The caller sets `has_disk_reservation`.
        """
        extra_bytes = size_bytes - (count_unstored_bytes(job) if job.has_disk_reservation else 0)
        if job.has_disk_reservation:
            if extra_bytes > 0 or size_bytes > self._max_reserved_bytes:
                self.blocked.suspended_jobs.add(job)
            if job not in self.blocked.suspended_jobs:
                return True
        if self._measured_at == -math.inf and not self._reserved_bytes:  # Those of an earlier leader.
            self._reserved_bytes = sum(self._list_unstored_sizes().values())
        local_bytes = self._context.chunks.store.measure_writable_bytes() - self._reserved_bytes
        if size_bytes > min(_MAX_UNMEASURED_BYTES, max(0, local_bytes) // _SMALL_DIVISOR):
            await self._update_measurement(size_bytes)
            if job.record.run_id not in self._table.jobs:
                return False
            if job.has_disk_reservation or size_bytes <= self.count_available_bytes(job, size_bytes):
                self.blocked.update_jobs()  # An outage may have just ended.
            if size_bytes > (available_bytes := self.count_available_bytes(job, size_bytes)):
                copy_count = self._context.chunks.copy_count
                job.delay = Delay(
                    DelayCause.DISK_SPACE,
                    f"{subject} {copy_count * size_bytes} bytes of the coordinators' disks, and the started "
                    f"jobs leave {copy_count * max(0, available_bytes)}: delete matrices or jobs, "
                    "or use a batch, which stores no product",
                )
                self._table.queue.suspend_job(job.record.run_id)
                self._table.may_start.set()
                self._waiting_sizes[job] = size_bytes
                return False
        self._reserved_bytes += max(0, extra_bytes)
        self.blocked.suspended_jobs.discard(job)
        self._waiting_sizes.pop(job, None)
        self._next_job = None if job is self._next_job else self._next_job
        return True

    def count_available_bytes(self, job: ActiveJob, size_bytes: int) -> int:
        """Return the space that other jobs leave for a request of `size_bytes`, at the last measurement."""
        reserved_bytes = max(0, self._reserved_bytes - self.blocked.count_usable_bytes(job))
        if job.has_disk_reservation:
            return self._capacity_bytes - reserved_bytes
        margin_bytes = min(
            int(_MARGIN_FRACTION * reserved_bytes), _MAX_MARGIN_BYTES, _SMALL_DIVISOR * size_bytes
        )
        next_job = self._next_job
        if next_job and size_bytes > _MAX_UNMEASURED_BYTES and not job.is_promoted:
            reserved_bytes += count_unstored_bytes(next_job)
        return self._capacity_bytes - reserved_bytes - margin_bytes

    def discount_waiting_jobs(self, size_bytes: int, only_job: ActiveJob | None = None) -> None:
        """Let waiting jobs ask again once they would fit after the deletion of `size_bytes` of masks."""
        for job in self._waiting_sizes.keys() & [only_job] if only_job else self._waiting_sizes:
            self._waiting_sizes[job] = max(0, self._waiting_sizes[job] - size_bytes)

    def resume_jobs(self) -> None:
        """Let every waiting job ask again, because what it needs may have changed."""
        while self._waiting_sizes:
            self._table.requeue_job(self._waiting_sizes.popitem()[0])

    async def review_jobs(self) -> float:
        """Suspend the jobs that no longer fit, and requeue those that do. Call it in a loop."""
        sizes = self._list_unstored_sizes()
        if is_measured := bool(self._waiting_sizes) or sum(sizes.values()) > _MAX_UNMEASURED_BYTES:
            await self._update_measurement(sum(sizes.values()) + sum(self._waiting_sizes.values()))
        self.blocked.update_jobs(sizes)
        self._report_required_disks(sum(sizes.values()) if is_measured else 0)
        self._resume_fitting_jobs()
        self._update_next_job(
            sum(get_product_size(job.record) - size for job, size in sizes.items() if job not in self.blocked)
        )
        capacity_bytes, max_reserved_bytes = self._capacity_bytes, self._max_reserved_bytes
        # Meanwhile, the scheduler reports the pieces of each block that the measurement has seen.
        await asyncio.sleep(MEASUREMENT_INTERVAL_S)
        jobs = [job for job in sizes if job.has_disk_reservation and job not in self.blocked]
        if is_measured and sum(map(_count_unwritten_bytes, jobs)) > max_reserved_bytes:
            self._suspend_excess_jobs(jobs, capacity_bytes)
        return 0.0

    def _report_required_disks(self, size_bytes: int) -> None:
        names = [name for name, capacity in self._remaining_capacities.items() if size_bytes > capacity]
        if names != self._required_names:
            self._required_names = names
            self._table.send_to_scheduler(RequiredDisks(names))

    def _suspend_excess_jobs(self, jobs: Sequence[ActiveJob], free_bytes: float) -> None:
        for job in jobs:
            if _count_unwritten_bytes(job) <= max(free_bytes, _MAX_UNMEASURED_BYTES):
                free_bytes -= _count_unwritten_bytes(job)
            else:
                self.blocked.suspended_jobs.add(job)
                if job.run:
                    self._table.requeue_job(job)

    def _resume_fitting_jobs(self) -> None:
        table, resumed_bytes = self._table, 0
        self._waiting_sizes = {
            job: size for job, size in self._waiting_sizes.items() if table.jobs.get(job.record.run_id) is job
        }
        spare_sizes = {
            job: spare_bytes
            for job, size in self._waiting_sizes.items()
            # A consumer that has returned needs no space.
            if (spare_bytes := self.count_available_bytes(job, size) - size) >= 0 or job.record.consumer_id
        }
        for job in sorted(
            spare_sizes,
            key=lambda job: (
                not job.has_disk_reservation,
                self.blocked.count_input_failures(job),
                table.queue.get_position(job.record.run_id),
            ),
        ):
            if resumed_bytes <= spare_sizes[job]:
                resumed_bytes += self._waiting_sizes[job]
            elif not job.record.consumer_id:
                continue
            del self._waiting_sizes[job]
            table.requeue_job(job)

    def _update_next_job(self, stored_bytes: int) -> None:
        """`stored_bytes` are those of the advancing jobs. Once they end, users may never delete them."""
        jobs = [
            job
            for job, size in self._waiting_sizes.items()
            if job.is_promoted
            and not self.blocked.lacks_workers(job)
            and not job.has_disk_reservation
            and max(size, count_unstored_bytes(job)) <= self._capacity_bytes + stored_bytes
        ]
        if jobs:
            self._next_job = min(jobs, key=lambda job: self._table.queue.get_position(job.record.run_id))
            self._next_job_expires_at = time.monotonic() + blocked_jobs.GRACE_PERIOD_S
        elif self._next_job and (
            time.monotonic() > self._next_job_expires_at
            or self._next_job.record.run_id not in self._table.jobs
        ):
            self._next_job = None

    async def _update_measurement(self, size_bytes: int) -> None:
        is_small = _SMALL_DIVISOR * size_bytes < self._capacity_bytes - self._reserved_bytes
        if time.monotonic() < self._measured_at + MEASUREMENT_INTERVAL_S * (
            _MAX_AGE_FACTOR if is_small else 1
        ):
            return
        # A block that is stored during the measurement may count twice, and never not at all.
        sizes = self._list_unstored_sizes()
        reports = await gather_reports(self._context)
        copy_count = self._context.chunks.copy_count
        self._capacity_bytes = compute_capacity(reports, copy_count)
        self._remaining_capacities = {
            report.coordinator.name: compute_capacity(
                [item for item in reports if item is not report], copy_count
            )
            for report in reports
            if sum(item.coordinator.is_reachable and not item.coordinator.is_retiring for item in reports)
            > copy_count
        }
        is_complete = all(report.coordinator.is_reachable for report in reports)
        self._max_reserved_bytes = _OVERCOMMIT_FACTOR * self._capacity_bytes if is_complete else math.inf
        self._reserved_bytes = self.mask_bytes + sum((self._list_unstored_sizes() | sizes).values())
        self._measured_at = time.monotonic()

    def _list_unstored_sizes(self) -> dict[ActiveJob, int]:
        """Oldest job first."""
        return {
            job: count_unstored_bytes(job) for job in self._table.jobs.values() if job.has_disk_reservation
        }


def _count_unwritten_bytes(job: ActiveJob) -> float:
    """A block takes its space before its commit, but not before its pieces have arrived."""
    unstored_bytes = count_unstored_bytes(job)
    return (
        min(unstored_bytes, max(0, job.missing_piece_count) * job.bytes_per_piece)
        if job.run
        else unstored_bytes
    )
