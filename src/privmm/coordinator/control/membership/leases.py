"""A coordinator's two leases, and the choice of the one that bounds its silence.

Saturated links delay renewals, and the load that saturates them makes a wrong failover cost minutes. So the
short lease applies only under a light load.
"""

import time

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, Record
from privmm.metadata.store import MetadataStore

SHORT_TTL_S = 4
LONG_TTL_S = 16
LARGE_LOAD_ENTRY_COUNT = 1 << 28
"""The entries of the unfinished jobs' inputs and products. This many can saturate a link for seconds."""


class Lease:
    def __init__(self, store: MetadataStore, ttl_s: int) -> None:
        self._store, self.ttl_s = store, ttl_s
        self.id = 0
        self._expires_at = 0.0

    @property
    def is_valid(self) -> bool:
        return time.monotonic() < self._expires_at

    async def refresh(self) -> None:
        """Renew the lease, or replace it if it has expired. A node that completes no write must lose it."""
        if self._store.write_stall_s > self.ttl_s / 2:
            await self._store.probe_write()
        started_at = time.monotonic()
        if not self.id or not await self._store.renew_lease(self.id):
            self.id = await self._store.grant_lease(self.ttl_s)
        self._expires_at = started_at + self.ttl_s


class Leases:
    def __init__(self, catalog: Catalog) -> None:
        self.short, self.long = Lease(catalog.store, SHORT_TTL_S), Lease(catalog.store, LONG_TTL_S)
        self._entry_counts: dict[str, int] = {}
        """By unfinished job."""
        self._total_entry_count = 0
        for name, job in catalog.get_all(JobRecord).items():
            self._observe_change(JobRecord, name, job)
        catalog.subscribe(self._observe_change)

    @property
    def has_large_load(self) -> bool:
        """Every coordinator knows this before the first share leaves, and through a failover."""
        return self._total_entry_count >= LARGE_LOAD_ENTRY_COUNT

    def select_lease(self) -> Lease:
        return self.long if self.has_large_load else self.short

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type is JobRecord:
            self._total_entry_count -= self._entry_counts.pop(name, 0)
        if isinstance(record, JobRecord) and not record.is_terminal:
            row_count, inner_count, column_count = record.shape
            self._entry_counts[name] = inner_count * (row_count + column_count) + row_count * column_count
            self._total_entry_count += self._entry_counts[name]
