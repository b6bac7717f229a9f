"""A result's path: two coordinator processes write, replicate and serve it, and a client process reads it."""

import asyncio
import multiprocessing
import socket
import statistics
import time

import aiohttp
import msgspec
import numpy as np
from aiohttp import web

from privmm.chunks.concurrency import map_concurrently
from privmm.chunks.replication import READ_BUFFER_BYTES, ChunkReplicator
from privmm.chunks.server import create_data_application
from privmm.chunks.transfer import ChunkTransfer
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import Chunk
from privmm.protocol.identity import create_client_context, create_server_context
from tests.chunks.chunk_cluster import HOST, create_config, create_record, create_session, serve_application

RESULT_SIZE = 4000
ITEM_SIZE = 6
SMALL_SIZE = 100


def _create_result():
    return np.random.default_rng(0).integers(-(2**45), 2**45, (RESULT_SIZE, RESULT_SIZE))


async def _serve_coordinator(config, records, listener, uses_loop_tls):
    replicator = ChunkReplicator(config)
    replicator.set_coordinators(records)
    application = create_data_application(config, replicator, lambda _: False)
    values = _create_result()

    async def write_result(request):
        size = int(request.query["size"])
        chunks = await replicator.write_matrix("run", values[:size, :size], 0, 0, ITEM_SIZE)
        return web.Response(body=msgspec.json.encode(chunks))

    async def get_cpu_time(_):
        return web.json_response(time.process_time())

    application.router.add_post("/internal/write", write_result)
    application.router.add_post("/internal/cpu", get_cpu_time)
    if uses_loop_tls:
        await replicator.session.close()
        connector = aiohttp.TCPConnector(ssl=create_client_context(config.credential_directory), limit=0)
        replicator.session = aiohttp.ClientSession(connector=connector, read_bufsize=READ_BUFFER_BYTES)
        runner = web.AppRunner(application, access_log=None)
        await runner.setup()
        context = create_server_context(config.credential_directory)
        await web.SockSite(runner, listener, ssl_context=context).start()
        await asyncio.Event().wait()
    async with await serve_application(config, application, listener):
        await asyncio.Event().wait()


async def _measure_client(configs, records, size_bytes):
    session = create_session(configs[0].credential_directory)
    client = ChunkTransfer(session)
    client.set_coordinators(records)
    result_count = max(1, size_bytes // (RESULT_SIZE**2 * ITEM_SIZE))
    gigabytes = result_count * RESULT_SIZE**2 * ITEM_SIZE / 1e9
    results, figures = [], {}

    async def call_coordinator(config, path, reply_type):
        async with session.post(
            f"https://{HOST}:{config.endpoint.get_data_port(0)}/internal/{path}"
        ) as reply:
            return msgspec.json.decode(await reply.read(), type=reply_type)

    async def get_cpu_times():
        return np.array([*[await call_coordinator(c, "cpu", float) for c in configs], time.process_time()])

    async def measure_costs(function, items, limit):
        """Return the CPU-seconds per GB of each coordinator, and of the client."""
        initial_times = await get_cpu_times()
        await map_concurrently(function, items, limit)
        return ((await get_cpu_times() - initial_times) / gigabytes).tolist()

    async def measure_latency_ms(operation):
        durations_ms = []
        for _ in range(50):
            started_at = time.perf_counter()
            await operation()
            durations_ms.append(1000 * (time.perf_counter() - started_at))
        return statistics.median(durations_ms)

    async def write_result(size):
        results.append(await call_coordinator(configs[0], f"write?size={size}", list[Chunk]))

    out = np.ones((RESULT_SIZE, RESULT_SIZE), np.int64)
    features = np.random.default_rng(1).integers(-(2**15), 2**15, (400, 10000), np.int16)
    region, small_region = [(0, RESULT_SIZE)] * 2, [(0, SMALL_SIZE)] * 2
    await map_concurrently(write_result, [RESULT_SIZE] * 2, 2)  # Opens connections and fills buffer pools.
    results.clear()
    costs = await measure_costs(write_result, [RESULT_SIZE] * result_count, 2)
    figures["write s/GB"], figures["replica s/GB"] = costs[:2]
    costs = await measure_costs(lambda chunks: client.read_region(chunks, *region, out), results, 1)
    figures["serve s/GB"], figures["client s/GB"] = sum(costs[:2]), costs[2]
    np.testing.assert_array_equal(out, _create_result())
    uploads = range(round(gigabytes * 1e9 / features.nbytes))
    costs = await measure_costs(lambda _: client.upload_chunk("m", features, 0, 0, 16), uploads, 8)
    figures["upload s/GB"] = sum(costs[:2])
    figures["small write ms"] = await measure_latency_ms(lambda: write_result(SMALL_SIZE))
    figures["small read ms"] = await measure_latency_ms(
        lambda: client.read_region(results[-1], *small_region)
    )
    await session.close()
    return figures


def measure_chunks(directory, options, run, uses_loop_tls):
    """`run` runs a coroutine on the kind of event loop that is measured."""
    authority = CertificateAuthority.create(directory / "authority")
    listeners = [socket.create_server((HOST, 0)) for _ in range(2)]
    configs = [create_config(directory, authority, f"c{index}", listeners[index]) for index in range(2)]
    records = [create_record(config) for config in configs]
    for config, listener in zip(configs, listeners, strict=True):
        multiprocessing.get_context("fork").Process(
            target=lambda *arguments: run(_serve_coordinator(*arguments)),
            args=(config, records, listener, uses_loop_tls),
            daemon=True,
        ).start()
    return run(_measure_client(configs, records, int(options.gigabytes * 1e9)))
