"""Time an upload and a dealt batch while one coordinator's shards are stopped for most of the time.

Usage: python -m benchmarks.slow_coordinator --help
"""

import argparse
import contextlib
import tempfile
import threading
import time

import numpy as np
import psutil

import privmm
from benchmarks.common.workload import ProductChecker, RandomMatrix

_PERIOD_S = 1.0


@contextlib.contextmanager
def throttle_shards(coordinator, running_fraction):
    children = psutil.Process(coordinator.pid).children(recursive=True)
    shards, stop = [child for child in children if "shard" in " ".join(child.cmdline())], threading.Event()
    assert shards

    def alternate_states():
        while not stop.wait(running_fraction * _PERIOD_S):
            for shard in shards:
                shard.suspend()
            time.sleep((1 - running_fraction) * _PERIOD_S)
            for shard in shards:
                shard.resume()

    thread = threading.Thread(target=alternate_states)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--running-fraction", type=float, default=0.2)
    parser.add_argument("--shape", type=int, nargs=3, default=(400, 16_000, 2000))
    parser.add_argument("--models", type=int, default=4)
    arguments = parser.parse_args()
    (rows, inner, columns), checker = arguments.shape, ProductChecker(arguments.shape)
    cohorts = {f"a{index}": RandomMatrix((rows, inner), (0, index)) for index in range(2)}
    models = {f"b{index}": RandomMatrix((inner, columns), (1, index)) for index in range(arguments.models)}
    checksums = {}

    def record_product(product, blocks):
        checksums[product.features, product.weights] = checker.summarize_product(blocks)

    with (
        tempfile.TemporaryDirectory() as directory,
        privmm.LocalCluster(12, 1, 4, directory, shards_per_coordinator=1) as cluster,
        throttle_shards(cluster.coordinators[-1], arguments.running_fraction),
    ):
        client, started_at = cluster.connect(), time.monotonic()
        client.set_policy(data_path="peers")
        client.delete(client.upload(np.ones((10_000, 20_000), np.int16)))
        print(f"upload: {400 / (time.monotonic() - started_at):.0f} MB/s")
        started_at = time.monotonic()
        client.run_batch(cohorts, models, consumer=record_product)
        print(f"batch: {time.monotonic() - started_at:.1f} s")
    for (a, b), checksum in checksums.items():
        assert checksum == checker.compute_expected_summary(cohorts[a], models[b])
    print(f"all {len(checksums)} products are exact")


if __name__ == "__main__":
    main()
