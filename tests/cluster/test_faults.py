"""Nodes that join, leave, crash and restart in the middle of a job."""

from concurrent.futures import CancelledError

import psutil
import pytest

from privmm.testing import WorkerProfile
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    TIMEOUT_S,
    check_result,
    draw_inputs,
    keep_minimal_fleet,
    list_worker_names,
    run_job,
    set_profiles,
    start_cluster,
    start_slow_job,
    submit_inputs,
)
from tests.coding.share_audit import load_shares
from tests.waiting import wait_until


def watch_job(job):
    """Return the statuses until the job ends. Committed stripes are kept, so progress never falls."""
    statuses = [job.get_status()]
    wait_until(lambda: statuses.append(job.get_status()) or statuses[-1].finished_at)
    progress = [status.progress for status in statuses]
    assert progress == sorted(progress)
    return statuses


@pytest.mark.parametrize("fault", ["killed", "silent"])
def test_lost_workers_lead_to_a_smaller_code_and_committed_stripes_are_kept(fault):
    options = {"shards_per_coordinator": 2, "shard_memory_bytes": SMALL_SHARD_MEMORY_BYTES}
    with start_cluster(14, 1, [WorkerProfile(macs_per_second=5e6)] * 14, **options) as cluster:
        client, lost_workers = cluster.connect(), cluster.workers[3:]
        job, expected = start_slow_job(client, cluster.workers, 0)
        first_plan = job.get_status().plan
        assert first_plan.recovery_threshold > 3
        for worker in lost_workers:
            worker.kill(wait=False) if fault == "killed" else worker.set_profile(
                WorkerProfile(behavior="silent")
            )
        set_profiles(cluster.workers[:3])
        assert watch_job(job)[-1].plan.recovery_threshold == 3
        assert check_result(job, expected).rejected_piece_count == 0
        assert not list_worker_names(client, "excluded")


def test_four_successive_holders_of_a_task_are_killed_and_a_new_worker_finishes_it(tmp_path):
    with start_cluster(2, 1) as cluster:
        client, (a, b, expected) = cluster.connect(), draw_inputs(0, 8, 50, 8)
        job = submit_inputs(client, a, b)
        for index in range(4):
            log_directory = tmp_path / str(index)
            holder = cluster.add_worker(WorkerProfile(1.0, share_log_directory=log_directory / "holder"))
            wait_until(lambda: {s.side for s in load_shares(log_directory)} == {"a", "b"})  # noqa: B023
            assert not job.done()
            holder.kill()
        cluster.add_worker()
        status = check_result(job, expected)
        assert (status.plan.stripe_count, status.rejected_piece_count) == (1, 0)
        assert not list_worker_names(client, "excluded")


def test_workers_that_join_mid_job_contribute(cluster, client):
    late_workers, leaving_workers = cluster.workers[6:], cluster.workers[:6]
    for worker in late_workers:
        worker.kill()
    wait_until(lambda: len(list_worker_names(client, "active")) == 6)
    job, expected = start_slow_job(client, leaving_workers, 0)
    for worker in leaving_workers:
        worker.kill(wait=False)
    assert not job.done()
    for worker in late_workers:
        worker.restart(wipe=True)
    assert check_result(job, expected).rejected_piece_count == 0


def test_paused_workers_resume_without_exclusion(cluster, client):
    job, expected = start_slow_job(client, cluster.workers, 0)
    for worker in cluster.workers[:3]:
        worker.pause()
    try:
        check_result(job, expected)
    finally:
        for worker in cluster.workers[:3]:
            worker.resume()
    set_profiles(cluster.workers)
    assert run_job(client, 1, (600, 300, 100)).rejected_piece_count == 0


def test_worker_finishes_its_running_task_on_sigterm(cluster, client, tmp_path):
    keep_minimal_fleet(cluster, client)
    draining, (a, b, expected) = cluster.workers[0], draw_inputs(0, 8, 50, 8)
    set_profiles([draining], tmp_path, macs_per_second=8 * 50 * 8 / 3)
    job = submit_inputs(client, a, b)
    wait_until(lambda: {share.side for share in load_shares(tmp_path)} == {"a", "b"})
    wait_until(lambda: job.get_status().accepted_piece_count >= 4)
    draining.terminate()
    assert draining.wait_for_exit(TIMEOUT_S) == 0
    check_result(job, expected)  # The four other workers cannot finish it.


def test_cancelled_job_releases_its_workers(cluster, client):
    set_profiles(cluster.workers, macs_per_second=1e3)  # Each task would take over TIMEOUT_S.
    job = submit_inputs(client, *draw_inputs(0, 1200, 400, 100)[:2])
    wait_until(lambda: job.get_status().sent_bytes)
    assert job.cancel()
    with pytest.raises(CancelledError):
        job.result(TIMEOUT_S)
    wait_until(lambda: client.get_cluster_status().coordinators[0].open_stripe_count == 0)
    set_profiles(cluster.workers)
    run_job(client, 1, (600, 300, 100))
    assert job.get_status().state == "cancelled"


def test_single_coordinator_restarts_mid_job(cluster, client):
    job, expected = start_slow_job(client, cluster.workers, 0)
    progress = job.get_status().progress
    cluster.coordinators[0].restart()
    assert progress <= watch_job(job)[0].progress < 1
    assert check_result(job, expected).rejected_piece_count == 0


def test_killed_shard_is_restarted_mid_job(cluster, client):
    job, expected = start_slow_job(client, cluster.workers, 0)
    children = psutil.Process(cluster.coordinators[0].pid).children()
    next(child for child in children if "privmm.coordinator.shard" in child.cmdline()).kill()
    watch_job(job)
    assert check_result(job, expected).rejected_piece_count == 0
