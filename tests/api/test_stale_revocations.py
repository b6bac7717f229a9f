"""A coordinator whose mirror lacks a revocation commits nothing for the revoked client."""

import pytest

from privmm.coordinator.api.routing import Call
from privmm.metadata.records import AuditRecord, JobRecord, MatrixNameRecord, RevocationRecord, UploadRecord
from privmm.protocol.identity import load_identity


@pytest.mark.parametrize(
    ("method", "path", "body"),
    [
        ("DELETE", "/v1/matrices/m", None),
        ("POST", "/v1/uploads", None),
        ("POST", "/v1/jobs", {"jobs": [{"a": "m", "b": "m"}]}),
        ("POST", "/v1/jobs", {"jobs": [{"a": "m", "b": "m"}] * 200}),
        ("DELETE", "/v1/jobs/j", None),
    ],
)
def test_revoked_client_writes_nothing_through_a_lagging_coordinator(replicated_harness, method, path, body):
    harness = replicated_harness
    lagging, current, _ = harness.nodes
    client = harness.connect([lagging])
    client.submit(matrix := client.upload([[1]], name="m"), matrix, job_id="j")
    directory = harness.issue_credential("client", "revoked")
    lagging.store.watch_delay_s = 1.0
    revocation = {(RevocationRecord, load_identity(directory).serial): RevocationRecord(revoked_at=0.0)}
    harness.run(current.catalog.transact({}, revocation))
    status, body = harness.send_request(method, path, body, directory)
    assert list(harness.get_records(JobRecord)) == ["j"]
    assert status == 403 and b"is revoked" in body
    assert list(harness.get_records(MatrixNameRecord)) == ["m"] and not harness.get_records(UploadRecord)


POLL = {"session_id": "session", "delivered_rows": {}, "reading_run_ids": []}


@pytest.mark.parametrize("has_quorum", [True, False], ids=["lagging", "partitioned"])
@pytest.mark.parametrize(
    "arguments",
    [
        ("POST", "/v1/consumers/x", POLL),
        ("GET", "/v1/runs/x/counters"),
        ("POST", "/v1/copies", {"chunk_ids": []}),
    ],
)
def test_stale_coordinator_serves_no_consumer_route_to_a_revoked_client(
    replicated_harness, arguments, has_quorum
):
    harness = replicated_harness
    stale, current, _ = harness.nodes
    directory = harness.issue_credential("client", "revoked")
    assert harness.send_request(*arguments, credential_directory=directory)[0] == 200
    stale.store.watch_delay_s, stale.store.has_quorum = 1.0, has_quorum
    revocation = {(RevocationRecord, load_identity(directory).serial): RevocationRecord(revoked_at=0.0)}
    harness.run(current.catalog.transact({}, revocation))
    assert harness.send_request(*arguments, credential_directory=directory)[0] in (403, 503)


@pytest.mark.parametrize(
    "arguments",
    [
        ("PATCH", "/v1/policy", {"collusion_threshold": 2}),
        ("POST", "/v1/access/confirm", None),
        ("POST", "/v1/renewals", {"names": ["w0"]}),
        ("PUT", "/v1/retirements/{name}", None),
    ],
)
def test_request_that_a_revocation_overtakes_commits_nothing(replicated_harness, monkeypatch, arguments):
    harness, check_revocation = replicated_harness, Call.check_revocation
    (lagging, current, other), (method, path, body) = harness.nodes, arguments
    directory = harness.issue_credential("client", "revoked")
    revocation = {(RevocationRecord, load_identity(directory).serial): RevocationRecord(revoked_at=0.0)}

    async def check_and_revoke(call):
        await check_revocation(call)
        lagging.store.watch_delay_s = 1.0
        await current.catalog.transact({}, revocation)

    monkeypatch.setattr(Call, "check_revocation", check_and_revoke)
    assert harness.send_request(method, path.format(name=other.config.name), body, directory)[0] == 403
    assert not [record for record in harness.get_records(AuditRecord).values() if record.actor == "revoked"]
