"""A typed in-memory mirror of the metadata store, kept current by a watch."""

import asyncio
import logging
import secrets
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import msgspec

from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata.checksums import encode_record, has_checksum, verify_record
from privmm.metadata.deletion_records import DeletionRecord, list_deleted_owners
from privmm.metadata.records import JobRecord, Record
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS, Entry, MetadataStore, Write

MIRROR_TIMEOUT_S = 10.0
RELOAD_DELAY_S = 0.2

RecordT = TypeVar("RecordT", bound=Record)
RecordKey = tuple[type[Record], str]
Subscriber = Callable[[type[Record], str, Record | None], None]

logger = logging.getLogger(__name__)


@dataclass
class _Table:
    records: dict[str, Any] = field(default_factory=dict)
    groups: dict[str, dict[str, Any]] = field(default_factory=dict)

    def set_record(self, name: str, record: Record | None) -> None:
        group, separator, _ = name.partition("/")
        indexes = [self.records, self.groups.setdefault(group, {})] if separator else [self.records]
        for index in indexes:
            if record is None:
                index.pop(name, None)
            else:
                index[name] = record
        if separator and not self.groups[group]:
            del self.groups[group]


class Catalog:
    """Reads are synchronous and may lag behind the store. The mirror never moves backwards."""

    def __init__(self, store: MetadataStore) -> None:
        self.store = store
        self.unverified_keys: set[RecordKey] = set()
        """The records that are stored without a checksum."""
        self._types = get_record_types()
        self._tables: defaultdict[type[Record], _Table] = defaultdict(_Table)
        self._key_revisions: dict[str, int] = {}
        self._revision = 0
        self._subscribers: list[Subscriber] = []
        self._changed = asyncio.Event()
        self._watch_task: asyncio.Task[None] | None = None
        self._revision_lock = asyncio.Lock()
        self._next_revision_read: asyncio.Task[int] | None = None

    async def start(self) -> None:
        await self._load_snapshot()
        self._watch_task = asyncio.create_task(self._follow_store())

    async def close(self) -> None:
        """Stop the watch. The store stays open."""
        if self._watch_task is not None:
            self._watch_task.cancel()
            await asyncio.wait([self._watch_task])

    def get(self, record_type: type[RecordT], name: str) -> RecordT | None:
        return self.get_all(record_type).get(name)

    def get_revision(self, record_type: type[Record], name: str) -> int:
        """Return the revision of the record's last write, or 0 if it is absent."""
        return self._key_revisions.get(record_type.PREFIX + name, 0)

    def get_all(self, record_type: type[RecordT]) -> Mapping[str, RecordT]:
        """Return a live view by name. Copy it before an iteration that awaits."""
        return self._tables[record_type].records

    def get_group(self, record_type: type[RecordT], group: str) -> Mapping[str, RecordT]:
        """Return the records named "<group>/...", by full name. The view is valid until the next await."""
        return self._tables[record_type].groups.get(group, {})

    def subscribe(self, callback: Subscriber) -> None:
        """Call `callback` for each later change, after its whole transaction is in the mirror."""
        self._subscribers.append(callback)

    async def synchronize(self) -> None:
        """Return when the mirror holds every write that was acknowledged before the call."""
        if self._next_revision_read is None:
            self._next_revision_read = asyncio.create_task(self._read_store_revision())
            # Retrieves the exception when every caller was cancelled.
            self._next_revision_read.add_done_callback(lambda task: task.cancelled() or task.exception())
        try:
            async with asyncio.timeout(MIRROR_TIMEOUT_S + 1):
                revision = await asyncio.shield(self._next_revision_read)
        except TimeoutError:
            raise ClusterUnavailableError("the metadata store has no quorum or does not answer") from None
        await self._wait_for_revision(revision)

    async def confirm_mirror(self) -> None:
        """Like `synchronize`, but one member's read suffices if it returns the mirror's revision.

        A damaged member can hide a lag of exactly the writes that it lacks. So no record that is returned to
        a client may depend on this.
        """
        if await self.store.get_member_revision() != self._revision:
            await self.synchronize()

    async def transact(
        self, expected: Mapping[RecordKey, int], writes: Mapping[RecordKey, Record | None]
    ) -> bool:
        """Apply `writes` atomically if each record in `expected` has that revision, where 0 means absent.

        On return the mirror reflects the outcome. False can also mean that a retried attempt of this
        call was applied, so the caller reads the records again and decides.
        """
        return await self.commit_writes(expected, writes) is not None

    async def commit_writes(
        self, expected: Mapping[RecordKey, int], writes: Mapping[RecordKey, Record | None], lease_id: int = 0
    ) -> int | None:
        """Like `transact`, but attach the records to `lease_id`, and return the new revision or None."""
        # One comparison more is allowed for the request horizon, which callers do not count.
        if max(len(expected) - 1, len(writes)) > MAX_TRANSACTION_OPERATIONS:
            raise ValueError(f"a transaction exceeds {MAX_TRANSACTION_OPERATIONS} comparisons or writes")
        if owner_ids := list_deleted_owners(writes, self.get_all(JobRecord)):
            deletion = DeletionRecord(owner_ids=tuple(owner_ids))
            writes = {**writes, (DeletionRecord, secrets.token_hex(8)): deletion}
        revision = await self.store.transact(
            {record_type.PREFIX + name: revision for (record_type, name), revision in expected.items()},
            [
                _create_write(record_type.PREFIX + name, record, lease_id)
                for (record_type, name), record in writes.items()
            ],
        )
        if revision is None:
            await self.synchronize()
        else:
            await self._wait_for_revision(revision)
        return revision

    async def wait_until(self, predicate: Callable[[], object], timeout_s: float | None) -> bool:
        """Evaluate `predicate` now and after each change. Return False if `timeout_s` passes first."""
        try:
            async with asyncio.timeout(timeout_s):
                while not predicate():
                    await self._changed.wait()
        except TimeoutError:
            return bool(predicate())
        return True

    async def _read_store_revision(self) -> int:
        async with self._revision_lock:
            # A read in flight may predate a later caller's writes, so later callers share the next read.
            self._next_revision_read = None
            return await self.store.get_revision()

    async def _wait_for_revision(self, revision: int) -> None:
        if not await self.wait_until(lambda: self._revision >= revision, MIRROR_TIMEOUT_S):
            raise ClusterUnavailableError(
                f"the metadata mirror did not reach revision {revision} within {MIRROR_TIMEOUT_S:g} s"
            )

    async def _follow_store(self) -> None:
        is_snapshot_needed = False
        while True:
            try:
                if is_snapshot_needed:
                    await self._load_snapshot()
                async for entries in self.store.watch(self._revision):
                    self._apply_entries(entries, entries[-1].revision)
            except PrivmmError as error:
                logger.warning("metadata_watch_interrupted", extra={"error": str(error)})
            is_snapshot_needed = True
            await asyncio.sleep(RELOAD_DELAY_S)

    async def _load_snapshot(self) -> None:
        entries, revision = await self.store.read_all()
        changes = [entry for entry in entries if self._key_revisions.get(entry.key) != entry.revision]
        changes.sort(key=lambda entry: entry.revision)
        deleted_keys = self._key_revisions.keys() - {entry.key for entry in entries}
        self._apply_entries([Entry(key, None, revision) for key in deleted_keys] + changes, revision)

    def _apply_entries(self, entries: Sequence[Entry], revision: int) -> None:
        # Decoding comes first: a mirror that skipped a record would let collection delete its chunks.
        changes = list(self._decode_entries(entries))
        for entry, record_type, name, record in changes:
            self._tables[record_type].set_record(name, record)
            if entry.value is None or has_checksum(entry.value):
                self.unverified_keys.discard((record_type, name))
            else:
                self.unverified_keys.add((record_type, name))
            if record is None:
                self._key_revisions.pop(entry.key, None)
            else:
                self._key_revisions[entry.key] = entry.revision
        self._revision = revision
        for _, record_type, name, record in changes:
            for callback in self._subscribers:
                try:
                    callback(record_type, name, record)
                except Exception:
                    logger.exception("catalog_subscriber_failed")
        self._changed.set()
        self._changed.clear()

    def _decode_entries(
        self, entries: Sequence[Entry]
    ) -> Iterator[tuple[Entry, type[Record], str, Record | None]]:
        for entry in entries:
            verify_record(entry.key, entry.value or b"")
            prefix, separator, name = entry.key.partition("/")
            record_type = self._types.get(prefix + separator)
            if record_type is None:
                continue
            try:
                record = (
                    None if entry.value is None else msgspec.msgpack.decode(entry.value, type=record_type)
                )
            except msgspec.DecodeError as error:
                raise PrivmmError(
                    f"cannot decode the record {entry.key}, which a newer privmm may have written: {error}"
                ) from error
            yield entry, record_type, name, record


def _create_write(key: str, record: Record | None, lease_id: int) -> Write:
    return Write(key, None if record is None else encode_record(key, record), lease_id)


def get_record_types() -> dict[str, type[Record]]:
    """Return the imported record types, by prefix."""
    return {record_type.PREFIX: record_type for record_type in Record.__subclasses__()}
