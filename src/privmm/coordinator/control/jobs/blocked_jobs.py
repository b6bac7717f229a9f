"""Finds the jobs that hold disk reservations and cannot advance, whose space other jobs may use."""

import time
from collections import Counter
from collections.abc import Iterable

from privmm.coordinator.control.jobs.job_planner import JobPlanner
from privmm.coordinator.control.jobs.job_table import ActiveJob, count_unstored_bytes

GRACE_PERIOD_S = 30.0
"""A job that has been blocked for less keeps its space, so that a restart or a brief outage fails none."""


class BlockedJobs:
    def __init__(self, planner: JobPlanner) -> None:
        self._planner = planner
        self.stalled_jobs: set[ActiveJob] = set()
        """Those for which too few of the connected workers have answered."""
        self.suspended_jobs: set[ActiveJob] = set()
        """Those that wait for disk space despite their reservation."""
        self._blocked_at: dict[ActiveJob, float] = {}
        self._failure_counts = Counter[str]()
        """By matrix ID."""
        self._worker_count = self._blocked_bytes = self._expired_bytes = self._yielded_bytes = 0

    def __contains__(self, job: ActiveJob) -> bool:
        return job in self._blocked_at

    def record_block(self, job: ActiveJob) -> None:
        """A finished block of `job` ends the stalls of all jobs that need no more workers."""
        count_workers = self._planner.get_min_worker_count
        self.stalled_jobs = {
            other
            for other in self.stalled_jobs
            if other.has_disk_reservation and count_workers(other.record) > count_workers(job.record)
        }

    def update_jobs(self, holders: Iterable[ActiveJob] | None = None) -> None:
        """`holders` are all jobs with a reservation. Without them, only the blocked ones are examined."""
        planner, now = self._planner, time.monotonic()
        self.stalled_jobs = {job for job in self.stalled_jobs if job.has_disk_reservation}
        self.suspended_jobs = {job for job in self.suspended_jobs if job.has_disk_reservation}
        # The stall of a job with a fault of its own says nothing about the fleet.
        counts = [
            planner.get_min_worker_count(j.record) - 1 for j in self.stalled_jobs if not self._has_fault(j)
        ]
        self._worker_count = min([planner.usable_count, *counts])
        self._blocked_at = {
            job: self._blocked_at.get(job, now)
            for job in ({*self._blocked_at, *self.suspended_jobs} if holders is None else holders)
            if job.has_disk_reservation and (self._has_fault(job) or self.lacks_workers(job))
        }
        self._blocked_bytes = sum(map(count_unstored_bytes, self._blocked_at))
        expired_jobs = {job for job, since in self._blocked_at.items() if now >= since + GRACE_PERIOD_S}
        if any(job.is_failing for job in expired_jobs):
            # Otherwise each further job with an unreadable input would keep the space for a grace period.
            expired_jobs.update(job for job in self._blocked_at if job.is_failing and not job.entry_count)
        self._failure_counts = Counter(
            key for job in expired_jobs if job.is_failing for key in (job.record.a_id, job.record.b_id)
        )
        self._expired_bytes = sum(map(count_unstored_bytes, expired_jobs))
        self._yielded_bytes = sum(map(count_unstored_bytes, expired_jobs | self.suspended_jobs))

    def count_usable_bytes(self, job: ActiveJob) -> int:
        """Return the reserved bytes that `job` may use. If it is suspended, they include its own."""
        if job in self.suspended_jobs:  # Otherwise two suspended jobs would wait for each other.
            return max(self._yielded_bytes, self._blocked_bytes * job.is_promoted)
        size_bytes = self._blocked_bytes if job.is_promoted else self._expired_bytes
        return 0 if size_bytes and self.lacks_workers(job) else size_bytes

    def count_input_failures(self, job: ActiveJob) -> int:
        """Return how often the jobs that have long been failing use an input of `job`."""
        return self._failure_counts[job.record.a_id] + self._failure_counts[job.record.b_id]

    def _has_fault(self, job: ActiveJob) -> bool:
        return job.is_failing or job.deferred_s > 0 or job in self.suspended_jobs

    def lacks_workers(self, job: ActiveJob) -> bool:
        return self._planner.get_min_worker_count(job.record) > self._worker_count
