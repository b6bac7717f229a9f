"""A consumer on a coordinator's machine gets its blocks from its own shards, unless they are behind."""

import heapq
import itertools
import random
from collections import Counter
from typing import NamedTuple

import pytest

from privmm.scheduling import events
from privmm.scheduling.job_queue import JobQueue
from tests.scheduling.harness import Harness, build_spec

COORDINATORS = ["c0", "c1", "c2", "c3"]
THREE_CELL_MEMORY_BYTES = 3_700_000


class Outcome(NamedTuple):
    duration_s: float
    local_fraction: float


def run_cells(job_counts, slowdowns=(1, 1, 1, 1), is_local=True, stuck_consumer=None):
    """Run `job_counts[i]` jobs for a consumer on coordinator i. Each shard decodes its cells in turn.

    `stuck_consumer` has the most urgent jobs, and reads no block. Its blocks count in no result.
    """
    harness, generator = Harness(worker_count=0, shard_count=0), random.Random(0)
    for coordinator in COORDINATORS:
        for index in range(2):
            harness.send_event(events.ShardJoined(f"{coordinator}/{index}", THREE_CELL_MEMORY_BYTES))
    for index in range(20):
        harness.add_worker(f"w{index}")
    for coordinator, job_count in zip(COORDINATORS, job_counts, strict=True):
        for index in range(job_count):
            local_coordinators = frozenset([coordinator] if is_local else [])
            spec = build_spec(
                f"{coordinator}x{index}",
                20,
                a="a",
                consumer=coordinator,
                local_coordinators=local_coordinators,
                group=(coordinator != stuck_consumer,),
            )
            harness.send_event(events.StartJob(spec))
    harness.advance()
    now, free_times, completions, seen_ids, local_count = 0.0, Counter(), [], set(), 0
    released_count = 0
    while cells := harness.scheduler.window.cells:
        for cell_id in cells.keys() - seen_ids:
            seen_ids.add(cell_id)
            block, shard = cells[cell_id].block, cells[cell_id].block.shard
            local_count += shard.coordinator == block.job.spec.run.consumer_id != stuck_consumer
            duration_s = generator.uniform(0.5, 1.5) * slowdowns[COORDINATORS.index(shard.coordinator)]
            free_times[shard] = max(now, free_times[shard]) + duration_s
            heapq.heappush(completions, (free_times[shard], cell_id, block.id))
        now, cell_id, block_id = heapq.heappop(completions)
        harness.send_event(events.CellClosed(cell_id))
        if harness.scheduler.window.blocks[block_id].job.spec.run.consumer_id != stuck_consumer:
            harness.send_event(events.ReleaseBlock(block_id))
            released_count += 1
        harness.advance()
    expected_count = 20 * sum(
        n for name, n in zip(COORDINATORS, job_counts, strict=True) if name != stuck_consumer
    )
    assert released_count == expected_count
    return Outcome(now, local_count / released_count)


def test_blocks_stay_on_their_consumers_machines_in_a_full_window():
    assert run_cells((4, 4, 4, 4), is_local=False).local_fraction < 0.4
    assert run_cells((4, 4, 4, 4)).local_fraction > 0.9


def test_a_consumer_that_is_far_behind_costs_the_others_no_locality():
    assert run_cells((4, 4, 4, 4), stuck_consumer="c0").local_fraction > 0.9


@pytest.mark.parametrize(
    ("job_counts", "slowdowns", "min_local_fraction"),
    [
        ((4, 4, 4, 4), (1, 1, 1, 4), 0.75),
        ((8, 0, 0, 0), (1, 1, 1, 1), 0.2),
        ((8, 2, 1, 1), (1, 1, 1, 1), 0.5),
    ],
    ids=["slow coordinator", "one consumer", "uneven consumers"],
)
def test_other_shards_take_the_blocks_of_a_machine_that_is_behind(job_counts, slowdowns, min_local_fraction):
    baseline = run_cells(job_counts, slowdowns, is_local=False)
    outcome = run_cells(job_counts, slowdowns)
    assert outcome.duration_s < 1.1 * baseline.duration_s
    assert outcome.local_fraction > min_local_fraction


@pytest.mark.parametrize("local_job_count", [0, 2, 4])
def test_one_job_of_each_part_advances_at_a_time_and_they_start_one_after_another(local_job_count):
    queue, harness = JobQueue(), Harness(worker_count=0)
    for consumer_id, index in itertools.product(COORDINATORS, range(2)):
        queue.add_job(f"{consumer_id}x{index}", (10_000, 1000, 100), ("a", "b"), consumer_id, consumer_id)
    for consumer_id, index in itertools.product(COORDINATORS, range(2)):
        run_id = f"{consumer_id}x{index}"
        group, block_offset = queue.assign_priority(run_id, 1.0, 1, 40, local_job_count)
        harness.add_job(run_id, 40, consumer=consumer_id, group=group, block_offset=block_offset)
    blocks = list(harness.scheduler.window.iterate_pending_blocks())
    starts = [position for position, (_, index) in enumerate(blocks) if index == 0]
    assert all(later - earlier > 4 for earlier, later in itertools.pairwise(starts))
    running, counts = set(), []
    for job, index in blocks:
        running ^= {job} if index in (0, 39) else set()
        assert len({other.spec.run.consumer_id for other in running}) == len(running)
        counts.append(len(running))
    assert max(counts) == max(1, local_job_count)
