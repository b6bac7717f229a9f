"""The size of a controller's fleet while a batch's client is the bottleneck, and afterwards.

The client is paused for 95% of the time until the fleet has shrunk, and then runs freely.

Usage, from the repository's root: python -m benchmarks.fleet_release
"""

import contextlib
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import privmm
from benchmarks.common.unattended_nights import PRIVMM, check_outputs, enroll_provisioner, write_inputs
from tests.deploy.process_provider import ProcessProvider

WORKER_COUNT = 12


def start_process(stack, *arguments):
    process = stack.enter_context(subprocess.Popen([*PRIVMM, *arguments], stderr=subprocess.DEVNULL))
    stack.callback(process.kill)
    return process


def run_batch(directory, stack):
    cluster = stack.enter_context(privmm.LocalCluster(0, 1, shards_per_coordinator=1))
    provider, client = stack.enter_context(ProcessProvider(directory / "provider")), cluster.connect()
    options = [f"--{key}={text}" for key, text in provider.commands.items()]
    options += [f"--max-workers={WORKER_COUNT}", "--profile", enroll_provisioner(cluster, WORKER_COUNT)]
    start_process(stack, "fleet", "run", *options, "--idle-timeout-s=20")
    write_inputs(directory, 0, (10_000, 4000, 400), (8, 12))
    options = [f"--{side}={directory / side}" for side in ("features", "weights", "output")]
    batch = start_process(stack, "batch", *options, "-d", cluster.data_directory)
    started_at, previous_state, has_shrunk, has_started = time.monotonic(), None, False, False
    while batch.poll() is None:
        status, machine_count = client.get_cluster_status(), len(provider.list_names())
        has_started |= status.usable_worker_count == WORKER_COUNT
        has_shrunk |= has_started and machine_count < WORKER_COUNT
        is_paused = has_started and not has_shrunk
        if (state := (is_paused, machine_count, status.workload.bottleneck)) != previous_state:
            print(
                "{:4.0f} s: is_paused={}, {} machines, bottleneck={}".format(
                    time.monotonic() - started_at, *state
                )
            )
        previous_state = state
        batch.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        time.sleep(1.9)
        batch.send_signal(signal.SIGCONT)
        time.sleep(0.1)
    print(f"exit status {batch.returncode}, {check_outputs(directory)} exact products")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as resources:
        run_batch(Path(name), resources)
