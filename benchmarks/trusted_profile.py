"""Run benchmarks.night on a local cluster, and divide the coordinators' CPU time among processes and stages.

It takes the options of night.py, and needs py-spy and ss. The stages come from samples of three shards.
"""

import collections
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import psutil

from benchmarks import night

STAGES = {
    "decode, CRT, end-to-end check": ("add_part",),
    "check pieces": ("check_packed_piece",),
    "expected values": ("verification.py", "verifiers.py"),
    "mask and encode": ("_build_tile", "encode_tile"),
    "read inputs": ("decode_frame", "chunks/store.py", "chunks/transfer.py"),
    "send shares": ("distributor.py", "distributor_state.py", "_handle_writable"),
    "send products": ("send_held_chunk",),
    "piece messages": ("piece_receiver.py", "receive_message"),
    "receive": ("_read_socket", "_continue_reading"),
    "HTTP and uploads": ("aiohttp", "chunks/"),
}
"""The first stage that has a frame in a sample gets it."""


def list_processes():
    """Return the kind of each of the coordinators' processes."""
    kinds = {}
    for process in psutil.Process().children(recursive=True):
        if kind := next(
            (k for k in ("shard", "scheduler") if f"privmm.coordinator.{k}" in process.cmdline()), None
        ):
            kinds[process] = kind
            kinds[process.parent()] = "main"
            kinds |= {child: "etcd" for child in process.parent().children() if child.name() == "etcd"}
    return kinds


def measure_cpu(kinds):
    totals = collections.Counter()
    for process, kind in kinds.items():
        totals[f"{kind} user"] += process.cpu_times().user
        totals[f"{kind} system"] += process.cpu_times().system
    return totals


def count_peer_bytes(kinds):
    """Return the bytes of the open TCP connections between shards of different coordinators."""
    coordinators = {process.pid: process.ppid() for process, kind in kinds.items() if kind == "shard"}
    sockets = {}
    for line in subprocess.check_output(["ss", "-tipnOH"], text=True).splitlines():
        pid, size = re.search(r"pid=(\d+)", line), re.search(r"bytes_received:(\d+)", line)
        if pid and size and int(pid[1]) in coordinators:
            sockets[tuple(line.split()[3:5])] = coordinators[int(pid[1])], int(size[1])
    return sum(
        size_bytes
        for (local, peer), (coordinator, size_bytes) in sockets.items()
        if (peer, local) in sockets and sockets[peer, local][0] != coordinator
    )


def count_samples(directory):
    stages, leaves = collections.Counter(), collections.Counter()
    for path in directory.iterdir():
        for line in path.read_text().splitlines():
            stack, _, count = line.rpartition(" ")
            stage = next(
                (name for name, marks in STAGES.items() if any(mark in stack for mark in marks)), "other"
            )
            stages[stage] += int(count)
            leaf = next((frame for frame in reversed(stack.split(";")) if "jit.py" not in frame), "kernel")
            leaves[leaf.split("(")[0].strip()] += int(count)
    return stages, leaves


def main():
    arguments = night.parse_arguments()
    pairs = night.choose_pairs(arguments)
    with night.open_client(arguments) as client, tempfile.TemporaryDirectory() as directory:
        run, kinds = night.Night(client, arguments), list_processes()
        command = ["py-spy", "record", "--nonblocking", "--rate", "50", "--format", "raw"]
        samplers = [
            subprocess.Popen(
                [*command, "-o", f"{directory}/{shard.pid}", "-p", str(shard.pid)], stdout=subprocess.DEVNULL
            )
            for shard in [process for process, kind in kinds.items() if kind == "shard"][:3]
        ]
        initial, client_s = measure_cpu(kinds), sum(psutil.Process().cpu_times()[:2])
        elapsed_s, cpu_s, sent_bytes, received_bytes = run.run_batch(pairs)
        totals, client_s = measure_cpu(kinds) - initial, sum(psutil.Process().cpu_times()[:2]) - client_s
        peer_bytes = count_peer_bytes(kinds)
        for sampler in samplers:
            sampler.send_signal(signal.SIGINT)
            sampler.wait()
        stages, leaves = count_samples(Path(directory))
    count, shard_s = len(pairs), totals["shard user"] + totals["shard system"]
    print(
        f"{elapsed_s:.1f} s; a job: {sent_bytes / count / 1e9:.3f} GB out, "
        f"{received_bytes / count / 1e9:.3f} GB in, {peer_bytes / count / 1e6:.1f} MB between coordinators"
    )
    print(
        f"CPU-s a job: {cpu_s / count:.3f}, client {client_s / count:.3f};",
        ", ".join(f"{k} {v / count:.3f}" for k, v in totals.most_common()),
    )
    print(", ".join(f"{name} {shard_s / count * n / stages.total():.3f}" for name, n in stages.most_common()))
    print(", ".join(f"{name} {n / leaves.total():.0%}" for name, n in leaves.most_common(16)))


if __name__ == "__main__":
    main()
