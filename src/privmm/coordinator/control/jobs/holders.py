"""The durable record of the identities that may hold a sharing set's shares. T counts all of them."""

import asyncio
import contextlib
import logging
import math
import time
from collections.abc import Callable, Collection

import aiohttp
from msgspec.structs import replace
from yarl import URL

from privmm.config import CoordinatorConfig, Endpoint
from privmm.coordinator.messages import HOLDER_ID_BYTES, split_holder_ids
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.etcd.store import EtcdStore
from privmm.metadata.records import CoordinatorRecord, SharingSetRecord
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS
from privmm.metadata.transactions import Transaction, run_transaction

MAX_CONTACT_GAP_S = 10.0
_START_TIME_INTERVAL_S = 5.0
WITNESS_PATH = "/v1/witness"
_PEER_TIMEOUT_S = 5.0
_logger = logging.getLogger(__name__)


def count_holders(record: SharingSetRecord) -> int:
    return len(record.holder_ids) // HOLDER_ID_BYTES


def count_eligible_workers(record: SharingSetRecord, holder_ids: set[bytes]) -> int:
    """Return how many of `holder_ids` are holders, or could all become holders."""
    recorded_ids = split_holder_ids(record)
    return min(len(holder_ids), len(holder_ids & recorded_ids) + record.holder_limit - len(recorded_ids))


def extend_holders(record: SharingSetRecord, holder_ids: Collection[bytes]) -> SharingSetRecord:
    """Return `record` with as many of `holder_ids` as its limit allows. A holder is never removed."""
    recorded_ids = split_holder_ids(record)
    new_ids = sorted(set(holder_ids) - recorded_ids)[: max(0, record.holder_limit - len(recorded_ids))]
    return replace(record, holder_ids=record.holder_ids + b"".join(new_ids))


async def add_holders(catalog: Catalog, set_id: str, holder_ids: Collection[bytes]) -> None:
    def build(transaction: Transaction) -> None:
        record = transaction.get(SharingSetRecord, set_id)
        if record and (extended_record := extend_holders(record, holder_ids)) != record:
            transaction.put(set_id, extended_record)

    await run_transaction(catalog, build)


async def delete_sharings(catalog: Catalog, is_selected: Callable[[SharingSetRecord], bool]) -> None:
    """Delete the selected sharing sets. Their running jobs are planned again."""
    while set_ids := [item.id for item in catalog.get_all(SharingSetRecord).values() if is_selected(item)]:
        await catalog.transact(
            {}, {(SharingSetRecord, set_id): None for set_id in set_ids[:MAX_TRANSACTION_OPERATIONS]}
        )


class HistoryWitness:
    """Deletes all sharing sets if the store may have gone back unnoticed, since an old copy lacks holders.

    A coordinator notices the loss only of writes that it has seen. So after its start, and after a gap in its
    contact with an external etcd, it needs a peer that has had no such gap. Hosted etcd needs no witness: it
    can go back only in a recovery, which deletes the sets itself.

    A restore restarts every member. So an interruption of any length is a gap, unless a member outlasts it.
    """

    def __init__(self, config: CoordinatorConfig, catalog: Catalog, session: aiohttp.ClientSession) -> None:
        self._config, self._catalog, self._session = config, catalog, session
        self._is_external = config.etcd is not None and not config.etcd.members
        self._confirmed_at = -math.inf
        """The start of the last linearizable read, which checks the store's history."""
        self._store = catalog.store if isinstance(catalog.store, EtcdStore) else None
        self._ended_watch_count = self._gap_count = 0
        self._start_times: dict[str, bytes] = {}
        self._start_times_read_at = -math.inf
        self._lock = asyncio.Lock()

    def check_contact(self) -> None:
        if self._is_external and (self._has_gap() or self._has_watch_ended()):
            raise ClusterUnavailableError(f"the contact of {self._config.name} with etcd was interrupted")

    async def check_continuity(self) -> None:
        """Raise unless this coordinator is a witness. A replaced machine does not end its watch at once."""
        await self._catalog.synchronize()
        await self._detect_restart()
        self.check_contact()

    async def run(self) -> None:
        while self._is_external:
            await asyncio.sleep(MAX_CONTACT_GAP_S / 10)
            with contextlib.suppress(ClusterUnavailableError):
                await self.confirm_history()
        await asyncio.Event().wait()

    async def confirm_history(self) -> None:
        if self._config.etcd is not None and not self._is_external:
            return
        started_at = time.monotonic()
        await self._catalog.synchronize()
        if self._has_watch_ended() or started_at > self._start_times_read_at + _START_TIME_INTERVAL_S:
            await self._detect_restart()
            await self._catalog.synchronize()
        gap_count = self._gap_count
        set_ids = set(self._catalog.get_all(SharingSetRecord)) if self._has_gap() else set()
        if set_ids:
            peers = self._catalog.get_all(CoordinatorRecord).values()
            answers = [self._ask_peer(peer.endpoint) for peer in peers if peer.name != self._config.name]
            if not any(await asyncio.gather(*answers)):
                await delete_sharings(self._catalog, lambda record: record.id in set_ids)
                _logger.info("sharings_deleted", extra={"set_count": len(set_ids)})
        if gap_count == self._gap_count:
            self._confirmed_at = started_at

    async def _detect_restart(self) -> None:
        """Record a gap if every member may have restarted since the last call."""
        if not (self._is_external and self._store):
            return
        async with self._lock:
            has_watch_ended, ended_watch_count = self._has_watch_ended(), self._store.ended_watch_count
            start_times = await self._store.read_start_times()
            if self._start_times and not start_times and not self._has_gap():
                if has_watch_ended:
                    raise ClusterUnavailableError("no member of etcd reports its start time")
                return
            if start_times.items() & self._start_times.items():
                self._start_times |= start_times
            elif has_watch_ended or start_times.keys() & self._start_times.keys():
                self._confirmed_at, self._gap_count = -math.inf, self._gap_count + 1
                self._start_times = start_times
            else:  # An unknown member may be behind a load balancer, or be part of a restored cluster.
                self._start_times = self._start_times or start_times
            self._ended_watch_count, self._start_times_read_at = ended_watch_count, time.monotonic()

    def _has_watch_ended(self) -> bool:
        return self._store is not None and self._store.ended_watch_count != self._ended_watch_count

    def _has_gap(self) -> bool:
        return time.monotonic() > self._confirmed_at + MAX_CONTACT_GAP_S

    async def _ask_peer(self, endpoint: Endpoint) -> bool:
        url = URL.build(scheme="https", host=endpoint.host, port=endpoint.port, path=WITNESS_PATH)
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(_PEER_TIMEOUT_S), self._session.get(url) as response:
                return response.ok
        return False
