"""Inputs, waits and fleet controls for tests on a LocalCluster."""

import contextlib
import json

import numpy as np
import psutil

import privmm
from privmm.testing import WorkerProfile
from tests.waiting import wait_until

TIMEOUT_S = 120
SMALL_SHARD_MEMORY_BYTES = 8 << 20
"""Forces many stripes with few open at a time, whatever the cost model prefers."""


def start_cluster(worker_count, collusion_threshold, profiles=(), **options):
    options.setdefault("shards_per_coordinator", 1)
    return privmm.LocalCluster(
        worker_count, collusion_threshold, worker_profiles=dict(enumerate(profiles)), **options
    )


def draw_inputs(seed, row_count, inner, column_count):
    """Return int16 inputs and their product, which float64 holds exactly."""
    rng = np.random.default_rng(seed)
    a, b = (rng.integers(-32768, 32768, s, np.int16) for s in ((row_count, inner), (inner, column_count)))
    assert inner << 30 <= 2**53
    return a, b, (a.astype(float) @ b.astype(float)).astype(np.int64)


def submit_inputs(client, a, b, **options):
    return client.submit(client.upload(a), client.upload(b), **options)


def check_result(job, expected):
    """Compare the product, and return the job's final status."""
    assert np.array_equal(job.result(TIMEOUT_S), expected)
    return job.get_status()


def run_job(client, seed, shape):
    a, b, expected = draw_inputs(seed, *shape)
    return check_result(submit_inputs(client, a, b), expected)


def list_worker_names(client, state):
    return {worker.name for worker in client.list_workers() if worker.state == state}


def set_profiles(workers, log_directory=None, **fields):
    """Change the profiles, and wait until each running worker follows its own."""
    for worker in workers:
        worker.set_profile(
            WorkerProfile(share_log_directory=log_directory and log_directory / worker.name, **fields)
        )
    wait_until(lambda: all(follows_profile(worker) for worker in workers if is_running(worker)))


def is_running(node):
    return node.should_serve and node.get_exit_code() is None


def follows_profile(worker):
    events = list_events(worker, "profile_applied")
    expected = json.loads(worker.log_path.with_suffix(".profile").read_text())
    return events and events[-1]["profile"] == expected


def restart_workers(cluster, log_directory=None, **fields):
    """Like `set_profiles`, and the planner knows the new speeds before the first piece."""
    for worker in cluster.workers:
        worker.kill()
    with cluster.connect() as client:
        wait_until(lambda: not list_worker_names(client, "active"))
    set_profiles(cluster.workers, log_directory, **fields)
    for worker in cluster.workers:
        worker.start()
    cluster.wait_until_ready()


def keep_minimal_fleet(cluster, client):
    """Stop all but 2T + 1 workers, so that every stripe needs a piece from each of them."""
    worker_count = 2 * cluster.collusion_threshold + 1
    for worker in cluster.workers[worker_count:]:
        worker.kill()
    wait_until(lambda: len(list_worker_names(client, "active")) == worker_count)


def reset_cluster(cluster, client):
    """Return a shared cluster to an idle, honest and complete fleet."""
    for job in client.list_jobs():
        job.cancel()
    set_profiles(cluster.workers)
    for name in list_worker_names(client, "excluded"):
        client.reinstate_worker(name)
    for worker in cluster.workers:
        worker.start()
    cluster.wait_until_ready()


def start_slow_job(client, workers, seed, duration_s=3.0):
    """Return a job of many stripes that has committed some, and its product.

    The cluster must have SMALL_SHARD_MEMORY_BYTES.
    """
    shape = (2400, 400, 100)
    a, b, expected = draw_inputs(seed, *shape)
    set_profiles(workers, macs_per_second=3 * np.prod(shape) / len(workers) / duration_s)
    job = submit_inputs(client, a, b)
    assert wait_until(lambda: job.get_status().progress) < 1
    assert job.get_status().plan.stripe_count >= 8
    return job, expected


def list_children(coordinator, kind):
    """Return a coordinator's processes of the kind "shard", "scheduler" or "etcd"."""
    return [
        process
        for process in psutil.Process(coordinator.pid).children()
        if process.status() != psutil.STATUS_ZOMBIE
        and (process.name() == kind or f"privmm.coordinator.{kind}" in process.cmdline())
    ]


def find_leader(cluster, client):
    [name] = wait_until(lambda: [i.name for i in client.get_cluster_status().coordinators if i.is_leader][:1])
    return next(node for node in cluster.coordinators if node.name == name)


@contextlib.contextmanager
def freeze_processes(processes):
    for process in processes:
        process.suspend()
    try:
        yield
    finally:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.resume()


def list_events(node, event):
    """Return the entries of a node's log that have this event."""
    lines = node.log_path.read_text().splitlines()
    return [json.loads(line) for line in lines if f'"event":"{event}"' in line]


def patch_nodes(monkeypatch, directory, source):
    """Have the processes of the next cluster run `source` as they start. They inherit sys.path."""
    (directory / "sitecustomize.py").write_text(source)
    monkeypatch.syspath_prepend(directory)
