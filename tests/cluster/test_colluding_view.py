"""The rank of all that dealers, recipients and collectors receive, under liars, retries and a failover.

PRIVMM_AUDIT_WORKER_COUNT=300 runs the first test with T = 30. That takes about 40 GiB, and six minutes on
four cores.
"""

import itertools
import os

import numpy as np
import pytest

from privmm.protocol.collecting_messages import Interpolate
from privmm.testing import WorkerProfile
from privmm.testing.profile import BEHAVIORS
from tests.cluster.support import (
    SMALL_SHARD_MEMORY_BYTES,
    check_result,
    find_leader,
    follows_profile,
    list_worker_names,
    patch_nodes,
    run_job,
    set_profiles,
    start_cluster,
)
from tests.coding.share_audit import count_repeated_runs
from tests.coding.view_audit import View, compute_joint_ranks
from tests.waiting import wait_until

WORKER_COUNT = int(os.environ.get("PRIVMM_AUDIT_WORKER_COUNT", "12"))
IS_LARGE = WORKER_COUNT > 40
COLLUSION_THRESHOLD = WORKER_COUNT // 10 if IS_LARGE else 2
LYING_BEHAVIORS = ("single_entry", "random", "coordinated")
"""All their pieces are wrong, and can be padded."""
MISBEHAVIORS = ["single_entry", "bad_dealer", "false_accuser"]
if IS_LARGE:
    MISBEHAVIORS = list(itertools.islice(itertools.cycle(BEHAVIORS[:0:-1]), COLLUSION_THRESHOLD))
LOGGING_COUNT = len(MISBEHAVIORS) + COLLUSION_THRESHOLD * 3 // 2 if IS_LARGE else WORKER_COUNT
"""Liars are excluded, so honest workers log too, and the secrets can still be solved for."""
SHAPE = (6000, 128, 400) if IS_LARGE else (1200, 64, 200)
MUTATION = """
import sys
if "privmm.coordinator.shard" in sys.orig_argv:
    import hashlib
    from privmm.coordinator.shard import collection, distributor
    deal_tile, create_record = distributor._StepRunner._deal_tile, collection.AuthorRecord

    async def deal_with_the_tiles_own_z(runner, step, coefficients):
        distributor.draw_keys = lambda _: hashlib.sha256(coefficients.tobytes()).digest()
        return await deal_tile(runner, step, coefficients)

    def create_record_with_the_authors_own_pad(session, offer):
        return create_record(session, offer, hashlib.sha256(session.holder_id).digest())

    distributor._StepRunner._deal_tile = deal_with_the_tiles_own_z
    collection.AuthorRecord = create_record_with_the_authors_own_pad
"""


@pytest.fixture
def cluster():
    """Small shards force many cells, so that some of the collectors log."""
    options = {"shard_memory_bytes": SMALL_SHARD_MEMORY_BYTES}
    if IS_LARGE:
        options = {"shard_memory_bytes": 4 * SMALL_SHARD_MEMORY_BYTES, "shards_per_coordinator": 2}
    with start_cluster(WORKER_COUNT, COLLUSION_THRESHOLD, coordinators=3, **options) as cluster:
        yield cluster


def upload_zeros(client):
    """Return the inputs and their product."""
    a, b = np.zeros(SHAPE[:2], np.int8), np.zeros(SHAPE[1:], np.int8)
    return (client.upload(a), client.upload(b)), np.zeros(SHAPE[::2], np.int8)


def count_log_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*/*.peers"))


def list_dependent_groups(secrets):
    return [(count, rank) for count, rank in compute_joint_ranks(secrets) if rank < count]


def wait_for_peer_connections(client):
    """On few cores, the first dealings time out during the handshakes, which pauses the peer paths."""

    def is_job_dealt():
        status = run_job(client, 0, (600, 128, 40))
        return status.peer_bytes > status.sent_bytes

    wait_until(is_job_dealt, timeout_s=600)


def test_t_workers_see_only_independent_secrets(cluster, client, tmp_path):
    client.set_policy(data_path="peers")
    if IS_LARGE:
        wait_for_peer_connections(client)
    behaviors = dict(zip((worker.name for worker in cluster.workers), MISBEHAVIORS, strict=False))
    for worker in (logging_workers := cluster.workers[:LOGGING_COUNT]):
        behavior = behaviors.get(worker.name, "honest")
        worker.set_profile(WorkerProfile(behavior=behavior, share_log_directory=tmp_path / worker.name))
    wait_until(lambda: all(map(follows_profile, logging_workers)))
    inputs, expected = upload_zeros(client)
    statuses = [check_result(client.submit(*inputs), expected)]

    for worker in (restarted_workers := logging_workers[-3:]):
        worker.restart(wipe=True)
    wait_until(lambda: {worker.name for worker in restarted_workers} <= list_worker_names(client, "active"))
    statuses.append(check_result(client.submit(*inputs), expected))

    leader, (inputs, _) = find_leader(cluster, client), upload_zeros(client)
    log_bytes, job = count_log_bytes(tmp_path), client.submit(*inputs)
    wait_until(lambda: count_log_bytes(tmp_path) > log_bytes + log_bytes // 50)
    leader.kill()
    statuses.append(check_result(job, expected))

    for worker in logging_workers:
        worker.set_profile(WorkerProfile(behavior=behaviors.get(worker.name, "honest")))
    wait_until(lambda: all(map(follows_profile, logging_workers)))
    statuses.append(run_job(client, 0, SHAPE))
    excluded_names = list_worker_names(client, "excluded")
    for status in statuses:
        print(
            f"{status.finished_at - status.submitted_at:.1f} s",
            status.sent_bytes,
            status.peer_bytes,
            status.plan,
        )
    print("excluded:", sorted(behaviors.get(name, name) for name in excluded_names))
    if IS_LARGE:
        cluster.close()

    view = View(tmp_path, COLLUSION_THRESHOLD, [key for key in behaviors if behaviors[key] == "bad_dealer"])
    secrets = [item for items in view.secrets.values() for item in items]
    ranks, slice_counts = compute_joint_ranks(secrets), list(view.tile_slicings.values())
    print({kind: len(items) for kind, items in view.secrets.items()}, view.counts, ranks, slice_counts)
    assert all(rank == count for count, rank in ranks) and not count_repeated_runs(secrets)
    assert all(view.secrets[kind] for kind in ("mask", "z", "pad")) and not view.counts["repeated pad keys"]
    assert view.counts["checked subshares"] and view.counts["checked MACs"]
    assert max(map(len, slice_counts)) > 1
    used_names = {name for request in view.list_messages(Interpolate) for name in request.author_names}
    assert {name for name in used_names if behaviors.get(name) in LYING_BEHAVIORS} <= excluded_names
    assert excluded_names <= behaviors.keys()


def test_the_audit_finds_a_z_that_is_dealt_again_and_a_pad_that_covers_two_pieces(tmp_path, monkeypatch):
    patch_nodes(monkeypatch, tmp_path, MUTATION)
    with start_cluster(6, 2) as cluster, cluster.connect() as client:
        client.set_policy(data_path="peers")
        set_profiles(cluster.workers, tmp_path / "logs")
        inputs, expected = upload_zeros(client)
        check_result(client.submit(*inputs), expected)
        for worker in cluster.workers:
            worker.restart(wipe=True)
        cluster.wait_until_ready()
        check_result(client.submit(*inputs), expected)
        check_result(client.submit(*upload_zeros(client)[0]), expected)
        set_profiles(cluster.workers)
    secrets = View(tmp_path / "logs", 2).secrets
    assert [kind for kind in ("mask", "z", "pad") if list_dependent_groups(secrets[kind])] == ["z", "pad"]
