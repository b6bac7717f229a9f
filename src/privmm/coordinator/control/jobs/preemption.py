"""Takes the jobs that lack workers from the scheduler, while they block jobs that can run."""

import asyncio
import itertools
import math
import sys
import time

from privmm.coordinator.control.jobs.job_planner import JobPlanner
from privmm.coordinator.control.jobs.job_table import ActiveJob, JobTable

_MIN_TIMEOUT_S = 2.0
"""Jobs are preempted for silent workers once no public job has had a piece for this long. The workers may
only be slow, so the timeout doubles each time. A preemption lasts twice as long as the wait before it."""
_MAX_PREEMPTION_S = 10.0
"""Bounds the wait of held jobs after silent workers have recovered."""
_TIMEOUT_LIFETIME_S = 600.0
"""The timeout starts again after this long without a stall or a preemption."""
_MAX_EXAMINED_JOB_COUNT = 512


class Preemptor:
    def __init__(self, table: JobTable, planner: JobPlanner) -> None:
        self._table, self._planner = table, planner
        self.public_jobs: set[ActiveJob] = set()
        self._timeout_s, self._blocked_since, self._stalled_at = _MIN_TIMEOUT_S, 0.0, -math.inf
        self._timer: asyncio.TimerHandle | None = None

    def remove_job(self, job: ActiveJob) -> None:
        self.public_jobs.discard(job)
        if not self.public_jobs:
            self.end_preemption()

    def record_progress(self, job: ActiveJob) -> None:
        if job in self.public_jobs:
            self._blocked_since = time.monotonic()

    def handle_stall(self, worker_count: int) -> None:
        """A started job needs more than the `worker_count` that answer."""
        table, planner, now = self._table, self._planner, time.monotonic()
        if not any(
            not job.delay and planner.get_min_worker_count(job.record) <= worker_count
            for job in itertools.islice(self.public_jobs, _MAX_EXAMINED_JOB_COUNT)
        ):
            return
        if now > self._stalled_at + _MIN_TIMEOUT_S:
            self._blocked_since = now
        if now > self._stalled_at + _TIMEOUT_LIFETIME_S:
            self._timeout_s = _MIN_TIMEOUT_S
        self._stalled_at = now
        if (
            worker_count < planner.usable_count
            and now >= self._blocked_since + self._timeout_s
            and not self._timer
        ):
            table.max_worker_count, self._timeout_s = worker_count, 2 * self._timeout_s
            duration_s = min(self._timeout_s, _MAX_PREEMPTION_S)
            self._timer = asyncio.get_running_loop().call_later(duration_s, self.end_preemption)
        for job in list(table.started.values()):
            if planner.get_min_worker_count(job.record) > min(planner.usable_count, table.max_worker_count):
                table.requeue_job(job)  # The starter holds it.

    def handle_memory_stall(self, stalled: ActiveJob) -> None:
        """`stalled` fits only with silent workers. Move the jobs with its layout out of their lanes.

        The first keeps running, because those workers may only be slow. Other jobs pass it.
        """
        table, layout = self._table, stalled.record.plan and stalled.record.plan.layout
        jobs = [job for job in table.started.values() if job.record.plan and job.record.plan.layout == layout]
        for job in sorted(jobs, key=lambda job: table.queue.get_position(job.record.run_id))[1:]:
            if not job.is_failing:
                job.is_failing = True
                table.queue.mark_retried(job.record.run_id, is_repeated=True)
                table.requeue_job(job)

    def end_preemption(self) -> None:
        """Only a further attempt shows whether silent workers answer again."""
        if self._timer:
            self._timer.cancel()
            self._timer, self._stalled_at, self._blocked_since = None, time.monotonic(), time.monotonic()
            self._table.max_worker_count = sys.maxsize
            self._table.resume_jobs_for_fleet(self._planner.usable_count)
