"""Gives the records of version 0.2.0 and earlier their checksums."""

import contextlib

import msgspec

from privmm.errors import ClusterUnavailableError
from privmm.metadata.backup_records import get_backup_types
from privmm.metadata.catalog import Catalog, RecordKey
from privmm.metadata.records import Record
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS

_MAX_BATCH_BYTES = 1 << 19
_AUDIT_PREFIXES = ("audit/", "data-audit/")


async def add_checksums(catalog: Catalog) -> None:
    """Write the lasting records again, unchanged. Call this before any subscriber takes that for a change.

    The audit trail is left out, because its length would delay the start. If the store refuses writes, the
    next start continues.
    """
    types = {item for prefix, item in get_backup_types().items() if prefix not in _AUDIT_PREFIXES}
    with contextlib.suppress(ClusterUnavailableError):
        while keys := [key for key in catalog.unverified_keys if key[0] in types]:
            keys.sort(key=lambda key: catalog.get_revision(*key), reverse=True)
            while keys:
                writes = _pop_batch(catalog, keys)
                if writes:
                    await catalog.transact({key: catalog.get_revision(*key) for key in writes}, writes)


def _pop_batch(catalog: Catalog, keys: list[RecordKey]) -> dict[RecordKey, Record | None]:
    """Take records from the end of `keys`, and skip those that another coordinator has written since."""
    writes: dict[RecordKey, Record | None] = {}
    size_bytes = 0
    while keys and len(writes) < MAX_TRANSACTION_OPERATIONS:
        if keys[-1] in catalog.unverified_keys:
            record = catalog.get(*keys[-1])
            size_bytes += len(msgspec.msgpack.encode(record))
            if writes and size_bytes > _MAX_BATCH_BYTES:
                break
            writes[keys[-1]] = record
        keys.pop()
    return writes
