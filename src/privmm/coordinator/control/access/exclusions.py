"""Durable exclusion of workers, and the audit trail."""

import secrets
import time
from functools import partial

from privmm.coordinator.control.access.history import commit_access_change
from privmm.metadata.access_records import ReinstatementRecord, get_exclusion_id
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import AuditRecord, ExclusionRecord
from privmm.metadata.transactions import Transaction


def append_audit_record(
    transaction: Transaction,
    action: str,
    subject: str,
    actor: str,
    detail: str = "",
    job_id: str | None = None,
) -> None:
    record = AuditRecord(
        recorded_at=time.time(), action=action, subject=subject, actor=actor, detail=detail, job_id=job_id
    )
    transaction.put(f"{time.time_ns():020}-{secrets.token_hex(4)}", record)


def add_exclusion(transaction: Transaction, record: ExclusionRecord) -> bool:
    """Store `record`, unless its worker is excluded or an operator has ended it. Return whether it is new."""
    is_ended = transaction.get(ReinstatementRecord, get_exclusion_id(record)) is not None
    if is_ended or transaction.get(ExclusionRecord, record.worker_name):
        return False
    transaction.put(record.worker_name, record)
    return True


def add_audited_exclusion(transaction: Transaction, record: ExclusionRecord, actor: str) -> None:
    if add_exclusion(transaction, record):
        append_audit_record(transaction, "exclude", record.worker_name, actor, record.evidence, record.job_id)


def add_reinstatement(
    transaction: Transaction, exclusion_id: str, actor: str | None = None, reason: str = ""
) -> None:
    """End that exclusion, and no later one of its worker. With an `actor`, its end gets an audit entry."""
    record = transaction.get(ExclusionRecord, exclusion_id.rpartition("@")[0])
    if record is not None and get_exclusion_id(record) == exclusion_id:
        transaction.delete(ExclusionRecord, record.worker_name)
        if actor:
            append_audit_record(transaction, "reinstate", record.worker_name, actor, reason)
    if transaction.get(ReinstatementRecord, exclusion_id) is None:
        transaction.put(exclusion_id, ReinstatementRecord())


def end_exclusion(name: str, actor: str | None, reason: str, transaction: Transaction) -> None:
    if record := transaction.get(ExclusionRecord, name):
        add_reinstatement(transaction, get_exclusion_id(record), actor, reason)


async def exclude_worker(catalog: Catalog, record: ExclusionRecord) -> None:
    """Store `record` and its audit entry atomically. An existing exclusion keeps its evidence."""
    await commit_access_change(catalog, partial(add_audited_exclusion, record=record, actor="verification"))
