"""Linearizable read-modify-write operations on the catalog."""

from collections.abc import Callable, Iterable
from typing import TypeVar

from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.attempts import EXPIRED_MESSAGE, HORIZON_NAME, Attempt, HorizonRecord
from privmm.metadata.catalog import Catalog, RecordKey, RecordT
from privmm.metadata.records import Record, RequestRecord
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS

__all__ = ["Attempt", "ConflictError", "ResultT", "Transaction", "delete_records", "run_transaction"]

ANSWERED_MESSAGE = "this request was already answered, and a later request changed its outcome"

ResultT = TypeVar("ResultT")


class ConflictError(InvalidInputError):
    """The request contradicts the stored state."""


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
    waits for the mirror to synchronize. With `attempt`, those two outcomes are recorded as well:
    another attempt could otherwise write after the state has changed.
    """
    is_synchronized = False
    while True:
        transaction, refusal = Transaction(catalog), None
        try:
            result = build(transaction)
        except InvalidInputError as error:
            transaction.writes, refusal = {}, error
        has_writes = bool(transaction.writes)
        if attempt is not None and claim_outcome(transaction, attempt, refusal is not None) and has_writes:
            transaction.writes, refusal = {}, ConflictError(ANSWERED_MESSAGE)
        if not is_synchronized and (refusal or not has_writes):
            await catalog.synchronize()
        elif not transaction.writes or await catalog.transact(transaction.expected, transaction.writes):
            if refusal:
                raise refusal
            return result
        is_synchronized = True


async def delete_records(catalog: Catalog, keys: Iterable[RecordKey]) -> bool:
    """Delete records in as many transactions as needed. Return False if one has changed meanwhile."""
    revisions, is_complete = [(key, catalog.get_revision(*key)) for key in keys], True
    for start in range(0, len(revisions), MAX_TRANSACTION_OPERATIONS):
        expected = dict(revisions[start : start + MAX_TRANSACTION_OPERATIONS])
        is_complete &= await catalog.transact(expected, dict.fromkeys(expected))
    return is_complete


def read_outcome(transaction: Transaction, attempt: Attempt) -> RequestRecord | None:
    """Return the record of the attempt that was answered. Refuse a request whose record may be deleted."""
    if outcome := transaction.get(RequestRecord, attempt.request_id):
        return outcome
    horizon = transaction.get(HorizonRecord, HORIZON_NAME)
    if horizon is not None and attempt.expires_at <= horizon.expired_at:
        raise ClusterUnavailableError(EXPIRED_MESSAGE)
    return None


def claim_outcome(transaction: Transaction, attempt: Attempt, is_refused: bool) -> RequestRecord | None:
    """Like `read_outcome`, but record `attempt` if it is the first of its request."""
    if (outcome := read_outcome(transaction, attempt)) is None:
        record = RequestRecord(expires_at=attempt.expires_at, is_refused=is_refused)
        transaction.put(attempt.request_id, record)
    return outcome
