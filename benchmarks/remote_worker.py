"""Run workers of the night's fleet on this machine. Some lie, and a half that changes is slowed 3x.

Every machine draws the same slow half from the wall clock, so the machines need not talk to each other.
Usage: python -m benchmarks.remote_worker --help
"""

import argparse
import asyncio
import functools
import multiprocessing
import random
import time
from pathlib import Path

from msgspec.structs import replace

from benchmarks.common.worker_trace import WorkerTrace
from benchmarks.hostile_fleet.scenarios import SLOWDOWN
from benchmarks.night import LYING_BEHAVIORS
from privmm.cli.options import SIZE
from privmm.config import WorkerConfig, load_config
from privmm.field.compilation import compile_kernels
from privmm.machine import raise_file_limit
from privmm.runtime import configure_logging, keep_freed_buffers, run_service
from privmm.testing import WorkerProfile
from privmm.testing.worker import ProfiledWorker


@functools.lru_cache(maxsize=1)
def draw_slowed_indexes(period_index, worker_count, slowed_count):
    return set(random.Random(period_index).sample(range(worker_count), slowed_count))


class SwingingWorker(ProfiledWorker):
    """While it is in the slow half, a task lasts SLOWDOWN times the processor time that it needs."""

    def __init__(self, config, arguments, index):
        is_liar = index < arguments.liars
        behavior = LYING_BEHAVIORS[index % len(LYING_BEHAVIORS)] if is_liar else "honest"
        super().__init__(config, WorkerProfile(behavior=behavior))
        self._arguments, self._index = arguments, index
        self._trace = WorkerTrace(self._state, self._store.cache)

    async def run(self, stop):
        async with asyncio.TaskGroup() as group:
            path = self._arguments.trace_directory / f"worker-{self._index}.jsonl"
            writer = group.create_task(self._trace.write_lines(path))
            await super().run(stop)
            writer.cancel()

    def store_tile(self, spec, tile_index, payload):
        self._trace.counts[f"{spec.side}_bytes"] += payload.nbytes
        super().store_tile(spec, tile_index, payload)

    def compute_piece(self, a, b, thread_count, cancelled):
        arguments, started_at, started_cpu_s = self._arguments, time.monotonic(), time.thread_time()
        trace = self._trace
        trace.thread_counts["computing"] += thread_count
        piece = super().compute_piece(a, b, thread_count, cancelled)
        trace.thread_counts["computing"] -= thread_count
        trace.thread_counts["slowed"] += thread_count
        period_index = int(time.time() // arguments.swing_period_s)
        if self._index in draw_slowed_indexes(period_index, arguments.workers, arguments.slowed):
            cancelled.wait(SLOWDOWN * (time.thread_time() - started_cpu_s) - (time.monotonic() - started_at))
        trace.thread_counts["slowed"] -= thread_count
        trace.counts["cancelled_tasks"] += cancelled.is_set()
        thread_fraction = thread_count / self._state.thread_count
        trace.task_durations_ms.append(round(1000 * thread_fraction * (time.monotonic() - started_at)))
        return piece


def run_worker(arguments, index, directory):
    config = replace(
        load_config(directory / "worker.toml", WorkerConfig),
        cache_directory=arguments.cache_directory / directory.name,
        thread_count=arguments.threads,
        peer_port=arguments.peer_port and arguments.peer_port + index - arguments.first_index,
        memory_bytes=arguments.memory,
        disk_bytes=arguments.disk,
    )
    run_service(lambda stop: SwingingWorker(config, arguments, index).run(stop))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("directories", type=Path, nargs="+", help="enrolled workers' directories")
    add("--first-index", type=int, required=True, help="of the first of them, in the whole fleet")
    add("--cache-directory", type=Path, required=True)
    add("--trace-directory", type=Path, default=Path(), help="for each worker's record of its time")
    add("--memory", type=SIZE, help="of each worker; needed if they share a machine")
    add("--disk", type=SIZE)
    add("--threads", type=int, default=1)
    add("--peer-port", type=int, help="of the first worker; the others take the next ones")
    add("--workers", type=int, default=300)
    add("--liars", type=int, default=30)
    add("--slowed", type=int, default=150)
    add("--swing-period-s", type=float, default=60)
    arguments = parser.parse_args()
    configure_logging()
    raise_file_limit()
    keep_freed_buffers()
    compile_kernels()
    *others, last = enumerate(arguments.directories, arguments.first_index)
    for index, directory in others:
        multiprocessing.get_context("fork").Process(
            target=run_worker, args=(arguments, index, directory)
        ).start()
    run_worker(arguments, *last)


if __name__ == "__main__":
    main()
