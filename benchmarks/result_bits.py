"""Run a scaled night with and without result_bits=35, alternately, each time on a new local cluster.

Usage: python -m benchmarks.result_bits [options of benchmarks.night]
Both nights have the same int16 inputs, and every product is checked. Figures are for one job.
"""

import argparse

import numpy as np

import privmm
from benchmarks import night
from benchmarks.common.timing import UsageClock

RESULT_BITS, REPEAT_COUNT = 35, 3
COLUMNS = ("elapsed s", "trusted CPU-s", "worker CPU-s", "shares MB", "pieces MB", "total MB")


def measure_night(arguments, result_bits):
    """Return a value for each of COLUMNS."""
    arguments = argparse.Namespace(**vars(arguments) | {"result_bits": result_bits})
    pairs = night.choose_pairs(arguments)
    with privmm.LocalCluster(
        arguments.workers,
        arguments.collusion_threshold,
        arguments.coordinators,
        shards_per_coordinator=arguments.shards,
    ) as cluster:
        run, clock = night.Night(cluster.connect(), arguments), UsageClock(cluster)
        initial = clock.read_usage()
        elapsed_s, trusted_cpu_s, *sizes_bytes = run.run_batch(pairs)
        worker_cpu_s = (clock.read_usage() - initial).worker_cpu_s
    sizes_mb = np.divide([*sizes_bytes, sum(sizes_bytes)], 1e6)
    return np.array([elapsed_s, trusted_cpu_s, worker_cpu_s, *sizes_mb]) / len(pairs)


def main():
    arguments = night.parse_arguments(
        shape=[8000, 20_000, 1000], cohorts=2, models=8, workers=20, collusion_threshold=2, max_value=4095
    )
    print(" " * 16 + "".join(f"{name:>15}" for name in COLUMNS))
    for _ in range(REPEAT_COUNT):
        default, bounded = (measure_night(arguments, result_bits) for result_bits in (None, RESULT_BITS))
        for name, values in ("default", default), (f"result_bits={RESULT_BITS}", bounded):
            print(f"{name:16}" + "".join(f"{value:15.2f}" for value in values))
        print(f"{'saving':16}" + "".join(f"{value:15.1%}" for value in 1 - bounded / default), flush=True)


if __name__ == "__main__":
    main()
