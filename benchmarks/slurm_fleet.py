"""Runs deploy/slurm/run-fleet.sh against a private Slurm cluster, whose nodes are local slurmd processes.

In each of two nights, a third of the Slurm jobs are killed, and in the second a worker is also excluded.
It needs root, and Debian's slurmctld, slurmd, slurm-client and munge. It uses none of the system's daemons.

Usage, from the repository's root: python -m benchmarks.slurm_fleet --help
"""

import argparse
import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import privmm
from benchmarks.common.unattended_nights import enroll_provisioner, run_night, wait_until, write_inputs

RECIPE_PATH = Path(__file__).parents[1] / "deploy/slurm/run-fleet.sh"
SLURM_CONFIG = """
ClusterName=privmm
SlurmctldHost={host}(127.0.0.1)
SlurmctldPort={port}
SlurmUser=root
AuthInfo=socket={directory}/munge.socket
StateSaveLocation={directory}/state
SlurmctldPidFile={directory}/slurmctld.pid
SlurmdSpoolDir={directory}/spool-%n
SlurmdPidFile={directory}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
SlurmdParameters=config_overrides
NodeName=node[1-{count}] NodeHostname={host} NodeAddr=127.0.0.1 Port=[{first_port}-{last_port}] CPUs=1
PartitionName=night Nodes=ALL State=UP
"""


def read_words(*command):
    return subprocess.check_output(command, text=True).split()


def start_process(stack, *command):
    process = stack.enter_context(subprocess.Popen(list(map(str, command))))
    stack.callback(process.terminate)


def start_slurm(stack, directory, node_count, port):
    fields = {"host": socket.gethostname().partition(".")[0], "directory": directory, "count": node_count}
    ports = {"port": port, "first_port": port + 1, "last_port": port + node_count}
    (directory / "slurm.conf").write_text(SLURM_CONFIG.format(**fields, **ports))
    os.environ["SLURM_CONF"] = str(directory / "slurm.conf")
    subprocess.run(["mungekey", "--keyfile", directory / "munge.key"], check=True)
    files = [f"--{name}-file={directory}/munge.{name}" for name in ("key", "pid", "seed")]
    start_process(stack, "munged", "--foreground", f"--socket={directory}/munge.socket", *files)
    wait_until((directory / "munge.socket").exists, 30)
    start_process(stack, "slurmctld", "-D")
    for index in range(1, node_count + 1):
        start_process(stack, "slurmd", "-D", "-N", f"node{index}")
    wait_until(lambda: read_words("sinfo", "-hN", "-o", "%T") == ["idle"] * node_count, 60)


def list_nodes():
    """Check that no node has two jobs, and that each job has its node's name."""
    lines = read_words("squeue", "-h", "-o", "%j/%n")
    assert len(set(lines)) == len(lines) and all(
        line == "privmm-{0}/{0}".format(line.split("/")[1]) for line in lines
    )
    return [line.split("/")[1] for line in lines]


def cancel_jobs():
    subprocess.run(["scancel", "--partition=night"], check=True)
    wait_until(lambda: not list_nodes(), 60)


def run_nights(options, directory, stack):
    start_slurm(stack, directory, options.workers + 1, options.port)
    stack.callback(cancel_jobs)
    cluster = stack.enter_context(privmm.LocalCluster(0, 1, shards_per_coordinator=1))
    os.environ["PATH"] = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    os.environ |= {"PRIVMM_NODE_DISK": str(directory), "PRIVMM_THREADS": "1", "PRIVMM_MEMORY": "256MiB"}
    os.environ |= {"PRIVMM_DISK": "0", "PRIVMM_PROFILE": enroll_provisioner(cluster, options.workers)}
    start_process(stack, RECIPE_PATH, "night", "--max-workers", options.workers, "--idle-timeout-s", 10)
    client = cluster.connect()

    def inject_faults():
        names = sorted(list_nodes())[: options.workers // 3]
        for name in names:
            subprocess.run(["scancel", "--full", "--signal=KILL", f"--nodelist={name}"], check=True)
        if night == 2:
            client.exclude_worker(f"node{options.workers}")
        return len(names) + (night == 2)

    for night in (1, 2):
        write_inputs(directory / f"night{night}", night, (10_000, 4000, 400), (2, 8))
        result = run_night(cluster, directory / f"night{night}", options.workers, list_nodes, inject_faults)
        workers = {worker.name: (worker.point, worker.state) for worker in client.list_workers()}
        print(json.dumps({"night": night} | result | {"workers": workers}), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--workers", type=int, default=6, help="The partition has one more node.")
    parser.add_argument("--port", type=int, default=9600, help="Of slurmctld. The nodes take the next ones.")
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        os.chmod(directory, 0o755)  # munged requires that all users reach its socket.
        run_nights(parser.parse_args(), Path(directory), stack)


if __name__ == "__main__":
    main()
