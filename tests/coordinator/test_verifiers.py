"""A cell's verifier, from projections on three shards whose segments of the two sides do not align."""

import asyncio
import contextlib
import itertools
import socket
from collections import Counter
from unittest.mock import AsyncMock, Mock

import aiohttp
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer
from yarl import URL

from privmm.coding.parameters import Code
from privmm.coding.sharing import Source
from privmm.coding.verification import CheckSecret, Projector
from privmm.coordinator.shard import verifiers
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.shard.verifiers import EXPECTED_VALUES_ROUTE, PROJECTION_ROUTE, VerifierBuilder
from privmm.protocol.specs import SegmentSpec
from tests.coding.pipeline import Stripe, check_pieces, create_layout, view_items
from tests.waiting import wait_until_async

CODE = Code(3, 2, 2, 2, 2, 4)
GENERATOR = np.random.default_rng(0)
LEFT, RIGHT = (GENERATOR.integers(-32768, 32768, shape, np.int16) for shape in ((6, 1001), (1001, 16)))
STRIPE = Stripe(GENERATOR, create_layout(CODE, (0, 6), (0, 1001), (0, 16), tile_size=200), LEFT, RIGHT)
A, B = STRIPE.a.sharing, STRIPE.b.sharing
POINTS = list(range(1, CODE.recovery_threshold + 1))
PING_REPLY_BYTES = len("404: Not Found")


def place_segments(sharing, shards):
    bounds = itertools.pairwise(sharing.tile_count * n // len(shards) for n in range(len(shards) + 1))
    return [SegmentSpec(shard, sharing.id, *tiles) for shard, tiles in zip(shards, bounds, strict=True)]


A_SPECS, B_SPECS = place_segments(A, "yzy"), place_segments(B, "xyzxx")


class MemorySegments:
    """A SegmentStore on the arrays above, which records what it projects."""

    def __init__(self):
        self.projected_specs, self.is_running = set(), asyncio.Event()
        self.is_running.set()
        self.projection_bytes = 0

    def get_projection_bytes(self):
        return self.projection_bytes

    async def get_segment(self, spec):
        return Segment(spec, Mock(), A if spec.sharing_id == A.id else B)

    async def project_segment(self, segment):
        await self.is_running.wait()
        self.projected_specs.add(segment.spec)
        sharing, tiles = segment.sharing, segment.tiles
        values = (LEFT if sharing is A else RIGHT.T)[:, slice(*sharing.get_plaintext_range(tiles))]
        return Projector(sharing, tiles, CheckSecret.from_sharing(sharing)).finish(
            Source(tiles.start, values)
        )


@pytest.fixture
async def shards():
    """Each shard's builder, segments, server and the bytes of its replies by route."""
    async with contextlib.AsyncExitStack() as stack:
        silence = Mock(timeout_s=60.0)
        session, shards, urls = await stack.enter_async_context(aiohttp.ClientSession()), {}, {}
        for name in "xyz":
            segments, sizes = MemorySegments(), Counter()
            builder = VerifierBuilder(segments, session, name, 1 << 30, silence)

            async def count_bytes(request, response, sizes=sizes):
                sizes[request.path] += response.content_length

            application = web.Application()
            application.router.add_post(PROJECTION_ROUTE, builder.send_projection)
            application.router.add_post(EXPECTED_VALUES_ROUTE, builder.send_expected_values)
            application.on_response_prepare.append(count_bytes)
            server = await stack.enter_async_context(HttpServer(application))
            builder.shard_urls, urls[name] = urls, server.make_url("")
            shards[name] = Mock(
                builder=builder, segments=segments, server=server, silence=silence, sizes=sizes
            )
        yield shards


def check_verifier(verifier):
    pieces = STRIPE.compute_pieces(POINTS)
    assert all(check_pieces(verifier, POINTS, pieces))
    assert not any(check_pieces(verifier, POINTS[1:], pieces[:-1]))
    product = LEFT.astype(np.int64) @ RIGHT
    assert verifier.check_product(view_items(product))
    assert not verifier.check_product(view_items(product + 1))


async def test_only_owners_project_and_a_second_cell_moves_no_projection(shards):
    check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
    for name, shard in shards.items():
        assert shard.segments.projected_specs == {spec for spec in A_SPECS + B_SPECS if spec.shard == name}
        shard.sizes.clear()
    check_verifier(await shards["z"].builder.build_verifier(A_SPECS, B_SPECS))
    sizes = sum((shard.sizes for shard in shards.values()), Counter())
    assert sizes.keys() == {EXPECTED_VALUES_ROUTE} and sizes.total() < 4096


async def test_gathered_projections_yield_their_memory_to_a_shards_own(shards):
    shards["y"].segments.projection_bytes = 1 << 30
    await shards["x"].builder.build_verifier(A_SPECS, B_SPECS)
    shards["x"].sizes.clear()
    check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
    assert shards["x"].sizes[PROJECTION_ROUTE]


async def test_a_busy_owner_that_answers_probes_is_not_replaced(shards):
    STRIPE.build_verifier()  # Loads the kernels, which blocks the event loop.
    shards["y"].segments.is_running.clear()
    shards["y"].silence.timeout_s = 0.5
    verifier = asyncio.create_task(shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
    await wait_until_async(lambda: shards["y"].sizes["/ping"] > 20 * PING_REPLY_BYTES)
    shards["y"].segments.is_running.set()
    check_verifier(await verifier)
    assert {spec.shard for spec in shards["x"].segments.projected_specs} == {"x"}


async def test_an_owner_on_a_slow_link_is_replaced_although_it_answers_probes(shards, monkeypatch):
    monkeypatch.setattr(verifiers, "REQUEST_IDLE_TIMEOUT_S", 3600.0)
    builder, shards["x"].silence.timeout_s = shards["x"].builder, 0.5
    builder.shard_urls["slow/0"], builder.slow_peers = builder.shard_urls["y"], {"slow"}
    STRIPE.build_verifier()  # Loads the kernels, which blocks the event loop.
    shards["y"].segments.is_running.clear()
    async with asyncio.timeout(60):
        check_verifier(await builder.build_verifier(place_segments(A, ["slow/0"]), place_segments(B, "x")))


async def test_a_silent_owner_is_replaced(shards):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        shards["x"].builder.shard_urls["y"] = URL(f"http://127.0.0.1:{listener.getsockname()[1]}")
        shards["x"].silence.timeout_s = 0.2
        check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))


async def test_concurrent_requests_for_a_projection_read_the_plaintext_once():
    async def read_region(*_):
        await asyncio.sleep(0)
        return LEFT

    chunks = Mock(read_region=AsyncMock(side_effect=read_region))
    operand = Mock(chunks=[Mock(item_size=2)], sharing_set=Mock(chunks=()))
    segment, store = Segment(place_segments(A, "x")[0], operand, A), SegmentStore(chunks, Mock(), 1 << 30)
    await asyncio.gather(*(store.project_segment(segment) for _ in range(5)))
    assert chunks.read_region.await_count == 1


@pytest.mark.parametrize("lost_names", ["y", "z", "yz"])
async def test_other_shards_replace_a_lost_owner(shards, lost_names):
    for name in lost_names:
        await shards[name].server.close()
    check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
