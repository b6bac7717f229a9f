"""A peer that has one silent data port, and one that answers."""

import asyncio
import contextlib
from collections import Counter
from unittest.mock import Mock

import pytest

from privmm.chunks.http import send_request
from privmm.chunks.routing import HEDGE_DELAY_S, ChunkRouter
from privmm.config import Endpoint
from privmm.metadata.records import CoordinatorRecord

ENDPOINT = Endpoint("peer", 1000)


@pytest.mark.parametrize(
    ("is_reachable", "answers_first_probe", "expected_index"),
    [
        (False, False, 1),
        (True, True, 0),
        pytest.param(
            True,
            False,
            0,
            marks=pytest.mark.xfail(
                strict=True, reason="a slow transfer restarts if its probes are lost", raises=AssertionError
            ),
        ),
    ],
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
