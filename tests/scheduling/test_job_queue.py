import itertools
from collections import Counter
from types import SimpleNamespace

import pytest

from privmm.coding.parameters import Code
from privmm.scheduling.job_queue import MAX_RUNNING_JOB_COUNT, JobQueue, get_size_class, should_group_by_b
from tests.coding.pipeline import create_layout

LARGE, SMALL, TINY = (10_000, 1000, 100), (1000, 100, 100), (10, 10, 10)


def add_jobs(queue, names, shape=LARGE, request="r", owner=None, client=""):
    """A name's two letters are its A and its B."""
    for name in names:
        queue.add_job(name, shape, (name[0], name[1]), request, owner, client_name=client)


def start_jobs(queue, is_lane_ready=lambda _: True):
    started = []
    for run_id in queue.iterate_startable_jobs(is_lane_ready):
        queue.set_running(run_id, True)
        started.append(run_id)
    return started


def test_only_jobs_with_little_work_and_small_matrices_are_express():
    assert get_size_class(TINY) == 0
    assert 0 < get_size_class((1, 1_000_000, 1)) <= get_size_class(SMALL) < get_size_class(LARGE)


def test_jobs_with_the_same_larger_input_run_together():
    for shape, expected in (LARGE, ["ax", "ay", "bx", "by"]), (LARGE[::-1], ["ax", "bx", "by", "ay"]):
        queue = JobQueue()
        add_jobs(queue, ["ax", "bx", "by", "ay"], shape)
        assert start_jobs(queue) == expected


@pytest.mark.parametrize(
    ("a_count", "b_count", "expected"),
    [(2, 6, ["ax", "bx", "ay", "by"]), (2, 3, ["ax", "ay", "bx", "by"]), (16, 6, ["ax", "ay", "bx", "by"])],
    ids=["only the As fit", "the Bs fit", "neither fit"],
)
def test_a_grid_passes_over_the_side_that_fits_the_caches(a_count, b_count, expected):
    layout = create_layout(Code(27, 1, 2, 30, 30, 4), (0, 30_000), (0, 2000), (0, 4000))  # 18 and 32 MB.
    fleet, queue = SimpleNamespace(worker_memory_bytes=180e6, worker_cache_bytes=180e6), JobQueue()
    for name in ["ax", "ay", "bx", "by"]:
        queue.add_job(name, LARGE, tuple(name), "r", None, should_group_by_b(layout, a_count, b_count, fleet))
    assert start_jobs(queue) == expected


def run_jobs(queue, cost_by_input=None, after_job=lambda name: None):
    """Serve the started job of the lowest group, as the scheduler does. Return the jobs in that order."""
    groups, order = {}, []
    while True:
        for name in start_jobs(queue):
            groups[name] = queue.assign_group(name, (cost_by_input or {}).get(name[0], 1.0), 1)
        if not groups:
            return order
        order.append(name := min(groups, key=groups.get))
        del groups[name]
        queue.remove_job(name)
        after_job(name)


@pytest.mark.parametrize("shape", [TINY, LARGE])
def test_each_job_of_an_interactive_client_passes_the_grids_of_two_others(shape):
    queue = JobQueue()
    for client, inputs in ("first", "ab"), ("second", "cd"):
        add_jobs(queue, [f"{a}x{index}" for a in inputs for index in range(100)], shape, client=client)
    submitted_names = []

    def submit_job(name):
        if name[0] != "i" and int(name[2:]) % 10 == 0:
            submitted_names.append((name, f"ix{len(submitted_names)}"))
            add_jobs(queue, [submitted_names[-1][1]], shape, name, client="interactive")

    order = run_jobs(queue, after_job=submit_job)
    assert max(order.index(later) - order.index(name) for name, later in submitted_names) <= 8


def test_clients_get_equal_time_whatever_their_jobs_cost():
    queue = JobQueue()
    for name in "ab":
        add_jobs(queue, [f"{name}x{index}" for index in range(400)], TINY, client=name)
    counts = Counter(name[0] for name in run_jobs(queue, {"a": 1.0, "b": 4.0})[:200])
    assert counts["a"] == pytest.approx(4 * counts["b"], rel=0.1)


def test_clients_alternate_by_cohort_so_that_each_is_sent_once():
    queue = JobQueue()
    for client, inputs in ("first", "abc"), ("second", "def"):
        add_jobs(queue, [f"{a}x{index}" for a in inputs for index in range(20)], client=client)
    assert "".join(key for key, _ in itertools.groupby(name[0] for name in run_jobs(queue))) == "adbecf"


def test_late_client_gets_no_credit_from_a_job_that_stalled():
    queue = JobQueue()
    add_jobs(queue, ["sx"], TINY, client="stalled")
    queue.assign_group(*start_jobs(queue), 1.0, 1)
    add_jobs(queue, [f"ax{index}" for index in range(400)], TINY, client="a")

    def end_stall(name):
        if name == "ax199":
            queue.remove_job("sx")
            add_jobs(queue, [f"bx{index}" for index in range(200)], TINY, client="b")

    assert Counter(name[0] for name in run_jobs(queue, after_job=end_stall)[200:300])["a"] >= 45


def test_many_clients_start_few_more_jobs_than_one():
    queue = JobQueue()
    for client in range(100):
        add_jobs(queue, [f"ax{client}-{index}" for index in range(10)], client=str(client))
    assert len(start_jobs(queue)) == 100


def test_later_request_joins_the_turn_of_its_input():
    queue = JobQueue()
    add_jobs(queue, ["ax", "ay"], request="first")
    add_jobs(queue, ["by"], request="other")
    queue.remove_job("ax")
    add_jobs(queue, ["au", "av"], request="second")
    assert start_jobs(queue) == ["ay", "au", "av", "by"]


def test_interleaved_jobs_have_one_group():
    queue = JobQueue()
    add_jobs(queue, ["ax", "ay", "az"])
    first, second, third = (queue.assign_group(name, 1.0, 2) for name in ("ax", "ay", "az"))
    assert first == second < third


def test_a_full_lane_delays_no_other_and_resumes_when_a_job_ends():
    queue = JobQueue()
    names = [f"ax{index}" for index in range(MAX_RUNNING_JOB_COUNT + 2)]
    add_jobs(queue, names)
    assert start_jobs(queue) == names[:-2]
    add_jobs(queue, ["by"], owner="consumer")
    add_jobs(queue, ["cz"], SMALL)
    assert start_jobs(queue) == ["cz", "by"]
    queue.remove_job(names[0])
    assert start_jobs(queue) == [names[-2]]


def test_a_lane_that_is_not_ready_keeps_its_jobs():
    queue = JobQueue()
    add_jobs(queue, ["ax"], owner="stalled")
    add_jobs(queue, ["by"])
    assert start_jobs(queue, lambda run_id: run_id != "ax") == ["by"]
    assert start_jobs(queue) == ["ax"]


def test_removed_and_suspended_jobs_do_not_start_and_a_requeued_one_starts_once():
    queue = JobQueue()
    add_jobs(queue, ["ax", "ay", "az"])
    queue.remove_job("ax")
    queue.suspend_job("ay")
    queue.set_running("az", False)
    assert start_jobs(queue) == ["az"]
    queue.set_running("ay", False)
    assert start_jobs(queue) == ["ay"]
    assert "ax" not in queue


def test_a_promoted_job_follows_only_express_jobs():
    queue = JobQueue()
    for name, shape in ("ax", SMALL), ("by", LARGE), ("cz", LARGE), ("dw", TINY):
        add_jobs(queue, [name], shape)
    queue.promote_job("cz")
    assert sorted(["ax", "by", "cz", "dw"], key=queue.get_position) == ["dw", "cz", "ax", "by"]
    assert sorted(start_jobs(queue)) == ["ax", "by", "cz", "dw"]


def test_promoted_jobs_run_in_order_of_their_deadlines():
    queue = JobQueue()
    for name, shape, deadline_at in ("ax", LARGE, 2e9 + 80), ("by", SMALL, 2e9 + 57):
        add_jobs(queue, [name], shape)
        queue.promote_job(name, deadline_at)
    add_jobs(queue, ["cz"], SMALL)
    assert sorted(["ax", "by", "cz"], key=queue.get_position) == ["by", "ax", "cz"]


def test_ended_jobs_leave_nothing_while_their_input_stays_in_use_and_their_lane_is_full():
    queue = JobQueue()
    for index in range(MAX_RUNNING_JOB_COUNT + 1):
        queue.add_job(f"first-{index}", LARGE, ("a", "b"), "first", None)
    start_jobs(queue)
    for index in range(10_000):
        queue.add_job(f"later-{index}", LARGE, ("a", "b"), index, None)
        queue.remove_job(f"later-{index}")
    [flow] = queue._classes[get_size_class(LARGE)].flows.values()
    assert len(queue._entries) == flow.job_count == MAX_RUNNING_JOB_COUNT + 1 and not flow.open_turns
    assert sum(map(len, queue._heaps.values())) < 4 * MAX_RUNNING_JOB_COUNT
    queue.remove_job("first-0")
    assert list(queue.iterate_startable_jobs(lambda _: True)) == [f"first-{MAX_RUNNING_JOB_COUNT}"]


def test_stream_of_requests_on_one_input_does_not_starve_an_older_job():
    queue = JobQueue()
    add_jobs(queue, ["ax0"], request=0)
    add_jobs(queue, ["by"], request="older")
    for index in (1, 2):  # Each arrives before the last one has ended.
        add_jobs(queue, [f"ax{index}"], request=index)
        queue.remove_job(f"ax{index - 1}")
    assert start_jobs(queue) == ["by", "ax2"]


def test_stream_of_requests_on_one_input_does_not_starve_an_older_grid():
    queue, ended = JobQueue(), []
    waiting = ["ax", "ay", "az"]
    add_jobs(queue, waiting)
    for index in range(9):
        waiting.append(f"aw{index}")
        add_jobs(queue, waiting[-1:], request=index)
        waiting.sort(key=queue.get_position)
        queue.remove_job(waiting[0])
        ended.append(waiting.pop(0))
    assert {"ax", "ay", "az"} <= set(ended)


@pytest.mark.parametrize("first_shape", [SMALL, LARGE])
def test_job_that_makes_no_progress_does_not_keep_a_stream_ahead_of_an_older_job(first_shape):
    queue = JobQueue()
    add_jobs(queue, ["aw"], first_shape, "waiting")
    add_jobs(queue, ["ax0"], SMALL, 0)
    add_jobs(queue, ["by"], SMALL, "older")
    for index in (1, 2):
        add_jobs(queue, [f"ax{index}"], SMALL, index)
        queue.remove_job(f"ax{index - 1}")
    assert queue.get_position("by") < queue.get_position("ax2")


def test_grids_with_waiting_large_jobs_do_not_keep_a_stream_ahead_of_an_older_job():
    queue = JobQueue()

    def add_grid(index):
        add_jobs(queue, [f"ax{index}"], SMALL, index)
        add_jobs(queue, [f"aw{index}"], LARGE, index)

    add_grid(0)
    add_jobs(queue, ["by"], SMALL, "older")
    for index in range(1, 5):
        add_grid(index)
        queue.remove_job(f"ax{index - 1}")
    assert queue.get_position("by") < queue.get_position("ax4")


def test_large_jobs_between_small_ones_do_not_keep_a_stream_ahead_of_an_older_job():
    queue = JobQueue()
    for index in range(10):
        for model_index, shape in enumerate([SMALL, *[LARGE] * 18, SMALL]):
            add_jobs(queue, [f"ax{index}-{model_index}"], shape, index)
        if index:
            queue.remove_job(f"ax{index - 1}-0")
        else:
            add_jobs(queue, ["by"], SMALL, "older")
    assert queue.get_position("by") < queue.get_position("ax9-0")


def test_express_grid_runs_few_jobs_at_once_only_while_another_client_competes():
    queue = JobQueue()
    add_jobs(queue, [f"ax{index}" for index in range(2000)], TINY, client="grid")
    add_jobs(queue, ["bx"], TINY, client="interactive")
    queue.remove_job("bx")
    counts = []
    while names := start_jobs(queue):
        counts.append(len(names))
        for name in names:
            queue.remove_job(name)
    assert counts[0] <= MAX_RUNNING_JOB_COUNT / 8 and max(counts) == MAX_RUNNING_JOB_COUNT


def test_concurrent_requests_of_a_busy_client_all_start_beside_many_other_clients():
    queue = JobQueue()
    for index, client in enumerate(["busy"] * 20 + list(map(str, range(40)))):
        queue.add_job(str(index), TINY, ("a", "b"), index, None, client_name=client, is_bulk=False)
    assert len(start_jobs(queue)) == 60


def test_turn_of_a_consumer_that_returns_after_a_failover_precedes_its_later_turns():
    queue = JobQueue()
    add_jobs(queue, ["ax", "bx", "cx"], owner="absent")
    add_jobs(queue, ["cy", "dy"], owner="present")
    groups = {name: queue.assign_group(name, 1.0, 1) for name in ["cy", "dy", "ax", "bx", "cx"]}
    assert sorted(groups, key=groups.get) == ["ax", "bx", "cx", "cy", "dy"]


def test_late_turn_does_not_take_a_finish_time_from_another_size_class():
    queue = JobQueue()
    add_jobs(queue, ["ax"], owner="absent")
    add_jobs(queue, ["bx"], SMALL, owner="absent")
    add_jobs(queue, ["cy"], owner="present")
    groups = {name: queue.assign_group(name, cost_s, 1) for name, cost_s in [("bx", 0), ("cy", 1), ("ax", 1)]}
    assert groups["cy"] < groups["ax"]
