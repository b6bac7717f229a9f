"""This machine's resources, and the default budgets of a local cluster."""

import os
import resource
from pathlib import Path

import psutil

from privmm.config import GIB

_MIB = 1 << 20
_CGROUP_DIRECTORY = Path("/sys/fs/cgroup")


def _read_cgroup_limit(file_name: str) -> list[int]:
    """Return the numbers in a container's limit file, or nothing without a limit."""
    try:
        return [int(word) for word in (_CGROUP_DIRECTORY / file_name).read_text().split()]
    except (OSError, ValueError):
        return []


def count_cores() -> int:
    core_count = len(os.sched_getaffinity(0))
    if limit := _read_cgroup_limit("cpu.max"):
        quota, period = limit
        return max(1, min(core_count, quota // period))
    return core_count


def get_memory_bytes() -> int:
    return min([psutil.virtual_memory().total, *_read_cgroup_limit("memory.max")])


def choose_shard_count(coordinator_count: int, worker_count: int) -> int:
    """Give the shards of all coordinators a third of the cores, or fewer for a few workers."""
    return max(1, round(min(count_cores() / 3, worker_count / 2) / coordinator_count))


def choose_shard_memory_bytes(total_shard_count: int) -> int:
    return max(256 * _MIB, min(2 * GIB, get_memory_bytes() // 4 // total_shard_count))


def choose_worker_memory_bytes(worker_count: int) -> int:
    return max(16 * _MIB, min(5 * GIB // 2, 2 * get_memory_bytes() // 5 // max(1, worker_count)))


def raise_file_limit() -> None:
    """Raise the soft limit on file descriptors: a shard holds one connection for each worker."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
