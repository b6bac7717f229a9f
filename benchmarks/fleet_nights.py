"""Three unattended nights under `privmm fleet run`: from no workers to 100 and back, with a third reclaimed.

The machines are local processes. In the second night the controller is also killed and started again, and in
the third the leader is killed. It needs etcd, and 200 MB for each worker. Times count from the batch's start.

Usage, from the repository's root: python -m benchmarks.fleet_nights --help
"""

import argparse
import contextlib
import json
import random
import shutil
import subprocess
import tempfile
import threading
from pathlib import Path

import privmm
from benchmarks.common.unattended_nights import PRIVMM, enroll_provisioner, run_night, write_inputs
from tests.deploy.process_provider import ProcessProvider


def run_nights(options, directory, stack):
    cluster = stack.enter_context(privmm.LocalCluster(0, options.threshold, 3, shards_per_coordinator=2))
    provider, client = stack.enter_context(ProcessProvider(directory / "provider")), cluster.connect()
    command = [*PRIVMM, "fleet", "run", *(f"--{key}={text}" for key, text in provider.commands.items())]
    command += [f"--max-workers={options.workers}", f"--idle-timeout-s={options.idle_timeout_s}"]
    command += ["--profile", enroll_provisioner(cluster, options.workers)]
    log = stack.enter_context(options.log.open("w"))
    controllers, machine_counts, stop = [subprocess.Popen(command, stderr=log)], [], threading.Event()
    stack.callback(lambda: controllers[-1].kill())
    stack.callback(stop.set)

    def count_machines():
        while not stop.wait(0.05):
            machine_counts.append(len(provider.list_names()))

    def inject_faults():
        names = random.Random(night).sample(provider.list_names(), options.workers // 3)
        for name in names:
            provider.reclaim_machine(name)
        if night == 2:
            controllers[-1].kill()
            controllers.append(subprocess.Popen(command, stderr=log))
        elif night == 3:
            [leader] = [node.name for node in client.get_cluster_status().coordinators if node.is_leader]
            next(node for node in cluster.coordinators if node.name == leader).kill()
        return len(names)

    threading.Thread(target=count_machines).start()
    for night in options.nights:
        write_inputs(directory / "night", night, options.shape, options.counts)
        result = run_night(cluster, directory / "night", options.workers, provider.list_names, inject_faults)
        launched_names = provider.read_log("launch")
        result |= {
            "max_machine_count": max(machine_counts),
            "total_launch_count": len(launched_names),
            "name_count": len(set(launched_names)),
            "point_count": len({worker.point for worker in client.list_workers()}),
            "live_key_count": sum(not worker.is_revoked for worker in client.list_workers()),
        }
        print(json.dumps({"night": night} | result), flush=True)
        assert max(machine_counts) <= options.workers
        shutil.rmtree(directory / "night")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--threshold", type=int, default=10)
    parser.add_argument("--shape", type=int, nargs=3, default=(10_000, 4000, 400))
    parser.add_argument("--counts", type=int, nargs=2, default=(6, 10), help="Of features and weights.")
    parser.add_argument("--idle-timeout-s", type=float, default=20)
    parser.add_argument("--nights", type=int, nargs="+", default=(1, 2, 3))
    parser.add_argument("--log", type=Path, default=Path("/dev/null"), help="The controller's.")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        run_nights(parser.parse_args(), Path(directory), stack)


if __name__ == "__main__":
    main()
