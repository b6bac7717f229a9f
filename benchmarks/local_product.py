"""Time the night on this machine alone, with every core busy: by float64 BLAS, and by privmm's own kernel.

Usage: python -m benchmarks.local_product [--seconds 30]
Each process multiplies stripes of a cohort by one model, from int16 to the int64 product, for that long.
Unset OPENBLAS_CORETYPE so that BLAS uses its best kernel.
"""

import argparse
import multiprocessing
import os
import time

import numpy as np
from threadpoolctl import threadpool_limits

from privmm.field import crt, gemm
from privmm.field.compilation import compile_kernels
from privmm.field.panels import PackedMatrix
from privmm.runtime import keep_freed_buffers
from tests.field.standalone_kernels import combine_residues, set_rows

ROW_COUNT, INNER_COUNT, COLUMN_COUNT = 200_000, 20_000, 4_000
STRIPE_ROW_COUNT, PRIME_COUNT, JOB_COUNT = 1_024, 4, 400


def reduce_matrix(values):
    residues = np.empty((PRIME_COUNT, *values.shape), np.int16)
    crt.reduce_integers(values, residues)
    return residues


def prepare_blas(b):
    right = b.astype(np.float64)
    return lambda a: (a.astype(np.float64) @ right).astype(np.int64)


def prepare_kernel(b):
    right = PackedMatrix.allocate((PRIME_COUNT, *b.shape))
    set_rows(right, 0, reduce_matrix(b.T))

    def multiply_stripe(a):
        product = np.empty((len(a), b.shape[1]), np.int64)
        combine_residues(gemm.multiply(reduce_matrix(a), right).reshape(PRIME_COUNT, -1), product.reshape(-1))
        return product

    return multiply_stripe


def measure_row_rate(prepare, seconds):
    generator = np.random.default_rng()
    shapes = (STRIPE_ROW_COUNT, INNER_COUNT), (INNER_COUNT, COLUMN_COUNT)
    a, b = (generator.integers(-(2**15), 2**15, shape, np.int16) for shape in shapes)
    with threadpool_limits(1):
        multiply_stripe = prepare(b)
        assert np.array_equal(multiply_stripe(a)[:8, :8], a[:8].astype(np.int64) @ b[:, :8])
        started_at, row_count = time.monotonic(), 0
        while (elapsed_s := time.monotonic() - started_at) < seconds:
            multiply_stripe(a)
            row_count += len(a)
    return row_count / elapsed_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=30)
    seconds, core_count = parser.parse_args().seconds, len(os.sched_getaffinity(0))
    keep_freed_buffers()
    compile_kernels()
    for name, prepare in ("BLAS", prepare_blas), ("kernel", prepare_kernel):
        with multiprocessing.get_context("fork").Pool(core_count) as pool:
            job_s = ROW_COUNT / sum(pool.starmap(measure_row_rate, [(prepare, seconds)] * core_count, 1))
        print(
            f"{name}: {job_s:.1f} s a job on {core_count} cores, {JOB_COUNT * job_s / 60:.0f} minutes a night"
        )


if __name__ == "__main__":
    main()
