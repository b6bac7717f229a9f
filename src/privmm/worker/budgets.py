"""The cores, memory and disk that a worker uses: as configured, or else as its machine allows."""

import shutil
from typing import NamedTuple

from privmm.config import GIB, WorkerConfig
from privmm.machine import count_cores, get_memory_bytes
from privmm.planning.memory import get_role_memory_bytes

_RESERVED_MEMORY_BYTES = GIB // 2
"""For the interpreter, the kernels and pieces."""


class Budgets(NamedTuple):
    thread_count: int
    memory_bytes: int
    disk_bytes: int

    @property
    def role_memory_bytes(self) -> int:
        return get_role_memory_bytes(self.memory_bytes)


def choose_budgets(config: WorkerConfig) -> Budgets:
    directory, total_bytes = config.cache_directory, get_memory_bytes()
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    available_bytes = shutil.disk_usage(directory).free + sum(
        path.stat().st_size for path in directory.iterdir()
    )
    return Budgets(
        config.thread_count or count_cores(),
        config.memory_bytes or max(total_bytes // 4, int(0.8 * total_bytes) - _RESERVED_MEMORY_BYTES),
        int(0.8 * available_bytes) if config.disk_bytes is None else config.disk_bytes,
    )
