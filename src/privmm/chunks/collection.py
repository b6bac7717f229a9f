"""Deletes the chunk files and records that nothing can use any more.

Invariant: a record gains a chunk only in a transaction that requires the chunk's owner to be protected,
by an UploadRecord or by a non-terminal job: its `mask_owner_id`, and the chunks of its `run_id` that name its
current plan. Protection starts before the first such file is written, and never resumes. So a file that
existed before a synchronization, and is neither referenced nor protected after it, can never be referenced.

A restore is the exception: it writes old chunk IDs again, under a hold. So a deletion needs a synchronization
that shows no hold, and removes only the version of the file that existed before that synchronization.

Holder lists play no part: only trimming.py deletes a copy of a referenced chunk.
"""

import time
from collections import deque
from collections.abc import Collection, Container

from privmm.chunks.context import MaintenanceContext
from privmm.chunks.format import get_owner_id, get_plan_prefix
from privmm.chunks.index import get_chunk_index
from privmm.metadata.backup_records import is_collection_suspended
from privmm.metadata.records import JobRecord, MatrixRecord, Record, RequestRecord, ResultRecord, UploadRecord
from privmm.metadata.transactions import delete_records

SECOND_DELETION_DELAY_S = 3.0
"""A repair that was in flight at a chunk's release can write its file after the first deletion."""
SWEEP_INTERVAL_S = 30.0
MIN_SWEEP_INTERVAL_S = 1.0
SWEEP_INTERVAL_PER_FILE_S = 1e-4
"""About 50 times the cost of a sweep. Its measured duration would include every wait for a busy core."""


class Collector:
    def __init__(self, context: MaintenanceContext, preserved_ids: Container[str] = ()) -> None:
        self._context = context
        self._preserved_ids = preserved_ids
        self._catalog = context.catalog
        self._index = get_chunk_index(context.catalog)
        self._run_ids_by_job: dict[str, str] = {}
        """Only for jobs whose results are kept: those that are queued, running or succeeded."""
        self._retained_run_ids: set[str] = set()
        self._unfinished_jobs: dict[str, JobRecord] = {}
        """By run ID."""
        self._discarded_run_ids: set[str] = set()
        self._released_chunk_ids: set[str] = set()
        self._second_deletions = deque[tuple[float, set[str]]]()
        self._is_sweep_requested = True
        self._earliest_sweep_at = self._latest_sweep_at = 0.0
        for record_type in (JobRecord, ResultRecord):
            for name, record in self._catalog.get_all(record_type).items():
                self._observe_record(record_type, name, record)
        self._catalog.subscribe(self._observe_record)
        self._index.subscribe(self._observe_chunk)

    async def delete_files(self) -> None:
        """Delete the files of released chunks, and sweep the directory for orphans if that is due."""
        if is_collection_suspended(self._catalog):
            return
        chunk_ids = set(self._released_chunk_ids)
        await self._delete_unusable_files(chunk_ids)
        self._released_chunk_ids -= chunk_ids
        if chunk_ids:
            self._second_deletions.append((time.monotonic() + SECOND_DELETION_DELAY_S, chunk_ids))
        while self._second_deletions and self._second_deletions[0][0] < time.monotonic():
            await self._delete_unusable_files(self._second_deletions.popleft()[1])
        started_at = time.monotonic()
        if started_at < (self._earliest_sweep_at if self._is_sweep_requested else self._latest_sweep_at):
            return
        self._is_sweep_requested = False
        store = self._context.chunks.store
        file_ids = await store.list_chunks() | await store.list_quarantined_chunks()
        orphan_ids = file_ids - self._index.references.keys()
        self._earliest_sweep_at = started_at + max(
            MIN_SWEEP_INTERVAL_S, len(file_ids) * SWEEP_INTERVAL_PER_FILE_S
        )
        self._latest_sweep_at = started_at + SWEEP_INTERVAL_S
        self._earliest_sweep_at = min(self._earliest_sweep_at, self._latest_sweep_at)
        self._released_chunk_ids |= orphan_ids

    async def delete_records(self) -> None:
        """On the leader, delete expired uploads and the results of deleted, failed and cancelled jobs."""
        catalog = self._catalog
        self._discarded_run_ids = {
            run_id
            for run_id in self._discarded_run_ids - self._retained_run_ids
            if catalog.get_group(ResultRecord, run_id)
        }
        if not self._context.membership.is_leader:
            return
        now = time.time()
        keys: list[tuple[type[Record], str]] = [
            (ResultRecord, name)
            for run_id in self._discarded_run_ids
            for name in catalog.get_group(ResultRecord, run_id)
        ]
        await delete_records(catalog, keys)
        expired_uploads = {
            name: (catalog.get_revision(UploadRecord, name), upload.request_name)
            for name, upload in catalog.get_all(UploadRecord).items()
            if upload.expires_at < now
        }
        for name, (revision, request_name) in expired_uploads.items():
            keys = [(UploadRecord, name), *([(RequestRecord, request_name)] if request_name else [])]
            await catalog.transact({(UploadRecord, name): revision}, dict.fromkeys(keys))

    async def _delete_unusable_files(self, chunk_ids: Collection[str]) -> None:
        store, candidate_ids = self._context.chunks.store, list(filter(self._is_unusable, chunk_ids))
        if not candidate_ids or not (versions := await store.get_versions(candidate_ids)):
            return
        await self._catalog.synchronize()
        if is_collection_suspended(self._catalog):
            self._is_sweep_requested = True
        else:
            await store.delete({key: version for key, version in versions.items() if self._is_unusable(key)})

    def _is_unusable(self, chunk_id: str) -> bool:
        owner_id = get_owner_id(chunk_id)
        job, masks_job = (self._unfinished_jobs.get(key) for key in (owner_id, owner_id.rpartition("-")[0]))
        return (
            chunk_id not in self._index.references
            and chunk_id not in self._preserved_ids
            and self._catalog.get(UploadRecord, owner_id) is None
            and not (job and (not job.plan or chunk_id.startswith(get_plan_prefix(owner_id, job.plan.id))))
            and not (masks_job and owner_id == masks_job.mask_owner_id)
        )

    def _observe_chunk(self, chunk_id: str) -> None:
        if chunk_id not in self._index.references:
            self._released_chunk_ids.add(chunk_id)

    def _observe_record(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is JobRecord:
            self._observe_job(name, record if isinstance(record, JobRecord) else None)
        elif isinstance(record, ResultRecord) and record.run_id not in self._retained_run_ids:
            self._discarded_run_ids.add(record.run_id)
        elif record_type is UploadRecord and record is None and not self._catalog.get(MatrixRecord, name):
            self._is_sweep_requested = True

    def _observe_job(self, name: str, job: JobRecord | None) -> None:
        is_retained = job is not None and job.state not in ("failed", "cancelled")
        previous_run_id = self._run_ids_by_job.pop(name, None)
        if previous_run_id is not None:
            unfinished = self._unfinished_jobs.pop(previous_run_id, None)
            if job is None or not is_retained or job.run_id != previous_run_id:
                self._discarded_run_ids.add(previous_run_id)
                self._is_sweep_requested |= unfinished is not None
            elif unfinished and unfinished.plan:
                self._is_sweep_requested |= job.mask_owner_id != unfinished.mask_owner_id  # A new plan.
            self._retained_run_ids.discard(previous_run_id)
        if job is not None and is_retained:
            self._run_ids_by_job[name] = job.run_id
            self._retained_run_ids.add(job.run_id)
            if not job.is_terminal:
                self._unfinished_jobs[job.run_id] = job
