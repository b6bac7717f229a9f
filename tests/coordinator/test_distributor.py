"""The distributor's passes over a segment, its buffering for laggards, and the send window."""

import asyncio
import contextlib
import time
from collections import Counter
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing, Source
from privmm.coordinator.shard import send_window
from privmm.coordinator.shard.distributor import Distributor
from privmm.coordinator.shard.segments import Segment, SegmentStore
from privmm.coordinator.shard.send_window import SendWindow
from privmm.protocol.commands import SendSegment
from privmm.protocol.counters import Counters
from privmm.protocol.specs import SegmentSpec
from tests.waiting import wait_until_async

SHARING = Sharing("set", Partition(Code(2, 1, 1, 2, 2, 2), "a", False, (0, 8), (0, 128), 128), 0, bytes(32))
SOURCE = Source(0, np.random.default_rng(0).integers(-100, 100, (8, 128), np.int16))
TILES = list(range(SHARING.tile_count))
LINK_BYTES_PER_SECOND = 1e8
TILE_BYTES = 1 << 19


class Session:
    """A worker's connection. While it is not writable, its tiles stay in its write buffer."""

    def __init__(self, point, is_writable=True, buffered_bytes=0):
        self.key, self.holder_id, self.identity = str(point), bytes([point]), SimpleNamespace(point=point)
        self.is_active, self.is_writable, self.buffered_bytes = True, is_writable, buffered_bytes
        self.transport = SimpleNamespace(get_write_buffer_size=lambda: self.buffered_bytes)
        self.tiles = []

    def get_bytes_in_transit(self):
        return self.buffered_bytes

    def get_min_round_trip_s(self):
        return 0.0

    def send_payload(self, message, payload):
        coefficients = SHARING.build_coefficients(SOURCE, message.tile_index)
        assert bytes(payload) == SHARING.encode_tile(coefficients, [self.identity.point]).tobytes()
        self.tiles.append(message.tile_index)
        self.buffered_bytes += 0 if self.is_writable else payload.nbytes


async def start_transfer(sessions, memory_bytes=1 << 30, refused_sessions=()):
    """Return the distributor and the builds of each tile, once the writable sessions have the segment."""
    spec, builds = SegmentSpec("shard", SHARING.id, 0, len(TILES)), Counter()
    operand = Mock(holder_ids={item.holder_id for item in sessions if item not in refused_sessions})

    async def get_segment(_):
        return Segment(spec, operand, SHARING)

    async def add_holders(*_):
        pass

    segments = SimpleNamespace(
        get_segment=get_segment,
        open_source=lambda *_: contextlib.nullcontext(SOURCE),
        get_projector=lambda _: Mock(add_tile=lambda index, _: builds.update([index])),
        get_source_budget=lambda _: Mock(has_waiters=False),
    )
    table = SimpleNamespace(active={session.key: session for session in sessions})
    distributor = Distributor(
        table, Mock(add_holders=add_holders), segments, memory_bytes, Counters(), Mock(), Mock()
    )
    distributor.send_segment(SendSegment(Mock(), spec, list(table.active), 1, LINK_BYTES_PER_SECOND, 5e8))
    await wait_until_async(lambda: all(item.tiles == TILES for item in sessions if item.is_writable))
    return distributor, builds


async def test_a_laggard_gets_its_tiles_from_the_same_pass():
    laggard = Session(9, is_writable=False)
    _, builds = await start_transfer([Session(1), Session(2), laggard])
    assert len(TILES) > 1 and laggard.tiles == TILES and builds == Counter(TILES)


@pytest.mark.parametrize(
    ("laggard_count", "buffered_bytes", "memory_bytes"),
    [(1, int(LINK_BYTES_PER_SECOND), 1 << 40), (1, 0, 1000), (20, 0, 1 << 30)],
    ids=["a second of data is buffered", "the shard lacks memory", "a second pass is cheaper"],
)
async def test_unbuffered_laggards_share_a_second_pass(laggard_count, buffered_bytes, memory_bytes):
    laggards = [Session(9 + index, False, buffered_bytes) for index in range(laggard_count)]
    distributor, builds = await start_transfer([Session(1), *laggards], memory_bytes)
    assert not any(laggard.tiles for laggard in laggards)
    for laggard in laggards:
        laggard.is_writable = True
    distributor.wake_transfers()
    await wait_until_async(lambda: all(laggard.tiles == TILES for laggard in laggards))
    assert builds == Counter(2 * TILES)


@pytest.mark.parametrize(("frozen_count", "wait_count"), [(1, 1), (4, len(TILES))])
async def test_only_one_tile_waits_for_a_frozen_tenth_of_the_fleet(monkeypatch, frozen_count, wait_count):
    """If more lack room, their links are the limit, and each wait may save a second pass."""
    clock, waited_tiles = SimpleNamespace(now=0.0), []
    healthy = [Session(1 + index) for index in range(5)]
    frozen = [Session(9 + index, False, int(LINK_BYTES_PER_SECOND)) for index in range(frozen_count)]

    async def pass_deadline(_):
        clock.now += 1000
        waited_tiles.append(len(healthy[0].tiles))

    module = "privmm.coordinator.shard.distributor"
    monkeypatch.setattr(f"{module}.time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(f"{module}.asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": pass_deadline}))
    distributor, _ = await start_transfer(healthy + frozen)
    assert [index for index in waited_tiles if index in TILES] == TILES[:wait_count]
    for session in frozen:
        session.is_writable = True
    distributor.wake_transfers()
    await wait_until_async(lambda: all(session.tiles == TILES for session in frozen))


async def test_a_laggard_beyond_the_holder_limit_gets_no_tile():
    laggard = Session(9, is_writable=False)
    await start_transfer([Session(1), laggard], refused_sessions=[laggard])
    assert laggard.tiles == []


async def test_the_deletion_of_a_set_ends_its_transfers_to_a_worker_that_reads_nothing():
    laggard = Session(9, False, int(LINK_BYTES_PER_SECOND))
    distributor, _ = await start_transfer([Session(1), laggard])
    distributor.forget_sets(["other"])
    assert laggard in next(iter(distributor._transfers.values())).awaited_tiles
    distributor.forget_sets([SHARING.set_id])
    await wait_until_async(lambda: not distributor._transfers)


async def test_small_sources_are_bounded_and_a_resumed_one_waits_for_a_new_one(monkeypatch):
    store, segment, opened = SegmentStore(Mock(), Mock(), 64 << 20), Mock(source_bytes=1 << 20), []
    monkeypatch.setattr(store, "_read_source", AsyncMock())

    async def hold_source(is_resumed):
        async with store.open_source(segment, 0, is_resumed):
            opened.append(is_resumed)
            await asyncio.Event().wait()

    tasks = [asyncio.create_task(hold_source(index < 100)) for index in range(101)]
    await wait_until_async(lambda: store.get_source_budget(segment).has_waiters)
    tasks[0].cancel()
    await wait_until_async(lambda: False in opened)
    assert opened == [True] * 32 + [False]
    for task in tasks:
        task.cancel()


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=time.monotonic())
    monkeypatch.setattr(send_window, "time", SimpleNamespace(monotonic=lambda: clock.now))
    return clock


async def fill_window(window):
    """Send a tile to new sessions until the window blocks. Return them, and the task that waits."""
    sessions = []
    while True:
        waiter = asyncio.create_task(window.wait_for_room())
        await asyncio.sleep(0)
        if not waiter.done():
            return sessions, waiter
        assert len(sessions) * TILE_BYTES < 64 << 20, "the window has no limit"
        sessions.append(Session(1, buffered_bytes=TILE_BYTES))
        window.add_transfer(sessions[-1], TILE_BYTES)


async def test_the_window_opens_when_tiles_are_acknowledged(clock):
    sessions, waiter = await fill_window(SendWindow())
    for session in sessions[::2]:
        session.buffered_bytes = 0
    await asyncio.wait_for(waiter, 30)


async def test_silent_workers_do_not_hold_the_window(clock):
    _, waiter = await fill_window(SendWindow())
    clock.now += 1
    await asyncio.wait_for(waiter, 30)


def create_window(worker_count):
    """Return a window of 1 MiB, and the sessions of its fleet."""
    window = SendWindow()
    window.set_rates(1e6, 1e9, [SimpleNamespace(get_min_round_trip_s=lambda: 0.0)] * worker_count)
    return window, [Session(1 + index) for index in range(worker_count)]


async def send_until_blocked(window, recipients, frozen, tile_bytes=300_000):
    """Return the number of tiles sent. The sessions in `frozen` acknowledge none, and the others all."""
    for index, session in enumerate(recipients):
        waiter = asyncio.create_task(window.wait_for_room())
        await asyncio.sleep(0)
        if waiter.cancel():
            return index
        session.buffered_bytes += tile_bytes * (session in frozen)
        window.add_transfer(session, tile_bytes)
    return len(recipients)


async def test_unacknowledged_tiles_of_a_frozen_tenth_delay_no_other_tile(clock):
    window, sessions = create_window(20)
    assert await send_until_blocked(window, sessions[:11] * 10, sessions[:2]) == 110


async def test_adjacent_workers_that_timed_out_do_not_hold_the_window_again(clock):
    window, sessions = create_window(40)
    assert await send_until_blocked(window, sessions, sessions[:4]) == 4
    clock.now += 1
    assert await send_until_blocked(window, sessions * 3, sessions[:4]) == 120


async def test_at_most_a_tenth_of_the_fleet_is_exempt_from_the_window(clock):
    window, sessions = create_window(40)
    for index in range(0, 40, 4):
        assert await send_until_blocked(window, sessions[index : index + 4], sessions) == 4
        clock.now += 0.2
    assert await send_until_blocked(window, sessions[::-1], sessions) == 4 + 4


async def test_an_exemption_from_the_window_expires(clock):
    window, sessions = create_window(40)
    await send_until_blocked(window, sessions, sessions)
    clock.now += 1
    await window.wait_for_room()
    clock.now += 10
    assert await send_until_blocked(window, sessions, sessions) == 4


async def count_tiles_in_transit(shard_bytes_per_second, link_bytes_per_second, round_trips_s):
    window = SendWindow()
    workers = [SimpleNamespace(get_min_round_trip_s=lambda value=value: value) for value in round_trips_s]
    window.set_rates(shard_bytes_per_second, link_bytes_per_second, workers)
    sessions, waiter = await fill_window(window)
    waiter.cancel()
    return len(sessions)


async def test_the_window_fills_the_link_of_the_shard_and_no_more(clock):
    assert await count_tiles_in_transit(1e8, 1e9, [0.001] * 10) <= 3
    assert await count_tiles_in_transit(1e8, 1e9, [0.001] * 9 + [10.0]) <= 3, "one worker enlarges the window"
    assert await count_tiles_in_transit(1e8, 1e7, [0.001] * 10) >= 1e8 / 1e7
    assert await count_tiles_in_transit(1e8, 1e9, [0.08] * 10) >= 1e8 * 0.08 / TILE_BYTES
