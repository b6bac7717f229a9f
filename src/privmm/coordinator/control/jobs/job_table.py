"""The leader's soft state of unfinished jobs: which are queued, deferred, or with the scheduler."""

import asyncio
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from privmm.chunks.format import get_item_size
from privmm.coordinator.control.jobs.delays import Delay
from privmm.coordinator.control.jobs.job_records import count_entries, get_product_size
from privmm.metadata.records import JobRecord, ResultRecord
from privmm.protocol.commands import Message
from privmm.protocol.counters import Counters
from privmm.protocol.specs import Run
from privmm.scheduling.events import PromoteJob, StopJob
from privmm.scheduling.job_queue import JobQueue


@dataclass(eq=False)
class ActiveJob:
    record: JobRecord
    entry_count: int = 0
    """Of the product, in committed results."""
    result_origins: set[tuple[int, int]] = field(default_factory=set)
    run: Run | None = None
    """What the scheduler has been given."""
    has_reported_block: bool = False
    """Whether a stored block has been reported. Its commit may still be in flight."""
    may_have_uncommitted_blocks: bool = True
    """Whether shards may have stored blocks under its plan's ID, in this epoch or an earlier one."""
    has_disk_reservation: bool = False
    """Whether other jobs must leave space for the rest of its product, also between two of its plans."""
    missing_piece_count: int = 0
    bytes_per_piece: float = 0.0
    """Of the stored product, for the blocks that the scheduler has been given."""
    is_promoted: bool = False
    """Whether half of its time to the deadline has passed."""
    uncommitted: Counters = field(default_factory=Counters)
    delay: Delay | None = None
    max_fleet_size: int = 0
    """The most workers, usable or excluded, before any loss during the job."""
    max_planned_count: int = 0
    """The largest `worker_count` of its plans."""
    hold_key: str | int = 0
    worker_limit: int | None = None
    """The workers that answered when its plan stalled. The next plan is for no more."""
    opened_at: float | None = None
    """When its plan got its first tasks. None once a block has finished, or workers were lacking."""
    min_stripe_count: int = 1
    deferred_s: float = 0.0
    """How long it has waited for workers with more memory, since its last plan."""
    retry_delay_s: float = 0.0
    restored_at: float = -math.inf
    """When it last got its own priority back, although it was failing."""
    lacks_large_workers: bool = False
    """Whether, at its last stall, enough workers answered, but too few of those with the memory for it."""
    progress_at_retry: tuple[int, int] | None = None
    """The stored entries and the delivered rows when a shard last gave up its plan."""
    is_failing: bool = False
    """Whether it was preempted, or shards gave up two plans, since its last block. It may never finish."""

    def add_result(self, result: ResultRecord) -> None:
        if (
            origin := (result.rows[0], result.columns[0])
        ) not in self.result_origins:  # A repair rewrites it.
            self.result_origins.add(origin)
            self.entry_count += count_entries([result])

    @property
    def has_progress(self) -> bool:
        return bool(self.entry_count or self.uncommitted.accepted_piece_count)


def count_unstored_bytes(job: ActiveJob) -> int:
    return get_product_size(job.record) - job.entry_count * get_item_size(job.record.magnitude_bits)


class JobTable:
    def __init__(self, epoch: int, send_to_scheduler: Callable[[Message], None]) -> None:
        self.epoch = epoch
        self.send_to_scheduler = send_to_scheduler
        self.jobs: dict[str, ActiveJob] = {}
        """By run ID."""
        self.started: dict[str, ActiveJob] = {}
        self.consumer_job_counts = Counter[str | None]()
        self._held_jobs = defaultdict[str | int, set[ActiveJob]](set)
        """By the key of `hold_job`."""
        self.max_worker_count = sys.maxsize
        """During a preemption, jobs that need more workers are held."""
        self.queue = JobQueue()
        self.may_start = asyncio.Event()
        self.on_stop: Callable[[JobRecord], None] = lambda record: None

    def add_job(self, record: JobRecord, groups_by_b: bool, client_name: str) -> ActiveJob:
        job = self.jobs[record.run_id] = ActiveJob(record)
        self.consumer_job_counts[record.consumer_id] += 1
        self.queue.add_job(
            record.run_id,
            record.shape,
            (record.a_id, record.b_id),
            record.submitted_at,
            record.consumer_id,
            groups_by_b,
            client_name,
            is_bulk=record.request_index > 0,
        )
        self.may_start.set()
        return job

    def remove_job(self, job: ActiveJob) -> None:
        self._stop_job(job)
        job.has_disk_reservation = False
        del self.jobs[job.record.run_id]
        self.consumer_job_counts[job.record.consumer_id] -= 1
        if not self.consumer_job_counts[job.record.consumer_id]:
            del self.consumer_job_counts[job.record.consumer_id]
        if job.hold_key in self._held_jobs:
            self._held_jobs[job.hold_key].discard(job)
        self.queue.remove_job(job.record.run_id)
        self.may_start.set()

    def send_position(self, job: ActiveJob) -> None:
        """Give a started job the priority of its position in the queue."""
        if job.run and (plan := job.record.plan):
            size_class = self.queue.get_position(job.record.run_id).size_class
            group = self.queue.assign_group(job.record.run_id, plan.cost_s, plan.interleave_count)
            self.send_to_scheduler(PromoteJob(job.record.run_id, size_class, group))

    def requeue_job(self, job: ActiveJob) -> None:
        """Take the job from the scheduler, and let it start again."""
        if self.jobs.get(job.record.run_id) is job:
            self._stop_job(job)
            self.queue.set_running(job.record.run_id, False)
            self.may_start.set()

    def delay_job(self, job: ActiveJob, delay: Delay | None, delay_s: float) -> None:
        """Take the job from the scheduler for `delay_s`. Later jobs run in the meantime."""
        self._stop_job(job)
        job.delay = delay
        self.queue.suspend_job(job.record.run_id)
        self.may_start.set()
        asyncio.get_running_loop().call_later(delay_s, self.requeue_job, job)

    def hold_job(self, job: ActiveJob, key: str | int) -> None:
        """Keep the job from the scheduler until `resume_jobs` gets `key`.

        The key is the number of workers that the job needs, the ID of the consumer whose result space it
        awaits, or its own run ID while it awaits a reader.
        """
        self._stop_job(job)
        job.hold_key = key
        self._held_jobs[key].add(job)

    def resume_jobs(self, key: str | int) -> None:
        for job in self._held_jobs.pop(key, ()):
            self.requeue_job(job)
        self.may_start.set()

    def resume_jobs_for_fleet(self, usable_count: int) -> None:
        usable_count = min(usable_count, self.max_worker_count)
        for count in [key for key in self._held_jobs if isinstance(key, int) and key <= usable_count]:
            self.resume_jobs(count)

    def _stop_job(self, job: ActiveJob) -> None:
        if job.run:
            job.run = job.opened_at = None
            del self.started[job.record.run_id]
            self.send_to_scheduler(StopJob(job.record.run_id))
            self.on_stop(job.record)
