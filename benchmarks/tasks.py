"""Measure a worker's multiply-adds a second on the night's tasks, with every available core busy.

Usage: python benchmarks/tasks.py [--threads 1] [--unfused] [ROWSxINNERxCOLUMNS ...]
Each process has --threads cores of its own. A task's time includes packing its piece, and its part of loading
B from a cached file and of unpacking both shares' tiles, at the night's reuse. --unfused makes a separate
call for each step, with a new array for each result.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from privmm.field import gemm, packing
from privmm.field.primes import PRIMES
from tests.field.standalone_kernels import set_rows

PRIME_COUNT, TILE_INNER = 4, 32
A_REUSE_COUNT, B_REUSE_COUNT, SHARE_ROW_COUNT = 40, 10, 7400
DEFAULT_SHAPES = ["323x20000x2000", "154x20000x2000", "104x20000x2000", "154x20000x4000", "185x2000x200"]


def draw_residues(*shape):
    return np.resize(np.random.default_rng(0).integers(-2025, 2026, 1_000_003, np.int16), shape)


def unpack_in_steps(payload, share, start, tile_inner):
    is_packed = isinstance(share, gemm.PackedMatrix)
    tile = np.empty((PRIME_COUNT, share.shape[2 if is_packed else 1], tile_inner), np.int16)
    packing.unpack_residues(payload, tile.reshape(PRIME_COUNT, -1))
    if is_packed:
        set_rows(share, start, tile)
    else:
        share[:, :, start : start + tile_inner] = tile


def multiply_in_steps(left, right, thread_count):
    return packing.pack_residues(gemm.multiply(left, right).reshape(PRIME_COUNT, -1))


def measure_call(function, duration_s):
    """Return the mean seconds of a call, while the other processes make the same calls."""
    function()
    BARRIER.wait()
    call_count, started_at = 0, time.perf_counter()
    while (elapsed_s := time.perf_counter() - started_at) < duration_s:
        function()
        call_count += 1
    return elapsed_s / call_count


def measure_task(cores, shape, is_unfused):
    """Return the seconds of a task's product, and of its part of loading and unpacking."""
    os.sched_setaffinity(0, cores)
    multiply, unpack = multiply_in_steps, unpack_in_steps
    if not is_unfused:
        from privmm.field.tasks import multiply_shares as multiply
        from privmm.field.tasks import unpack_tile as unpack
    row_count, inner_count, column_count = shape
    left = draw_residues(PRIME_COUNT, row_count, inner_count)
    right = gemm.PackedMatrix.allocate((PRIME_COUNT, inner_count, column_count))
    left_tile_inner = min(inner_count, 13 * TILE_INNER)
    columns = draw_residues(PRIME_COUNT, column_count, TILE_INNER)
    payloads = [
        packing.pack_residues(tile.reshape(PRIME_COUNT, -1))
        for tile in (left[:, :, :left_tile_inner], columns)
    ]

    def unpack_share(payload, share, tile_inner):
        for start in range(0, inner_count - tile_inner + 1, tile_inner):
            unpack(payload, share, start, tile_inner)

    def load_share():
        for part in np.array_split(right.data, 8):  # The file is smaller than B only to spare the page cache.
            file.seek(0)
            file.readinto(part.data)

    with tempfile.TemporaryFile(buffering=0) as file:
        file.write(draw_residues(right.data.size // 8 + 1).data)
        load_s = measure_call(load_share, 0.3)
    right.data[:] = 0  # For the rows after the last whole tile.
    left_s = measure_call(lambda: unpack_share(payloads[0], left, left_tile_inner), 0.2)
    right_s = measure_call(lambda: unpack_share(payloads[1], right, TILE_INNER), 0.3)
    task_s = measure_call(lambda: multiply(left, right, len(cores)), 4)
    piece = np.empty((PRIME_COUNT, row_count * column_count), np.int16)
    assert packing.unpack_residues(multiply(left, right, len(cores)), piece)
    last_column = np.tile(columns[:, -1], inner_count // TILE_INNER).astype(np.int64)
    expected = np.vecdot(left[:, -1, : last_column.shape[1]], last_column)
    assert not ((expected - piece[:, -1]) % PRIMES[:PRIME_COUNT]).any()
    right_fraction = row_count / SHARE_ROW_COUNT
    return task_s, left_s / A_REUSE_COUNT + (load_s + right_s / B_REUSE_COUNT) * right_fraction


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", default=DEFAULT_SHAPES)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--unfused", action="store_true")
    arguments = parser.parse_args()
    groups = np.reshape(sorted(os.sched_getaffinity(0)), (-1, arguments.threads)).tolist()
    context = multiprocessing.get_context("fork")
    BARRIER = context.Barrier(len(groups))
    print(f"GMAC/s a core, {len(groups)} processes of {arguments.threads} threads: product, and all")
    for text in arguments.shapes:
        shape = [int(length) for length in text.split("x")]
        with context.Pool(len(groups)) as pool:
            results = np.array(
                pool.starmap(measure_task, [(cores, shape, arguments.unfused) for cores in groups], 1)
            )
        work = PRIME_COUNT * np.prod(shape) / arguments.threads / 1e9
        print(f"{text:18}{np.mean(work / results[:, 0]):7.1f}{np.mean(work / results.sum(axis=1)):7.1f}")
