"""Coordinators that send heartbeats, but have lost some of the workers, the store or their peers."""

import asyncio
import ctypes
import itertools
import random
import socket
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import aiohttp
import pytest

from privmm.chunks.routing import ChunkRouter
from privmm.config import Endpoint
from privmm.coordinator import messages, sessions
from privmm.coordinator.control import supervisor
from privmm.coordinator.scheduler import reachability, shards
from privmm.coordinator.sessions import SessionTable
from privmm.coordinator.shard.peer_monitor import PeerMonitor
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, SUSPICION_S, SilenceLimit
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.records import CoordinatorRecord
from privmm.protocol.messages import Heartbeat, StatusReport
from privmm.protocol.specs import WorkerStatus
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler
from tests.scheduling.harness import build_spec
from tests.waiting import wait_until_async

SCHEDULER = "scheduler"
DETECTION_INTERVAL_COUNT = 9
RECORDS = {name: CoordinatorRecord(name=name, endpoint=Endpoint(name, 1000), shard_count=1) for name in "abc"}
SO_ATTACH_FILTER = 26


class Session:
    """A worker's connection. It answers each probe at once, unless its link is cut."""

    def __init__(self, key, clock):
        self.key, self.clock, self.received_at, self.sent_at = key, clock, clock.now, clock.now
        self.is_cut, self.is_writable, self.stalled_count = False, True, 0
        self.round_trip_s, self.loss_fraction = 0.001, 0.0
        self.retransmitted_count = self.sent_count = 0

    def send_message(self, message):
        self.sent_at = self.clock.now
        if not self.is_cut:
            self.received_at = self.clock.now

    def get_max_round_trip_s(self):
        return self.round_trip_s

    def get_segment_counts(self):
        if not self.is_cut:
            self.sent_count += 1000
            self.retransmitted_count += round(1000 * self.loss_fraction)
        elif self.get_unacknowledged_s():
            self.sent_count += 1
            self.retransmitted_count += 1
        return self.retransmitted_count, self.sent_count

    def get_unacknowledged_s(self):
        return self.clock.now - self.received_at if self.sent_at > self.received_at else 0.0


class Cluster:
    """The leader a and the followers b and c, with one shard each, and a job."""

    def __init__(self, clock, worker_count, min_worker_count, points=()):
        self.clock, self.scheduler = clock, Scheduler(Mock())
        self.keys = [f"worker-{index}/0" for index in range(worker_count)]
        self.tables = {name: SessionTable(Mock(), Heartbeat) for name in (SCHEDULER, *"abc")}
        self.links = shards.ShardLinks(
            1, self.scheduler, Mock(table=self.tables[SCHEDULER]), self.send_event, Mock()
        )
        self.links.registered_names, self.links.reachability.min_worker_count = set("abc"), min_worker_count
        self.heartbeat_fields = {name: {} for name in "abc"}
        self.isolated_worker_count = None
        for table in self.tables.values():
            table.active = {key: Session(key, clock) for key in self.keys}
        for key, point in itertools.zip_longest(self.keys, points):
            self.send_event(events.WorkerJoined(key, WorkerStatus(1 << 30, 0), [], point))
        for name in "abc":
            self.connect_shard(name, self.keys)
        self.send_event(events.StartJob(build_spec("job", 3)))
        self.run_intervals(2)

    def send_event(self, event):
        self.scheduler.handle_event(event, self.clock.now)

    def connect_shard(self, name, keys):
        connection = Mock(missed_heartbeat_count=0, failed_probe_count=0, worker_silence_s=0.0)
        connection.get_min_round_trip_s.return_value = 0.0
        connection.identity.name = name
        self.links.receive_event(connection, messages.ShardHello(f"{name}/0", 1, 1 << 30))
        for key in keys:
            self.links.receive_event(connection, messages.LinkChanged(key, True))

    def cut_links(self, process, keys, is_cut=True):
        for key in keys:
            session = self.tables[process].active[key]
            session.is_cut, session.sent_at = is_cut, session.received_at

    def set_loss_fraction(self, process, keys, loss_fraction):
        for key in keys:
            self.tables[process].active[key].loss_fraction = loss_fraction

    def collect_verdicts(self, interval_count):
        return {(self.run_intervals(1), self.isolated_worker_count) for _ in range(interval_count)}

    def run_intervals(self, count):
        """Return the coordinators whose shards are live afterwards."""
        for _ in range(count):
            self.clock.now += HEARTBEAT_INTERVAL_S * 1.01
            for name, connection in self.links.connections.items():
                table, connection.missed_heartbeat_count = self.tables[name[0]], 0
                table.update_stalled_keys(True)
                answers = table.probe_keys(self.links.reachability.missing_keys, self.clock.now - SUSPICION_S)
                fields = self.heartbeat_fields[name[0]] | {"lossy_keys": list(table.lossy_keys)}
                heartbeat = messages.ShardHeartbeat(0.0, 0, list(table.stalled_keys), answers, **fields)
                self.links.receive_event(connection, heartbeat)
            self.links.check_shards()
            self.isolated_worker_count = self.links.find_partial_isolation("a")
            self.scheduler.advance(self.clock.now)
        return "".join(shard.coordinator for shard in self.scheduler.fleet.live_shards)


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0)
    for module in (sessions, reachability, shards):
        monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(sessions, "random", random.Random(0))
    return clock


@pytest.mark.parametrize(
    ("worker_count", "min_worker_count", "cut_count"), [(12, 9, 5), (12, 3, 11), (300, 61, 150), (9, 9, 1)]
)
def test_shard_that_many_workers_do_not_reach_gets_no_work_until_they_do(
    clock, worker_count, min_worker_count, cut_count
):
    cluster = Cluster(clock, worker_count, min_worker_count)
    cluster.cut_links("b", cluster.keys[-cut_count:])
    assert cluster.run_intervals(DETECTION_INTERVAL_COUNT) == "ac"
    assert len(cluster.scheduler.fleet.usable) == worker_count
    assert cluster.links.faults == {
        "b/0": f"only {worker_count - cut_count} of {worker_count} workers reach it"
    }
    assert {cluster.run_intervals(1) for _ in range(30)} == {"ac"}
    cluster.cut_links("b", cluster.keys, is_cut=False)
    assert (cluster.run_intervals(2), cluster.links.faults) == ("abc", {})


def test_shard_whose_connections_to_half_of_the_workers_are_closed_gets_no_work(clock):
    cluster = Cluster(clock, 20, 3)
    for key in cluster.keys[:10]:
        cluster.send_event(events.ShardLinkChanged("b/0", key, False))
    assert cluster.run_intervals(reachability.CONNECTION_INTERVAL_COUNT + 4) == "ac"
    assert len(cluster.scheduler.fleet.usable) == 20


def test_shards_that_each_lack_other_workers_leave_enough_for_a_job(clock):
    cluster = Cluster(clock, 20, 15)
    cluster.cut_links("b", cluster.keys[:3])
    cluster.cut_links("c", cluster.keys[3:7])
    assert cluster.run_intervals(DETECTION_INTERVAL_COUNT) == "ab"


@pytest.mark.parametrize("process", [SCHEDULER, "b"])
@pytest.mark.parametrize(("worker_count", "cut_count"), [(4, 1), (12, 2), (300, 30)])
def test_a_tenth_of_the_workers_causes_no_verdict(clock, process, worker_count, cut_count):
    cluster = Cluster(clock, worker_count, 3)
    cluster.cut_links(process, cluster.keys[:cut_count])
    assert {(cluster.run_intervals(1), cluster.isolated_worker_count) for _ in range(40)} == {("abc", None)}


@pytest.mark.parametrize(("slow_count", "expected"), [(2, "ac"), (3, "abc")])
def test_long_round_trips_of_over_a_tenth_of_the_workers_delay_the_verdict(clock, slow_count, expected):
    cluster = Cluster(clock, 20, 3)
    for key in cluster.keys[:slow_count]:
        cluster.tables["b"].active[key].round_trip_s = 5.0
    cluster.cut_links("b", cluster.keys[10:])
    assert cluster.run_intervals(20) == expected
    assert cluster.run_intervals(20) == "ac"


@pytest.mark.parametrize("process", [SCHEDULER, "b"])
@pytest.mark.parametrize(
    ("worker_count", "lossy_range", "stalled_count"), [(20, slice(-3, None), 10), (9, slice(1), 1)]
)
def test_retransmission_backoff_on_a_congested_link_causes_no_verdict(
    clock, process, worker_count, lossy_range, stalled_count
):
    cluster = Cluster(clock, worker_count, 9)
    cluster.set_loss_fraction("c", cluster.keys[lossy_range], 0.2)
    cluster.cut_links(process, cluster.keys[:stalled_count])
    assert cluster.collect_verdicts(30) == {("abc", None)}
    cluster.set_loss_fraction("c", cluster.keys, 0.0)
    assert cluster.collect_verdicts(30) == {("abc", None)}, "the next retransmission may take as long again"
    cluster.run_intervals(2 * reachability.LOSS_INTERVAL_COUNT + DETECTION_INTERVAL_COUNT)
    expected = ("ac", None) if process == "b" else ("abc", worker_count - stalled_count)
    assert cluster.collect_verdicts(1) == {expected}


@pytest.mark.parametrize(("lossy_count", "loss_fraction"), [(2, 0.5), (20, 0.01)])
def test_rare_losses_or_those_of_a_tenth_of_the_workers_delay_no_verdict(clock, lossy_count, loss_fraction):
    cluster = Cluster(clock, 20, 3)
    cluster.set_loss_fraction("c", cluster.keys[:lossy_count], loss_fraction)
    cluster.cut_links("b", cluster.keys[10:])
    assert cluster.run_intervals(DETECTION_INTERVAL_COUNT) == "ac"


def test_congestion_does_not_readmit_a_removed_shard(clock):
    cluster = Cluster(clock, 20, 3)
    cluster.cut_links("b", cluster.keys[10:])
    assert cluster.run_intervals(DETECTION_INTERVAL_COUNT) == "ac"
    cluster.set_loss_fraction("c", cluster.keys, 0.2)
    assert cluster.collect_verdicts(40) == {("ac", None)}


@pytest.mark.parametrize(("process", "expected"), [("b", ("ac", None)), (SCHEDULER, ("abc", 8))])
@pytest.mark.parametrize(
    ("points", "unresponsive_indexes"), [((), [0]), ((), [0, 9, 10, 11]), ((1, 1), [])], ids=str
)
def test_workers_that_add_no_piece_do_not_count_toward_the_minimum(
    clock, process, expected, points, unresponsive_indexes
):
    cluster = Cluster(clock, 12, 9, points)
    fleet = cluster.scheduler.fleet
    fleet.unresponsive = fleet.find_workers(cluster.keys[index] for index in unresponsive_indexes)
    cluster.cut_links(process, cluster.keys[9:])
    cluster.run_intervals(DETECTION_INTERVAL_COUNT)
    assert cluster.collect_verdicts(20) == {expected}


@pytest.mark.parametrize("process", [SCHEDULER, "b"])
@pytest.mark.parametrize("unresponsive_count", [2, 4])
def test_unresponsive_workers_cause_no_verdict_that_would_enable_no_job(clock, process, unresponsive_count):
    cluster = Cluster(clock, 12, 9)
    fleet = cluster.scheduler.fleet
    fleet.unresponsive = fleet.find_workers(cluster.keys[:unresponsive_count])
    cluster.cut_links(process, cluster.keys[-1:])
    assert cluster.collect_verdicts(20) == {("abc", None)}


def test_worker_that_fits_no_share_does_not_count_toward_the_minimum(clock):
    cluster = Cluster(clock, 12, 9)
    cluster.send_event(events.WorkerReported(cluster.keys[0], StatusReport(WorkerStatus(1 << 10, 0))))
    cluster.cut_links("b", cluster.keys[9:])
    assert cluster.run_intervals(2 * DETECTION_INTERVAL_COUNT) == "ac"


@pytest.mark.parametrize(("process", "expected"), [("b", ("ac", None)), (SCHEDULER, ("abc", 9))])
def test_worker_too_small_for_a_job_without_a_plan_does_not_count(clock, process, expected):
    cluster = Cluster(clock, 12, 9)
    cluster.send_event(events.WorkerReported(cluster.keys[0], StatusReport(WorkerStatus(1 << 25, 0))))
    cluster.cut_links(process, cluster.keys[9:])
    assert cluster.collect_verdicts(2 * DETECTION_INTERVAL_COUNT) == {("abc", None)}
    cluster.links.reachability.record_memory_shortage(1 << 26)
    assert (cluster.run_intervals(DETECTION_INTERVAL_COUNT), cluster.isolated_worker_count) == expected


def test_workers_that_vanish_cause_no_verdict(clock):
    cluster = Cluster(clock, 300, 61)
    for process in cluster.tables:
        cluster.cut_links(process, cluster.keys[50:])
    assert {(cluster.run_intervals(1), cluster.isolated_worker_count) for _ in range(40)} == {("abc", None)}


def test_a_tenth_of_the_workers_cannot_keep_a_shard_from_rejoining(clock):
    cluster = Cluster(clock, 12, 3)
    cluster.connect_shard("b", cluster.keys[2:])
    assert cluster.run_intervals(2) == "ac"
    assert cluster.run_intervals(reachability.CONNECTION_INTERVAL_COUNT) == "abc"


def test_scheduler_that_one_worker_reaches_is_isolated(clock):
    cluster = Cluster(clock, 8, 3)
    cluster.cut_links(SCHEDULER, cluster.keys[1:])
    cluster.run_intervals(DETECTION_INTERVAL_COUNT)
    assert cluster.isolated_worker_count == 1
    for key in cluster.keys[1:]:  # Their control connections time out.
        del cluster.tables[SCHEDULER].active[key]
        cluster.send_event(events.WorkerLeft(key))
    cluster.run_intervals(2)
    assert cluster.isolated_worker_count == 1


def test_further_processes_with_one_credential_isolate_no_scheduler(clock):
    cluster = Cluster(clock, 3, 3)
    for key in (f"worker-0/{index}" for index in range(1, 4)):
        cluster.tables["b"].active[key] = Session(key, clock)
        cluster.send_event(events.ShardLinkChanged("b/0", key, True))
    cluster.run_intervals(40)
    assert cluster.isolated_worker_count is None


def test_shard_of_a_coordinator_without_a_registration_gets_no_work(clock):
    cluster = Cluster(clock, 5, 3)
    cluster.links.registered_names = set("ac")
    assert cluster.run_intervals(2) == "abc", "a coordinator that registers again at once keeps its work"
    assert cluster.run_intervals(3) == "ac"
    assert cluster.links.faults == {"b/0": "its coordinator is cut off from the metadata store"}
    cluster.links.registered_names = set("abc")
    assert cluster.run_intervals(1) == "abc"


@pytest.mark.parametrize(("lifetimes_s", "expected"), [((30, 5, 25), "ac"), ((9, -1, 5), "abc")])
def test_shard_gets_no_work_if_only_its_view_is_stale(clock, lifetimes_s, expected):
    cluster = Cluster(clock, 5, 3)
    for name, lifetime_s in zip("abc", lifetimes_s, strict=True):
        cluster.heartbeat_fields[name] = {"view_lifetime_s": lifetime_s}
    assert cluster.run_intervals(1) == expected


@pytest.mark.parametrize(("faulty_names", "expected"), [("b", "ac"), ("abc", "abc")])
def test_shard_without_data_links_gets_no_work_if_another_has_them(clock, faulty_names, expected):
    cluster = Cluster(clock, 5, 3)
    for name in faulty_names:
        cluster.heartbeat_fields[name] = {"unreachable_peers": sorted(set("abc") - {name})}
    assert cluster.run_intervals(1) == expected
    assert cluster.links.faults["b/0"] == "it does not reach the data ports of a and c"
    assert cluster.links.connections["b/0"].send_message.call_args.args[0].is_live == ("b" in expected)


@pytest.mark.parametrize(("silent_names", "expected"), [({"b", "c"}, ["b", "c"]), ({"b"}, [])])
async def test_shard_reports_peers_that_could_hold_all_copies_until_one_answers(silent_names, expected):
    silent_names, router = set(silent_names), ChunkRouter(RECORDS["a"])
    router.set_coordinators(list(RECORDS.values()))

    def send_probe(url):
        if url.host in silent_names:
            raise aiohttp.ClientError
        return MagicMock()

    async def run_intervals(count):
        for _ in range(count):
            names = monitor.check_peers()
            await asyncio.sleep(0)
        return names

    chunks = SimpleNamespace(name="a", copy_count=2, router=router, session=Mock(get=Mock(wraps=send_probe)))
    monitor = PeerMonitor(chunks, SilenceLimit())
    assert (await run_intervals(10), chunks.session.get.call_count) == ([], 0)
    router.peers["b"].record_failure()
    assert await run_intervals(6) == expected
    silent_names.discard("c")
    assert await run_intervals(2) == []


async def test_kernel_shows_a_connection_whose_packets_are_dropped():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: messages.TrustedConnection(Heartbeat, Mock()), *listener.getsockname()
        )
        with listener.accept()[0] as peer:
            connection.send_message(Heartbeat())
            connection.flush()
            await wait_until_async(lambda: connection.get_unacknowledged_s() == 0)
            assert connection.get_segment_counts()[1] >= 1
            drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))  # BPF: return 0.
            peer.setsockopt(
                socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(drop_all))
            )
            connection.send_message(Heartbeat())
            await wait_until_async(lambda: connection.get_unacknowledged_s() > HEARTBEAT_INTERVAL_S)
            assert 0 < connection.get_max_round_trip_s() < 60
            await wait_until_async(lambda: connection.get_segment_counts()[0] > 0)
            connection.abort()


@pytest.mark.parametrize(
    ("names", "peer_silent_epoch", "expected"), [("abc", 0, False), ("abc", 7, True), ("ab", 0, True)]
)
async def test_follower_deposes_a_silent_leader_only_with_a_majority(
    monkeypatch, names, peer_silent_epoch, expected
):
    catalog = Mock(synchronize=AsyncMock(), get_all=lambda _: {name: RECORDS[name] for name in names})
    report = Mock(telemetry=Telemetry(silent_epoch=peer_silent_epoch))
    monkeypatch.setattr(supervisor, "find_leader", lambda _: (RECORDS["a"], 7))
    monkeypatch.setattr(supervisor, "fetch_report", AsyncMock(return_value=report))
    monkeypatch.setattr(supervisor, "create_transport_context", Mock())
    monkeypatch.setattr(supervisor, "open_tls_connection", AsyncMock(side_effect=TimeoutError))
    follower = supervisor.Supervisor.__new__(supervisor.Supervisor)
    follower._catalog, follower._context, follower._depose_leader = catalog, Mock(), Mock()
    follower._context.config.name = "b"
    await follower._probe_leader(7)
    assert follower._depose_leader.called == expected


async def test_leader_that_stores_masks_resigns_once_it_reaches_no_peer(monkeypatch):
    check_peers = Mock(side_effect=itertools.chain([[], ["b"]], itertools.repeat(["b", "c"])))
    monkeypatch.setattr(PeerMonitor, "check_peers", check_peers)
    monkeypatch.setattr(supervisor, "_MASK_CHECK_INTERVAL_S", 0.0)
    check_counts, leader = [], Mock(_resigned_at=float("-inf"))
    leader._context.chunks.router.peers = RECORDS
    leader._depose_leader = lambda *_: check_counts.append(check_peers.call_count)
    task = asyncio.create_task(supervisor.Supervisor._monitor_mask_writes(leader))
    await wait_until_async(lambda: check_counts)
    task.cancel()
    assert check_counts[0] == 3
