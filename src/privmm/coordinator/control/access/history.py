"""Gives each change of the access state a version, and merges the histories of copies of that state."""

import asyncio
import secrets
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field

from privmm.metadata.access_records import HISTORY_NAME, AccessHistoryRecord
from privmm.metadata.catalog import Catalog
from privmm.metadata.transactions import Attempt, ResultT, Transaction, run_transaction

_MAX_WRITER_PAUSE_S = 60.0


@dataclass
class _Writer:
    """One coordinator process. It stops when its store goes back, so its versions form one sequence.

    A snapshot that resumes its memory would continue that sequence, so it takes a new ID after each pause.
    """

    id: str = ""
    written_at: float = 0.0
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    """All changes write one record, so n concurrent ones would need n^2 / 2 attempts."""
    join_lock: asyncio.Lock = field(default_factory=asyncio.Lock)


_writers = weakref.WeakKeyDictionary[Catalog, _Writer]()


def _get_writer(catalog: Catalog) -> _Writer:
    return _writers.setdefault(catalog, _Writer())


def read_history(transaction: Transaction) -> AccessHistoryRecord:
    return transaction.get(AccessHistoryRecord, HISTORY_NAME) or AccessHistoryRecord()


def add_version(transaction: Transaction, history: AccessHistoryRecord, accepts_losses: bool = False) -> None:
    """Store `history` with a new version. The clock puts its number above those of unreported losses."""
    known_numbers = [history.horizon, *history.numbers.values(), *history.lost_numbers.values()]
    number = max(time.time_ns() // 1000, max(known_numbers) + 1)
    writer = _get_writer(transaction.catalog)
    if abs(time.time() - writer.written_at) > _MAX_WRITER_PAUSE_S:
        writer.id = secrets.token_hex(6)
    writer.written_at, numbers = time.time(), {writer.id: number}
    change = AccessHistoryRecord(numbers=numbers, confirmed_number=number - 1 if accepts_losses else 0)
    transaction.put(HISTORY_NAME, history.merge(change))


async def commit_access_change(
    catalog: Catalog, build: Callable[[Transaction], ResultT], attempt: Attempt | None = None
) -> ResultT:
    """Like `run_transaction`, and add a version if `build` writes anything."""

    def build_with_version(transaction: Transaction) -> ResultT:
        result = build(transaction)
        if transaction.writes and (AccessHistoryRecord, HISTORY_NAME) not in transaction.writes:
            add_version(transaction, read_history(transaction))
        return result

    async with _get_writer(catalog).lock:
        return await run_transaction(catalog, build_with_version, attempt)


async def commit_join(catalog: Catalog, build: Callable[[Transaction], ResultT]) -> ResultT:
    """Like `commit_access_change`, but at most one join precedes an exclusion or a revocation."""
    async with _get_writer(catalog).join_lock:
        return await commit_access_change(catalog, build)


def merge_history(transaction: Transaction, other: AccessHistoryRecord) -> None:
    """Record that the store holds every change of the copy whose history is `other`."""
    stored = read_history(transaction)
    merged = stored.merge(other)
    if merged.numbers not in (stored.numbers, other.numbers):  # No version stands for the changes of both.
        add_version(transaction, merged)
    elif merged != stored:
        transaction.put(HISTORY_NAME, merged)
