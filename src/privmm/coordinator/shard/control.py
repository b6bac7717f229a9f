"""Messages between a coordinator's main process and its shards, over a private socket pair."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

from privmm.config import CoordinatorConfig
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.records import (
    Chunk,
    CoordinatorRecord,
    ExclusionRecord,
    Plan,
    ResultRecord,
    SharingSetRecord,
)
from privmm.protocol.connection import Connection


class ControlMessage(msgspec.Struct, frozen=True, tag=True):
    pass


class ClusterView(ControlMessage, frozen=True):
    coordinators: list[CoordinatorRecord]
    excluded_workers: set[str]
    revoked_serials: set[str]


class Operand(msgspec.Struct, frozen=True):
    chunks: tuple[Chunk, ...]
    sharing_set: SharingSetRecord


class Assignment(ControlMessage, frozen=True):
    """A shard's part of a running job. It replaces any earlier one with the same `id`."""

    id: str
    """Names the plan and the coordinator's registration, so work under a lost lease is never committed."""
    job_id: str
    run_id: str
    plan: Plan
    a: Operand
    b: Operand
    item_size: int
    block_indexes: list[int]
    segment_owners: list[str]
    """The live shards that serve the segments of side b's sharings."""


class Unassignment(ControlMessage, frozen=True):
    assignment_id: str


class SharingSetDeleted(ControlMessage, frozen=True):
    set_id: str


class BlockStored(ControlMessage, frozen=True):
    assignment_id: str
    result: ResultRecord


class LiarCaught(ControlMessage, frozen=True):
    exclusion: ExclusionRecord


class PlanStalled(ControlMessage, frozen=True):
    """A stripe got `piece_count` pieces, and then none for a long time."""

    assignment_id: str
    piece_count: int


class PlanFailed(ControlMessage, frozen=True):
    """The plan's sharings and check vectors must not be used again."""

    assignment_id: str
    cause: str
    rejected_piece_count: int
    """Of the failed stripe, which no result will count."""


class TelemetryReport(ControlMessage, frozen=True):
    telemetry: Telemetry
    has_workers: bool
    """If not, the workers of the previous report still hold. They are most of a report's cost."""


MainMessage = ClusterView | Assignment | Unassignment | SharingSetDeleted
ShardReport = BlockStored | LiarCaught | PlanStalled | PlanFailed | TelemetryReport


class ControlConnection(Connection[Any]):
    max_message_bytes = 1 << 26

    def __init__(self, message_type: Any, receive: Callable[[Any], None]) -> None:
        super().__init__(msgspec.msgpack.Decoder(message_type))
        self._receive = receive
        self.closed = asyncio.Event()

    def receive_message(self, message: Any, payload: memoryview | None) -> None:
        self._receive(message)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.closed.set()


def get_shard_name(config: CoordinatorConfig | CoordinatorRecord, shard_index: int) -> str:
    return f"{config.name}/{shard_index}"


def list_active_shards(coordinators: list[CoordinatorRecord]) -> list[str]:
    """Return the shards that take stripes, with neighbours on different coordinators."""
    active = [item for item in coordinators if not (item.is_retiring or item.is_isolated)] or coordinators
    shards = [
        (index, get_shard_name(record, index)) for record in active for index in range(record.shard_count)
    ]
    return [name for _, name in sorted(shards)]
