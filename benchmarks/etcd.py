"""Measures hosted etcd: `python -m benchmarks.etcd {latency,load,faults} [SEED]`."""

import asyncio
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from privmm.metadata.etcd.gateway import StatusReply
from privmm.metadata.records import CoordinatorRecord, RevocationRecord
from privmm.runtime import die_with_parent
from tests.metadata.etcd_cluster import EtcdCluster
from tests.metadata.test_etcd_member import check_concurrent_writes, has_voters
from tests.waiting import wait_until_async

LOAD_DURATION_S = 40
FAULT_COUNT = 40


async def time_awaitable(awaitable):
    started_at = time.monotonic()
    await awaitable
    return round(time.monotonic() - started_at, 4)


async def time_write(catalog):
    writes = {(RevocationRecord, "a"): RevocationRecord(revoked_at=1.0)}
    return await time_awaitable(catalog.transact({}, writes))


async def measure_latency(cluster, catalog):
    print("write median s", statistics.median([await time_write(catalog) for _ in range(300)]))
    durations = [await time_awaitable(catalog.synchronize()) for _ in range(300)]
    print("synchronize median s", statistics.median(durations))
    for number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
        for index in (0, 0, 0, 1, 1):
            node = (await cluster.sort_by_leadership())[index]
            node.send_signal(number)
            eviction = catalog.wait_until(lambda name=node.name: not catalog.get(CoordinatorRecord, name), 30)
            eviction_s, write_s = await asyncio.gather(time_awaitable(eviction), time_write(catalog))
            if number == signal.SIGSTOP:
                await node.kill()
            await node.process.wait()
            rejoin_s = await time_awaitable(cluster.start_nodes([node]))
            print(number.name, "follower" if index else "leader", f"{eviction_s=} {write_s=} {rejoin_s=}")
            await asyncio.sleep(0.5)
    for _ in range(3):
        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        print("cold start s", await time_awaitable(cluster.start_nodes()))


async def measure_load(cluster, catalog):
    """300 busy processes at nice 19 share the CPUs, and four writers fsync 256 MB files."""
    changes = []
    catalog.subscribe(lambda record_type, name, _: record_type is CoordinatorRecord and changes.append(name))
    commands = [["nice", "-n19", "sh", "-c", "while :; do :; done"]] * 300 + [
        [
            "sh",
            "-c",
            f"while :; do dd if=/dev/zero of=load-{index} bs=8M count=32 conv=fsync status=none; done",
        ]
        for index in range(4)
    ]
    status = await cluster.gateway.post(cluster.nodes[0].client_url, "maintenance/status", {}, StatusReply)
    processes = []
    try:
        for command in commands:
            processes.append(subprocess.Popen(command, cwd=cluster.directory, preexec_fn=die_with_parent))
            await asyncio.sleep(0)
        durations, deadline = [], time.monotonic() + LOAD_DURATION_S
        while time.monotonic() < deadline:
            durations.append(await time_write(catalog))
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
    after = await cluster.gateway.post(cluster.nodes[0].client_url, "maintenance/status", {}, StatusReply, 30)
    print("registration changes", changes, "elections", after.header.raft_term - status.header.raft_term)
    print("writes", len(durations), "median s", statistics.median(durations), "max s", max(durations))


async def measure_faults(cluster, catalog):
    """Restart one to three members at once, with at most one disk old or empty, under continuous writes."""
    generator = random.Random(int(sys.argv[2]))
    durations = []
    async with check_concurrent_writes(catalog.store):
        for _ in range(FAULT_COUNT):
            nodes = generator.sample(cluster.nodes, generator.choice([1, 1, 2, 3]))
            disk = generator.choice(["current", "old", "empty"])
            if disk == "old":
                nodes[0].save_disk()
            for node in nodes:
                await asyncio.sleep(generator.random() / 4)
                await node.kill()
            if disk != "current":
                nodes[0].restore_disk() if disk == "old" else nodes[0].wipe_disk()
            for node in nodes:
                await node.start()
            if generator.random() < 0.5:
                await asyncio.sleep(2 * generator.random())
                node = generator.choice(cluster.nodes)
                await node.kill()
                await node.start()

            async def is_healthy():
                return all(
                    [
                        await has_voters(cluster, cluster.nodes[index:] + cluster.nodes[:index])
                        for index in range(3)
                    ]
                )

            durations.append(await time_awaitable(wait_until_async(is_healthy)))
    print("no write lost; recovery median s", statistics.median(durations), "max s", max(durations))


async def run_measurement(measure):
    with tempfile.TemporaryDirectory() as directory:
        async with EtcdCluster(Path(directory)) as cluster:
            print(
                "first start s",
                await time_awaitable(cluster.start_nodes()),
                "CPUs",
                len(os.sched_getaffinity(0)),
            )
            catalog = await cluster.open_catalog()
            await wait_until_async(lambda: len(catalog.get_all(CoordinatorRecord)) == 3)
            await measure(cluster, catalog)
            print("end of measurement; node logs follow")


if __name__ == "__main__":
    measurements = {"latency": measure_latency, "load": measure_load, "faults": measure_faults}
    uvloop.run(run_measurement(measurements[sys.argv[1]]))
