"""The backup and the restore, as docs/operations.md gives them."""

import gzip
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest

import privmm
from privmm.client import backup
from tests.cluster.support import SMALL_SHARD_MEMORY_BYTES, set_profiles, start_cluster, start_slow_job
from tests.deploy.helpers import check_product, create_factors, enroll_node, get_worker_states, send_request
from tests.waiting import wait_until


def wipe_coordinators(cluster):
    for coordinator in cluster.coordinators:
        coordinator.kill()
    for coordinator in cluster.coordinators:
        coordinator.restart(wipe=True)
    cluster.wait_until_ready()


def list_chunk_files(cluster):
    return list(cluster.data_directory.glob("coordinators/*/data/chunks/*.*"))


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_a_restore_after_the_loss_of_every_disk_loses_nothing(run_cli, monkeypatch, coordinator_count):
    options = {"coordinators": coordinator_count, "shard_memory_bytes": SMALL_SHARD_MEMORY_BYTES}
    with start_cluster(7, 1, **options) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        client, (a, b, expected) = cluster.connect(), create_factors(0)
        alice, bob = (enroll_node(run_cli, cluster, "client", name) for name in ("alice", "bob"))
        features = client.upload(pd.DataFrame({"x": [1, 2], "y": [3, 4]}, ["007", "7"]), name="features")
        weights = client.upload(pd.DataFrame({"risk": [10, 100]}, ["y", "x"]), name="weights")
        client.submit(features, weights, job_id="labelled").result(120)
        client.run_batch({"a": a}, {"b": b}, "scores")
        client.exclude_worker("worker-6", "a reason")
        running, running_product = start_slow_job(client, cluster.workers, 1)
        for worker in cluster.workers:
            worker.pause()
        deleted = client.upload(a)
        client.submit(deleted, client.upload(b), job_id="queued")
        client.delete(deleted)
        client.submit(features, weights, job_id="cancelled").cancel()
        matrices, events, batches = client.list_matrices(), client.list_audit_events(), client.list_batches()
        assert "Saved" in run_cli("cluster", "backup", "backup").stdout
        assert b"sharings/" not in gzip.decompress(Path("backup/records.msgpack.gz").read_bytes())
        assert {path.stat().st_mode & 0o77 for path in Path().glob("backup/**/*")} == {0}
        run_cli("credential", "revoke", "client", "alice")
        client.set_policy(collusion_threshold=2)

        set_profiles(cluster.workers)
        for worker in cluster.workers:
            worker.resume()
        wipe_coordinators(cluster)
        assert client.list_matrices() == []
        assert "Restored" in run_cli("cluster", "restore", "backup").stdout
        if coordinator_count > 1:
            wait_until(lambda: client.get_cluster_status().replication.is_healthy)
            cluster.coordinators[0].kill()

        assert client.list_matrices() == matrices
        assert [batch.id for batch in client.list_batches()] == [batch.id for batch in batches] != []
        assert all(event in client.list_audit_events() for event in events)
        assert get_worker_states(client)["worker-6"] == "excluded"
        assert client.get_policy().collusion_threshold == 2
        with privmm.Client.from_file(bob / "client.toml") as analyst:
            analyst.get_job("labelled").save("labelled.csv")
            np.testing.assert_array_equal(analyst.get_job("queued").result(120), expected)
            np.testing.assert_array_equal(analyst.get_job(running.id).result(120), running_product)
            assert analyst.get_job("cancelled").get_status().state == "cancelled"
            assert analyst.submit("features", "weights").result(120).tolist() == [[130], [240]]
        assert Path("labelled.csv").read_text().split()[1:] == ["007,130", "7,240"]
        port = cluster.coordinators[-1].config.endpoint.port
        assert send_request(alice / "credential", port, "GET", "/v1/matrices")[0] == 403


def test_a_backup_under_load_is_consistent_and_moves_to_another_cluster(monkeypatch):
    stop, products, acknowledged = threading.Event(), {}, []

    def run_jobs(client, first_seed):
        for seed in range(first_seed, 1 << 30, 4):
            a, b, products[f"job-{seed}"] = create_factors(seed)
            inputs = client.upload(a), client.upload(b)
            job = client.submit(*inputs, job_id=f"job-{seed}")
            for matrix in inputs:
                client.delete(matrix)
            job.result(120)
            client.delete(job) if seed % 3 else acknowledged.append(job.id)
            if stop.is_set():
                return

    write_file = backup.write_private_file

    def write_after_deletions(path, content):
        """The first chunks wait until the jobs of the snapshot are long deleted, and kill a coordinator."""
        wait_until(lambda: len(acknowledged) > len(required_ids) + 30)
        source.coordinators[0].kill()
        write_file(path, content)

    with start_cluster(4, 1, coordinators=3) as source, ThreadPoolExecutor(4) as executor:
        client = source.connect()
        load = [executor.submit(run_jobs, client, index) for index in range(4)]
        try:
            wait_until(lambda: len(acknowledged) > 10)
            required_ids = set(acknowledged)
            monkeypatch.setattr(backup, "write_private_file", write_after_deletions)
            client.create_backup("backup")
        finally:
            stop.set()
        for future in load:
            future.result()
    with start_cluster(3, 1) as target:
        client = target.connect()
        client.restore_backup("backup")
        jobs = client.list_jobs()
        assert required_ids <= {job.id for job in jobs}
        for job in jobs:
            np.testing.assert_array_equal(job.result(120), products[job.id])


@pytest.fixture
def saved_cluster():
    """An empty cluster, and a backup of the matrices "a" and "b" and of the job "job"."""
    a, b, _ = create_factors(0)
    with start_cluster(3, 1) as cluster:
        client = cluster.connect()
        client.submit(client.upload(a, name="a"), client.upload(b, name="b"), job_id="job").result(120)
        client.create_backup("backup")
        for method, message in (
            (client.create_backup, "not empty"),
            (client.restore_backup, "empty cluster"),
        ):
            with pytest.raises(privmm.InvalidInputError, match=message):
                method("backup")
        wipe_coordinators(cluster)
        yield cluster


def test_a_damaged_backup_is_refused_and_changes_nothing(saved_cluster):
    client, chunk_name = saved_cluster.connect(), next(Path("backup/chunk-files").iterdir()).name

    def set_version(content):
        fields = msgspec.msgpack.decode(gzip.decompress(content)) | {"format_version": 2}
        return gzip.compress(msgspec.msgpack.encode(fields))

    for name in ("records.msgpack.gz", f"chunk-files/{chunk_name}"):
        content = Path("backup", name).read_bytes()
        flipped = content[:40] + bytes([content[40] ^ 1]) + content[41:]
        for damaged in (None, b"", content[:-1], flipped, *([set_version(content)] if "gz" in name else [])):
            shutil.copytree("backup", "damaged", dirs_exist_ok=True)
            Path("damaged", name).unlink() if damaged is None else Path("damaged", name).write_bytes(damaged)
            with pytest.raises(privmm.InvalidInputError, match=r"damaged|no complete backup"):
                client.restore_backup("damaged")
            assert client.list_matrices() == []
    check_product(client)


def test_an_interrupted_restore_serves_nothing_until_it_is_repeated(saved_cluster, monkeypatch):
    split_entries = backup._split_entries

    def send_only_results(entries):
        yield from split_entries(entry for entry in entries if entry.prefix == "results/")
        raise ConnectionResetError

    client = saved_cluster.connect()
    with monkeypatch.context() as patch, pytest.raises(ConnectionResetError):
        patch.setattr(backup, "_split_entries", send_only_results)
        client.restore_backup("backup")
    saved_cluster.coordinators[0].restart()
    saved_cluster.wait_until_ready()
    port = saved_cluster.coordinators[0].config.endpoint.port
    status, body = send_request(client.config.credential_directory, port, "GET", "/v1/jobs")
    assert status == 503 and b"repeat it" in body
    client.restore_backup("backup")
    np.testing.assert_array_equal(client.get_job("job").result(120), create_factors(0)[2])
    for record in [*client.list_jobs(), *client.list_matrices()]:
        client.delete(record)
    wait_until(lambda: not list_chunk_files(saved_cluster))


def test_an_open_upload_is_listed_and_aborted(run_cli, monkeypatch):
    with start_cluster(0, 1) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        client, port = cluster.connect(), cluster.coordinators[0].config.endpoint.port
        matrix_id = json.loads(
            send_request(client.config.credential_directory, port, "POST", "/v1/uploads")[1]
        )["matrix_id"]
        transport = client._connection.transport
        client._connection.run(transport.refresh_coordinators())
        client._connection.run(transport.chunks.upload_bytes(matrix_id, b"abc"))
        assert matrix_id in run_cli("cluster", "uploads").stdout and list_chunk_files(cluster)
        assert "no open upload" in run_cli("cluster", "abort-upload", "m-0", exit_code=1).stderr
        run_cli("cluster", "abort-upload", matrix_id)
        assert json.loads(run_cli("cluster", "uploads", "--json").stdout) == []
        wait_until(lambda: not list_chunk_files(cluster))
