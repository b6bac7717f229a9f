"""Volatile measurements that a coordinator's shards report to its main process."""

import msgspec

from privmm.metadata.records import Counters


class WorkerReport(msgspec.Struct):
    """A connected worker. Speeds are 0 until measured."""

    name: str
    point: int
    memory_bytes: int
    disk_bytes: int
    macs_per_second: float = 0.0
    """Multiply-adds a second, summed over primes."""
    link_bytes_per_second: float = 0.0
    accepted_piece_count: int = 0
    certificate_expires_at: float = 0.0


class Telemetry(msgspec.Struct):
    workers: dict[str, WorkerReport] = {}
    totals: Counters = msgspec.field(default_factory=Counters)
    """Since the process started."""
    uncommitted: dict[str, Counters] = {}
    """By run ID: traffic that no ResultRecord includes yet."""
    open_stripe_count: int = 0
    min_shard_worker_count: int = 0
    """The workers of the shard that has the fewest. Only merged telemetry has it."""
