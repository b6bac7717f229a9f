"""Only a verified piece resets a worker's penalties, and one honest restart causes none."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from privmm.coordinator.scheduler.workers import WorkerLinks
from privmm.coordinator.sessions import WorkerAccount
from privmm.protocol import messages
from privmm.protocol.messages import Release
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler
from tests.scheduling.harness import RECOVERY_THRESHOLD as R
from tests.scheduling.harness import STATUS, Harness, list_sharing_ids


def release_task(harness, key, cell_index=0):
    harness.send_event(events.WorkerReported(key, Release(harness.cell_ids[cell_index])))


def reset_link(harness, key):
    for is_connected in False, True:
        harness.send_event(events.ShardLinkChanged("c/0", key, is_connected))


def reconnect_worker(harness, key):
    harness.add_worker(key, list_sharing_ids("j"))


def is_overdue(harness, key):
    fleet = harness.scheduler.fleet
    return fleet.workers[key] in fleet.overdue


@pytest.mark.parametrize("give_up", [release_task, reset_link, reconnect_worker])
@pytest.mark.parametrize("limit", ["trusted", "compute"])
def test_a_cell_gets_other_workers_in_place_of_those_that_keep_giving_up(give_up, limit):
    """The three are among the only holders, and give up long before their tasks are late."""
    harness, hostile_keys = Harness(R + 1, held=list_sharing_ids("j")), ["w0", "w1", "w2"]
    for index in range(20):
        harness.add_worker(f"spare{index}")
    harness.add_job("j", reused="ab", limit=limit)
    for _ in range(5):
        for key in hostile_keys:
            give_up(harness, key)
        harness.advance(0.01)
        harness.deliver_shares()
    assert len(set(harness.list_assignees()) - set(hostile_keys)) >= R
    assert all(is_overdue(harness, key) for key in hostile_keys)


def test_pieces_of_other_cells_do_not_let_a_worker_block_one_cell():
    harness = Harness(R, held=list_sharing_ids("j", 2))
    harness.add_job("j", 2, reused="ab", limit="trusted")
    harness.add_worker("spare")
    release_task(harness, "w0")
    harness.deliver_pieces(["w0"], 1)
    harness.deliver_shares()
    assert not is_overdue(harness, "w0")
    assert len(set(harness.list_assignees()) - {"w0"}) >= R


def test_tasks_that_are_released_together_make_no_worker_overdue():
    harness = Harness(R, held=list_sharing_ids("j", 2))
    harness.add_job("j", 2, reused="ab")
    for cell_index in range(2):
        release_task(harness, "w0", cell_index)
        harness.advance()
    assert not is_overdue(harness, "w0")
    assert harness.count_tasks("w0") == 4


def restart_worker(harness, name, instance):
    """The new process has an empty cache."""
    harness.send_event(events.WorkerLeft(f"{name}/{instance - 1}"))
    harness.add_worker(f"{name}/{instance}")
    harness.advance()


def test_a_worker_that_returns_empty_again_and_again_gets_few_copies():
    harness = Harness(held=list_sharing_ids("j"))
    harness.add_job("j", 200, reused="ab")
    for instance in range(40):
        restart_worker(harness, "hostile", instance)
        harness.advance(0.05)
    assert 1 <= sum(key.startswith("hostile") for key in harness.list_recipients("jb-0")) <= 3


def test_restarts_between_verified_pieces_cost_nothing():
    harness = Harness(R - 1, held=list_sharing_ids("j", 8))
    harness.add_job("j", 8, reused="ab")
    for instance in range(8):
        restart_worker(harness, "honest", instance)
        key = f"honest/{instance}"
        assert key in harness.list_recipients("jb-0") and not is_overdue(harness, key)
        harness.deliver_shares()
        harness.deliver_pieces([key], instance)


def test_a_verified_piece_ends_the_penalty_of_several_restarts():
    harness = Harness(R - 1, held=list_sharing_ids("j", 8))
    harness.add_job("j", 8, reused="ab")
    for instance in range(3):
        restart_worker(harness, "honest", instance)
    harness.advance(3.0)
    harness.deliver_shares()
    assert "ja-7" not in harness.list_ordered_shares("honest/2")
    harness.deliver_pieces(["honest/2"])
    harness.deliver_shares()
    assert set(harness.list_ordered_shares("honest/2")) == set(list_sharing_ids("j", 8))
    assert not is_overdue(harness, "honest/2")


def test_reconnections_do_not_make_a_hung_worker_responsive():
    harness = Harness(R, held=list_sharing_ids("j"))
    harness.add_job("j", reused="ab")
    for _ in range(2):
        reconnect_worker(harness, "w0")
        harness.advance()
    harness.deliver_pieces(harness.keys[1:])
    harness.advance(10.0)
    reconnect_worker(harness, "w0")
    fleet = harness.scheduler.fleet
    assert fleet.list_keys(fleet.unresponsive) == ["w0"]
    harness.deliver_pieces(["w0"])
    assert not fleet.unresponsive


def test_an_untested_duplicate_hides_no_hang():
    harness = Harness(R, held=list_sharing_ids("j", 2))
    harness.add_job("j", 2, reused="ab")
    harness.deliver_pieces(["w0"], 1)
    harness.deliver_pieces(harness.keys[1:], 0)
    harness.advance(10.0)
    fleet = harness.scheduler.fleet
    assert fleet.workers["w0"] in fleet.unresponsive
    harness.send_event(events.PiecesChecked(harness.cell_ids[1], [], ["w0"], False))
    assert fleet.workers["w0"] in fleet.unresponsive


@pytest.mark.parametrize(
    ("listed_count", "session_s", "is_paused"), [(8192, 0.1, True), (8192, 60.0, False), (500, 0.1, False)]
)
def test_a_long_cache_list_delays_only_a_quick_reconnection(monkeypatch, listed_count, session_s, is_paused):
    clock = SimpleNamespace(now=1000.0)
    monkeypatch.setattr("privmm.coordinator.scheduler.workers.time", Mock(monotonic=lambda: clock.now))
    links, session = (
        WorkerLinks(Scheduler(Mock()), Mock(), Mock(), Mock()),
        Mock(key="w/0", account=WorkerAccount()),
    )
    sharing_ids = [f"{index:x}-0" for index in range(listed_count)]
    links.receive_message(session, messages.Register(STATUS, sharing_ids))
    assert session.account.budget.update_credit(clock.now) == 0
    clock.now += session_s
    links.remove_session(session)
    assert (session.account.budget.update_credit(clock.now) > 5) == is_paused
    assert is_paused or session.account.budget.update_credit(clock.now) == 0
