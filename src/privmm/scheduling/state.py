"""The scheduler's record of shares, jobs, blocks, cells and tasks."""

import enum
from dataclasses import dataclass, field

from privmm.coding.geometry import SharingGeometry
from privmm.protocol.commands import Task
from privmm.protocol.specs import JobSpec, Run, SegmentSpec, ShareSpec
from privmm.scheduling.fleet import Fleet, Shard, Worker


@dataclass(eq=False)
class Holders:
    """Masks of workers, for one sharing."""

    held: int = 0
    future: int = 0
    """Those that hold it or await it."""
    dropped: int = 0
    """Those that lost it since a job last finished with it. They get it again only if a cell needs them."""
    refused: int = 0
    """Those beyond its holder limit."""

    @property
    def fetching(self) -> int:
        return self.future & ~self.held

    @property
    def barred(self) -> int:
        """Those that do not get it ahead of need."""
        return self.dropped | self.refused


@dataclass(eq=False)
class Share:
    geometry: SharingGeometry
    spec: ShareSpec
    holders: Holders
    segments: list[SegmentSpec] = field(default_factory=list)
    """Empty until the share is first needed."""
    run: Run | None = None
    """The job that last had it sent."""
    size_class: int = 0


@dataclass(eq=False)
class Job:
    spec: JobSpec
    sequence: int
    pending: list[int]
    """The blocks that have yet to open, in descending order."""
    recovery_threshold: int
    blocks: dict[int, "Block"] = field(default_factory=dict)
    """By index: those that are open, or that await the consumer."""
    reused: dict[tuple[int, int], list[Share]] = field(default_factory=dict)
    """Caches `Window.list_reused_shares`."""
    last_opened_index: int = -1
    progressed_at: float = 0.0

    @property
    def is_express(self) -> bool:
        return self.spec.size_class == 0

    def get_priority(self, block_index: int) -> tuple[int, tuple[int, ...], int, int]:
        return self.spec.size_class, self.spec.group, block_index, self.sequence


@dataclass(eq=False)
class Block:
    """A rectangle of a product: the sum of one cell for each inner part, on one shard."""

    id: int
    job: Job
    index: int
    shard: Shard
    size_bytes: int
    opened_part_count: int = 0
    cells: list["Cell"] = field(default_factory=list)


class Timing(enum.Enum):
    TIMELY = 0
    LATE = 1
    """It counts, but an idle worker may race it."""
    OVERDUE = 2
    """It does not count."""


@dataclass(eq=False, slots=True)
class Assignment:
    assigned_at: float
    expected_s: float
    """At the fleet's full speed."""
    unqueued_s: float
    """The same, without the worker's other tasks and shares."""
    shard_s: float
    """A generous estimate of the wait for the shards."""
    service_s: float
    timing: Timing


@dataclass(eq=False)
class Cell:
    """One sharing of side a times one of side b. It needs a piece from each of R workers."""

    task: Task
    block: Block
    a: Share
    b: Share
    reused: list[Share]
    """The shares that are sent ahead of the tasks. The others are sent with a task."""
    size_bytes: int
    operand_bytes: int
    recovery_threshold: int
    missing_count: int
    """The tasks that it lacks."""
    late_count: int = 0
    is_ready: bool = False
    """Whether its shard takes pieces."""
    is_backlogged: bool = False
    """Whether pieces wait for the shard, so that no delay is a worker's."""
    assigned: int = 0
    """The workers that have, or have delivered, a task."""
    delivered: int = 0
    assignments: dict[Worker, Assignment] = field(default_factory=dict)
    latencies_s: list[float] = field(default_factory=list)
    """Of the accepted pieces, in ascending order."""
    progressed_at: float = 0.0
    check_at: float = 0.0

    @property
    def priority(self) -> tuple[int, tuple[int, ...], int, int]:
        return self.block.job.get_priority(self.block.index)

    @property
    def spare_count(self) -> int:
        """The tasks that it lacks, if each late one is raced by two."""
        return self.missing_count + 2 * self.late_count

    def find_eligible_workers(self, fleet: Fleet) -> int:
        return fleet.find_fitting_workers(self.operand_bytes) & ~(
            self.a.holders.refused | self.b.holders.refused
        )

    def count_task(self, timing: Timing, count: int) -> None:
        self.missing_count -= count * (timing is not Timing.OVERDUE)
        self.late_count += count * (timing is Timing.LATE)
