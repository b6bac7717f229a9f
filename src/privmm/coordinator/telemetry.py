"""Volatile measurements of a coordinator. Only the leader's have workers and jobs."""

from collections.abc import Sequence

import msgspec

from privmm.protocol.batch_api import Bottleneck
from privmm.protocol.counters import Counters
from privmm.protocol.operations_api import PeerPortState, PeerRoleState


class WorkerReport(msgspec.Struct):
    """A connected worker. Speeds are as it reports them, and 0 until measured."""

    name: str
    point: int
    memory_bytes: int
    disk_bytes: int
    macs_per_second: float = 0.0
    """Multiply-adds a second, summed over primes."""
    link_bytes_per_second: float = 0.0
    accepted_piece_count: int = 0
    thread_count: int = 1
    is_usable: bool = True
    """Whether it reaches every live shard, and takes tasks."""
    certificate_expires_at: float = 0.0
    serial: str = ""
    is_responsive: bool = True
    """False if it has stalled a plan, and has not answered since."""
    cpu_s_per_byte: float = 0.0
    peer_roles: PeerRoleState = "none"
    is_local: bool = False
    """Whether it connects from the leader's own machine."""
    busy_s: float = 0.0
    peer_port: PeerPortState = "none"
    is_peer: bool = False


def count_peers(workers: Sequence[WorkerReport]) -> int:
    """Return the distinct points of the workers that can deal and collect."""
    return len({worker.point for worker in workers if worker.is_peer})


def is_fleet_local(workers: Sequence[WorkerReport]) -> bool:
    return 2 * sum(worker.is_local for worker in workers) > len(workers)


class Telemetry(msgspec.Struct):
    workers: dict[str, WorkerReport] = {}
    totals: Counters = msgspec.field(default_factory=Counters)
    """Of this coordinator's shards, since they started."""
    uncommitted: dict[str, Counters] = {}
    """By run ID: traffic that no ResultRecord includes yet."""
    open_stripe_count: int = 0
    min_shard_worker_count: int = 0
    """The workers of this coordinator's shard that has the fewest."""
    max_shard_worker_count: int = 0
    delivered_rows: dict[str, int] = {}
    """By run ID: the rows that a streamed job's consumer has read."""
    delay_causes: dict[str, str] = {}
    """By run ID: why a job makes no progress."""
    wait_causes: dict[str, Bottleneck] = {}
    """By run ID: who causes each of those delays."""
    block_counts: dict[str, tuple[int, int]] = {}
    """By run ID: the blocks that are being computed, and those that await their consumer."""
    departure_times: dict[str, float] = {}
    """By name, for the workers that have disconnected in the last minute."""
    is_leader: bool = False
    shard_faults: dict[str, str] = {}
    """By shard: why it cannot work."""
    silent_epoch: int = 0
    """The epoch of a scheduler that has stopped answering one of this coordinator's shards, or 0."""
