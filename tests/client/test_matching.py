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
ARRAY = np.array([[54, 2]])
NUMBERED = "id,1,2,3\np1,1,10,100\n"
FROM_ZERO = "id,0,1,2\np1,1,10,100\n"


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
            a = client.upload(a, **options.pop("features_options", {}))
            b = client.upload(b, **options.pop("weights_options", {}))
            return client.submit(a, b, **options).result().ravel().tolist()
        scaling = {"as_float": True, "precision_bits": 24} if request.param == "scaled" else {}
        return pytest.approx(client.multiply(a, b, **scaling, **options).ravel().tolist(), rel=1e-4)

    return compute_scores


def get_first_line(value):
    return value.split("\n")[0] if isinstance(value, str) else ""


@pytest.mark.parametrize(
    ("features", "weights", "expected"),
    [
        (NAMED, "feature,risk\nAlter,5\nBesuche,25\n", [320]),
        (NAMED, "model,age,visits\nrisk,1,2\ncost,3,4\n", [60, 116]),
        (NUMBERED, "feature,risk\nX3,2\nX1,3\nX2,1\n", [132]),
        (pd.DataFrame([[54, 2]]), pd.Series({"age": 5, "visits": 25}), [320]),
    ],
    ids=get_first_line,
)
def test_disjoint_labels_need_match_by_position(score, features, weights, expected):
    with pytest.raises(InvalidInputError, match="match_by_position"):
        score(features, weights)
    assert score(features, weights, match_by_position=True) == expected


@pytest.mark.parametrize(
    ("features", "weights", "id_column", "expected"),
    [
        (NAMED, "risk\n5\n25\n", False, [320]),
        (NAMED, ",risk\n0,5\n1,25\n", False, [320]),
        (NAMED, '"","x"\n"1",5\n"2",25\n', False, [320]),
        (NAMED, pd.Series([5, 25]), False, [320]),
        (NAMED, pl.DataFrame({"risk": [5, 25]}), False, [320]),
        (NAMED, "age,visits\n1,2\n3,4\n", False, [60, 116]),
        (FROM_ZERO, '"","x"\n"1",2\n"2",3\n"3",1\n', False, [132]),
        (NUMBERED, "risk,k\n2,3\n3,1\n1,2\n", "k", [213]),
        (NUMBERED, "k,risk\n3,2\n1,3\n2,1\n", "k", [213]),
        ("id,2,0,1\np1,1,10,100\n", pd.Series([2, 3, 1]), False, [132]),
        (ARRAY, "risk,cost\n5,1\n25,0\n", False, [320, 54]),
        (ARRAY, "dx,risk\n7,10\n3,1\n", "dx", [542]),
        (ARRAY, "risk,dx\n10,401\n1,250\n", "dx", [542]),
        (ARRAY, ",concept,risk\n0,7,10\n1,3,1\n", "concept", [542]),
        (pd.DataFrame(ARRAY), pl.DataFrame({"dx": [7, 3], "risk": [10, 1]}), False, [384, 542]),
        # The row numbers and a column both give a complete match.
        (NUMBERED, ",concept,risk\n1,2,5\n2,3,7\n3,1,5\n", "concept", [755]),
        (NUMBERED, ",risk,concept\n2,7,3\n1,5,2\n3,5,1\n", "concept", [755]),
        (pd.DataFrame(ARRAY), pd.DataFrame({"risk": [25, 5], "k": [1, 0]}), "k", [320]),
    ],
    ids=get_first_line,
)
def test_weights_without_proven_ids_need_id_column(score, features, weights, id_column, expected):
    with pytest.raises(InvalidInputError, match="id_column"):
        score(features, weights, match_by_position=True)
    assert score(features, weights, weights_options={"id_column": id_column}) == expected


@pytest.mark.parametrize(
    ("features", "weights", "expected"),
    [
        (NAMED, "feature,risk\nvisits,25\nage,5\n", [320]),
        (NAMED, np.array([[5], [25]]), [320]),
        (NAMED, [[5], [25]], [320]),
        (ARRAY, "feature,risk\nage,5\nvisits,25\n", [320]),
        (ARRAY, "risk\n5\n25\n", [320]),
        (pd.DataFrame(ARRAY), pd.DataFrame({"risk": [5, 25], "cost": [2, 0]}), [320, 108]),
        (FROM_ZERO, pd.DataFrame([[2, 0], [3, 0], [1, 1]]), [132, 100]),
        (FROM_ZERO, pd.Series([2, 3, 1], name="risk"), [132]),
        (NUMBERED, ",risk,cost\n2,4,7\n1,2,5\n3,1,5\n", [142, 575]),
        ("# age,visits\n54,2\n", "feature,risk\nvisits,25\nage,5\n", [320]),
        ("site,48,50\nnorth,54,2\n", pd.Series({50: 25, 48: 5}), [320]),
    ],
    ids=get_first_line,
)
def test_unambiguous_pair_needs_no_option(score, features, weights, expected):
    assert score(features, weights) == expected


@pytest.mark.parametrize(
    "weights",
    [
        "k,risk\n5,2\n7,3\n3,1\n",
        ",k,risk\n0,5,2\n1,7,3\n2,3,1\n",
        pd.DataFrame({"k": [5, 7, 3], "risk": [2, 3, 1]}),
    ],
    ids=get_first_line,
)
def test_first_column_holds_the_ids_only_in_a_complete_match(client, create_source, tmp_path, weights):
    features, weights = (
        create_source("id,7,3,5\np1,1,10,100\n", "features"),
        create_source(weights, "weights"),
    )
    assert client.multiply(features, weights).tolist() == [[213]]
    cohorts = {"named": features, "bare": np.array([[1, 10, 100]])}
    failures = client.run_batch(cohorts, {"model": weights}, tmp_path / "scores").failures
    assert failures.keys() == {"bare__model.npy"} and "id_column" in failures["bare__model.npy"]
    assert np.load(tmp_path / "scores/named__model.npy").tolist() == [[213]]
    with pytest.raises(InvalidInputError, match="id_column"):
        client.submit(client.upload(features), client.upload(weights))


@pytest.mark.parametrize(
    "options", [{"features_options": {"column_names": False}}, {"weights_options": {"row_ids": False}}]
)
def test_false_does_not_drop_the_labels_of_a_table(score, options):
    weights = "feature,risk\nvisits,5\nage,25\n"
    with pytest.raises(InvalidInputError, match=r"=False is for containers.*Remove it.*id_column=False"):
        score(NAMED, weights, **options)
    assert score(NAMED, weights, weights_options={"id_column": False, "ignore_columns": "feature"}) == [320]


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


def test_transposed_weights_are_named_as_the_cause(score, tmp_path):
    with pytest.raises(InvalidInputError, match="Transpose"):
        score(NAMED, "model,visits,age\nrisk,25,5\ncost,1,0\n")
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
    for model in (weights, weights.sort_index()):
        assert client.multiply(frame, model, features_options=options).tolist() == expected
        assert client.submit(features, client.upload(model)).result().tolist() == expected


def test_numeric_ids_of_a_partial_model_need_id_column(client):
    """Filtered coefficients keep their positions as an index, and those need not be the features' names."""
    features, weights = pd.DataFrame([["p1", 1, 10, 100]]), pd.Series({1: 5}).rename_axis("feature")
    with pytest.raises(InvalidInputError, match="id_column"):
        client.multiply(features, weights, missing_weights="zero")
    assert (
        client.multiply(features, weights, missing_weights="zero", weights_options={"id_column": "feature"})
        == 5
    )


@pytest.mark.parametrize(
    "content",
    ["id2,48,50\nid7,61,70\n", "48,50\n61,70\n", "mrn_sha256,48,50\np1,61,70\n"],
    ids=get_first_line,
)
def test_numeric_header_in_the_form_of_a_row_needs_header(score, content):
    weights = pd.Series({50: 1, 48: 0})
    with pytest.raises(InvalidInputError, match="header=True"):
        score(content, weights, match_by_position=True)
    assert score(content, weights, features_options={"header": True}) == [70]


def test_partition_key_names_the_ids_of_headerless_parts(client, tmp_path):
    for index in range(2):
        (directory := tmp_path / f"cohort/patient_id=p{index}").mkdir(parents=True)
        (directory / "part-0.csv").write_text("1,10\n")
    with pytest.raises(InvalidInputError, match="header=False"):
        client.upload(tmp_path / "cohort")
    job = client.submit(client.upload(tmp_path / "cohort", header=False), client.upload([[3], [5]]))
    job.save(tmp_path / "scores.csv")
    assert (tmp_path / "scores.csv").read_text().replace('"', "") == "patient_id,0\np0,53\np1,53\n"


def test_labels_of_other_versions_are_decoded():
    data = msgspec.msgpack.encode({"format_version": 1, "row_id_name": "", "unknown_field": True})
    labels = msgspec.msgpack.decode(data, type=Labels)
    assert labels == Labels(row_id_name="")


@pytest.fixture
def partitioned_cohort(tmp_path):
    (tmp_path / "a=1/b=2").mkdir(parents=True)
    (tmp_path / "a=1/b=2/part-0.csv").write_text("id,age\np1,54\n")
    return tmp_path


def test_set_of_partition_columns_is_refused(client, partitioned_cohort):
    weights = np.array([[1], [100], [1000]])
    with pytest.raises(InvalidInputError, match="partition_columns"):
        client.multiply(partitioned_cohort, weights, features_options={"partition_columns": {"a", "b"}})
    assert (
        client.multiply(partitioned_cohort, weights, features_options={"partition_columns": ["a", "b"]})
        == 2154
    )


def test_cohorts_with_unproven_headers_share_their_models(client, create_source):
    sources = {name: create_source(f"# age,visits\n5{index}.5,2\n", name) for index, name in enumerate("ab")}
    weights = {"w": pd.Series({"age": 0.3, "visits": 5})}
    plan = create_plan(sources, weights, None, {"as_float": True, "consumer": print})
    preparer = Preparer(client._connection, plan.scoring, plan.features, plan.weights)
    assert preparer.is_active and len(set(map(preparer.get_variant, plan.features))) == 1


@pytest.mark.parametrize("model_count", [1, MIN_MODEL_COUNT], ids=["single", "packed"])
@pytest.mark.parametrize(
    "options",
    [{}, {"as_float": True, "precision_bits": 24}, {"intercept": "const", "missing_weights": "zero"}],
    ids=["exact", "scaled", "intercept"],
)
def test_batch_needs_a_complete_match_for_each_pair(client, create_source, tmp_path, options, model_count):
    features = {
        "comment": create_source("# age,visits\n54,2\n", "comment"),
        "plain": create_source(NAMED, "plain"),
    }
    weights = {f"named{index}": pd.Series({"visits": 25, "age": 5}) for index in range(model_count)}
    other = pd.Series({"age": 5}) if "missing_weights" in options else np.array([[5], [0]])
    weights |= {f"other{index}": other for index in range(model_count)}
    failures = client.run_batch(features, weights, tmp_path / "scores", **options).failures
    assert failures.keys() == {f"comment__other{index}.npy" for index in range(model_count)}
    assert all("header=True" in cause for cause in failures.values())
    for name, expected in {"comment__named0": 320, "plain__named0": 320, "plain__other0": 270}.items():
        assert np.load(tmp_path / f"scores/{name}.npy").item() == pytest.approx(expected)


def test_stored_unproven_header_needs_a_complete_match_with_scaled_weights(client, create_source):
    features = client.upload(create_source("# age,visits\n54,2\n", "features"), value_bits=8)
    weights = pd.DataFrame({"risk": [0.5, 0.3]}, ["visits", "age"])
    assert client.multiply(features, weights, as_float=True).item() == pytest.approx(17.2)
    with pytest.raises(InvalidInputError, match="header=True"):
        client.multiply(features, weights.values, as_float=True)
