"""Stores revocations. Keeps them, the exclusions and the policy in a file that outlasts the store."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from privmm.config import CoordinatorConfig
from privmm.coordinator.control.exclusions import add_exclusion, add_reinstatement, append_audit_record
from privmm.coordinator.control.policy import combine_policies
from privmm.metadata.access_records import (
    POLICY_NAME,
    AdmissionRecord,
    PolicyRecord,
    ReinstatementRecord,
    RevokedIdentityRecord,
)
from privmm.metadata.access_state import (
    COORDINATOR_FILE_NAME,
    AccessState,
    load_access_state,
    load_revocations,
    save_access_state,
)
from privmm.metadata.catalog import Catalog
from privmm.metadata.etcd.access import save_revocation_list
from privmm.metadata.records import ExclusionRecord, Record, RevocationRecord
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.operations_api import Revocation
from privmm.runtime import wait_for_event

_BATCH_SIZE = 40
"""A revocation takes up to three of a transaction's 128 writes."""
_RETRY_DELAY_S = 5.0
_SAVED_TYPES = (RevocationRecord, RevokedIdentityRecord, ExclusionRecord, ReinstatementRecord, PolicyRecord)
_logger = logging.getLogger(__name__)

ItemT = TypeVar("ItemT")


def list_revocations(catalog: Catalog) -> list[Revocation]:
    identities = catalog.get_all(RevokedIdentityRecord)
    return [
        identities[serial].revocation if serial in identities else Revocation(serial)
        for serial in catalog.get_all(RevocationRecord)
    ]


def add_revocations(revocations: Iterable[Revocation], actor: str, transaction: Transaction) -> None:
    """Add those that the store lacks, with one audit entry for each identity."""
    new_serials = defaultdict[tuple[str, str], list[str]](list)
    for item in revocations:
        if transaction.get(RevocationRecord, item.serial) is None:
            transaction.put(item.serial, RevocationRecord(revoked_at=time.time()))
            new_serials[item.role, item.name or item.serial].append(item.serial)
        if item.name and transaction.get(RevokedIdentityRecord, item.serial) is None:
            transaction.put(item.serial, RevokedIdentityRecord(revocation=item))
    for (role, subject), serials in new_serials.items():
        detail = f"{role} certificate {', '.join(serials)}" if role else ""
        append_audit_record(transaction, "revoke", subject, actor, detail)


async def store_revocations(catalog: Catalog, revocations: Iterable[Revocation], actor: str) -> None:
    """Only a lapse removes a revocation, so a stored one is skipped, and a delayed retry needs no fence."""
    missing = [
        item
        for item in revocations
        if catalog.get(RevokedIdentityRecord if item.name else RevocationRecord, item.serial) is None
    ]
    for start in range(0, len(missing), _BATCH_SIZE):
        await run_transaction(catalog, partial(add_revocations, missing[start : start + _BATCH_SIZE], actor))


async def restore_access_state(config: CoordinatorConfig, catalog: Catalog) -> None:
    """Store what this coordinator's files hold and the metadata store lacks."""
    await store_revocations(catalog, load_revocations(config.credential_directory), config.name)
    state = load_access_state(config.credential_directory / COORDINATOR_FILE_NAME)
    await _add_in_batches(catalog, add_reinstatement, state.reinstatements)
    await _add_in_batches(catalog, add_exclusion, state.exclusions)

    def build(transaction: Transaction) -> None:
        stored, seen = transaction.get(PolicyRecord, POLICY_NAME), state.policy_record
        if seen and stored and seen.changed_at == stored.changed_at:  # Only founders can have changed either.
            seen = replace(stored, policy=combine_policies(stored.policy, seen.policy))
        if seen and seen != stored and (stored is None or seen.changed_at >= stored.changed_at):
            transaction.put(POLICY_NAME, seen)
        if state.admitted_policy and transaction.get(AdmissionRecord, config.name) is None:
            transaction.put(config.name, AdmissionRecord(policy=state.admitted_policy))

    await run_transaction(catalog, build)


async def _add_in_batches(
    catalog: Catalog, add_item: Callable[[Transaction, ItemT], object], items: Sequence[ItemT]
) -> None:
    def build(batch: Sequence[ItemT], transaction: Transaction) -> None:
        for item in batch:
            add_item(transaction, item)

    for start in range(0, len(items), _BATCH_SIZE):
        await run_transaction(catalog, partial(build, items[start : start + _BATCH_SIZE]))


class AccessStateWriter:
    """Copies the mirror's revocations, exclusions and policy to the credential directory."""

    def __init__(self, config: CoordinatorConfig, catalog: Catalog) -> None:
        self.error: OSError | None = None
        """That of the last write."""
        self._config, self._catalog = config, catalog
        self._change_count, self._saved_change_count = 1, 0
        self._lock = asyncio.Lock()
        self._changed = asyncio.Event()
        catalog.subscribe(self._observe_change)

    async def run(self) -> None:
        while True:
            await self.save_state()
            await wait_for_event(self._changed, _RETRY_DELAY_S if self.error else None)

    async def save_state(self) -> None:
        """Return once the file holds what the mirror held at the call, or set `error`."""
        async with self._lock:
            if (change_count := self._change_count) == self._saved_change_count:
                return
            state = AccessState(
                revocations=list_revocations(self._catalog),
                exclusions=list(self._catalog.get_all(ExclusionRecord).values()),
                reinstatements=list(self._catalog.get_all(ReinstatementRecord)),
                policy_record=self._catalog.get(PolicyRecord, POLICY_NAME),
                admitted_policy=self._config.policy,
            )
            try:
                await asyncio.to_thread(self._write_files, state)
            except OSError as error:
                if self.error is None:
                    _logger.error("access_state_not_saved", extra={"error": str(error)})
                self.error = error
            else:
                self._saved_change_count, self.error = change_count, None

    def _write_files(self, state: AccessState) -> None:
        config = self._config
        try:
            if config.etcd is not None and config.name in config.etcd.members:
                save_revocation_list(config, state.revocations)
        finally:  # The two files may be on different disks.
            save_access_state(config.credential_directory / COORDINATOR_FILE_NAME, state)

    def _observe_change(self, record_type: type[Record], name: str, record: Record | None) -> None:
        if record_type in _SAVED_TYPES:
            self._change_count += 1
            self._changed.set()
