"""The scheduler's record of shares, jobs, blocks, cells and tasks."""

import enum
from dataclasses import dataclass, field

from privmm.coding.geometry import SharingGeometry
from privmm.scheduling.commands import Task
from privmm.scheduling.fleet import Shard, Worker
from privmm.scheduling.specs import JobSpec, Run, SegmentSpec, ShareSpec


@dataclass(eq=False)
class Holders:
    """Masks of workers, for one sharing."""

    held: int = 0
    fetching: int = 0
    dropped: int = 0
    """Those that lost it since a job last finished with it. They get it again only if a cell needs them."""
    refused: int = 0
    """Those beyond its holder limit."""

    @property
    def future(self) -> int:
        return self.held | self.fetching


@dataclass(eq=False)
class Share:
    geometry: SharingGeometry
    spec: ShareSpec
    holders: Holders
    segments: list[SegmentSpec] = field(default_factory=list)
    """Empty until the share is first needed."""
    run: Run | None = None
    """The job that last had it sent."""


@dataclass(eq=False)
class Job:
    spec: JobSpec
    sequence: int
    pending: list[int]
    """A heap of the blocks that have yet to open."""
    blocks: dict[int, "Block"] = field(default_factory=dict)
    """By index: those that are open, or that await the consumer."""
    last_opened_index: int = -1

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


class Timing(enum.IntEnum):
    TIMELY = 0
    LATE = 1
    """It counts, but an idle worker may race it."""
    OVERDUE = 2
    """It does not count."""


@dataclass(eq=False, slots=True)
class Assignment:
    assigned_at: float
    expected_s: float
    service_s: float
    timing: Timing


@dataclass(eq=False)
class Cell:
    """One sharing of side a times one of side b. It needs a piece from each of R workers."""

    task: Task
    block: Block
    a: Share
    b: Share
    on_demand: tuple[Share, ...]
    """The shares that are sent with a task. The others are sent ahead of the tasks."""
    size_bytes: int
    recovery_threshold: int
    is_ready: bool = False
    """Whether its shard takes pieces."""
    is_backlogged: bool = False
    """Whether pieces wait for the shard, so that no delay is a worker's."""
    assigned: int = 0
    """The workers that have, or have delivered, a task."""
    delivered: int = 0
    assignments: dict[Worker, Assignment] = field(default_factory=dict)
    timing_counts: list[int] = field(default_factory=lambda: [0] * len(Timing))
    latencies_s: list[float] = field(default_factory=list)
    """Of the accepted pieces, in ascending order."""
    progressed_at: float = 0.0
    check_at: float = 0.0

    @property
    def priority(self) -> tuple[int, tuple[int, ...], int, int]:
        return self.block.job.get_priority(self.block.index)

    @property
    def missing_count(self) -> int:
        """The tasks that it lacks."""
        return self.spare_count - self.timing_counts[Timing.LATE]

    @property
    def spare_count(self) -> int:
        """The tasks that it lacks, if the late ones are not counted either."""
        return self.recovery_threshold - len(self.latencies_s) - self.timing_counts[Timing.TIMELY]

    @property
    def reused(self) -> list[Share]:
        return [share for share in (self.a, self.b) if share not in self.on_demand]

    @property
    def operand_bytes(self) -> int:
        return self.a.spec.resident_bytes + self.b.spec.resident_bytes
