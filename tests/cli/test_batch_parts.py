"""`Client.run_batch`, batches in parts, and the status of batches."""

import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pandas as pd
import pytest

from privmm import Client, InvalidInputError, LocalCluster
from privmm.client.batch import matrices, plan, run, shared_matrices
from privmm.client.formats.locations import get_temporary_prefix
from privmm.testing import WorkerProfile
from tests.deploy.helpers import create_factors
from tests.waiting import wait_until

FEATURES = {f"f{index}": create_factors(index)[0] for index in range(5)}
WEIGHTS = {f"w{index}": create_factors(index)[1] for index in range(4)}


@pytest.fixture(autouse=True)
def use_one_group_a_cohort(monkeypatch):
    monkeypatch.setattr(plan, "GROUP_BYTES", 1)


@pytest.fixture
def uploads(monkeypatch):
    """Counts the uploads of each input."""
    counts, upload = Counter(), matrices.upload_source

    def count_upload(connection, source, **options):
        counts[options["name"].split("-")[2]] += 1
        return upload(connection, source, **options)

    monkeypatch.setattr(matrices, "upload_source", count_upload)
    return counts


def save_inputs(directory):
    for side, arrays in (("features", FEATURES), ("weights", WEIGHTS)):
        Path(directory, side).mkdir(parents=True)
        for name, values in arrays.items():
            np.save(f"{directory}/{side}/{name}.npy", values)
    return f"{directory}/features", f"{directory}/weights"


def check_outputs(*directories):
    paths = [path for directory in directories for path in Path(directory).glob("*.npy")]
    assert sorted(path.stem for path in paths) == [f"{a}__{b}" for a in FEATURES for b in WEIGHTS]
    for path in paths:
        a, b = path.stem.split("__")
        np.testing.assert_array_equal(np.load(path), FEATURES[a].astype(np.int64) @ WEIGHTS[b])


def test_dict_takes_every_kind_of_source_and_resumes(client):
    np.save("f1.npy", FEATURES["f1"])
    stored = client.upload(FEATURES["f2"])
    features = FEATURES | {"f1": Path("f1.npy"), "f2": stored, "f3": lambda: pd.DataFrame(FEATURES["f3"])}
    summary = client.run_batch(features, WEIGHTS, "scores")
    check_outputs("scores")
    assert (summary.succeeded_count, summary.computed_count, summary.failures) == (20, 20, {})
    assert min(summary.elapsed_s, summary.trusted_cpu_s, summary.local_cpu_s, summary.uploaded_bytes) > 0
    assert min(summary.sent_bytes, summary.received_bytes) > 0 and summary.error_bound == 0
    assert summary.downloaded_bytes == 20 * create_factors(0)[2].nbytes
    assert client.list_matrices() == [stored] and client.list_jobs() == []
    changed = FEATURES["f0"].copy()
    changed[-1, -1] ^= 1
    summary = client.run_batch(features | {"f0": changed}, WEIGHTS, "scores")
    assert (summary.succeeded_count, summary.computed_count, summary.skipped_count) == (20, 4, 16)
    np.testing.assert_array_equal(np.load("scores/f0__w1.npy"), changed.astype(np.int64) @ WEIGHTS["w1"])


@pytest.mark.parametrize(
    ("features", "options", "message"),
    [
        ({"../a": [[1]]}, {}, "name"),
        ({}, {}, "empty"),
        ([[1]], {}, "directory or a dict"),
        ({"a": iter([[1]])}, {}, "only once"),
        ({"a": "missing.npy"}, {"part": "2/2"}, "part must be"),
        (FEATURES, {"format": "xlsx"}, "format must be"),
        (FEATURES, {"features_public": "false"}, "True or False"),
        (FEATURES, {"features_options": {"public": True}}, "unknown reader option"),
        (FEATURES, {"tolerence": 1}, "unknown option"),
        (FEATURES, {"pairs": [("f0", "other")]}, "pairs"),
        (FEATURES, {"consumer": print}, "either"),
    ],
)
def test_invalid_batch_is_refused_before_any_write(client, features, options, message):
    with pytest.raises(InvalidInputError, match=message):
        client.run_batch(features, WEIGHTS, "scores", **options)
    assert not Path("scores").exists()


def test_consumer_replaces_the_files(client, uploads):
    products = {}

    def collect_product(product, blocks):
        assert product.job.info.batch_id
        products[product.features, product.weights] = np.concatenate(list(blocks))

    pairs = [("f0", "w0"), ("f0", "again"), ("f3", "w1")]
    weights = WEIGHTS | {"again": WEIGHTS["w0"]}
    assert client.run_batch(FEATURES, weights, consumer=collect_product, pairs=pairs).succeeded_count == 3
    assert set(products) == set(pairs) and uploads.total() == 4 and os.listdir() == []
    for (a, b), product in products.items():
        np.testing.assert_array_equal(product, FEATURES[a].astype(np.int64) @ weights[b])


def test_failed_consumer_leaves_nothing_stored_and_the_client_open(client):
    with pytest.raises(ZeroDivisionError):
        client.run_batch(FEATURES, WEIGHTS, consumer=lambda product, blocks: 1 / 0)
    assert client.list_batches()[-1].state == "incomplete"
    assert client.list_jobs() == []


def test_jobs_of_a_cohort_are_submitted_together_and_in_order(client, monkeypatch):
    requests, submit_pairs = [], Client.submit_pairs

    def record_request(self, pairs, **options):
        requests.append([a.name.split("-")[2] for a, _ in pairs])
        return submit_pairs(self, pairs, **options)

    monkeypatch.setattr(Client, "submit_pairs", record_request)
    client.run_batch(FEATURES, WEIGHTS, "scores", window=4, result_space=9 * create_factors(0)[2].nbytes)
    assert requests == [[name] * 4 for name in FEATURES]


def test_deleted_matrix_is_uploaded_again(client, uploads):
    def delete_weights(progress):
        if progress.finished_count == 1:
            for matrix in client.list_matrices():
                client.delete(matrix)

    assert client.run_batch(FEATURES, WEIGHTS, "scores", window=1, progress=delete_weights).failures == {}
    assert uploads["w0"] == 2
    check_outputs("scores")


@pytest.mark.parametrize("outputs", [["shared"] * 2, ["first", "second"]], ids=["shared", "separate"])
def test_parts_in_sequence_share_each_cohort_until_both_are_done(client, run_cli, uploads, outputs):
    def run_part(index):
        features, weights = f"machine{index}/features", f"machine{index}/weights"
        options = ("--features", features, "--weights", weights, "--output", outputs[index], "--json")
        return json.loads(run_cli("batch", *options, "--part", f"{index}/2", "--name", outputs[0]).stdout)

    for index in range(2):
        save_inputs(f"machine{index}")
    first = run_part(0)
    assert first["computed_count"] == 10 and len(client.list_matrices()) == 5
    assert "Part 1/2: not started" in run_cli("batch", "status", first["batch_id"]).stdout
    assert run_part(1)["batch_id"] == first["batch_id"]
    check_outputs(*set(outputs))
    assert set(uploads.values()) == {1} and client.list_matrices() == client.list_jobs() == []
    status = client.get_batch_status(first["batch_id"])
    assert (status.state, status.succeeded_count, status.product_count) == ("succeeded", 20, 20)
    assert run_part(0)["skipped_count"] == 10 and client.list_matrices() == []


def test_batch_resumes_with_another_number_of_parts(client):
    inputs = save_inputs("inputs")
    client.run_batch(*inputs, "scores", part=(1, 4))
    assert client.run_batch(*inputs, "scores").computed_count == 15
    check_outputs("scores")


def test_part_never_uses_another_copy_of_a_cohort(client):
    other = FEATURES | {"f1": FEATURES["f2"]}
    client.run_batch(other, WEIGHTS, "first", part="0/2", batch_id="copies")
    client.run_batch(FEATURES, WEIGHTS, "second", part="1/2", batch_id="copies")
    np.testing.assert_array_equal(
        np.load("second/f1__w1.npy"), FEATURES["f1"].astype(np.int64) @ WEIGHTS["w1"]
    )
    assert client.list_matrices() == []


def test_part_that_the_others_have_waited_for_leaves_its_large_uploads_to_them(client, monkeypatch):
    monkeypatch.setattr(shared_matrices, "GROUP_BYTES", 1)
    barrier, uploaders = threading.Barrier(2), {}
    upload_shared = shared_matrices.SharedMatrices._upload_shared

    def record_uploader(shared, slot, name):
        uploaders[slot.item.name] = shared._plan.part_index
        return upload_shared(shared, slot, name)

    def run_part(index):
        def consume_product(product, blocks):
            list(blocks)
            if product.features == "f0":
                barrier.wait(60)
                if index:
                    wait_until(lambda: get_group_index(0) == 1)

        weights = {name: WEIGHTS[name] for name in ("w0", "w1")}
        features = {name: FEATURES[name] for name in ("f0", "f1")}
        client.run_batch(features, weights, consumer=consume_product, part=(index, 2), window=1, batch_id="b")

    def get_group_index(index):
        return next(p.progress.group_index for p in client.get_batch_status("b").parts if p.index == index)

    def wait_for_other_upload(duration_s):
        if duration_s == shared_matrices._SLOWEST_PART_DELAY_S:
            return wait_until(lambda: "f1" in uploaders)
        time.sleep(duration_s)

    monkeypatch.setattr(shared_matrices.SharedMatrices, "_upload_shared", record_uploader)
    monkeypatch.setattr(shared_matrices, "time", Mock(wraps=time, sleep=wait_for_other_upload))
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_part, range(2)))
    assert uploaders["f1"] == 0


@pytest.mark.parametrize(("window", "expected_count"), [(2, 2), (None, 4)])
def test_concurrent_parts_upload_once_and_store_at_most_the_window(client, uploads, window, expected_count):
    barrier, stored_counts, slow_part_may_go = threading.Barrier(3), [], threading.Event()

    def run_part(index):
        def observe_progress(progress):
            if progress.finished_count == 1:
                barrier.wait(60)
                assert index or slow_part_may_go.wait(60)
            stored_counts.append(
                sum(matrix.shape == FEATURES["f0"].shape for matrix in client.list_matrices())
            )

        return client.run_batch(
            *inputs[index], "scores", part=(index, 3), window=window, progress=observe_progress
        )

    inputs = [save_inputs(f"machine{index}") for index in range(3)]
    with ThreadPoolExecutor(3) as executor:
        summaries = executor.map(run_part, range(3))
        wait_until(
            lambda: all(Path(f"scores/f{expected_count - 1}__w{index}.npy").exists() for index in (1, 2))
        )
        slow_part_may_go.set()
        assert [summary.computed_count for summary in summaries] == [10, 5, 5]
    check_outputs("scores")
    assert set(uploads.values()) == {1} and max(stored_counts) == expected_count
    assert client.list_matrices() == client.list_jobs() == []


def test_cohorts_for_an_absent_part_are_kept_only_while_there_is_space(client, monkeypatch):
    monkeypatch.setattr(run, "choose_result_limit", lambda *arguments: 4 * FEATURES["f0"].nbytes)
    client.run_batch(FEATURES, WEIGHTS, "scores", part="0/2", name="full")
    assert len(client.list_matrices()) == 2
    client.run_batch(FEATURES, WEIGHTS, "scores", part="1/2", name="full")
    check_outputs("scores")
    assert client.list_matrices() == []


def test_killed_part_stalls_no_other_and_resumes(client, cluster, start_cli):
    inputs = save_inputs("inputs")
    for worker in cluster.workers:
        worker.pause()
    try:
        options = ("--features", inputs[0], "--weights", inputs[1], "--output", "scores", "--name", "killed")
        process = start_cli("batch", *options, "--part", "1/2", "--wait-for-workers")
        wait_until(client.list_jobs)
        with pytest.raises(InvalidInputError, match="runs this part"):
            client.run_batch(*inputs, "scores", part="1/2", name="killed")
        process.kill()
        process.wait()
    finally:
        for worker in cluster.workers:
            worker.resume()
    partial_path = Path("scores", f"{get_temporary_prefix('f0__w1.npy')}00.tmp")
    partial_path.touch()
    for index in range(2):
        assert client.run_batch(*inputs, "scores", part=(index, 2), name="killed").computed_count == 10
        assert partial_path.exists() == (index == 0)
    check_outputs("scores")
    assert client.list_matrices() == client.list_jobs() == []


def test_counts_and_causes_outlive_the_jobs(client, run_cli):
    features = FEATURES | {"f1": np.full((40, 30), np.nan)}
    batch_id = client.run_batch(features, WEIGHTS, "scores").batch_id
    assert client.list_jobs() == []
    [batch] = [
        item for item in json.loads(run_cli("batch", "list", "--json").stdout) if item["id"] == batch_id
    ]
    assert (batch["state"], batch["succeeded_count"], batch["failed_count"]) == ("failed", 16, 4)
    assert "16/20" in run_cli("batch", "list").stdout
    output = run_cli("batch", "status").stdout
    assert "f1__w0.npy" in output and "missing value" in output
    client.run_batch(FEATURES, WEIGHTS, "scores")
    status = json.loads(run_cli("batch", "status", batch_id, "--json").stdout)
    assert (status["state"], status["succeeded_count"], status["failures"]) == ("succeeded", 20, [])
    assert "does not exist" in run_cli("batch", "status", "unknown", exit_code=1).stderr


def test_night_benchmark_runs_in_two_parts(cluster, client):
    command = [
        sys.executable,
        Path(__file__).parents[2] / "benchmarks/night.py",
        "--profile",
        cluster.profile_path,
    ]
    command += ["--shape", "40", "30", "20", "--cohorts", "3", "--models", "3", "--uneven", "--clients", "2"]
    with ThreadPoolExecutor(2) as executor:
        outputs = executor.map(
            lambda index: subprocess.check_output([*command, "--client-index", index]), "01"
        )
        assert all(output.endswith(b" jobs per hour\n") and b"9 jobs" in output for output in outputs)
    assert client.list_matrices() == client.list_jobs() == []


def test_scaled_parts_survive_a_liar_a_lost_coordinator_and_a_killed_part(start_cli, monkeypatch):
    generator = np.random.default_rng(0)
    scales = 10 ** generator.uniform(-3, 5, 60)
    features = {f"f{index}": generator.normal(size=(200, 60)) * scales for index in range(8)}
    weights = {f"w{index}": generator.normal(size=(60, 5)) / scales[:, None] for index in range(6)}
    for side, arrays in (("features", features), ("weights", weights)):
        Path(side).mkdir()
        for name, values in arrays.items():
            np.save(f"{side}/{name}.npy", values)

    def start_part(index):
        paths = ("--features", "features", "--weights", "weights", "--output", "scores")
        options = (
            "--as-float",
            "--part",
            f"{index}/3",
            "--result-space",
            3 * 200 * 5 * 8,
            "--wait-for-workers",
        )
        return start_cli("batch", *paths, *options, stderr=subprocess.PIPE)

    # Slow workers keep the batch running while its nodes are killed.
    behaviors = ["single_entry"] + ["honest"] * 4
    profiles = {
        index: WorkerProfile(behavior=item, macs_per_second=3e5) for index, item in enumerate(behaviors)
    }
    with LocalCluster(5, 1, 3, shards_per_coordinator=1, worker_profiles=profiles) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        processes = [start_part(index) for index in range(3)]
        for index in range(6):
            assert "wrote" in processes[1].stderr.readline()
            if index == 1:
                cluster.coordinators[0].kill(wait=False)
        processes[1].kill()
        processes[1].wait()
        processes[1] = start_part(1)
        errors = [process.stderr.read() for process in processes]
        assert [process.wait() for process in processes] == [0, 0, 0], errors
        assert "wrote" in errors[1]
        client = cluster.connect()
        [batch] = client.list_batches()
        assert (batch.state, batch.succeeded_count) == ("succeeded", 48)
        assert client.list_jobs() == client.list_matrices() == []
    assert not list(Path("scores").glob("*.tmp"))
    for a, b in itertools.product(features, weights):
        np.testing.assert_allclose(
            np.load(f"scores/{a}__{b}.npy"), features[a] @ weights[b], rtol=0, atol=1e-4
        )


def test_rerun_with_another_model_deletes_the_matrices_of_the_unfinished_run():
    features, weights = save_inputs("inputs")
    with LocalCluster(4, 1) as cluster, cluster.connect() as client:
        client.run_batch(features, weights, "scores", part="0/2")
        np.save(f"{weights}/added.npy", WEIGHTS["w0"])
        for part in ("0/2", "1/2"):
            client.run_batch(features, weights, "scores", part=part)
        assert client.list_matrices() == []
