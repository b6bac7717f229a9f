"""Small models share a job, and each keeps the output, the bound and the failure that it has alone."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fsspec
import numpy as np
import pandas as pd
import pytest

from privmm import Client, Job
from privmm.client.batch import packed_job, packs, spool
from tests.cluster.support import TIMEOUT_S
from tests.waiting import wait_until

MODEL_COUNT = 10
NAMES = ["age", "bmi", "ph"]


def create_cohort(seed, row_count=50):
    values = np.random.default_rng(seed).integers(-99, 99, (row_count, len(NAMES)), np.int16)
    return pd.DataFrame(values, pd.Index([f"P{row}" for row in range(row_count)], name="id"), NAMES)


def create_models(count=MODEL_COUNT, dtype=np.int16):
    """They differ in their widths and in the order of their rows."""
    generator = np.random.default_rng(count)
    return {
        f"m{index}": pd.DataFrame(
            generator.integers(-99, 99, (len(NAMES), 1 + index % 3)).astype(dtype),
            pd.Index(generator.permutation(NAMES), name="feature"),
        ).add_prefix(f"risk{index}_")
        for index in range(count)
    }


def check_outputs(cohorts, models):
    for cohort_name, cohort in cohorts.items():
        for name, model in models.items():
            expected = cohort.astype(np.int64) @ model.astype(np.int64)
            np.testing.assert_array_equal(np.load(f"scores/{cohort_name}__{name}.npy"), expected)


def read_outputs(directory):
    return {path.name: path.read_bytes() for path in Path(directory).glob("[!.]*")}


@pytest.fixture
def submitted_weights(monkeypatch):
    """The right factor of each job that the cluster has accepted."""
    matrices, submit_pairs = [], Client.submit_pairs

    def record_submission(self, pairs, **options):
        jobs = submit_pairs(self, pairs, **options)
        matrices.extend(weights for _, weights in pairs)
        return jobs

    monkeypatch.setattr(Client, "submit_pairs", record_submission)
    return matrices


@pytest.mark.parametrize("output_format", ["npy", "parquet", "csv"])
@pytest.mark.parametrize(
    ("scale", "options"),
    [
        (1, {}),
        (1, {"as_float": True, "weights_public": True}),
        (0.37, {"as_float": True}),
        (0.37, {"as_float": True, "missing_weights": "zero", "tolerance": 1.0}),
    ],
    ids=str,
)
def test_outputs_and_failures_are_those_of_separate_jobs(
    client, monkeypatch, submitted_weights, output_format, scale, options
):
    cohorts = {"a": create_cohort(0), "b": create_cohort(1)[NAMES[::-1]], "c": create_cohort(2, 0)}
    models = {name: model * scale for name, model in create_models().items()}
    models |= {"alias": models["m1"], "misspelt": models["m2"].rename({"ph": "pH"})}
    models["missing"] = models["m3"].replace(models["m3"].iloc[0, 0], np.nan)
    if scale != 1:
        models["m4"] *= 1e7
    monkeypatch.setattr(packed_job, "READ_SIZE_BYTES", 1000)
    packed = client.run_batch(cohorts, models, "packed", format=output_format, **options)
    assert [matrix.shape[1] for matrix in submitted_weights] == [19] * 3
    assert len({matrix.id for matrix in submitted_weights}) == 1
    assert all(matrix.public == ("weights_public" in options) for matrix in submitted_weights)
    monkeypatch.setattr(packs, "MIN_MODEL_COUNT", 99)
    separate = client.run_batch(cohorts, models, "separate", format=output_format, **options)
    assert read_outputs("packed") == read_outputs("separate")
    assert (packed.failures, packed.error_bound) == (separate.failures, separate.error_bound)
    assert len(packed.failures) == (8 if "tolerance" in options else 6)
    status = client.get_batch_status(packed.batch_id)
    assert (status.succeeded_count, status.failed_count) == (packed.computed_count, len(packed.failures))
    assert client.list_jobs() == client.list_matrices() == []


def test_changed_model_and_new_cohort_recompute_only_their_outputs(client, submitted_weights):
    cohorts, models = {"a": create_cohort(0)}, create_models()
    assert client.run_batch(cohorts, models, "scores").computed_count == MODEL_COUNT
    cohorts["b"], models["m3"] = create_cohort(1), -models["m3"]
    summary = client.run_batch(cohorts, models, "scores")
    assert (summary.computed_count, summary.skipped_count) == (MODEL_COUNT + 1, MODEL_COUNT - 1)
    assert [matrix.shape[1] for matrix in submitted_weights] == [19, 1, 19]
    assert summary.downloaded_bytes == 8 * 50 * (1 + 19)
    check_outputs(cohorts, models)


def test_packs_have_one_dtype_and_a_limited_width(client, monkeypatch, submitted_weights):
    monkeypatch.setattr(packs, "MAX_PACK_COLUMN_COUNT", 24)
    cohorts, models = {"a": create_cohort(0)}, create_models(18)
    models |= {f"byte_{name}": model for name, model in create_models(8, np.int8).items()}
    models["wide"] = pd.concat([models["m1"], models["m2"]], axis=1)
    assert client.run_batch(cohorts, models, "scores").failures == {}
    shapes = sorted((matrix.value_bits, matrix.shape[1]) for matrix in submitted_weights)
    assert shapes == [(8, 15), (16, 5), (16, 12), (16, 24)]
    check_outputs(cohorts, models)


@pytest.mark.parametrize(
    "options",
    [{"fractional_bits": 4}, {"result_bits": 30}, {"as_float": True, "features_value_bits": 8}],
    ids=str,
)
def test_models_that_the_coordinator_judges_keep_their_own_jobs(client, submitted_weights, options):
    summary = client.run_batch({"a": create_cohort(0)}, create_models(dtype=float), "scores", **options)
    assert summary.computed_count == len(submitted_weights) == MODEL_COUNT


def test_model_that_may_overflow_fails_alone(client):
    cohorts, models = {"a": create_cohort(0), "zero": 0 * create_cohort(0)}, create_models(dtype=np.int64)
    summary = client.run_batch(cohorts, models | {"huge": 0 * models["m0"] + 2**62}, "scores")
    assert list(summary.failures) == ["a__huge.npy"] and "overflow" in summary.failures["a__huge.npy"]
    check_outputs(cohorts, models)
    assert client.list_jobs() == client.list_matrices() == []


def test_large_model_does_not_widen_the_bound_of_another(client):
    cohorts, models = {"a": create_cohort(0)}, create_models(dtype=np.int64)
    large = {"large": 0 * models["m0"] + 2**52}
    summary = client.run_batch(cohorts, models | large, "scores", as_float=True, tolerance=0)
    assert list(summary.failures) == ["a__large.npy"] and summary.error_bound == 0
    check_outputs(cohorts, models)


def test_model_that_changes_during_the_batch_fails_alone(client, monkeypatch):
    cohorts, models, join_models = {"a": create_cohort(0)}, create_models(), packs.Pack.join_models
    Path("models").mkdir()
    for name, model in models.items():
        model.to_csv(f"models/{name}.csv")

    def change_model(*arguments):
        models.pop("m5").mul(1000).to_csv("models/m5.csv")
        return join_models(*arguments)

    monkeypatch.setattr(packs.Pack, "join_models", change_model)
    summary = client.run_batch(cohorts, "models", "scores")
    assert list(summary.failures) == ["a__m5.npy"] and "changed" in summary.failures["a__m5.npy"]
    check_outputs(cohorts, models)


def test_invalid_cohort_and_failed_job_fail_every_model(client, cluster):
    cohorts = {"a": create_cohort(0), "invalid": create_cohort(1) / 2}
    for worker in cluster.workers:
        worker.pause()
    try:
        summary = client.run_batch(cohorts, create_models(), "scores", deadline_s=0.5)
    finally:
        for worker in cluster.workers:
            worker.resume()
    for index in range(MODEL_COUNT):
        assert "deadline" in summary.failures[f"a__m{index}.npy"]
        assert "not a whole number" in summary.failures[f"invalid__m{index}.npy"]


@pytest.mark.parametrize("failed_name", ["m0", "m9"])
def test_interrupted_pack_keeps_its_outputs_and_resumes(client, monkeypatch, submitted_weights, failed_name):
    cohorts, models, save = {"a": create_cohort(0)}, create_models(), Job.save

    def fail_saving(job, path, **options):
        if options["names"][1] >= failed_name:
            raise OSError("planted failure")
        save(job, path, **options)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="planted failure"):
        patch.setattr(Job, "save", fail_saving)
        client.run_batch(cohorts, models, "scores")
    summary = client.run_batch(cohorts, models, "scores")
    assert (summary.skipped_count, summary.succeeded_count) == (int(failed_name[1]), MODEL_COUNT)
    assert len(submitted_weights) == (1 if failed_name == "m0" else 2)  # An untouched pack is adopted.
    check_outputs(cohorts, models)
    assert client.list_jobs() == client.list_matrices() == []


def test_each_part_packs_its_own_models(client, cluster, submitted_weights):
    cohorts, models = {"a": create_cohort(0), "b": create_cohort(1)}, create_models(18)

    def run_part(index):
        with cluster.connect() as own_client:
            return own_client.run_batch(cohorts, models, "scores", part=(index, 2))

    with ThreadPoolExecutor(2) as executor:
        summaries = list(executor.map(run_part, range(2)))
    assert [summary.computed_count for summary in summaries] == [18, 18] and len(submitted_weights) == 4
    assert client.get_batch_status(summaries[0].batch_id).succeeded_count == 36
    check_outputs(cohorts, models)


def test_consumers_get_their_own_job_and_may_wait_for_each_other(client, submitted_weights):
    cohort, models, barrier = create_cohort(0), create_models(), threading.Barrier(MODEL_COUNT)

    def check_product(product, blocks):
        barrier.wait(TIMEOUT_S)
        expected, labels = cohort.astype(np.int64) @ models[product.weights], product.job.get_labels()
        assert (labels.row_ids, labels.column_names) == (list(expected.index), list(expected.columns))
        assert product.job.shape == expected.shape
        np.testing.assert_array_equal(np.concatenate(list(blocks)), expected)
        np.testing.assert_array_equal(product.job.result(), expected)

    assert client.run_batch({"a": cohort}, models, consumer=check_product).computed_count == MODEL_COUNT
    assert len(submitted_weights) == 1


def test_rerun_formats_the_rest_of_a_spooled_pack(client, monkeypatch, submitted_weights):
    cohorts, models, write_matrix = {"a": create_cohort(0)}, create_models(), spool.write_matrix

    def fail_formatting(*arguments, **options):
        if options["model_name"] >= "m4":
            raise OSError("planted failure")
        write_matrix(*arguments, **options)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="planted failure"):
        patch.setattr(spool, "write_matrix", fail_formatting)
        client.run_batch(cohorts, models, "scores", format="csv")
    models["m6"] = -models["m6"]
    summary = client.run_batch(cohorts, models, "scores", format="csv")
    assert (summary.skipped_count, summary.computed_count) == (4, 6)
    assert [matrix.shape[1] for matrix in submitted_weights] == [19, 1]
    for name, model in models.items():
        scores = pd.read_csv(f"scores/a__{name}.csv", index_col="id")
        pd.testing.assert_frame_equal(scores, cohorts["a"].astype(np.int64) @ model)
    assert not list(Path("scores").glob("*/spool/*"))


def test_dry_run_plans_the_jobs_of_packs(client):
    inputs = {"a": create_cohort(0), "b": create_cohort(1)}, create_models() | {"short": [[1]]}, "scores"
    estimate, summary = client.estimate_batch(*inputs), client.run_batch(*inputs)
    [(description, job_count)] = estimate.plans.items()
    assert description.startswith("50 x 3 x 19 ") and job_count == 2
    assert estimate.failures.keys() == summary.failures.keys() == {"a__short.npy", "b__short.npy"}
    assert (estimate.uploaded_bytes, estimate.downloaded_bytes) == (summary.uploaded_bytes, 2 * 8 * 50 * 19)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL], ids=lambda item: item.name)
def test_signal_while_a_pack_is_split_loses_no_output(client, start_cli, signal_number):
    cohorts, models = {"a": create_cohort(0)}, create_models(200)
    for directory, frames in (("cohorts", cohorts), ("models", models)):
        Path(directory).mkdir()
        for name, frame in frames.items():
            frame.to_parquet(f"{directory}/{name}.parquet")
    process = start_cli("batch", "--features", "cohorts", "--weights", "models", "--output", "scores")
    wait_until(lambda: any(Path("scores").glob("*.npy")))
    process.send_signal(signal_number)
    process.wait(TIMEOUT_S)
    written_count = len(list(Path("scores").glob("*.npy")))
    summary = client.run_batch("cohorts", "models", "scores")
    assert summary.succeeded_count == len(models)
    assert signal_number == signal.SIGKILL or summary.skipped_count == written_count
    check_outputs(cohorts, models)
    assert client.list_jobs() == client.list_matrices() == []


def test_pack_is_spooled_and_formatted_behind_a_url(client, tmp_path):
    cohorts, models, url = {"a": create_cohort(0)}, create_models(), f"memory://{tmp_path.name}"
    assert client.run_batch(cohorts, models, url, format="csv").computed_count == MODEL_COUNT
    with fsspec.open(f"{url}/a__m8.csv") as file:
        np.testing.assert_array_equal(pd.read_csv(file, index_col="id"), cohorts["a"] @ models["m8"])
