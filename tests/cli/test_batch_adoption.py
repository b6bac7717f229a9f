"""A run uses another run's matrices and jobs only with what they store, or with the same identity."""

from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from privmm import Job
from privmm.client.batch.packs import MIN_MODEL_COUNT
from privmm.client.scoring.conversion import ScoreConverter

GENERATOR = np.random.default_rng(0)
NAMES, IDS = ["sbp", "age"], pd.Index([f"p{row}" for row in range(1500)], name="id")
COHORT = pd.DataFrame(GENERATOR.uniform([100, 30], [150, 80], (len(IDS), 2)), IDS, NAMES)
MODEL = pd.DataFrame(GENERATOR.normal(size=(2, 2)), NAMES, ["stroke", "death"])
OPTIONS = {"as_float": True, "format": "parquet"}


def declare_version(source):
    def load_source():
        return source

    load_source.privmm_version = "1"
    return load_source


def interrupt_batch(client, *inputs, **options):
    def fail_download(*arguments, **options):
        raise OSError("planted failure")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(OSError, match="planted"):
        patch.setattr(Job, "read_provisional_blocks", fail_download)
        patch.setattr(Job, "save", fail_download)
        client.run_batch(*inputs, "scores", **options)
    assert client.list_jobs()


def check_scores(name, expected):
    scores = pd.read_parquet(f"scores/{name}.parquet").set_index("id")
    pd.testing.assert_frame_equal(scores.loc[expected.index], expected, rtol=0, atol=1e-4)


def test_part_shares_a_cohort_whatever_its_own_centres_are(client):
    models = {"m": MODEL, "n": -MODEL}
    summaries = [
        client.run_batch({"a": declare_version(cohort)}, models, "scores", part=(index, 2), **OPTIONS)
        for index, cohort in enumerate([COHORT, COHORT.sample(frac=1, random_state=0)])
    ]
    assert summaries[1].uploaded_bytes < len(IDS) < summaries[0].uploaded_bytes
    check_scores("a__n", COHORT @ -MODEL)


def test_job_is_adopted_whatever_the_centres_and_scales_of_the_rerun_are(client):
    interrupt_batch(client, {"a": declare_version(COHORT)}, {"m": MODEL}, **OPTIONS)
    cohorts = {"a": declare_version(COHORT.sample(frac=1, random_state=0)), "b": (COHORT * [300, 0.01])[:9]}
    assert client.run_batch(cohorts, {"m": MODEL}, "scores", **OPTIONS).uploaded_bytes < len(IDS)
    check_scores("a__m", COHORT @ MODEL)


def test_no_score_is_recomputed_from_rows_in_another_order_than_the_stored_ones(client, monkeypatch):
    """After a misprediction every score is recomputed, and none is compared with the product."""
    interrupt_batch(client, {"a": declare_version(COHORT)}, {"m": MODEL}, **OPTIONS)
    convert_blocks = ScoreConverter.convert_blocks

    def recompute_blocks(converter, blocks):
        list(blocks)
        converter._limits[:] = 0
        return convert_blocks(converter, converter.discard_product())

    with monkeypatch.context() as patch:
        patch.setattr(ScoreConverter, "convert_blocks", recompute_blocks)
        summary = client.run_batch({"a": declare_version(COHORT[::-1])}, {"m": MODEL}, "scores", **OPTIONS)
    assert "two reads differ" in summary.failures["a__m.parquet"] and summary.is_retryable


def test_offsets_of_reordered_outcomes_are_not_added_to_an_adopted_job(client):
    interrupt_batch(client, {"a": COHORT}, {"m": declare_version(MODEL)}, **OPTIONS)
    models = {"m": declare_version(MODEL.iloc[:, ::-1])}
    assert client.run_batch({"a": COHORT}, models, "scores", **OPTIONS).is_retryable
    assert client.run_batch({"a": COHORT}, models, "scores", **OPTIONS).failures == {}
    check_scores("a__m", COHORT @ MODEL.iloc[:, ::-1])


def test_adopted_pair_passes_the_check_of_column_orders(client):
    cohort, models = COHORT.astype(int), {"m": np.array([[1], [2]])}
    interrupt_batch(client, {"a": cohort}, models)
    failures = client.run_batch(
        {"a": cohort, "b": cohort.set_axis(["age", "bmi"], axis=1)}, models, "scores"
    ).failures
    assert "matched by position" in failures["a__m.npy"]


def test_matrix_is_not_adopted_once_a_new_model_changes_how_its_header_is_read(client):
    Path("a.csv").write_text("# meds,age\n3,54\n")
    old_models = {"old": pd.DataFrame({"risk": [1, 2]}, ["meds", "age"])}
    interrupt_batch(client, {"a": "a.csv"}, old_models)
    models = {"new": pd.DataFrame({"risk": [1, 2]}, ["# meds", "age"])}
    assert client.run_batch({"a": "a.csv"}, models, "scores").failures == {}
    assert np.load("scores/a__new.npy").item() == 111


@pytest.mark.parametrize("old_counts", [(2, 1), (1, 2), (2, 3)], ids=str)
def test_rerun_with_another_part_count_deletes_what_the_old_parts_left(client, old_counts):
    (old_count, new_count), models = old_counts, {f"m{index}": MODEL * index for index in range(3)}
    for index in range(old_count):
        interrupt_batch(client, {"a": COHORT}, models, part=(index, old_count), as_float=True, format="csv")
    for spool in Path("scores").glob(".privmm-*/spool"):
        (spool / "killed.values").touch()
    for index in range(new_count):
        client.run_batch(
            {"a": COHORT}, models, "scores", part=(index, new_count), as_float=True, format="csv"
        )
    assert (
        client.list_jobs() == client.list_matrices() == list(Path("scores").glob(".privmm-*/spool/*")) == []
    )


def test_part_leaves_the_jobs_of_a_part_of_another_count_that_it_does_not_overlap(client):
    models = {"m": MODEL, "n": -MODEL}
    interrupt_batch(client, {"a": COHORT}, models, part="1/2", **OPTIONS)
    client.run_batch({"a": COHORT}, models, "scores", part="0/4", **OPTIONS)
    assert len(client.list_jobs()) == 1


def test_output_is_recomputed_once_the_metadata_file_of_its_input_arrives(client):
    client.run_batch(
        {"a": COHORT[:3]},
        {"m": MODEL},
        "first",
        format="csv",
        features_fractional_bits=20,
        weights_fractional_bits=20,
    )
    metadata_path = Path("first/a__m.csv-metadata.json")
    metadata = metadata_path.read_bytes()
    metadata_path.unlink()
    inputs = {"scaled": "first/a__m.csv"}, {"m": [[1], [1]]}
    assert client.run_batch(*inputs, "scores").failures == {}
    metadata_path.write_bytes(metadata)
    summary = client.run_batch(*inputs, "scores")
    assert "fixed-point" in summary.failures["scaled__m.npy"]
    assert summary.stale_paths == ["scores/scaled__m.npy"]


@pytest.mark.parametrize("model_count", [MIN_MODEL_COUNT - 1, MIN_MODEL_COUNT], ids=["alone", "packed"])
def test_default_column_names_give_no_header(client, model_count):
    models = {f"m{index}": pd.Series([index, 1], NAMES) for index in range(model_count)}
    client.run_batch({"a": pd.DataFrame([[2, 3]], columns=NAMES)}, models, "scores", format="csv")
    assert Path("scores/a__m2.csv").read_text() == "7\n"
