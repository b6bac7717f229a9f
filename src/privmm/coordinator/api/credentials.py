"""Revocation and renewal of certificates."""

import time
from collections.abc import Iterator
from functools import partial

import msgspec

from privmm.coordinator.api.routing import Call, RouteTable
from privmm.coordinator.control.exclusions import append_audit_record
from privmm.coordinator.control.revocations import store_revocations
from privmm.errors import InvalidInputError
from privmm.metadata.access_records import JoinRecord, RenewalRecord, RevokedIdentityRecord
from privmm.metadata.backup_records import HoldRecord
from privmm.metadata.catalog import Catalog, RecordKey
from privmm.metadata.records import RevocationRecord
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS
from privmm.metadata.transactions import Transaction, delete_records
from privmm.protocol.certificates import DAY_S
from privmm.protocol.operations_api import RenewalRequest, Revocation, RevocationRequest

_RENEWAL_BATCH_SIZE = MAX_TRANSACTION_OPERATIONS - 2

routes = RouteTable()


@routes.add("POST", "/v1/revocations")
async def revoke_certificates(call: Call, body: RevocationRequest) -> None:
    """Revoke certificates permanently, and record whose they are."""
    await call.api.catalog.synchronize()
    await store_revocations(call.api.catalog, body.revocations, call.actor)
    await call.api.access_state.save_state()


@routes.add("POST", "/v1/certificates/{serial}/revoke")
async def revoke_certificate(call: Call, serial: str) -> None:
    """Revoke one certificate permanently, by its hexadecimal serial."""
    try:
        revocation = msgspec.convert({"serial": serial.lower().lstrip("0")}, Revocation)
    except msgspec.ValidationError:
        raise InvalidInputError(
            f"serial must be 1 to 40 hexadecimal digits and not 0, not {serial!r}"
        ) from None
    await revoke_certificates(call, RevocationRequest([revocation]))


@routes.add("POST", "/v1/renewals")
async def renew_workers(call: Call, body: RenewalRequest) -> None:
    """Let workers fetch a certificate that lasts until lifetime_s from now."""
    expires_at, names = float(int(time.time() + body.lifetime_s)), list(dict.fromkeys(body.names))

    def build(batch: list[str], transaction: Transaction) -> None:
        for name in batch:
            old = transaction.get(RenewalRecord, name) or RenewalRecord(expires_at=0)
            if old.expires_at < expires_at:
                transaction.put(
                    name, RenewalRecord(expires_at=expires_at, certified_until=old.certified_until)
                )
        if transaction.writes:
            detail = f"for {body.lifetime_s:g} s: {', '.join(batch)}"
            append_audit_record(transaction, "renew", f"{len(batch)} workers", call.actor, detail)

    starts = range(0, len(names), _RENEWAL_BATCH_SIZE)
    await call.commit_in_steps(partial(build, names[start : start + _RENEWAL_BATCH_SIZE]) for start in starts)


async def delete_lapsed_records(catalog: Catalog, now: float) -> None:
    """Delete the records of certificates and holds that expired over a day ago, as clocks may differ."""
    await delete_records(catalog, _find_lapsed_records(catalog, now - DAY_S))


def _find_lapsed_records(catalog: Catalog, cutoff: float) -> Iterator[RecordKey]:
    for serial, record in catalog.get_all(RevokedIdentityRecord).items():
        if record.revocation.has_lapsed(cutoff):
            yield from ((RevocationRecord, serial), (RevokedIdentityRecord, serial))
    for name, join in catalog.get_all(JoinRecord).items():
        if join.expires_at < cutoff:
            yield JoinRecord, name
    for name, hold in catalog.get_all(HoldRecord).items():
        if hold.expires_at < cutoff:
            yield HoldRecord, name
    for name, renewal in catalog.get_all(RenewalRecord).items():
        if renewal.expires_at < cutoff:
            yield RenewalRecord, name
