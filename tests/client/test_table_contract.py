"""An ambiguous table is scored correctly, or refused with the option that then gives the right scores."""

import hashlib

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from tests.api.harness import Harness

CODE_WEIGHTS = pd.Series({3: 100, 7: 1}, name="risk").rename_axis("feature")
ARRAY_WEIGHTS = np.array([[1], [100]])


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with Harness(tmp_path_factory.mktemp("cluster"), 1) as harness:
        harness.finishes_jobs = True
        yield harness.connect()


@pytest.fixture(params=["multiply", "submit"])
def compute_scores(request, client, tmp_path):
    def create_source(source, name):
        if not isinstance(source, str):
            return source
        (tmp_path / name).write_text(source)
        return tmp_path / name

    def compute(features, weights, weights_options=None, **options):
        a, b = create_source(features, "a.csv"), create_source(weights, "b.csv")
        if request.param == "multiply":
            scores = client.multiply(a, b, features_options=options, weights_options=weights_options)
        else:
            scores = client.submit(
                client.upload(a, **options), client.upload(b, **weights_options or {})
            ).result()
        return scores.ravel().tolist()

    return compute


@pytest.mark.parametrize("weights", [ARRAY_WEIGHTS, CODE_WEIGHTS], ids=["array", "codes"])
@pytest.mark.parametrize(
    ("features", "options"),
    [("7,3\n2,5\n", {}), ("7,3\n2,5\n", {"id_column": False}), ("visit_1,7,3\nvisit_2,2,5\n", {})],
)
def test_numeric_header_needs_header(compute_scores, features, options, weights):
    with pytest.raises(InvalidInputError, match="header=True"):
        compute_scores(features, weights, **options)
    assert compute_scores(features, weights, header=True, **options) == [502]


def test_numeric_header_under_a_partition_key_needs_header(compute_scores, tmp_path):
    (directory := tmp_path / "cohort/patient_id=p1").mkdir(parents=True)
    (directory / "part-0.csv").write_text("7,3\n2,5\n")
    with pytest.raises(InvalidInputError, match="header=True"):
        compute_scores(directory.parent, CODE_WEIGHTS, id_column="patient_id")
    assert compute_scores(directory.parent, CODE_WEIGHTS, header=True) == [502]


@pytest.mark.parametrize(
    ("features", "weights"),
    [("who,7,3\nann,2,5\n", CODE_WEIGHTS), ("# age,bmi\n2,5\n", pd.Series({"bmi": 100, "age": 1}))],
    ids=["numbers", "comment"],
)
def test_only_a_complete_match_proves_an_ambiguous_header(compute_scores, features, weights):
    assert compute_scores(features, weights) == [502]
    with pytest.raises(InvalidInputError, match="header=True"):
        compute_scores(features, ARRAY_WEIGHTS)
    assert compute_scores(features, ARRAY_WEIGHTS, header=True, skip_rows=0) == [502]


def test_row_numbers_of_weights_prove_no_header(compute_scores):
    features, weights = "ann,0,1\nbob,2,1\n", ",risk\n0,1\n1,100\n"
    with pytest.raises(InvalidInputError, match="header=False"):
        compute_scores(features, weights)
    assert compute_scores(features, weights, header=False) == [100, 102]


@pytest.mark.parametrize(
    "weights", ["dx,risk\n7,1\n3,100\n", "risk,dx\n1,7\n100,3\n", ",dx,risk\n0,7,1\n1,3,100\n"]
)
def test_numeric_weight_ids_are_not_a_model(compute_scores, weights):
    with pytest.raises(InvalidInputError, match="id_column"):
        compute_scores([[2, 5]], weights)
    assert compute_scores([[2, 5]], weights, {"id_column": "dx"}) == [502]
    assert sorted(compute_scores([[2, 5]], weights, {"id_column": False})) == [29, 502]


@pytest.mark.parametrize("weights", [ARRAY_WEIGHTS, pd.Series({"b": 100, "a": 1})], ids=["array", "named"])
def test_numeric_ids_of_another_name_need_id_column(compute_scores, weights):
    with pytest.raises(InvalidInputError, match="id_column"):
        compute_scores("MRN,a,b\n907,2,5\n", weights)
    assert compute_scores("MRN,a,b\n907,2,5\n", weights, id_column="MRN") == [502]


@pytest.mark.parametrize(
    ("features", "expected"),
    [("id\ta\tb\n8\t907\t2\t\n2\t311\t4\t\n", [902, 904]), ("id a b\n8 907  3\n2 311  4\n", [309, 409])],
    ids=["last_column", "spaces"],
)
def test_r_table_with_an_empty_column_needs_row_names(compute_scores, features, expected):
    with pytest.raises(InvalidInputError, match="row_names=True"):
        compute_scores(features, ARRAY_WEIGHTS)
    assert compute_scores(features, ARRAY_WEIGHTS, row_names=True, fill_missing=9) == expected


@pytest.mark.parametrize(
    ("content", "has_header"),
    [("7\n5\n7\n6\n", True), ("age\n5\n\n", True), ("\n6\n", False), ("cost\n2020\n5\n6\n", True)],
    ids=["repeated_header", "blank_last_row", "blank_first_row", "second_header_row"],
)
def test_row_count_detects_added_and_lost_rows(compute_scores, content, has_header):
    with pytest.raises(InvalidInputError, match="row_count"):
        compute_scores(content, [[1]], header=has_header, row_count=2)
    assert compute_scores("7\n" * has_header + "5\n6\n", [[1]], header=has_header, row_count=2) == [5, 6]


def test_sha256_detects_a_truncated_last_cell(compute_scores):
    content = "id,age,sbp\np1,54,120\n"
    sha256 = hashlib.sha256(content.encode()).hexdigest()
    with pytest.raises(InvalidInputError, match="sha256"):
        compute_scores(content[:-2], ARRAY_WEIGHTS, sha256=sha256)
    assert compute_scores(content, ARRAY_WEIGHTS, sha256=sha256) == [12054]


@pytest.mark.parametrize(
    "features",
    [
        "patient,age,bmi\ncode,7,3\np1,2,5\n",
        "name,age,bmi\ncode,7,3\npatient,,\np1,2,5\n",
        "age,bmi\n2020,2021\n2,5\n",
    ],
    ids=["codes", "named_index", "years"],
)
def test_second_header_row_of_numbers_is_not_a_patient(compute_scores, features):
    with pytest.raises(InvalidInputError, match=r"line 2 .*second header.*skip_rows=1"):
        compute_scores(features, ARRAY_WEIGHTS, fill_missing=0)
    scores = compute_scores(features, ARRAY_WEIGHTS, fill_missing=0, header=True)
    assert (len(scores), scores[-1]) == (features.count("\n") - 1, 502)
    assert compute_scores(features, ARRAY_WEIGHTS, fill_missing=0, header=True, skip_rows=1) == scores[1:]


def test_first_weight_may_be_the_only_one_without_digits(compute_scores):
    assert compute_scores("rs7,age\n5,2\n", "term,risk\nage,1\nrs7,100\n") == [502]


@pytest.mark.parametrize("prefix", ["x", "V", ""])
def test_headerless_text_refuses_weights_with_permuted_positions(compute_scores, prefix):
    features, weights = "2,5\n", pd.Series({f"{prefix}1": 100, f"{prefix}0": 1})
    with pytest.raises(InvalidInputError, match=r"Sort the weights.*column_names.*match_by_position"):
        compute_scores(features, weights, header=False)
    assert compute_scores(features, weights.sort_index(), header=False) == [502]
    assert compute_scores(features, weights, header=False, column_names=[f"{prefix}0", f"{prefix}1"]) == [502]
