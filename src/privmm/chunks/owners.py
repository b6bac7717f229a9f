"""Which owners of chunks exist and which were deleted, and how long the records of deletions are kept."""

import contextlib
import weakref
from collections import Counter

from msgspec.structs import replace

from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.deletion_records import DeletionRecord
from privmm.metadata.records import (
    CoordinatorRecord,
    InventoryRecord,
    JobRecord,
    MatrixRecord,
    Record,
    ResultRecord,
    RetirementRecord,
)
from privmm.metadata.transactions import delete_records

MIN_RETAINED_OWNER_COUNT = 20_000
"""The latest deletions stay although every disk has applied them: an old disk or a late write may follow."""
MAX_RETAINED_OWNER_COUNT = 250_000
"""More than a cluster holds at once. A disk that has missed more deletions preserves the oldest's chunks."""


class OwnerIndex:
    def __init__(self, catalog: Catalog) -> None:
        self.jobs: dict[str, JobRecord] = {}
        """By run ID."""
        self.deleted_ids = Counter[str]()
        self._catalog = catalog
        self._records: dict[tuple[type[Record], str], Record] = {}
        for record_type in (JobRecord, DeletionRecord):
            for name, record in catalog.get_all(record_type).items():
                self._update_record(record_type, name, record)
        catalog.subscribe(self._update_record)

    async def record_earlier_deletions(self) -> None:
        """Name the absent owners of results and reordered copies, which up to 0.4.0 counted as deleted."""
        catalog = self._catalog
        matrices = catalog.get_all(MatrixRecord)
        owner_ids = {result.run_id for result in catalog.get_all(ResultRecord).values()} - self.jobs.keys()
        owner_ids |= {item.source_id for item in matrices.values() if item.source_id} - matrices.keys()
        if owner_ids and all(
            item.applied_revision is None for item in catalog.get_all(InventoryRecord).values()
        ):
            record = DeletionRecord(owner_ids=tuple(owner_ids))
            with contextlib.suppress(ClusterUnavailableError):  # A full store must still start.
                await catalog.transact({}, {(DeletionRecord, "upgrade"): record})

    async def prune_deletions(self) -> None:
        """Withdraw the deletions of restored owners, and drop the oldest deletions."""
        catalog, matrices = self._catalog, self._catalog.get_all(MatrixRecord)
        restored_ids = (self.deleted_ids.keys() & matrices) | (self.deleted_ids.keys() & self.jobs)
        for name in list(catalog.get_all(DeletionRecord)) if restored_ids else ():
            key, record = (DeletionRecord, name), catalog.get(DeletionRecord, name)
            owner_ids = record.owner_ids if record else ()
            retained_ids = tuple(item for item in owner_ids if item not in matrices and item not in self.jobs)
            if record and retained_ids != owner_ids:
                updated = replace(record, owner_ids=retained_ids) if retained_ids else None
                await catalog.transact({key: catalog.get_revision(*key)}, {key: updated})
        await delete_records(catalog, [(DeletionRecord, name) for name in self._list_droppable_deletions()])

    def _list_droppable_deletions(self) -> list[str]:
        catalog, records = self._catalog, self._catalog.get_all(DeletionRecord)
        applied_revisions = [
            inventory.applied_revision or 0
            for name, inventory in catalog.get_all(InventoryRecord).items()
            if catalog.get(CoordinatorRecord, name) or not catalog.get(RetirementRecord, name)
        ]
        applied_revision, names, owner_count = min(applied_revisions, default=0), [], self.deleted_ids.total()
        for revision, name in sorted((catalog.get_revision(DeletionRecord, name), name) for name in records):
            limit = MIN_RETAINED_OWNER_COUNT if revision <= applied_revision else MAX_RETAINED_OWNER_COUNT
            owner_count -= len(records[name].owner_ids)
            if owner_count < limit:
                break
            names.append(name)
        return names

    def _update_record(self, record_type: type[Record], name: str, record: Record | None) -> None:
        previous = self._records.pop((record_type, name), None)
        if isinstance(previous, JobRecord):
            self.jobs.pop(previous.run_id, None)
        elif isinstance(previous, DeletionRecord):
            for owner_id in previous.owner_ids:
                self.deleted_ids[owner_id] -= 1
                if not self.deleted_ids[owner_id]:
                    del self.deleted_ids[owner_id]
        if isinstance(record, JobRecord):
            self._records[record_type, name] = self.jobs[record.run_id] = record
        elif isinstance(record, DeletionRecord):
            self._records[record_type, name] = record
            self.deleted_ids.update(record.owner_ids)


_indexes = weakref.WeakKeyDictionary[Catalog, OwnerIndex]()


def get_owner_index(catalog: Catalog) -> OwnerIndex:
    """Return the one index of a started `catalog`."""
    if catalog not in _indexes:
        _indexes[catalog] = OwnerIndex(catalog)
    return _indexes[catalog]
