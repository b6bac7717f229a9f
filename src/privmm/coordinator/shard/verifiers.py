"""Builds a cell's verifier from projections that lie on many shards.

The projections of side a stay on the shards that encoded them, because each cell of a job has another one.
The owner of a segment of side a gathers the same inner range of side b, which many cells share, and returns
their product: a few kilobytes. If an owner falls silent, the asking shard computes the answer itself.
"""

import asyncio
import contextlib
import logging
from collections.abc import Collection

import aiohttp
import msgspec
import numpy as np
from aiohttp import web
from yarl import URL

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.routing import REQUEST_IDLE_TIMEOUT_S
from privmm.coding.masks import draw_keys
from privmm.coding.verification import (
    FULL_REPETITION_COUNT,
    REPETITION_COUNT,
    CheckedSide,
    CheckSecret,
    ExpectedValues,
    Projection,
    StripeVerifier,
    compute_expected_values,
    get_projection_size,
)
from privmm.coordinator.shard.memory import TaskCache
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.silence import SilenceLimit
from privmm.field.integer_check import CHECK_DTYPE, CHECK_WIDTH
from privmm.planning.memory import PROJECTION_MEMORY_FRACTION
from privmm.protocol.specs import SegmentSpec

PROJECTION_ROUTE = "/internal/projections"
EXPECTED_VALUES_ROUTE = "/internal/expected-values"
_PEER_TIMEOUT_FACTOR = 1.5
"""Times the silence limit, so that a frozen owner's segments have moved by then."""
_PROBES_PER_TIMEOUT = 4
_PEER_REQUEST_COUNT = 6
_TOTAL_BYTES = 16
_logger = logging.getLogger(__name__)


class VerifierBuilder:
    def __init__(
        self,
        segments: SegmentStore,
        session: aiohttp.ClientSession,
        shard_name: str,
        memory_bytes: int,
        silence: SilenceLimit,
    ) -> None:
        self._segments, self._session = segments, session
        self._shard_name, self._silence = shard_name, silence
        self._projection_bytes = int(PROJECTION_MEMORY_FRACTION * memory_bytes)
        self._gathered_projections = TaskCache[Projection](self._projection_bytes)
        self.shard_urls: dict[str, URL] = {}
        self.slow_peers: Collection[str] = ()

    def forget_sets(self, set_ids: Collection[str]) -> None:
        self._gathered_projections.discard_sets(set(set_ids))

    async def build_verifier(self, a_specs: list[SegmentSpec], b_specs: list[SegmentSpec]) -> StripeVerifier:
        a_segments = [await self._segments.get_segment(spec) for spec in a_specs]
        sharings = a_segments[0].sharing, (await self._segments.get_segment(b_specs[0])).sharing
        a, b = (CheckedSide(sharing, CheckSecret.from_sharing(sharing)) for sharing in sharings)
        terms = await map_concurrently(
            lambda segment: self._fetch_expected_values(segment, b_specs), a_segments, _PEER_REQUEST_COUNT
        )
        return StripeVerifier(a, b, terms)

    async def build_full_verifier(
        self, a_segments: list[Segment], b_segments: list[Segment]
    ) -> StripeVerifier:
        """Return a verifier at full strength, with vectors that no worker can have probed."""

        async def project_side(segments: list[Segment]) -> tuple[CheckedSide, Projection]:
            secret = CheckSecret(draw_keys(1), FULL_REPETITION_COUNT)
            parts = [await self._segments.project_segment(segment, secret) for segment in segments]
            return CheckedSide(segments[0].sharing, secret), Projection.concatenate(parts)

        (a, a_projection), (b, b_projection) = await project_side(a_segments), await project_side(b_segments)
        return StripeVerifier(a, b, [compute_expected_values(a.sharing.code, a_projection, b_projection)])

    async def send_expected_values(self, request: web.Request) -> web.Response:
        a_spec, *b_specs = msgspec.json.decode(await request.read(), type=list[SegmentSpec])
        values = await self._compute_expected_values(await self._segments.get_segment(a_spec), b_specs)
        return web.Response(body=values.total.to_bytes(_TOTAL_BYTES) + values.polynomial.tobytes())

    async def send_projection(self, request: web.Request) -> web.Response:
        [spec] = msgspec.json.decode(await request.read(), type=list[SegmentSpec])
        projection = await self._segments.project_segment(await self._segments.get_segment(spec))
        return web.Response(body=b"".join(np.ascontiguousarray(array).data for array in projection))

    async def _fetch_expected_values(self, a: Segment, b_specs: list[SegmentSpec]) -> ExpectedValues:
        if (data := await self._ask_owner(EXPECTED_VALUES_ROUTE, [a.spec, *b_specs])) is None:
            return await self._compute_expected_values(a, b_specs)
        shape = (a.sharing.code.prime_count, REPETITION_COUNT, a.sharing.code.recovery_threshold)
        polynomial = np.ndarray(shape, np.int64, data, _TOTAL_BYTES)
        return ExpectedValues(polynomial, int.from_bytes(data[:_TOTAL_BYTES]))

    async def _compute_expected_values(self, a: Segment, b_specs: list[SegmentSpec]) -> ExpectedValues:
        code, (start, stop) = a.sharing.code, a.block_range
        b_segments = [await self._segments.get_segment(spec) for spec in b_specs]
        b_segments = [b for b in b_segments if b.block_range[0] < stop and start < b.block_range[1]]
        b_start = b_segments[0].block_range[0]
        b_projection = await self._gather_projection(b_segments)
        b_projection = b_projection.slice_inner(start - b_start, stop - b_start, code.inner_splits)
        a_projection = await self._segments.project_segment(a)
        return await run_computation(
            a_projection.coefficients.nbytes, compute_expected_values, code, a_projection, b_projection
        )

    async def _gather_projection(self, segments: list[Segment]) -> Projection:
        """Return the projection of consecutive segments of one sharing."""
        if len(segments) == 1 and segments[0].spec.shard == self._shard_name:
            return await self._segments.project_segment(segments[0])

        async def fetch_parts() -> Projection:
            return Projection.concatenate(
                await map_concurrently(self._fetch_projection, segments, _PEER_REQUEST_COUNT)
            )

        sharing, tiles = segments[0].sharing, range(segments[0].tiles.start, segments[-1].tiles.stop)
        self._gathered_projections.capacity_bytes = (
            self._projection_bytes - self._segments.get_projection_bytes()
        )
        return await self._gathered_projections.get_or_compute(
            (sharing.set_id, (sharing.index, tiles)), get_projection_size(sharing, tiles), fetch_parts
        )

    async def _fetch_projection(self, segment: Segment) -> Projection:
        if (data := await self._ask_owner(PROJECTION_ROUTE, [segment.spec])) is None:
            return await self._segments.project_segment(segment)
        sharing, (start, stop) = segment.sharing, segment.block_range
        shape = (sharing.code.prime_count, sharing.coefficient_count, REPETITION_COUNT, stop - start)
        coefficients = np.ndarray(shape, np.int16, data)
        plaintext = np.frombuffer(data, CHECK_DTYPE, offset=coefficients.nbytes).reshape(-1, CHECK_WIDTH)
        return Projection(coefficients, plaintext)

    async def _ask_owner(self, route: str, specs: list[SegmentSpec]) -> bytes | None:
        """Return the reply of the owner of specs[0], or None if that is this shard or it does not answer."""
        owner = specs[0].shard
        if owner == self._shard_name or owner not in self.shard_urls:
            return None
        url, timeout = self.shard_urls[owner], asyncio.timeout(_PEER_TIMEOUT_FACTOR * self._silence.timeout_s)
        prober = asyncio.create_task(self._extend_timeout(timeout, url, owner.rpartition("/")[0]))
        try:
            async with (
                timeout,
                self._session.post(url.with_path(route), data=msgspec.json.encode(specs)) as response,
            ):
                response.raise_for_status()
                return await response.read()
        except (aiohttp.ClientError, OSError) as error:
            _logger.info("projection_recomputed", extra={"owner": owner, "error": type(error).__name__})
            return None
        finally:
            prober.cancel()

    async def _extend_timeout(self, timeout: asyncio.Timeout, url: URL, coordinator: str) -> None:
        """An owner that answers probes is only busy, and a recomputation would add to the load."""
        loop = asyncio.get_running_loop()
        deadline = loop.time() + REQUEST_IDLE_TIMEOUT_S
        while loop.time() < deadline and coordinator not in self.slow_peers:
            timeout_s = _PEER_TIMEOUT_FACTOR * self._silence.timeout_s
            await asyncio.sleep(timeout_s / _PROBES_PER_TIMEOUT)
            with contextlib.suppress(aiohttp.ClientError, OSError):
                async with self._session.get(url.with_path("/ping")):
                    if not timeout.expired():
                        timeout.reschedule(loop.time() + timeout_s)
