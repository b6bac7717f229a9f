"""The leader's soft state of unfinished jobs: which are queued, deferred, or with the scheduler."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field

from privmm.coordinator.control.job_records import count_entries
from privmm.coordinator.messages import StopJob
from privmm.metadata.records import JobRecord, ResultRecord
from privmm.scheduling.commands import Message
from privmm.scheduling.counters import Counters
from privmm.scheduling.job_queue import JobQueue
from privmm.scheduling.specs import Run


@dataclass(eq=False)
class ActiveJob:
    record: JobRecord
    entry_count: int = 0
    """Of the product, in committed results."""
    result_origins: set[tuple[int, int]] = field(default_factory=set)
    run: Run | None = None
    """What the scheduler has been given."""
    uncommitted: Counters = field(default_factory=Counters)
    delay_cause: str | None = None
    worker_limit: int | None = None
    """The workers that answered when its plan stalled. The next plan is for no more."""

    def add_result(self, result: ResultRecord) -> None:
        if (
            origin := (result.rows[0], result.columns[0])
        ) not in self.result_origins:  # A repair rewrites it.
            self.result_origins.add(origin)
            self.entry_count += count_entries([result])

    @property
    def has_progress(self) -> bool:
        return bool(self.entry_count or self.uncommitted.accepted_piece_count)


class JobTable:
    def __init__(self, epoch: int, send_to_scheduler: Callable[[Message], None]) -> None:
        self.epoch = epoch
        self.send_to_scheduler = send_to_scheduler
        self.jobs: dict[str, ActiveJob] = {}
        """By run ID."""
        self.started: dict[str, ActiveJob] = {}
        self._held_jobs: dict[str, list[ActiveJob]] = {}
        self.queue = JobQueue()
        self.may_start = asyncio.Event()
        self.on_stop: Callable[[str], None] = lambda run_id: None

    def add_job(self, record: JobRecord) -> ActiveJob:
        job = self.jobs[record.run_id] = ActiveJob(record)
        self.queue.add_job(
            record.run_id, record.shape, (record.a_id, record.b_id), record.submitted_at, record.consumer_id
        )
        self.may_start.set()
        return job

    def remove_job(self, job: ActiveJob) -> None:
        self._stop_job(job)
        del self.jobs[job.record.run_id]
        self.queue.remove_job(job.record.run_id)
        self.may_start.set()

    def requeue_job(self, job: ActiveJob) -> None:
        """Take the job from the scheduler, and let it start again."""
        if self.jobs.get(job.record.run_id) is job:
            self._stop_job(job)
            self.queue.set_running(job.record.run_id, False)
            self.may_start.set()

    def delay_job(self, job: ActiveJob, cause: str | None, delay_s: float) -> None:
        """Take the job from the scheduler for `delay_s`. Later jobs run in the meantime."""
        self._stop_job(job)
        job.delay_cause = cause
        self.queue.suspend_job(job.record.run_id)
        self.may_start.set()
        asyncio.get_running_loop().call_later(delay_s, self.requeue_job, job)

    def hold_job(self, job: ActiveJob, cause: str) -> None:
        """Keep the job until `resume_jobs` names its consumer. It still counts toward its lane."""
        job.delay_cause = cause
        self._held_jobs.setdefault(job.record.consumer_id or "", []).append(job)

    def resume_jobs(self, consumer_id: str) -> None:
        for job in self._held_jobs.pop(consumer_id, ()):
            self.requeue_job(job)
        self.may_start.set()

    def _stop_job(self, job: ActiveJob) -> None:
        if job.run:
            job.run = None
            del self.started[job.record.run_id]
            self.send_to_scheduler(StopJob(job.record.run_id))
            self.on_stop(job.record.run_id)
