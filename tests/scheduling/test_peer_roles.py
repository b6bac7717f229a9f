"""The choice of dealers and collectors, and the life of a collected cell."""

import pytest
from msgspec.structs import replace

from privmm.planning.paths import Paths
from privmm.protocol.commands import OpenCell, RolePauses, SendSegment, Task
from privmm.protocol.messages import PeerReport, ShareLost
from privmm.scheduling import events
from privmm.scheduling.history import RolePause
from tests.scheduling.harness import RECOVERY_THRESHOLD, Harness, list_sharing_ids

FORCED, DEALT, COLLECTED = Paths(True, True, True), Paths(is_dealt=True), Paths(is_collected=True)


def list_dealers(harness):
    return harness.list_commands(SendSegment)[-1][1].dealer_keys


def list_collectors(harness):
    return [command.collector_keys for _, command in harness.list_commands(OpenCell)]


def start_collected_cell():
    """Return a harness whose only cell has all R pieces at its collectors, and the authors of those."""
    harness = Harness(has_peer_port=True)
    harness.add_job("j", paths=COLLECTED)
    harness.deliver_shares()
    authors = harness.list_assignees()[:RECOVERY_THRESHOLD]
    harness.deliver_pieces(authors)
    return harness, authors


def test_only_workers_with_a_peer_port_deal_and_collect():
    harness = Harness(10)
    ported_keys = [f"p{index}" for index in range(10)]
    for key in ported_keys:
        harness.add_worker(key, has_peer_port=True)
    harness.add_job("j", paths=FORCED)
    command = harness.list_commands(SendSegment)[0][1]
    # Of 10 dealers, 2 cover the masks, and 4 locate the errors of 2 malicious workers.
    assert (command.dealer_keys, command.slice_count) == (ported_keys, 4)
    assert len(list_collectors(harness)[0]) >= 4
    assert set(list_collectors(harness)[0]) <= set(ported_keys)
    assert all(task.is_collected for _, task in harness.list_commands(Task))


@pytest.mark.parametrize(("has_peer_port", "paths"), [(False, FORCED), (True, Paths())])
def test_the_direct_path_serves_without_peer_ports_or_peer_paths(has_peer_port, paths):
    harness = Harness(has_peer_port=has_peer_port)
    harness.add_job("j", paths=paths)
    assert (list_dealers(harness), list_collectors(harness)) == ([], [[]])
    assert not any(task.is_collected for _, task in harness.list_commands(Task))


@pytest.mark.parametrize(("ported_count", "has_roles"), [(2, False), (4, False), (5, True)])
def test_peer_roles_need_more_honest_candidates_than_the_fleet_has_malicious_workers(ported_count, has_roles):
    harness = Harness(20 - ported_count)
    for index in range(ported_count):
        harness.add_worker(f"p{index}", has_peer_port=True)
    harness.add_job("j", paths=FORCED)
    assert bool(list_dealers(harness)) == bool(list_collectors(harness)[0]) == has_roles


def test_a_share_is_dealt_only_to_a_group_for_which_that_sends_fewer_bytes():
    harness = Harness(has_peer_port=True)
    harness.add_job("j", 4, reused="ab", paths=DEALT)
    assert all(command.dealer_keys for _, command in harness.list_commands(SendSegment))
    harness.deliver_shares()
    assert not harness.scheduler.traffic["j"].sent_bytes, "the shards count the bytes of a dealing"
    harness.commands.clear()
    harness.add_worker("newcomer", has_peer_port=True)
    harness.add_job("k", 4, a="ja", b="jb", reused="ab", paths=DEALT)
    assert {
        (*command.worker_keys, *command.dealer_keys) for _, command in harness.list_commands(SendSegment)
    } == {("newcomer",)}


def test_no_dealing_is_forced_on_so_few_dealers_that_it_would_cost_many_direct_waves(monkeypatch):
    monkeypatch.setattr("privmm.coding.geometry.SharingGeometry.coefficient_count", 45)
    harness = Harness(14)
    for index in range(6):
        harness.add_worker(f"p{index}", has_peer_port=True)
    harness.add_job("j", paths=FORCED)
    assert not list_dealers(harness)


def test_workers_that_registered_together_are_not_all_the_collectors_of_a_cell():
    harness = Harness(100, has_peer_port=True)
    harness.add_job("j", 50, paths=COLLECTED)
    assert len(list_collectors(harness)) == 50
    assert not any(set(keys[:4]) <= set(harness.keys[:10]) for keys in list_collectors(harness))


def test_authors_keep_collected_pieces_until_the_cell_closes():
    harness, authors = start_collected_cell()
    assert not set(harness.list_cancelled()) & set(authors)
    assert not harness.scheduler.traffic["j"].accepted_piece_count
    harness.send_event(events.CellClosed(harness.cell_ids[0]))
    assert set(harness.list_cancelled()) >= set(authors)
    assert harness.scheduler.traffic["j"].accepted_piece_count == RECOVERY_THRESHOLD


def test_a_withdrawn_piece_is_asked_of_its_author_again_or_else_of_another_worker():
    harness, authors = start_collected_cell()
    harness.send_event(events.WorkerLeft(authors[0]))
    harness.commands.clear()
    harness.send_event(events.PiecesWithdrawn(harness.cell_ids[0], authors[:2]))
    harness.advance()
    repeated_key, new_key = harness.list_assignees()
    assert repeated_key == authors[1] and new_key not in authors
    assert not harness.list_cancelled()


def test_no_share_is_sent_to_a_worker_that_left_between_its_order_and_the_next_advance():
    harness, authors = start_collected_cell()
    harness.send_event(events.WorkerReported(authors[0], ShareLost("ja-0")))
    harness.commands.clear()
    harness.send_event(events.PiecesWithdrawn(harness.cell_ids[0], authors[:1]))
    harness.send_event(events.WorkerLeft(authors[0]))
    harness.advance()
    assert authors[0] not in harness.list_recipients("ja-0")


@pytest.mark.parametrize(
    ("shard_memory_bytes", "gets_shares"), [(1 << 20, False), (1 << 30, True)], ids=["idle", "busy"]
)
def test_a_newcomer_gets_dealt_shares_only_while_their_holders_are_busy(shard_memory_bytes, gets_shares):
    harness = Harness(
        shard_memory_bytes=shard_memory_bytes, held=list_sharing_ids("j", 20), has_peer_port=True
    )
    harness.add_job("j", 20, reused="ab", paths=FORCED)
    harness.add_worker("newcomer")
    harness.advance()
    assert bool(harness.list_ordered_shares("newcomer")) == gets_shares


@pytest.mark.parametrize(
    ("job_count", "newcomer_count", "has_late_tasks", "gets_shares"),
    [(1, 3, False, False), (1, 3, True, False), (1, 4, False, True), (8, 3, False, True)],
    ids=["costly", "late tasks", "over a tenth", "reused"],
)
def test_few_newcomers_get_dealt_shares_only_if_their_tasks_repay_the_shards_time(
    job_count, newcomer_count, has_late_tasks, gets_shares
):
    """A newcomer saves a job 0.79 s, and its 12.6 MB take the shard 1.26 s."""
    harness = Harness(held=list_sharing_ids("j", 20), has_peer_port=True)
    for index in range(job_count):
        options = {"reused": "ab", "paths": FORCED, "shard_bytes_per_second": 1e7}
        harness.add_job(f"job{index}", 20, a="ja", b="jb", **options)
    for index in range(newcomer_count):
        harness.add_worker(f"newcomer{index}")
    harness.advance()
    if has_late_tasks:
        for index in range(20):
            harness.deliver_pieces(harness.list_assignees(index)[:-2], index)
        harness.advance(3.5)
        assert harness.scheduler.fleet.late
    assert bool(harness.list_ordered_shares("newcomer0")) == gets_shares


def test_a_spare_author_replaces_a_withdrawn_one():
    harness = Harness(RECOVERY_THRESHOLD + 1, has_peer_port=True)
    harness.add_job("j", paths=COLLECTED)
    authors = harness.list_assignees()
    [spare_key], [cell_id] = set(harness.keys) - set(authors), harness.cell_ids
    harness.send_event(events.PiecesChecked(cell_id, authors, [spare_key], False))
    harness.send_event(events.WorkerLeft(authors[0]))
    harness.commands.clear()
    harness.send_event(events.PiecesWithdrawn(cell_id, authors[:1]))
    harness.advance()
    assert harness.list_assignees() == [spare_key] and not harness.stalls


def test_a_cell_waits_until_collectors_have_memory_for_it(monkeypatch):
    monkeypatch.setattr("privmm.scheduling.peer_roles.get_role_memory_bytes", lambda _: 200_000)
    harness = Harness(9, has_peer_port=True)
    harness.add_job("j", 40, paths=COLLECTED)
    first_keys, second_keys = list_collectors(harness)
    assert len({*first_keys[:4], *second_keys[:4]}) == 8
    harness.send_event(events.CellClosed(harness.cell_ids[0]))
    harness.advance()
    assert len(list_collectors(harness)) == 3 and all(list_collectors(harness))


@pytest.mark.parametrize("cell_count", [10, 60])
def test_a_tenth_that_overstates_its_memory_gets_at_most_one_collection_each(monkeypatch, cell_count):
    """A collection takes 80% of an honest worker's 128 MiB for roles."""
    monkeypatch.setattr("privmm.scheduling.peer_roles._get_collection_bytes", lambda *_: 102 << 20)
    harness, liar_keys = Harness(90, 4, has_peer_port=True), [f"liar{index}" for index in range(10)]
    for key in liar_keys:
        harness.add_worker(key, memory_bytes=64 << 30)
    harness.add_job("j", cell_count, paths=COLLECTED)
    keys = [key for cell_keys in list_collectors(harness) for key in cell_keys[:4]]
    assert len(keys) == min(4 * cell_count, 100) and max(map(keys.count, liar_keys)) <= 1


def test_a_quarter_of_a_collectors_memory_is_left_for_spares(monkeypatch):
    monkeypatch.setattr("privmm.scheduling.peer_roles._get_collection_bytes", lambda *_: 100)
    monkeypatch.setattr("privmm.scheduling.peer_roles.get_role_memory_bytes", lambda _: 400)
    harness = Harness(12, has_peer_port=True)
    harness.add_job("j", 40, paths=COLLECTED)
    keys = [key for cell_keys in list_collectors(harness) for key in cell_keys[:4]]
    assert max(map(keys.count, keys)) == 3


@pytest.mark.parametrize(("reporter_count", "is_stopped"), [(2, False), (5, True)])
def test_only_reports_from_over_a_tenth_of_the_fleet_stop_a_dealer(reporter_count, is_stopped):
    harness = Harness(has_peer_port=True)
    for key in harness.keys[1 : 1 + reporter_count] * 10:
        harness.send_event(events.WorkerReported(key, PeerReport(["w0", "w0", "unknown"])))
    harness.add_job("j", paths=FORCED)
    assert ("w0" not in list_dealers(harness)) == is_stopped
    roles, worker = harness.scheduler.peer_roles, harness.scheduler.fleet.workers["w0"]
    assert roles.get_state(worker) == ("stopped" if is_stopped else "active")
    harness.advance(3600)
    assert roles.get_state(worker) == "active"


def test_a_reporter_that_reconnects_counts_once():
    harness = Harness(has_peer_port=True)
    for index in range(10):
        harness.add_worker(f"accuser/{index}")
        harness.send_event(events.WorkerReported(f"accuser/{index}", PeerReport(["w0"])))
        harness.send_event(events.WorkerLeft(f"accuser/{index}"))
        harness.add_worker(f"other{index}")
    harness.add_job("j", paths=FORCED)
    assert "w0" in list_dealers(harness)


def test_a_collector_that_a_shard_found_late_collects_no_more_even_after_a_restart():
    harness, _ = start_collected_cell()
    late_key = list_collectors(harness)[0][0]
    harness.send_event(events.CollectionFailed(harness.cell_ids[0], [late_key]))
    harness.add_worker(late_key, has_peer_port=True)
    for index in range(10):
        harness.send_event(events.CellClosed(harness.cell_ids[-1]))
        harness.add_job(f"k{index}", paths=COLLECTED)
    assert {key for keys in list_collectors(harness)[1:] for key in keys} == set(harness.keys) - {late_key}


def get_role_state(harness, key):
    return harness.scheduler.peer_roles.get_state(harness.scheduler.fleet.workers[key])


def test_a_lost_role_reaches_every_shard_and_the_next_scheduler():
    harness = Harness(shard_count=2, has_peer_port=True)
    for _ in range(2):
        harness.advance(61)
        harness.send_event(events.CollectionFailed(0, ["w0"]))
    harness.commands.clear()
    harness.advance()
    harness.send_event(events.ShardJoined("c/2", 1 << 30))
    harness.advance()
    pauses = dict(harness.list_commands(RolePauses))
    assert pauses == dict.fromkeys(("c/0", "c/1", "c/2"), RolePauses({}, {"w0": (2, 120)}))
    successor = Harness(has_peer_port=True)
    successor.send_event(replace(pauses["c/0"], age_s=20))
    for duration_s, state in (99, "stopped"), (2, "active"):
        successor.advance(duration_s)
        assert get_role_state(successor, "w0") == state and get_role_state(successor, "w1") == "active"


def test_an_idle_scheduler_wakes_when_a_pause_ends():
    harness = Harness(has_peer_port=True)
    harness.send_event(events.CollectionFailed(0, ["w0"]))
    harness.advance()
    assert harness.scheduler.advance_at == harness.now + 60


@pytest.mark.parametrize(("interval_s", "pause_s"), [(100, 120), (4000, 60)])
def test_a_pause_doubles_unless_the_last_was_long_ago(interval_s, pause_s):
    pause = RolePause()
    for now in 1, interval_s:
        pause.start(now)
    assert pause.ends_at == interval_s + pause_s


def test_a_task_that_waits_for_collectors_has_a_deadline_and_is_not_blamed():
    harness = Harness(RECOVERY_THRESHOLD, has_peer_port=True)
    harness.add_job("j", paths=COLLECTED)
    harness.deliver_shares()
    key, *others = harness.list_assignees()
    harness.send_event(events.PiecesChecked(harness.cell_ids[0], others, [], False, {key: True}))
    harness.advance(30)
    assert harness.count_tasks(key) == 1 and not harness.scheduler.fleet.overdue
    harness.advance(10)
    assert harness.count_tasks(key) > 1


def test_a_small_worker_retains_only_the_pieces_that_fit_its_memory():
    harness = Harness(RECOVERY_THRESHOLD - 1, held=list_sharing_ids("j", 40), has_peer_port=True)
    harness.add_worker("small", list_sharing_ids("j", 40), memory_bytes=3 << 20)
    harness.add_job("j", 40, reused="ab", paths=COLLECTED)
    for index in range(40):
        harness.deliver_pieces([*harness.keys, "small"], index)
    piece_bytes = harness.scheduler.window.cells[harness.cell_ids[0]].piece_bytes
    cancelled_keys = [key for index in range(40) for key in harness.list_cancelled(index)]
    assert set(cancelled_keys) == {"small"} and (39 - len(cancelled_keys)) * piece_bytes < 0.1 * (3 << 20)
    harness.commands.clear()
    for cell_id in harness.cell_ids:
        harness.send_event(events.PiecesWithdrawn(cell_id, ["small"]))
    assert harness.count_tasks("small") == 40 - len(cancelled_keys)


def test_only_a_tested_part_excuses_a_workers_interruptions():
    harness = Harness(RECOVERY_THRESHOLD + 1, has_peer_port=True)
    harness.add_job("j", paths=COLLECTED)
    authors, histories = harness.list_assignees(), harness.scheduler.fleet.histories
    [spare_key], [cell_id] = set(harness.keys) - set(authors), harness.cell_ids
    for key in harness.keys:
        histories[key].interruption_count = 5
    harness.send_event(events.PiecesChecked(cell_id, authors, [spare_key], False))
    assert all(histories[key].is_unreliable for key in harness.keys)
    harness.send_event(events.CellClosed(cell_id))
    assert [key for key in harness.keys if histories[key].is_unreliable] == [spare_key]


def test_a_piece_from_a_further_connection_ends_the_task_of_its_name():
    """Otherwise the cell would count the piece, and still expect it."""
    harness = Harness(has_peer_port=True)
    harness.add_job("j", paths=COLLECTED)
    key, cell = harness.list_assignees()[0], harness.scheduler.window.cells[harness.cell_ids[0]]
    harness.deliver_pieces([f"{key}/other"])
    assert len(cell.latencies_s) + len(cell.assignments) == RECOVERY_THRESHOLD
