"""The small key-value interface that SQLite and etcd both implement.

Any method raises ClusterUnavailableError, with the cause, when the store has no quorum or cannot write.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import NamedTuple, Protocol

from privmm.errors import ClusterUnavailableError

MAX_TRANSACTION_OPERATIONS = 128
_logger = logging.getLogger(__name__)


class Entry(NamedTuple):
    key: str
    value: bytes | None
    """None reports a deletion."""
    revision: int


class Write(NamedTuple):
    key: str
    value: bytes | None
    """None deletes the key."""
    lease_id: int = 0


class Checkpoint(NamedTuple):
    """One write. A store that holds it also holds every write before it."""

    writer_id: str
    revision: int


class MetadataStore(Protocol):
    def get_checkpoint(self) -> Checkpoint:
        """Return a checkpoint that follows every record which a snapshot or a watch has delivered."""

    async def includes_checkpoint(self, checkpoint: Checkpoint) -> bool:
        """Return False if `checkpoint` is of another store, or if this one has gone back to before it."""

    async def get_revision(self) -> int:
        """Return a revision that includes every write acknowledged before the call."""

    async def get_member_revision(self) -> int:
        """Like `get_revision`, but from one member, whose database may be damaged."""

    @property
    def write_stall_s(self) -> float:
        """How long this process has tried in vain to complete a full-size write, or 0."""

    async def probe_write(self) -> None:
        """Return once a full-size write that changes nothing has reached a quorum."""

    async def read_all(self) -> tuple[list[Entry], int]:
        """Return a linearizable snapshot and its revision."""

    async def transact(self, expected_revisions: Mapping[str, int], writes: Sequence[Write]) -> int | None:
        """Apply `writes` atomically if each key has its expected revision, where 0 means absent.

        Return the new revision, or None if a comparison failed. After a retry across endpoints,
        None can also mean that this call's own first attempt was applied.
        """

    def watch(self, revision: int) -> AsyncIterator[list[Entry]]:
        """Yield the changes after `revision` in order, in whole transactions."""

    async def grant_lease(self, ttl_s: int) -> int: ...

    async def renew_lease(self, lease_id: int) -> bool:
        """Return False if the lease has expired."""

    async def revoke_lease(self, lease_id: int) -> None: ...

    async def close(self) -> None: ...


async def retry_until_available(
    step: Callable[[], Awaitable[None]], log_event: str = "metadata_unavailable", delay_s: float = 0.5
) -> None:
    while True:
        try:
            return await step()
        except ClusterUnavailableError as error:
            _logger.warning(log_event, extra={"error": str(error)})
            await asyncio.sleep(delay_s)
