import json
import logging
import time

import pandas as pd
import pytest
from prometheus_client.parser import text_string_to_metric_families

from privmm import InvalidInputError
from privmm.coding.parameters import Code, Partition
from privmm.coordinator.control import exclusions
from privmm.coordinator.telemetry import WorkerReport
from privmm.metadata.records import ExclusionRecord, SharingSetRecord, WorkerRecord
from tests.api.harness import wait_until


def connect_workers(node, count):
    node.telemetry.workers = {f"w{i}": WorkerReport(f"w{i}", i + 1, 1, 1) for i in range(count)}


def test_worker_states_agree_on_every_coordinator(replicated_harness):
    first, second, _ = replicated_harness.nodes
    connect_workers(first, 300)
    wait_until(lambda: len(replicated_harness.get_records(WorkerRecord)) == 300)
    connect_workers(first, 2)
    client = replicated_harness.connect([second])
    client.exclude_worker("w0")
    workers = client.list_workers()
    assert [(worker.name, worker.state) for worker in workers[:3]] == [
        ("w0", "excluded"),
        ("w1", "active"),
        ("w2", "offline"),
    ]
    assert client.get_cluster_status().worker_counts == {"active": 1, "offline": 298, "excluded": 1}


def test_exclusion_is_idempotent_and_audited(harness, client):
    connect_workers(harness.nodes[0], 1)
    for evidence in ("bad piece", "later piece"):
        record = ExclusionRecord(worker_name="w0", excluded_at=time.time(), evidence=evidence, job_id="j")
        harness.run(exclusions.exclude_worker(harness.catalog, record))
    assert client.list_workers()[0].evidence == "bad piece"
    client.reinstate_worker("w0")
    client.reinstate_worker("w0")
    assert client.list_workers()[0].state == "active"
    assert [(event.action, event.actor, event.detail) for event in client.list_audit_events()] == [
        ("exclude", "verification", "bad piece"),
        ("reinstate", "analyst", ""),
    ]
    with pytest.raises(InvalidInputError, match="no worker named 'w9'"):
        client.exclude_worker("w9")


def test_retirement_leaves_two_coordinators(replicated_harness):
    client = replicated_harness.connect()

    def get_retiring_flags():
        return [node.is_retiring for node in client.get_cluster_status().coordinators]

    client.retire_coordinator("c2")
    client.retire_coordinator("c2")
    wait_until(lambda: get_retiring_flags() == [False, False, True])
    for name, message in (("c1", "must remain"), ("c9", "no live coordinator")):
        with pytest.raises(InvalidInputError, match=message):
            client.retire_coordinator(name)
    client.cancel_retirement("c2")
    wait_until(lambda: not any(get_retiring_flags()))


def test_health_reports_problems_and_needs_a_quorum(replicated_harness):
    def get_health():
        status, body = replicated_harness.send_request("GET", "/health")
        return status, json.loads(body)

    first, second, _ = replicated_harness.nodes
    connect_workers(first, 2)
    second.mode = "paused"
    status, health = get_health()
    assert (status, health["status"]) == (200, "degraded")
    assert "needs 3" in health["problems"][0] and health["problems"][1] == "coordinator c1 is unreachable"
    first.store.has_quorum = False
    assert get_health() == (503, {"error": "the metadata store has no quorum"})
    assert replicated_harness.send_request("GET", "/metrics")[0] == 200


def test_metrics_are_in_the_prometheus_format(harness, client):
    connect_workers(harness.nodes[0], 3)
    harness.nodes[0].telemetry.totals.rejected_piece_count = 5
    matrix = client.upload([[1]])
    client.submit_grid([matrix] * 3, [matrix])[0].cancel()
    families = text_string_to_metric_families(harness.send_request("GET", "/metrics")[1].decode())
    samples = {
        (item.name, *item.labels.values()): item.value for family in families for item in family.samples
    }
    assert samples["privmm_jobs", "queued"] == 2 and samples["privmm_jobs", "cancelled"] == 1
    assert samples["privmm_workers", "active"] == 3
    assert samples["privmm_rejected_pieces_total",] == 5


def test_no_value_row_id_or_key_reaches_an_operator(harness, client, caplog):
    caplog.set_level(logging.DEBUG)
    harness.finishes_jobs = True
    connect_workers(harness.nodes[0], 1)
    key = b"secretkeysecretkeysecretkeysecre"
    partition = Partition(Code(1, 1, 1, 1, 1, 1), "a", False, (0, 1), (0, 1), 1)
    sharing_set = SharingSetRecord(
        id="s", matrix_id="m", partition=partition, expires_at=time.time() + 60, keys=key
    )
    harness.run(harness.catalog.transact({}, {(SharingSetRecord, "s"): sharing_set}))
    a = client.upload(pd.DataFrame({"secretcolumn": [918273645546372]}, index=["secretrow"]))
    product = client.submit(a, client.upload([[7]])).result().item()
    with pytest.raises(InvalidInputError, match="overflow"):
        client.submit(a, client.upload([[918273645546372]]))
    client.exclude_worker("w0")
    paths = ("/metrics", "/health", "/v1/overview", "/v1/audit", "/v1/report", "/v1/jobs", "/v1/matrices")
    replies = [harness.send_request("GET", path) for path in paths]
    assert {status for status, _ in replies} == {200}
    logs = repr([vars(record) for record in caplog.records])
    assert "/v1/jobs" in logs
    text = logs + b"".join(body for _, body in replies).decode()
    for secret in (
        "secret",
        key.hex(),
        "c2VjcmV0a2V5",
        "918273645546372",
        str(product),
        str(918273645546372**2),
    ):
        assert secret not in text
