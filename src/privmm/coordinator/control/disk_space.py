"""Admits a job only if the coordinators' disks hold what it stores, and what the started jobs have yet to."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import Sequence

from privmm.chunks.format import get_item_size
from privmm.coordinator.context import Context
from privmm.coordinator.control.job_records import get_product_size
from privmm.coordinator.control.job_table import ActiveJob, JobTable
from privmm.coordinator.reports import NodeReport, gather_reports

_MEASUREMENT_INTERVAL_S = 1.0
_MAX_MEASUREMENT_AGE_S = 10.0
_SMALL_FRACTION = 1 / 16
"""A job that needs less of the available space is admitted by a measurement of that age."""
_PAYLOAD_FRACTION = 0.99
"""The rest is for the headers and last blocks of the files."""
_MAX_UNMEASURED_BYTES = 1 << 20
"""A job that stores no more is compared with the leader's disk alone, so it waits for no silent peer."""
_UNMEASURED_DIVISOR = 16
_MARGIN_FRACTION, _MAX_MARGIN_BYTES = 0.05, 64 << 20
"""Of the reserved space. Later jobs also leave this, for the growth of the metadata on the same disk."""


def count_unstored_bytes(job: ActiveJob) -> int:
    return get_product_size(job.record) - job.entry_count * get_item_size(job.record.magnitude_bits)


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

    def __init__(self, context: Context, table: JobTable) -> None:
        self._context, self._table = context, table
        self._available_bytes, self._measured_at = 0, -math.inf
        self._reserved_bytes = 0
        """At the last measurement, and for the admissions since."""
        self._waiting_sizes: dict[ActiveJob, int] = {}
        self.mask_bytes = 0
        """Of the masks that are being stored."""
        self.has_waiting_jobs = asyncio.Event()

    async def reserve_space(self, job: ActiveJob, size_bytes: int, subject: str) -> bool:
        """Return whether `size_bytes` fit. If not, the job leaves its lane until they do.

        This ends an earlier reservation that is smaller. The caller sets `has_disk_reservation`.
        """
        if job.has_disk_reservation and size_bytes <= count_unstored_bytes(job):
            return True
        if self._measured_at == -math.inf and not self._reserved_bytes:  # Those of an earlier leader.
            self._reserved_bytes = sum(self._list_unstored_sizes().values())
        if job.has_disk_reservation:
            job.has_disk_reservation = False
            self._available_bytes += count_unstored_bytes(job)
        local_bytes = self._context.chunks.store.measure_writable_bytes() - self._reserved_bytes
        if size_bytes <= min(_MAX_UNMEASURED_BYTES, max(0, local_bytes) // _UNMEASURED_DIVISOR):
            self._reserved_bytes += size_bytes
            self._available_bytes -= size_bytes
            return True
        is_small = size_bytes < _SMALL_FRACTION * self._available_bytes
        await self._update_measurement(_MAX_MEASUREMENT_AGE_S if is_small else _MEASUREMENT_INTERVAL_S)
        if size_bytes <= self._available_bytes:
            self._reserved_bytes += size_bytes
            self._available_bytes -= size_bytes
            return True
        if job.record.run_id in self._table.jobs:
            copy_count = self._context.chunks.copy_count
            job.delay_cause = (
                f"{subject} {copy_count * size_bytes} bytes of the coordinators' disks, and the started jobs "
                f"leave {copy_count * max(0, self._available_bytes)}: delete matrices or jobs, "
                "or use a batch, which stores no product"
            )
            self._table.queue.suspend_job(job.record.run_id)
            self._table.may_start.set()
            self._waiting_sizes[job] = size_bytes
            self.has_waiting_jobs.set()
        return False

    def resume_jobs(self) -> None:
        """Let every waiting job ask again, because what it needs may have changed."""
        while self._waiting_sizes:
            self._table.requeue_job(self._waiting_sizes.popitem()[0])

    async def resume_fitting_jobs(self) -> float | None:
        """Requeue the first jobs that fit. Return the delay until the next call."""
        if self._waiting_sizes:
            await asyncio.sleep(_MEASUREMENT_INTERVAL_S)
            await self._update_measurement(_MEASUREMENT_INTERVAL_S)
        table, available_bytes = self._table, self._available_bytes
        self._waiting_sizes = {
            job: size for job, size in self._waiting_sizes.items() if table.jobs.get(job.record.run_id) is job
        }
        # A consumer that has returned needs no space.
        jobs = [
            job
            for job, size in self._waiting_sizes.items()
            if size <= available_bytes or job.record.consumer_id
        ]
        for job in sorted(jobs, key=lambda job: table.queue.get_position(job.record.run_id)):
            if self._waiting_sizes[job] <= available_bytes:
                available_bytes -= self._waiting_sizes[job]
            elif not job.record.consumer_id:
                continue
            del self._waiting_sizes[job]
            table.requeue_job(job)
        return 0.0 if self._waiting_sizes else None

    async def _update_measurement(self, max_age_s: float) -> None:
        if time.monotonic() < self._measured_at + max_age_s:
            return
        # A block that is stored during the measurement may count twice, and never not at all.
        sizes = self._list_unstored_sizes()
        capacity_bytes = compute_capacity(
            await gather_reports(self._context), self._context.chunks.copy_count
        )
        self._reserved_bytes = self.mask_bytes + sum((self._list_unstored_sizes() | sizes).values())
        margin_bytes = min(int(_MARGIN_FRACTION * self._reserved_bytes), _MAX_MARGIN_BYTES)
        self._available_bytes = capacity_bytes - self._reserved_bytes - margin_bytes
        self._measured_at = time.monotonic()

    def _list_unstored_sizes(self) -> dict[str, int]:
        jobs = self._table.jobs
        return {key: count_unstored_bytes(job) for key, job in jobs.items() if job.has_disk_reservation}
