"""Requests and replies by which a batch's consumer finds the blocks that await it in the shards' memory."""

from typing import Annotated, Protocol

import msgspec

from privmm.metadata.records import Chunk
from privmm.protocol.api import MAX_UNFINISHED_JOB_COUNT, Dimension, Reply, Request
from privmm.protocol.counters import Counters

CONSUMER_LEASE_S = 15.0
"""This long after a consumer's last poll, its jobs go on as stored jobs."""
MAX_POLL_WAIT_S = 2.0
_MAX_HOST_COUNT = 1024


class HeldBlock(msgspec.Struct, frozen=True):
    """A checked rectangle of a product. A chunk's one holder is the data port that serves /held/<ID>."""

    id: int
    rows: tuple[int, int]
    columns: tuple[int, int]
    chunks: tuple[Chunk, ...]


class StreamPoll(Request, frozen=True, kw_only=True, omit_defaults=True):
    session_id: Annotated[str, msgspec.Meta(max_length=64)]
    """Random for each run of the consumer. A new one starts its unfinished jobs from their first rows."""
    delivered_rows: Annotated[dict[str, Dimension], msgspec.Meta(max_length=MAX_UNFINISHED_JOB_COUNT)]
    """By run ID. The blocks above these rows are freed."""
    reading_run_ids: Annotated[tuple[str, ...], msgspec.Meta(max_length=MAX_UNFINISHED_JOB_COUNT)]
    """The products whose next rows the consumer has asked for."""
    lost_block_ids: tuple[int, ...] = ()
    """Blocks that could not be read. They are computed again."""
    local_hosts: Annotated[tuple[str, ...], msgspec.Meta(max_length=_MAX_HOST_COUNT)] = ()
    """The coordinators' hosts that are the consumer's own machine."""
    version: int = -1
    wait_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_POLL_WAIT_S)] = 0.0
    """How long the reply may wait for a version other than `version`."""


class StreamReply(Reply, frozen=True):
    version: int
    blocks: dict[str, list[HeldBlock]]
    """By run ID. An empty list is a suspended job, which resumes once it is in `reading_run_ids`."""


class StreamDirectory(Protocol):
    async def poll(self, consumer_id: str, poll: StreamPoll) -> StreamReply: ...

    def get_counters(self, run_id: str) -> Counters: ...
