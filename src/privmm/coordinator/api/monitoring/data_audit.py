"""Records who reads and who deletes data.

Chunk IDs are random, so a client can read only the chunks that the API has listed for it. A read is recorded
before that list is sent, and a deletion in its own transaction.
"""

import hashlib
import time
from typing import Literal, NamedTuple

from privmm.coordinator.api.routing import Call
from privmm.metadata.batch_records import BatchPartRecord
from privmm.metadata.records import DataAuditRecord, JobRecord, MatrixRecord
from privmm.metadata.transactions import Transaction
from privmm.protocol.batch_api import BATCH_MATRIX_NAME_PATTERN

_PERIOD_S = 3600


class BatchStream(NamedTuple):
    """The products that a batch's consumer reads from the shards."""

    batch_id: str


Data = JobRecord | MatrixRecord | BatchStream


class _Subject(NamedTuple):
    object_id: str
    subject: str
    detail: str


def _is_run_by_caller(call: Call, batch_or_ledger_id: str) -> bool:
    return any(
        part.actor == call.actor and batch_or_ledger_id in (name.partition("/")[0], part.progress.ledger_id)
        for name, part in call.api.catalog.get_all(BatchPartRecord).items()
    )


def _describe_data(call: Call, data: Data) -> _Subject:
    """A batch may have 100,000 jobs, so the data of a batch is one subject for the client that runs it."""
    if isinstance(data, JobRecord):
        batch_id = data.batch_id
        subject = _Subject(data.run_id, f"job {data.id}", f"the product of {data.a_name} and {data.b_name}")
    elif isinstance(data, MatrixRecord):
        batch_id = match["id"] if (match := BATCH_MATRIX_NAME_PATTERN.fullmatch(data.name)) else None
        subject = _Subject(data.id, f"matrix {data.name}", data.id)
    else:
        batch_id = data.batch_id
        subject = _Subject(batch_id, f"batch {batch_id}", "its streamed products")
    if batch_id and _is_run_by_caller(call, batch_id):
        return _Subject(batch_id, f"batch {batch_id}", "the data of its own batch")
    return subject


def add_data_audit_record(
    call: Call, transaction: Transaction, action: Literal["read", "delete"], data: Data
) -> None:
    now, subject = time.time(), _describe_data(call, data)
    key = hashlib.sha256(ascii((call.actor, action, subject.object_id)).encode()).hexdigest()[:24]
    if transaction.catalog.get(DataAuditRecord, name := f"{int(now // _PERIOD_S)}-{key}") is None:
        transaction.put(
            name, DataAuditRecord(recorded_at=now, action=action, actor=call.actor, **subject._asdict())
        )


async def record_read(call: Call, data: Data) -> None:
    add_data_audit_record(call, transaction := Transaction(call.api.catalog), "read", data)
    if transaction.writes:
        await call.api.catalog.transact({}, transaction.writes)
