"""Label options that list an input's own labels in another order."""

import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.client.batch.packs import MIN_MODEL_COUNT
from tests.client import test_matching

client = test_matching.client
COHORT = pd.DataFrame({"age": [54, 61, 70, 48], "visits": [2, 0, 1, 3]})
WEIGHTS = pd.DataFrame({"risk": [100, 1]}, ["visits", "age"])
SCORES = [254, 61, 170, 348]


@pytest.mark.parametrize("scaling", [{}, {"as_float": True, "precision_bits": 24}], ids=["exact", "scaled"])
@pytest.mark.parametrize(
    ("features", "weights", "options"),
    [
        (COHORT, WEIGHTS.values, {"features_options": {"column_names": ["visits", "age"]}}),
        (COHORT.values, WEIGHTS, {"weights_options": {"row_ids": ["age", "visits"]}}),
    ],
    ids=["column_names", "row_ids"],
)
def test_reordered_labels_are_not_matched_by_position(client, features, weights, options, scaling):
    with pytest.raises(InvalidInputError, match="never reorders"):
        client.multiply(features, weights, match_by_position=True, **options, **scaling)
    assert client.multiply(COHORT, WEIGHTS, **options, **scaling).ravel() == pytest.approx(SCORES, rel=1e-4)


@pytest.mark.parametrize("model_count", [1, MIN_MODEL_COUNT], ids=["single", "packed"])
@pytest.mark.parametrize("has_names", [False, True])
def test_batch_checks_reordered_labels(client, tmp_path, model_count, has_names):
    weights = {f"w{i}": (WEIGHTS if has_names else WEIGHTS.values) + i for i in range(model_count)}
    options = {"column_names": ["visits", "age"]}
    summary = client.run_batch({"table": COHORT}, weights, tmp_path, features_options=options)
    assert summary.computed_count == model_count - len(summary.failures) == (model_count if has_names else 0)


def test_reordered_labels_allow_a_model_with_only_an_intercept(client):
    options = {"features_options": {"column_names": ["visits", "age"]}, "missing_weights": "zero"}
    scores = client.multiply(COHORT, pd.Series({"const": 7}), intercept="const", **options)
    assert scores.ravel().tolist() == [7] * 4


def test_upload_refuses_reordered_labels(client):
    with pytest.raises(InvalidInputError, match=r"column_names.*Remove it"):
        client.upload(COHORT, column_names=WEIGHTS.index)
    job = client.submit(client.upload(COHORT), client.upload(WEIGHTS.values, row_ids=WEIGHTS.index))
    assert job.result().ravel().tolist() == SCORES


def test_reordered_labels_of_a_stored_matrix_are_refused(client):
    features = client.upload(COHORT)
    with pytest.raises(InvalidInputError, match="column_names"):
        client.multiply(features, WEIGHTS.values, features_options={"column_names": WEIGHTS.index})
    options = {
        "features_options": {"column_names": COHORT.columns},
        "weights_options": {"row_ids": WEIGHTS.index},
    }
    assert client.multiply(features, WEIGHTS.values, **options).ravel().tolist() == SCORES


def test_row_ids_that_move_the_intercept_are_refused(client):
    weights, options = pd.Series({"const": 0, "age": 1, "visits": 100}), {"row_ids": [*COHORT, "const"]}
    with pytest.raises(InvalidInputError, match=r"row_ids.*Remove it"):
        client.multiply(COHORT.values, weights, intercept="const", weights_options=options)
    assert client.multiply(COHORT.values, weights, intercept="const").ravel().tolist() == SCORES


def test_multiply_needs_no_row_ids_of_patients(client):
    frame = COHORT.assign(patient=[17, 5, 9, 12])
    frame = pd.concat({"north": frame[:2], "south": frame[2:]})
    assert client.multiply(frame, WEIGHTS, missing_weights="zero").ravel().tolist() == SCORES
