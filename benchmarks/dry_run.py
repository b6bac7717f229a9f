"""Compare the estimate of `privmm batch --dry-run` with the real run, from .npy files to .npy files.

Throttled workers stand for workers with their own cores. Every product is checked.
Usage: python -m benchmarks.dry_run --help
"""

import argparse
import itertools
import tempfile
from pathlib import Path

import numpy as np

import privmm
from benchmarks.common.workload import ProductChecker, RandomMatrix
from privmm.testing import WorkerProfile

CASES = [(1, 1, 12_000, 3000, 500), (3, 4, 5000, 1000, 300), (2, 6, 30_000, 200, 250)]
"""Cohorts, models, rows, inner dimension and columns."""


def compare_estimate(client, case, directory):
    (cohort_count, model_count), shape = case[:2], case[2:]
    cohorts = [RandomMatrix(shape[:2], (0, index)) for index in range(cohort_count)]
    models = [RandomMatrix(shape[1:], (1, index)) for index in range(model_count)]
    for side, matrices in (("features", cohorts), ("weights", models)):
        (directory / side).mkdir()
        for index, matrix in enumerate(matrices):
            np.save(directory / side / f"{index}.npy", matrix[:])
    paths = [directory / name for name in ("features", "weights", "scores")]
    estimate, summary, checker = (
        client.estimate_batch(*paths),
        client.run_batch(*paths),
        ProductChecker(shape),
    )
    for (i, a), (j, b) in itertools.product(enumerate(cohorts), enumerate(models)):
        if checker.summarize_product(
            [np.load(paths[2] / f"{i}__{j}.npy")]
        ) != checker.compute_expected_summary(a, b):
            raise SystemExit(f"the product of cohort {i} and model {j} is wrong")
    figures = [
        (item.elapsed_s, (item.sent_bytes + item.received_bytes) / 1e6, item.trusted_cpu_s)
        for item in (estimate, summary)
    ]
    columns = zip(("s", "MB", "trusted CPU-s"), *figures, strict=True)
    print(
        case,
        "; ".join(f"{a:.1f} for {b:.1f} {unit} ({a / b - 1:+.0%})" for unit, a, b in columns),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--macs-per-second", type=float, default=3e8, help="of a worker; 0 for no limit")
    arguments = parser.parse_args()
    profiles = dict.fromkeys(range(30), WorkerProfile(macs_per_second=arguments.macs_per_second or None))
    with privmm.LocalCluster(30, 3, worker_profiles=profiles) as cluster:
        for case in CASES:
            with tempfile.TemporaryDirectory() as directory:
                compare_estimate(cluster.connect(), case, Path(directory))


if __name__ == "__main__":
    main()
