"""Detects that etcd has lost writes which this process has seen, as after a restore or a forced recovery.

A revision alone does not show that: later writes, or a restore's --bump-revision, raise it again. So every
transaction also writes a history key, which has a random name and one writer. Each write of that key has a
random value, and requires the previous one. A store in which the key has reached a revision therefore holds
the write at that revision and all before it, and no compaction removes that proof. Only linearizable replies
are checked, so a member that lags raises no alarm.
"""

import asyncio
import secrets
from collections.abc import Sequence
from typing import NamedTuple, NoReturn

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import KeyValue, RangeReply, create_prefix_range
from privmm.metadata.store import Entry

HISTORY_PREFIX = b"etcd/history"
"""Version 0.2.0 used the prefix itself as the only history key."""
HISTORY_KEYS = create_prefix_range(HISTORY_PREFIX)
LAST_WRITE_READ = {**HISTORY_KEYS, "sort_target": "MOD", "sort_order": "DESCEND", "limit": 1}
ROLLBACK_MESSAGE = (
    "the metadata store has lost writes that this coordinator has seen, so it has stopped serving: "
    "check that etcd holds the intended data, and restart this coordinator"
)
_NO_WRITE = KeyValue(HISTORY_PREFIX)


def generate_history_key() -> bytes:
    return HISTORY_PREFIX + b"/" + secrets.token_hex(8).encode()


def is_same_write(first: KeyValue, second: KeyValue) -> bool:
    """`version` is left out, because a watch does not deliver it."""
    return (first.key, first.value, first.mod_revision) == (second.key, second.value, second.mod_revision)


class Position(NamedTuple):
    revision: int = 0
    last_write: KeyValue = _NO_WRITE
    """The last write of any history key up to `revision`."""

    def is_included(self, revision: int, reply: RangeReply) -> bool:
        """Return whether a member's history includes this position, which was taken before the request.

        `reply` holds the key of `last_write`, as of `revision`.
        """
        stored = reply.kvs[0] if reply.kvs else _NO_WRITE
        return revision >= self.revision and (
            stored.mod_revision > self.revision or is_same_write(stored, self.last_write)
        )


class HistoryGuard:
    def __init__(self) -> None:
        self.position = Position()
        """The latest that a snapshot or a watch has delivered."""
        self.has_diverged = asyncio.Event()
        """It is never cleared."""
        self.error_message = ROLLBACK_MESSAGE

    def observe_entries(self, entries: Sequence[Entry], start_revision: int, end_revision: int) -> None:
        """`entries` are all changes after `start_revision`, which is 0 for a snapshot."""
        if start_revision <= self.position.revision < end_revision:
            last_write, prefix = self.position.last_write, HISTORY_PREFIX.decode()
            for entry in entries:
                if entry.key.startswith(prefix) and entry.value is None:  # Someone has emptied the store.
                    self.raise_rollback()
                if entry.key.startswith(prefix) and entry.revision > last_write.mod_revision:
                    last_write = KeyValue(entry.key.encode(), entry.value or b"", entry.revision)
            self.position = Position(end_revision, last_write)

    def raise_rollback(self) -> NoReturn:
        self.has_diverged.set()
        raise ClusterUnavailableError(self.error_message)
