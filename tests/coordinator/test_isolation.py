"""The scheduler's view of a coordinator that its peers reach, but the workers do not."""

import time
from unittest.mock import Mock

import pytest

from privmm.coordinator import messages
from privmm.coordinator.scheduler.shards import ShardLinks
from privmm.coordinator.silence import MIN_MISSED_HEARTBEAT_COUNT, SilenceLimit
from privmm.protocol.specs import WorkerStatus
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler

EPOCH = 7
SILENCE_S = 100.0


class Fleet:
    """Five workers, and one shard on each of the coordinators a, b and c."""

    def __init__(self, worker_count=5):
        self.scheduler, self.table = Scheduler(Mock()), Mock(received_at=0.0, lossy_keys=set())
        self.table.count_queueing_intervals.return_value = 0
        self.table.probe_keys.return_value = []
        self.links = ShardLinks(
            EPOCH,
            self.scheduler,
            Mock(table=self.table),
            lambda event: self.scheduler.handle_event(event, 0.0),
            Mock(),
        )
        for name in "abc":
            connection = Mock(missed_heartbeat_count=0, failed_probe_count=0, worker_silence_s=0.0)
            connection.get_min_round_trip_s.return_value = 0.0
            connection.identity.name = name
            self.links.receive_event(connection, messages.ShardHello(f"{name}/0", EPOCH, 1 << 30))
            for key in map(str, range(worker_count)):
                self.scheduler.handle_event(events.WorkerJoined(key, WorkerStatus(1 << 30, 0), []), 0.0)
                self.links.receive_event(connection, messages.LinkChanged(key, True))
        self.scheduler.advance(1.0)
        for shard in self.scheduler.fleet.shards.values():
            shard.cell_count = 1

    def run_checks(self, count, *, reaches_scheduler=True, cut_off="", frozen="", **fields):
        """Return whether each check found the scheduler of coordinator a isolated."""
        verdicts = []
        for _ in range(count):
            self.table.received_at = time.monotonic() + (SILENCE_S if reaches_scheduler else -SILENCE_S)
            for name, connection in self.links.connections.items():
                if name[0] not in frozen:
                    connection.missed_heartbeat_count = 0
                    heartbeat = messages.ShardHeartbeat(SILENCE_S * (name[0] in cut_off), **fields)
                    self.links.receive_event(connection, heartbeat)
            self.links.check_shards()
            verdicts.append(self.links.is_isolated("a"))
        return verdicts

    def list_live_coordinators(self):
        return "".join(shard.name[0] for shard in self.scheduler.fleet.live_shards)


@pytest.mark.parametrize(
    ("worker_count", "faults", "expected"),
    [
        (5, {"cut_off": "a"}, True),
        (5, {"cut_off": "ab"}, True),
        (5, {"cut_off": "a", "frozen": "b"}, True),
        (5, {"cut_off": "abc"}, False),
        (5, {"cut_off": "ac", "frozen": "b"}, False),
        (0, {}, False),
    ],
    ids=str,
)
def test_isolation_needs_a_lasting_silence_that_a_peer_lacks(worker_count, faults, expected):
    fleet = Fleet(worker_count)
    verdicts = fleet.run_checks(2 * MIN_MISSED_HEARTBEAT_COUNT, reaches_scheduler=False, **faults)
    assert not any(verdicts[:MIN_MISSED_HEARTBEAT_COUNT])
    assert verdicts[-1] == expected
    assert fleet.run_checks(1) == [False]


@pytest.mark.parametrize("fault", ["cut_off", "frozen"])
def test_shard_that_is_cut_off_or_frozen_takes_no_cells_until_it_recovers(fault):
    fleet = Fleet()
    fleet.run_checks(MIN_MISSED_HEARTBEAT_COUNT - 1, **{fault: "b"})
    assert fleet.list_live_coordinators() == "abc"
    fleet.run_checks(2, **{fault: "b"})
    assert fleet.list_live_coordinators() == "ac"
    fleet.run_checks(1)
    assert fleet.list_live_coordinators() == "abc"


def test_answers_behind_a_deep_queue_get_more_time_to_reach_a_shard():
    fleet = Fleet()
    fleet.table.count_queueing_intervals.return_value = 10
    fleet.run_checks(MIN_MISSED_HEARTBEAT_COUNT + 9, cut_off="b")
    assert fleet.list_live_coordinators() == "abc"
    fleet.run_checks(1, cut_off="b")
    assert fleet.list_live_coordinators() == "ac"
    fleet.table.count_queueing_intervals.return_value = 20
    fleet.run_checks(1, cut_off="b")
    assert fleet.list_live_coordinators() == "ac"


def test_silent_shard_on_a_lossy_uplink_is_kept_while_most_workers_acknowledge_its_packets():
    fleet = Fleet()
    for count in range(1, 20):
        fleet.run_checks(1, cut_off="b", out_of_order_count=count)
        assert fleet.list_live_coordinators() == "abc"
    fleet.run_checks(1, cut_off="b", out_of_order_count=20, stalled_keys=list("01234"))
    assert fleet.list_live_coordinators() == "ac"


def test_lossy_uplink_excuses_no_lasting_silence():
    fleet = Fleet()
    for count in range(1, 25):
        fleet.run_checks(1, cut_off="b", out_of_order_count=count)
    assert fleet.list_live_coordinators() == "ac"


def test_losses_before_an_idle_time_excuse_no_silence():
    fleet = Fleet()
    fleet.run_checks(MIN_MISSED_HEARTBEAT_COUNT + 1, cut_off="b", out_of_order_count=9)
    assert fleet.list_live_coordinators() == "ac"


def test_shards_are_kept_while_the_whole_fleet_is_silent_and_the_last_one_always():
    fleet = Fleet()
    fleet.run_checks(20, reaches_scheduler=False, cut_off="abc")
    assert fleet.list_live_coordinators() == "abc"
    fleet.run_checks(20, frozen="abc")
    assert len(fleet.list_live_coordinators()) == 1


def test_shard_of_another_epoch_is_refused():
    fleet, connection = Fleet(), Mock()
    connection.name = ""
    fleet.links.receive_event(connection, messages.ShardHello("d/0", EPOCH + 1, 1 << 30))
    connection.abort.assert_called()
    assert "d/0" not in fleet.scheduler.fleet.shards


def test_silence_limit_grows_with_the_open_work_unless_the_lease_has_expired():
    fleet = Fleet()
    fleet.links.registered_names = set("abc")
    fleet.scheduler.fleet.shards["a/0"].reserved_bytes = 20 << 30
    fleet.run_checks(19, frozen="b")
    assert fleet.list_live_coordinators() == "abc"
    fleet.run_checks(2, frozen="b")
    assert fleet.list_live_coordinators() == "ac"
    fleet.links.registered_names = set("ab")
    fleet.run_checks(MIN_MISSED_HEARTBEAT_COUNT + 1, frozen="c")
    assert fleet.list_live_coordinators() == "ab"


def test_silence_limit_outlasts_the_start_of_an_epoch_and_returns_to_its_minimum():
    silence = SilenceLimit()
    silence.record_work(1 << 40)
    for _ in range(10):
        silence.record_work(0)
    assert 5 < silence.timeout_s < 12
    for _ in range(30):
        silence.record_work(0)
    assert silence.interval_count == MIN_MISSED_HEARTBEAT_COUNT
