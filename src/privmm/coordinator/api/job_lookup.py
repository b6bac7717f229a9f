"""Indexes over the catalog's jobs, so that no request scans them all."""

import asyncio
from collections import Counter
from collections.abc import Collection

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, JobState, Record, Reservation


class JobLookup:
    def __init__(self, catalog: Catalog) -> None:
        self.by_run_id: dict[str, JobRecord] = {}
        self.state_counts: Counter[JobState] = Counter()
        self.use_counts: Counter[str] = Counter()
        """By matrix ID, over all jobs."""
        self.pin_counts: Counter[str] = Counter()
        """By matrix ID, over unfinished jobs."""
        self.expiry_times: dict[str, float] = {}
        """By job ID."""
        self.submission_counts: Counter[str | float] = Counter()
        """By `request_id`, or without one by `submitted_at`."""
        self.reservations: dict[str, Reservation] = {}
        """This coordinator's small submissions in progress, by the ID of their first job."""
        self._by_id: dict[str, JobRecord] = {}
        self._waiters: dict[asyncio.Event, Collection[str]] = {}
        for name, job in catalog.get_all(JobRecord).items():
            self._apply_change(JobRecord, name, job)
        catalog.subscribe(self._apply_change)

    @property
    def unfinished_count(self) -> int:
        return self.state_counts["queued"] + self.state_counts["running"]

    def is_unfinished(self, run_id: str) -> bool:
        return run_id in self.by_run_id and not self.by_run_id[run_id].is_terminal

    async def wait_for_any(self, run_ids: Collection[str], timeout_s: float) -> None:
        """Return when one of the runs is terminal or deleted, or after `timeout_s`."""
        if not all(map(self.is_unfinished, run_ids)):
            return
        event = asyncio.Event()
        self._waiters[event] = run_ids
        timer = asyncio.get_running_loop().call_later(timeout_s, event.set)
        try:
            await event.wait()
        finally:
            timer.cancel()
            del self._waiters[event]

    def release_waiters(self) -> None:
        for event in self._waiters:
            event.set()

    def _apply_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is not JobRecord:
            return
        if previous := self._by_id.pop(name, None):
            del self.by_run_id[previous.run_id]
            self.expiry_times.pop(name, None)
            self._count_job(previous, -1)
        if isinstance(record, JobRecord):
            self._by_id[name] = self.by_run_id[record.run_id] = record
            self._count_job(record, 1)
            if record.is_terminal and record.result_ttl_s is not None:
                self.expiry_times[name] = (record.finished_at or record.deadline_at) + record.result_ttl_s
        if previous and not self.is_unfinished(previous.run_id):
            for event, run_ids in self._waiters.items():
                if previous.run_id in run_ids:
                    event.set()

    def _count_job(self, job: JobRecord, increment: int) -> None:
        self.state_counts[job.state] += increment
        submission_key = job.request_id or job.submitted_at
        self.submission_counts[submission_key] += increment
        if not self.submission_counts[submission_key]:
            del self.submission_counts[submission_key]
        for counts in (self.use_counts,) if job.is_terminal else (self.use_counts, self.pin_counts):
            for matrix_id in (job.a_id, job.b_id):
                counts[matrix_id] += increment
                if not counts[matrix_id]:
                    del counts[matrix_id]
