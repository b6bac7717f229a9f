"""The cores, memory and disk that a worker uses: as configured, or else as its machine allows."""

import shutil
from typing import NamedTuple

from privmm.config import GIB, WorkerConfig
from privmm.machine import count_cores, get_memory_bytes, is_memory_backed

_RESERVED_MEMORY_BYTES = GIB // 2
"""For the interpreter, the kernels and the connections."""
_SHARE_FRACTION = 0.74
"""Of the remaining memory. Finished pieces, dealing and collecting take up to 35% of the shares' again."""


class Budgets(NamedTuple):
    thread_count: int
    memory_bytes: int
    disk_bytes: int


def choose_budgets(config: WorkerConfig) -> Budgets:
    directory, total_bytes, disk_bytes = config.cache_directory, get_memory_bytes(), config.disk_bytes
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if is_memory_backed(directory):
        disk_bytes = disk_bytes or 0
        total_bytes = max(total_bytes - disk_bytes, total_bytes // 4)
    elif disk_bytes is None:
        cached_bytes = sum(path.stat().st_size for path in directory.iterdir())
        disk_bytes = int(0.8 * (shutil.disk_usage(directory).free + cached_bytes))
    memory_bytes = max(total_bytes // 4, int(_SHARE_FRACTION * (total_bytes - _RESERVED_MEMORY_BYTES)))
    return Budgets(config.thread_count or count_cores(), config.memory_bytes or memory_bytes, disk_bytes)
