"""The DistributorState's passes over a segment, its buffering, and its privacy gate."""

from collections import Counter, deque
from dataclasses import replace
from unittest.mock import Mock

import pytest

from privmm.coding.geometry import SharingGeometry
from privmm.coding.parameters import Partition
from privmm.coordinator.shard import transfer as steps
from privmm.coordinator.shard.distributor_state import DistributorState
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.protocol.commands import CancelSegment
from privmm.protocol.counters import Counters
from privmm.scheduling.events import TransferAborted
from privmm.testing.simulator.clock import Clock
from privmm.testing.simulator.distributor import EncodedTile
from tests.coordinator.distribution import (
    LINK_BYTES_PER_SECOND,
    SHARING,
    TILES,
    Session,
    create_gate,
    create_order,
    create_record,
)

LARGE_SHARING = SharingGeometry("large", Partition(SHARING.code, "a", False, (0, 512), (0, 512), 1 << 16), 0)


class Driver:
    """Completes each step at once, in the order of their starts."""

    def __init__(self, sessions, memory_bytes=1 << 30, geometry=SHARING):
        self.clock, self.gate, self._geometry = Clock(0), create_gate(sessions), geometry
        self.stored_record, self.send_event, self.end_transfer = create_record(sessions), Mock(), Mock()
        self.has_source_waiters = Mock(return_value=False)
        self.pending, self.steps, self.build_times = deque(), [], []
        table = {session.key: session for session in sessions}
        self.state = DistributorState(
            self, table, PeerDirectory(), memory_bytes, Counters(), self.clock.random
        )

    def get_time(self):
        return self.clock.now

    def get_wall_time(self):
        return self.clock.now

    def call_later(self, delay_s, callback):
        self.clock.call_at(self.clock.now + delay_s, callback)

    def start_step(self, transfer, step):
        assert transfer not in self.pending
        self.pending.append(transfer)
        self.steps.append(step)

    def run(self, stop_type=()):
        """Run for up to 10 s, until the next step is of `stop_type`."""
        deadline = self.clock.now + 10
        while self.clock.run_until(lambda: self.pending, deadline - self.clock.now):
            if isinstance(self.pending[0].phase, stop_type):
                return
            transfer = self.pending.popleft()
            self.state.finish_step(transfer, self._run_step(transfer.phase))

    def count_builds(self):
        return Counter(step.tile_index for step in self.steps if isinstance(step, steps.BuildTile))

    def resume_sessions(self, sessions):
        for session in sessions:
            session.is_writable = True
        for session in sessions:
            self.state.resume_session(session)
        self.run()

    def _run_step(self, step):
        match step:
            case steps.LoadSegment():
                return self._geometry, self.gate
            case steps.RecordHolders():
                self.gate.update_holders(self.stored_record)
            case steps.BuildTile():
                self.build_times.append(self.clock.now)
            case steps.EncodeTile(points):
                return [EncodedTile(point, self._geometry.packed_tile_size_bytes) for point in points]
        return None


def run_transfer(sessions, memory_bytes=1 << 30):
    driver = Driver(sessions, memory_bytes)
    driver.state.send_segment(create_order(sessions))
    driver.run()
    assert all(session.tiles == TILES for session in sessions if session.is_writable)
    return driver


def create_frozen_session(point):
    return Session(point, False, int(LINK_BYTES_PER_SECOND))


def test_a_backpressured_session_gets_its_tiles_from_the_same_pass():
    backpressured = Session(9, is_writable=False)
    driver = run_transfer([Session(1), Session(2), backpressured])
    assert len(TILES) > 1 and backpressured.tiles == TILES and driver.count_builds() == Counter(TILES)


@pytest.mark.parametrize(
    ("session_count", "buffered_bytes", "memory_bytes"),
    [(1, int(LINK_BYTES_PER_SECOND), 1 << 40), (1, 0, 1000), (20, 0, 1 << 30)],
    ids=["a second of data is buffered", "the shard lacks memory", "a second pass is cheaper"],
)
def test_unbuffered_sessions_share_a_second_pass(session_count, buffered_bytes, memory_bytes):
    backpressured = [Session(9 + index, False, buffered_bytes) for index in range(session_count)]
    driver = run_transfer([Session(1), *backpressured], memory_bytes)
    assert not any(session.tiles for session in backpressured)
    driver.resume_sessions(backpressured)
    assert all(session.tiles == TILES for session in backpressured)
    assert driver.count_builds() == Counter(2 * TILES) and not driver.state.transfers


@pytest.mark.parametrize(("frozen_count", "wait_count"), [(1, 1), (4, len(TILES))])
def test_only_one_tile_waits_for_a_frozen_tenth_of_the_fleet(frozen_count, wait_count):
    """If more are backpressured, their links are the limit, and each wait may save a second pass."""
    frozen = [create_frozen_session(9 + index) for index in range(frozen_count)]
    driver = run_transfer([Session(1 + index) for index in range(5)] + frozen)
    assert len(set(driver.build_times) - {Clock(0).now}) == wait_count
    driver.resume_sessions(frozen)
    assert all(session.tiles == TILES for session in frozen)


def test_an_idle_transfer_frees_its_plaintext_for_another_and_then_resumes():
    frozen = create_frozen_session(9)
    driver = run_transfer([Session(1), frozen])
    driver.has_source_waiters.return_value = True
    driver.run()
    assert isinstance(driver.steps[-1], steps.CloseSource)
    driver.resume_sessions([frozen])
    assert frozen.tiles == TILES
    assert [step.is_resumed for step in driver.steps if isinstance(step, steps.OpenSource)] == [False, True]


def test_the_deletion_of_a_set_ends_its_transfers_to_a_worker_that_reads_nothing():
    driver = run_transfer([Session(1), create_frozen_session(9)])
    driver.state.forget_sets(["other"])
    assert driver.state.transfers
    driver.state.forget_sets([SHARING.set_id])
    assert not driver.state.transfers and driver.end_transfer.call_count == 1


def test_failed_and_cancelled_transfers_pass_their_encoder_to_the_most_urgent_one():
    sessions = [Session(1)]
    driver = Driver(sessions, geometry=LARGE_SHARING)
    orders = [
        create_order(sessions, replace(LARGE_SHARING, set_id=str(index)), size_class)
        for index, size_class in enumerate((3, 3, 3, 1, 2))
    ]
    for order in orders:
        driver.state.send_segment(order)
    driver.run(steps.BuildTile)
    driver.state.cancel_segment(CancelSegment(orders[3].segment, ["1"]))
    driver.state.fail_step(driver.pending.popleft(), is_set_retired=False)
    assert [transfer.command for transfer in driver.pending] == [orders[1], orders[4]]
    driver.run()
    assert len(sessions[0].tiles) == 3 * LARGE_SHARING.tile_count and not driver.state.transfers


@pytest.mark.parametrize("is_writable", [True, False])
def test_a_new_holder_is_recorded_first_and_one_beyond_the_limit_gets_no_tile(is_writable):
    sessions = first, accepted, refused = Session(1), Session(2), Session(3, is_writable)
    driver = Driver(sessions)
    driver.gate, driver.stored_record = create_gate([first]), create_record([first, accepted])
    driver.state.send_segment(create_order(sessions))
    driver.run(steps.RecordHolders)
    assert not accepted.tiles
    driver.run()
    assert (first.tiles, accepted.tiles, refused.tiles) == (TILES, TILES, [])
    driver.send_event.assert_called_once_with(TransferAborted(SHARING.id, [refused.key], True))


@pytest.mark.parametrize("cause", ["exclusion", "expiry", "deletion"])
def test_a_tile_that_is_already_encoded_is_not_sent_after(cause):
    session = Session(1)
    driver = Driver([session])
    driver.gate = create_gate([session], expires_at=100)
    driver.state.send_segment(create_order([session]))
    driver.run(steps.EncodeTile)
    if cause == "exclusion":
        session.is_active = False
        driver.state.remove_session(session)
    elif cause == "expiry":
        driver.clock.now = 100
    else:
        driver.gate.retire()
    driver.run()
    assert not session.tiles and not driver.state.transfers
