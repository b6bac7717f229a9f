"""The keys of inputs and outputs cover everything that the scores depend on."""

import contextlib
import dataclasses
import errno
import http.server
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from privmm import Job
from privmm.client.batch import column_orders, inputs, ledger, matrices, runner
from privmm.client.batch.ledger_store import STORE_NAME
from privmm.client.formats.locations import FileStatus, LocalLocation

MODEL = {"m": np.array([[1], [10]])}
VERSIONS = [np.array([[1, 2], [3, 4]]), np.array([[5, 6], [7, 8]])]


def check_each_version_is_scored_once(client, publish_cohort):
    for values in VERSIONS:
        features = {"a": publish_cohort(values)}
        for computed_count in (1, 0):
            summary = client.run_batch(features, MODEL, "scores")
            assert (summary.computed_count, summary.failures) == (computed_count, {})
            np.testing.assert_array_equal(np.load("scores/a__m.npy"), values @ MODEL["m"])


def interrupt_batch(client, monkeypatch, *inputs, **options):
    """Leave the batch's jobs on the cluster."""

    def fail_download(*arguments, **options):
        raise OSError("planted failure")

    with monkeypatch.context() as patch, pytest.raises(OSError, match="planted"):
        patch.setattr(Job, "save", fail_download)
        client.run_batch(*inputs, "scores", **options)
    assert client.list_jobs()


@pytest.fixture
def freeze_input_times(monkeypatch):
    """A write to a dirty page of a memory map changes no time."""
    read_status = LocalLocation._read_status

    def read_constant_times(location):
        status = read_status(location)
        return status if "__" in location.name else FileStatus(location, status.size_bytes, (1, 1))

    monkeypatch.setattr(LocalLocation, "_read_status", read_constant_times)


@pytest.fixture
def site_url():
    """Serves the working directory with one date, without listings, and `x.npy?night=N` from `N/x.npy`."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def translate_path(self, path):
            name, _, night = path.partition("?night=")
            return super().translate_path(f"/{night}{name}" if night else name)

        def list_directory(self, path):
            self.send_error(404)

        def date_time_string(self, timestamp=None):
            return super().date_time_string(1e9)

        def log_message(self, *arguments):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_zarr_array_without_a_listing_is_identified_by_its_values(client, site_url):
    def publish_cohort(values):
        zarr.create_array("a.zarr", data=values, overwrite=True)
        return f"{site_url}/a.zarr"

    check_each_version_is_scored_once(client, publish_cohort)


def test_http_input_that_is_replaced_at_the_same_size_and_date_is_not_stale(client, site_url):
    def publish_cohort(values):
        np.save("a.npy", values)
        return f"{site_url}/a.npy"

    check_each_version_is_scored_once(client, publish_cohort)


def test_urls_that_differ_only_in_their_query_are_told_apart(client, site_url):
    def publish_cohort(values):
        os.mkdir(night := str(values[0, 0]))
        np.save(f"{night}/a.npy", values)
        return f"{site_url}/a.npy?night={night}"

    check_each_version_is_scored_once(client, publish_cohort)


def test_zarr_array_with_a_dangling_link_is_identified_by_its_values(client):
    def publish_cohort(values):
        zarr.create_array("a.zarr", data=values, overwrite=True)
        os.symlink("absent", "a.zarr/.latest")
        return "a.zarr"

    check_each_version_is_scored_once(client, publish_cohort)


@pytest.mark.parametrize("storage", ["virtual", "external"])
def test_hdf5_data_in_another_file_is_identified_by_its_values(client, storage):
    with h5py.File("a.h5", "w") as file:
        if storage == "virtual":
            layout = h5py.VirtualLayout((2, 2), np.int64)
            layout[:] = h5py.VirtualSource("values.h5", "x", (2, 2))
            file.create_virtual_dataset("x", layout)
        else:
            file.create_dataset("x", (2, 2), np.int64, external=[(os.path.abspath("values.bin"), 0, 32)])

    def publish_cohort(values):
        values.tofile("values.bin")
        with h5py.File("values.h5", "w") as file:
            file["x"] = values
        return "a.h5"

    check_each_version_is_scored_once(client, publish_cohort)


def test_member_of_a_zarr_group_is_identified_with_its_coordinates(client):
    coordinates = {"patient": ["p1", "p2"], "feature": ["age", "bmi"]}
    xr.Dataset({"x": (tuple(coordinates), VERSIONS[0])}, coordinates).to_zarr("study.zarr", zarr_format=2)
    os.symlink("study.zarr/x", "a.zarr")
    for row_ids, computed_count in ((["p1", "p2"], 1), (["p2", "p1"], 1), (["p2", "p1"], 0)):
        zarr.open_group("study.zarr", mode="r+")["patient"][:] = row_ids
        assert (
            client.run_batch({"a": "a.zarr"}, MODEL, "scores", format="csv").computed_count == computed_count
        )
        assert list(pd.read_csv("scores/a__m.csv").iloc[:, 0]) == row_ids


def save_large_cohort(last_value):
    np.save("a.npy", np.vstack([np.zeros((70_000, 2), int), [[last_value, 0]]]))


def test_change_past_the_first_mebibyte_needs_no_new_time(client, freeze_input_times):
    for value in (1, 2):
        save_large_cohort(value)
        assert client.run_batch({"a": "a.npy"}, MODEL, "scores").computed_count == 1
        assert np.load("scores/a__m.npy")[-1, 0] == value


@pytest.mark.parametrize("changed_file", ["values", "labels"])
def test_write_during_an_upload_fails_the_product(client, freeze_input_times, monkeypatch, changed_file):
    upload_source = matrices.upload_source

    def write_and_upload(connection, source, **options):
        if source.row_count > 2:
            save_large_cohort(2) if changed_file == "values" else Path("names.txt").write_text("y\nx\n")
        return upload_source(connection, source, **options)

    save_large_cohort(1)
    Path("names.txt").write_text("x\ny\n")
    monkeypatch.setattr(matrices, "upload_source", write_and_upload)
    summary = client.run_batch(
        {"a": "a.npy"}, MODEL, "scores", features_options={"column_names": "names.txt"}
    )
    assert "changed while" in summary.failures["a__m.npy"]


@pytest.mark.parametrize("state", ["complete", "interrupted"])
def test_work_of_an_earlier_reader_version_is_not_used(client, monkeypatch, state):
    np.save("a.npy", VERSIONS[0])
    np.save("m.npy", MODEL["m"])
    files = {"a": "a.npy"}, {"m": "m.npy"}
    with monkeypatch.context() as patch:
        patch.setattr(inputs, "_READER_VERSION", 0, raising=False)
        patch.setattr(
            "privmm.client.formats.source.regroup_rows", lambda blocks, _: (-block[::-1] for block in blocks)
        )
        if state == "complete":
            assert client.run_batch(*files, "scores").computed_count == 1
        else:
            interrupt_batch(client, monkeypatch, *files)
    assert client.run_batch(*files, "scores").computed_count == 1
    np.testing.assert_array_equal(np.load("scores/a__m.npy"), VERSIONS[0] @ MODEL["m"])
    assert client.list_jobs() == client.list_matrices() == []


def test_other_parts_output_with_a_record_of_version_0_2_is_named(client):
    features, models = {"a": VERSIONS[0]}, MODEL | {"n": -MODEL["m"]}
    client.run_batch(features, models, "scores", part="1/2")
    [path] = Path("scores").glob(f"{STORE_NAME}*/*.json")
    entries = json.loads(path.read_text())
    path.write_text(json.dumps(entries | {"output/a__n.npy": entries["output/a__n.npy"][:3]}))
    assert client.run_batch(features, models, "scores", part="0/2").stale_paths == ["scores/a__n.npy"]


def test_change_of_one_score_in_a_large_output_needs_no_new_time(client):
    features, path = {"a": np.ones((300_000, 2), np.int8)}, Path("scores/a__m.npy")
    client.run_batch(features, MODEL, "scores")
    status = path.stat()
    np.load(path, mmap_mode="r+")[10_000] = 0
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert client.run_batch(features, MODEL, "scores").computed_count == 1
    assert (np.load(path) == 11).all()


LARGE_OUTPUT_INPUTS = {"a": np.ones((2100, 1), np.int8)}, {"m": np.ones((1, 1000), np.int8)}


def test_rerun_reads_a_large_output_only_after_its_status_has_changed(client, monkeypatch):
    hashed_names, hash_files = [], ledger.hash_files
    monkeypatch.setattr(ledger, "hash_files", lambda files: hashed_names.extend(files) or hash_files(files))
    # The temporary directory may be on any file system.
    monkeypatch.setattr("privmm.client.batch.change_stamps._detects_mapped_writes", lambda location: True)

    def run_batch():
        hashed_names.clear()
        return client.run_batch(*LARGE_OUTPUT_INPUTS, "scores").computed_count, len(hashed_names)

    assert [run_batch(), run_batch()] == [(1, 1), (0, 0)]
    os.chmod("scores/a__m.npy", 0o600)
    assert [run_batch(), run_batch()] == [(0, 1), (0, 0)]


@pytest.mark.parametrize("parent", [".", "/dev/shm"], ids=["disk", "tmpfs"])
def test_mapped_write_to_a_large_output_is_detected(client, parent):
    with tempfile.TemporaryDirectory(dir=parent) as directory:
        client.run_batch(*LARGE_OUTPUT_INPUTS, directory)
        status = os.stat(path := f"{directory}/a__m.npy")
        scores = np.load(path, mmap_mode="r+")
        scores[1000] += 0  # The page stays dirty, so a second write changes no time.
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        assert client.run_batch(*LARGE_OUTPUT_INPUTS, directory).computed_count == 0
        scores[1000] += 1
        assert client.run_batch(*LARGE_OUTPUT_INPUTS, directory).computed_count == 1
        assert (np.load(path) == 1).all()


def test_change_that_rounding_removes_is_a_new_version(client):
    def run_batch(weight):
        weights = {"m": np.full((2, 1), weight)}
        return client.run_batch({"a": VERSIONS[0]}, weights, "scores", fractional_bits=2, tolerance=1)

    assert run_batch(0.25).error_bound == 0
    summary = run_batch(0.3)
    assert summary.computed_count == 1 and summary.error_bound >= 7 * 0.0499
    assert run_batch(0.3).skipped_count == 1


def test_set_option_has_the_same_keys_in_every_process():
    program = (
        "from privmm.client.batch.plan import create_plan\n"
        "options = {'features_options': {'ignore_columns': set('abcdefgh')}}\n"
        "plan = create_plan({'a': [[1]]}, {'m': [[1]]}, 'scores', options)\n"
        "print(plan.shared_id, plan.features[0].key)"
    )
    outputs = {
        subprocess.check_output([sys.executable, "-c", program], env=os.environ | {"PYTHONHASHSEED": seed})
        for seed in "12"
    }
    assert len(outputs) == 1


@pytest.mark.parametrize("stage", ["_recover_jobs", "_start_collection"])
def test_adopted_job_never_gets_the_offsets_of_a_newer_model(client, monkeypatch, stage):
    """The model changes before or after the rerun adopts the job."""
    generator = np.random.default_rng(0)
    features, (old_weights, new_weights) = generator.normal(50, 1, (40, 3)), generator.normal(size=(2, 3, 1))
    np.save("m.npy", old_weights)
    inputs, method = ({"a": features}, {"m": "m.npy"}), getattr(runner.BatchRunner, stage)
    interrupt_batch(client, monkeypatch, *inputs, as_float=True)

    def replace_model(*arguments):
        np.save("m.npy", new_weights)
        return method(*arguments)

    monkeypatch.setattr(runner.BatchRunner, stage, replace_model)
    summary = client.run_batch(*inputs, "scores", as_float=True)
    if stage == "_recover_jobs":
        assert "changed while" in summary.failures["a__m.npy"] and not Path("scores/a__m.npy").exists()
    else:
        np.testing.assert_allclose(np.load("scores/a__m.npy"), features @ old_weights, rtol=1e-4)


@pytest.mark.parametrize("as_float", [True, False])
def test_rerun_in_exact_mode_replaces_a_scaled_job(client, monkeypatch, as_float):
    features = {"a": VERSIONS[0]}
    interrupt_batch(client, monkeypatch, features, MODEL | {"n": np.array([[0.3], [0.7]])}, as_float=True)
    assert client.run_batch(features, MODEL, "scores", as_float=as_float).failures == {}
    np.testing.assert_array_equal(np.load("scores/a__m.npy"), VERSIONS[0] @ MODEL["m"])


def test_rerun_adopts_a_matrix_with_a_plus_in_its_name(client, monkeypatch):
    features = {"HER2+": VERSIONS[0]}
    interrupt_batch(client, monkeypatch, features, MODEL)
    client.delete(*client.list_jobs())
    summary = client.run_batch(features, MODEL, "scores")
    assert (summary.computed_count, summary.uploaded_bytes) == (1, 0)


def test_swapped_outputs_of_one_size_and_mtime_are_computed_again(client, monkeypatch):
    read_status = LocalLocation._read_status
    monkeypatch.setattr(
        LocalLocation, "_read_status", lambda path: dataclasses.replace(read_status(path), version=(1, 1))
    )
    features = dict(zip("ab", VERSIONS, strict=True))
    client.run_batch(features, MODEL, "scores")
    for source, target in (("a__m", "x"), ("b__m", "a__m"), ("x", "b__m")):
        os.rename(f"scores/{source}.npy", f"scores/{target}.npy")
    assert client.run_batch(features, MODEL, "scores").computed_count == 2
    np.testing.assert_array_equal(np.load("scores/a__m.npy"), VERSIONS[0] @ MODEL["m"])


@pytest.mark.parametrize("has_old_record", [False, True])
@pytest.mark.parametrize("damage", ["edit", "delete"])
def test_output_with_a_wrong_metadata_file_is_computed_again(client, damage, has_old_record):
    def run_batch():
        return client.run_batch({"a": VERSIONS[0]}, MODEL, "scores", format="csv", fractional_bits=3)

    run_batch()
    if has_old_record:
        [path] = Path("scores", STORE_NAME).glob("*.json")
        entries = json.loads(path.read_text())
        path.write_text(json.dumps(entries | {"output/a__m.csv": entries["output/a__m.csv"][:3]}))
    path = Path("scores/a__m.csv-metadata.json")
    metadata = path.read_text()
    path.write_text(metadata.replace('"3"', '"5"')) if damage == "edit" else path.unlink()
    assert run_batch().computed_count == 1 and path.read_text() == metadata


def test_output_of_a_model_that_moved_to_another_part_is_named(client):
    for values, names in zip(VERSIONS, ["mn", "lmn"], strict=True):
        weights = {name: MODEL["m"] * ord(name) for name in names}
        summaries = [
            client.run_batch({"a": values}, weights, f"scores{index}", part=(index, 2)) for index in range(2)
        ]
    assert [summary.stale_paths for summary in summaries] == [["scores0/a__m.npy"], ["scores1/a__n.npy"]]


def test_shared_directory_has_stale_outputs_until_their_part_runs(client):
    def run_part(index, values):
        os.makedirs(directory := f"machine{index}", exist_ok=True)
        np.save(f"{directory}/a.npy", values)
        weights = {"m": MODEL["m"], "n": -MODEL["m"]}
        return client.run_batch(directory, weights, "scores", part=(index, 2)).stale_paths

    stale_paths = [run_part(index, values) for values in VERSIONS for index in range(2)]
    assert stale_paths == [[], [], ["scores/a__n.npy"], []]


@pytest.mark.parametrize("side", ["features", "weights"])
def test_default_names_in_two_orders_never_meet_one_array(client, side):
    frame = pd.DataFrame(VERSIONS[0])
    if side == "features":
        inputs = {"a": frame, "b": frame[[1, 0]]}, MODEL
    else:
        for name, order in (("m", [0, 1]), ("n", [1, 0])):
            frame.loc[order].to_csv(f"{name}.csv", index_label="feature", header=["p", "q"])
        inputs = {"a": VERSIONS[1]}, {"m": "m.csv", "n": "n.csv"}
    options = {"id_column": "feature"} if side == "weights" else {}
    summary = client.run_batch(*inputs, "scores", match_by_position=True, weights_options=options)
    assert ["at different positions" in cause for cause in summary.failures.values()] == [True, True]


def test_model_with_only_an_intercept_meets_any_column_order(client):
    frame, model = pd.DataFrame(VERSIONS[0], columns=["x", "y"]), pd.DataFrame({"risk": [7]}, ["intercept"])
    options = {"intercept": "intercept", "missing_weights": "zero"}
    assert (
        client.run_batch({"a": frame, "b": frame[["y", "x"]]}, {"m": model}, "scores", **options).failures
        == {}
    )
    assert np.load("scores/b__m.npy").tolist() == [[7], [7]]


def test_cohort_whose_names_were_not_compared_is_not_scored(client, monkeypatch):
    frame = pd.DataFrame(VERSIONS[0], columns=["x", "y"])
    frame.to_parquet("b.parquet")
    frame[["y", "x"]].to_parquet("a.parquet")
    check_pair = column_orders.OrderChecker.check_pair

    def check_during_outage(*arguments):
        with contextlib.ExitStack() as resources:
            resources.callback(shutil.move, shutil.move("a.parquet", "hidden"), "a.parquet")
            check_pair(*arguments)

    monkeypatch.setattr(column_orders.OrderChecker, "check_pair", check_during_outage)
    summary = client.run_batch({"a": "a.parquet", "b": "b.parquet"}, MODEL, "scores")
    assert "at different positions" in summary.failures["a__m.npy"]


def test_refusal_of_an_adopted_job_does_not_hold_for_other_scales(client, monkeypatch):
    generator, sparse_weights = np.random.default_rng(0), np.zeros((1000, 1))
    sparse_weights[:3, 0] = 1.3, -2.1, 0.7
    features, weights = {"a": generator.normal(size=(500, 1000))}, {"sparse": sparse_weights}
    options = {"as_float": True, "tolerance": 1e-7}
    interrupt_batch(
        client, monkeypatch, features, weights | {"dense": generator.normal(size=(1000, 1))}, **options
    )
    client.run_batch(features, weights, "scores", **options)
    assert client.run_batch(features, weights, "scores", **options).failures == {}


def test_unnamed_consumer_batch_reads_a_generated_source_once(client):
    class GeneratedCohort:
        shape, dtype, read_count = (1, 2), np.dtype(np.int16), 0

        def __getitem__(self, rows):
            self.read_count += 1
            return np.ones(self.shape, self.dtype)

    client.run_batch(
        {"a": (cohort := GeneratedCohort())}, MODEL, consumer=lambda product, blocks: list(blocks)
    )
    assert cohort.read_count == 1


def test_key_of_a_large_npz_file_needs_no_reader(monkeypatch):
    np.savez("a.npz", VERSIONS[0])
    monkeypatch.setattr(inputs, "_MAX_UNCHECKED_BYTES", 0)
    monkeypatch.delattr("privmm.client.scoring.factors.open_source")
    assert inputs.FileInput("a", LocalLocation(Path("a.npz")), "features", {}).content_key


def test_batch_keeps_its_id_without_the_first_ledger_file_of_its_last_run(client, monkeypatch):
    batch_id = client.run_batch({"a": VERSIONS[0]}, MODEL, "scores").batch_id
    interrupt_batch(client, monkeypatch, {"a": VERSIONS[1]}, MODEL)
    sorted(Path("scores", STORE_NAME).glob("*.json"))[1].unlink()
    assert client.run_batch({"a": VERSIONS[1]}, MODEL, "scores").batch_id == batch_id
    assert client.list_jobs() == client.list_matrices() == []


@pytest.mark.parametrize("denied_name", ["a__m.npy", "a__m.csv", "a__m.csv-metadata.json"])
def test_output_that_cannot_be_replaced_fails_only_its_pair(client, monkeypatch, denied_name):
    """In a sticky directory, a rename over another user's file fails with EPERM."""
    output_name, replace = denied_name.removesuffix("-metadata.json"), Path.replace

    def deny_replacement(source, target):
        if Path(target).name == denied_name:
            raise PermissionError(errno.EPERM, "Operation not permitted")
        return replace(source, target)

    def run_batch(fractional_bits):
        options = {"format": output_name[-3:], "fractional_bits": fractional_bits}
        return client.run_batch(dict(zip("ab", VERSIONS, strict=True)), MODEL, "scores", **options)

    run_batch(1)
    with monkeypatch.context() as patch:
        patch.setattr(Path, "replace", deny_replacement)
        summary = run_batch(2)
    assert (summary.computed_count, list(summary.failures)) == (1, [output_name])
    assert [Path(path).name for path in summary.stale_paths] == [output_name]
    assert run_batch(2).computed_count == 1


@pytest.mark.parametrize("options", [{}, {"fractional_bits": 4}], ids=["integers", "fixed_point"])
def test_stored_cohort_is_not_adopted_after_a_model_adds_a_code(client, monkeypatch, options):
    codes, values = np.array([4265453, 3038553]), np.vstack(VERSIONS)
    np.savez("a.npz", X=values, feature_names=["age", "bmi"], concept_id=codes)
    model = pd.DataFrame(MODEL["m"], pd.Index(codes, name="concept_id"), ["risk"])
    options = {
        **options,
        "missing_weights": "zero",
        "features_options": {"column_names": "concept_id", "row_ids": False},
        "weights_options": {"id_column": "concept_id"},
    }
    interrupt_batch(client, monkeypatch, {"a": "a.npz"}, {"m": model[:1]}, **options)
    assert not client.run_batch({"a": "a.npz"}, {"m": model}, "scores", **options).failures
    scale = 1 << options.get("fractional_bits", 0)
    np.testing.assert_array_equal(np.load("scores/a__m.npy"), scale * values @ MODEL["m"])
