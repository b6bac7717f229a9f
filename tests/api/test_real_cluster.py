"""The API against real coordinator and worker processes."""

import sqlite3
from base64 import b64encode
from contextlib import closing

import msgspec
import numpy as np
import pandas as pd
import pytest

import privmm
from privmm.metadata.records import SharingSetRecord
from privmm.testing import WorkerProfile
from tests.api.harness import wait_until


@pytest.fixture
def cluster(tmp_path):
    profiles = {0: WorkerProfile(behavior="random")}
    with privmm.LocalCluster(5, 1, 1, tmp_path / "cluster", profiles) as started:
        yield started


def test_logs_and_overview_name_the_liar_and_hold_no_secret(cluster):
    client = cluster.connect()
    features = pd.DataFrame({"secretcolumn": [918273645546]}, index=["secretrow"])

    def run_job_and_find_exclusion():
        a, b = client.upload(features), client.upload([[7]])  # New matrices, so that no share is cached.
        assert client.submit(a, b).result(120).item() == 7 * 918273645546
        return client.get_overview().audit_events

    wait_until(run_job_and_find_exclusion, 120)
    overview = client.get_overview()
    assert [event.subject for event in overview.audit_events] == [cluster.workers[0].name]
    status = overview.jobs[0]
    assert status.plan.reason and status.accepted_piece_count >= status.plan.recovery_threshold >= 3
    assert status.received_bytes > 0
    assert status.sent_bytes > 0

    cluster.close()
    with closing(sqlite3.connect(next(cluster.data_directory.rglob("metadata.sqlite")))) as store:
        values = [row[0] for row in store.execute("SELECT value FROM entries WHERE key LIKE 'sharings/%'")]
    keys = [msgspec.msgpack.decode(value, type=SharingSetRecord).keys[:12] for value in values]
    logs = "".join(path.read_text() for path in cluster.data_directory.rglob("*.log"))
    assert keys and "coordinator_registered" in logs
    text = logs + msgspec.json.encode(overview).decode()
    encoded_keys = [form for key in keys for form in (key.hex(), repr(key)[2:-1], b64encode(key).decode())]
    for secret in ("secretcolumn", "secretrow", "918273645546", str(7 * 918273645546), *encoded_keys):
        assert secret not in text


def test_running_jobs_survive_deleted_inputs_and_stop_when_cancelled_or_deleted(cluster):
    client, values = cluster.connect(), np.random.default_rng(0).integers(-99, 99, (60, 60), np.int16)
    matrix = client.upload(values)
    for worker in cluster.workers:
        worker.pause()
    cancelled, deleted, kept = client.submit_grid([matrix] * 3, [matrix])
    client.delete(matrix)
    wait_until(lambda: cancelled.get_status().state == "running")
    assert cancelled.cancel()
    client.delete(deleted)
    for worker in cluster.workers:
        worker.resume()
    np.testing.assert_array_equal(kept.result(120), values.astype(np.int64) @ values)
    assert cancelled.get_status().state == "cancelled" and deleted not in client.list_jobs()
