"""Times the conditions that can stall a cluster, through the public interface. See journal/stalls.md."""

import argparse
import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil

import privmm
from privmm.testing import WorkerProfile

TIMEOUT_S = 150


def start_cluster(worker_count, collusion_threshold, macs_per_second=None, **options):
    profiles = dict.fromkeys(range(worker_count), WorkerProfile(macs_per_second))
    options.setdefault("shards_per_coordinator", 1)
    return privmm.LocalCluster(worker_count, collusion_threshold, worker_profiles=profiles, **options)


def upload_product(client, shape, seed=0):
    """Return both matrices and their exact product."""
    rng = np.random.default_rng(seed)
    a, b = (rng.integers(-(2**15), 2**15, size, np.int16) for size in (shape[:2], shape[1:]))
    return client.upload(a), client.upload(b), (a.astype(float) @ b.astype(float)).astype(np.int64)


def time_products(client, products):
    started_at = time.monotonic()
    jobs = [client.submit(a, b, deadline_s=TIMEOUT_S) for a, b, _ in products]
    for job, (*_, expected) in zip(jobs, products, strict=True):
        assert np.array_equal(job.result(), expected)
    return round(time.monotonic() - started_at, 2)


def list_children(coordinator, kind):
    children = psutil.Process(coordinator.pid).children()
    return [p for p in children if p.name() == kind or f"privmm.coordinator.{kind}" in p.cmdline()]


def measure_paused_fleet():
    """9 of 15 workers are paused at T = 2, while a tiny job runs every 0.3 s."""
    with start_cluster(15, 2, 2e8) as cluster, ThreadPoolExecutor(1) as executor:
        client = cluster.connect()
        large, tiny = upload_product(client, (3000, 1000, 500)), upload_product(client, (4, 4, 4))
        duration = executor.submit(time_products, client, [large])
        time.sleep(0.5)
        for worker in cluster.workers[6:]:
            worker.pause()
        while not duration.done():
            time_products(client, [tiny])
            time.sleep(0.3)
        return {"large_job_s": duration.result()}


def measure_cache_misses():
    """Three 1000-cubed jobs again and again, on workers that cache only two of the Bs."""
    with start_cluster(3, 1, worker_memory_bytes=24 << 20, worker_disk_bytes=0) as cluster:
        client = cluster.connect()
        products = [upload_product(client, (1000, 1000, 1000), seed) for seed in range(3)]
        durations_s = [time_products(client, products) for _ in range(12)]
        sent_bytes = client.get_cluster_status().coordinators[0].sent_bytes
        return {"round_s": durations_s, "sent_mb_per_round": sent_bytes // 12_000_000}


def measure_late_queue():
    """20,000 queued jobs pass half their deadline."""
    with start_cluster(3, 1) as cluster:
        client = cluster.connect()
        matrix, deadline_s = client.upload([[3]]), 30
        jobs = [
            job
            for _ in range(2)
            for job in client.submit_pairs([(matrix, matrix)] * 10_000, deadline_s=deadline_s)
        ]
        for _ in privmm.as_completed(jobs):
            pass
        succeeded = [job for job in jobs if job.info.state == "succeeded"]
        assert all(job.result().item() == 9 for job in succeeded[::100])
        times_s = [job.info.finished_at - jobs[0].info.submitted_at for job in succeeded]
        counts = np.histogram(times_s, np.linspace(0, deadline_s, 4))[0]
        return {
            "jobs_per_s_by_third": (counts * 3 // deadline_s).tolist(),
            "max_lateness_s": round(max(job.info.finished_at - job.info.deadline_at for job in jobs), 2),
        }


def measure_many_blocks():
    """The main process's CPU time for jobs with many result blocks."""
    with start_cluster(3, 1, shard_memory_bytes=1 << 20) as cluster:
        client, process, costs_s = cluster.connect(), psutil.Process(cluster.coordinators[0].pid), {}
        for row_count in (1_280_000, 5_120_000):
            a, b, expected = upload_product(client, (row_count, 2, 4))
            initial_s = sum(process.cpu_times()[:2])
            job = client.submit(a, b)
            next(privmm.as_completed([job]))
            costs_s[job.get_status().accepted_piece_count // 3] = round(
                sum(process.cpu_times()[:2]) - initial_s, 2
            )
            assert np.array_equal(job.result(), expected)
        return {"cpu_s_by_block_count": costs_s}


def measure_job_limit():
    """Twelve clients submit 10,000 jobs each at once, and one a 5,000 x 5,000 grid."""
    with start_cluster(0, 1, coordinators=3) as cluster, ThreadPoolExecutor(12) as executor:
        client = cluster.connect()
        matrix = client.upload([[1]])

        def submit_grid(size):
            with contextlib.suppress(privmm.PrivmmError), cluster.connect() as other:
                other.submit_grid([matrix] * size, [matrix] * size)

        list(executor.map(submit_grid, [100] * 12))
        job_count, started_at = len(client.list_jobs()), time.monotonic()
        submit_grid(5000)
        return {"accepted_count": job_count, "grid_refusal_s": round(time.monotonic() - started_at, 2)}


def measure_mass_deletion():
    """10,000 cached matrices are deleted."""
    with start_cluster(3, 1) as cluster, ThreadPoolExecutor(16) as executor:
        client = cluster.connect()
        matrices = list(executor.map(client.upload, [[[index]] for index in range(10_000)]))
        jobs = client.submit_pairs(list(zip(matrices[::2], matrices[1::2], strict=True)))
        assert [job.result().item() for job in jobs[::50]] == [n * (n + 1) for n in range(0, 10_000, 100)]
        list(privmm.as_completed(jobs))
        tiny = upload_product(client, (4, 4, 4))
        list(executor.map(client.delete, matrices))
        return {"next_jobs_s": [time_products(client, [tiny]) for _ in range(5)]}


def measure_shard_memory():
    """30,000,000 x 2 x 3 on a shard with 512 MiB."""
    with start_cluster(3, 1, shard_memory_bytes=512 << 20) as cluster:
        client, [shard] = cluster.connect(), list_children(cluster.coordinators[0], "shard")
        initial_bytes = shard.memory_info().rss
        duration_s = time_products(client, [upload_product(client, (30_000_000, 2, 3))])
        with open(f"/proc/{shard.pid}/status") as file:
            peak_kib = next(int(line.split()[1]) for line in file if line.startswith("VmHWM"))
        return {"idle_mib": initial_bytes >> 20, "peak_mib": peak_kib >> 10, "job_s": duration_s}


def measure_frozen_processes():
    """The longest pause between results, while a process of the leader is frozen."""
    pauses_s = {}
    for kind in ("shard", "scheduler", "etcd"):
        with start_cluster(6, 1, coordinators=3) as cluster:
            client = cluster.connect()
            products = [upload_product(client, (600, 300, 200))] * 3
            [name] = [info.name for info in client.get_cluster_status().coordinators if info.is_leader]
            processes = list_children(next(node for node in cluster.coordinators if node.name == name), kind)
            time_products(client, products)
            timer = threading.Timer(0.2, lambda processes=processes: [p.suspend() for p in processes])
            timer.start()
            stop_at = time.monotonic() + 5
            rounds = itertools.takewhile(
                lambda _, stop_at=stop_at: time.monotonic() < stop_at, itertools.count()
            )
            pauses_s[kind] = max(time_products(client, products) for _ in rounds)
    return pauses_s


CASES = {name.removeprefix("measure_"): item for name, item in vars().items() if name.startswith("measure_")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"from {list(CASES)}; default: all")
    for name in parser.parse_args().cases or CASES:
        print(name, CASES[name](), flush=True)


if __name__ == "__main__":
    main()
