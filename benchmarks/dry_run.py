"""Compare the estimate of `privmm batch --dry-run` with the real run, from files to files.

Throttled workers stand for workers with their own cores. Every product is checked.
Usage: python -m benchmarks.dry_run --help
"""

import argparse
import itertools
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

import privmm
from benchmarks.common.workload import ProductChecker, RandomMatrix
from privmm.testing import WorkerProfile

CASES = [
    (1, 1, 25_000, 2500, 700, "int16"),
    (3, 5, 7000, 1500, 400, "int16"),
    (2, 4, 45_000, 300, 200, "int16"),
    (1, 2, 3000, 7000, 2500, "int16"),
    (2, 3, 15_000, 1200, 150, "decimal"),
    (5, 6, 800, 400, 60, "int16"),
    (3, 6, 300, 150, 40, "int16"),
    (1, 40, 10_000, 500, 1, "decimal"),
]
"""Cohorts, models, rows, inner dimension, columns and values. Decimals are read and written as Parquet."""


def save_matrix(path, matrix, kind):
    if kind == "int16":
        np.save(path, matrix[:])
    else:
        frame = pd.DataFrame(matrix[:] / 1000).add_prefix("f")
        frame = frame.add_prefix("f", axis=0) if path.parent.name == "weights" else frame
        frame.to_parquet(path.with_suffix(".parquet"))


def is_product_right(path, a, b, kind, error_bound):
    if kind == "int16":
        checker = ProductChecker((*a.shape, b.shape[1]))
        summary = checker.summarize_product([np.load(path.with_suffix(".npy"))])
        return summary == checker.compute_expected_summary(a, b)
    scores = pd.read_parquet(path.with_suffix(".parquet")).to_numpy()
    return np.abs(scores - (a[:] / 1000) @ (b[:] / 1000)).max() <= error_bound


def compare_estimate(client, case, directory):
    cohort_count, model_count, *shape, kind = case
    cohorts = [RandomMatrix(shape[:2], (0, index)) for index in range(cohort_count)]
    models = [RandomMatrix(shape[1:], (1, index)) for index in range(model_count)]
    paths = [directory / name for name in ("features", "weights", "scores")]
    for path, matrices in zip(paths, (cohorts, models), strict=False):
        path.mkdir()
        for index, matrix in enumerate(matrices):
            save_matrix(path / str(index), matrix, kind)
    options = {} if kind == "int16" else {"as_float": True, "format": "parquet"}
    estimate, summary = client.estimate_batch(*paths, **options), client.run_batch(*paths, **options)
    for (i, a), (j, b) in itertools.product(enumerate(cohorts), enumerate(models)):
        if not is_product_right(paths[2] / f"{i}__{j}", a, b, kind, summary.error_bound):
            raise SystemExit(f"the product of cohort {i} and model {j} is wrong")
    estimated_bytes, real_bytes = (item.sent_bytes + item.received_bytes for item in (estimate, summary))
    print(
        f"{summary.elapsed_s:.1f} s for {estimate.min_elapsed_s:.2f} to {estimate.max_elapsed_s:.1f}; "
        f"bytes {estimated_bytes / real_bytes - 1:+.0%}; "
        f"CPU {estimate.trusted_cpu_s / summary.trusted_cpu_s - 1:+.0%}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--workers", type=int, default=30)
    parser.add_argument("--collusion-threshold", type=int, default=3)
    parser.add_argument("--macs-per-second", type=float, help="of a worker; by default there is no limit")
    arguments = parser.parse_args()
    profiles = dict.fromkeys(
        range(arguments.workers), WorkerProfile(macs_per_second=arguments.macs_per_second)
    )
    with privmm.LocalCluster(
        arguments.workers, arguments.collusion_threshold, worker_profiles=profiles
    ) as cluster:
        for case in CASES:
            with tempfile.TemporaryDirectory() as directory:
                compare_estimate(cluster.connect(), case, Path(directory))


if __name__ == "__main__":
    main()
