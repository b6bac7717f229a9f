"""A rerun keeps an output only if it is the product of the present inputs and options."""

import itertools
import json
import os
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import pytest

from privmm import Client, ClusterUnavailableError, InvalidInputError, Job
from privmm.client.batch.inputs import compute_key
from privmm.client.batch.ledger_store import STORE_NAME
from privmm.client.batch.streamed_job import StreamedJob
from privmm.client.formats.locations import FileStatus, LocalLocation

FEATURES = np.array([[1, 2], [3, 4]], np.int16)
OLD_WEIGHTS, NEW_WEIGHTS = np.array([[1], [1]], np.int16), np.array([[5], [7]], np.int16)


@pytest.fixture(autouse=True)
def create_inputs(isolate_environment, monkeypatch):
    """All files have the same times, as after a `git clone` or in a read-only image."""
    read_status = LocalLocation._read_status

    def read_constant_times(location):
        status = read_status(location)
        return status if "__" in location.name else FileStatus(location, status.size_bytes, (1, 1))

    monkeypatch.setattr(LocalLocation, "_read_status", read_constant_times)
    for path, values in (("cohorts/a", FEATURES), ("v1/m", OLD_WEIGHTS), ("v2/m", NEW_WEIGHTS)):
        Path(path).parent.mkdir()
        np.save(path, values)


def check_scores(summary, weights, computed_count=1):
    assert (summary.computed_count, summary.failures) == (computed_count, {})
    np.testing.assert_array_equal(np.load("scores/a__m.npy"), FEATURES @ weights)


def retarget_directory_link():
    os.unlink("current")
    os.symlink("v2", "current")


def replace_file_with_link():
    os.unlink("v1/m.npy")
    os.symlink("../v2/m.npy", "v1/m.npy")


def swap_directories():
    os.rename("v1", "old")
    os.rename("v2", "v1")


@pytest.mark.parametrize(
    "replace_model",
    [
        retarget_directory_link,
        replace_file_with_link,
        swap_directories,
        lambda: os.replace("v2/m.npy", "v1/m.npy"),
        lambda: np.save("v1/m.npy", NEW_WEIGHTS),
    ],
    ids=["directory link", "file link", "directory swap", "rename", "rewrite"],
)
def test_other_model_at_the_same_path_is_scored(client, replace_model):
    os.symlink("v1", "current")
    check_scores(client.run_batch("cohorts", "current", "scores"), OLD_WEIGHTS)
    replace_model()
    check_scores(client.run_batch("cohorts", "current", "scores"), NEW_WEIGHTS)


@pytest.mark.parametrize("describe", [str, lambda name: {"m": f"{name}/m.npy"}], ids=["directory", "dict"])
def test_model_of_another_directory_is_scored(client, describe):
    for name, weights in (("v1", OLD_WEIGHTS), ("v2", NEW_WEIGHTS), ("v1", OLD_WEIGHTS)):
        check_scores(client.run_batch("cohorts", describe(name), "scores"), weights)


def test_large_cohort_that_differs_only_in_its_last_row_is_scored(client):
    for value in (1, 2):
        Path(f"large{value}").mkdir()
        np.save(f"large{value}/a.npy", np.vstack([np.zeros((100_000, 2), int), [[value, 0]]]))
        assert client.run_batch(f"large{value}", "v1", "scores").computed_count == 1
        assert np.load("scores/a__m.npy")[-1, 0] == value


def test_partitioned_cohort_of_another_directory_is_scored(client):
    for value in (1, 2):
        Path(f"day{value}/a").mkdir(parents=True)
        Path(f"day{value}/a/part-0.csv").write_text(f"x,y\n{value},0\n")
        assert client.run_batch(f"day{value}", "v1", "scores").computed_count == 1
        assert np.load("scores/a__m.npy").tolist() == [[value]]


def test_relative_path_is_resolved(client, monkeypatch, tmp_path):
    for name, weights, computed_count in (("v1", OLD_WEIGHTS, 1), ("v2", NEW_WEIGHTS, 1)):
        with monkeypatch.context() as patch:
            patch.chdir(name)
            summary = client.run_batch("../cohorts", ".", "../scores")
        check_scores(summary, weights, computed_count)
    check_scores(client.run_batch(tmp_path / "cohorts", tmp_path / "v2", "scores"), NEW_WEIGHTS, 0)


def test_model_of_another_url_with_the_same_time_is_scored(client, tmp_path):
    file_system = fsspec.filesystem("memory")
    paths = [f"{tmp_path}/{name}/m.npy" for name in ("v1", "v2")]
    for path in paths:
        file_system.pipe(path, Path(path).read_bytes())
        file_system.store[path].created = file_system.store[paths[0]].created
    for name, weights in (("v1", OLD_WEIGHTS), ("v2", NEW_WEIGHTS)):
        check_scores(client.run_batch("cohorts", f"memory://{tmp_path}/{name}", "scores"), weights)


def test_part_does_not_trust_the_output_of_another_directory(client):
    check_scores(client.run_batch("cohorts", "v1", "scores", part="0/2", name="v"), OLD_WEIGHTS)
    check_scores(client.run_batch("cohorts", "v2", "scores"), NEW_WEIGHTS)


def test_files_that_are_not_current_outputs_are_reported(client, run_cli):
    for name in ("gone", "broken"):
        np.save(f"cohorts/{name}.npy", FEATURES)
    client.run_batch("cohorts", "v1", "scores", format="csv")
    assert len(client.run_batch("cohorts", "v1", "scores").stale_paths) == 3
    for path in Path("scores").glob("*.csv"):
        path.unlink()
    Path("scores/notes.csv").touch()
    assert client.run_batch("cohorts", "v1", "scores").stale_paths == []
    os.unlink("cohorts/gone.npy")
    np.save("cohorts/broken.npy", np.full((2, 2), np.nan))
    arguments = ("batch", "--features", "cohorts", "--weights", "v1", "--output", "scores")
    summary = json.loads(run_cli(*arguments, "--json", exit_code=1).stdout)
    assert summary["stale_paths"] == ["scores/broken__m.npy", "scores/gone__m.npy"]
    os.unlink("cohorts/broken.npy")
    result = run_cli(*arguments)
    assert "1 already complete" in result.stdout
    assert "not from the present inputs" in result.stderr and "scores/gone__m.npy" in result.stderr


def test_outputs_of_other_parts_are_not_reported(client):
    shutil.copy("v2/m.npy", "v1/n.npy")
    for index in range(2):
        assert client.run_batch("cohorts", "v1", "scores", part=(index, 2), name="both").stale_paths == []


def write_v1_ledger(batch_id):
    """Write the output and the entries that release 0.1.0 leaves for the exact product with v1/m.npy."""
    Path("scores").mkdir()
    np.save("scores/a__m.npy", FEATURES @ OLD_WEIGHTS)
    options = [("fractional_bits", None), ("public", False), ("value_bits", None)]
    keys = [
        compute_key(side, [(path.name, path.stat().st_size, 1, 1)], options)
        for side, path in (("features", Path("cohorts/a.npy")), ("weights", Path("v1/m.npy")))
    ]
    output_key, status = compute_key(*keys, False), os.stat("scores/a__m.npy")
    entries = {
        "batch_id": batch_id,
        compute_key("a__m.npy"): compute_key(output_key, status.st_size, status.st_mtime_ns),
    }
    with closing(sqlite3.connect("scores/.privmm-batch-1.sqlite")) as connection, connection:
        connection.execute("CREATE TABLE entries (key TEXT PRIMARY KEY, value)")
        connection.executemany("INSERT INTO entries VALUES (?, ?)", entries.items())


@pytest.mark.parametrize(("directory", "weights"), [("v1", OLD_WEIGHTS), ("v2", NEW_WEIGHTS)])
def test_output_of_an_old_ledger_is_computed_again_once(client, directory, weights):
    """That ledger has the same entries for both models."""
    write_v1_ledger(batch_id := f"0123456789a{directory[-1]}")  # With one ID, the second would be a copy.
    summary = client.run_batch("cohorts", directory, "scores")
    check_scores(summary, weights)
    assert summary.batch_id == batch_id
    check_scores(client.run_batch("cohorts", directory, "scores"), weights, 0)


def test_ledger_of_a_killed_run_is_merged_by_the_next(client):
    client.run_batch("cohorts", "v1", "scores")
    Path("scores", STORE_NAME, ".privmm-partial.tmp").write_text('{"batch_')
    check_scores(client.run_batch("cohorts", "v1", "scores"), OLD_WEIGHTS, 0)
    [path] = Path("scores", STORE_NAME).iterdir()
    path.write_text("damaged")
    with pytest.raises(InvalidInputError, match="Delete it"):
        client.run_batch("cohorts", "v1", "scores")
    path.unlink()
    check_scores(client.run_batch("cohorts", "v1", "scores"), OLD_WEIGHTS)


def test_job_that_was_delivered_and_not_deleted_is_computed_again(client, monkeypatch):
    def fail_deletion(self, record):
        raise ClusterUnavailableError("planted failure")

    with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
        patch.setattr(Client, "delete", fail_deletion)
        client.run_batch("cohorts", "v1", "scores")
    assert [job.info.state for job in client.list_jobs()] == ["succeeded"]
    os.unlink("scores/a__m.npy")
    check_scores(client.run_batch("cohorts", "v1", "scores"), OLD_WEIGHTS)
    assert client.list_jobs() == client.list_matrices() == []


@pytest.mark.parametrize("state", ["succeeded", "cancelled"])
def test_rerun_replaces_jobs_that_reappear_after_a_finished_run(client, monkeypatch, state):
    """The ledger says that the cluster holds nothing, as it does after a restore of an older backup."""
    with monkeypatch.context() as patch:
        patch.setattr(Client, "delete", lambda self, record: None)
        if state == "cancelled":
            patch.setattr(StreamedJob, "acknowledge", lambda job: job.cancel() and job.get_status())
        client.run_batch("cohorts", "v1", "scores")
    assert [job.info.state for job in client.list_jobs()] == [state]
    os.unlink("scores/a__m.npy")
    check_scores(client.run_batch("cohorts", "v1", "scores"), OLD_WEIGHTS)
    assert client.list_jobs() == client.list_matrices() == []


@pytest.mark.parametrize("output_format", ["npy", "csv", "parquet"])
def test_output_is_complete_only_for_the_tolerance_that_it_met(client, output_format):
    def run_batch(tolerance):
        weights, options = {"m": [[0.3], [0.7]]}, {"fractional_bits": 4, "format": output_format}
        return client.run_batch("cohorts", weights, "scores", tolerance=tolerance, **options)

    assert "tolerance" in run_batch(1e-9).failures[f"a__m.{output_format}"]
    assert os.listdir("scores") == [STORE_NAME]
    assert [run_batch(1).computed_count for _ in range(2)] == [1, 0]
    for _ in range(2):
        summary = run_batch(1e-9)
        assert (summary.succeeded_count, summary.stale_paths) == (0, [f"scores/a__m.{output_format}"])
    assert client.list_jobs() == client.list_matrices() == []


def test_adopted_scaled_job_is_right_after_the_other_inputs_have_changed(client, monkeypatch):
    """The scales follow from all inputs, so the rerun chooses others than the job was submitted with."""

    def fail_download(*arguments, **options):
        raise OSError("planted failure")

    generator = np.random.default_rng(0)
    features, weights = generator.normal(50, 1, (200, 4)), generator.normal(size=(4, 1))
    with monkeypatch.context() as patch, pytest.raises(OSError, match="planted"):
        patch.setattr(Job, "save", fail_download)
        client.run_batch({"a": features}, {"m": weights}, "scores", as_float=True)
    assert len(client.list_jobs()) == 1
    units = np.array([1, 30, 0.1, 7])
    cohorts, models = {"a": features, "0": features * units}, {"m": weights, "0": weights / units[:, None]}
    assert client.run_batch(cohorts, models, "scores", as_float=True).failures == {}
    for a, b in itertools.product(cohorts, models):
        np.testing.assert_allclose(np.load(f"scores/{a}__{b}.npy"), cohorts[a] @ models[b], rtol=1e-4)


def test_rerun_with_complete_outputs_deletes_data_that_has_reappeared(client, monkeypatch):
    """As after a restore, the cluster lacks the run's deletions and its final state."""
    with monkeypatch.context() as patch:
        patch.setattr("privmm.client.batch.run.PartReporter.update_progress", lambda self, **fields: None)
        patch.setattr(Client, "delete", lambda self, record: None)
        client.run_batch("cohorts", "v1", "scores")
    assert client.list_jobs() and client.list_matrices()
    check_scores(client.run_batch("cohorts", "v1", "scores"), OLD_WEIGHTS, 0)
    assert client.list_jobs() == client.list_matrices() == []


def test_model_that_lists_another_column_recomputes_no_output_of_a_frame(client):
    def count_computed(cohort, models):
        summary = client.run_batch({"a": cohort}, models, "scores", missing_weights="zero", as_float=True)
        for name, model in models.items():
            assert np.load(f"scores/a__{name}.npy")[:, 0] == pytest.approx(cohort[model.index] @ model)
        return summary.computed_count

    cohort = pd.DataFrame({"id": ["p", "q"], "age": [54, 61], "bmi": [22.5, 31], "note": ["x", None]})
    models = {"m": pd.Series({"age": 2})}
    assert count_computed(cohort, models) == 1
    models["n"] = pd.Series({"bmi": 3, "age": 1})
    assert [count_computed(cohort, models) for _ in range(2)] == [1, 0]
    assert count_computed(cohort := cohort.assign(bmi=[22.5, 32]), models) == 1
    assert count_computed(cohort := cohort.assign(age=[55, 61]), models) == 2
    assert count_computed(cohort.assign(id=["q", "p"]), models) == 2


def test_change_that_float64_hides_recomputes_an_output_of_a_frame(client):
    for value in (2**60, 2**60 + 1):
        cohorts = {"a": pd.DataFrame({"x": [value], "y": [0]})}
        client.run_batch(cohorts, {"m": pd.Series({"x": 1})}, "scores", missing_weights="zero")
        assert np.load("scores/a__m.npy").item() == value
