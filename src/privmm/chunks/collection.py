"""Finds the chunk files and records that nothing can use any more. unlinking.py decides on each file.

Invariant: a record gains a chunk only in a transaction that requires the chunk's owner to be protected,
by an UploadRecord or by a non-terminal job: its `mask_owner_id`, and the chunks of its `run_id` that name its
current plan. Protection starts before the first such file is written, and never resumes. So a file that
existed before a synchronization, and is neither referenced nor protected after it, gains no reference.

A restore is the exception: it writes old chunk IDs again, under a hold. So a deletion needs a synchronization
that shows no hold, and removes only the version of the file that existed before that synchronization.

Holder lists play no part: only trimming.py deletes a copy of a referenced chunk.
"""

import time
from collections import deque
from collections.abc import Iterable

from privmm.chunks.context import MaintenanceContext
from privmm.chunks.index import get_chunk_index
from privmm.chunks.owners import MIN_RETAINED_OWNER_COUNT, get_owner_index
from privmm.chunks.preservation import Preserver
from privmm.chunks.unlinking import FileState, Unlinker
from privmm.metadata.backup_records import is_collection_suspended
from privmm.metadata.deletion_records import DeletionRecord
from privmm.metadata.records import JobRecord, Record, RequestRecord, ResultRecord, UploadRecord
from privmm.metadata.transactions import delete_records

SECOND_DELETION_DELAY_S = 3.0
"""A repair that was in flight at a chunk's release can write its file after the first deletion."""
SWEEP_INTERVAL_S = 30.0
MIN_SWEEP_INTERVAL_S = 1.0
SWEEP_INTERVAL_PER_FILE_S = 1e-4
"""About 50 times the cost of a sweep. Its measured duration would include every wait for a busy core."""


class Collector:
    def __init__(self, context: MaintenanceContext, preserver: Preserver) -> None:
        self._context = context
        self._preserver = preserver
        self._unlinker = Unlinker(context, preserver)
        self._catalog = context.catalog
        self._index, self._owners = get_chunk_index(context.catalog), get_owner_index(context.catalog)
        self._unfinished_jobs: dict[str, JobRecord] = {}
        """By job ID."""
        self._unchecked_run_ids: set[str] = set()
        """Those whose results may have to be deleted."""
        self._candidate_ids: set[str] = set()
        self._deleted_owner_ids: set[str] = set()
        """Those whose preserved files have yet to be reconsidered."""
        self._second_deletions = deque[tuple[float, set[str]]]()
        self._is_sweep_requested = True
        self._earliest_sweep_at = self._latest_sweep_at = 0.0
        self._deletion_revision = self._swept_revision = 0
        """Of the latest DeletionRecord, and of the latest before the last sweep."""
        for record_type in (JobRecord, ResultRecord, DeletionRecord):
            for name, record in self._catalog.get_all(record_type).items():
                self._observe_record(record_type, name, record)
        self._catalog.subscribe(self._observe_record)
        self._index.subscribe(self._observe_chunk)

    async def delete_files(self) -> None:
        """Delete the files of released chunks, and sweep the directory for orphans if that is due."""
        if self._deleted_owner_ids:
            self._preserver.discard_owners(self._deleted_owner_ids)
            self._deleted_owner_ids = set()
        store, released_ids = self._context.chunks.store, set(self._preserver.released_ids)
        chunk_ids = self._candidate_ids | released_ids
        if is_collection_suspended(self._catalog) or not await self._unlink_files(chunk_ids):
            return
        self._candidate_ids -= chunk_ids
        self._preserver.released_ids -= released_ids
        if len(self._owners.deleted_ids) >= MIN_RETAINED_OWNER_COUNT:  # Only pruning needs this write.
            store.applied_revision = self._swept_revision
        if chunk_ids:
            self._second_deletions.append((time.monotonic() + SECOND_DELETION_DELAY_S, chunk_ids))
        while self._second_deletions and self._second_deletions[0][0] < time.monotonic():
            await self._unlink_files(self._second_deletions.popleft()[1])
        started_at = time.monotonic()
        if started_at < (self._earliest_sweep_at if self._is_sweep_requested else self._latest_sweep_at):
            return
        self._is_sweep_requested = False
        has_results = any(map(self._has_discarded_results, self._unchecked_run_ids))  # Their files stay.
        revision = self._swept_revision if has_results else self._deletion_revision
        file_ids = await store.list_chunks() | await store.list_quarantined_chunks()
        interval_s = max(MIN_SWEEP_INTERVAL_S, len(file_ids) * SWEEP_INTERVAL_PER_FILE_S)
        self._earliest_sweep_at = started_at + min(interval_s, SWEEP_INTERVAL_S)
        self._latest_sweep_at = started_at + SWEEP_INTERVAL_S
        self._candidate_ids |= file_ids - self._index.references.keys()
        self._swept_revision = revision

    async def delete_records(self) -> None:
        """On the leader, delete expired uploads and the results of deleted, failed and cancelled jobs."""
        catalog = self._catalog
        self._unchecked_run_ids = set(filter(self._has_discarded_results, self._unchecked_run_ids))
        if not self._context.membership.is_leader:
            return
        now = time.time()
        keys: list[tuple[type[Record], str]] = [
            (ResultRecord, name)
            for run_id in self._unchecked_run_ids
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

    async def _unlink_files(self, chunk_ids: Iterable[str]) -> bool:
        """Return False if a hold or a restore prevents it."""
        ids = [key for key in chunk_ids if self._unlinker.classify_file(key) is not FileState.REQUIRED]
        if ids and (versions := await self._context.chunks.store.get_versions(ids)):
            await self._catalog.synchronize()
            if is_collection_suspended(self._catalog):
                self._is_sweep_requested = True
                return False
            deleted_ids = await self._unlinker.unlink_files(versions, {})
            if await self._context.chunks.store.get_versions(deleted_ids):  # The disk may be read-only.
                self._swept_revision = 0
        return True

    def _has_discarded_results(self, run_id: str) -> bool:
        job = self._owners.jobs.get(run_id)
        is_discarded = job.state in ("failed", "cancelled") if job else run_id in self._owners.deleted_ids
        return is_discarded and bool(self._catalog.get_group(ResultRecord, run_id))

    def _observe_chunk(self, chunk_id: str) -> None:
        if chunk_id not in self._index.references:
            self._candidate_ids.add(chunk_id)

    def _observe_record(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if isinstance(record, DeletionRecord):
            self._unchecked_run_ids.update(record.owner_ids)
            self._deleted_owner_ids.update(() if record.is_provisional else record.owner_ids)
            revision = self._catalog.get_revision(DeletionRecord, name)
            self._deletion_revision = max(self._deletion_revision, revision)
            self._is_sweep_requested = True
        elif isinstance(record, ResultRecord | JobRecord):
            self._unchecked_run_ids.add(record.run_id)
        previous = self._unfinished_jobs.pop(name, None) if record_type is JobRecord else None
        if isinstance(record, JobRecord):
            has_new_plan = bool(previous and previous.plan and previous.mask_owner_id != record.mask_owner_id)
            self._is_sweep_requested |= has_new_plan or record.state in ("failed", "cancelled")
            if not record.is_terminal:
                self._unfinished_jobs[name] = record
