"""Runs small batches on a cluster whose fleet a controller rents, and checks every score."""

import json
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

PRIVMM = [sys.executable, "-m", "privmm"]


def wait_until(predicate, timeout_s=600):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"a condition is still false after {timeout_s} s")
        time.sleep(0.2)


def enroll_provisioner(cluster, max_worker_count):
    options = ["--role", "provisioner", "--max-workers", str(max_worker_count), "-d", cluster.data_directory]
    return subprocess.check_output([*PRIVMM, "client", "enroll", "night", *options], text=True).strip()


def write_inputs(directory, seed, shape, counts):
    generator = np.random.default_rng(seed)
    for side, side_shape, count in zip(("features", "weights"), (shape[:2], shape[1:]), counts, strict=True):
        (directory / side).mkdir(parents=True)
        for index in range(count):
            values = generator.integers(-(2**15), 2**15, side_shape, np.int16)
            np.save(directory / side / f"{side}{index}.npy", values)


def check_outputs(directory):
    """Freivalds' test modulo 2**64. Return the number of products."""
    paths, generator = sorted(Path(directory, "output").rglob("*.npy")), np.random.default_rng()
    for path in paths:
        a, b = (
            np.load(item)
            for side in ("features", "weights")
            for item in (directory / side).iterdir()
            if item.stem
            in path.relative_to(directory).as_posix().replace("__", "/").replace(".", "/").split("/")
        )
        vector = generator.integers(-(2**63), 2**63, b.shape[1], np.int64)
        assert np.array_equal(np.load(path) @ vector, a @ (b @ vector)), f"{path} is wrong"
    return len(paths)


def run_night(cluster, directory, worker_count, list_names, inject_faults):
    """Start with no machine, call `inject_faults()` once all workers are usable, and end with no machine."""
    client = cluster.connect()
    assert not list_names()
    options = [f"--{side}={directory / side}" for side in ("features", "weights", "output")]
    command, started_at, times = [*PRIVMM, "batch", *options, "--json"], time.monotonic(), {}

    def record_time(name, predicate):
        wait_until(predicate)
        times[name] = round(time.monotonic() - started_at, 1)

    def list_usable_serials():
        return {worker.serial for worker in client.list_workers() if worker.is_usable}

    with subprocess.Popen([*command, "-d", cluster.data_directory], stdout=subprocess.PIPE) as batch:
        try:
            record_time("first_launch_s", list_names)
            record_time("full_fleet_s", lambda: len(list_usable_serials()) == worker_count)
            serials, lost_count = list_usable_serials(), inject_faults()
            assert batch.poll() is None, "the batch ended before the faults: make it larger"
            record_time("replaced_s", lambda: len(list_usable_serials() - serials) >= lost_count)
            summary = json.loads(batch.communicate()[0])
        finally:
            batch.kill()
    record_time("batch_s", lambda: True)
    record_time("no_machine_s", lambda: not list_names())
    assert batch.returncode == 0, summary
    traffic = {key: summary[key] for key in ("sent_bytes", "received_bytes", "bottleneck")}
    return times | traffic | {"exact_product_count": check_outputs(directory)}
