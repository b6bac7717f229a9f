"""The plan of a job whose sharings have expired."""

from unittest.mock import Mock

import pytest

from privmm.coordinator import messages
from privmm.coordinator.scheduler.term import Term
from privmm.metadata.records import SharingSetRecord
from tests.coordinator.leader import start_leader
from tests.scheduling.harness import RECOVERY_THRESHOLD, Harness

SHAPE = (3_000_000, 10, 5)


@pytest.fixture
async def leader(tmp_path, monkeypatch):
    monkeypatch.setattr("privmm.coordinator.control.jobs.dispatcher.MIN_REMAINING_LIFETIME", 0.0)
    async with start_leader(tmp_path) as leader:
        leader.set_fleet(range(1, 6))
        yield leader


async def expire_sharings(leader, spec):
    """Return the job's next plan."""
    start_count = len(leader.list_specs(spec.run.run_id))
    keys = [(SharingSetRecord, set_id) for set_id in (spec.run.a_set_id, spec.run.b_set_id)]
    await leader.catalog.transact({}, dict.fromkeys(keys))
    return await leader.wait_for_start(spec.run.run_id, start_count)


async def test_job_that_waits_behind_others_keeps_its_stripes(tmp_path):
    async with start_leader(tmp_path, sharing_lifetime_s=0.2) as leader:
        leader.set_fleet(range(1, 6))
        first = await leader.start_job(await leader.create_inputs(SHAPE))
        assert (await leader.wait_for_start(first.run.run_id, 2)).layout == first.layout


@pytest.mark.parametrize("lacks_workers", [False, True])
async def test_job_that_finishes_a_block_or_lacks_workers_keeps_its_stripes(leader, lacks_workers):
    spec = await leader.start_job(await leader.create_inputs(SHAPE))
    leader.dispatcher.receive_report(messages.PlanOpened(leader.epoch, spec.run))
    if lacks_workers:
        leader.set_fleet(range(1, 3))
        leader.dispatcher.receive_report(messages.PlanStalled(leader.epoch, spec.run, 2))
        leader.set_fleet(range(1, 6))
    else:
        leader.report_block(spec, 0)
    assert (await expire_sharings(leader, spec)).layout.a.range_count == spec.layout.a.range_count


async def test_cells_that_outlast_their_sharings_get_shorter_within_the_limits_of_a_plan(leader):
    spec, counts = await leader.start_job(await leader.create_inputs(SHAPE)), []
    for _ in range(9):
        counts.append(spec.layout.a.range_count)
        leader.dispatcher.receive_report(messages.PlanOpened(leader.epoch, spec.run))
        spec = await expire_sharings(leader, spec)
    assert counts[1] == 4 * counts[0] and counts[-1] > 4000


def test_scheduler_reports_each_plan_with_tasks_once():
    harness, reports = Harness(RECOVERY_THRESHOLD), []
    for name in "first", "second":
        harness.add_job(name, 4)
    term = Mock(_scheduler=harness.scheduler, _send_to_main=reports.append, _reported_jobs=set())
    for _ in range(2):
        Term._report_opened_plans(term)
    assert len(harness.cell_ids) == 8 and [report.run.run_id for report in reports] == ["first"]
