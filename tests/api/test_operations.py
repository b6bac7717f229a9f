import contextlib
import json
import logging
import re
import time
from pathlib import Path

import pandas as pd
import pytest
from prometheus_client.parser import text_string_to_metric_families

from privmm import InvalidInputError
from privmm.coding.parameters import Code, Partition
from privmm.config import Endpoint
from privmm.coordinator.control.access import exclusions
from privmm.coordinator.telemetry import WorkerReport
from privmm.metadata.batch_records import BatchPartRecord, BatchRecord
from privmm.metadata.records import (
    ExclusionRecord,
    RevocationRecord,
    SeenCoordinatorRecord,
    SharingSetRecord,
    WorkerRecord,
)
from privmm.protocol.batch_api import FailureCause, PartProgress
from privmm.protocol.operations_api import Revocation
from tests.api.harness import wait_until
from tests.deploy.helpers import open_request, send_request


def connect_workers(node, count):
    node.telemetry.workers = {f"w{i}": WorkerReport(f"w{i}", i + 1, 1, 1) for i in range(count)}
    node.telemetry.min_shard_worker_count = count


def read_metrics(harness, node_index=0):
    port = harness.nodes[node_index].config.endpoint.port
    _, body = send_request(harness.credential_directory, port, "GET", "/metrics")
    families = text_string_to_metric_families(body.decode())
    return {(item.name, *item.labels.values()): item.value for family in families for item in family.samples}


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


def test_slow_leader_makes_no_worker_offline(replicated_harness, monkeypatch):
    monkeypatch.setattr("privmm.coordinator.reports._LEADER_TIMEOUT_S", 120.0)  # For a busy machine.
    leader, follower, _ = replicated_harness.nodes
    connect_workers(leader, 2)
    wait_until(lambda: len(replicated_harness.get_records(WorkerRecord)) == 2)
    leader.mode, port = "paused", follower.config.endpoint.port
    request = replicated_harness.credential_directory, port, "GET"
    with contextlib.closing(open_request(*request, "/v1/workers")) as connection:
        for _ in range(2):  # Each takes PEER_TIMEOUT_S.
            assert b"no leader answers" in send_request(*request, "/v1/cluster")[1]
        leader.mode = "running"
        workers = json.load(connection.getresponse())
    assert [worker["state"] for worker in workers] == ["active", "active"]


def test_unreachable_leader_leaves_worker_states_unknown(replicated_harness):
    leader, follower, _ = replicated_harness.nodes
    connect_workers(leader, 1)
    wait_until(lambda: replicated_harness.get_records(WorkerRecord))
    leader.mode = "crashed"
    request = replicated_harness.credential_directory, follower.config.endpoint.port
    status, body = send_request(*request, "GET", "/v1/workers")
    assert status == 503 and b"states are unknown" in body
    assert send_request(*request, "GET", "/v1/fleet")[0] == 503
    assert send_request(*request, "POST", "/v1/workers/unlisted/exclude", b"{}")[0] == 503
    replicated_harness.connect([follower]).exclude_worker("w0")
    assert "w0" in replicated_harness.get_records(ExclusionRecord)


def test_revocation_route_of_version_0_1_is_served(harness):
    statuses = [
        harness.send_request("POST", f"/v1/certificates/{text}/revoke")[0] for text in ("00A1", "0", "g")
    ]
    assert statuses == [200, 400, 400]
    assert list(harness.get_records(RevocationRecord)) == ["a1"]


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


def test_revocation_by_serial_names_its_worker_and_keeps_its_exclusion(harness, client):
    connect_workers(harness.nodes[0], 1)
    harness.nodes[0].telemetry.workers["w0"].serial = "abc"
    client.exclude_worker("w0")
    client.revoke_certificate("ABC")
    connect_workers(harness.nodes[0], 0)
    assert client.list_workers()[0].is_revoked and client.list_audit_events()[-1].subject == "w0"
    assert client.forget_workers() == []  # It may have another certificate.


def test_revoked_worker_is_not_reinstated(harness, client):
    connect_workers(harness.nodes[0], 1)
    client.exclude_worker("w0")
    client.revoke_certificates([Revocation("abc", "worker", "w0")])
    with pytest.raises(InvalidInputError, match="'w0' is revoked"):
        client.reinstate_worker("w0")
    assert [event.action for event in client.list_audit_events()] == ["exclude", "revoke"]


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
    with pytest.raises(InvalidInputError, match="no live coordinator is named 'c9'"):
        client.cancel_retirement("c9")
    client.cancel_retirement("c2")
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
    samples = read_metrics(harness)
    assert samples["privmm_jobs", "queued"] == 2 and samples["privmm_jobs", "cancelled"] == 1
    assert samples["privmm_workers", "active"] == 3
    assert samples["privmm_rejected_pieces_total",] == 5


def test_every_coordinator_reports_the_leaders_workers_and_backlog(replicated_harness):
    leader, client = replicated_harness.nodes[0], replicated_harness.connect()
    connect_workers(leader, 4)
    leader.telemetry.workers["w3"].is_usable = False
    job = client.submit(client.upload([[1, 1]] * 10), client.upload([[1] * 5] * 2))
    replicated_harness.set_job_state(job.id, "running")
    leader.telemetry.delivered_rows[job.info.run_id] = 4
    for index in range(3):
        wait_until(lambda index=index: read_metrics(replicated_harness, index)["privmm_backlog_macs",] == 60)
        samples = read_metrics(replicated_harness, index)
        assert (samples["privmm_workers", "active"], samples["privmm_usable_workers",]) == (4, 3)
        assert (samples["privmm_can_run_jobs",], samples["privmm_computing_jobs",]) == (1, 1)
        expected_s = 60 / samples["privmm_speed_macs_per_second",]
        assert samples["privmm_backlog_seconds",] == pytest.approx(expected_s)
    leader.mode = "crashed"
    samples = read_metrics(replicated_harness, 1)
    assert samples["privmm_can_run_jobs",] == 0 and ("privmm_workers", "offline") not in samples
    status = replicated_harness.connect(replicated_harness.nodes[1:]).get_cluster_status()
    assert not status.can_run_jobs and status.problems[0].startswith("no leader answers")


def test_metrics_work_between_the_restores_of_a_batch_and_of_its_parts(harness, client):
    batch = BatchRecord(id="b", name="night", part_count=1, product_count=1)
    harness.run(harness.catalog.transact({}, {(BatchRecord, "b"): batch}))
    assert client.get_cluster_status().batches == []
    assert read_metrics(harness)["privmm_batches", "incomplete"] == 1


def test_alert_rules_use_only_exported_metrics(harness):
    connect_workers(harness.nodes[0], 3)
    rules = (Path(__file__).parents[2] / "deploy/prometheus/alerts.yml").read_text()
    names = set(re.findall(r"privmm_\w+", rules))
    assert len(names) > 10 and names <= {key[0] for key in read_metrics(harness)}


def test_dead_coordinator_is_listed_until_it_is_retired(replicated_harness):
    client = replicated_harness.connect()
    seen = SeenCoordinatorRecord(endpoint=Endpoint("127.0.0.1", 1))
    replicated_harness.run(replicated_harness.catalog.transact({}, {(SeenCoordinatorRecord, "c3"): seen}))
    status = client.get_cluster_status()
    assert replicated_harness.get_records(SeenCoordinatorRecord).keys() == {"c0", "c1", "c2", "c3"}
    assert not status.coordinators[3].is_reachable and "coordinator c3 is unreachable" in status.problems
    client.retire_coordinator("c3")
    assert [node.name for node in client.get_cluster_status().coordinators] == ["c0", "c1", "c2"]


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


def test_causes_that_an_old_release_stored_are_redacted(harness):
    message = "features 'a': a.csv, row 'MRN-7' on line 3, column 'hiv': 0.5 is not a whole number."
    failures = [FailureCause(message, 1, ["a__b.npy"])]
    progress = PartProgress(ledger_id="l", run_id="r", sequence_number=1, state="finished", failures=failures)
    record = BatchPartRecord(index=0, started_at=0.0, updated_at=0.0, progress=progress)
    harness.run(harness.catalog.transact({}, {(BatchPartRecord, "old/0"): record}))
    wait_until(lambda: "MRN" not in str(harness.get_records(BatchPartRecord)))
    [failure] = harness.get_records(BatchPartRecord)["old/0"].progress.failures
    assert failure.cause.startswith("features: a value that is not a whole number on line 3")
    assert (failure.count, failure.names) == (1, ["a__b.npy"])
