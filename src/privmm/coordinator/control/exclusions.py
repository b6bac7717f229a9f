"""Durable exclusion of workers, and the audit trail."""

import secrets
import time

from privmm.metadata.catalog import Catalog
from privmm.metadata.records import AuditRecord, ExclusionRecord
from privmm.metadata.transactions import Attempt, Transaction, run_transaction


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


async def exclude_worker(
    catalog: Catalog, record: ExclusionRecord, actor: str = "verification", attempt: Attempt | None = None
) -> None:
    """Store `record` and its audit entry atomically. An existing exclusion keeps its evidence."""

    def build(transaction: Transaction) -> None:
        if transaction.get(ExclusionRecord, record.worker_name) is None:
            transaction.put(record.worker_name, record)
            append_audit_record(
                transaction, "exclude", record.worker_name, actor, record.evidence, record.job_id
            )

    await run_transaction(catalog, build, attempt)


async def reinstate_worker(
    catalog: Catalog, name: str, actor: str, attempt: Attempt | None = None, reason: str = ""
) -> None:
    def build(transaction: Transaction) -> None:
        if transaction.get(ExclusionRecord, name) is not None:
            transaction.delete(ExclusionRecord, name)
            append_audit_record(transaction, "reinstate", name, actor, reason)

    await run_transaction(catalog, build, attempt)
