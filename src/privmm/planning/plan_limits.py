"""The largest layout that a job may have."""

from privmm.errors import PrivmmError
from privmm.planning.cost_model import Fleet

MAX_STRIPE_COUNT = 1 << 20
"""Over all column groups and inner parts. The error bound in docs/security.md depends on it."""
MAX_BLOCK_COUNT = 1 << 17
"""Every coordinator holds a record of each result block."""
MAX_SHARING_COUNT = 1 << 15
"""Of both sides. Their keys and the plan are one request to etcd, whose limit is 1.5 MiB."""


def is_within_limits(a_range_count: int, b_range_count: int, part_count: int) -> bool:
    return (
        a_range_count * b_range_count <= min(MAX_BLOCK_COUNT, MAX_STRIPE_COUNT // part_count)
        and (a_range_count + b_range_count) * part_count <= MAX_SHARING_COUNT
    )


def build_limit_error(fleet: Fleet) -> PrivmmError:
    return PrivmmError(
        f"no plan stays within {MAX_STRIPE_COUNT} stripes, {MAX_BLOCK_COUNT} result blocks and "
        f"{MAX_SHARING_COUNT} sharings, with workers that report {fleet.worker_memory_bytes} bytes of memory "
        f"and shard_memory_bytes {fleet.shard_memory_bytes}: raise the smaller, or split the matrices"
    )
