"""The life of one result block: open its stripes, decode and check them, and store the sum."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.concurrency import map_concurrently, run_computation
from privmm.chunks.replication import ChunkReplicator
from privmm.coding.decoding import decode_stripe
from privmm.coding.masks import draw_keys
from privmm.coding.sharing import Sharing
from privmm.coding.verification import (
    FULL_REPETITION_COUNT,
    CheckedSide,
    CheckSecret,
    Projection,
    Projector,
    StripeVerifier,
)
from privmm.coordinator.shard.control import Assignment
from privmm.coordinator.shard.distributor import Demand
from privmm.coordinator.shard.fleet import Fleet
from privmm.coordinator.shard.memory import MemoryBudget
from privmm.coordinator.shard.segments import (
    Segment,
    SegmentStore,
    get_share_spec,
    get_sharing,
    retry_while_unavailable,
    split_sharing,
)
from privmm.coordinator.shard.stripe import OpenStripe
from privmm.errors import PrivmmError
from privmm.metadata.records import Chunk, Counters
from privmm.planning.planner import get_source_row_bytes, get_stripe_memory
from privmm.scheduling.specs import StripeSpec

_MAX_OPEN_STRIPES = 48
_MAX_OPEN_EXPRESS_STRIPES = 16


class EndToEndCheckError(PrivmmError):
    """A decoded stripe is not the product of its inputs."""

    def __init__(self, rejected_piece_count: int) -> None:
        super().__init__("a decoded stripe failed the end-to-end check")
        self.rejected_piece_count = rejected_piece_count


async def _sum_parts(
    run_part: Callable[[int], Awaitable[NDArray[np.int64]]], part_count: int, open_part_count: int
) -> NDArray[np.int64]:
    """Return the sum of the inner parts' products, with `open_part_count` of them in flight."""
    total: NDArray[np.int64] | None = None

    async def add_part(part_index: int) -> None:
        nonlocal total
        product = await run_part(part_index)
        total = product if total is None else np.add(total, product, out=total)

    await map_concurrently(add_part, range(part_count), open_part_count)
    assert total is not None
    return total


class BlockRunner:
    def __init__(
        self, fleet: Fleet, segments: SegmentStore, chunks: ChunkReplicator, memory_bytes: int
    ) -> None:
        self._fleet = fleet
        self._segments = segments
        self._chunks = chunks
        self._budgets = {False: MemoryBudget(memory_bytes * 3 // 7), True: MemoryBudget(memory_bytes // 16)}
        self._stripe_ids = itertools.count()
        self.stripe_assignments: dict[int, Assignment] = {}
        """By the ID of each open stripe."""

    async def run_block(
        self, get_assignment: Callable[[], Assignment], index: int, counters: Counters
    ) -> list[Chunk]:
        """Return the durable chunks of a verified result block."""
        assignment = get_assignment()
        plan, layout = assignment.plan, assignment.plan.layout
        stripe_index, group_index = divmod(index, layout.b.range_count)
        a, b = get_sharing(assignment.a, stripe_index, 0), get_sharing(assignment.b, group_index, 0)
        item_size, stores_masks = assignment.a.chunks[0].item_size, bool(assignment.a.sharing_set.chunks)
        source_row_bytes = get_source_row_bytes(layout.code, a.inner_range[1], item_size, stores_masks)
        budget = self._budgets[plan.is_express]
        min_bytes = budget.capacity_bytes // (
            _MAX_OPEN_EXPRESS_STRIPES if plan.is_express else _MAX_OPEN_STRIPES
        )
        stripe_bytes = max(get_stripe_memory(layout.code, a.width, b.width, source_row_bytes), min_bytes)
        open_part_count = min(layout.a.part_count, max(1, budget.capacity_bytes // 2 // stripe_bytes))
        held_bytes = open_part_count * stripe_bytes
        await budget.acquire(held_bytes, (plan.priority, index))
        try:
            product = await _sum_parts(
                lambda part_index: self._run_stripe(get_assignment, index, part_index, counters),
                layout.a.part_count,
                open_part_count,
            )
            freed_bytes = max(0, held_bytes - 2 * product.nbytes)
            budget.release(freed_bytes)
            held_bytes -= freed_bytes
            rows, columns = layout.get_block_region(index)
            values = product.T if layout.a.transposed else product
            return await retry_while_unavailable(
                lambda: self._chunks.write_matrix(
                    assignment.run_id, values, rows[0], columns[0], assignment.item_size
                )
            )
        finally:
            budget.release(held_bytes)

    async def _run_stripe(
        self, get_assignment: Callable[[], Assignment], block_index: int, part_index: int, counters: Counters
    ) -> NDArray[np.int64]:
        assignment = get_assignment()
        plan, code = assignment.plan, assignment.plan.layout.code
        stripe_index, group_index = divmod(block_index, plan.layout.b.range_count)
        a, b = (
            get_sharing(assignment.a, stripe_index, part_index),
            get_sharing(assignment.b, group_index, part_index),
        )
        a_segment = Segment(assignment.a, a, range(a.tile_count))
        priority = (plan.priority, part_index * plan.layout.block_count + block_index)
        spec = StripeSpec(
            next(self._stripe_ids),
            priority,
            plan.is_express,
            get_share_spec(a),
            get_share_spec(b),
            plan.prefetch_a,
            plan.prefetch_b,
        )
        holder_count = len(self._fleet.sessions) if plan.prefetch_a else code.recovery_threshold
        stripe = OpenStripe(assignment.job_id, a, b, counters)
        self.stripe_assignments[spec.id] = assignment
        try:
            with (
                self._fleet.offer_segment(
                    a_segment, Demand(priority, plan.is_express, holder_count, counters)
                ),
                self._fleet.open_stripe(spec, stripe),
            ):
                await stripe.has_piece.wait()  # By now, encoding has done most of the projection.
                b_segments = split_sharing(assignment.b, b, get_assignment().segment_owners)
                projections = await asyncio.gather(
                    self._segments.project_segment(a_segment), self._segments.gather_projection(b_segments)
                )
                sides = [
                    CheckedSide(s, CheckSecret.from_sharing(s), p)
                    for s, p in zip((a, b), projections, strict=True)
                ]
                verifier = await run_computation(projections[0].coefficients.nbytes, StripeVerifier, *sides)
                stripe.set_verifier(verifier)
                await stripe.is_complete.wait()
        finally:
            del self.stripe_assignments[spec.id]

        def decode_product() -> NDArray[np.int64] | None:
            product = decode_stripe(a, b, stripe.get_points(), stripe.pieces)
            return product if verifier.check_product(product) else None

        product = await run_computation(stripe.pieces.nbytes, decode_product)
        if product is None:
            sides_segments = [a_segment], [segment for _, segment in b_segments]
            raise EndToEndCheckError(await self._exclude_forgers(stripe, *sides_segments))
        return product

    async def _exclude_forgers(self, stripe: OpenStripe, *sides: list[Segment]) -> int:
        """Check every piece again, at full strength and with new vectors. Return how many fail."""
        verifier = StripeVerifier(*[await self._project_with_new_secret(segments) for segments in sides])
        forgers = [
            sender for index, sender in stripe.senders.items() if not stripe.check_piece(verifier, index)
        ]
        for sender in forgers:
            self._fleet.exclude_worker(sender.name, stripe.job_id, "fails the full-strength Freivalds' test")
        return len(forgers)

    async def _project_with_new_secret(self, segments: list[Segment]) -> CheckedSide:
        sharing: Sharing = segments[0].sharing
        secret = CheckSecret(draw_keys(1), FULL_REPETITION_COUNT)
        parts = [
            await self._segments.project_segment(s, Projector(sharing, s.tiles, secret)) for s in segments
        ]
        return CheckedSide(sharing, secret, Projection.concatenate(parts))
