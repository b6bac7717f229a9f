"""One shard's worker traffic: tiles out, pieces in, and small messages. Only the shard's CPU time counts."""

import asyncio
import contextlib
import hashlib
import multiprocessing
import resource
import socket
import threading
import time

import msgspec
import numpy as np
import uvloop

from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.protocol.connection import Connection
from privmm.protocol.identity import create_client_context, create_server_context, create_transport_context
from privmm.protocol.tls_sockets import accept_tls_connections
from privmm.protocol.tls_transport import TlsTransport

HOST = "127.0.0.1"
PEER_PROCESS_COUNT = 6
TILE_BYTES = 384_000
PIECE_BYTES = 2_328_000
TILES_PER_BATCH = 48
PIECES_IN_FLIGHT = 8
SMALL_MESSAGE_ROUNDS = 50


class Request(msgspec.Struct, array_like=True):
    reply_bytes: int | None
    """The payload size of the reply, or None for no reply."""


class Endpoint(Connection[Request]):
    """Allocates each payload anew, as shards and workers do."""

    _decoder = msgspec.msgpack.Decoder(Request)
    _piece = memoryview(np.ones(PIECE_BYTES, np.uint8))

    def __init__(self):
        super().__init__(self._decoder)
        self._replies = asyncio.Queue()
        self._writable = asyncio.Event()

    def resume_writing(self):
        super().resume_writing()
        self._writable.set()

    def begin_payload(self, message, size_bytes):
        return np.empty(size_bytes, np.uint8).data

    def receive_message(self, message, payload):
        if message.reply_bytes:
            self.send_payload(Request(None), self._piece[: message.reply_bytes])
        elif message.reply_bytes == 0:
            self.send_message(Request(None))
        elif payload is None or payload.nbytes != TILE_BYTES:
            self._replies.put_nowait(0 if payload is None else payload.nbytes)

    async def wait_until_writable(self):
        while not self.is_writable:
            self._writable.clear()
            await self._writable.wait()

    async def request_reply(self, size_bytes):
        self.send_message(Request(size_bytes))
        if await self._replies.get() != size_bytes:
            raise RuntimeError(f"the reply does not have {size_bytes} bytes")


async def _run_peers(port, credential_directory, count):
    context = create_client_context(credential_directory)
    for _ in range(count):
        await asyncio.get_running_loop().create_connection(Endpoint, HOST, port, ssl=context)
    await asyncio.Event().wait()


async def _accept_peers(listener, credential_directory, count, transport_type):
    endpoints = [Endpoint() for _ in range(count)]
    create_protocol = iter(endpoints).__next__
    async with contextlib.AsyncExitStack() as stack:
        if transport_type is None:
            context = create_server_context(credential_directory)
            await asyncio.get_running_loop().create_server(create_protocol, sock=listener, ssl=context)
        elif transport_type is TlsTransport:
            context = create_transport_context(credential_directory)
            await stack.enter_async_context(accept_tls_connections(create_protocol, listener, context))
        else:
            for endpoint in endpoints:
                connected, _ = listener.accept()
                connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                transport_type(connected, endpoint, credential_directory)
        while not all(endpoint.is_open for endpoint in endpoints):
            await asyncio.sleep(0.01)
    return endpoints


def _run_kernels(stop, cpu_times):
    """Stand in for a shard's kernel thread: calls of about 1 ms that release the GIL."""
    data = bytes(1 << 20)
    while not stop.is_set():
        hashlib.sha256(data)
        cpu_times.append(time.thread_time())


async def _measure_shard(endpoints, size_bytes, has_kernel_thread):
    tiles = np.ones((TILES_PER_BATCH, TILE_BYTES), np.uint8)
    rounds = {size: max(1, size_bytes // size // len(endpoints)) for size in (TILE_BYTES, PIECE_BYTES)}
    piece_limiter = asyncio.Semaphore(PIECES_IN_FLIGHT)

    async def send_tiles(index):
        for _ in range(rounds[TILE_BYTES]):
            await endpoints[index].wait_until_writable()
            endpoints[index].send_payload(Request(None), tiles[index % TILES_PER_BATCH].data)
            await asyncio.sleep(0)
        await endpoints[index].request_reply(0)
        return rounds[TILE_BYTES] * TILE_BYTES / 1e9

    async def receive_pieces(index):
        for _ in range(rounds[PIECE_BYTES]):
            async with piece_limiter:
                await endpoints[index].request_reply(PIECE_BYTES)
        return rounds[PIECE_BYTES] * PIECE_BYTES / 1e9

    async def exchange_messages(index):
        for _ in range(SMALL_MESSAGE_ROUNDS):
            await endpoints[index].request_reply(0)
        return SMALL_MESSAGE_ROUNDS / 1e6

    stop, kernel_times, figures = threading.Event(), [0.0], {}
    if has_kernel_thread:
        threading.Thread(target=_run_kernels, args=(stop, kernel_times)).start()
    phases = {"send s/GB": send_tiles, "receive s/GB": receive_pieces, "round trip us": exchange_messages}
    started_at, initial_usage = time.perf_counter(), resource.getrusage(resource.RUSAGE_SELF)
    for name, phase in phases.items():
        initial_cpu_s = time.process_time() - kernel_times[-1]
        unit_count = sum(await asyncio.gather(*map(phase, range(len(endpoints)))))
        figures[name] = (time.process_time() - kernel_times[-1] - initial_cpu_s) / unit_count
    stop.set()
    usage = resource.getrusage(resource.RUSAGE_SELF)
    figures["wall s"] = time.perf_counter() - started_at
    figures["1000 faults"] = (usage.ru_minflt - initial_usage.ru_minflt) / 1000
    figures["peak MB"] = usage.ru_maxrss / 1000
    if has_kernel_thread:
        figures["kernel duty"] = kernel_times[-1] / figures["wall s"]
    return figures


def measure_frames(directory, options, run, transport_type):
    """`run` runs a coroutine on the shard's event loop. A `transport_type` of None is that loop's own."""
    authority = CertificateAuthority.create(directory / "authority")
    authority.issue(directory / "shard", "coordinator", "shard", hosts=[HOST])
    # A worker's credential would be limited to a few connections.
    authority.issue(directory / "peer", "coordinator", "peer", hosts=[HOST])
    listener = socket.create_server((HOST, 0))
    count = options.connections // PEER_PROCESS_COUNT
    for _ in range(PEER_PROCESS_COUNT):
        multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(_run_peers(listener.getsockname()[1], directory / "peer", count)),
            daemon=True,
        ).start()

    async def measure():
        endpoints = await _accept_peers(
            listener, directory / "shard", count * PEER_PROCESS_COUNT, transport_type
        )
        return await _measure_shard(endpoints, int(options.gigabytes * 1e9), options.kernel_thread)

    return run(measure())
