"""Bounds on the size of a plan, and on what one worker's messages cost a shard."""

import asyncio
import itertools
from unittest import mock

import msgspec
import numpy as np
import pytest

from privmm.coding.masks import KEY_SIZE_BYTES
from privmm.coding.parameters import Code, Layout, Partition
from privmm.coordinator.control.jobs.job_records import list_unfinished_blocks
from privmm.coordinator.shard.memory import TaskCache
from privmm.errors import JobFailedError, PrivmmError
from privmm.planning.cost_model import FleetSummary
from privmm.planning.planner import MAX_CELL_COUNT, Factor, Problem, is_within_limits, plan_product
from privmm.protocol.api import MAX_MANIFEST_BYTES
from privmm.scheduling.message_budget import MessageBudget
from tests.cluster.support import TIMEOUT_S, run_job, start_cluster, submit_inputs

CODE = Code(1, 1, 1, 1, 1, 4)


def plan_layout(shape, worker_memory_bytes):
    problem = Problem(Factor(shape[0], 2, 30, 1), Factor(shape[2], 2, 30, 1), shape[1], 4)
    return plan_product(problem, FleetSummary(300, 0, 5e10, 2.5e8, worker_memory_bytes, 8, 1 << 30)).layout


@pytest.mark.parametrize("shape", [(2_000_000, 20_000, 4000), (180_000,) * 3, (10_000, 2_000_000, 10_000)])
def test_largest_jobs_have_a_plan_unless_the_workers_report_no_memory(shape):
    layout = plan_layout(shape, 2 << 30)
    assert layout.block_count * layout.a.part_count <= MAX_CELL_COUNT
    with pytest.raises(PrivmmError, match="report 0 bytes of memory"):
        plan_layout(shape, 0)


@pytest.mark.parametrize("counts", [((1 << 15) - 1, 1, 1), (1, 1, 1 << 14)])
def test_largest_plan_and_its_keys_fit_one_etcd_request(counts):
    assert is_within_limits(*counts)
    assert not is_within_limits(counts[0] + 1, *counts[1:])
    a, b, inner = (tuple(range(1 << 30, (1 << 30) + count + 1)) for count in counts)
    layout = Layout(Partition(CODE, "a", False, a, inner, 1), Partition(CODE, "b", False, b, inner, 1))
    key_bytes = KEY_SIZE_BYTES * (layout.a.sharing_count + layout.b.sharing_count)
    assert key_bytes + 2 * len(msgspec.msgpack.encode(layout)) < MAX_MANIFEST_BYTES - 20_000


@pytest.mark.parametrize("transposed", [False, True])
def test_blocks_inside_an_earlier_plans_results_are_finished(transposed):
    def build_layout(*bounds):
        return Layout(
            *(Partition(CODE, s, transposed, x, (0, 1), 1) for s, x in zip("ab", bounds, strict=True))
        )

    earlier, layout = build_layout((0, 4, 9), (0, 3, 5)), build_layout((0, 2, 4, 9), (0, 1, 3, 5))
    regions = [earlier.get_block_region(0), earlier.get_block_region(3), layout.get_block_region(6)]
    catalog = mock.Mock()
    catalog.get_group.return_value = {x: mock.Mock(rows=x[0], columns=x[1]) for x in regions}
    assert list_unfinished_blocks(catalog, mock.Mock(plan=mock.Mock(layout=layout))) == [2, 5, 7]


async def test_evicted_computation_is_not_started_again_while_it_runs():
    cache, finish = TaskCache(1), asyncio.Event()
    compute = mock.AsyncMock(side_effect=finish.wait)
    keys = itertools.islice(itertools.cycle([("set", 0), ("set", 1)]), 100)
    results = asyncio.gather(*(cache.get_or_compute(key, 100, compute) for key in keys))
    await asyncio.sleep(0.01)
    finish.set()
    assert all(await results)
    assert compute.call_count == 2


async def test_cycle_of_projections_that_exceeds_the_cache_by_one_mostly_hits():
    cache, compute = TaskCache(40 << 30), mock.AsyncMock()
    for index in 10 * list(range(40)):
        await cache.get_or_compute(("set", index), 1 << 30, compute)
    assert compute.call_count < 100


def test_budget_limits_a_flood_to_one_percent_of_the_time():
    budget, now, spent_s = MessageBudget(), 0.0, 0.0
    while now < 100:
        budget.add_cost(0.001)
        spent_s += 0.001
        now += 0.001 + budget.update_credit(now)
    assert 1.0 <= spent_s <= 1.06
    assert budget.update_credit(now + 1) == 0


def test_job_without_a_plan_fails_at_once_and_blocks_no_other():
    with start_cluster(3, 1, shard_memory_bytes=1 << 20) as cluster, cluster.connect() as client:
        job = submit_inputs(client, np.ones((100_000, 1), np.int8), np.ones((1, 100_000), np.int8))
        with pytest.raises(JobFailedError, match="no plan stays within"):
            job.result(TIMEOUT_S)
        run_job(client, 0, (5, 5, 5))
