"""Traffic that no committed block includes."""

from unittest.mock import AsyncMock, Mock

from privmm.coordinator import messages
from privmm.coordinator.control import supervisor
from privmm.coordinator.control.jobs import committer
from privmm.protocol.counters import Counters
from tests.coordinator.leader import start_leader

SHAPE = (300, 100, 50)


def report_traffic(leader, run_id):
    leader.dispatcher.receive_report(messages.TrafficReport(leader.epoch, {run_id: Counters(1, 2, 3, 4)}))


async def test_new_leader_continues_the_counters_of_a_stream(tmp_path, monkeypatch):
    monkeypatch.setattr(committer, "_CHECKPOINT_INTERVAL_S", 0.01)
    monkeypatch.setattr("privmm.coordinator.control.jobs.streams.Streams.is_ready", lambda *_: True)
    async with start_leader(tmp_path) as leader:
        leader.set_fleet(range(1, 6))
        run = (await leader.start_job(await leader.create_inputs(SHAPE), consumer_id="batch")).run
        report_traffic(leader, run.run_id)
        await leader.wait_until(lambda: leader.get_job(run.job_id).counter_checkpoint)
    async with start_leader(tmp_path) as leader:
        report_traffic(leader, run.run_id)
        assert leader.dispatcher.streams.get_counters(run.run_id) == Counters(2, 4, 6, 8)


async def test_follower_adds_the_leaders_counters_at_the_eighth_failed_plan(tmp_path, monkeypatch):
    async with start_leader(tmp_path) as leader:
        leader.set_fleet(range(1, 6))
        run = (await leader.start_job(await leader.create_inputs(SHAPE), check_failure_count=7)).run
        report_traffic(leader, run.run_id)
        report = Mock(telemetry=leader.dispatcher.get_telemetry())
        monkeypatch.setattr(supervisor, "fetch_leader_report", AsyncMock(return_value=report))
        follower = Mock(dispatcher=None, _catalog=leader.catalog)
        await supervisor.Supervisor._record_plan_failure(follower, messages.PlanFailed(run, "", "reshare"))
        assert leader.get_job(run.job_id).counters == Counters(1, 2, 3, 4)
