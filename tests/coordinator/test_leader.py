"""The leader's plans, commits, deadlines and soft state, by counts of its work and never by time."""

import asyncio
import sys
import time
import weakref
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from privmm.chunks.streams import StreamPoll
from privmm.coding.geometry import SharingGeometry
from privmm.config import Endpoint, Policy
from privmm.coordinator import messages
from privmm.coordinator.control.jobs import job_records, streams
from privmm.coordinator.control.jobs.holders import add_holders, count_holders
from privmm.metadata.access_records import POLICY_KEY, PolicyRecord
from privmm.metadata.batch_records import BatchPartRecord
from privmm.metadata.records import (
    CoordinatorRecord,
    ExclusionRecord,
    JobRecord,
    MatrixRecord,
    ResultRecord,
    SharingSetRecord,
)
from privmm.planning import planner
from privmm.protocol.batch_api import PartProgress
from privmm.protocol.counters import Counters
from privmm.protocol.specs import ShareSpec
from privmm.scheduling.job_queue import MAX_RUNNING_JOB_COUNT
from tests.coordinator.leader import start_leader

SHAPE = (3000, 1000, 500)
POINTS = range(1, 31)


@pytest.fixture
async def leader(tmp_path):
    async with start_leader(tmp_path) as leader:
        leader.set_fleet(POINTS)
        yield leader


def get_task_bytes(layout):
    return sum(
        ShareSpec.from_geometry(SharingGeometry("", p, 0)).resident_bytes for p in (layout.a, layout.b)
    )


async def count_calls(awaitable):
    """Return the Python calls and generator steps inside privmm, on this thread, until it is done."""
    call_count = 0

    def count_call(frame, event, argument):
        nonlocal call_count
        call_count += event == "call" and "/privmm/" in frame.f_code.co_filename

    sys.setprofile(count_call)
    try:
        await awaitable
    finally:
        sys.setprofile(None)
    return call_count


async def test_commit_of_a_block_costs_the_same_however_many_the_job_has(leader):
    async def commit_blocks(spec):
        for index in spec.block_indexes:
            leader.report_block(spec, index)
            if index % 16 == 0:
                await leader.wait_until(lambda: not leader.dispatcher._committer.list_pending_results())
        await leader.wait_until(lambda: leader.get_job(spec.run.job_id).state == "succeeded")

    leader.set_fleet(POINTS, shard_memory_bytes=1 << 20)
    costs = {}
    for row_count in (800_000, 8_000_000):
        spec = await leader.start_job(await leader.create_inputs((row_count, 50, 50)))
        costs[len(spec.block_indexes)] = await count_calls(commit_blocks(spec)) / len(spec.block_indexes)
    assert max(costs) > 8 * min(costs) > 2000
    assert costs[max(costs)] < 2 * costs[min(costs)]


async def test_job_costs_the_same_behind_a_long_queue_that_has_passed_half_its_deadline(leader):
    inputs = await leader.create_inputs((2, 2, 2))

    async def finish_jobs(count):
        for _ in range(count):
            job = await leader.wait_until(lambda: next(iter(leader.dispatcher._table.started.values()), None))
            leader.report_block(leader.list_specs(job.record.run_id)[0], 0)
            await leader.wait_until(lambda: leader.get_job(job.record.id).is_terminal)  # noqa: B023

    costs = []
    for count in (500, 19_500):
        await leader.submit_jobs(inputs, count, submitted_at=time.time() - 7200)
        await leader.wait_until(lambda: all(timer[1] for timer in leader.dispatcher._timers))
        costs.append(await count_calls(finish_jobs(100)))
    assert costs[1] < 1.5 * costs[0]
    assert len(leader.dispatcher._table.started) <= MAX_RUNNING_JOB_COUNT


async def test_deadlines_of_a_long_queue_share_transactions_and_leave_nothing(leader):
    leader.set_fleet([])
    table, now = leader.dispatcher._table, time.time()
    jobs = await leader.submit_jobs(await leader.create_inputs((2, 2, 2)), 5000, deadline_at=now + 3)
    references = [weakref.ref(job) for job in table.jobs.values()]
    await leader.wait_until(lambda: not table.jobs)
    assert all("too few honest workers: 0 usable" in leader.get_job(job.id).error for job in jobs)
    assert len({leader.catalog.get_revision(JobRecord, job.id) for job in jobs}) < len(jobs) / 50
    # The last commit holds its jobs until it returns, and a loop variable may hold one.
    await leader.wait_until(lambda: sum(reference() is not None for reference in references) <= 1)


async def test_deletion_of_a_cached_matrix_costs_the_same_however_many_there_are(leader):
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    sharing_set = leader.catalog.get(SharingSetRecord, spec.run.a_set_id)
    matrix, costs = leader.catalog.get(MatrixRecord, sharing_set.matrix_id), []

    async def delete_matrices(ids):
        await leader.write_records([replace(matrix, id=key, is_deleted=True) for key in ids])
        await leader.wait_until(lambda: len(leader.catalog.get_all(SharingSetRecord)) == 2)

    for count in (500, 10_000):
        ids = [f"{count}-{index}" for index in range(count)]
        await leader.write_records([replace(matrix, id=key) for key in ids])
        await leader.write_records([replace(sharing_set, id=key, matrix_id=key) for key in ids])
        costs.append(await count_calls(delete_matrices(ids)) / count)
    assert costs[1] < 1.5 * costs[0]
    assert len(leader.list_specs(spec.run.run_id)) == 1


async def test_plan_made_while_a_commit_is_in_flight_subdivides_its_block(leader):
    """Otherwise the results of the two plans overlap or leave a gap, and the job never succeeds."""
    leader.set_fleet(POINTS, shard_memory_bytes=16 << 20)
    first = await leader.start_job(await leader.create_inputs((3001, 1000, 500)))
    leader.report_block(first, 1)
    await asyncio.sleep(0)
    leader.set_fleet(POINTS, shard_memory_bytes=100 << 20)
    second = await leader.stall_job(first, 7)
    leader.report_block(first, 2)  # It was in flight from the scheduler.
    for index in second.block_indexes:
        leader.report_block(second, index)
    await leader.wait_until(lambda: not leader.dispatcher._committer.list_pending_results())
    coverage = np.zeros((3001, 500), int)
    for result in leader.catalog.get_all(ResultRecord).values():
        coverage[slice(*result.rows), slice(*result.columns)] += 1
    assert (coverage == 1).all() and leader.get_job(first.run.job_id).state == "succeeded"


async def test_traffic_of_a_dropped_block_still_counts(leader):
    leader.set_fleet(POINTS, shard_memory_bytes=16 << 20)
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    for index in (0, 0, *spec.block_indexes[1:-1], spec.block_indexes[-1]):
        traffic = {spec.run.run_id: Counters(rejected_piece_count=1)}
        leader.dispatcher.receive_report(messages.TrafficReport(leader.epoch, traffic))
        leader.report_block(spec, index)
        await leader.wait_until(lambda: not leader.dispatcher._committer._blocks)
    counters = job_records.sum_job_counters(leader.catalog, leader.get_job(spec.run.job_id), [])
    assert counters.rejected_piece_count == len(spec.block_indexes) + 1


async def test_stall_of_one_job_shrinks_no_other_plan(leader, monkeypatch):
    first = await leader.start_job(await leader.create_inputs(SHAPE), batch_id="batch")
    assert (await leader.stall_job(first, 4)).layout.code != first.layout.code
    monkeypatch.setattr(planner, "plan_product", Mock(wraps=planner.plan_product))
    other = await leader.start_job(await leader.create_inputs(SHAPE), batch_id="batch")
    problem, fleet = planner.plan_product.call_args.args
    assert problem.batch_code == other.layout.code == first.layout.code and fleet.usable_count == len(POINTS)


async def test_a_new_leader_continues_a_batch_with_the_code_of_its_unstalled_jobs(tmp_path, monkeypatch):
    async with start_leader(tmp_path) as leader:
        leader.set_fleet(POINTS)
        first = await leader.start_job(await leader.create_inputs(SHAPE), batch_id="batch")
        await leader.stall_job(await leader.start_job(await leader.create_inputs(SHAPE), batch_id="batch"), 4)
    async with start_leader(tmp_path) as leader:
        monkeypatch.setattr(planner, "plan_product", Mock(wraps=planner.plan_product))
        leader.set_fleet(POINTS)
        await leader.start_job(await leader.create_inputs(SHAPE), batch_id="batch")
        assert planner.plan_product.call_args.args[0].batch_code == first.layout.code


async def test_stalled_plan_gives_up_sharings_that_shut_out_a_needed_worker(tmp_path):
    async with start_leader(tmp_path, collusion_threshold=10, max_holder_ratio=1) as leader:
        leader.set_fleet(range(1, 22))
        first = await leader.start_job(await leader.create_inputs(SHAPE))
        leader.set_fleet(range(2, 23))
        second = await leader.stall_job(first, 21)
        assert not {first.run.a_set_id, first.run.b_set_id} & {second.run.a_set_id, second.run.b_set_id}


async def test_stalled_plan_is_cut_for_the_smallest_worker_that_it_needs(tmp_path):
    async with start_leader(tmp_path, collusion_threshold=5) as leader:
        leader.set_fleet(range(1, 12), {1: 1 << 20})
        first = await leader.start_job(await leader.create_inputs(SHAPE))
        second = await leader.stall_job(first, 11)
        assert get_task_bytes(second.layout) <= 1 << 20 < get_task_bytes(first.layout)


async def test_concurrent_newcomers_stop_at_the_holder_limit(leader):
    set_id = (await leader.start_job(await leader.create_inputs(SHAPE))).run.a_set_id
    await asyncio.gather(*(add_holders(leader.catalog, set_id, [bytes([n]) * 8]) for n in range(20)))
    record = leader.catalog.get(SharingSetRecord, set_id)
    assert count_holders(record) == record.holder_limit == int(1.25 * len(POINTS))


async def test_higher_threshold_replans_running_jobs_without_the_request_that_set_it(leader):
    """The coordinator that stored the policy may crash before it deletes the weaker sharings."""
    first = await leader.start_job(await leader.create_inputs(SHAPE))
    await leader.catalog.transact({}, {POLICY_KEY: PolicyRecord(policy=Policy(collusion_threshold=3))})
    code = (await leader.wait_for_start(first.run.run_id, 1)).layout.code
    assert (code.a_mask_count, code.b_mask_count) == (3, 3)
    assert leader.catalog.get(SharingSetRecord, first.run.a_set_id) is None


async def test_deleted_sets_leave_the_index_behind_one_that_lives(leader):
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    record, index = leader.catalog.get(SharingSetRecord, spec.run.a_set_id), leader.dispatcher._sharings
    for set_id in map(str, range(10_000)):
        index.observe_set(set_id, replace(record, id=set_id, expires_at=record.expires_at + 1))
        index.observe_set(set_id, None)
    assert len(index._expiries) < 2000


@pytest.mark.parametrize(("host", "is_local"), [("127.0.0.1", True), ("192.0.2.1", False)])
async def test_job_names_the_coordinators_on_its_consumers_machine(leader, host, is_local):
    leader.set_fleet(POINTS, shard_memory_bytes=64 << 20)
    other = CoordinatorRecord(name="other", endpoint=Endpoint("127.0.0.2", 1), shard_count=1)
    await leader.catalog.transact({}, {(CoordinatorRecord, other.name): other})
    poll = StreamPoll(session_id="session", delivered_rows={}, reading_run_ids=(), local_hosts=(host,))
    await leader.dispatcher.streams.poll("consumer", poll)
    spec = await leader.start_job(await leader.create_inputs(SHAPE), consumer_id="consumer")
    assert len(spec.local_coordinators) == is_local


async def test_parts_with_their_own_credentials_share_a_turn(leader):
    leader.set_fleet(POINTS)
    progress = PartProgress(ledger_id="ledger", run_id="run", sequence_number=1, state="running")
    part = BatchPartRecord(index=0, started_at=0, updated_at=0, progress=progress, actor="first")
    await leader.catalog.transact({}, {(BatchPartRecord, "night/0"): part})
    inputs = await leader.create_inputs(SHAPE)
    specs = [
        await leader.start_job(inputs, batch_id="night", client_name=name) for name in ("first", "second")
    ]
    assert specs[0].group[:-1] == specs[1].group[:-1]


async def test_absent_consumers_are_forgotten_while_the_cluster_is_busy(leader, monkeypatch):
    monkeypatch.setattr(streams, "CONSUMER_LEASE_S", 0.0)
    directory = leader.dispatcher.streams
    await leader.start_job(await leader.create_inputs(SHAPE))
    for consumer_id in map(str, range(100)):
        await directory.poll(
            consumer_id, StreamPoll(session_id="session", delivered_rows={}, reading_run_ids=())
        )
    await leader.create_inputs(SHAPE)  # Any change wakes the leader's timers.
    await leader.wait_until(lambda: not directory._consumers)


@pytest.mark.parametrize(
    ("consumer_id", "cause"),
    [(None, r"% complete"), ("consumer", "its batch had yet to write the finished rows")],
)
async def test_timeout_of_a_job_that_makes_progress_blames_no_worker(leader, consumer_id, cause):
    leader.set_fleet(POINTS, shard_memory_bytes=64 << 20)
    await leader.dispatcher.streams.poll(
        "consumer", StreamPoll(session_id="session", delivered_rows={}, reading_run_ids=())
    )
    spec = await leader.start_job(await leader.create_inputs(SHAPE), consumer_id=consumer_id)
    assert spec.run.consumer_id == consumer_id
    leader.report_block(spec, 0)
    await leader.wait_until(lambda: not leader.dispatcher._committer.list_pending_results())
    error = await leader.expire_job(spec)
    assert cause in error and "too few" not in error


@pytest.mark.parametrize("remaining_count", [14, 2])
async def test_loss_of_workers_is_the_cause_of_a_delay_and_of_a_timeout(leader, remaining_count):
    leader.set_fleet(range(1, 31))
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    leader.set_fleet(range(1, 30))
    assert leader.dispatcher.get_telemetry().delay_causes == {}
    leader.set_fleet(range(1, remaining_count + 1))
    cause = f"{30 - remaining_count} of 30 workers have disconnected"
    assert leader.dispatcher.get_telemetry().delay_causes[spec.run.run_id].startswith(cause)
    error = await leader.expire_job(spec)
    assert cause in error and "honest" not in error


async def test_exclusions_that_precede_the_fleet_report_are_no_disconnections(leader):
    leader.set_fleet(range(1, 13))
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    for name in (f"worker-{point}" for point in range(3, 13)):
        record = ExclusionRecord(worker_name=name, excluded_at=0.0, evidence="")
        await leader.catalog.transact({}, {(ExclusionRecord, name): record})
    leader.set_fleet(range(1, 3))
    error = await leader.expire_job(spec)
    assert "too few honest workers: 2 usable workers are connected and 10 are excluded" in error


async def test_plan_for_a_consumer_is_not_transposed_for_a_small_gain(leader, monkeypatch):
    """A transposed product must be stored. The patch makes each transposed plan a third cheaper."""
    get_penalty = planner._get_penalty
    monkeypatch.setattr(planner, "_get_penalty", lambda c, *rest: get_penalty(c, *rest) / 1.5**c.transposed)
    monkeypatch.setattr(planner, "plan_product", planner.plan_product.__wrapped__)
    await leader.dispatcher.streams.poll(
        "consumer", StreamPoll(session_id="session", delivered_rows={}, reading_run_ids=())
    )
    stored = await leader.start_job(await leader.create_inputs((2000, 500, 2000)))
    streamed = await leader.start_job(await leader.create_inputs((2000, 500, 2000)), consumer_id="consumer")
    assert stored.layout.a.transposed and streamed.run.consumer_id == "consumer"


@pytest.mark.parametrize("outcome", ["return", "timeout", "idle"])
async def test_jobs_of_an_absent_consumer_wait_while_another_has_jobs(leader, monkeypatch, outcome):
    leader.set_fleet(POINTS, shard_memory_bytes=64 << 20)
    directory, table = leader.dispatcher.streams, leader.dispatcher._table
    poll = StreamPoll(session_id="session", delivered_rows={}, reading_run_ids=())
    jobs = {}
    for consumer_id in ("absent", "present"):
        await directory.poll(consumer_id, poll)
        spec = await leader.start_job(await leader.create_inputs(SHAPE), consumer_id=consumer_id)
        jobs[consumer_id] = table.jobs[spec.run.run_id]
    directory._consumers["present"].polled_at = float("inf")
    directory._consumers["absent"].polled_at -= streams.CONSUMER_LEASE_S
    await leader.wait_until(lambda: directory._consumers["absent"].has_lapsed)
    assert not directory.is_ready(jobs["absent"]) and jobs["absent"].run is None
    if outcome == "return":
        await directory.poll("absent", poll)
    elif outcome == "timeout":
        monkeypatch.setattr(streams, "RETURN_TIMEOUT_S", 0.0)
    else:
        await leader.expire_job(spec)
    await leader.wait_until(lambda: jobs["absent"].run)
    assert jobs["absent"].run.consumer_id == ("absent" if outcome == "return" else None)
