"""Index levels, row numbers, label options and numeric headers that have two interpretations."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from privmm import InvalidInputError
from privmm.client.batch.packs import MIN_MODEL_COUNT
from tests.client import test_matching
from tests.formats.reading import read_matrix

client = test_matching.client
COHORT = pd.DataFrame({"age": [54, 61, 70, 48], "visits": [2, 0, 1, 3]})
WEIGHTS = pd.DataFrame({"risk": [100, 1]}, ["visits", "age"])
SCORES = [254, 61, 170, 348]


def concatenate_halves(frame, keys=("north", "south")):
    return pd.concat([frame.iloc[:2], frame.iloc[2:]], keys=keys)


@pytest.fixture(params=["pandas", "arrow", "parquet", "wide_parquet"])
def read_row_ids(request, tmp_path):
    def read_frame(frame, **options):
        source = pa.table(frame) if request.param == "arrow" else frame
        if request.param == "wide_parquet":
            frame = frame.join(pd.DataFrame(0, frame.index, [f"x{index}" for index in range(300)]))
        if "parquet" in request.param:
            frame.to_parquet(source := tmp_path / "a.parquet")
        return read_matrix(source, used_columns=set(COHORT), **options)[1].row_ids

    return read_frame


@pytest.mark.parametrize("patients", [["p1", "p2", "p3", "p4"], [17, 5, 9, 12]], ids=["text", "numbers"])
def test_sites_do_not_replace_a_patient_column(read_row_ids, patients):
    frame = concatenate_halves(COHORT.assign(patient=patients))
    with pytest.raises(InvalidInputError, match=r"'patient' under 'north'.*id_column"):
        read_row_ids(frame)
    assert read_row_ids(frame, id_column="patient") == list(map(str, patients))
    assert read_row_ids(frame.rename_axis(["id", None])) == ["north", "north", "south", "south"]


def test_unnamed_level_may_hold_patients(read_row_ids):
    frame = COHORT.assign(patient=["p1", "p1", "p2", None], sample=list("abcd"))
    assert read_row_ids(concatenate_halves(frame, ["p1", "p2"])) == ["p1", "p1", "p2", "p2"]


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Patients above row numbers have the same index."
)
def test_sites_do_not_replace_a_numeric_level():
    with pytest.raises(InvalidInputError):
        read_matrix(concatenate_halves(COHORT.set_axis([170_001, 500_002, 900_003, 120_004])))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The index may be the intended key.")
def test_row_numbers_do_not_replace_an_unused_id_column(tmp_path):
    COHORT.assign(patient=[1, 2, 3, 4]).sort_values("age").to_csv(tmp_path / "a.csv")
    with pytest.raises(InvalidInputError, match="id_column"):
        read_matrix(tmp_path / "a.csv", used_columns=set(COHORT))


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
    with pytest.raises(InvalidInputError, match="does not reorder"):
        client.multiply(features, weights, **options, **scaling)
    scores = client.multiply(features, weights, match_by_position=True, **options, **scaling)
    assert scores == pytest.approx(COHORT.values @ WEIGHTS.values, rel=1e-4)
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Stored labels omit the option's order.")
def test_uploaded_reordered_labels_are_not_matched_by_position(client):
    with pytest.raises(InvalidInputError):
        client.submit(client.upload(COHORT, column_names=["visits", "age"]), client.upload(WEIGHTS.values))


def score_parts(client, directory, content, weights):
    for index in range(2):
        (directory / f"patient_id=p{index}").mkdir()
        (directory / f"patient_id=p{index}/part-0.csv").write_text(content)
    return client.multiply(directory, weights, features_options={"id_column": "patient_id"}).ravel().tolist()


def test_headerless_parts_match_row_numbers(client, tmp_path):
    assert score_parts(client, tmp_path, "1,10\n2,20\n", pd.Series({1: 3, 2: 5})) == [53, 106] * 2


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Headerless parts have the same bytes.")
def test_numeric_header_under_a_partition_key_is_refused(client, tmp_path):
    with pytest.raises(InvalidInputError, match="header"):
        score_parts(client, tmp_path, "48,50\n61,70\n", pd.Series({50: 3, 48: 5}))


def test_repeated_numeric_header_is_refused_in_a_large_file(tmp_path):
    frame = pd.DataFrame(np.random.default_rng(0).integers(1500, 2500, (8000, 8)), columns=range(2016, 2024))
    (tmp_path / "a.csv").write_text(frame.to_csv(index=False) * 2)
    with pytest.raises(InvalidInputError, match="line 8002: the line repeats the header"):
        read_matrix(tmp_path / "a.csv", header=True)


def test_row_of_correlated_columns_may_equal_the_header(tmp_path):
    names, rows = list(range(2016, 2024)), np.zeros((2000, 8), int)
    rows[500, :4], rows[600, 4:], rows[700] = names[:4], names[4:], names
    pd.DataFrame(rows, columns=names).to_csv(tmp_path / "a.csv", index=False)
    assert read_matrix(tmp_path / "a.csv", header=True)[0] == rows.tolist()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="stored_matrix_ignores_reordered_option")
def test_reordered_labels_of_a_stored_matrix_are_refused(client):
    with pytest.raises(InvalidInputError):
        client.multiply(
            client.upload(COHORT), WEIGHTS.values, features_options={"column_names": ["visits", "age"]}
        )


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="moved_intercept_label_refused")
def test_row_ids_may_move_the_intercept(client):
    weights, options = pd.Series({"const": 0, "age": 1, "visits": 100}), {"row_ids": [*COHORT, "const"]}
    scores = client.multiply(COHORT.values, weights, intercept="const", weights_options=options)
    assert scores.ravel().tolist() == SCORES


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="site_check_refuses_correct_inputs")
def test_multiply_needs_no_row_ids_of_patients(client):
    frame = concatenate_halves(COHORT.assign(patient=[17, 5, 9, 12]))
    assert client.multiply(frame, WEIGHTS, missing_weights="zero").ravel().tolist() == SCORES


def test_surrogate_key_may_vary_within_a_patient(read_row_ids):
    frame = concatenate_halves(COHORT.assign(patient_key=[101, 102, 103, 103]), ["p1", "p2"])
    assert read_row_ids(frame) == ["p1", "p1", "p2", "p2"]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="site_check_misses_patient_types")
def test_sites_do_not_replace_a_column_of_another_name():
    with pytest.raises(InvalidInputError):
        read_matrix(concatenate_halves(COHORT.assign(member_no=[17, 5, 9, 12])), used_columns=set(COHORT))


@pytest.mark.parametrize("patients", [[17, 5, 9, None], [b"p1", b"p2", b"p3", b"p4"]], ids=["float", "bytes"])
def test_sites_do_not_replace_patients_of_other_types(read_row_ids, patients):
    with pytest.raises(InvalidInputError, match="'patient' under 'north'"):
        read_row_ids(concatenate_halves(COHORT.assign(patient=patients)))
    frame = concatenate_halves(COHORT.assign(patient=[patients[0], None, None, None]), ["p1", "p2"])
    assert read_row_ids(frame) == ["p1", "p1", "p2", "p2"]


def test_header_that_starts_like_a_row_id_is_refused(client, tmp_path):
    (tmp_path / "a.csv").write_text(
        "S1_patient,48,50\n" + "".join(f"S{index:03d},61,70\n" for index in range(30))
    )
    with pytest.raises(InvalidInputError, match="may be a header"):
        client.multiply(tmp_path / "a.csv", pd.Series({50: 1, 48: 0}))


def test_fractions_are_no_patients(read_row_ids):
    frame = concatenate_halves(COHORT.assign(patient=[0.37, 0.5, 1, 0.25]), ["p1", "p2"])
    assert read_row_ids(frame) == ["p1", "p1", "p2", "p2"]


def test_option_may_differ_from_the_labels_of_another_matrix(tmp_path):
    np.savez(tmp_path / "a.npz", X=COHORT.values, W=WEIGHTS.values, feature_names=list(WEIGHTS.index))
    _, source = read_matrix(tmp_path / "a.npz", dataset="X", column_names=list(COHORT))
    assert source.column_names == list(COHORT)
