"""The real reader of a streamed product, with the night's blocks, on one local and five remote machines.

The machines are processes, and a remote one's link is a delay. A model of the leader opens a block when the
consumer's quota has room for it, and lists it once a random time has passed.
Usage: python -m benchmarks.stream_reads --help
"""

import argparse
import asyncio
import math
import multiprocessing
import random
import socket
import tempfile
import time
import types
from pathlib import Path

import aiohttp
import numpy as np
import uvloop
from aiohttp import web

from privmm.chunks.format import encode_frame, get_chunk_shape
from privmm.chunks.http import TlsConnector, send_frame
from privmm.chunks.shared_frames import share_frame
from privmm.chunks.streams import HeldBlock, StreamReply
from privmm.client.batch.stream import BlockStream
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import Chunk
from privmm.protocol.identity import create_transport_context
from tests.chunks.chunk_cluster import create_config, serve_application

COLUMN_COUNT, ITEM_SIZE, BLOCK_CHUNK_COUNT, QUOTA_BLOCK_COUNT, JOB_BYTES = 4000, 6, 12, 23, 4.8e9
CHUNK_HEIGHT = get_chunk_shape(COLUMN_COUNT, ITEM_SIZE)[0]
BLOCK_HEIGHT = BLOCK_CHUNK_COUNT * CHUNK_HEIGHT


async def serve_blocks(config, listener, bytes_per_second):
    values, link = np.ones((CHUNK_HEIGHT, COLUMN_COUNT), np.int64), asyncio.Lock()
    frames = [encode_frame(values, 8 * ITEM_SIZE, str(index)) for index in range(BLOCK_CHUNK_COUNT)]

    async def send_chunk(request):
        frame = frames[int(request.match_info["index"])]
        if not bytes_per_second and (response := share_frame(request, frame)) is not None:
            return response
        async with link:
            await asyncio.sleep(frame.size / (bytes_per_second or math.inf))
        await (response := web.StreamResponse(headers={"Content-Length": str(frame.size)})).prepare(request)
        await send_frame(response.write, frame, lambda: None)
        return response

    application = web.Application()
    application.router.add_get("/held/{index}", send_chunk)
    async with await serve_application(config, application, listener):
        await asyncio.Event().wait()


def create_block(index, address):
    starts = range(index * BLOCK_HEIGHT, (index + 1) * BLOCK_HEIGHT, CHUNK_HEIGHT)
    chunks = [
        Chunk(str(number), (start, start + CHUNK_HEIGHT), (0, COLUMN_COUNT), ITEM_SIZE, (address,))
        for number, start in enumerate(starts)
    ]
    return HeldBlock(index, (starts.start, starts.stop), (0, COLUMN_COUNT), tuple(chunks))


async def measure_reader(config, addresses, options):
    generator, ready_times = random.Random(options.seed), []
    hosts = [
        addresses[0] if generator.random() < options.local_fraction else generator.choice(addresses[1:])
        for _ in range(options.blocks)
    ]
    blocks = [create_block(index, address) for index, address in enumerate(hosts)]

    async def answer_poll(method, path, reply_type, poll, wait_s):
        await asyncio.sleep(0.01)
        first, now = poll.delivered_rows.get("run", 0) // BLOCK_HEIGHT, time.monotonic()
        while len(ready_times) < min(first + QUOTA_BLOCK_COUNT, len(blocks)):
            ready_times.append(now + generator.uniform(0.5, 1.5) * options.block_latency_s)
        return StreamReply(
            0, {"run": [blocks[i] for i in range(first, len(ready_times)) if ready_times[i] < now]}
        )

    connector = TlsConnector(create_transport_context(config.credential_directory), 60)
    async with aiohttp.ClientSession(connector=connector, read_bufsize=1 << 20) as session:
        chunks = types.SimpleNamespace(session=session)
        transport = types.SimpleNamespace(chunks=chunks, request=answer_poll, list_local_hosts=tuple)
        stream = BlockStream(types.SimpleNamespace(transport=transport), "consumer", 768 << 20)
        lease, shape = asyncio.create_task(stream.run()), (len(blocks) * BLOCK_HEIGHT, COLUMN_COUNT)
        await asyncio.sleep(0)
        started_at, initial_cpu_s, total = time.monotonic(), time.process_time(), 0
        async for rows in stream.iterate_rows("run", shape):
            total += await asyncio.to_thread(np.sum, rows)
        elapsed_s, cpu_s = time.monotonic() - started_at, time.process_time() - initial_cpu_s
        lease.cancel()
    assert total == shape[0] * shape[1]
    size_bytes = total * ITEM_SIZE
    print(f"{size_bytes / elapsed_s / 1e6:.0f} MB/s, {cpu_s * JOB_BYTES / size_bytes:.2f} CPU-s a job")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--local-fraction", type=float, default=1.0, help="Of the blocks.")
    parser.add_argument("--link-bytes-per-second", type=float, default=40e6)
    parser.add_argument(
        "--block-latency-s", type=float, default=0.0, help="The mean, from opening to listing."
    )
    parser.add_argument("--blocks", type=int, default=96)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        authority, addresses = CertificateAuthority.create(Path(directory, "authority")), []
        for index in range(6):
            listener = socket.create_server((f"127.0.0.{index + 1}", 0))
            config = create_config(Path(directory), authority, f"c{index}", listener)
            authority.issue(
                config.credential_directory, "coordinator", config.name, hosts=[listener.getsockname()[0]]
            )
            addresses.append("{}:{}".format(*listener.getsockname()))
            multiprocessing.get_context("fork").Process(
                target=lambda *arguments: uvloop.run(serve_blocks(*arguments)),
                args=(config, listener, options.link_bytes_per_second if index else 0),
                daemon=True,
            ).start()
        time.sleep(2)
        uvloop.run(measure_reader(config, addresses, options))


if __name__ == "__main__":
    main()
