"""A peer that has one silent data port, and one that answers."""

import asyncio
import contextlib
import socket
from collections import Counter
from unittest.mock import Mock

import aiohttp
import numpy as np
import pytest

from privmm.chunks.http import send_request
from privmm.chunks.routing import HEDGE_DELAY_S, Attempt, ChunkRouter, Peer
from privmm.config import Endpoint
from privmm.metadata.records import CoordinatorRecord

ENDPOINT = Endpoint("peer", 1000)


@pytest.mark.parametrize(
    ("is_reachable", "answers_first_probe", "expected_index"),
    [(False, False, 1), (True, True, 0)],
)
async def test_request_leaves_only_an_unreachable_shard(is_reachable, answers_first_probe, expected_index):
    probe_counts = Counter()

    @contextlib.asynccontextmanager
    async def open_response(url, **_):
        is_first_shard, is_probe = url.port == ENDPOINT.get_data_port(0), url.path == "/ping"
        probe_counts[url.port] += is_probe
        if is_first_shard and is_reachable and not is_probe:
            await asyncio.sleep(4 * HEDGE_DELAY_S)  # A transfer behind a full queue.
        elif is_first_shard and not (answers_first_probe and probe_counts[url.port] == 1):
            await asyncio.Event().wait()
        yield Mock(ok=True, url=url, headers={})

    async def fetch_port(attempt):
        async with send_request(session, attempt, "GET", "/replicas/chunk", 1) as response:
            return response.url.port

    session, router = Mock(get=open_response, request=lambda _, url, **__: open_response(url)), ChunkRouter()
    router.set_coordinators([CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2)])
    router.peers["peer"].small_frame_shard = 0
    assert await router.run_hedged("read", router.order_peers(), fetch_port) == {
        "peer": ENDPOINT.get_data_port(expected_index)
    }


@pytest.mark.parametrize(("is_frozen", "expected_index"), [(False, 0), (True, 1)])
async def test_upload_stays_on_a_shard_that_acknowledges_it_and_answers_no_probe(is_frozen, expected_index):
    """The socket buffers hide the progress of a slow transfer from its writer."""
    loop, frame = asyncio.get_running_loop(), np.zeros(200_000, np.uint8)

    async def receive_slowly():
        with (await loop.sock_accept(listener))[0] as connected:
            size_bytes = 0
            while size_bytes < frame.size:
                await asyncio.sleep(4 * HEDGE_DELAY_S / 200)
                size_bytes += 0 if is_frozen else len(await loop.sock_recv(connected, frame.size // 200))
            await loop.sock_sendall(connected, b"HTTP/1.1 204 No Content\r\n\r\n")
            await asyncio.Event().wait()

    @contextlib.asynccontextmanager
    async def open_response(url, data=None, **_):
        if url.port == ENDPOINT.get_data_port(0):
            if url.path == "/ping":
                await asyncio.Event().wait()
            async with aiohttp.request("PUT", f"http://127.0.0.1:{listener.getsockname()[1]}", data=data):
                pass
        yield Mock(ok=True, url=url, headers={})

    async def fetch_port(attempt):
        async with send_request(session, attempt, "PUT", "/replicas/chunk", 1, frame=frame) as response:
            return response.url.port

    session, router = (
        Mock(get=open_response, request=lambda _, url, **options: open_response(url, **options)),
        ChunkRouter(),
    )
    router.set_coordinators([CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2)])
    router.peers["peer"].small_frame_shard = 0
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
        listener.setblocking(False)
        receiver = asyncio.create_task(receive_slowly())
        ports = await router.run_hedged("write", router.order_peers(), fetch_port)
        receiver.cancel()
    assert ports == {"peer": ENDPOINT.get_data_port(expected_index)}


@pytest.mark.parametrize(
    ("behavior", "expected_index"),
    [
        ("blocked_after_probe", 1),
        ("blocked_after_progress", 1),
        ("answers_probes", None),
        ("makes_progress", None),
        ("loses_its_peers", None),
    ],
)
async def test_request_leaves_a_shard_that_stops_responding(monkeypatch, behavior, expected_index):
    monkeypatch.setattr("privmm.chunks.http.BUSY_HEDGE_DELAY_S", 2 * HEDGE_DELAY_S)
    peer = Peer(CoordinatorRecord(name="peer", endpoint=ENDPOINT, shard_count=2), small_frame_shard=0)
    attempt = Attempt(peer)

    @contextlib.asynccontextmanager
    async def open_probe(url, **_):
        answers_probe = behavior in ("answers_probes", "loses_its_peers")
        answers_probe |= behavior == "blocked_after_probe" and not attempt.probed_at
        if url.port == ENDPOINT.get_data_port(0) and not answers_probe:
            await asyncio.Event().wait()
        if behavior == "makes_progress" or (behavior == "blocked_after_progress" and not peer.answered_at):
            attempt.record_progress()
        yield Mock(ok=behavior != "loses_its_peers" or not attempt.probed_at, headers={})

    session = Mock(get=open_probe, request=lambda *_, **__: contextlib.nullcontext(Mock(ok=True)))
    async with send_request(session, attempt, "PUT", "/chunks/chunk", 1, needs_peers=True):
        for _ in range(6 if expected_index is None else 20):
            if attempt.answering_shard_index is None:
                await asyncio.sleep(HEDGE_DELAY_S)
    assert attempt.answering_shard_index == expected_index
