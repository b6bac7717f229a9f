import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from privmm import ClusterUnavailableError, InvalidInputError
from privmm.client import job as job_module
from privmm.client import transport as transport_module
from privmm.client import upload as upload_module
from privmm.coordinator.api import housekeeping
from privmm.coordinator.telemetry import WorkerReport
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import CoordinatorRecord, JobRecord, MatrixRecord, RequestRecord, UploadRecord
from privmm.protocol.identity import load_identity
from tests.api.harness import wait_until

A = np.random.default_rng(0).integers(-999, 999, (200, 50))


@pytest.fixture
def harness(replicated_harness):
    return replicated_harness


@pytest.mark.parametrize("mode", ["paused", "crashed"])
def test_failover_during_upload_and_download(harness, client, monkeypatch, mode):
    monkeypatch.setattr(upload_module, "MAX_BLOCK_BYTES", 4000)
    monkeypatch.setattr(job_module, "MAX_BLOCK_BYTES", 4000)
    first, second, _ = harness.nodes
    b = client.upload(A.T)
    a = client.upload(A, progress=lambda *_: setattr(first, "mode", mode))
    first.mode = "running"
    job = client.submit(a, b)
    harness.finish_job(job.id)
    blocks = job.iterate_blocks()
    head = next(blocks)
    first.mode = mode
    np.testing.assert_array_equal(np.concatenate([head, *blocks]), A @ A.T)
    assert harness.connect([second]).list_matrices() == [b, a]


@pytest.mark.parametrize("mode", ["paused", "crashed"])
def test_failover_during_a_wait(harness, client, mode):
    matrix = client.upload([[3]])
    job = client.submit(matrix, matrix)
    harness.nodes[0].mode = mode
    threading.Timer(0.2, harness.finish_job, [job.id]).start()
    assert job.result(timeout=60).item() == 9


def test_lost_replies_create_no_duplicates(harness):
    harness.nodes[0].mode = "lossy"

    def reset_preference(*_):
        client._connection.transport._endpoints = [node.config.endpoint for node in harness.nodes]

    client = harness.connect()
    matrix = client.upload([[1]], name="m", progress=reset_preference)
    jobs = client.submit_grid([matrix] * 200, [matrix])
    assert any(path.endswith("/commit") for path in harness.nodes[0].paths)
    assert "/v1/jobs" in harness.nodes[0].paths
    assert client.list_matrices() == [matrix] and client.list_jobs() == jobs


def test_resumed_coordinator_does_not_repeat_a_retried_request(harness, client):
    matrix, paused = client.upload([[1]]), harness.nodes[0]
    paused.mode = "paused"
    client.delete(client.submit(matrix, matrix))
    wait_until(lambda: paused.held_request_count)
    paused.mode = "running"
    wait_until(lambda: paused.held_request_count == 0)
    assert client.list_jobs() == []


def test_silent_coordinator_is_the_last_choice_of_later_requests(harness, client):
    harness.nodes[0].mode = "paused"
    client.list_jobs()
    transport = harness.connect()._connection.transport
    transport.copy_preferences(client._connection.transport)
    assert transport._endpoints[-1] == harness.nodes[0].config.endpoint
    transport.set_coordinators(list(harness.get_records(CoordinatorRecord).values()))
    assert transport.chunks.router.peers["c0"].suspected_until


@pytest.mark.parametrize("outcome", ["write", "no_change", "refusal"])
def test_delayed_retry_has_no_effect_after_the_first_attempt_won(harness, client, outcome):
    first, second, third = harness.nodes
    first.telemetry.workers["w0"] = WorkerReport("w0", 1, 0, 0)
    matrix, hedging = client.upload([[1]], name="m"), harness.connect([first, second])
    hedging.list_workers()
    if outcome == "write":
        client.exclude_worker("w0")
    first.mode = second.mode = "paused"
    with ThreadPoolExecutor(1) as executor:
        if outcome == "refusal":
            future = executor.submit(hedging.upload, [[2]], name="m")
        else:
            future = executor.submit(hedging.reinstate_worker, "w0")
        wait_until(lambda: second.held_request_count)
        first.mode = "running"
        assert isinstance(future.exception(), InvalidInputError) == (outcome == "refusal")
    operator = harness.connect([third])
    operator.exclude_worker("w0")
    operator.delete(matrix)
    second.mode = "running"
    wait_until(lambda: not second.held_request_count)
    assert [worker.state for worker in operator.list_workers()] == ["excluded"]
    assert not harness.get_records(UploadRecord)


def test_delayed_retry_of_a_refused_submission_creates_no_job(harness, client):
    first, second, _ = harness.nodes
    a, b = client.upload([[1]]), client.upload([[2]])
    job, hedging = client.submit(a, a, job_id="j"), harness.connect([first, second])
    first.mode = second.mode = "paused"
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(hedging.submit, b, b, job_id="j")
        wait_until(lambda: second.held_request_count)
        first.mode = "running"
        assert "other inputs" in str(future.exception())
    client.delete(job)
    second.mode = "running"
    wait_until(lambda: not second.held_request_count)
    assert client.list_jobs() == []


def test_request_records_are_short_lived_and_an_older_attempt_stays_fenced(harness, client):
    first, second, _ = harness.nodes
    client.list_jobs()  # The first reply gives the coordinators' time.
    matrix = client.upload([[1]])
    first.mode = "paused"
    client.delete(client.submit(matrix, matrix))
    wait_until(lambda: first.held_request_count)
    assert harness.get_records(RequestRecord)
    harness.run(housekeeping.remove_expired_requests(second.catalog, time.time() + 600))
    assert not harness.get_records(RequestRecord)
    first.mode = "running"
    wait_until(lambda: not first.held_request_count)
    assert client.list_jobs() == []


def test_reads_are_linearizable_on_a_lagging_coordinator(harness):
    writer, reader = harness.connect(harness.nodes[:1]), harness.connect(harness.nodes[1:2])
    harness.nodes[1].store.watch_delay_s = 0.05
    matrix = writer.upload([[1]], name="m")
    job = reader.submit(matrix, matrix)
    writer.get_job(job.id).cancel()
    assert job.done()
    writer.delete(job)
    assert reader.list_jobs() == []
    writer.delete(matrix)
    with pytest.raises(InvalidInputError, match="deleted"):
        reader.submit(matrix, matrix)


def test_deletion_never_takes_the_input_of_an_acknowledged_job(harness, monkeypatch):
    monkeypatch.setattr(housekeeping, "MIN_INTERVAL_S", 0.002)
    submitter, deleter = harness.connect(harness.nodes[1:2]), harness.connect(harness.nodes[2:])
    harness.nodes[1].store.watch_delay_s = 0.02
    generator = random.Random(0)

    def submit_job(matrix, delay_s):
        time.sleep(max(0, delay_s))
        try:
            return submitter.submit(matrix, matrix)
        except InvalidInputError:
            return None

    jobs = []
    with ThreadPoolExecutor(1) as executor:
        for _ in range(25):
            matrix, delay_s = deleter.upload([[1]]), generator.uniform(-0.01, 0.03)
            submitter.get_matrix(matrix.id)
            future = executor.submit(submit_job, matrix, delay_s)
            time.sleep(max(0, -delay_s))
            deleter.delete(matrix)
            jobs.append(future.result())
    pinned_ids = {job.info.a_id for job in jobs if job}
    assert len(harness.get_records(JobRecord)) == len(pinned_ids)
    wait_until(lambda: harness.get_records(MatrixRecord).keys() <= pinned_ids)
    assert {name for name, record in harness.get_records(MatrixRecord).items() if record.chunks} == pinned_ids


@pytest.mark.parametrize(
    ("inject_fault", "cause"),
    [
        (lambda node: setattr(node, "mode", "crashed"), "unreachable"),
        (lambda node: setattr(node, "mode", "paused"), "no answer"),
        (lambda node: setattr(node.store, "has_quorum", False), "no quorum"),
        (lambda node: node.fill_disk(), "disk of c. is full"),
    ],
)
def test_unavailable_cluster_names_the_cause(harness, inject_fault, cause):
    for node in harness.nodes:
        inject_fault(node)
    with pytest.raises(ClusterUnavailableError, match=cause):
        harness.connect(retry_timeout_s=1).upload([[1]])
    assert not harness.get_records(MatrixRecord)


def test_request_survives_an_outage_of_every_coordinator(harness, client):
    for node in harness.nodes:
        node.mode = "crashed"
    threading.Timer(0.6, setattr, [harness.nodes[2], "mode", "running"]).start()
    assert client.list_jobs() == []


def test_unusable_credential_fails_without_retries(harness, client, tmp_path):
    options = {"retry_timeout_s": 3600}
    revoked = harness.connect(credential_directory=harness.issue_credential("client", "revoked"), **options)
    revoked.list_jobs()
    client.revoke_certificate(load_identity(revoked.config.credential_directory).serial.upper())
    with pytest.raises(ClusterUnavailableError, match="revoked"):
        revoked.list_jobs()
    CertificateAuthority.create(tmp_path / "other").issue(tmp_path / "foreign", "client", "foreign")
    with pytest.raises(ClusterUnavailableError, match="not from the CA"):
        harness.connect(credential_directory=tmp_path / "foreign", **options).list_jobs()
    directory = harness.issue_credential("client", "expired", lifetime_days=1e-9)
    with pytest.raises(ClusterUnavailableError, match="expired"):
        harness.connect(credential_directory=directory, **options)


def test_client_that_transfers_no_chunk_learns_the_other_coordinators(harness, monkeypatch):
    """Its profile's coordinators may be replaced one by one while it runs."""
    monkeypatch.setattr(transport_module, "DISCOVERY_INTERVAL_S", 0.05)
    client = harness.connect(harness.nodes[:1], retry_timeout_s=5)
    wait_until(lambda: client.list_jobs() == [] and len(client._connection.transport._endpoints) == 3, 5)
    harness.nodes[0].mode = "crashed"
    assert client.list_jobs() == []
