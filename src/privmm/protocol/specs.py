"""What the scheduler knows of jobs, shares and workers. None of it is secret, or depends on values."""

from typing import Annotated

import msgspec

from privmm.coding.geometry import SharingGeometry
from privmm.coding.parameters import Layout, Side, divide_up
from privmm.field.primes import get_packed_size
from privmm.planning.cost_model import Limit
from privmm.planning.paths import DIRECT_PATHS, Paths

Rate = Annotated[float, msgspec.Meta(ge=0, le=1e15)]
_Size = Annotated[int, msgspec.Meta(ge=0, le=1 << 50)]


class ShareSpec(msgspec.Struct, frozen=True, array_like=True):
    """A share: `prime_count` matrices of (width x inner) residues, sent in tiles of the inner dimension."""

    sharing_id: str
    side: Side
    splits: tuple[int, int, int]
    prime_count: int
    width: int
    inner: int
    tile_inner: int

    @classmethod
    def from_geometry(cls, sharing: SharingGeometry) -> "ShareSpec":
        code, side = sharing.code, sharing.partition.side
        dimensions = sharing.block_width, sharing.block_inner, sharing.tile_inner
        return cls(sharing.id, side, code.splits, code.prime_count, *dimensions)

    @property
    def tile_count(self) -> int:
        return divide_up(self.inner, self.tile_inner)

    @property
    def resident_bytes(self) -> int:
        return 2 * self.prime_count * self.width * self.inner

    @property
    def packed_bytes(self) -> int:
        return self.resident_bytes * 3 // 4

    def get_tile_shape(self, tile_index: int) -> tuple[int, int, int]:
        return self.prime_count, self.width, min(self.tile_inner, self.inner - tile_index * self.tile_inner)


def get_piece_size(a: ShareSpec, b: ShareSpec) -> int:
    return a.prime_count * get_packed_size(a.width * b.width)


def count_task_macs(a: ShareSpec, b: ShareSpec) -> int:
    return a.prime_count * a.width * a.inner * b.width


class SegmentSpec(msgspec.Struct, frozen=True, array_like=True):
    """A range of a sharing's tiles that one shard encodes and projects."""

    shard: str
    sharing_id: str
    first_tile: int
    stop_tile: int


class Run(msgspec.Struct, frozen=True, array_like=True):
    """What a shard needs to know of a job under one plan, besides its operands."""

    job_id: str
    run_id: str
    plan_id: str
    a_set_id: str
    b_set_id: str
    magnitude_bits: int
    is_bound_declared: bool = False
    """Whether `magnitude_bits` is the submitter's claim, which the product may break."""
    consumer_id: str | None = None
    """Who pulls the blocks from the shards' memory. None stores them."""


class JobSpec(msgspec.Struct, frozen=True):
    run: Run
    layout: Layout
    size_class: int
    """Lower classes run first. Class 0 is express: its tasks run beside a worker's others."""
    group: tuple[int, ...]
    """The order within a class. The jobs of an equal group advance together, block by block."""
    limit: Limit
    is_a_reused: bool
    is_b_reused: bool
    """Whether other jobs are expected to use the side's sharings."""
    block_indexes: list[int]
    shard_bytes_per_second: float | None = None
    """The probed outbound rate of a shard, if the coordinators' links are slower than the workers'."""
    paths: Paths = DIRECT_PATHS
    local_coordinators: frozenset[str] = frozenset()
    """The coordinators on the consumer's machine, whose blocks reach it without crossing a link."""
    block_offset: int = 0
    """Added to a block's index to order the blocks of one group."""


class WorkerStatus(msgspec.Struct, frozen=True, array_like=True):
    """What a worker says of itself. It is untrusted, so only quantiles over the fleet set a pace."""

    memory_bytes: _Size
    disk_bytes: _Size
    thread_count: Annotated[int, msgspec.Meta(ge=1, le=1 << 16)] = 1
    macs_per_second: Rate = 0.0
    """Of all its threads, summed over primes. 0 until measured."""
    link_bytes_per_second: Rate = 0.0
    is_draining: bool = False
    cpu_s_per_byte: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0.0
    """Its CPU time for each payload byte that it sends or receives. 0 until measured."""
    has_peer_port: bool = False
    """Whether it can be a dealer and a collector."""
    busy_s: Rate = 0.0
    """For how long it has computed or used its link, since it started."""
    has_accepted_peer: bool = False
    """Whether another worker has connected to its peer port."""
