import functools
import json
import os
import pty
import shutil
import signal
import subprocess
from pathlib import Path

import msgspec
import numpy as np
import pandas as pd
import pytest
import zarr

from privmm import ClusterUnavailableError, InvalidInputError, Job, LocalCluster
from privmm.client.batch import matrices, plan
from privmm.client.batch.budget import choose_result_limit, get_free_bytes
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.ledger_store import STORE_NAME
from privmm.client.upload import UploadSource
from privmm.config import Endpoint
from tests.deploy.helpers import create_factors
from tests.waiting import wait_until

BATCH = ("batch", "--features", "features", "--weights", "weights", "--output", "scores")
PRODUCT_BYTES = create_factors(0)[2].nbytes


@pytest.fixture(autouse=True)
def create_inputs(isolate_environment):
    for directory, side, count in (("features", 0, 3), ("weights", 1, 2)):
        Path(directory).mkdir()
        for index in range(count):
            np.save(f"{directory}/{directory[0]}{index}.npy", create_factors(index)[side])


@pytest.fixture
def run_batch(run_cli):
    def get_counts(*options, exit_code=0):
        summary = json.loads(run_cli(*BATCH, "--json", *options, exit_code=exit_code).stdout)
        return summary["computed_count"], summary["skipped_count"], len(summary["failures"])

    return get_counts


def record_uploads(monkeypatch):
    names, upload_source = [], matrices.upload_source

    def record_upload(connection, source, **options):
        names.append(Path(source.source.description).name)
        return upload_source(connection, source, **options)

    monkeypatch.setattr(matrices, "upload_source", record_upload)
    return names


def check_outputs(scale=1):
    expected_names = {STORE_NAME}
    for features in Path("features").glob("*.npy"):
        for weights in Path("weights").glob("*.npy"):
            name = f"{features.stem}__{weights.stem}.npy"
            expected = np.load(features).astype(np.int64) @ np.load(weights).astype(np.int64)
            np.testing.assert_array_equal(np.load(f"scores/{name}"), expected * scale)
            expected_names.add(name)
    assert set(os.listdir("scores")) == expected_names


def test_rerun_computes_only_what_is_missing_or_changed(run_batch, client):
    assert run_batch() == (6, 0, 0)
    assert run_batch() == (0, 6, 0)
    Path("scores/f0__w0.npy").unlink()
    Path("scores/f1__w1.npy").write_bytes(b"truncated")
    Path("scores/.privmm-0123.tmp").touch()
    assert run_batch() == (2, 4, 0)
    status = os.stat("weights/w1.npy")
    np.save("weights/w1.npy", create_factors(9)[1])
    os.utime("weights/w1.npy", ns=(status.st_atime_ns, status.st_mtime_ns))
    assert run_batch() == (3, 3, 0)
    check_outputs()
    assert run_batch("--fractional-bits", 1) == (6, 0, 0)
    check_outputs(scale=2)
    assert client.list_jobs() == client.list_matrices() == []


def test_groups_free_cluster_space_before_later_groups_upload(run_batch, client, monkeypatch):
    stored_counts, record_output = [], Ledger.record_output

    def count_records(*arguments):
        stored_counts.append((len(client.list_matrices()), len(client.list_jobs())))
        record_output(*arguments)

    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    monkeypatch.setattr(Ledger, "record_output", count_records)
    assert run_batch("--window", 1) == (6, 0, 0)
    check_outputs()
    assert all(matrix_count <= 3 and job_count <= 2 for matrix_count, job_count in stored_counts)


def test_abandoned_products_fill_and_never_exceed_the_result_space(run_batch, start_cli, cluster, client):
    """Two batches are killed. Once their leases lapse, their jobs go on as stored jobs."""
    stored_bytes = PRODUCT_BYTES // 8 * 5  # These products have 36 bits.
    limits = {"one": (1, 1), "three": (3 * stored_bytes + 1, 3)}
    for worker in cluster.workers:
        worker.pause()
    try:
        batch_ids = []
        for directory, (result_space, _) in limits.items():
            process = start_cli(*BATCH[:-1], directory, "--result-space", result_space, "--wait-for-workers")
            wait_until(lambda: len(client.list_jobs()) == 6 * (len(batch_ids) + 1))
            process.kill()
            process.wait()
            batch_ids.append(client.list_jobs()[-1].info.batch_id)
    finally:
        for worker in cluster.workers:
            worker.resume()

    def has_filled_the_space(batch_id, expected_count):
        statuses = [job.get_status() for job in client.list_jobs() if job.info.batch_id == batch_id]
        stored_count = sum(status.state == "succeeded" for status in statuses)
        assert stored_count <= expected_count
        waiting_count = sum("space" in (status.delay_cause or "") for status in statuses)
        return (stored_count, waiting_count) == (expected_count, 6 - expected_count)

    for batch_id, (directory, (result_space, expected_count)) in zip(batch_ids, limits.items(), strict=True):
        wait_until(functools.partial(has_filled_the_space, batch_id, expected_count))
        os.rename(directory, "scores")
        assert run_batch("--result-space", result_space) == (6, 0, 0)
        check_outputs()
        shutil.rmtree("scores")


def test_submissions_carry_the_remaining_use_counts(run_batch, client, monkeypatch):
    submissions, submit_pairs = [], type(client).submit_pairs

    def record_submission(self, pairs, **options):
        counts = options["expected_use_counts"]
        submissions.extend((b.name.split("-")[2], counts[a], counts[b]) for a, b in pairs)
        return submit_pairs(self, pairs, **options)

    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    monkeypatch.setattr(type(client), "submit_pairs", record_submission)
    assert run_batch("--result-space", 1, "--window", 1) == (6, 0, 0)
    assert submissions == [("w0", 2, 3), ("w1", 2, 3), ("w1", 2, 2), ("w0", 2, 2), ("w0", 2, 1), ("w1", 2, 1)]


@pytest.mark.parametrize(("error_type", "exit_code"), [(OSError, 1), (ClusterUnavailableError, 75)])
def test_failed_download_ends_a_batch_that_waits_for_its_window(
    run_cli, run_batch, client, monkeypatch, error_type, exit_code
):
    def fail_download(*arguments, **options):
        raise error_type("planted failure")

    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    with monkeypatch.context() as patch:
        patch.setattr(Job, "save", fail_download)
        assert "planted failure" in run_cli(*BATCH, "--window", 1, exit_code=exit_code).stderr
    assert len(client.list_jobs()) == 2
    assert run_batch("--result-space", 1, "--window", 1) == (6, 0, 0)
    check_outputs()


def test_default_result_space_counts_copies_inputs_and_shared_hosts(client):
    status = client.get_cluster_status()

    def choose_limit(*disks):
        coordinators = [
            msgspec.structs.replace(status.coordinators[0], endpoint=Endpoint(host, 1), disk_free_bytes=size)
            for host, size in disks
        ]
        return choose_result_limit(msgspec.structs.replace(status, coordinators=coordinators), 100)

    assert choose_limit(("a", 1000)) == 450
    assert choose_limit(("a", 1000), ("a", 1000), ("a", 1000)) == 200
    assert choose_limit(("a", 1000), ("b", 9000), ("c", 9000)) == 700
    assert choose_limit(("a", 10)) == 0


def test_resumed_part_counts_the_free_space_of_all_disks(client):
    status = client.get_cluster_status()
    coordinators = [
        msgspec.structs.replace(status.coordinators[0], endpoint=Endpoint(host, 1), disk_free_bytes=size)
        for host, size in (("a", 1000), ("b", 4000), ("c", 4000))
    ]
    status = msgspec.structs.replace(status, coordinators=coordinators)
    assert (get_free_bytes(status), get_free_bytes(status, is_evenly_filled=False)) == (1500, 4500)


def test_zarr_directory_is_one_input_and_its_changes_are_seen(run_batch, client):
    features = create_factors(5)[0]
    array = zarr.create_array("features/z.zarr", data=features, chunks=(16, 16))
    assert run_batch() == (8, 0, 0)
    assert run_batch() == (0, 8, 0)
    array[39, 29] = features[39, 29] = 1
    assert run_batch() == (2, 6, 0)
    expected = features.astype(np.int64) @ np.load("weights/w1.npy")
    np.testing.assert_array_equal(np.load("scores/z__w1.npy"), expected)


def test_bad_inputs_fail_only_their_products(run_cli, run_batch, client):
    np.save("features/f1.npy", np.full((40, 30), np.nan))
    np.save("features/f2.npy", np.ones((40, 31), np.int16))
    result = run_cli(*BATCH, exit_code=1)
    assert "2 computed, 0 already complete, 4 failed" in result.stdout
    assert "Failed f1__w0.npy, f1__w1.npy" in result.stderr and "row 0, column 0" in result.stderr
    assert "Failed f2__w0.npy, f2__w1.npy" in result.stderr and "31 columns" in result.stderr
    assert client.list_jobs() == client.list_matrices() == []
    for index in (1, 2):
        np.save(f"features/f{index}.npy", create_factors(index)[0])
    assert run_batch() == (4, 2, 0)
    check_outputs()


def test_features_are_not_uploaded_for_invalid_weights(run_cli, client, monkeypatch):
    for index in range(2):
        np.save(f"weights/w{index}.npy", np.full((30, 2), 0.3))
    uploaded = record_uploads(monkeypatch)
    assert "--weights-fractional-bits" in run_cli(*BATCH, exit_code=1).stderr
    assert sorted(uploaded) == ["w0.npy", "w1.npy"]


def test_failed_jobs_are_summarized_and_retried(run_batch, cluster, client):
    for worker in cluster.workers:
        worker.pause()
    try:
        assert run_batch("--deadline-s", 0.5, "--wait-for-workers", exit_code=75) == (0, 0, 6)
    finally:
        for worker in cluster.workers:
            worker.resume()
    assert os.listdir("scores") == [STORE_NAME]
    assert run_batch("--wait-for-workers") == (6, 0, 0)
    check_outputs()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=str)
def test_rerun_adopts_the_jobs_of_an_interrupted_run(
    run_batch, start_cli, cluster, client, monkeypatch, signal_number
):
    for worker in cluster.workers:
        worker.pause()
    try:
        process = start_cli(*BATCH, "--wait-for-workers", stderr=subprocess.PIPE)
        wait_until(lambda: len(client.list_jobs()) == 6)
        process.send_signal(signal_number)
        errors = process.communicate(timeout=120)[1]
    finally:
        for worker in cluster.workers:
            worker.resume()
    if signal_number == signal.SIGINT:
        assert process.returncode == 130 and "a rerun resumes" in errors and "Traceback" not in errors
    np.save("features/f2.npy", create_factors(9)[0])
    uploaded, submitted, submit_pairs = record_uploads(monkeypatch), [], type(client).submit_pairs

    def record_submission(self, pairs, **options):
        submitted.extend(pairs)
        return submit_pairs(self, pairs, **options)

    monkeypatch.setattr(type(client), "submit_pairs", record_submission)
    assert run_batch("--wait-for-workers") == (6, 0, 0)
    assert uploaded == ["f2.npy"] and len(submitted) == 2
    check_outputs()
    assert client.list_jobs() == client.list_matrices() == []


def test_paced_batch_survives_the_loss_of_a_coordinator_and_its_own_crash(run_batch, start_cli, monkeypatch):
    for index in range(3, 12):
        np.save(f"features/f{index}.npy", create_factors(index)[0])
    options = ("--result-space", 3 * PRODUCT_BYTES)
    with LocalCluster(4, 1, 3, shards_per_coordinator=1) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        process = start_cli(*BATCH, *options, stderr=subprocess.PIPE)
        for index in range(12):
            assert "wrote" in process.stderr.readline()
            if index == 3:
                cluster.coordinators[0].kill(wait=False)
        process.kill()
        process.wait()
        computed_count, skipped_count, failure_count = run_batch(*options)
        assert skipped_count >= 12 and (computed_count + skipped_count, failure_count) == (24, 0)
        check_outputs()
        assert cluster.connect().list_jobs() == []


def test_input_that_changes_during_its_upload_is_refused(run_batch, client, monkeypatch):
    iterate_blocks = UploadSource.iterate_blocks

    def read_and_change(source, row_count):
        yield from iterate_blocks(source, row_count)
        if source.source.description.endswith("f0.npy"):
            np.save("features/f0.npy", create_factors(9)[0])

    monkeypatch.setattr(UploadSource, "iterate_blocks", read_and_change)
    assert run_batch(exit_code=75) == (4, 0, 2)


def test_rounding_error_is_reported_again_by_a_rerun(run_cli, client):
    np.save("weights/w1.npy", np.full((30, 2), 0.3))
    for _ in range(2):
        result = run_cli(
            *BATCH, "--fractional-bits", 2, "--tolerance", "inf", "--as-float", "--format", "csv"
        )
        assert "rounding error of an input: 0.05, in w1.npy" in result.stdout
    assert len(list(Path("scores").glob("*.csv"))) == 6


def test_conflicting_paths_are_refused(run_cli):
    assert "also an input" in run_cli(*BATCH[:-1], "weights", exit_code=1).stderr
    Path("features/f0.csv").write_text("1,2\n")
    assert "rename an input" in run_cli(*BATCH, exit_code=1).stderr


def test_local_batch_shows_a_bar_on_a_terminal(start_cli, monkeypatch):
    monkeypatch.setenv("TERM", "xterm")
    controller, terminal = pty.openpty()
    process = start_cli(*BATCH, "--local", "--workers", 3, stderr=terminal)
    os.close(terminal)
    output = b""
    with open(controller, "rb", buffering=0) as file, pytest.raises(OSError, match="Input/output"):
        while True:
            output += file.read(4096)
    assert process.wait() == 0
    assert b"6/6" in output and b"left" in output and b"[6/6]" not in output
    check_outputs()


@pytest.mark.parametrize("name", ["features/_staging/part-0.csv", "features/south.xlsx", "weights/w2"])
def test_input_that_is_not_scored_is_a_failure(run_cli, client, name):
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text("1,2\n")
    Path("features/README.md").write_text("Cohorts")
    summary = json.loads(run_cli(*BATCH, "--json", exit_code=1).stdout)
    assert list(summary["failures"]) == ["/".join(name.split("/")[:2])]
    check_outputs()


def test_subdirectory_is_one_partitioned_input(run_batch, client):
    features = create_factors(7)[0]
    for index, rows in enumerate(np.array_split(features, 2)):
        Path(f"features/site=b/year={index}").mkdir(parents=True)
        pd.DataFrame(rows).add_prefix("x").to_parquet(f"features/site=b/year={index}/part-0.parquet")
    assert run_batch() == (8, 0, 0)
    expected = features.astype(np.int64) @ np.load("weights/w1.npy")
    np.testing.assert_array_equal(np.load("scores/site=b__w1.npy"), expected)
    Path("features/site=b/year=1/part-0.parquet").unlink()
    assert run_batch() == (2, 6, 0)
    Path("features/site=b/south.xlsx").write_text("1,2")
    assert run_batch(exit_code=1) == (0, 6, 2)


def test_output_directory_inside_an_input_directory_is_no_input(run_cli, client):
    for expected in ("6 computed", "6 already complete"):
        assert expected in run_cli(*BATCH[:-1], "features/scores").stdout


def test_changed_file_of_column_names_changes_the_outputs(run_batch, client):
    for name in ("x", "y"):
        Path("names").write_text("\n".join(f"{name}{index}" for index in range(30)))
        assert run_batch("--features-option", "column_names=names") == (6, 0, 0)


def test_url_is_never_a_local_path(run_cli, client):
    Path("nosuch:/bucket").mkdir(parents=True)
    run_cli(*BATCH[:-1], "nosuch://bucket/scores", exit_code=1)
    run_cli("multiply", "features/f0.npy", "weights/w0.npy", "-o", "nosuch://bucket/c.npy", exit_code=1)
    job = client.submit(client.upload([[1]]), client.upload([[1]]))
    for path in ("nosuch://bucket/c.npy", Path("nosuch://bucket/c.npy")):
        with pytest.raises(InvalidInputError):
            job.save(path)
    assert os.listdir("nosuch:/bucket") == []


def test_ruined_scores_fail_their_products(run_cli, client):
    np.save("weights/w1.npy", np.full((30, 2), 2.5e-5))
    result = run_cli(*BATCH, "--fractional-bits", 14, exit_code=1)
    assert "3 computed" in result.stdout and "b needs fractional_bits=" in result.stderr


def test_dry_run_writes_nothing_and_predicts_the_bytes(run_cli, client):
    generator = np.random.default_rng(0)
    for path in Path().glob("*/*.npy"):
        np.save(path, generator.normal(size=(600, 300) if "features" in str(path) else (300, 80)))
    batch_count = len(client.list_batches())
    output = run_cli(*BATCH, "--as-float", "--dry-run").stdout
    assert "6 of 600 x 300 x 80 with 5 primes" in output and "locally is cheaper" in output
    estimate = json.loads(run_cli(*BATCH, "--as-float", "--dry-run", "--json").stdout)
    assert not Path("scores").exists() and client.list_matrices() == []
    assert len(client.list_batches()) == batch_count
    summary = json.loads(run_cli(*BATCH, "--as-float", "--json").stdout)
    for name in ("uploaded_bytes", "downloaded_bytes"):
        assert estimate[name] == summary[name]
    estimated_bytes, real_bytes = (
        item["sent_bytes"] + item["received_bytes"] for item in (estimate, summary)
    )
    assert estimated_bytes == pytest.approx(real_bytes, rel=0.3)
    np.save("weights/w1.npy", np.ones((299, 80)))
    result = run_cli(*BATCH, "--as-float", "--dry-run", exit_code=1)
    assert "3 to compute, 3 already complete" in result.stdout and "299 rows" in result.stderr
