"""The metadata store of a single coordinator: one SQLite file that one process holds open."""

import asyncio
import contextlib
import itertools
import os
import sqlite3
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata.store import Checkpoint, Entry, Write

FORMAT_VERSION = 1
HISTORY_TRANSACTION_COUNT = 1024
EXPIRY_INTERVAL_S = 0.25
LOG_RESERVE_BYTES = 8 << 20
"""Allocated to the write-ahead log in advance. On a full disk, its second half records only deletions."""
_START_ALLOWANCE_BYTES = 64 << 10
_WRITE_OVERHEAD_BYTES = 8 << 10
"""An estimate: a write puts a page of the table and one of its index in the log."""

_SCHEMA = f"""
BEGIN EXCLUSIVE;
CREATE TABLE IF NOT EXISTS entries (
    key TEXT PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL, lease_id INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS leased_entries ON entries (lease_id) WHERE lease_id != 0;
CREATE TABLE IF NOT EXISTS counter (id INTEGER PRIMARY KEY, revision INTEGER NOT NULL);
INSERT OR IGNORE INTO counter VALUES (0, 1);
DELETE FROM entries WHERE lease_id != 0;
CREATE TABLE IF NOT EXISTS writers (id TEXT PRIMARY KEY, last_revision INTEGER);
UPDATE writers SET last_revision = (SELECT revision FROM counter) WHERE last_revision IS NULL;
INSERT INTO writers VALUES (hex(randomblob(16)), NULL);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

ResultT = TypeVar("ResultT")


class SqliteStore:
    """A MetadataStore. Leases end with the process. Construct it inside a running event loop."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._connection = _open_database(path)
        self._revision: int = self._connection.execute("SELECT revision FROM counter").fetchone()[0]
        [self._writer_id] = self._connection.execute(
            "SELECT id FROM writers WHERE last_revision IS NULL"
        ).fetchone()
        self._history: deque[list[Entry]] = deque(maxlen=HISTORY_TRANSACTION_COUNT)
        self._log_bytes = LOG_RESERVE_BYTES // 2 - _START_ALLOWANCE_BYTES
        """An estimate of what only the log holds. The previous process may have used its first half."""
        self._changed = asyncio.Event()
        self._lease_ids = itertools.count(1)
        self._leases: dict[int, tuple[int, float]] = {}  # lease ID -> (ttl_s, monotonic expiry time)
        self._executor = ThreadPoolExecutor(1, "sqlite")
        self._loop = asyncio.get_running_loop()
        self._expiry_task = asyncio.create_task(self._expire_leases())

    def get_checkpoint(self) -> Checkpoint:
        return Checkpoint(self._writer_id, self._revision)

    async def includes_checkpoint(self, checkpoint: Checkpoint) -> bool:
        query = "SELECT 1 FROM writers, counter WHERE writers.id = ? AND ifnull(last_revision, revision) >= ?"
        return bool(await self._run_in_thread(lambda: self._connection.execute(query, checkpoint).fetchall()))

    @property
    def write_stall_s(self) -> float:
        return 0.0

    async def probe_write(self) -> None:
        """A local file needs no quorum."""

    async def get_revision(self) -> int:
        return self._revision

    get_member_revision = get_revision

    async def read_all(self) -> tuple[list[Entry], int]:
        def read_snapshot() -> tuple[list[Entry], int]:
            rows = self._connection.execute("SELECT key, value, revision FROM entries ORDER BY key")
            return [Entry(*row) for row in rows], self._read_revision()

        return await self._run_in_thread(read_snapshot)

    async def transact(self, expected_revisions: Mapping[str, int], writes: Sequence[Write]) -> int | None:
        def compare_and_write() -> int | None:
            for key, expected in expected_revisions.items():
                row = self._connection.execute(
                    "SELECT revision FROM entries WHERE key = ?", (key,)
                ).fetchone()
                if (row[0] if row else 0) != expected:
                    return None
            if any(write.lease_id and write.lease_id not in self._leases for write in writes):
                raise ClusterUnavailableError("the write's lease has expired")
            return self._commit_writes(writes)

        return await self._run_in_thread(compare_and_write)

    async def watch(self, revision: int) -> AsyncIterator[list[Entry]]:
        while True:
            while revision >= self._revision:
                await self._changed.wait()
            start = len(self._history) - (self._revision - revision)
            if start < 0:
                raise ClusterUnavailableError(f"the changes after revision {revision} have been compacted")
            revision = self._revision
            yield [entry for entries in itertools.islice(self._history, start, None) for entry in entries]

    async def grant_lease(self, ttl_s: int) -> int:
        lease_id = next(self._lease_ids)
        self._leases[lease_id] = (ttl_s, time.monotonic() + ttl_s)
        return lease_id

    async def renew_lease(self, lease_id: int) -> bool:
        ttl_s, expires_at = self._leases.get(lease_id, (0, 0.0))
        if expires_at <= time.monotonic():
            return False
        self._leases[lease_id] = (ttl_s, time.monotonic() + ttl_s)
        return True

    async def revoke_lease(self, lease_id: int) -> None:
        def delete_leased_keys() -> None:
            rows = self._connection.execute(
                "SELECT key FROM entries WHERE lease_id != 0 AND lease_id = ?", (lease_id,)
            )
            self._commit_writes([Write(key, None) for (key,) in rows])
            self._leases.pop(lease_id, None)

        await self._run_in_thread(delete_leased_keys)

    async def close(self) -> None:
        self._expiry_task.cancel()
        await self._run_in_thread(self._close_database)
        self._executor.shutdown()

    async def _expire_leases(self) -> None:
        while True:
            await asyncio.sleep(EXPIRY_INTERVAL_S)
            for lease_id, (_, expires_at) in self._leases.copy().items():
                if expires_at <= time.monotonic():
                    try:
                        await self.revoke_lease(lease_id)
                    except ClusterUnavailableError:
                        break  # The lease stays expired, and the next pass deletes its keys.

    async def _run_in_thread(self, function: Callable[[], ResultT]) -> ResultT:
        try:
            return await self._loop.run_in_executor(self._executor, function)
        except sqlite3.Error as error:
            raise ClusterUnavailableError(f"cannot use the metadata file {self._path}: {error}") from error

    def _close_database(self) -> None:
        """SQLite deletes its log, which is the reserve. It takes a log of zeros for an empty one."""
        self._connection.close()
        # O_EXCL: a log that SQLite could not checkpoint remains, and holds commits.
        with (
            contextlib.suppress(OSError),
            open(os.open(f"{self._path}-wal", os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o600), "wb") as log,
        ):
            os.posix_fallocate(log.fileno(), 0, LOG_RESERVE_BYTES)

    def _read_revision(self) -> int:
        return int(self._connection.execute("SELECT revision FROM counter").fetchone()[0])

    def _commit_writes(self, writes: Sequence[Write]) -> int:
        """Run on the database thread. As in etcd, only a change advances the revision."""
        revision = self._read_revision() + 1
        entries = []
        if (
            self._log_bytes > LOG_RESERVE_BYTES // 2
            and writes
            and all(write.value is not None and not write.lease_id for write in writes)
        ):
            self._checkpoint_log()
        with self._connection as connection:
            for key, value, lease_id in writes:
                if value is None:
                    cursor = connection.execute("DELETE FROM entries WHERE key = ?", (key,))
                else:
                    cursor = connection.execute(
                        "REPLACE INTO entries VALUES (?, ?, ?, ?)", (key, value, revision, lease_id)
                    )
                if cursor.rowcount:
                    entries.append(Entry(key, value, revision))
            if not entries:
                return revision - 1
            connection.execute("UPDATE counter SET revision = ?", (revision,))
        self._log_bytes += sum(len(entry.value or b"") + _WRITE_OVERHEAD_BYTES for entry in entries)
        with contextlib.suppress(sqlite3.Error):  # The automatic checkpoint reports no failure.
            self._checkpoint_log()
        # Published from this thread, so that watchers see the commit even if its caller was cancelled.
        self._loop.call_soon_threadsafe(self._publish_entries, entries)
        return revision

    def _checkpoint_log(self) -> None:
        """Raise sqlite3.Error if the database file cannot take the log's pages."""
        self._connection.execute("PRAGMA wal_checkpoint").fetchall()
        self._log_bytes = 0

    def _publish_entries(self, entries: list[Entry]) -> None:
        self._history.append(entries)
        self._revision = entries[0].revision
        self._changed.set()
        self._changed.clear()


def _open_database(path: Path) -> sqlite3.Connection:
    # The file holds mask keys. SQLite gives its write-ahead log the same mode.
    if not path.exists():
        os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600))
    connection = sqlite3.connect(path, timeout=2.0, check_same_thread=False)
    try:
        connection.executescript(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            "PRAGMA secure_delete = ON;"
        )
        # SQLite silently discards its log from the first damaged frame, so no commit may exist only there.
        connection.execute("PRAGMA wal_autocheckpoint = 1").fetchall()
        version = connection.execute("PRAGMA user_version").fetchone()[0]
        if version not in (0, FORMAT_VERSION):
            raise sqlite3.DatabaseError(f"its format version is {version}, expected {FORMAT_VERSION}")
        if (outcome := connection.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
            raise sqlite3.DatabaseError(f"it is corrupt ({outcome})")
        connection.executescript(_SCHEMA)
    except sqlite3.Error as error:
        connection.close()
        raise PrivmmError(f"cannot open the metadata file {path}: {error}") from error
    with contextlib.suppress(OSError), open(f"{path}-wal", "r+b") as log:  # A nearly full disk still starts.
        os.posix_fallocate(log.fileno(), 0, LOG_RESERVE_BYTES)
    return connection
