"""A coordinator's registration: its lease, its fence, and the eviction of peers that have crashed."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Mapping

from privmm.config import CoordinatorConfig, Endpoint
from privmm.errors import ClusterUnavailableError
from privmm.metadata.backup_records import RestoreRecord, is_restoring
from privmm.metadata.catalog import Catalog, RecordKey
from privmm.metadata.records import CoordinatorRecord, Record, RetirementRecord

LEASE_TTL_S = 4
RENEWAL_INTERVAL_S = 0.5
IDLE_RENEWAL_INTERVAL_S = 1.0
"""Applies while no job is unfinished, so that a lost registration discards no work."""
RETRY_DELAY_S = 0.1
REVOCATION_TIMEOUT_S = 1.0
PROBE_CONNECTION_LIFETIME_S = 10.0
UNREGISTERED_REVISION = -1

logger = logging.getLogger(__name__)


def find_leader(catalog: Catalog) -> tuple[CoordinatorRecord | None, int]:
    """Return the oldest registration that is not retiring, and its revision, which is the epoch."""
    if is_restoring(catalog):  # A leader would delete the records that seem to lack their owners.
        return None, 0
    records = (record for record in catalog.get_all(CoordinatorRecord).values() if not record.is_retiring)
    leader = min(
        records, key=lambda record: catalog.get_revision(CoordinatorRecord, record.name), default=None
    )
    return leader, catalog.get_revision(CoordinatorRecord, leader.name) if leader else 0


class Membership:
    """Keeps this coordinator's CoordinatorRecord under a lease. `config.endpoint.port` must listen."""

    def __init__(self, config: CoordinatorConfig, catalog: Catalog) -> None:
        self._config = config
        self._catalog = catalog
        self._key: RecordKey = (CoordinatorRecord, config.name)
        self._revision = UNREGISTERED_REVISION
        self._lease_id = 0
        self._lease_expires_at = 0.0
        self._epoch = find_leader(catalog)[1]
        self.epoch_observed_at = time.monotonic()
        """When this process first saw the current epoch."""
        catalog.subscribe(self._observe_epoch)

    @property
    def fence(self) -> Mapping[RecordKey, int]:
        """The `expected` revisions that hold only while the current registration lives."""
        return {self._key: self._revision}

    @property
    def is_registered(self) -> bool:
        return self._catalog.get_revision(*self._key) == self._revision

    @property
    def is_leader(self) -> bool:
        """Writes still need the fence."""
        return self._revision == find_leader(self._catalog)[1] and time.monotonic() < self._lease_expires_at

    async def end_epoch(self, epoch: int) -> None:
        """Make the next oldest registration lead. The present leader registers again, as the youngest."""
        leader, revision = find_leader(self._catalog)
        if leader and revision == epoch == self._revision:
            await self._register_record()
        elif leader and revision == epoch:
            await self._catalog.transact(
                {(CoordinatorRecord, leader.name): epoch}, {(CoordinatorRecord, leader.name): None}
            )

    async def run(self, is_idle: Callable[[], bool] = lambda: False) -> None:
        """Stay registered until cancelled, and then revoke the registration."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._maintain_registration(is_idle))
                if self._config.etcd is not None:
                    tasks.create_task(self._monitor_peers())
        finally:
            self._revision = UNREGISTERED_REVISION
            if self._lease_id:
                with contextlib.suppress(ClusterUnavailableError, TimeoutError):
                    async with asyncio.timeout(REVOCATION_TIMEOUT_S):
                        await self._catalog.store.revoke_lease(self._lease_id)

    def _observe_epoch(self, record_type: type[Record], name: str, record: Record | None) -> None:
        is_relevant = record_type in (CoordinatorRecord, RestoreRecord)
        if is_relevant and (epoch := find_leader(self._catalog)[1]) != self._epoch:
            self._epoch, self.epoch_observed_at = epoch, time.monotonic()

    def _build_record(self) -> CoordinatorRecord:
        return CoordinatorRecord(
            name=self._config.name,
            endpoint=self._config.endpoint,
            shard_count=self._config.shard_count,
            is_retiring=self._catalog.get(RetirementRecord, self._config.name) is not None,
        )

    def _is_record_outdated(self) -> bool:
        record = self._catalog.get(CoordinatorRecord, self._config.name)
        return not self.is_registered or record != self._build_record()

    async def _maintain_registration(self, is_idle: Callable[[], bool]) -> None:
        while True:
            try:
                await self._refresh_lease()
                if self._is_record_outdated():
                    await self._register_record()
                await self._catalog.wait_until(self._is_record_outdated, RENEWAL_INTERVAL_S)
                await self._catalog.wait_until(
                    lambda: self._is_record_outdated() or not is_idle(),
                    IDLE_RENEWAL_INTERVAL_S - RENEWAL_INTERVAL_S,
                )
            except ClusterUnavailableError as error:
                logger.warning("registration_delayed", extra={"error": str(error)})
                await asyncio.sleep(RETRY_DELAY_S)

    async def _refresh_lease(self) -> None:
        started_at = time.monotonic()
        if not self._lease_id or not await self._catalog.store.renew_lease(self._lease_id):
            self._revision = UNREGISTERED_REVISION
            self._lease_id = await self._catalog.store.grant_lease(LEASE_TTL_S)
        self._lease_expires_at = started_at + LEASE_TTL_S

    async def _register_record(self) -> None:
        """Overwrite any earlier registration of this name, which invalidates that registration's fence."""
        revision = await self._catalog.commit_writes(
            {self._key: self._catalog.get_revision(*self._key)},
            {self._key: self._build_record()},
            self._lease_id,
        )
        if revision is not None:
            self._revision = revision
            logger.info("coordinator_registered", extra={"revision": revision})

    def _get_peer_registrations(self) -> set[tuple[str, int, Endpoint]]:
        return {
            (name, self._catalog.get_revision(CoordinatorRecord, name), record.endpoint)
            for name, record in self._catalog.get_all(CoordinatorRecord).items()
            if name != self._config.name
        }

    async def _monitor_peers(self) -> None:
        monitors: dict[tuple[str, int, Endpoint], asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as tasks:
            while True:
                registrations = self._get_peer_registrations()
                for registration in monitors.keys() - registrations:
                    monitors.pop(registration).cancel()
                for registration in registrations - monitors.keys():
                    monitors[registration] = tasks.create_task(self._evict_after_crash(*registration))
                await self._catalog.wait_until(
                    lambda: monitors.keys() != self._get_peer_registrations(), None
                )

    async def _evict_after_crash(self, name: str, revision: int, endpoint: Endpoint) -> None:
        """Delete a registration before its lease ends. A wrong eviction costs one new registration."""
        key = (CoordinatorRecord, name)
        while True:
            await _wait_for_refusal(endpoint)
            logger.warning("coordinator_evicted", extra={"coordinator": name})
            with contextlib.suppress(ClusterUnavailableError):
                await self._catalog.transact({key: revision}, {key: None})


async def _wait_for_refusal(endpoint: Endpoint) -> None:
    """Return when `endpoint` refuses a connection, after it accepted one or had LEASE_TTL_S to start.

    The kernel of a crashed process closes the idle connection, so detection needs no polling. A slow or
    paused process never refuses.
    """
    start_deadline = time.monotonic() + LEASE_TTL_S
    while True:
        try:
            async with asyncio.timeout(PROBE_CONNECTION_LIFETIME_S):
                reader, writer = await asyncio.open_connection(endpoint.host, endpoint.port)
                start_deadline = 0.0
                with contextlib.closing(writer):
                    await reader.read(1)
        except ConnectionRefusedError:
            if time.monotonic() >= start_deadline:
                return
        except OSError:
            pass
        await asyncio.sleep(RETRY_DELAY_S)
