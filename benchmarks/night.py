"""Run a night from first upload to last download, and check every product.

The default is the main job at one tenth in each dimension, on a local cluster. The night is one
`Client.run_batch`, whose consumer checks and discards each product.
Large inputs are generated as they are read. Each product's checksum is compared after the clock has stopped.
A client that is started again with its `--events` file resumes its part.
Usage: python -m benchmarks.night --help
"""

import argparse
import collections
import contextlib
import json
import random
import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))

import privmm
from benchmarks.common.blas import measure_blas_seconds
from benchmarks.common.json_lines import read_lines
from benchmarks.common.workload import ProductChecker, RandomMatrix
from privmm.cli.options import SIZE
from privmm.client.batch.summary import CpuMeter
from privmm.testing import WorkerProfile

FULL_SHAPE = (200_000, 20_000, 4_000)
LYING_BEHAVIORS = ("random", "single_entry", "late", "replay", "malformed")
SLOWDOWN = 3
POLL_PERIOD_S = 0.3


def parse_arguments(**defaults):
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scale", type=float, default=0.1, help="of each dimension of 200,000 x 20,000 x 4,000")
    add("--shape", type=int, nargs=3, help="rows, inner dimension and columns, in place of --scale")
    add("--cohorts", type=int, default=10)
    add("--models", type=int, default=40)
    add("--uneven", action="store_true", help="draw the same number of pairs from a Zipf distribution")
    add("--genotypes", action="store_true", help="int8 values from 0 to 2, times int32 weights")
    add("--seed", type=int, default=0)
    add("--downloads", type=int, default=3, help="products that are downloaded at a time")
    add("--clients", type=int, default=1, help="client machines; each runs this with the same options")
    add("--client-index", type=int, default=0, help="this machine's part of the batch")
    add("--window", type=int, help="groups of cohorts on the cluster at once")
    add("--result-space", type=SIZE, help="limit on this client's undelivered products, such as 50GB")
    add("--result-bits", type=int, help="the public bound on the products")
    add("--max-value", type=int, help="bound the int16 values, so that the products fit --result-bits")
    add("--profile", type=Path, help="the client profile of an existing cluster, in place of a local one")
    add("--workers", type=int, default=300)
    add("--collusion-threshold", type=int, default=30)
    add("--coordinators", type=int, default=1)
    add("--shards", type=int, help="a coordinator")
    add("--data-directory", type=Path)
    add("--liars", type=int, default=0)
    add("--macs-per-second", type=float, help="of a worker at full speed; needed by --slowed")
    add("--slowed", type=int, default=0, help=f"workers that are {SLOWDOWN}x slower")
    add("--swing-period-s", type=float, help="redraw the slowed workers this often")
    add("--events", type=Path, help="append each job's checksum, times and traffic, as JSON lines")
    parser.set_defaults(**defaults)
    arguments = parser.parse_args()
    if arguments.slowed and not arguments.macs_per_second:
        parser.error("--slowed needs --macs-per-second")
    arguments.shape = arguments.shape or [max(1, round(arguments.scale * length)) for length in FULL_SHAPE]
    return arguments


def build_profiles(arguments, slowed_indexes):
    speed = arguments.macs_per_second
    return {
        index: WorkerProfile(
            macs_per_second=speed / SLOWDOWN if index in slowed_indexes else speed,
            behavior=LYING_BEHAVIORS[index % len(LYING_BEHAVIORS)] if index < arguments.liars else "honest",
        )
        for index in range(arguments.workers)
    }


def swing_speeds(cluster, arguments, stop):
    generator = random.Random(arguments.seed)
    while not stop.wait(arguments.swing_period_s):
        slowed_indexes = set(generator.sample(range(arguments.workers), arguments.slowed))
        for index, profile in build_profiles(arguments, slowed_indexes).items():
            cluster.workers[index].set_profile(profile)


@contextlib.contextmanager
def open_client(arguments):
    if arguments.profile:
        with privmm.Client.from_file(arguments.profile) as client:
            yield client
        return
    with privmm.LocalCluster(
        workers=arguments.workers,
        collusion_threshold=arguments.collusion_threshold,
        coordinators=arguments.coordinators,
        shards_per_coordinator=arguments.shards,
        data_directory=arguments.data_directory,
        worker_profiles=build_profiles(
            arguments, range(arguments.workers - arguments.slowed, arguments.workers)
        ),
    ) as cluster:
        stop = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            if arguments.swing_period_s:
                executor.submit(swing_speeds, cluster, arguments, stop)
            try:
                yield cluster.connect()
            finally:
                stop.set()


def choose_pairs(arguments):
    if not arguments.uneven:
        return [(a, b) for a in range(arguments.cohorts) for b in range(arguments.models)]
    generator, count = random.Random(arguments.seed), arguments.cohorts * arguments.models
    a_indexes, b_indexes = (
        generator.choices(range(size), [1 / rank for rank in range(1, size + 1)], k=count)
        for size in (arguments.cohorts, arguments.models)
    )
    return list(zip(a_indexes, b_indexes, strict=True))


def wait_for_matrix(client, name):
    while (matrix := client.find_matrix(name)) is None:
        time.sleep(POLL_PERIOD_S)
    return matrix


class Night:
    """Runs this client's part of batches on one set of matrices, and checks and discards each product."""

    def __init__(self, client, arguments):
        self._client, self._arguments = client, arguments
        (rows, inner, columns), seed = arguments.shape, arguments.seed
        a_type, b_type = ((np.int8, (0, 3)), (np.int32,)) if arguments.genotypes else ((), ())
        if arguments.max_value:
            a_type = b_type = (np.int16, (-arguments.max_value, arguments.max_value + 1))
        self.cohorts = [RandomMatrix((rows, inner), (seed, 0, n), *a_type) for n in range(arguments.cohorts)]
        self.models = [RandomMatrix((inner, columns), (seed, 1, n), *b_type) for n in range(arguments.models)]
        self._checker = ProductChecker(arguments.shape, seed)
        path = arguments.events
        self._start, *self.events = read_lines(path) if path and path.exists() else [None]

    def run_batch(self, pairs, name="night", matrices=None, **options):
        """Return the seconds, trusted CPU-seconds, share bytes and piece bytes of all parts.

        `matrices` maps a cohort or model to its uploaded Matrix, if it has one.
        """
        client, arguments, matrices = self._client, self._arguments, matrices or {}
        repeats, pairs_by_names = collections.Counter(), {}
        for a, b in pairs:  # A pair that is drawn again gets another name for the same model.
            pairs_by_names[f"cohort-{a:04}", f"model-{b:04}-{repeats[a, b]}"] = (a, b)
            repeats[a, b] += 1
        features = {names[0]: self.cohorts[a] for names, (a, _) in pairs_by_names.items()}
        weights = {names[1]: self.models[b] for names, (_, b) in pairs_by_names.items()}
        earlier_events = [event for event in self.events if event["batch"] == name]

        def record_product(product, blocks):
            finished_s, names = time.time() - start["started_at"], (product.features, product.weights)
            event = {"batch": name, "names": names, "checksum": self._checker.summarize_product(blocks)}
            event["submitted_s"] = product.job.info.submitted_at - start["started_at"]
            event |= {"finished_s": finished_s, "downloaded_s": time.time() - start["started_at"]}
            if arguments.events:
                status = product.job.get_status()
                event |= {key: getattr(status, key) for key in ("sent_bytes", "received_bytes", "peer_bytes")}
                self._write_event(event | {"plan": status.plan.reason})
            self.events.append(event)

        with contextlib.nullcontext(self._start) if self._start else self._start_together(name) as start:
            meter, traffic = CpuMeter(client), self._get_traffic()
            with meter.measure_cpu():
                summary = client.run_batch(
                    *(
                        {key: matrices.get(item, item) for key, item in side.items()}
                        for side in (features, weights)
                    ),
                    consumer=record_product,
                    pairs=pairs_by_names,
                    completed_pairs=[tuple(event["names"]) for event in earlier_events],
                    name=f"{name}-{start['token']}",
                    batch_id=f"night{start['token']}",
                    part=(arguments.client_index, arguments.clients),
                    download_count=arguments.downloads,
                    window=arguments.window,
                    result_space=arguments.result_space,
                    result_bits=arguments.result_bits,
                    **options,
                )
                self._wait_for_parts(summary.batch_id)
                elapsed_s = time.time() - start["started_at"]
        time.sleep(1)  # Shards report their traffic about twice a second.
        changes = [np.maximum(0, value - traffic.get(key, 0)) for key, value in self._get_traffic().items()]
        self.summary = summary
        for event in (event for event in self.events if event["batch"] == name):
            a, b = pairs_by_names[tuple(event["names"])]
            if event["checksum"] != self._checker.compute_expected_summary(self.cohorts[a], self.models[b]):
                sys.exit(f"the product of cohort {a} and model {b} is wrong")
        return np.array([elapsed_s, meter.cpu_s, *sum(changes)])

    def count_excluded_workers(self):
        return sum(worker.state == "excluded" for worker in self._client.list_workers())

    @contextlib.contextmanager
    def _start_together(self, name):
        """Wait for the other clients. Each stores a marker matrix once it is ready. Yield the first event."""
        client, arguments = self._client, self._arguments
        names = [f"{name}-ready-{index}" for index in range(arguments.clients)]
        marker = client.upload([[0]], name=names[arguments.client_index], overwrite=True, ttl_s=86400)
        try:
            markers = [wait_for_matrix(client, item) for item in names]
            start = {"token": markers[0].id[-8:], "started_at": time.time()}
            if arguments.events:
                self._write_event(start)
            yield start
        finally:
            client.delete(marker)

    def _wait_for_parts(self, batch_id):
        while True:
            status = self._client.get_batch_status(batch_id)
            states = [part.progress.state for part in status.parts]
            if status.failures or ("interrupted" in states and "running" not in states):
                sys.exit(f"the batch is {status.state}: {status.failures}")
            if status.state == "succeeded":
                return
            time.sleep(POLL_PERIOD_S)

    def _get_traffic(self):
        coordinators = self._client.get_cluster_status().coordinators
        return {info.name: np.array([info.sent_bytes, info.received_bytes]) for info in coordinators}

    def _write_event(self, event):
        with self._arguments.events.open("a") as file:
            print(json.dumps(event), file=file)


def main():
    arguments = parse_arguments()
    pairs = choose_pairs(arguments)
    with open_client(arguments) as client:
        night = Night(client, arguments)
        elapsed_s, *usage = night.run_batch(pairs)
        excluded_count = night.count_excluded_workers()
    events, job_count = night.events, len(pairs)
    latencies_s = [event["downloaded_s"] - event["submitted_s"] for event in events] or [0]
    cpu_s, sent_bytes, received_bytes = np.array(usage) / job_count
    blas_s, client_usage = measure_blas_seconds(arguments.shape), resource.getrusage(resource.RUSAGE_SELF)
    upload_s = min((event["submitted_s"] for event in events), default=0)
    checked_count = len({tuple(event["names"]) for event in events})
    print(f"{job_count} jobs of {' x '.join(map(str, arguments.shape))}")
    print(f"all {checked_count} products of this client are exact")
    print(f"elapsed {elapsed_s:.1f} s, of which upload {upload_s:.1f} s")
    print(f"{excluded_count} workers are excluded")
    print("latency from submission: p50 {:.1f} s, p99 {:.1f} s".format(*np.percentile(latencies_s, [50, 99])))
    print(f"trusted CPU a job: {cpu_s:.3g} s, or {cpu_s / blas_s:.1%} of local float64 BLAS ({blas_s:.3g} s)")
    print(f"traffic a job: {sent_bytes / 1e9:.3g} GB of shares, {received_bytes / 1e9:.3g} GB of pieces")
    print(f"client peak memory {client_usage.ru_maxrss / 2**20:.2f} GiB")
    print(f"{3600 * job_count / elapsed_s:.0f} jobs per hour")


if __name__ == "__main__":
    main()
