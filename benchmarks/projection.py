"""Measure a new A, a new B and a cached job, and project the 400-job night from them.

Five batches run one after another, each from its first upload to its last download, and are planned for
the night's reuse: one job that warms up; M jobs with a new B each; M jobs with one new A; the same M jobs,
all cached; and one cached job, which gives the time to fill and drain the pipeline. The projection adds
the costs as if none overlapped. Takes the options of night.py, where --models is M + 1.
"""

import contextlib
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks import night
from benchmarks.common.blas import measure_blas_seconds
from privmm.client.batch.summary import CpuMeter

COHORT_COUNT, MODEL_COUNT = 10, 40
COLUMNS = ("seconds", "trusted CPU-s", "GB of shares", "GB of pieces")
UNITS = np.array([1, 1, 1e9, 1e9])


def print_row(label, values):
    print(f"{label:34}" + "".join(f"{value:15.1f}" for value in values / UNITS), flush=True)


def main():
    arguments = night.parse_arguments(cohorts=2, models=7)
    models = range(1, arguments.models)
    count = len(models)
    batches = {
        "first job": [(0, 0)],
        f"{count} jobs, each with a new B": [(0, b) for b in models],
        f"{count} jobs with one new A": [(1, b) for b in models],
        f"{count} cached jobs": [(1, b) for b in models],
        "1 cached job": [(1, count)],
    }
    print(" " * 34 + "".join(f"{name:>15}" for name in COLUMNS))
    costs = []
    with night.open_client(arguments) as client, contextlib.ExitStack() as cleanup:
        run, matrices = night.Night(client, arguments), {}
        sources = {("cohort", a): source for a, source in enumerate(run.cohorts)}
        sources |= {("model", b): source for b, source in enumerate(run.models)}

        def store_source(key):
            name = f"projection-{key[0]}-{key[1]}"
            if arguments.client_index:
                return night.wait_for_matrix(client, name)
            matrix = client.upload(sources[key], name=name, overwrite=True)
            cleanup.callback(client.delete, matrix)
            return matrix

        for index, (label, pairs) in enumerate(batches.items()):
            keys = {
                key for a, b in pairs for key in (("cohort", a), ("model", b)) if sources[key] not in matrices
            }
            meter, started_at = CpuMeter(client), time.monotonic()
            with meter.measure_cpu(), ThreadPoolExecutor(2) as executor:
                matrices.update(zip(map(sources.get, keys), executor.map(store_source, keys), strict=True))
            upload_cost = np.array([time.monotonic() - started_at, meter.cpu_s, 0, 0])
            counts = {
                item: MODEL_COUNT if key in run.cohorts else COHORT_COUNT for key, item in matrices.items()
            }
            costs.append(
                upload_cost
                + run.run_batch(pairs, f"projection-{index}", matrices, expected_use_counts=counts)
            )
            print_row(label, costs[-1])
        excluded_count = run.count_excluded_workers()
    cached_job = (costs[3] - costs[4]) / (count - 1)
    new_a, new_b = np.maximum(0, costs[2] - costs[3]), np.maximum(0, costs[1] - costs[3]) / count
    job_count = COHORT_COUNT * MODEL_COUNT
    total = costs[4] + (job_count - 1) * cached_job + COHORT_COUNT * new_a + MODEL_COUNT * new_b
    for label, values in {"a cached job": cached_job, "a new A": new_a, "a new B": new_b}.items():
        print_row(label, values)
    print_row("projected, a job of the night", total / job_count)
    blas_s = measure_blas_seconds(arguments.shape)
    print(f"all {sum(map(len, batches.values()))} products are exact; {excluded_count} workers are excluded")
    print(f"projected trusted CPU: {total[1] / job_count / blas_s:.1%} of local BLAS ({blas_s:.0f} s a job)")
    print(f"projected night: {total[0] / 60:.1f} minutes")


if __name__ == "__main__":
    main()
