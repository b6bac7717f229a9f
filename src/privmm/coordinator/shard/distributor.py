"""Encodes and sends the shares that workers fetch.

Building a tile's coefficients costs as much as evaluating and sending it to about ten workers. So the
distributor cycles through a segment's tiles, and evaluates each for every worker that awaits it and
has room on its link. A slow or late worker gets the tiles that it missed in the next cycle. Small
batches draw on a WasteBudget, so the workers that trail gather into larger ones.
"""

import asyncio
import collections
import contextlib
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from privmm.chunks.concurrency import run_computation
from privmm.coding.parameters import divide_up
from privmm.coding.sharing import Source
from privmm.coordinator.shard.segments import Segment, SegmentState, SegmentStore, retry_while_unavailable
from privmm.coordinator.shard.send_window import SendWindow
from privmm.coordinator.shard.sessions import WorkerSession
from privmm.field.primes import Residues
from privmm.metadata.records import Counters
from privmm.protocol import messages
from privmm.protocol.connection import PeerError
from privmm.runtime import wait_for_event
from privmm.scheduling.specs import SegmentSpec
from privmm.scheduling.waste_budget import WasteBudget

_S_PER_COEFFICIENT = 0.5e-9
_MAX_BATCH_DELAY_S = 0.25
_MIN_REPEAT_DELAY_S = 0.25
_MAX_REPEAT_DELAY_S = 30.0
_FULL_BATCH_FRACTION = 0.85
_EFFICIENT_BATCH_FRACTION = 0.4
_FREE_LOAD_COUNT = 4
_MIN_POLL_S = 0.004
_MAX_POLL_S = 0.04
_MAX_ENCODED_BYTES = 40 << 20


def get_repeat_delay(copy_count: int, pass_s: float) -> float:
    """A worker that asks for a segment again and again gets a bounded part of the shard's time."""
    return min(max(0, copy_count - 1) * max(10 * pass_s, _MIN_REPEAT_DELAY_S), _MAX_REPEAT_DELAY_S)


@dataclass(frozen=True, eq=False)
class Demand:
    """A job's use of a segment."""

    priority: tuple[float, int]
    is_express: bool
    holder_count: int
    """How many workers are expected to fetch the segment."""
    counters: Counters


@dataclass(eq=False)
class _Offer:
    segment: Segment
    demands: list[Demand] = field(default_factory=list)
    awaited_tiles: dict[WorkerSession, int] = field(default_factory=dict)
    """Bit n is set if the worker awaits the segment's tile n."""
    delayed_until: dict[WorkerSession, float] = field(default_factory=dict)
    source: asyncio.Task[Source] | None = None
    load_counts: collections.Counter[str] = field(default_factory=collections.Counter)
    """By worker: the fetches that started `source`."""
    cursor: int = 0
    wait_until: float = 0.0
    """Until then, a batch waits for most of the holders."""

    @property
    def demand(self) -> Demand:
        return min(self.demands, key=lambda demand: demand.priority)

    @property
    def pass_s(self) -> float:
        return self.segment.coefficient_residue_count * _S_PER_COEFFICIENT

    @property
    def tile_pass_s(self) -> float:
        return self.pass_s / len(self.segment.tiles)

    def find_batch(self, now: float) -> "_Batch | None":
        """Return the next tile of the cycle with its recipients, unless more are worth a wait."""
        awaited_mask, ready = 0, []
        for session, mask in self.awaited_tiles.items():
            if session.is_writable and self.delayed_until.get(session, 0.0) <= now:
                ready.append(session)
                awaited_mask |= mask
        mask = awaited_mask >> self.cursor << self.cursor or awaited_mask
        bit = mask & -mask
        sessions = [session for session in ready if self.awaited_tiles[session] & bit]
        fraction = len(sessions) / max(1, self.demand.holder_count)
        if not sessions or (fraction < _FULL_BATCH_FRACTION and now < self.wait_until):
            return None
        waste_s = self.tile_pass_s * max(0.0, 1 - fraction / _EFFICIENT_BATCH_FRACTION)
        return _Batch(self, self.segment.tiles[bit.bit_length() - 1], sessions, waste_s)


class _Batch(NamedTuple):
    offer: _Offer
    tile_index: int
    sessions: list[WorkerSession]
    waste_s: float
    """The part of the tile's fixed cost that too few workers share."""


class Distributor:
    def __init__(self, segments: SegmentStore, totals: Counters) -> None:
        self._segments = segments
        self._totals = totals
        self._offers: dict[SegmentSpec, _Offer] = {}
        self._awaited: set[_Offer] = set()
        self._wakeups = {False: asyncio.Event(), True: asyncio.Event()}
        self._waste = WasteBudget()
        self._window = SendWindow()
        self.sent_at = 0.0

    @property
    def offered_specs(self) -> list[SegmentSpec]:
        return list(self._offers)

    def list_encoding_ids(self) -> set[str]:
        """Return the sharings for which some worker waits on this shard, rather than on its own link."""
        return {
            offer.segment.sharing.id
            for offer in self._awaited
            if any(s.is_writable and s not in offer.delayed_until for s in offer.awaited_tiles)
        }

    def get_segment(self, spec: SegmentSpec) -> Segment | None:
        return self._offers[spec].segment if spec in self._offers else None

    @contextlib.contextmanager
    def serve_segment(self, segment: Segment, demand: Demand) -> Iterator[None]:
        offer = self._offers.setdefault(segment.spec, _Offer(segment))
        offer.demands.append(demand)
        try:
            yield
        finally:
            offer.demands.remove(demand)
            if not offer.demands:
                del self._offers[segment.spec]
                offer.awaited_tiles.clear()
                self._release_offer(offer)

    def request_tiles(self, session: WorkerSession, message: messages.Fetch) -> None:
        offer = self._offers.get(message.segment)
        if offer is None:
            return
        tiles, now = offer.segment.tiles, time.monotonic()
        if not all(tile in tiles for tile in set(message.tiles)):
            raise PeerError(f"a fetched tile is outside {tiles}")
        if not message.tiles:
            self._drop_session(offer, session)
            return
        offer.awaited_tiles[session] = sum(1 << tile - tiles.start for tile in set(message.tiles))
        copy_count = self._segments.get_state(offer.segment).sent_tile_counts[session.identity.name] // len(
            tiles
        )
        if delay_s := get_repeat_delay(copy_count, offer.pass_s):
            offer.delayed_until[session] = now + delay_s
        if offer not in self._awaited:
            self._awaited.add(offer)
            offer.load_counts[session.identity.name] += 1
            if offer.load_counts[session.identity.name] > _FREE_LOAD_COUNT:
                session.add_cost(offer.tile_pass_s)  # A cancelled fetch sends no tile, so it has no delay.
            offer.wait_until = now + min(offer.pass_s, _MAX_BATCH_DELAY_S)
            offer.source = asyncio.create_task(
                retry_while_unavailable(lambda: self._segments.load_source(offer.segment))
            )
            offer.source.add_done_callback(lambda _: self._wake_senders())

    def remove_session(self, session: WorkerSession) -> None:
        for offer in list(self._awaited):
            self._drop_session(offer, session)

    async def run(self) -> None:
        """Two senders overlap encoding with sending. A third keeps express jobs from waiting for them."""
        await asyncio.gather(self._run_sender(False), self._run_sender(False), self._run_sender(True))

    def _wake_senders(self) -> None:
        for wakeup in self._wakeups.values():
            wakeup.set()

    def _drop_session(self, offer: _Offer, session: WorkerSession) -> None:
        offer.awaited_tiles.pop(session, None)
        offer.delayed_until.pop(session, None)
        self._release_offer(offer)

    def _release_offer(self, offer: _Offer) -> None:
        if not offer.awaited_tiles and offer.source:
            offer.source.cancel()
            offer.source = None
            self._awaited.discard(offer)

    async def _run_sender(self, is_express: bool) -> None:
        while True:
            if batch := self._choose_batch(is_express, time.monotonic()):
                assert batch.offer.source
                source = batch.offer.source.result()
                self._take_batch(batch)
                await self._send_tile(batch.offer, source, batch.tile_index, batch.sessions)
                await asyncio.sleep(0)
            else:
                # Links drain and budgets refill without an event, so a sender with offers looks again.
                passes_s = [o.tile_pass_s for o in self._awaited if o.demand.is_express == is_express]
                delay_s = min(max(3 * min(passes_s), _MIN_POLL_S), _MAX_POLL_S) if passes_s else None
                await wait_for_event(self._wakeups[is_express], delay_s)

    def _choose_batch(self, is_express: bool, now: float) -> _Batch | None:
        """Return the most urgent batch without waste, or if the budget allows, the best of the others."""
        offers = [offer for offer in self._awaited if offer.demand.is_express == is_express]
        batches = []
        for offer in sorted(offers, key=lambda offer: offer.demand.priority):
            if offer.source and offer.source.done() and (batch := offer.find_batch(now)):
                if is_express or not batch.waste_s:
                    return batch
                batches.append(batch)
        if not self._waste.has_credit(now):
            return None
        return max(batches, key=lambda b: len(b.sessions) * (now - b.offer.wait_until + 0.1), default=None)

    def _take_batch(self, batch: _Batch) -> None:
        offer, now = batch.offer, time.monotonic()
        if not offer.demand.is_express:
            self._waste.record_batch(offer.tile_pass_s, batch.waste_s, now)
        offer.cursor = batch.tile_index - offer.segment.tiles.start + 1
        offer.wait_until = now + min(3 * offer.tile_pass_s, _MAX_BATCH_DELAY_S)
        for session in batch.sessions:
            offer.awaited_tiles[session] &= ~(1 << offer.cursor - 1)
            if not offer.awaited_tiles[session]:
                self._drop_session(offer, session)

    async def _send_tile(
        self, offer: _Offer, source: Source, tile_index: int, sessions: list[WorkerSession]
    ) -> None:
        segment, sharing, counters = offer.segment, offer.segment.sharing, offer.demand.counters
        is_express = offer.demand.is_express
        state, work = (
            self._segments.get_state(segment),
            segment.coefficient_residue_count // len(segment.tiles),
        )
        coefficients = await run_computation(work, _build_tile, segment, state, source, tile_index)
        message = messages.Tile(sharing.id, tile_index)
        # Each call reads all the coefficients from memory, so it serves as many points as fit.
        call_count = divide_up(len(sessions) * coefficients[:, 0].size * 3 // 2, _MAX_ENCODED_BYTES)
        for group in (sessions[index::call_count] for index in range(call_count)):
            points = [session.identity.point for session in group]
            tiles = await run_computation(work, sharing.encode_tile, coefficients, points)
            for session, tile in zip(group, tiles, strict=True):
                if not is_express:
                    await self._window.wait_for_room()
                    self._window.add_transfer(session, tile.nbytes)
                if session.is_active:
                    session.send_payload(message, tile.data)
                    state.sent_tile_counts[session.identity.name] += 1
                    counters.sent_bytes += tile.nbytes
                    self._totals.sent_bytes += tile.nbytes
        self.sent_at = time.monotonic()


def _build_tile(segment: Segment, state: SegmentState, source: Source, tile_index: int) -> Residues:
    coefficients = segment.sharing.build_coefficients(source, tile_index)
    state.projector.add_tile(tile_index, coefficients)
    return coefficients
