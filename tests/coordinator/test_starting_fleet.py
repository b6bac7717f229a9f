"""Jobs are planned for the fleet that a controller is starting, not for its first workers."""

import math
import time
from types import SimpleNamespace

import pytest

from privmm.coordinator.control.jobs import job_planner
from privmm.metadata.fleet_records import ControllerRecord
from tests.coordinator.leader import start_leader


@pytest.mark.parametrize("joined_count", [18, 10])
async def test_job_waits_until_most_workers_have_joined_or_no_more_join(tmp_path, monkeypatch, joined_count):
    monkeypatch.setattr(job_planner, "SETTLE_TIMEOUT_S", 3600)
    async with start_leader(tmp_path) as leader:
        record = ControllerRecord(controller_id="a", max_worker_count=20, expires_at=math.inf)
        await leader.catalog.transact({}, {(ControllerRecord, "night"): record})
        leader.set_fleet(range(1, 5))
        inputs = await leader.create_inputs((8, 8, 8))
        [job] = await leader.submit_jobs(inputs)
        await leader.wait_until(
            lambda: (
                leader.list_specs(job.run_id)
                or "the fleet is starting" in leader.dispatcher.get_telemetry().delay_causes.values()
            )
        )
        assert not leader.list_specs(job.run_id)
        leader.set_fleet(range(1, joined_count + 1))
        monkeypatch.setattr(job_planner, "SETTLE_TIMEOUT_S", 3600 if joined_count == 18 else 0)
        await leader.wait_for_start(job.run_id)
        assert leader.get_job(job.id).plan.worker_count == joined_count
        monkeypatch.setattr(job_planner, "SETTLE_TIMEOUT_S", 3600)
        leader.set_fleet(range(1, 8))  # Replacements delay no job.
        await leader.start_job(inputs)


async def test_workers_in_a_restart_loop_defer_no_job(tmp_path, monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: 0.0, time=time.time)
    monkeypatch.setattr(job_planner, "time", clock)
    async with start_leader(tmp_path) as leader:
        record = ControllerRecord(controller_id="a", max_worker_count=20, expires_at=math.inf)
        await leader.catalog.transact({}, {(ControllerRecord, "night"): record})
        leader.set_fleet(range(1, 7))
        clock.monotonic = lambda: job_planner.SETTLE_TIMEOUT_S + 1
        for worker_count in (4, 6):
            leader.set_fleet(range(1, worker_count + 1))
        await leader.start_job(await leader.create_inputs((8, 8, 8)))
