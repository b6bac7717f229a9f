"""The jobs of a matrix whose chunks are lost."""

from tests.cluster.support import draw_inputs, run_job, start_cluster

SHAPE = (400, 400, 400)


def test_many_jobs_of_a_lost_input_name_it_and_block_no_later_job():
    with start_cluster(4, 1) as cluster:
        client, coordinator = cluster.connect(), cluster.coordinators[0]
        a, b = map(client.upload, draw_inputs(0, *SHAPE)[:2])
        for path in (coordinator.config.data_directory / "chunks").glob(f"{a.id}*"):
            path.unlink()
        stuck_jobs = client.submit_grid([a], [b] * 200)
        run_job(client, 1, SHAPE)
        assert "cannot read chunk" in stuck_jobs[0].get_status().delay_cause
        assert not any(job.done() for job in stuck_jobs[:10])
