"""A coordinator whose mirror lacks a revocation commits nothing for the revoked client."""

import pytest

from privmm.metadata.records import MatrixNameRecord, RevocationRecord, UploadRecord
from privmm.protocol.identity import load_identity


@pytest.mark.parametrize(("method", "path"), [("DELETE", "/v1/matrices/m"), ("POST", "/v1/uploads")])
def test_revoked_client_writes_nothing_through_a_lagging_coordinator(replicated_harness, method, path):
    harness = replicated_harness
    lagging, current, _ = harness.nodes
    harness.connect([lagging]).upload([[1]], name="m")
    directory = harness.issue_credential("client", "revoked")
    lagging.store.watch_delay_s = 1.0
    revocation = {(RevocationRecord, load_identity(directory).serial): RevocationRecord(revoked_at=0.0)}
    harness.run(current.catalog.transact({}, revocation))
    status, body = harness.send_request(method, path, credential_directory=directory)
    assert status == 403 and b"is revoked" in body
    assert list(harness.get_records(MatrixNameRecord)) == ["m"] and not harness.get_records(UploadRecord)
