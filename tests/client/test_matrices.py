import multiprocessing
import subprocess
import sys
import threading

import numpy as np
import pytest

from privmm import InvalidInputError, PrivmmError
from privmm.client import job as job_module
from privmm.client import upload as upload_module
from privmm.metadata.records import JobRecord, MatrixRecord, UploadRecord
from tests.api.harness import wait_until


def create_matrix(shape, dtype=np.int16, seed=0):
    limits = np.iinfo(dtype)
    return np.random.default_rng(seed).integers(limits.min, limits.max, shape, dtype, endpoint=True)


def test_client_imports_no_numba():
    code = "import sys, privmm; privmm.Client; sys.exit('numba' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


@pytest.mark.parametrize(
    "shape", [(1, 1, 1), (100, 100, 100), (0, 3, 2), (3, 0, 2), (3, 2, 0), (300, 20_000, 2), (1500, 2, 1500)]
)
def test_multiply_is_exact_and_cleans_up(harness, client, shape):
    harness.finishes_jobs = True
    a, b = create_matrix(shape[:2]), create_matrix(shape[1:], seed=1)
    product = client.multiply(a, b)
    assert product.dtype == np.int64
    np.testing.assert_array_equal(product, a.astype(np.int64) @ b, strict=True)
    assert client.list_matrices() == client.list_jobs() == []
    wait_until(lambda: not harness.get_records(MatrixRecord))


def test_multiply_refuses_a_shape_mismatch_before_uploading(harness, client):
    with pytest.raises(InvalidInputError, match="3 columns and b has 4 rows"):
        client.multiply(np.ones((2, 3)), np.ones((4, 2)))
    assert harness.nodes[0].paths == []


@pytest.mark.parametrize("b", [[[1], [float("nan")]], [[2**62], [2**62]]])
def test_failed_multiply_leaves_nothing(harness, client, b):
    with pytest.raises(InvalidInputError, match=r"missing value|overflow"):
        client.multiply([[1, 1]], b)
    assert client.list_matrices() == []
    assert not harness.get_records(UploadRecord)
    assert not harness.get_records(JobRecord)


def test_multiply_keeps_a_stored_input(harness, client):
    harness.finishes_jobs = True
    a = client.upload([[1, 2]], name="a")
    assert client.multiply(a, [[3], [4]]).tolist() == [[11]]
    assert client.list_matrices() == [a]


def test_existing_name_is_refused_unless_overwritten(harness, client):
    first = client.upload([[1]], name="x")
    job = client.submit(first, first)
    with pytest.raises(InvalidInputError, match="already exists"):
        client.upload([[2]], name="x")
    assert client.get_matrix("x") == first
    second = client.upload([[2]], name="x", overwrite=True)
    client.delete(first)
    assert client.list_matrices() == [second] == [client.get_matrix("x")]
    harness.finish_job(job.id)
    assert job.result().tolist() == [[1]]


def test_concurrent_uploads_of_one_name_have_one_winner(harness, client):
    barrier, outcomes = threading.Barrier(4), []

    def upload_matrix():
        def wait_for_others(completed_count, total_count):
            if completed_count != total_count:
                barrier.wait(30)

        try:
            outcomes.append(client.upload([[1]], name="x", progress=wait_for_others))
        except InvalidInputError:
            outcomes.append(None)

    threads = [threading.Thread(target=upload_matrix) for _ in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert outcomes.count(None) == 3
    assert client.list_matrices() == [matrix for matrix in outcomes if matrix]


@pytest.mark.parametrize(
    "name", ["a/b", "a%2Fb", "{x} ?#&+", "größe 表", "a/manifest", "%", "x" * 200, "..."]
)
def test_any_printable_name_round_trips(client, name):
    matrix = client.upload([[1]], name=name)
    assert client.get_matrix(name) == matrix
    client.submit(name, name, job_id=name)
    assert client.get_job(name).get_status().id == name


@pytest.mark.parametrize("name", ["", "..", "a\nb", "x" * 201, 7, "m-" + "0" * 32, "\ud800"])
def test_invalid_name_is_refused(client, name):
    with pytest.raises(InvalidInputError, match="name"):
        client.upload([[1]], name=name)


def test_oversized_matrix_is_refused_before_uploading(harness, client):
    with pytest.raises(InvalidInputError, match="8192 chunks"):
        client.upload(np.broadcast_to(np.int64(1), (10**6, 10**5)))
    assert harness.nodes[0].paths == []


def test_fixed_point_reports_its_rounding_error(harness, client, tmp_path):
    harness.finishes_jobs = True
    a, b = client.upload([[0.5, 1.3]], fractional_bits=2), client.upload([[1.5], [2]], fractional_bits=1)
    assert client.get_matrix(a.name).max_rounding_error == pytest.approx(0.05)
    job = client.submit(a, b, tolerance=0.2)
    assert job.result().tolist() == [[26]]
    assert job.result(as_float=True).tolist() == [[3.25]]
    job.save(tmp_path / "c.npy", as_float=True)
    assert np.load(tmp_path / "c.npy").tolist() == [[3.25]]


def test_blocks_are_bounded_and_progress_is_monotonic(harness, client, monkeypatch, tmp_path):
    monkeypatch.setattr(upload_module, "MAX_BLOCK_BYTES", 1000)
    monkeypatch.setattr(job_module, "MAX_BLOCK_BYTES", 4000)
    harness.finishes_jobs = True
    a, b, reports = create_matrix((500, 50)), create_matrix((50, 7)), []
    matrix = client.upload(a, progress=lambda *report: reports.append(report))
    assert reports == sorted(reports) and len(set(reports)) > 2 and reports[-1] == (500, 500)
    job = client.submit(matrix, client.upload(b, progress=True))
    blocks = list(job.iterate_blocks())
    assert max(block.nbytes for block in blocks) <= 4000
    np.testing.assert_array_equal(np.concatenate(blocks), a.astype(np.int64) @ b, strict=True)
    job.save(tmp_path / "c.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "c.npy"), np.concatenate(blocks))


def test_forked_client_raises_instead_of_hanging(client):
    def call_client():
        with pytest.raises(PrivmmError, match="fork"):
            client.list_jobs()
        client.close()

    process = multiprocessing.get_context("fork").Process(target=call_client, daemon=True)
    process.start()
    process.join(60)
    assert process.exitcode == 0
    assert client.list_jobs() == []


def test_closed_client_releases_its_waiters_and_refuses_calls(harness, client):
    matrix = client.upload([[1]])
    job = client.submit(matrix, matrix)
    threading.Timer(0.1, client.close).start()
    with pytest.raises(PrivmmError, match="closed"):
        job.result()
    with pytest.raises(PrivmmError, match="closed"):
        client.list_jobs()


@pytest.mark.parametrize("value", ["false", "no", 1, [False]])
def test_only_a_bool_sets_a_flag(client, value):
    stored = client.upload([[1]], name="a")
    for flag in ("public", "overwrite"):
        with pytest.raises(InvalidInputError, match=f"{flag} must be True or False"):
            client.upload([[2]], name="a" if flag == "overwrite" else None, **{flag: value})
    with pytest.raises(InvalidInputError, match="as_float must be True or False"):
        client.multiply([[1]], [[1]], as_float=value, deadline_s=1)
    assert client.list_matrices() == [stored]


def test_matrix_with_a_ttl_expires(client):
    kept = client.upload([[1]])
    client.upload([[1]], ttl_s=0.1)
    wait_until(lambda: client.list_matrices() == [kept])
