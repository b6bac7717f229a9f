import time
from concurrent.futures import CancelledError, ThreadPoolExecutor

import numpy as np
import pytest

import privmm
from privmm import ClusterUnavailableError, InvalidInputError, JobFailedError, PrivmmError
from privmm.client import watcher
from privmm.coordinator.api import queue_limits
from privmm.metadata.records import Counters, JobRecord, MatrixRecord
from tests.api.harness import wait_until


@pytest.fixture
def matrix(client):
    return client.upload([[1, 2], [3, 4]], name="m")


def test_submit_is_idempotent(harness, client, matrix):
    job = client.submit(matrix, matrix, job_id="j")
    assert harness.connect().submit("m", "m", job_id="j", deadline_s=5) == job
    with pytest.raises(InvalidInputError, match="other inputs"):
        client.submit(matrix, client.upload([[1], [2]]), job_id="j")
    client.delete(matrix)
    assert client.submit(matrix, matrix, job_id="j") == job
    assert client.list_jobs() == [job]
    assert job.info.deadline_at - job.info.submitted_at == pytest.approx(12 * 3600)


def test_stale_handle_cannot_affect_a_job_with_a_reused_id(client, matrix):
    old = client.submit(matrix, matrix, job_id="j")
    client.delete(old)
    new = client.submit(matrix, matrix, job_id="j")
    client.delete(old)
    for call in (old.cancel, old.result, old.get_status):
        with pytest.raises(InvalidInputError, match="deleted"):
            call()
    assert old.done() and not new.done()


@pytest.mark.parametrize("deadline_s", [0, -1, float("nan"), float("inf"), "1", None])
def test_invalid_deadline_is_refused(client, matrix, deadline_s):
    with pytest.raises(InvalidInputError, match="deadline_s"):
        client.submit(matrix, matrix, deadline_s=deadline_s)


def test_magnitude_bits_depend_on_no_value(harness, client):
    for value in (0, -32768):
        a, b = (client.upload(np.full(shape, value, np.int16)) for shape in ((1, 20_000), (20_000, 1)))
        client.submit(a, b)
    small = client.upload([[1]])
    client.submit(small, small)
    assert sorted(job.magnitude_bits for job in harness.get_records(JobRecord).values()) == [46, 46, 64]


@pytest.mark.parametrize(
    ("a", "b", "bound"),
    [
        ([[2**62, 2**62]], [[1], [1]], 2**63),
        ([[-(2**63)]], [[-1]], 2**63),
        ([[2**62] * 4], [[2**62]] * 4, 2**126),
        ([[2**62, 2**62 - 1]], [[1], [1]], None),
        ([[2**62, 2**62]], [[1], [0]], None),
        ([[2**63 - 1] * 5], [[0]] * 5, None),
        ([[1, 0]], [[2**63 - 1], [2**63 - 1]], None),
    ],
)
def test_possible_overflow_is_refused_with_its_bound(harness, client, a, b, bound):
    harness.finishes_jobs = True
    if bound is None:
        assert client.multiply(a, b).tolist() == (np.array(a, object) @ np.array(b, object)).tolist()
    else:
        with pytest.raises(InvalidInputError, match=f"overflow int64.* {bound},"):
            client.multiply(a, b)


def test_overflow_bound_sums_over_the_chunks_of_a_row(client):
    a = np.zeros((64, 40_000), np.int64)
    a[0, 0] = a[0, -1] = 2**62
    with pytest.raises(InvalidInputError, match="overflow"):
        client.multiply(a, np.ones((40_000, 1), np.int8))


def test_grid_is_ordered_batched_and_records_its_reuse(harness, client):
    a_list, b_list = [client.upload([[i]]) for i in range(10)], [client.upload([[i]]) for i in range(40)]
    jobs = client.submit_grid(a_list, b_list)
    assert [(job.info.a_id, job.info.b_id) for job in jobs] == [(a.id, b.id) for a in a_list for b in b_list]
    assert client.list_jobs() == jobs
    assert {(job.a_use_count, job.b_use_count) for job in harness.get_records(JobRecord).values()} == {
        (40, 10)
    }
    assert len({harness.catalog.get_revision(JobRecord, job.id) for job in jobs}) <= 5
    assert client.submit_grid([], b_list) == []


def test_grid_with_an_invalid_pair_submits_nothing(client, matrix):
    with pytest.raises(InvalidInputError, match="shapes do not match"):
        client.submit_grid([matrix] * 200 + [client.upload([[1]])], [matrix])
    assert client.list_jobs() == []


def test_full_queue_is_refused_without_retries(harness, client, matrix, monkeypatch):
    monkeypatch.setattr(queue_limits, "MAX_UNFINISHED_JOB_COUNT", 1)
    job = client.submit(matrix, matrix)
    with pytest.raises(ClusterUnavailableError, match=r"^the queue is full"):
        client.submit(matrix, matrix)
    assert client.submit(matrix, matrix, job_id=job.id) == job
    job.cancel()
    client.submit(matrix, matrix)


def test_terminal_state_is_written_once(harness, client, matrix):
    cancelled, succeeded, failed = client.submit_grid([matrix] * 3, [matrix])
    assert cancelled.cancel() and cancelled.cancel() and cancelled.cancelled()
    harness.finish_job(succeeded.id)
    harness.finish_job(failed.id, "failed", error="too few workers", counters=Counters(7, 8, 9, 10))
    assert not succeeded.cancel() and not failed.cancel()
    with pytest.raises(CancelledError):
        cancelled.result()
    with pytest.raises(JobFailedError, match="too few workers"):
        failed.result()
    assert succeeded.result(timeout=0).tolist() == [[7, 10], [15, 22]]
    assert failed.get_status().rejected_piece_count == 10
    assert [job.info.state for job in client.list_jobs()] == ["cancelled", "succeeded", "failed"]


@pytest.mark.parametrize("state", ["running", "failed", "cancelled"])
def test_only_a_succeeded_job_delivers_anything(harness, client, matrix, state):
    job = client.submit(matrix, matrix)
    harness.finish_job(job.id, state, row_count=1)
    for resource in ("manifest", "result.npy"):
        assert harness.send_request("GET", f"/v1/jobs/{job.id}/{resource}")[0] == 409


def test_incomplete_product_is_never_filled_with_zeros(harness, client, matrix):
    for row_count in (0, 1):
        job = client.submit(matrix, matrix)
        harness.finish_job(job.id, row_count=row_count)
        with pytest.raises(PrivmmError, match="do not cover"):
            job.result()


def test_status_sums_committed_and_uncommitted_counters_of_all_coordinators(replicated_harness):
    client = replicated_harness.connect()
    job = client.submit(client.upload([[1], [2], [3], [4]]), client.upload([[1]]))
    replicated_harness.finish_job(job.id, "running", row_count=1)
    for node in replicated_harness.nodes:
        node.telemetry.uncommitted[job.info.run_id] = Counters(1, 2, 3, 4)
    status = job.get_status()
    assert (status.state, status.progress, status.error) == ("running", 0.25, None)
    assert (status.sent_bytes, status.received_bytes) == (103, 56)
    assert (status.accepted_piece_count, status.rejected_piece_count) == (12, 13)


def test_timeout_leaves_the_job_running(harness, client, matrix):
    job = client.submit(matrix, matrix)
    with pytest.raises(TimeoutError):
        job.result(timeout=0.01)
    assert not job.done()
    harness.finish_job(job.id)
    assert harness.connect().submit(matrix, matrix, job_id=job.id).done()
    assert job.result(timeout=0).shape == (2, 2)


def test_as_completed_yields_in_order_of_completion(harness, client, matrix):
    jobs, reports = client.submit_grid([matrix] * 3, [matrix]), []
    completed = privmm.as_completed(jobs + jobs, progress=lambda *report: reports.append(report))
    for index in (2, 0, 1):
        harness.finish_job(jobs[index].id)
        assert next(completed) is jobs[index]
    assert list(completed) == []
    assert reports == [(0, 3), (1, 3), (2, 3), (3, 3)]
    assert set(privmm.as_completed(client.list_jobs(), progress=True)) == set(jobs)


def test_waiting_for_many_jobs_shares_requests(harness, client, matrix):
    jobs = client.submit_grid([matrix] * 100, [matrix] * 100)
    started_at = time.monotonic()
    with pytest.raises(TimeoutError, match="10000 of 10000"):
        list(privmm.as_completed(jobs, timeout=1))
    assert harness.nodes[0].paths.count("/v1/wait") <= 2 + time.monotonic() - started_at


def test_wait_for_a_small_product_needs_no_request_for_its_manifest(harness, client, matrix):
    job = client.submit(matrix, matrix)
    harness.finish_job(job.id)
    product = job.result()
    assert not any(path.endswith("/manifest") for path in harness.nodes[0].paths)
    np.testing.assert_array_equal(job.result(), product)
    client.delete(job)
    with pytest.raises(privmm.InvalidInputError, match="does not exist"):
        job.result()


def test_polls_of_many_threads_merge(harness, client, matrix, monkeypatch):
    monkeypatch.setattr(watcher, "POLL_PERIOD_S", 0.5)
    jobs = client.submit_grid([matrix] * 100, [matrix])
    with ThreadPoolExecutor(100) as executor:
        results = executor.map(lambda job: job.result(60).tolist(), jobs)
        state = client._connection.watcher
        wait_until(lambda: len(state._polled) == 100 and len(state._polls) == 1)
        for job in jobs:
            harness.finish_job(job.id)
        assert list(results) == [[[7, 10], [15, 22]]] * 100


def test_unfinished_job_pins_its_deleted_input(harness, client, matrix):
    job, unused = client.submit(matrix, matrix), client.upload([[1]])
    client.delete(matrix)
    client.delete(unused)
    with pytest.raises(InvalidInputError, match="deleted"):
        client.submit(matrix, matrix)
    replacement = client.upload([[0]], name="m")
    wait_until(lambda: unused.id not in harness.get_records(MatrixRecord))
    harness.finish_job(job.id)
    wait_until(lambda: list(harness.get_records(MatrixRecord)) == [replacement.id])
    assert job.result().tolist() == [[7, 10], [15, 22]]


def test_result_expires_after_the_job_ends(harness, client, matrix):
    finished, unfinished = client.submit_grid([matrix] * 2, [matrix], result_ttl_s=0.01)
    harness.finish_job(finished.id)
    wait_until(lambda: client.list_jobs() == [unfinished])
    with pytest.raises(InvalidInputError, match="expired"):
        finished.result()


def test_one_client_serves_many_threads(harness, client):
    harness.finishes_jobs = True
    with ThreadPoolExecutor(16) as executor:
        products = list(executor.map(lambda value: client.multiply([[value]], [[3]]).item(), range(48)))
    assert products == [3 * value for value in range(48)]
    assert client.list_matrices() == client.list_jobs() == []


def test_multiply_rounds_decimal_weights_on_request(harness, client):
    harness.finishes_jobs = True
    assert client.multiply([[1, 2]], [[0.5], [1.25]], fractional_bits=2, as_float=True).tolist() == [[3.0]]
    with pytest.raises(InvalidInputError, match=r"0.5 is not a whole number.*result of client.upload"):
        client.multiply([[0.5]], [[1]], fractional_bits=2)
    with pytest.raises(InvalidInputError, match="already uploaded"):
        client.multiply([[1]], client.upload([[1]]), fractional_bits=2)
