"""Which cells open, and on which shard. Each test is for one rule."""

import pytest
from msgspec.structs import replace

from privmm.planning.memory import count_window_cells
from privmm.protocol.commands import OpenCell, Preload
from privmm.scheduling import events
from privmm.scheduling.fleet import measure_pace, summarize_fleet
from tests.scheduling.harness import RECOVERY_THRESHOLD, STATUS, Harness, build_spec

FOUR_CELL_MEMORY_BYTES = 4_600_000
"""A cell has 420 KB of pieces and a block of 198 KB."""


def list_open_blocks(harness):
    return sorted(
        (block.job.spec.run.run_id, block.index) for block in harness.scheduler.window.blocks.values()
    )


def decode_cells(harness):
    """Decode cells until none opens. Their blocks stay, as if they awaited a consumer."""
    while cell_ids := list(harness.scheduler.window.cells):
        for cell_id in cell_ids:
            harness.send_event(events.CellClosed(cell_id))
        harness.advance()


def test_the_window_follows_from_the_memory_of_the_shards():
    harness = Harness(shard_count=2, shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    harness.add_job("j", 100)
    assert [shard for shard, _ in harness.list_commands(OpenCell)] == ["c/0", "c/1"] * 4


def test_each_size_class_has_a_bounded_window():
    harness = Harness(shard_count=2)
    harness.add_job("large", 1000, size_class=2)
    large_count = len(harness.cell_ids)
    harness.add_job("small", 1000)
    assert large_count == count_window_cells(2)
    assert len(harness.cell_ids) == 2 * large_count


def test_a_cell_that_fits_no_shard_opens_alone():
    harness = Harness(shard_memory_bytes=1 << 20)
    harness.add_job("j", 5)
    assert len(harness.cell_ids) == 1


def test_blocks_that_await_a_slow_disk_keep_further_cells_closed():
    harness = Harness(shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    harness.add_job("j", 100)
    decode_cells(harness)
    [shard] = harness.scheduler.fleet.live_shards
    assert shard.reserved_bytes <= shard.capacity_bytes
    for block_id in list(harness.scheduler.window.blocks):
        harness.send_event(events.ReleaseBlock(block_id))
    harness.advance()
    assert shard.cell_count == 4


def test_a_small_job_opens_a_cell_on_a_shard_that_a_large_one_fills():
    harness = Harness(shard_memory_bytes=4 * FOUR_CELL_MEMORY_BYTES)
    harness.add_job("large", 100, size_class=2)
    harness.add_job("small", 100)
    assert ("small", 0) in list_open_blocks(harness)


def test_jobs_of_one_group_advance_together_and_a_promoted_job_goes_first():
    harness = Harness(0, shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    for name, group, stripes in ("a", (1,), 9), ("b", (1,), 9), ("c", (2,), 9), ("d", (3,), 1):
        harness.add_job(name, stripes, group=group)
    harness.send_event(events.PromoteJob("d", 1, (0,)))
    harness.add_worker("w")
    harness.advance()
    assert list_open_blocks(harness) == [("a", 0), ("a", 1), ("b", 0), ("d", 0)]


def test_a_stripe_returns_to_the_shard_that_has_its_projection():
    harness = Harness(shard_count=4)
    for name in "jk":
        harness.add_job(name, 4, a="a", reused="a")
    opened = harness.list_commands(OpenCell)
    assert all(shard == command.a_segments[0].shard for shard, command in opened[4:])


def test_successive_cells_open_on_different_coordinators():
    harness = Harness(0, shard_count=0)
    for name in ("c/0", "c/1", "d/0", "d/1"):
        harness.send_event(events.ShardJoined(name, 1 << 30))
    harness.add_worker("w")
    harness.add_job("j", 2)
    assert [shard for shard, _ in harness.list_commands(OpenCell)] == ["c/0", "d/0"]


def test_a_slow_consumer_stops_only_its_own_jobs():
    harness = Harness(shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    harness.add_job("streamed", 100, consumer="c")
    harness.add_job("stored", 1, group=(1,))
    decode_cells(harness)
    assert list_open_blocks(harness) == [("stored", 0), *(("streamed", index) for index in range(7))]


def test_a_consumer_gets_whole_rows_of_blocks():
    harness = Harness(shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    harness.add_job("j", 100, groups=5, consumer="c")
    decode_cells(harness)
    assert len(list_open_blocks(harness)) == 10


def test_a_lost_block_is_computed_again_for_a_consumer_that_has_no_room():
    harness = Harness(shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    harness.add_job("j", 100, groups=5, consumer="c")
    decode_cells(harness)
    harness.send_event(events.ReleaseBlock(min(harness.scheduler.window.blocks), is_lost=True))
    harness.advance()
    assert ("j", 0) in list_open_blocks(harness)


def test_the_inner_parts_of_one_block_leave_room_for_other_blocks():
    harness = Harness(shard_count=2)
    harness.add_job("j", 2, parts=200)
    first, second = harness.scheduler.window.blocks.values()
    assert 1 < len(first.cells) == len(second.cells) < 200
    decode_cells(harness)
    assert len(harness.cell_ids) == 400


def test_a_large_share_of_b_is_read_from_disk_ahead_of_its_tasks():
    harness = Harness(held=["largeb-0", "smallb-0"])
    harness.add_job("small", 2)
    harness.add_job("large", 2, inner=50_000)
    assert [(key, item.share.sharing_id) for key, item in harness.list_commands(Preload)] == [
        (key, "largeb-0") for key in harness.keys
    ]


def test_the_next_jobs_share_of_b_is_read_from_disk_in_the_middle_of_a_job():
    harness = Harness(held=["firstb-0", "secondb-0"])
    harness.add_job("first", 400, inner=50_000)
    harness.add_job("second", 400, inner=50_000)
    decode_cells(harness)
    commands = [command for _, command in harness.commands if isinstance(command, OpenCell | Preload)]
    index = commands.index(
        next(c for c in commands if isinstance(c, Preload) and "second" in c.share.sharing_id)
    )
    assert 0 < sum(isinstance(command, OpenCell) for command in commands[:index]) <= 200


def test_a_shard_is_used_once_nearly_all_workers_reach_it_and_until_half_do_not():
    harness = Harness()
    scheduler = harness.scheduler
    harness.send_event(events.ShardJoined("new/0", 1 << 30))
    for keys, is_connected, live_count in (
        (harness.keys[:17], True, 1),
        (harness.keys[17:], True, 2),
        (harness.keys[:10], False, 2),
        (harness.keys[10:11], False, 1),
    ):
        for key in keys:
            harness.send_event(events.ShardLinkChanged("new/0", key, is_connected))
        harness.advance()
        assert len(scheduler.fleet.live_shards) == live_count


def test_an_idle_scheduler_asks_for_no_wakeup():
    harness = Harness()
    harness.add_job("j")
    harness.send_event(events.StopJob("j"))
    harness.advance()
    assert harness.scheduler.advance_at == float("inf")


def test_a_tenth_that_misreports_cannot_set_the_pace():
    slow = replace(STATUS, macs_per_second=1e7, link_bytes_per_second=3e8)
    for liar in (
        replace(STATUS, memory_bytes=0, macs_per_second=1.0, link_bytes_per_second=1.0),
        replace(
            STATUS, memory_bytes=1 << 50, thread_count=999, macs_per_second=1e15, link_bytes_per_second=1e15
        ),
    ):
        assert measure_pace([liar] * 30 + [slow] * 150 + [STATUS] * 120) == measure_pace([STATUS])


def test_a_few_workers_that_have_measured_cannot_set_the_pace():
    unmeasured, liar = replace(STATUS, link_bytes_per_second=0.0), replace(STATUS, link_bytes_per_second=1e15)
    assert measure_pace([liar] * 30 + [unmeasured] * 270) == measure_pace([unmeasured])


def test_similar_fleets_have_one_summary():
    paces = (measure_pace([replace(STATUS, macs_per_second=rate)]) for rate in (3.3e7, 3.5e7))
    assert len({summarize_fleet(pace, 1, 0, 1, 1) for pace in paces}) == 1


def test_the_jobs_of_many_consumers_do_not_all_advance_together():
    """A worker needs the B of each job with an open cell in its memory."""
    harness = Harness(shard_count=8, shard_memory_bytes=FOUR_CELL_MEMORY_BYTES)
    for index in range(8):
        harness.add_job(f"j{index}", 100, group=(index,), consumer=f"c{index}")
    for block_id in list(harness.scheduler.window.blocks):
        harness.send_event(events.ReleaseBlock(block_id))
    harness.advance()
    assert len({run_id for run_id, _ in list_open_blocks(harness)}) <= 2


def start_job_with_silent_worker(shard_memory_bytes=1 << 30):
    """The job fits only R workers, of which w0 is silent. Most of the fleet has small caches."""
    harness = Harness(RECOVERY_THRESHOLD, shard_memory_bytes=shard_memory_bytes)
    for index in range(2 * RECOVERY_THRESHOLD):
        harness.add_worker(f"small{index}", memory_bytes=1 << 20)
    harness.add_job("stalled", 1000, reused="ab")
    harness.deliver_shares()
    harness.deliver_pieces(harness.keys[1:])
    return harness


def finish_later_job(harness, name):
    job = harness.scheduler.window.jobs[name]
    assert not job.pending, f"job {name} has no open cell"
    [cell] = job.blocks[0].cells
    harness.deliver_shares()
    harness.advance(3.0)
    keys = [worker.key for worker in cell.assignments if worker.key != "w0"]
    harness.deliver_pieces(keys, harness.cell_ids.index(cell.task.cell_id))
    assert cell not in harness.scheduler.window.incomplete, f"job {name} has tasks only on {keys}"
    harness.send_event(events.StopJob(name))


@pytest.mark.parametrize("shard_memory_bytes", [1 << 30, 16 * FOUR_CELL_MEMORY_BYTES])
@pytest.mark.parametrize("delay_s", [0.0, 40.0])
def test_job_that_needs_a_silent_worker_keeps_a_cell_and_blocks_no_later_job(shard_memory_bytes, delay_s):
    harness = start_job_with_silent_worker(shard_memory_bytes)
    stalled_ids, window = list(harness.cell_ids), harness.scheduler.window
    harness.advance(delay_s)
    for index in range(5):
        harness.add_job(f"later{index}", inner=100, group=(1 + index,), reused="ab")
        harness.advance(0.0 if index else 40.0 - delay_s)
        finish_later_job(harness, f"later{index}")
    assert list(window.cells) == stalled_ids[:1]
    harness.deliver_pieces(["w0"])
    assert window.cells[stalled_ids[0]] not in window.incomplete
    harness.advance(1.0)
    assert len(window.jobs["stalled"].blocks) == len(stalled_ids)  # Those that it gave up are open again.


def test_job_that_starts_together_with_a_stalled_one_is_not_blocked():
    harness = start_job_with_silent_worker()
    harness.advance(40.0)
    harness.send_event(events.StartJob(build_spec("stalled", 1000, reused="ab")))
    harness.add_job("later", inner=100, group=(1,), reused="ab")
    finish_later_job(harness, "later")


def test_stalled_job_that_fills_a_shard_blocks_no_later_job():
    """The later job's cell exceeds a tenth of the shard's memory for cells."""
    harness = start_job_with_silent_worker(FOUR_CELL_MEMORY_BYTES)
    harness.advance(40.0)
    harness.add_job("later", inner=100, group=(1,), reused="ab")
    window = harness.scheduler.window
    assert window.stalled_jobs == {window.jobs["stalled"]}
    if window.jobs["later"].pending:
        pytest.fail("the later job has no open cell")
    finish_later_job(harness, "later")


def test_job_behind_a_stalled_one_is_reported_if_it_needs_the_silent_worker_too():
    """It gets no cell, so only that report can bring it a plan for the smaller workers."""
    harness = start_job_with_silent_worker()
    run_ids = set()
    harness.report_stall = lambda run, _: run_ids.add(run.run_id)
    harness.add_job("later", group=(1,), reused="ab")
    harness.advance(40.0)
    harness.advance(1.0)
    assert "later" in run_ids
