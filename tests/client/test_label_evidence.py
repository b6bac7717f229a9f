"""What a pair of inputs shows about labels that one of them alone leaves open."""

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from tests.client import test_matching

client, create_source, score = test_matching.client, test_matching.create_source, test_matching.score
NAMED = test_matching.NAMED


def test_id_column_resolves_short_numeric_ids(client, create_source):
    sources = np.array([[54, 2]]), create_source("concept,risk\n7,10\n3,1\n", "b")
    assert client.multiply(*sources, weights_options={"id_column": "concept"}).tolist() == [[542]]
    assert client.multiply(*sources, weights_options={"id_column": False}).tolist() == [[384, 542]]


def test_mapping_in_the_reader_options_is_refused(client):
    with pytest.raises(InvalidInputError, match="mapping"):
        client.multiply([[1, 2]], [[1], [1]], features_options={"column_names": {"b": 1, "a": 0}})


def test_weight_row_may_be_named_like_a_missing_value(client, create_source):
    sources = create_source("id,NA,K\np1,140,4\n", "a"), create_source(",risk\nK,1\nNA,10\n", "b")
    assert client.multiply(*sources).tolist() == [[1404]]


def test_first_weight_named_like_an_id_is_not_a_header(client, create_source):
    sources = create_source("id,age,term\np1,30,1\n", "a"), create_source("term,5\nage,2\n", "b")
    with pytest.raises(InvalidInputError, match="header=False"):
        client.multiply(*sources, missing_weights="zero")
    assert client.multiply(*sources, weights_options={"header": False}).tolist() == [[65]]


@pytest.mark.parametrize(
    ("weights", "expected"), [("age,5\nvisits,25", 320), ("visits,25", 50)], ids=["some_names", "no_name"]
)
def test_weight_of_a_partition_key_names_the_option(client, create_source, tmp_path, weights, expected):
    pd.read_csv(create_source(NAMED, "a")).to_parquet(tmp_path / "cohort", partition_cols=["visits"])
    sources = tmp_path / "cohort", create_source(f"feature,risk\n{weights}\n", "b")
    with pytest.raises(InvalidInputError, match="partition_columns"):
        client.multiply(*sources, missing_weights="zero")
    options = {"missing_weights": "zero", "features_options": {"partition_columns": ["visits"]}}
    assert client.multiply(*sources, **options).tolist() == [[expected]]


@pytest.mark.parametrize("is_frame", [False, True])
def test_text_column_that_no_model_lists_is_left_out(client, create_source, is_frame):
    path = create_source("patient_id,age,ward,visits\np1,54,north,2\np2,61,,0\n", "a")
    features, weights = pd.read_csv(path) if is_frame else path, pd.Series({"visits": 25, "age": 5})
    assert client.multiply(features, weights).tolist() == [[320], [305]]
    with pytest.raises(InvalidInputError, match="no weight row: 'visits'"):
        client.multiply(features, weights[["age"]])
    for other_weights in (pd.Series({"visits": 25, "age": 5, "ward": 1}), np.ones((3, 1), int)):
        with pytest.raises(InvalidInputError, match="'ward'"):
            client.multiply(features, other_weights)


def test_names_may_be_numpy_strings(client, tmp_path):
    name, job_id, cohort, model, intercept = np.array(["matrix", "job", "a", "b", "const"])
    matrix = client.upload([[3]], name=name)
    assert client.submit(matrix, client.get_matrix("matrix"), job_id=job_id).result().tolist() == [[9]]
    inputs = {cohort: pd.DataFrame({"age": [54]})}, {model: pd.Series({"age": 2, "const": 1})}
    client.run_batch(*inputs, tmp_path / "out", intercept=intercept, name=name)
    assert np.load(tmp_path / "out/a__b.npy").tolist() == [[109]]
