"""A coordinator whose mirror lacks a restore as a request arrives serves no data during that restore."""

import pytest

from privmm.coordinator.api import routing, submission
from privmm.metadata.backup_records import RESTORE_NAME, RestoreRecord
from privmm.metadata.records import JobRecord, MatrixNameRecord

RESTORE = {(RestoreRecord, RESTORE_NAME): RestoreRecord(backup_id="backup")}
WRITES = [
    ("POST", "/v1/jobs", {"jobs": [{"a": "m", "b": "m"}]}),
    ("POST", "/v1/jobs", {"jobs": [{"a": "m", "b": "m"}] * 400}),
    ("DELETE", "/v1/matrices/m", None),
]
READS = [("GET", "/v1/matrices", None), ("GET", "/v1/jobs/absent", None)]


def check_refusal(harness, method, path, body):
    status, reply = harness.send_request(method, path, body)
    assert status == 503 and b"being restored" in reply
    assert list(harness.get_records(MatrixNameRecord)) == ["m"] and not harness.get_records(JobRecord)


@pytest.mark.parametrize(("method", "path", "body"), WRITES + READS)
def test_lagging_coordinator_refuses_a_request_during_a_restore(replicated_harness, method, path, body):
    harness = replicated_harness
    lagging, current, _ = harness.nodes
    harness.connect([lagging]).upload([[1]], name="m")
    lagging.store.watch_delay_s = 1.0
    harness.run(current.catalog.transact({}, RESTORE))
    check_refusal(harness, method, path, body)


@pytest.mark.parametrize(("method", "path", "body"), WRITES)
def test_write_that_began_before_a_restore_is_refused(harness, client, monkeypatch, method, path, body):
    client.upload([[1]], name="m")

    def begin_restore_before(module, name):
        function = getattr(module, name)

        async def begin_and_call(*arguments):
            await harness.catalog.transact({}, RESTORE)
            await harness.nodes[0].catalog.synchronize()
            return await function(*arguments)

        monkeypatch.setattr(module, name, begin_and_call)

    begin_restore_before(routing, "run_transaction")
    begin_restore_before(submission, "run_transaction")
    check_refusal(harness, method, path, body)
