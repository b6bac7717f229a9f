"""Reads and deletions of data are audited with their actor."""

import pytest

from privmm.coordinator.api import housekeeping
from privmm.errors import ClusterUnavailableError
from privmm.metadata.records import DataAuditRecord
from tests.api.harness import wait_until
from tests.api.test_batch_status import SUCCESS, report_batch
from tests.api.test_operations import connect_workers


@pytest.fixture
def credential(harness):
    return harness.issue_credential("client", "bob", client_role="analyst")


@pytest.fixture
def job(harness, client):
    job = client.submit(
        client.upload([[2]], name="cohort"), client.upload([[3]], name="model"), job_id="scores"
    )
    harness.finish_job(job.id)
    return job


def list_events(client):
    """An access is recorded again in each hour."""
    return sorted({(event.actor, event.action, event.subject) for event in client.list_audit_events()})


@pytest.mark.parametrize(
    ("method", "path", "action", "subject"),
    [
        ("GET", "matrices/cohort/manifest", "read", "matrix cohort"),
        ("GET", "jobs/scores/manifest", "read", "job scores"),
        ("GET", "jobs/scores/labels", "read", "job scores"),
        ("GET", "jobs/scores/result.npy", "read", "job scores"),
        ("POST", "wait", "read", "job scores"),
        ("DELETE", "matrices/cohort", "delete", "matrix cohort"),
        ("DELETE", "jobs/scores", "delete", "job scores"),
    ],
)
def test_each_route_to_data_records_its_caller(
    harness, client, credential, job, method, path, action, subject
):
    body = {"run_ids": [job.info.run_id]} if path == "wait" else None
    assert harness.send_request(method, f"/v1/{path}", body, credential)[0] == 200
    assert list_events(client) == [("bob", action, subject)]


def test_overwrite_is_a_deletion_and_a_listing_is_no_read(harness, client, credential, job):
    other_client = harness.connect(credential_directory=credential)
    assert len(other_client.list_jobs()) == 1 and len(other_client.list_matrices()) == 2
    other_client.upload([[5]], name="model", overwrite=True)
    assert list_events(client) == [("bob", "delete", "matrix model")]


def test_read_that_cannot_be_recorded_is_refused(harness, job, monkeypatch):
    async def refuse_write(*_):
        raise ClusterUnavailableError("database space exceeded")

    monkeypatch.setattr(harness.nodes[0].catalog, "transact", refuse_write)
    status, body = harness.send_request("GET", "/v1/jobs/scores/manifest")
    assert status == 503 and b"chunks" not in body


def test_own_batch_is_one_subject_but_each_job_is_one_for_another_analyst(harness, client, credential):
    report_batch(harness, "abc", SUCCESS)
    matrix = client.upload([[1]], name=f"batch-abc-cohort-{'0' * 24}")
    jobs = client.submit_pairs([(matrix, matrix)] * 4, job_ids=list("wxyz"), batch_id="abc")
    for record in jobs[:2]:
        harness.connect(credential_directory=credential).delete(record)
    for record in (*jobs[2:], matrix):
        client.delete(record)
    assert list_events(client) == [
        ("analyst", "delete", "batch abc"),
        ("bob", "delete", "job w"),
        ("bob", "delete", "job x"),
    ]


def test_accesses_are_bounded_and_displace_no_change(harness, client, monkeypatch):
    monkeypatch.setattr(housekeeping, "MAX_AUDIT_RECORD_COUNT", 2)
    connect_workers(harness.nodes[0], 1)
    client.exclude_worker("w0")
    for name in "abcde":
        client.delete(client.upload([[1]], name=name))
    wait_until(lambda: len(harness.get_records(DataAuditRecord)) == 2)
    assert [event.subject for event in client.list_audit_events()] == ["w0", "matrix d", "matrix e"]
