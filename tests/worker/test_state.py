"""A worker's decisions, without I/O."""

import random

import pytest

from privmm.protocol import messages
from privmm.protocol.commands import Cancel, Forget, Task
from privmm.protocol.specs import ShareSpec, WorkerStatus
from privmm.worker.share_cache import ShareCache
from privmm.worker.state import WorkerState

SMALL_WIDTH, LARGE_WIDTH = 4, 512


def create_task(cell_id, shard, width=LARGE_WIDTH, size_class=1, name="set"):
    a, b = (ShareSpec(f"{name}{side}{width}-0", side, (1, 1, 1), 1, width, 32, 32) for side in "ab")
    return Task(cell_id, size_class, shard, a, b)


class Driver:
    """Records the actions of a WorkerState whose memory holds two large shares."""

    def __init__(self, thread_count=1):
        self.reports, self.offers, self.pieces, self.running = [], [], [], []
        self.shard_names = {"s0", "s1"}
        memory_bytes = 2 * create_task(0, None).a.resident_bytes
        self.cache = ShareCache(self, memory_bytes, 0, {}, self.send_report, lambda: self.state.start_tasks())
        self.state = WorkerState(self, self.cache, self.shard_names, thread_count)

    def receive_shares(self, task):
        for spec in task.a, task.b:
            if share := self.cache.begin_tiles(spec, range(1)):
                self.cache.finish_tiles(share, range(1))

    def finish_computation(self):
        task = self.running.pop(0)
        self.state.finish_computation(task, f"piece of {task.command.cell_id}", 1.0)

    def run_task(self, task):
        self.state.receive_command(task)
        self.receive_shares(task)
        self.finish_computation()

    def allocate_buffer(self, spec):
        return spec

    def get_status(self):
        return WorkerStatus(0, 0)

    def start_computation(self, task, a, b):
        self.running.append(task)

    def cancel_computation(self, task):
        assert task in self.running

    def send_report(self, message, is_urgent=True):
        self.reports.append(message)
        if is_urgent:
            self.flushed_count = len(self.reports)

    def send_offer(self, shard, offer):
        assert shard in self.shard_names
        self.offers.append((shard, offer.cell_id))

    def send_piece(self, shard, task, piece):
        assert shard in self.shard_names and piece == f"piece of {task.cell_id}"
        self.pieces.append((shard, task.cell_id))


def test_a_small_piece_is_pushed_and_a_large_one_awaits_its_grant():
    driver = Driver()
    driver.run_task(create_task(1, "s0", SMALL_WIDTH))
    driver.run_task(create_task(2, "s0"))
    assert (driver.pieces, driver.offers) == ([("s0", 1)], [("s0", 2)])
    assert [item for item in driver.reports if type(item) is messages.PieceHeld] == [messages.PieceHeld(2)]
    driver.state.receive_grant(2)
    assert (driver.pieces, driver.state.tasks) == ([("s0", 1), ("s0", 2)], {})


@pytest.mark.parametrize("width", [SMALL_WIDTH, LARGE_WIDTH])
def test_a_held_piece_outlives_its_shares_and_a_lost_connection_until_a_shard_is_named(width):
    driver = Driver()
    driver.run_task(create_task(1, None, width))
    assert messages.PieceHeld(1) in driver.reports
    driver.receive_shares(create_task(2, None, name="other"))
    assert all(key.startswith("other") for key in driver.cache.resident)
    driver.shard_names.remove("s0")
    driver.state.release_stranded_pieces()
    driver.state.receive_grant(1)
    assert driver.pieces == driver.offers == []
    driver.state.receive_command(create_task(1, "s1", width))
    driver.state.receive_grant(1)
    assert (driver.pieces, driver.running) == ([("s1", 1)], [])


def test_finished_pieces_are_reported_together_before_the_queue_is_short():
    driver = Driver()
    driver.receive_shares(create_task(0, None))
    for cell_id in range(6):
        driver.state.receive_command(create_task(cell_id, None))
    unsent_counts = []
    for _ in range(4):
        driver.finish_computation()
        unsent_counts.append(len(driver.reports) - driver.flushed_count)
    assert any(unsent_counts[:2]) and not any(unsent_counts[2:])


def test_a_shard_that_is_named_during_the_computation_gets_the_offer():
    driver = Driver()
    driver.receive_shares(create_task(1, None))
    for shard in None, "s1":
        driver.state.receive_command(create_task(1, shard))
    driver.finish_computation()
    assert (driver.offers, driver.running) == ([("s1", 1)], [])


def test_an_offered_piece_is_released_with_its_connection():
    driver = Driver()
    driver.run_task(create_task(1, "s0"))
    driver.shard_names.remove("s0")
    driver.state.release_stranded_pieces()
    assert (driver.reports[-1], driver.state.tasks) == (messages.Release(1), {})


def test_the_oldest_cell_runs_first_and_an_express_task_beside_it():
    driver = Driver()
    tasks = [create_task(3, "s0"), create_task(2, "s0"), create_task(4, "s0", size_class=0)]
    for task in tasks:
        driver.state.receive_command(task)
    driver.receive_shares(tasks[0])
    assert [task.command.cell_id for task in driver.running] == [4, 2]


@pytest.mark.parametrize("seed", range(20))
def test_random_events_send_only_right_pieces_and_leave_no_share_pinned(seed):
    generator, driver = random.Random(seed), Driver()
    state = driver.state
    for _ in range(500):
        cell_id, shard = generator.randrange(6), generator.choice([None, "s0", "s1"])
        task = create_task(cell_id, shard, (SMALL_WIDTH, LARGE_WIDTH)[cell_id % 2], cell_id % 3)
        match generator.randrange(12):
            case 0 | 1 | 2:
                state.receive_command(task)
            case 3 | 4:
                driver.receive_shares(task)
            case 5 | 6 if driver.running:
                driver.finish_computation()
            case 7:
                state.receive_grant(cell_id)
            case 8:
                state.receive_command(Cancel(cell_id))
            case 9:
                driver.shard_names ^= {"s0"}
                state.release_stranded_pieces()
            case 10 if generator.random() < 0.1:
                state.receive_command(Forget([task.a.sharing_id.removesuffix("-0")]))
            case 11 if generator.random() < 0.3:
                state.register()
        assert len({task.is_express for task in driver.running}) == len(driver.running)
    assert driver.pieces
    state.cancel_tasks()
    while driver.running:
        driver.finish_computation()
    driver.receive_shares(create_task(0, None, name="other"))
    assert all(key.startswith("other") for key in driver.cache.resident)


def test_shares_of_queued_tasks_stay_within_the_memory_budget():
    driver = Driver()
    tasks = [create_task(index, "s0", name=f"set{index}") for index in range(3)]
    for task in tasks:
        driver.state.receive_command(task)
        driver.receive_shares(task)
    assert (
        sum(share.spec.resident_bytes for share in driver.cache.resident.values())
        <= 2 * tasks[0].a.resident_bytes
    )
    assert messages.ShareLost(tasks[1].a.sharing_id) in driver.reports
    for task in tasks:
        driver.receive_shares(task)
        driver.finish_computation()
    assert driver.offers == [("s0", index) for index in range(3)]


def queue_tasks(thread_count, task_count):
    """All tasks become ready at once, when their shares arrive."""
    driver = Driver(thread_count)
    for cell_id in range(task_count):
        driver.state.receive_command(create_task(cell_id, "s0"))
    driver.receive_shares(create_task(0, "s0"))
    return driver


@pytest.mark.parametrize(
    ("thread_count", "task_count", "expected"),
    [(2, 4, [1, 1]), (8, 6, [4, 4]), (2, 3, [2]), (1, 6, [1]), (3, 6, [3])],
)
def test_two_tasks_of_a_long_queue_run_on_half_of_the_threads_each(thread_count, task_count, expected):
    assert [task.thread_count for task in queue_tasks(thread_count, task_count).running] == expected


def test_no_thread_of_a_pair_idles_and_a_later_task_gets_all_threads_again():
    driver = queue_tasks(2, 4)
    for cell_ids in [0, 1], [1, 2], [2, 3], [3]:
        assert [(task.command.cell_id, task.thread_count) for task in driver.running] == [
            (cell_id, 1) for cell_id in cell_ids
        ]
        driver.finish_computation()
    driver.state.receive_command(create_task(4, "s0"))
    assert [task.thread_count for task in driver.running] == [2]


def test_a_cancelled_task_keeps_its_threads_until_the_kernel_returns():
    driver = queue_tasks(2, 4)
    driver.state.receive_command(Cancel(0))
    assert len(driver.running) == 2
    driver.finish_computation()
    assert [task.command.cell_id for task in driver.running] == [1, 2]


def test_the_speed_of_a_task_on_half_of_the_threads_counts_twice():
    drivers = queue_tasks(2, 4), queue_tasks(2, 1)
    for driver in drivers:
        driver.finish_computation()
    paired_rate, single_rate = (driver.state.compute_rate.get_rate() for driver in drivers)
    assert paired_rate == 2 * single_rate
