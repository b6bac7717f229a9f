"""Indexes over the unfinished jobs and the sharing sets, kept current from the catalog."""

import heapq
from collections import Counter, defaultdict

from privmm.coordinator.control.job_planner import get_size_class
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, Record, SharingSetRecord


class JobIndex:
    def __init__(self, catalog: Catalog) -> None:
        self.unfinished: dict[str, JobRecord] = {}
        self.running: dict[str, JobRecord] = {}
        self.queues: defaultdict[int, dict[str, JobRecord]] = defaultdict(dict)
        """Queued jobs by size class, oldest first."""
        self.replanned: dict[str, JobRecord] = {}
        """Queued jobs that have run before."""
        self.use_counts: Counter[str] = Counter()
        """Unfinished jobs by input."""
        self.sets_by_matrix: dict[str, dict[str, SharingSetRecord]] = {}
        self._set_matrices: dict[str, str] = {}
        self._half_times: list[tuple[float, str]] = []
        self._urgent: dict[str, JobRecord] = {}
        for job in sorted(catalog.get_all(JobRecord).values(), key=lambda job: job.submitted_at):
            self._observe_change(JobRecord, job.id, job)
        for record in catalog.get_all(SharingSetRecord).values():
            self._observe_change(SharingSetRecord, record.id, record)
        catalog.subscribe(self._observe_change)

    def list_sets(self, job: JobRecord) -> list[SharingSetRecord]:
        return [
            s for matrix_id in {job.a_id, job.b_id} for s in self.sets_by_matrix.get(matrix_id, {}).values()
        ]

    def update_urgent_jobs(self, now: float) -> dict[str, JobRecord]:
        """Return the unfinished jobs that have used half of the time to their deadlines."""
        while self._half_times and self._half_times[0][0] <= now:
            job = self.unfinished.get(heapq.heappop(self._half_times)[1])
            if job and _get_half_time(job) <= now:
                self._urgent[job.id] = job
        if len(self._half_times) > 2 * len(self.unfinished) + 1024:
            self._half_times = sorted(entry for entry in self._half_times if entry[1] in self.unfinished)
        return self._urgent

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is JobRecord:
            self._remove_job(name)
            if isinstance(record, JobRecord) and not record.is_terminal:
                self._add_job(record)
        elif isinstance(record, SharingSetRecord):
            self._set_matrices[name] = record.matrix_id
            self.sets_by_matrix.setdefault(record.matrix_id, {})[name] = record
        elif record_type is SharingSetRecord and (matrix_id := self._set_matrices.pop(name, None)):
            del self.sets_by_matrix[matrix_id][name]
            if not self.sets_by_matrix[matrix_id]:
                del self.sets_by_matrix[matrix_id]

    def _add_job(self, job: JobRecord) -> None:
        self.unfinished[job.id] = job
        self.use_counts.update((job.a_id, job.b_id))
        heapq.heappush(self._half_times, (_get_half_time(job), job.id))
        if job.state == "running":
            self.running[job.id] = job
        else:
            (self.replanned if job.plan else self.queues[get_size_class(job)])[job.id] = job

    def _remove_job(self, job_id: str) -> None:
        if job := self.unfinished.pop(job_id, None):
            for index in (self.running, self.replanned, self._urgent, self.queues[get_size_class(job)]):
                index.pop(job_id, None)
            for matrix_id in (job.a_id, job.b_id):
                self.use_counts[matrix_id] -= 1
                if not self.use_counts[matrix_id]:
                    del self.use_counts[matrix_id]


def _get_half_time(job: JobRecord) -> float:
    return (job.submitted_at + job.deadline_at) / 2
