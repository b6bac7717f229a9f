"""A cell's verifier, from projections on three shards whose segments of the two sides do not align."""

import contextlib
import itertools
from collections import Counter
from unittest.mock import Mock

import aiohttp
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as HttpServer

from privmm.coding.parameters import Code
from privmm.coding.sharing import Source
from privmm.coding.verification import CheckSecret, Projector
from privmm.coordinator.shard.segments import Segment
from privmm.coordinator.shard.verifiers import EXPECTED_VALUES_ROUTE, PROJECTION_ROUTE, VerifierBuilder
from privmm.coordinator.silence import SilenceLimit
from privmm.protocol.specs import SegmentSpec
from tests.coding.pipeline import Stripe, check_pieces, create_layout

CODE = Code(3, 2, 2, 2, 2, 4)
GENERATOR = np.random.default_rng(0)
LEFT, RIGHT = (GENERATOR.integers(-32768, 32768, shape, np.int16) for shape in ((6, 1001), (1001, 16)))
STRIPE = Stripe(GENERATOR, create_layout(CODE, (0, 6), (0, 1001), (0, 16), tile_size=200), LEFT, RIGHT)
A, B = STRIPE.a.sharing, STRIPE.b.sharing
POINTS = list(range(1, CODE.recovery_threshold + 1))


def place_segments(sharing, shards):
    bounds = itertools.pairwise(sharing.tile_count * n // len(shards) for n in range(len(shards) + 1))
    return [SegmentSpec(shard, sharing.id, *tiles) for shard, tiles in zip(shards, bounds, strict=True)]


A_SPECS, B_SPECS = place_segments(A, "yzy"), place_segments(B, "xyzxx")


class MemorySegments:
    """A SegmentStore on the arrays above, which records what it projects."""

    def __init__(self):
        self.projected_specs = set()

    async def get_segment(self, spec):
        return Segment(spec, Mock(), A if spec.sharing_id == A.id else B)

    async def project_segment(self, segment):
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
        session, shards, urls = await stack.enter_async_context(aiohttp.ClientSession()), {}, {}
        for name in "xyz":
            segments, sizes = MemorySegments(), Counter()
            builder = VerifierBuilder(segments, session, name, 1 << 30, SilenceLimit())

            async def count_bytes(request, response, sizes=sizes):
                sizes[request.path] += response.content_length

            application = web.Application()
            application.router.add_post(PROJECTION_ROUTE, builder.send_projection)
            application.router.add_post(EXPECTED_VALUES_ROUTE, builder.send_expected_values)
            application.on_response_prepare.append(count_bytes)
            server = await stack.enter_async_context(HttpServer(application))
            builder.shard_urls, urls[name] = urls, server.make_url("")
            shards[name] = Mock(builder=builder, segments=segments, server=server, sizes=sizes)
        yield shards


def check_verifier(verifier):
    pieces = STRIPE.compute_pieces(POINTS)
    assert all(check_pieces(verifier, POINTS, pieces))
    assert not any(check_pieces(verifier, POINTS[1:], pieces[:-1]))
    product = LEFT.astype(np.int64) @ RIGHT
    assert verifier.check_product(product)
    assert not verifier.check_product(product + 1)


async def test_only_owners_project_and_a_second_cell_moves_no_projection(shards):
    check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
    for name, shard in shards.items():
        assert shard.segments.projected_specs == {spec for spec in A_SPECS + B_SPECS if spec.shard == name}
        shard.sizes.clear()
    check_verifier(await shards["z"].builder.build_verifier(A_SPECS, B_SPECS))
    sizes = sum((shard.sizes for shard in shards.values()), Counter())
    assert sizes.keys() == {EXPECTED_VALUES_ROUTE} and sizes.total() < 4096


@pytest.mark.parametrize("lost_names", ["y", "z", "yz"])
async def test_other_shards_replace_a_lost_owner(shards, lost_names):
    for name in lost_names:
        await shards[name].server.close()
    check_verifier(await shards["x"].builder.build_verifier(A_SPECS, B_SPECS))
