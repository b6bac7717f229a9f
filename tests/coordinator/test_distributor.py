"""The steps of a transfer on the event loop: real encoding, failures, and the memory for plaintext."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest

from privmm.coding.sharing import Source
from privmm.coordinator.shard.distributor import Distributor
from privmm.coordinator.shard.operands import SharingRetiredError
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.segments import SegmentStore
from privmm.protocol.counters import Counters
from tests.coordinator.distribution import SHARING, TILES, Session, create_gate, create_order
from tests.waiting import wait_until_async

SOURCE = Source(0, np.random.default_rng(0).integers(-100, 100, (8, 128), np.int16))


def start_transfer(sessions, read_source):
    """Return the distributor, its SegmentStore, and a mock of its callbacks."""
    operand = Mock(gate=create_gate(sessions), chunks=[Mock(item_size=2)], get_sharing=lambda _: SHARING)
    operands, callbacks = Mock(get_operand=AsyncMock(return_value=operand)), Mock()
    segments = SegmentStore(Mock(), operands, 1 << 30)
    segments._read_source = read_source
    table = SimpleNamespace(active={session.key: session for session in sessions})
    distributor = Distributor(
        table,
        PeerDirectory(),
        operands,
        segments,
        1 << 30,
        Counters(),
        callbacks.send_event,
        callbacks.report_failure,
    )
    distributor.state.send_segment(create_order(sessions))
    return distributor, segments, callbacks


async def test_each_recipient_gets_the_tiles_of_its_own_point():
    sessions = [Session(point) for point in (5, 1, 3)]
    distributor, segments, _ = start_transfer(sessions, AsyncMock(return_value=SOURCE))
    await wait_until_async(lambda: not distributor._tasks)
    for session in sessions:
        points = [session.identity.point]
        expected = [SHARING.encode_tile(SHARING.build_coefficients(SOURCE, index), points) for index in TILES]
        assert list(map(bytes, session.payloads)) == list(map(bytes, expected))
    assert segments.list_projected_segments("shard") == [create_order([]).segment]
    assert not segments._small_source_budget._used_bytes


@pytest.mark.parametrize("error", [ValueError("unexpected"), SharingRetiredError("deleted")])
async def test_a_failed_read_ends_the_transfer_and_is_reported_unless_the_set_is_retired(error):
    distributor, _, callbacks = start_transfer([Session(1)], AsyncMock(side_effect=error))
    await wait_until_async(lambda: not distributor._tasks)
    assert not distributor.state.transfers
    assert callbacks.report_failure.called == callbacks.send_event.called == isinstance(error, ValueError)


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
