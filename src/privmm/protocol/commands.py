"""What the scheduler tells workers and shards to do."""

from collections.abc import Sequence
from typing import Protocol

import msgspec

from privmm.protocol.specs import Run, SegmentSpec, ShareSpec


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Task(Message, frozen=True):
    """Multiply two shares, which are held or in transit, and send the piece to `shard`."""

    cell_id: int
    size_class: int
    shard: str | None
    """With None, the worker keeps the piece until a second Task for the cell names the shard."""
    a: ShareSpec
    b: ShareSpec
    is_collected: bool = False
    """Whether the cell has collectors. The worker then pads the piece, and keeps it until a Cancel."""


class Cancel(Message, frozen=True):
    cell_id: int


class Preload(Message, frozen=True):
    """A task will soon need this share, which may be on disk."""

    share: ShareSpec


class Forget(Message, frozen=True):
    """The sharings of these sets will not be used again."""

    set_ids: list[str]


class OpenCell(Message, frozen=True):
    """Collect R pieces, and add their product to a block. The first cell of a block creates it."""

    cell_id: int
    block_id: int
    size_class: int
    run: Run
    a_segments: list[SegmentSpec]
    b_segments: list[SegmentSpec]
    collector_keys: list[str] = msgspec.field(default_factory=list)
    """The collector of each prime, and then spares. Without any, the pieces come to the shard."""
    link_bytes_per_second: float = 1e6
    """Of a typical worker."""


class CloseBlock(Message, frozen=True):
    """Stop the block's cells, and free its product."""

    block_id: int


class SendSegment(Message, frozen=True):
    run: Run
    """The job that fails if the plaintext cannot be read."""
    segment: SegmentSpec
    worker_keys: list[str]
    size_class: int
    link_bytes_per_second: float
    """Of a typical worker."""
    shard_bytes_per_second: float
    dealer_keys: list[str] = msgspec.field(default_factory=list)
    """Without any, the shard sends the tiles itself."""
    slice_count: int = 0
    """A recipient needs the subshares of this many dealers, and of one more for each mask."""
    dealer_memory_bytes: int = 1 << 24
    """What this shard's dealings may take of each dealer's memory."""
    is_forced: bool = True
    """Whether the shard keeps dealing while the direct path would be faster."""
    backlog_s: float = 0.0
    """The shards' time to send all shares in transit directly. A dealing may wait behind any of them."""


class PlaceSegments(Message, frozen=True):
    """Replaces a sharing's segments in the cells that are already open."""

    segments: list[SegmentSpec]


class CancelSegment(Message, frozen=True):
    segment: SegmentSpec
    worker_keys: list[str]


class RolePauses(Message, frozen=True):
    """The lost roles, by name: the count of pauses, and the seconds until the last one ends.

    A shard uses no paused collector. It returns the message to the next scheduler, after a failover.
    """

    peers: dict[str, tuple[int, float]]
    collectors: dict[str, tuple[int, float]]
    is_fleet_paused: bool = False
    """Whether the workers seem not to reach each other."""
    age_s: float = 0.0


WorkerCommand = Task | Cancel | Preload | Forget
ShardCommand = OpenCell | CloseBlock | SendSegment | PlaceSegments | CancelSegment | RolePauses


class Outbox(Protocol):
    """No method may call the scheduler before it returns."""

    def send_to_workers(
        self, worker_keys: Sequence[str], command: WorkerCommand, is_urgent: bool = True
    ) -> None:
        """A command that is not urgent shares the next one's packet, or leaves after a delay."""

    def send_to_shard(self, shard: str, command: ShardCommand) -> None: ...

    def report_stall(self, run: Run, responsive_count: int) -> None:
        """The plan needs more workers than can serve it. `responsive_count` could serve another."""

    def report_slowdown(self, run: Run) -> None:
        """The plan still works, but the machines that it counts on have slowed down."""
