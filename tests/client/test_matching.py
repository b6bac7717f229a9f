"""Weights meet features by name. A match by position needs a bare array, or match_by_position."""

import msgspec
import numpy as np
import pandas as pd
import polars as pl
import pytest

from privmm import InvalidInputError
from privmm.chunks.labels import Labels
from privmm.client.batch.packs import MIN_MODEL_COUNT
from privmm.client.batch.plan import create_plan
from privmm.client.scoring.preparation import Preparer
from tests.api.harness import Harness

NAMED = "patient_id,age,visits\np1,54,2\n"
NUMBERED = "patient_id,1,2,3\np1,1,10,100\n"
FROM_ZERO = "patient_id,0,1,2\np1,1,10,100\n"


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with Harness(tmp_path_factory.mktemp("cluster"), 1) as harness:
        harness.finishes_jobs = True
        yield harness.connect()


@pytest.fixture
def create_source(tmp_path):
    def create(source, name):
        if not isinstance(source, str):
            return source
        (tmp_path / f"{name}.csv").write_text(source)
        return tmp_path / f"{name}.csv"

    return create


@pytest.fixture(params=["multiply", "scaled", "submit"])
def score(request, client, create_source):
    """Stored matrices and scaled inputs are aligned by different callers."""

    def compute_scores(features, weights, **options):
        a, b = create_source(features, "features"), create_source(weights, "weights")
        if request.param == "submit":
            return client.submit(client.upload(a), client.upload(b), **options).result().ravel().tolist()
        scaling = {"as_float": True, "precision_bits": 24} if request.param == "scaled" else {}
        return pytest.approx(client.multiply(a, b, **scaling, **options).ravel().tolist(), rel=1e-4)

    return compute_scores


@pytest.mark.parametrize(
    ("features", "weights", "expected"),
    [
        (NAMED, "k,risk\n2,5\n1,25\n", [110, 320]),
        (NAMED, "risk\n5\n25\n", [320]),
        (NAMED, "2,-5\n1,25\n", [110, -220]),
        (NAMED, ",risk\n0,5\n1,25\n", [320]),
        (NAMED, '"","x"\n"1",5\n"2",25\n', [320]),
        (NAMED, "feature,risk\nAlter,5\nBesuche,25\n", [320]),
        (NAMED, pd.Series([5, 25]), [320]),
        (NAMED, pl.DataFrame({"risk": [5, 25]}), [320]),
        (NAMED, "age,visits\n1,2\n3,4\n", [60, 116]),
        (NAMED, "model,age,visits\nrisk,1,2\ncost,3,4\n", [60, 116]),
        (NAMED, ",age,visits\n0,1,2\n1,3,4\n", [60, 116]),
        (NUMBERED, "feature,risk\nX3,2\nX1,3\nX2,1\n", [132]),
        (NUMBERED, "k,risk\n3,2\n1,3\n2,1\n", [213, 132]),
        (FROM_ZERO, "feature,risk\nx2,2\nx0,3\nx1,1\n", [132]),
        (FROM_ZERO, "k,risk\n2,2\n0,3\n1,1\n", [102, 132]),
        ("id,2,0,1\np1,1,10,100\n", pd.Series([2, 3, 1]), [132]),
        ("7,3\n5,4\n", "feature,risk\n3,1\n7,2\n", [13, 13]),
        ("1,2\n5,4\n", "feature,risk\n1,1\n2,2\n", [5, 13]),
    ],
    ids=lambda value: value.split("\n")[0] if isinstance(value, str) else "",
)
def test_table_without_the_feature_names_needs_match_by_position(score, features, weights, expected):
    with pytest.raises(InvalidInputError, match="match_by_position"):
        score(features, weights)
    assert score(features, weights, match_by_position=True) == expected


@pytest.mark.parametrize(
    ("features", "weights", "expected"),
    [
        (NAMED, "feature,risk\nvisits,25\nage,5\n", [320]),
        (NAMED, np.array([[5], [25]]), [320]),
        (NAMED, [[5], [25]], [320]),
        ("54,2\n", "feature,risk\nage,5\nvisits,25\n", [320]),
        ("54,2\n", "5\n25\n", [320]),
        (np.array([[54, 2]]), "risk\n5\n25\n", [320]),
        (pd.DataFrame([[54, 2]]), pd.DataFrame({"risk": [5, 25], "cost": [1, 0]}), [320, 54]),
        (pd.DataFrame([[54, 2]]), pd.Series({"age": 5, "visits": 25}), [320]),
        (FROM_ZERO, pd.DataFrame([[2, 0], [3, 0], [1, 1]]), [132, 100]),
        (FROM_ZERO, pd.Series([2, 3, 1], name="risk"), [132]),
        (FROM_ZERO, '"","x"\n"1",2\n"2",3\n"3",1\n', [132]),
        (NUMBERED, "feature,risk\n3,2\n1,3\n2,1\n", [213]),
    ],
    ids=lambda value: value.split("\n")[0] if isinstance(value, str) else "",
)
def test_unambiguous_pair_needs_no_option(score, features, weights, expected):
    assert score(features, weights) == expected


def test_match_by_position_never_overrides_a_shared_name(score):
    assert score(NAMED, "feature,risk\nvisits,25\nage,5\n", match_by_position=True) == [320]
    with pytest.raises(InvalidInputError, match="no weight row: 'visits'"):
        score(NAMED, "feature,risk\nVisits,25\nage,5\n", match_by_position=True)


@pytest.mark.parametrize(
    ("columns", "index", "message"),
    [
        ("ab", "bb", "Duplicate.*: 'b'"),
        ("ab", "abc", "no feature: 'c'"),
        ("12", "23", "row: '1'"),
    ],
)
def test_duplicate_or_unmatched_names_are_refused_by_name(score, columns, index, message):
    with pytest.raises(InvalidInputError, match=message):
        score(pd.DataFrame([[1, 2]], columns=list(columns)), pd.Series(1, list(index)))


@pytest.mark.parametrize("weights", ["visits,age\n25,5\n1,0\n", "model,visits,age\nrisk,25,5\ncost,1,0\n"])
def test_transposed_weights_are_named_as_the_cause(score, weights, tmp_path):
    with pytest.raises(InvalidInputError, match="Transpose"):
        score(NAMED, weights)
    assert score(NAMED, pd.read_csv(tmp_path / "weights.csv")[["visits", "age"]].T) == [320, 2]


@pytest.mark.parametrize(
    ("weights", "options", "expected"),
    [
        ("age,5\nvisits,25\n(Intercept),1", {"intercept": "(Intercept)"}, 321),
        ("age,5\nconst,1", {"intercept": "const", "missing_weights": "zero"}, 271),
        ("age,5", {"missing_weights": "zero"}, 270),
        ("age,5\nvisits,25\nbmi,1", {}, None),
        ("age,5\nvisit,25", {}, None),
    ],
)
def test_error_advises_only_options_that_give_right_scores(client, create_source, weights, options, expected):
    sources = create_source(NAMED, "features"), create_source(f"feature,risk\n{weights}\n", "weights")
    with pytest.raises(InvalidInputError) as error:
        client.multiply(*sources)
    advice = {name for name in ("intercept", "missing_weights") if f"{name}=" in str(error.value)}
    assert advice == options.keys()
    assert all(f"{name}={value!r}" in str(error.value) for name, value in options.items())
    if options:
        assert client.multiply(*sources, **options).tolist() == [[expected]]


@pytest.mark.parametrize("ignored_columns", [[], [2]], ids=str)
def test_default_names_are_kept_after_a_column_is_left_out(client, ignored_columns):
    frame, options = pd.DataFrame([["p1", 1, 10, 100]]), {"ignore_columns": ignored_columns}
    weights = pd.Series({3: 2, 1: 5, 2: 7}).drop(ignored_columns)
    expected = [[frame[weights.index].dot(weights).item()]]
    features = client.upload(frame, **options)
    for model in (weights, weights.sort_index(), weights.sort_index().reset_index(drop=True)):
        assert client.multiply(frame, model, features_options=options).tolist() == expected
        assert client.submit(features, client.upload(model)).result().tolist() == expected
    sparse_model = pd.Series({1: 5}).rename_axis("feature")
    assert client.multiply(frame, sparse_model, features_options=options, missing_weights="zero") == 5


def test_counter_from_one_does_not_meet_default_names_with_a_gap(client):
    frame, options = pd.DataFrame([["p1", 1, 10, 100, 1000]]), {"ignore_columns": [2]}
    weights = pd.Series({1: 5, 2: 7, 3: 2})
    a, b = client.upload(frame, **options), client.upload(weights)
    for scoring in ({}, {"missing_weights": "zero"}):
        with pytest.raises(InvalidInputError, match="may be row numbers"):
            client.multiply(frame, weights, features_options=options, **scoring)
    assert client.submit(a, b, match_by_position=True).result().tolist() == [[2705]]


def test_filtered_coefficients_that_may_be_positions_are_refused(client):
    weights = pd.Series({1: 5})
    with pytest.raises(InvalidInputError, match="or their positions"):
        client.multiply(pd.DataFrame([["p1", 1, 10, 100]]), weights, missing_weights="zero")
    assert client.multiply(pd.DataFrame([[1, 10, 100]]), weights, missing_weights="zero") == 50


def test_sorted_row_numbers_do_not_replace_a_column_of_codes(score):
    features = "id,1,2,3\np1,1,10,100\n"
    with pytest.raises(InvalidInputError, match="may hold row IDs"):
        score(features, ",concept,risk\n2,3,7\n1,2,5\n3,1,5\n")
    assert score(features, ",risk,cost\n2,3,7\n1,2,5\n3,1,5\n") == [132, 575]


def test_row_numbers_do_not_replace_a_column_of_codes(score):
    features = "id,1,2,3\np1,1,10,100\n"
    with pytest.raises(InvalidInputError, match="may hold row IDs"):
        score(features, ",concept,risk\n1,2,5\n2,3,7\n3,1,5\n")
    assert score(features, ",risk,cost\n1,2,5\n2,3,7\n3,1,5\n") == [132, 575]


@pytest.mark.parametrize(
    ("features", "weights", "message", "expected"),
    [
        ("p1,1,10\np2,2,20\n", "x1,3\nx0,5", "positions in another order", [53, 106]),
        ("mrn_sha256,48,50\np1,61,70\np2,2,20\n", "50,1\n48,0", "may be a header", [48, 61, 2]),
        (
            "md5,48,50\n" + "9fa3c1,61,70\nb07e2d,2,20\n" * 10,
            "50,1\n48,0",
            "may be a header",
            [48] + [61, 2] * 10,
        ),
    ],
    ids=["positions", "header", "header_above_hashes"],
)
def test_id_column_does_not_skip_the_checks_of_headerless_text(score, features, weights, message, expected):
    weights = f"feature,risk\n{weights}\n"
    with pytest.raises(InvalidInputError, match=message):
        score(features, weights)
    assert score(features, weights, match_by_position=True) == expected


@pytest.mark.parametrize("names", [("1", "2"), ("50", "48"), ("x0", "x1")], ids=str)
@pytest.mark.parametrize("ids", [("pat9", "pat10"), ("9fa3c1", "b07e2d"), ("north-1", "east-2")], ids=str)
def test_headerless_text_with_uniform_ids_is_matched_by_position(score, ids, names):
    assert score("{},1,10\n{},2,20\n".format(*ids), "feature,risk\n{},3\n{},5\n".format(*names)) == [53, 106]


@pytest.mark.parametrize(("content", "id_column"), [("p1,1,10\n", None), ("7,1,10\n", 0), ("1,10\n", False)])
def test_headerless_parts_do_not_meet_unsorted_positions(client, tmp_path, content, id_column):
    (tmp_path / "part-0.csv").write_text(content)
    with pytest.raises(InvalidInputError, match="positions in another order"):
        client.multiply(tmp_path, pd.Series({"x1": 3, "x0": 5}), features_options={"id_column": id_column})


def test_coordinator_refuses_unsorted_positions_beside_headerless_text(client, create_source, monkeypatch):
    monkeypatch.setattr("privmm.client.pairing.get_row_order", lambda *arguments: None)
    features = client.upload(create_source("p1,1,10\np2,2,20\n", "features"))
    with pytest.raises(InvalidInputError, match="submit with the Python client"):
        client.submit(features, client.upload(pd.Series({"x1": 3, "x0": 5})))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="A row of data has the same form.")
@pytest.mark.parametrize(
    ("content", "id_column"),
    [("id2,48,50\nid7,61,70\nid8,2,20\n", None), ("48,50\n61,70\n2,20\n", False)],
    ids=["name_like_ids", "no_id_column"],
)
def test_numeric_header_in_the_form_of_a_row_is_refused(client, create_source, content, id_column):
    features, weights = create_source(content, "features"), pd.Series({50: 1, 48: 0})
    with pytest.raises(InvalidInputError, match="may be a header"):
        client.multiply(features, weights, features_options={"id_column": id_column})


@pytest.mark.parametrize("first_id", ["BER-0417", "MRN-0417", "NA12878", "CTRL1"])
def test_first_id_of_another_site_is_no_header(score, first_id):
    row_ids = [first_id, *(f"MUC-{index:04d}" for index in range(30))]
    features = "".join(f"{row_id},1,10\n" for row_id in row_ids)
    assert score(features, ",risk\n1,3\n2,5\n") == [53] * 31


@pytest.mark.parametrize(("prefix", "suffix"), [("patient_", "a"), ("MRN-", "-B"), ("sample_", "_rerun")])
def test_first_id_with_a_suffix_is_no_header(score, prefix, suffix):
    features = "".join(f"{prefix}{index:03d}{suffix * (index == 0)},1,10\n" for index in range(30))
    assert score(features, ",risk\n1,3\n2,5\n") == [53] * 30


@pytest.mark.parametrize(
    ("content", "weights", "message"),
    [
        ("p1,1,10\np2,2,20\n", {"x1": 0.3, "x0": 5}, "positions in another order"),
        ("mrn_sha256,48,50\np1,61,70\np2,2,20\n", {50: 0.3, 48: 5}, "may be a header"),
    ],
    ids=["positions", "header"],
)
def test_stored_headerless_text_is_checked(client, create_source, monkeypatch, content, weights, message):
    features, weights = client.upload(create_source(content, "features"), value_bits=8), pd.Series(weights)
    with pytest.raises(InvalidInputError, match=message):
        client.multiply(features, weights, as_float=True)
    monkeypatch.setattr("privmm.client.pairing.get_row_order", lambda *arguments: None)
    with pytest.raises(InvalidInputError, match="submit with the Python client"):
        client.submit(features, client.upload(weights.astype(int)))


def test_partition_key_names_the_ids_of_headerless_parts(client, tmp_path):
    for index in range(2):
        (directory := tmp_path / f"cohort/patient_id=p{index}").mkdir(parents=True)
        (directory / "part-0.csv").write_text("1,10\n")
    job = client.submit(client.upload(tmp_path / "cohort"), client.upload(np.array([[3], [5]])))
    job.save(tmp_path / "scores.csv")
    assert pd.read_csv(tmp_path / "scores.csv").columns[0] == "patient_id"


def test_labels_of_other_versions_are_decoded():
    data = msgspec.msgpack.encode({"format_version": 1, "row_id_name": "", "unknown_field": True})
    labels = msgspec.msgpack.decode(data, type=Labels)
    assert (labels.row_id_name, labels.is_headerless, labels.may_hide_header) == ("", False, False)


@pytest.fixture
def partitioned_cohort(tmp_path):
    (tmp_path / "a=1/b=2").mkdir(parents=True)
    (tmp_path / "a=1/b=2/part-0.csv").write_text("id,age\np1,54\n")
    return tmp_path


def test_set_of_partition_columns_is_matched_by_name(client, partitioned_cohort):
    weights, options = pd.Series({"b": 1000, "age": 1, "a": 100}), {"partition_columns": {"a", "b"}}
    assert client.multiply(partitioned_cohort, weights, features_options=options).ravel().tolist() == [2154]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The reader does not know the weights.")
def test_set_of_partition_columns_is_not_matched_by_position(client, partitioned_cohort):
    weights, options = np.array([[1], [100], [1000]]), {"partition_columns": {"a", "b"}}
    with pytest.raises(InvalidInputError, match="partition_columns"):
        client.multiply(partitioned_cohort, weights, features_options=options)


def test_headerless_text_shares_its_models_with_arrays(client, create_source):
    sources = {"array": np.array([[1.5, 10], [2, 20]])}
    for name, line in {"ids": "p0,48,50", "distinct": "mrn_v2,48,50", "equal": "mrn_v2,48,48"}.items():
        sources[name] = create_source(f"{line}\np1,61,70\np2,2,20\n", name)
    plan = create_plan(sources, {"w": np.array([[0.3], [5]])}, None, {"as_float": True, "consumer": print})
    preparer = Preparer(client._connection, plan.scoring, plan.features, plan.weights)
    assert preparer.is_active and len(set(map(preparer.get_variant, plan.features))) == 1


@pytest.mark.parametrize("model_count", [1, MIN_MODEL_COUNT], ids=["single", "packed"])
@pytest.mark.parametrize("options", [{}, {"as_float": True, "precision_bits": 24}], ids=["exact", "scaled"])
def test_batch_checks_headerless_text_for_each_pair(client, create_source, tmp_path, options, model_count):
    features = {
        "array": np.array([[1, 10], [2, 20]]),
        "header": create_source("mrn_sha256,48,50\np1,61,70\np2,2,20\n", "header"),
        "text": create_source("p1,1,10\np2,2,20\n", "text"),
    }
    for row_ids, expected_names in ((["x1", "x0"], {"header", "text"}), ([50, 48], {"header"})):
        weights = {f"w{index}": pd.Series([3, 5 + index], row_ids) for index in range(model_count)}
        summary = client.run_batch(features, weights, tmp_path / str(row_ids[0]), **options)
        assert {name.partition("__")[0] for name in summary.failures} == expected_names
        assert summary.computed_count == (3 - len(expected_names)) * model_count
