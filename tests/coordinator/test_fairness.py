"""The leader starts and ranks a job by its client's use of the cluster."""

from privmm.scheduling.job_queue import MAX_RUNNING_JOB_COUNT
from tests.coordinator.test_admission import SHAPE, leader

__all__ = ["leader"]


async def test_job_of_another_client_passes_a_grid_that_fills_its_lane(leader):
    grid = await leader.submit_jobs(await leader.create_inputs(SHAPE), MAX_RUNNING_JOB_COUNT + 1)
    grid_spec = await leader.wait_for_start(grid[0].run_id)
    [job] = await leader.submit_jobs(await leader.create_inputs(SHAPE), client_name="other")
    assert (await leader.wait_for_start(job.run_id)).group < grid_spec.group
