"""Conditions under which a job could stall, block others, or fail with a false cause."""

import itertools

import numpy as np
import pytest

import privmm
from privmm.config import update_config
from privmm.testing import WorkerProfile
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    TIMEOUT_S,
    check_result,
    draw_inputs,
    find_leader,
    keep_minimal_fleet,
    list_children,
    list_events,
    list_worker_names,
    patch_nodes,
    run_job,
    set_profiles,
    start_cluster,
    start_slow_job,
    submit_inputs,
)
from tests.waiting import wait_until

BREAK_STORAGE = """
import shutil, sys
disk_usage = shutil.disk_usage
if "privmm.coordinator.shard" in sys.orig_argv:
    from privmm.coordinator.shard.segments import SegmentStore

    async def read_or_raise(self, segment, read_source=SegmentStore._read_source):
        if segment.sharing.partition.inner_bounds[-1] == 13:
            raise ZeroDivisionError
        return await read_source(self, segment)

    SegmentStore._read_source = read_or_raise
else:
    shutil.disk_usage = lambda path: disk_usage(path)._replace(free=1 << 30)
"""
FILL_WORKER_DISKS = """
from privmm.worker.share_files import ShareFiles
ShareFiles.write_share = lambda *arguments: False
"""
CUT_OFF_FROM_WORKERS = """
import os, sys
if '"name":' in sys.orig_argv[-1]:
    import json
    from privmm.coordinator.sessions import WorkerSession

    marker = os.path.join({directory!r}, json.loads(sys.orig_argv[-1])["name"])
    for name in ("buffer_updated", "flush"):
        def drop_bytes(self, *arguments, method=getattr(WorkerSession, name)):
            if not os.path.exists(marker):
                method(self, *arguments)

        setattr(WorkerSession, name, drop_bytes)
"""


def test_large_job_is_replanned_while_tiny_jobs_keep_finishing():
    profiles, options = [WorkerProfile(2e7)] * 15, {"shard_memory_bytes": SMALL_SHARD_MEMORY_BYTES}
    with start_cluster(15, 2, profiles, **options) as cluster:
        client, seeds = cluster.connect(), itertools.count()
        job, expected = start_slow_job(client, cluster.workers, 0)
        assert job.get_status().plan.recovery_threshold > 6
        for worker in cluster.workers[6:]:
            worker.pause()
        set_profiles(cluster.workers[:6])
        wait_until(lambda: run_job(client, next(seeds), (4, 4, 4)) and job.done())
        assert check_result(job, expected).plan.recovery_threshold <= 6
        [first_stall, *_] = list_events(cluster.coordinators[0], "plan_stalled")
        silences = list_events(cluster.coordinators[0], "worker_silent")
        assert all(event["time"] > first_stall["time"] for event in silences)  # It did not wait for those.


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_honest_cache_misses_cost_the_same_in_every_round(tmp_path, monkeypatch, is_disk_full):
    """The workers' memory holds two of the three Bs. The patch logs each worker that gets no shares."""
    log_pauses = """
import logging, sys
if "privmm.coordinator.scheduler" in sys.orig_argv:
    from privmm.scheduling.shares import ShareTracker

    def drop_and_log(self, *arguments, drop_share=ShareTracker.drop_share):
        drop_share(self, *arguments)
        logging.getLogger("privmm").warning("worker_paused" if self.paused else "share_dropped")

    ShareTracker.drop_share = drop_and_log
"""
    patch_nodes(monkeypatch, tmp_path, log_pauses + FILL_WORKER_DISKS * is_disk_full)
    with start_cluster(3, 1, worker_memory_bytes=8 << 20, worker_disk_bytes=is_disk_full << 30) as cluster:
        client, products = cluster.connect(), [draw_inputs(seed, 400, 400, 400) for seed in range(3)]
        pairs, sent_sizes = [(client.upload(a), client.upload(b)) for a, b, _ in products * 2], []
        for _ in range(8):
            jobs = client.submit_pairs(pairs)
            statuses = [check_result(job, item[2]) for job, item in zip(jobs, products * 2, strict=True)]
            sent_sizes.append(sum(status.sent_bytes for status in statuses))
        assert list_events(cluster.coordinators[0], "share_dropped")
        assert not list_events(cluster.coordinators[0], "worker_paused")
        assert max(sent_sizes) <= 2 * (3 * 12 * 6 * 400 * 400)  # Twice all shares, for all workers.


def test_matrices_are_shared_again_for_smaller_workers():
    with start_cluster(3, 1, worker_memory_bytes=512 << 20) as cluster:
        client, (*inputs, expected) = cluster.connect(), draw_inputs(0, 100, 2000, 1000)
        a, b = map(client.upload, inputs)
        check_result(client.submit(a, b), expected)
        set_profiles(cluster.workers, behavior="silent")
        running_job = client.submit(a, b)
        wait_until(lambda: running_job.get_status().plan)
        for worker in cluster.workers:
            worker.kill()
            update_config(worker.config_path, {"memory_bytes": 2 << 20})
        set_profiles(cluster.workers)
        for worker in cluster.workers:
            worker.start()
        cluster.wait_until_ready()
        for job in (running_job, client.submit(a, b)):
            check_result(job, expected)


def test_job_that_fits_no_worker_says_so_and_blocks_no_other():
    with start_cluster(3, 1, worker_memory_bytes=1 << 14) as cluster:
        client = cluster.connect()
        unfit_job = submit_inputs(client, *(np.ones(shape, np.int64) for shape in ((1, 2**18), (2**18, 1))))
        run_job(client, 0, (260, 2, 260))  # Of the same size class: an express job would pass anyway.
        with pytest.raises(privmm.JobFailedError, match=f"workers that report {1 << 14} bytes of memory"):
            unfit_job.result(TIMEOUT_S)


def test_unreadable_input_and_oversized_product_name_their_causes_and_block_no_other_job(
    tmp_path, monkeypatch
):
    patch_nodes(monkeypatch, tmp_path, BREAK_STORAGE)
    with start_cluster(3, 1) as cluster:
        client, shards = cluster.connect(), list_children(cluster.coordinators[0], "shard")
        unreadable_job = submit_inputs(client, *draw_inputs(0, 300, 13, 300)[:2])
        factors = np.ones((20_000, 1), np.int16), np.ones((1, 20_000), np.int16)
        oversized_jobs = [submit_inputs(client, *factors, deadline_s=limit_s) for limit_s in (3600, 3)]
        cause = "the product needs 1600000000 bytes of the coordinators' disks"
        assert cause in wait_until(lambda: oversized_jobs[0].get_status().delay_cause)
        for shape in ((300, 14, 300), (1000, 1000, 1000)):  # Of the size classes of those jobs.
            run_job(client, 0, shape)
        for job, message in (
            (unreadable_job, "a shard raised ZeroDivisionError"),
            (oversized_jobs[1], cause),
        ):
            with pytest.raises(privmm.JobFailedError, match=message) as failure:
                job.result(TIMEOUT_S)
            assert "workers" not in str(failure.value)
        assert oversized_jobs[0].get_status().sent_bytes == 0
        assert list_children(cluster.coordinators[0], "shard") == shards


@pytest.mark.parametrize("is_leader", [True, False])
def test_work_leaves_a_coordinator_that_is_cut_off_from_the_workers_alone(tmp_path, monkeypatch, is_leader):
    """Its connections stay open, and drop every byte."""
    patch_nodes(monkeypatch, tmp_path, CUT_OFF_FROM_WORKERS.format(directory=str(tmp_path)))
    with start_cluster(6, 1, coordinators=3, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        client = cluster.connect()
        leader = find_leader(cluster, client)
        victim = next(node for node in cluster.coordinators if (node is leader) == is_leader)
        job, expected = start_slow_job(client, cluster.workers, 0)
        (tmp_path / victim.name).touch()
        assert check_result(job, expected).rejected_piece_count == 0
        run_job(client, 1, (600, 300, 100))
        [*_, event] = list_events(leader, "leader_deposed" if is_leader else "shard_unresponsive")
        assert "workers do not reach" in event["cause"] if is_leader else victim.name in event["shard"]
        assert (find_leader(cluster, client) is leader) != is_leader


def test_tall_narrow_product_stays_within_the_shards_memory():
    """The product of 30,000,000 x 2 x 3 and the budget of 512 MiB are scaled down."""
    memory_bytes = 128 << 20
    with start_cluster(3, 1, shard_memory_bytes=memory_bytes) as cluster:
        client, [shard] = cluster.connect(), list_children(cluster.coordinators[0], "shard")
        run_job(client, 0, (1000, 2, 3))
        a, b, expected = draw_inputs(0, 12_000_000, 2, 3)
        a, b = client.upload(a), client.upload(b)
        initial_bytes = shard.memory_info().rss
        job = client.submit(a, b)
        sizes = [initial_bytes]
        wait_until(lambda: sizes.append(shard.memory_info().rss) or job.done())
        check_result(job, expected)
    assert max(sizes) - initial_bytes < memory_bytes


def test_job_that_is_cancelled_after_a_forgery_reports_it(cluster, client):
    keep_minimal_fleet(cluster, client)
    set_profiles(cluster.workers[:2], behavior="single_entry")
    job = submit_inputs(client, *draw_inputs(0, 8, 50, 8)[:2])
    wait_until(lambda: len(list_worker_names(client, "excluded")) == 2)
    wait_until(lambda: job.get_status().rejected_piece_count == 2)  # It comes by another process.
    assert job.cancel()
    for worker in cluster.workers[:2]:
        client.reinstate_worker(worker.name)
    assert job.get_status().rejected_piece_count == 2
