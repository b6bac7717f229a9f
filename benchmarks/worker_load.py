"""Two real workers on four cores, at the night's shapes and ratios, with a scripted scheduler.

Usage: taskset -c 0-3 python -m benchmarks.worker_load DIRECTORY [--slowed 0] [--duration-s 30]
The workers stand in for each other's shards and peers: every payload and small message of the night crosses
their TLS connection. A third process uses the CPU time of the test machines' network tunnel. DIRECTORY keeps
4.2 GB of share files between runs. No piece is checked.
"""

import argparse
import asyncio
import collections
import functools
import json
import multiprocessing
import os
import random
import resource
import shutil
import tempfile
import threading
import time
import types
from pathlib import Path

import msgspec
import numpy as np
import uvloop

from benchmarks.remote_worker import SwingingWorker
from privmm.cli.options import SIZE
from privmm.coding import dealing
from privmm.coding.geometry import Slicing
from privmm.coding.pads import split_residues
from privmm.config import WorkerConfig
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.field.compilation import compile_kernels
from privmm.field.gemm import PackedMatrix
from privmm.field.packing import pack_residues
from privmm.field.primes import get_packed_size
from privmm.protocol import collecting_messages as collecting
from privmm.protocol import commands, messages
from privmm.protocol.peer_messages import DirectoryUpdate, PeerEntry
from privmm.protocol.specs import ShareSpec
from privmm.runtime import keep_freed_buffers
from privmm.testing.throttling import ThrottledPeerConnection
from privmm.worker.peers.roles import PeerRole
from privmm.worker.share_files import ShareFiles

HOST, SHARD, KEY = "127.0.0.1", "shard", bytes(32)
ROW_COUNT, INNER, WIDTH, TILE_INNER = 139, 20_000, 2000, 448
STRIPE_COUNT, B_COUNT, LOCAL_JOB_COUNT, QUEUE_LENGTH = 48, 14, 6, 6
RECOVERY_THRESHOLD, BLOCK_COUNT, WORKER_COUNT, MODEL_COUNT = 179, 60, 270, 40
TASKS_PER_DEALING = MODEL_COUNT * RECOVERY_THRESHOLD // WORKER_COUNT
PIECE_HOLD_S, TUNNEL_S_PER_BYTE = 5.0, 4e-9
TILE_SIZES = [ROW_COUNT * min(TILE_INNER, INNER - start) for start in range(0, INNER, TILE_INNER)]
SLICING = Slicing(4, list(range(BLOCK_COUNT)), 213, 30, TILE_SIZES)


class Traffic(commands.Message, frozen=True):
    reply_bytes: int = 0


class LoadConnection(ThrottledPeerConnection):
    decoder = msgspec.msgpack.Decoder(Traffic | collecting.Part)


def create_spec(side, index):
    width = ROW_COUNT if side == "a" else WIDTH
    return ShareSpec(f"{side}-{index}", side, (30, 1, 2), 4, width, INNER, TILE_INNER)


def pack_zeros(count):
    return pack_residues(np.zeros((4, count), np.int16))


def write_shares(directory):
    files, values = (
        ShareFiles(directory, 1),
        np.random.default_rng(0).integers(-2025, 2026, 999_983, np.int16),
    )
    b_size = PackedMatrix.allocate((4, INNER, WIDTH)).data.size
    for side, count, size in ("a", STRIPE_COUNT, 4 * ROW_COUNT * INNER), ("b", B_COUNT, b_size):
        for index in range(count):
            if not (directory / f"{side}-{index}.share").exists():
                files.write_share(f"{side}-{index}", np.resize(values, size))


def iterate_tasks():
    """Six jobs advance together, and start one after another. A worker gets R of 270 cells."""
    generator = random.Random(0)
    cells = sorted(
        ((job // LOCAL_JOB_COUNT + job % LOCAL_JOB_COUNT / 15) * STRIPE_COUNT + stripe, job, stripe)
        for job in range(400)
        for stripe in range(STRIPE_COUNT)
    )
    for cell_id, (_, job, stripe) in enumerate(cells):
        if generator.random() < RECOVERY_THRESHOLD / WORKER_COUNT:
            a, b = create_spec("a", stripe), create_spec("b", job % B_COUNT)
            yield commands.Task(cell_id, 1, SHARD, a, b, is_collected=True)


class Script(PeerRole):
    """The worker's scheduler and shard, and its work as a collector, a dealer and a recipient."""

    message_types = (Traffic, collecting.Part)
    peers = types.SimpleNamespace(name=SHARD)

    def __init__(self, worker, peer):
        self._worker, self._network, self._peer = worker, worker.peers, peer
        self._tasks, self.task_count, self._part_count = iterate_tasks(), 0, 0
        self._zeros = np.zeros(1 << 20, np.uint8)
        self._tile_bytes = [4 * get_packed_size(BLOCK_COUNT * length) for length in SLICING.slice_lengths]
        self._macs = [
            dealing.compute_mac(KEY, position, pack_zeros(size), 4)
            for position, size in enumerate(TILE_SIZES)
        ]

    def assign_task(self):
        self._deliver_later(0.02, next(self._tasks))

    def send_message(self, message, is_urgent=True):
        self._network.send_to_peer(self._peer, Traffic())
        match message:
            case messages.Offer(cell_id):
                forward = collecting.Forward(cell_id, KEY, [cell_id] * 4, [0] * 4, [b""] * 4)
                self._deliver_later(PIECE_HOLD_S, forward)
            case collecting.PartsPushed(cell_id):
                self._deliver_later(0.5, commands.Cancel(cell_id))
            case messages.PieceHeld():
                self.task_count += 1
                self.assign_task()
                if self.task_count % TASKS_PER_DEALING == 0:
                    self._start_dealing()

    def begin_peer_payload(self, peer, message, size_bytes):
        if isinstance(message, Traffic):
            return np.empty(size_bytes, np.uint8).data
        if not (row := self._part_count % RECOVERY_THRESHOLD):
            self._parts = self._worker._collector._create_store(
                collecting.OpenCollection(0, 0, ROW_COUNT * WIDTH, RECOVERY_THRESHOLD, KEY)
            )
        return self._parts.get_part(row)

    def receive_from_peer(self, peer, message, payload):
        if isinstance(message, collecting.Part):
            rows = {"": self._part_count % RECOVERY_THRESHOLD}
            self._network.run_in_thread(functools.partial(self._parts.hash_parts, rows), lambda _: None)
            self._part_count += 1
            if self._part_count % RECOVERY_THRESHOLD == 0:
                self._send_results()
        elif message.reply_bytes:
            self._send_payload(self._zeros[: message.reply_bytes].data)

    def _deliver_later(self, delay_s, message):
        self._network.send_to_peer(self._peer, Traffic())
        self._network.call_later(
            delay_s, functools.partial(self._worker.receive_message, self, message, None)
        )

    def _send_payload(self, payload):
        self._network.send_to_peer(self._peer, Traffic(), payload)

    def _send_results(self):
        rows = list(range(RECOVERY_THRESHOLD))
        request = collecting.Interpolate(0, 0, [], [row + 1 for row in rows], rows[:BLOCK_COUNT])
        interpolate_range = self._parts.prepare_results(request, rows)
        for item in split_residues(ROW_COUNT * WIDTH, collecting.get_result_range_length(BLOCK_COUNT)):
            self._network.run_in_thread(functools.partial(interpolate_range, *item), self._send_payload)

    def _start_dealing(self):
        """The pulls are spread over a second, and each gets a wake-up of its own."""
        for index, size_bytes in enumerate(
            self._tile_bytes + [SLICING.subshare_size_bytes] * SLICING.threshold
        ):
            pull = functools.partial(self._network.send_to_peer, self._peer, Traffic(size_bytes))
            self._network.call_later(index / 300, pull)
        spec = create_spec("a", STRIPE_COUNT + self.task_count)

        def store_tiles(result):
            for tile_index, tile in enumerate(result.tiles):
                self._worker.store_tile(spec, tile_index, tile.data)

        tiles, points = [self._zeros[:size] for size in self._tile_bytes], range(1, WORKER_COUNT + 1)
        subshares = np.tile(
            np.concatenate(list(map(pack_zeros, SLICING.slice_lengths))), (SLICING.threshold, 1)
        )
        evaluate = functools.partial(dealing.evaluate_subshares, SLICING, tiles, points)
        rebuild = functools.partial(
            dealing.rebuild_tiles,
            SLICING,
            subshares,
            dict(enumerate(points[: len(subshares)])),
            KEY,
            self._macs,
        )
        self._network.run_in_thread(lambda: [row.copy() for row in evaluate()], lambda _: None)
        self._network.run_in_thread(rebuild, store_tiles)


class LoadedWorker(SwingingWorker):
    def __init__(self, config, arguments, index, tunnel):
        super().__init__(config, arguments, index)
        self.totals = collections.Counter()
        self.peers.create_connection = lambda: LoadConnection().set_links(*self.peers.links)
        self.peers.permits_loopback = lambda: True
        self._traffic_cost.add_payload = lambda size, is_sent=False: os.write(tunnel, size.to_bytes(4))

    def compute_piece(self, *arguments):
        started_at, started_cpu_s = time.monotonic(), time.thread_time()
        piece = super().compute_piece(*arguments)
        self.totals.update(
            task_ms=1e3 * (time.monotonic() - started_at),
            task_thread_cpu_ms=1e3 * (time.thread_time() - started_cpu_s),
        )
        return piece

    def _get_thread_role(self, thread):
        pools = {"reader_cpu_ms": self._store._reader, "roles_cpu_ms": self.peers._executor}
        if thread.name.startswith("privmm-kernel"):
            return "helper_cpu_ms"
        return next((name for name, pool in pools.items() if thread in pool._threads), None)

    def read_counters(self):
        cpu_ms = {"process_cpu_ms": 1e3 * time.process_time(), "loop_cpu_ms": 1e3 * time.thread_time()}
        for thread in threading.enumerate():
            if name := self._get_thread_role(thread):
                clock = time.pthread_getcpuclockid(thread.ident)
                cpu_ms[name] = cpu_ms.get(name, 0) + 1e3 * time.clock_gettime(clock)
        return {"period_ms": 1e3 * time.monotonic(), **self.totals, **cpu_ms}


async def run_worker(arguments, index, directory, pipe, tunnel):
    cache_directory = directory / f"cache-{index}"
    shutil.copytree(arguments.directory / "shares", cache_directory, copy_function=os.link)
    config = WorkerConfig(
        credential_directory=directory / str(index),
        coordinators=[],
        cache_directory=cache_directory,
        memory_bytes=arguments.memory,
        disk_bytes=12_200 * 10**6,
        thread_count=2,
        peer_port=0,
        peer_host=HOST,
    )
    worker = LoadedWorker(config, arguments, index, tunnel)
    pipe.send(PeerEntry(0, worker.peers.peer, (HOST, worker.peers.endpoint.port)))
    script = Script(worker, (entry := pipe.recv()).peer)
    worker.connector.control = worker.connector.shards[SHARD] = script
    worker.peers.add_role(script)
    worker.peers.receive_from_shard(SHARD, DirectoryUpdate([entry], []), None)
    async with worker.peers.serve():
        await asyncio.sleep(0.2 * (1 + index))
        for _ in range(QUEUE_LENGTH):
            script.assign_task()
        await asyncio.sleep(arguments.warmup_s)
        before, first_count = worker.read_counters(), script.task_count
        await asyncio.sleep(arguments.duration_s)
        count = script.task_count - first_count
        result = {
            key: round((value - before.get(key, 0)) / count, 1)
            for key, value in worker.read_counters().items()
        }
        kernel_ms = result["task_thread_cpu_ms"] + result.get("helper_cpu_ms", 0)
        result["kernel_fraction"] = round(kernel_ms / 2 / result["period_ms"], 3)
        result["peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
        print(json.dumps({"tasks_per_second": round(count / arguments.duration_s, 2), **result}), flush=True)
        await asyncio.sleep(0.5)
        os._exit(0)


def run_tunnel(descriptor):
    while data := os.read(descriptor, 4):
        stop_s = time.thread_time() + TUNNEL_S_PER_BYTE * int.from_bytes(data)
        while time.thread_time() < stop_s:
            pass


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--slowed", type=int, choices=range(3), default=0, help="how many workers are")
    parser.add_argument("--memory", type=SIZE, default=4 << 30)
    parser.add_argument("--warmup-s", type=float, default=6)
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args(namespace=argparse.Namespace(liars=0, workers=2, swing_period_s=1e12))
    keep_freed_buffers()
    compile_kernels()
    write_shares(arguments.directory / "shares")
    context, (reader, writer) = multiprocessing.get_context("fork"), os.pipe()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        authority, processes = CertificateAuthority.create(Path(name, "authority")), []
        for index, pipe in enumerate(context.Pipe()):
            authority.issue(Path(name, str(index)), "worker", f"worker-{index}", point=1)
            target = functools.partial(run_worker, arguments, index, Path(name), pipe, writer)
            processes.append(context.Process(target=lambda target=target: uvloop.run(target())))
            processes[-1].start()
        os.close(writer)
        run_tunnel(reader)
        for process in processes:
            process.join()


if __name__ == "__main__":
    main()
