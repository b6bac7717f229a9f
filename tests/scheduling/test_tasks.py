"""Who gets a task, and what happens when it is late. Each test is for one rule."""

import pytest
from msgspec.structs import replace

from privmm.protocol.messages import StatusReport
from privmm.scheduling import events
from tests.scheduling.harness import RECOVERY_THRESHOLD as R
from tests.scheduling.harness import Harness, list_sharing_ids


def start_cached_job(stripes=1, worker_count=20, limit="compute", **status):
    harness = Harness(worker_count, held=list_sharing_ids("j", stripes), **status)
    harness.add_job("j", stripes, reused="ab", limit=limit)
    return harness


@pytest.fixture
def straggling():
    """All pieces but that of w6 took 1 s."""
    harness = start_cached_job()
    harness.advance(1.0)
    harness.deliver_pieces(harness.keys[: R - 1])
    return harness


def start_with_overdue_worker():
    """w6 has an overdue task on the first cell, which w7 and w8 race."""
    harness = start_cached_job()
    harness.advance(1.0)
    harness.deliver_pieces(harness.keys[: R - 1])
    harness.advance(3.2)
    return harness


def test_a_cell_gets_exactly_the_recovery_threshold():
    harness = start_cached_job()
    harness.advance(3.0)
    assert harness.list_assignees() == harness.keys[:R]


def test_a_second_piece_from_one_point_is_replaced():
    harness = start_cached_job()
    harness.send_event(events.PiecesChecked(harness.cell_ids[0], ["w0"], ["w1"], False))
    harness.advance()
    assert harness.list_assignees() == harness.keys[: R + 1]


def test_a_lost_worker_is_replaced_at_once():
    harness = start_cached_job()
    harness.send_event(events.WorkerLeft("w0"))
    harness.advance()
    assert harness.list_assignees()[R:] == ["w7"]


def test_idle_workers_come_before_busy_ones():
    harness = start_cached_job(stripes=2, worker_count=2 * R)
    harness.deliver_pieces(harness.keys[-3:], 1)
    harness.add_job("k")
    assert harness.list_assignees(2)[:3] == harness.keys[-3:]


def test_successive_cells_go_to_different_workers():
    harness = start_cached_job()
    harness.deliver_pieces(harness.keys[:R])
    harness.add_job("k")
    assert harness.list_assignees(1) == harness.keys[R : 2 * R]


def test_a_worker_holds_two_long_tasks():
    harness = start_cached_job(stripes=20, link_bytes_per_second=1e15)
    assert {harness.count_tasks(key) for key in harness.keys} == {2}


def test_a_worker_holds_more_tasks_if_they_are_shorter_than_a_round_trip():
    assert start_cached_job(stripes=40, macs_per_second=2e10).count_tasks("w0") > 5


def test_a_worker_holds_no_more_short_tasks_than_fit_its_memory():
    harness = start_cached_job(stripes=40, macs_per_second=2e10, memory_bytes=6 << 20)
    assert harness.count_tasks("w0") == 3


def test_a_late_task_is_raced_by_two_idle_holders(straggling):
    straggling.advance(0.2)
    assert straggling.list_assignees()[R:] == []
    straggling.advance(0.2)
    assert straggling.list_assignees()[R:] == ["w7", "w8"]
    straggling.deliver_pieces(["w8"])
    assert straggling.list_cancelled() == ["w6", "w7"]


def test_a_busy_worker_races_no_task():
    harness = start_cached_job(stripes=2, worker_count=2 * R)
    harness.deliver_pieces(harness.list_assignees()[1:])
    harness.advance(1.4)
    assert len(harness.list_assignees()) == R


def test_a_worker_that_was_late_races_only_if_no_other_is_idle():
    harness = start_cached_job(worker_count=R + 3)
    harness.advance(1.0)
    harness.deliver_pieces(harness.keys[: R - 1])
    harness.advance(0.4)
    harness.deliver_pieces(["w7"])
    for key in "w8", "w9":
        harness.send_event(events.WorkerLeft(key))
    for key in "new0", "new1":
        harness.add_worker(key, list_sharing_ids("j"))
    harness.add_job("k", a="ja", b="jb", reused="ab")
    harness.advance(1.0)
    harness.deliver_pieces(harness.list_assignees(1)[1:], 1)
    harness.advance(0.4)
    assert len(harness.list_assignees(1)) == R + 2
    assert "w6" not in harness.list_assignees(1)


def test_late_spare_tasks_are_raced_by_two_each(straggling):
    straggling.advance(1.8)
    assert len(straggling.list_assignees()) == R + 2 + 4


def test_no_task_is_late_until_all_but_a_tenth_of_the_fleet_has_answered():
    harness = start_cached_job()
    harness.deliver_pieces(harness.keys[: R - 3])
    harness.advance(3.0)
    assert len(harness.list_assignees()) == R


def test_no_task_is_late_while_the_others_were_as_slow():
    harness = start_cached_job()
    harness.advance(3.0)
    harness.deliver_pieces(harness.keys[: R - 1])
    harness.advance(0.7)
    assert len(harness.list_assignees()) == R


def test_an_idle_fleet_races_the_last_task_after_two_task_times_without_a_piece():
    harness = start_cached_job()
    harness.send_event(events.PiecesChecked(harness.cell_ids[0], [], [], True))
    harness.advance(20.0)
    harness.deliver_pieces(harness.keys[: R - 1])
    harness.advance(2.2)
    assert len(harness.list_assignees()) == R + 2


def test_no_task_is_late_before_the_tasks_ahead_of_it_can_have_ended():
    harness = start_cached_job(stripes=2, worker_count=R + 1)
    assignees = harness.list_assignees(1)
    harness.deliver_pieces(assignees[:-1], 1)
    harness.deliver_pieces(harness.list_assignees(0), 0)
    harness.advance(2.0)
    assert harness.list_assignees(1) == assignees
    harness.advance(1.0)
    assert len(harness.list_assignees(1)) == R + 1


def test_no_task_is_late_before_its_shares_can_have_arrived():
    harness = Harness(link_bytes_per_second=2e5)
    harness.add_job("j")
    harness.deliver_pieces(harness.keys[: R - 1])
    harness.advance(12.0)
    assert len(harness.list_assignees()) == R


def test_a_machine_with_more_threads_is_late_sooner():
    harness = Harness(0)
    for index in range(20):
        thread_count = 8 if index % 2 == 0 else 1
        harness.add_worker(f"w{index}", thread_count=thread_count, macs_per_second=thread_count * 4e7)
    harness.add_job("j")
    harness.deliver_pieces([f"w{index}" for index in range(R - 1)])
    harness.advance(0.5)
    assert len(harness.list_assignees()) > R


def test_no_task_is_late_while_pieces_wait_for_the_shard(straggling):
    straggling.deliver_pieces([], is_backlogged=True)
    straggling.advance(60.0)
    assert len(straggling.list_assignees()) == R


def test_no_task_is_overdue_while_the_shards_can_be_sending_earlier_shares():
    harness = Harness(2000)
    harness.add_job("j", reused="ab")
    harness.advance(10.0)
    assert len(harness.list_assignees()) == R


def test_no_task_is_overdue_while_the_median_piece_was_as_slow():
    harness = start_cached_job()
    harness.advance(3.0)
    harness.deliver_pieces(harness.keys[:3])
    harness.advance(8.0)
    assert len(harness.list_assignees()) == R


def test_an_overdue_worker_gets_one_task_that_does_not_count():
    harness = start_with_overdue_worker()
    harness.send_event(events.StopJob("j"))
    harness.add_job("k", 20)
    [index] = [index for index in range(1, 21) if "w6" in harness.list_assignees(index)]
    assert len(harness.list_assignees(index)) == R + 1


@pytest.mark.parametrize(("delay_s", "is_overdue"), [(1.0, False), (10.0, True)])
def test_an_overdue_worker_counts_again_only_after_a_piece_in_time(delay_s, is_overdue):
    harness = start_with_overdue_worker()
    harness.send_event(events.StopJob("j"))
    harness.add_job("k", 3)
    [index] = [index for index in range(1, 4) if "w6" in harness.list_assignees(index)]
    harness.advance(delay_s)
    harness.deliver_pieces(["w6"], index)
    fleet = harness.scheduler.fleet
    assert (fleet.workers["w6"] in fleet.overdue) == is_overdue


def test_all_tasks_of_an_overdue_worker_are_replaced():
    harness = start_cached_job(stripes=2, worker_count=R)
    harness.advance(1.0)
    harness.deliver_pieces(harness.keys[:-1])
    harness.advance(3.2)
    harness.add_worker("new", list_sharing_ids("j", 2))
    harness.advance()
    assert "new" in harness.list_assignees(1)


def test_a_cell_that_nobody_serves_makes_no_worker_overdue():
    harness = start_cached_job()
    harness.advance(4.2)
    assert len(harness.list_assignees()) == 2 * R
    assert not harness.scheduler.fleet.overdue


def test_holders_come_before_workers_that_await_the_shares():
    harness = Harness(R)
    for index in range(R):
        harness.add_worker(f"holder{index}", list_sharing_ids("j"))
    harness.add_job("j", reused="ab")
    assert all(key.startswith("holder") for key in harness.list_assignees())


def test_a_share_that_one_cell_uses_is_sent_while_the_reused_one_is_in_transit():
    harness = Harness()
    harness.add_job("j", 2, limit="link")
    assert len(harness.list_recipients("ja-0")) == R


@pytest.mark.parametrize(("limit", "task_count"), [("trusted", R), ("link", 0)])
def test_tasks_precede_their_shares_unless_links_are_the_limit(limit, task_count):
    harness = Harness()
    harness.add_job("j", reused="ab", limit=limit)
    assert len(harness.list_assignees()) == task_count


def test_a_stall_is_reported_if_too_few_workers_on_slow_links_take_their_shares():
    harness = Harness(R + 1)
    harness.add_job("j", reused="ab", limit="link")
    harness.deliver_shares(harness.keys[:5])
    harness.deliver_pieces(harness.keys[:5])
    harness.advance(30.0)
    assert harness.stalls[-1] == 5


def test_no_early_stall_is_reported_while_slow_links_carry_the_shares_of_other_cells():
    harness = Harness(R + 1)
    harness.add_job("j", 2, reused="ab", limit="link")
    harness.deliver_shares(harness.keys[:5])
    harness.deliver_pieces(harness.keys[:5])
    harness.advance(29.0)
    assert not harness.stalls


@pytest.mark.parametrize(("inner", "is_stalled"), [(1000, True), (400_000, False)])
def test_only_large_shares_in_transit_delay_a_stall(inner, is_stalled):
    harness = Harness(R, shard_memory_bytes=1 << 33, memory_bytes=1 << 33)
    harness.add_job("j", inner=inner)
    harness.deliver_pieces(harness.keys[:3])
    harness.advance(10.0)
    assert bool(harness.stalls) == is_stalled


def test_no_stall_is_reported_while_the_missing_workers_await_a_later_wave():
    harness = Harness(R - 2, held=["b-0", "a-0", "other-0"], memory_bytes=20 << 20, link_bytes_per_second=1e6)
    harness.add_job("first", b="b", a="other", reused="ab")
    for key in "slow0", "slow1":
        harness.add_worker(key, ["b-0"])
    harness.advance()
    harness.add_job("j", b="b", a="a", reused="ab", group=(1,))
    harness.deliver_pieces(harness.list_assignees(1), 1)
    harness.advance(9.0)
    assert (harness.list_recipients("a-0"), harness.stalls) == ([], [])


def test_no_stall_is_reported_before_a_slow_link_can_have_carried_the_shares():
    harness = Harness(R + 1, link_bytes_per_second=1e4)
    harness.add_job("j", reused="ab", limit="link")
    harness.advance(400.0)
    assert not harness.stalls


def test_no_stall_is_reported_while_slow_links_carry_the_shares_of_other_cells():
    harness = Harness(2, held=["otherb-0"], link_bytes_per_second=1e4)
    harness.add_job("other", reused="ab", limit="link", group=(1,))
    for index in range(R - 2):
        harness.add_worker(f"holder{index}", list_sharing_ids("j"))
    harness.add_job("j", reused="ab", limit="link")
    harness.deliver_pieces(harness.list_assignees(1), 1)
    harness.advance(100.0)
    assert not harness.stalls


def test_at_most_a_quarter_of_the_fleet_is_overdue():
    harness = start_cached_job(stripes=3)
    harness.advance(1.0)
    for index in range(3):
        harness.deliver_pieces(harness.list_assignees(index)[:3], index)
    harness.advance(3.2)
    assert len(harness.scheduler.fleet.overdue) == 5


def test_a_task_brings_its_shares_if_no_link_has_room_for_them():
    harness = Harness(link_bytes_per_second=1e6)
    harness.add_job("large", 40, reused="ab", limit="link", size_class=2)
    harness.add_job("small", reused="ab", limit="trusted")
    assert len(harness.list_recipients("smalla-0")) == R


@pytest.mark.parametrize("is_cached", [False, True])
def test_an_express_cell_gets_extra_tasks_on_the_holders_of_most_shares_however_busy(is_cached):
    harness = Harness(2 * R, held=["tinyb-0"] * is_cached)
    for index in range(R + 1):
        harness.add_worker(f"holder{index}", ["tinyb-0", *["tinya-0"] * is_cached])
    harness.add_job("large", 40)
    harness.add_job("tiny", size_class=0)
    assert sorted(harness.list_assignees(-1)) == [f"holder{index}" for index in range(R + 1)]


@pytest.mark.parametrize(("is_cached", "expected_count"), [(True, 7), (False, 2)])
def test_a_cached_share_does_not_count_toward_the_express_queue(is_cached, expected_count):
    """On these links a piece takes 15 ms, and two shares take 300 ms."""
    held = list_sharing_ids("tiny", 10) * is_cached
    harness = Harness(R, held=held, macs_per_second=1e12, link_bytes_per_second=4e6)
    harness.add_job("tiny", 10, size_class=0, limit="link")
    assert {harness.count_tasks(key) for key in harness.keys} == {expected_count}


def test_a_draining_worker_and_one_without_the_memory_get_no_task():
    harness = Harness()
    harness.send_event(events.WorkerReported("w0", StatusReport(replace(harness.status, is_draining=True))))
    harness.add_worker("w1", memory_bytes=1 << 20)
    harness.add_job("j", 10)
    assert harness.count_tasks("w0") == harness.count_tasks("w1") == 0


def test_a_worker_beyond_the_holder_limit_is_replaced_and_not_asked_again():
    harness = Harness(R + 1)
    harness.add_job("j")
    harness.send_event(events.TransferAborted("ja-0", ["w0", "w1"], True))
    harness.advance(0.6)
    assert harness.list_assignees()[R:] == ["w7"]
    assert harness.stalls[0] == R + 1


def test_a_stall_is_reported_only_after_the_timeout():
    harness = start_cached_job(worker_count=R)
    harness.send_event(events.WorkerLeft("w0"))
    harness.advance(1.9)
    assert not harness.stalls
    harness.advance(0.7)
    assert harness.stalls[0] == R - 1


def test_a_stall_waits_for_many_times_the_slowest_piece():
    harness = start_cached_job(worker_count=R)
    harness.advance(2.0)
    harness.deliver_pieces(harness.keys[1:])
    harness.advance(15.0)
    assert not harness.stalls
    harness.advance(2.0)
    assert harness.stalls[0] == R - 1


def test_no_stall_is_reported_while_enough_workers_serve_other_cells():
    harness = start_cached_job(stripes=12, worker_count=R)
    for index in range(1, 12):
        harness.advance(1.0)
        harness.deliver_pieces(harness.keys, index)
    assert not harness.stalls


def test_a_cell_without_a_piece_says_nothing_of_the_fleet():
    harness = start_cached_job(worker_count=R + 2)
    harness.advance(7.0)
    assert set(harness.stalls) == {0}
