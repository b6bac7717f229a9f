"""Linearizable read-modify-write operations on the catalog."""

import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from privmm.errors import InvalidInputError
from privmm.metadata.catalog import Catalog, RecordKey, RecordT
from privmm.metadata.records import Record, RequestRecord

REQUEST_LIFETIME_S = 24 * 3600.0

ResultT = TypeVar("ResultT")


class ConflictError(InvalidInputError):
    """The request contradicts the stored state."""


class Attempt(NamedTuple):
    """One transmission of a request that a client may send to several coordinators."""

    request_id: str
    is_retry: bool


class Transaction:
    """Collects writes, which apply only if no record that `get` returned has changed."""

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog
        self.expected: dict[RecordKey, int] = {}
        self.writes: dict[RecordKey, Record | None] = {}

    def get(self, record_type: type[RecordT], name: str) -> RecordT | None:
        self.expected[record_type, name] = self.catalog.get_revision(record_type, name)
        return self.catalog.get(record_type, name)

    def put(self, name: str, record: Record) -> None:
        self.writes[type(record), name] = record

    def delete(self, record_type: type[Record], name: str) -> None:
        self.writes[record_type, name] = None


async def run_transaction(
    catalog: Catalog, build: Callable[[Transaction], ResultT], attempt: Attempt | None = None
) -> ResultT:
    """Call `build` until its writes commit. It must write nothing once they have.

    A commit proves that the reads were current, so only a refusal or a call with no writes
    waits for the mirror to synchronize.
    """
    is_synchronized = False
    while True:
        transaction = Transaction(catalog)
        try:
            result = build(transaction)
            is_read_only = not transaction.writes
            if attempt is not None:
                _fence_other_attempts(transaction, attempt)
        except InvalidInputError:
            if is_synchronized:
                raise
        else:
            if is_read_only and not is_synchronized:
                pass
            elif not transaction.writes or await catalog.transact(transaction.expected, transaction.writes):
                return result
            else:
                is_synchronized = True
                continue
        await catalog.synchronize()
        is_synchronized = True


def _fence_other_attempts(transaction: Transaction, attempt: Attempt) -> None:
    """Keep a paused coordinator that resumes from repeating a request that its client retried elsewhere."""
    if transaction.get(RequestRecord, attempt.request_id) is not None:
        if transaction.writes:
            raise ConflictError("this request already took effect, and a later request changed its outcome")
    elif attempt.is_retry:
        transaction.put(attempt.request_id, RequestRecord(expires_at=time.time() + REQUEST_LIFETIME_S))
