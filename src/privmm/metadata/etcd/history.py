"""Detects that etcd has lost writes which this process has seen, as after a restore or a forced recovery.

A revision alone does not show that: later writes, or a restore's --bump-revision, raise it again. So every
transaction that stores a record also stores a random ID under HISTORY_KEY. Two histories that have the same
ID at a revision are equal up to that ID's write. Only linearizable replies are checked, so a member that lags
raises no alarm.
"""

import asyncio
import secrets
from collections.abc import Sequence
from typing import NamedTuple

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import KeyValue, RangeReply
from privmm.metadata.store import Entry

HISTORY_KEY = b"etcd/history"
HISTORY_READ = {"key": HISTORY_KEY}
ROLLBACK_MESSAGE = (
    "the metadata store has lost writes that this coordinator has seen, so it has stopped serving: "
    "check that etcd holds the intended data, and restart this coordinator"
)
_ABSENT_ID = KeyValue(HISTORY_KEY)


def create_history_write() -> dict[str, bytes]:
    return {"key": HISTORY_KEY, "value": secrets.token_bytes(8)}


class Position(NamedTuple):
    revision: int = 0
    history_id: KeyValue = _ABSENT_ID
    """The last write of HISTORY_KEY up to `revision`."""


class HistoryGuard:
    def __init__(self) -> None:
        self.position = Position()
        """The latest that a snapshot or a watch has delivered."""
        self.has_diverged = asyncio.Event()
        """It is never cleared."""

    def observe_entries(self, entries: Sequence[Entry], start_revision: int, end_revision: int) -> None:
        """`entries` are all changes after `start_revision`, which is 0 for a snapshot."""
        if start_revision <= self.position.revision < end_revision:
            history_id, key = self.position.history_id, HISTORY_KEY.decode()
            for entry in entries:
                if entry.key == key:
                    history_id = KeyValue(HISTORY_KEY, entry.value or b"", entry.revision)
            self.position = Position(end_revision, history_id)

    def check_reply(self, position: Position, revision: int, reply: RangeReply) -> None:
        """Raise unless the store's history may include `position`, which was taken before the request.

        `reply` is that of HISTORY_READ at `revision`. An ID from after `position` proves nothing.
        """
        history_id = reply.kvs[0] if reply.kvs else _ABSENT_ID
        is_later_id = history_id.mod_revision > position.revision
        if revision < position.revision or not (is_later_id or history_id == position.history_id):
            self.has_diverged.set()
        if self.has_diverged.is_set():
            raise ClusterUnavailableError(ROLLBACK_MESSAGE)
