"""Scores that no rounded product can prove: the client recomputes them, or else the product is refused."""

from decimal import Decimal
from fractions import Fraction

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from privmm import InvalidInputError
from tests.client.exact_scores import (
    assert_within_default_tolerance,
    compute_exact_scores,
    convert_to_fractions,
    score_batch,
)


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


def create_codes(row_count=100, pair_rows=slice(30), single_rows=slice(30, 35)):
    """The codes `first` and `second` always occur together."""
    cohort = pd.DataFrame(0.0, range(row_count), ["first", "second", "other"])
    cohort.iloc[pair_rows, :2] = cohort.iloc[single_rows, 2] = 1
    return cohort


def create_model(*weights):
    return pd.DataFrame({"risk": weights}, ["first", "second", "other", "intercept"][: len(weights)]) * 1.0


NEARLY_OPPOSITE = create_model(1, -1.0000000001, 1)
CANCELLATIONS = {
    "tiny_scores_set_the_spread": (create_codes(), NEARLY_OPPOSITE),
    "tiny_scores_are_the_median": (create_codes(100, slice(70), slice(70, 75)), NEARLY_OPPOSITE),
    "outside_the_sample": (create_codes(5000, [1, 2], []), NEARLY_OPPOSITE),
    "in_the_features": (create_codes() * [1, 1 + 2**-52, 1], create_model(1, -1, 1)),
    "exact": (create_codes(single_rows=[]), create_model(0.7, -0.7, 1)),
    "exact_in_every_row": (create_codes(pair_rows=slice(None), single_rows=[]), create_model(0.1, -0.1, 1)),
    "three_terms": (create_codes(single_rows=slice(30)), create_model(0.1, 0.2, -0.3)),
    "with_the_intercept": (create_codes(), create_model(0.1, 0.2, 1, -0.3)),
    "exact_with_the_intercept": (create_codes(), create_model(0.25, 0.5, 0.75, -0.75)),
    "below_a_tiny_intercept": (create_codes(), create_model(1, -1.0000000001, 1, 1e-11)),
    "large_values": (create_codes() * [1e80, 1e80, 1e-3], create_model(1e15, -1e15, 1.5)),
    "small_values": (create_codes() * [1e-150, 1e-150, 1], create_model(1e-150, -1.1e-150, 1.5)),
}


@pytest.mark.parametrize("case", CANCELLATIONS)
def test_cancelling_terms_are_delivered_within_the_tolerance(client, case):
    cohort, model = CANCELLATIONS[case]
    intercept = "intercept" if len(model) == 4 else None
    scores = client.multiply(cohort, model, as_float=True, intercept=intercept)
    assert_within_default_tolerance(scores, compute_exact_scores(cohort, model))


@pytest.mark.parametrize("row_count", [100, 30], ids=["all_rows", "sample"])
@pytest.mark.parametrize(
    "options",
    [{"fractional_bits": 20}, {"features_value_bits": 8}],
    ids=["fixed_point", "declared_bits"],
)
def test_tiny_score_is_refused_where_nothing_recomputes_it(client, monkeypatch, options, row_count):
    """Rounded, the rows score 0 or 1, which gives a spread of 1. The true spread is 1e-10."""
    monkeypatch.setattr("privmm.coordinator.api.rounding.count_sample_rows", lambda *_: row_count)
    for cohort in (create_codes(), create_codes(pair_rows=[1], single_rows=[])):
        with pytest.raises(InvalidInputError, match="above the tolerance"):
            client.multiply(cohort, NEARLY_OPPOSITE, as_float=True, **options)


def test_fixed_point_lasso_model_with_an_intercept_passes_beyond_the_sample(client, monkeypatch):
    """Most rows score the rounded intercept, whose error is the same in all of them."""
    monkeypatch.setattr("privmm.coordinator.api.rounding.count_sample_rows", lambda *_: 30)
    cohort, model = create_codes(), create_model(0.7, -0.3, 0.1, -3.1)
    scores = client.multiply(cohort, model, as_float=True, intercept="intercept", fractional_bits=20)
    assert_within_default_tolerance(scores, compute_exact_scores(cohort, model))


def test_tiny_score_is_recomputed_with_fewer_bits(client):
    scores = client.multiply(create_codes(), NEARLY_OPPOSITE, as_float=True, precision_bits=16)
    assert_within_default_tolerance(scores, compute_exact_scores(create_codes(), NEARLY_OPPOSITE))


def create_rare_codes(has_pair):
    """No sampled row has a code."""
    cohort = create_codes(5000, [1] * has_pair, [2, 4001]).astype(np.int8)
    cohort.iloc[3, :] = 1, 0, 1
    return cohort


@pytest.mark.parametrize("model_count", [1, 3])
def test_fixed_point_rows_outside_the_sample_are_checked_if_there_is_no_spread(
    client, monkeypatch, model_count
):
    monkeypatch.setattr("privmm.coordinator.api.rounding.count_sample_rows", lambda *_: 30)
    monkeypatch.setattr("privmm.coordinator.api.rounded_products._TILE_ENTRY_COUNT", 500)
    model = pd.concat([create_model(0, 0, 0.5), create_model(0.8127, -0.8121, 0.4406)], axis=1)
    model.columns = ["a", "b"]
    models = {f"m{index}": model for index in range(model_count)}
    cohorts = {"single": create_rare_codes(False), "pair": create_rare_codes(True)}
    scores, summary = score_batch(client, cohorts, models, fractional_bits=14)
    assert scores.keys() == {("single", name) for name in models} and len(summary.failures) == model_count
    assert all("row 1, column 1 ('b')" in cause for cause in summary.failures.values())
    for values in scores.values():
        assert_within_default_tolerance(values, compute_exact_scores(cohorts["single"] * 1.0, model))


def test_points_model_in_text_may_score_zero(client, tmp_path):
    """float64 holds none of the weights, so a sum of 0 passes only by its column's spread."""
    (tmp_path / "model.csv").write_text("feature,risk\nfirst,0.1\nsecond,0.2\nother,0.7\nintercept,-0.3\n")
    cohort = create_codes(pair_rows=slice(3), single_rows=slice(30, 45))
    scores = client.multiply(cohort, tmp_path / "model.csv", as_float=True, intercept="intercept")
    np.testing.assert_allclose(scores[:, 0], cohort @ [0.1, 0.2, 0.7] - 0.3, atol=1e-6)


def test_outliers_cost_one_further_read_of_a_large_cohort_for_all_models(client, monkeypatch, tmp_path):
    """The outliers cancel, so their scores do not grow with their bounds."""
    monkeypatch.setattr("privmm.client.scoring.rereading._MAX_CACHED_COHORT_BYTES", 0)
    monkeypatch.setattr("privmm.client.scoring.conversion.READ_SIZE_BYTES", 50_000)
    cohort, read_counts = np.random.default_rng(0).normal(size=(600, 3)), []
    cohort[[7, 450, 599], :2] = 1e9

    def read_cohort():
        read_counts[-1] += 1
        return cohort

    for model_count in (1, 4):
        read_counts.append(0)
        models = {f"m{index}": np.array([[0.7], [-0.7], [0.1 + index]]) for index in range(model_count)}
        summary = client.run_batch({"a": read_cohort}, models, f"{tmp_path}/{model_count}", as_float=True)
        assert summary.failures == {}
        for name, model in models.items():
            scores = np.load(f"{tmp_path}/{model_count}/a__{name}.npy")
            np.testing.assert_allclose(scores, cohort @ model, rtol=1e-3, atol=1e-4)
    assert read_counts[0] == read_counts[1]


def test_packed_models_of_codes_share_one_further_read_of_a_large_cohort(client, monkeypatch):
    """Most scores are equal and the intercept is 0, so each model needs its spread from the inputs."""
    monkeypatch.setattr("privmm.client.scoring.rereading._MAX_CACHED_COHORT_BYTES", 0)
    cohort, read_counts = create_codes(), []

    def read_cohort():
        read_counts[-1] += 1
        return cohort

    for model_count in (8, 16):
        read_counts.append(0)
        models = {f"m{index}": create_model(0.7, -0.3, 0.1 + index) for index in range(model_count)}
        scores, _ = score_batch(client, {"a": read_cohort}, models)
        for name, model in models.items():
            assert_within_default_tolerance(scores["a", name], compute_exact_scores(cohort, model))
    assert read_counts[0] == read_counts[1]


@pytest.mark.parametrize("whole_row_count", [0, 40], ids=["decimals_first", "decimals_after_the_profile"])
def test_bound_covers_the_parsing_of_text(client, monkeypatch, tmp_path, whole_row_count):
    monkeypatch.setattr("privmm.client.scoring.shared_scales._SAMPLE_ENTRY_COUNT", 20)
    fractions = [("0", "0")] * whole_row_count + [(101 + 2 * row, 503 + 6 * row) for row in range(20)]
    rows = [(f"1799400000.{start}", f"1799400000.{end}") for start, end in fractions]
    (tmp_path / "a.csv").write_text("start,end\n" + "".join(f"{start},{end}\n" for start, end in rows))
    model = pd.DataFrame({"duration": {"start": -1.0, "end": 1.0}})
    scores, summary = score_batch(client, {"a": tmp_path / "a.csv"}, {"m": model}, tolerance=1e-3)
    exact_scores = [[Fraction(end) - Fraction(start)] for start, end in rows]
    assert np.abs(convert_to_fractions(scores["a", "m"]) - exact_scores).max() <= summary.error_bound
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        client.multiply(tmp_path / "a.csv", model, as_float=True, tolerance=1e-7)
    floats = pd.DataFrame(rows, columns=model.index).astype(float)
    scores = client.multiply(floats, model, as_float=True, tolerance=1e-7)
    np.testing.assert_allclose(scores[:, 0], floats.end - floats.start, rtol=0, atol=1e-7)


def save_table(frame, path):
    frame = frame.set_axis([f"p{row}" for row in frame.index]).rename_axis("id")
    frame.to_parquet(path) if path.suffix == ".parquet" else frame.to_csv(path)
    return path


SOURCES = {
    "csv": lambda cohort, path: (save_table(cohort, path / "a.csv.gz"), {}),
    "parquet": lambda cohort, path: (save_table(cohort, path / "a.parquet"), {}),
    "float32": lambda cohort, path: (cohort.astype(np.float32), {}),
    "bool": lambda cohort, path: (cohort.astype(bool), {}),
    "decimal": lambda cohort, path: (cohort.map(Decimal), {}),
    "arrow_stream": lambda cohort, path: (pa.table(cohort).to_reader(), {}),
    "other_order": lambda cohort, path: (cohort.iloc[:, ::-1], {}),
    "filled": lambda cohort, path: (cohort.replace(1, np.nan), {"fill_missing": 1}),
    "unused_text": lambda cohort, path: (cohort.assign(note="none"), {"missing_weights": "zero"}),
    "public_features": lambda cohort, path: (cohort, {"features_public": True}),
    "public_weights": lambda cohort, path: (cohort, {"weights_public": True}),
    "more_bits": lambda cohort, path: (cohort, {"precision_bits": 31}),
}


@pytest.mark.parametrize("source", SOURCES)
def test_every_kind_of_source_can_be_read_again(client, tmp_path, source):
    features, options = SOURCES[source](create_codes(), tmp_path)
    scores = client.multiply(features, NEARLY_OPPOSITE, as_float=True, **options)
    assert_within_default_tolerance(scores, compute_exact_scores(create_codes(), NEARLY_OPPOSITE))


@pytest.mark.parametrize("cache_bytes", [0, 1 << 20], ids=["streamed", "cached"])
@pytest.mark.parametrize("model_count", [2, 8], ids=["separate", "packed"])
@pytest.mark.parametrize("output_format", ["npy", "parquet", "csv"])
def test_batch_writes_recomputed_scores(
    client, monkeypatch, tmp_path, output_format, model_count, cache_bytes
):
    monkeypatch.setattr("privmm.client.scoring.conversion.READ_SIZE_BYTES", 500)
    monkeypatch.setattr("privmm.client.scoring.rereading._MAX_CACHED_COHORT_BYTES", cache_bytes)
    cohorts = {"early": create_codes(), "late": create_codes(pair_rows=[40, 99], single_rows=[41])}
    models = {f"m{index}": NEARLY_OPPOSITE * (1 + index) for index in range(model_count)}
    summary = client.run_batch(cohorts, models, tmp_path / "out", as_float=True, format=output_format)
    assert summary.failures == {} and summary.computed_count == 2 * model_count
    read_scores = {"npy": np.load, "parquet": pd.read_parquet, "csv": pd.read_csv}[output_format]
    for path in (tmp_path / "out").glob("*__*"):
        cohort, model = path.stem.split("__")
        exact_scores = compute_exact_scores(cohorts[cohort], models[model])
        assert_within_default_tolerance(np.asarray(read_scores(path))[:, -1:], exact_scores)


@pytest.mark.parametrize("options", [{}, {"precision_bits": 16}, {"tolerance": 1e-4}], ids=str)
def test_clean_cohort_is_delivered_beside_a_wrong_unit_whatever_the_options(client, options):
    clean = pd.DataFrame(np.random.default_rng(0).normal(size=(100, 2)), columns=["x", "y"])
    models = {name: pd.DataFrame({"risk": {name: 0.3}}) for name in clean}
    cohorts = {"clean": clean, "other": clean * [1e12, 1]}
    scores, _ = score_batch(client, cohorts, models, missing_weights="zero", **options)
    for name in clean:
        np.testing.assert_allclose(scores["clean", name][:, 0], 0.3 * clean[name], rtol=1e-3, atol=1e-4)


@pytest.mark.parametrize("unit", [1e-60, 1e-12, 1e12, 1e60])
@pytest.mark.parametrize("bad_count", [1, 3])
def test_cohorts_are_delivered_if_no_model_shows_which_is_clean(client, unit, bad_count):
    clean = pd.DataFrame(np.random.default_rng(0).normal(size=(100, 2)), columns=["x", "y"])
    cohorts = {"clean": clean} | {f"bad{index}": clean * [unit, 1] for index in range(bad_count)}
    models = {name: pd.DataFrame({"risk": {name: 0.3}}) for name in clean}
    scores, summary = score_batch(client, cohorts, models, missing_weights="zero")
    assert len(scores) == 2 * len(cohorts)
    for (cohort, model), values in scores.items():
        exact_scores = compute_exact_scores(cohorts[cohort], models[model])
        assert assert_within_default_tolerance(values, exact_scores) <= summary.error_bound


@pytest.mark.parametrize("convert", [int, Decimal, Fraction])
def test_difference_that_float64_cannot_hold_is_refused(client, convert):
    """Timestamps in nanoseconds. Both columns are read as the same float64."""
    starts = [convert(1_700_000_000_000_000_000 + 10**9 * row) for row in range(20)]
    cohort = pd.DataFrame({"start": starts, "end": [start + 100 for start in starts]})
    with pytest.raises(InvalidInputError, match="above the tolerance") as refusal:
        client.multiply(cohort, pd.Series({"start": -0.5, "end": 0.5}), as_float=True)
    assert "precision_bits" not in str(refusal.value)


@pytest.mark.parametrize("change", ["values", "fewer_rows"])
def test_features_that_change_before_the_recomputation_are_refused(client, change):
    cohort, outcomes = create_codes(), []

    def change_and_read(product, blocks):
        nonlocal cohort
        cohort = cohort * [2, 1, 1] if change == "values" else cohort[:20]
        with pytest.raises(InvalidInputError, match="changed while they were read"):
            outcomes.extend(blocks)

    inputs = {"a": lambda: cohort}, {"b": NEARLY_OPPOSITE}
    assert client.run_batch(*inputs, consumer=change_and_read, as_float=True).computed_count == 1
    assert outcomes == []


BAD_CELLS = {
    "first_row": ([0], "ph", 999999999),
    "last_row": ([1999], "ph", 999999999),
    "outside_the_sample": ([1], "ph", 1e12),
    "negative": ([700], "ph", -1e12),
    "in_a_code": ([700], "smoker", 1e12),
    "in_a_constant": ([700], "site", 1e12),
    "in_an_unused_feature": ([700], "visits", 1e12),
    "in_two_features": ([700], ["ph", "smoker"], 1e12),
    "in_most_rows": (range(300, 2000), "ph", 999999),
    "in_the_profile": (range(100), "ph", 1e12),
    "tiny": ([700], "ph", 5e-324),
}


@pytest.mark.parametrize("options", [{}, {"features_fractional_bits": 9, "fractional_bits": 9}], ids=len)
@pytest.mark.parametrize("case", BAD_CELLS)
def test_bad_cell_spoils_no_score_unnoticed(client, monkeypatch, case, options):
    monkeypatch.setattr("privmm.client.scoring.shared_scales._SAMPLE_ENTRY_COUNT", 500)
    generator, (rows, names, value) = np.random.default_rng(0), BAD_CELLS[case]
    cohort = pd.DataFrame({"ph": generator.normal(7.4, 0.05, 2000), "bmi": generator.normal(27, 5, 2000)})
    cohort = cohort.assign(smoker=1.0 * (generator.random(2000) < 0.1), site=3.0, visits=2.0)
    cohort.loc[list(rows), names] = value
    weights = {"all": {"ph": -0.3, "bmi": 0.5, "smoker": 0.7, "site": 0.3}, "obesity": {"bmi": 0.25}}
    models = {name: pd.DataFrame({name: model}) for name, model in weights.items()}
    scores, summary = score_batch(client, {"a": cohort}, models, missing_weights="zero", **options)
    assert ("a", "obesity") in scores and (options or not summary.failures)
    assert all(" row " in cause and "above the tolerance" in cause for cause in summary.failures.values())
    for (_, model), values in scores.items():
        assert_within_default_tolerance(values, compute_exact_scores(cohort, models[model]))


LARGE_PRODUCTS = {
    "first_inexact": ([[2**53 + 1]], [[1]], {}),
    "negative": ([[-123456789]], [[987654321]], {}),
    "largest": ([[2**63 - 1]], [[1]], {}),
    "least": ([[1 - 2**63]], [[1]], {}),
    "sum_of_small_terms": ([[2**40 + 1] * 9001], [[1]] * 9001, {}),
    "one_of_many_rows": ([[1]] * 2000 + [[2**60 + 1]], [[1]], {}),
    "one_of_many_columns": ([[3]], [[1] * 200 + [2**60 + 1]], {}),
    "fixed_point": ([[2**30 + 1]], [[2**25 + 1]], {"fractional_bits": 4}),
    "both_fixed_point": ([[2**30 + 1]], [[2**25 + 1]], {"fractional_bits": 2, "features_fractional_bits": 2}),
    "declared_bits": ([[2**39 - 1]], [[2**22 + 1]], {"features_value_bits": 40}),
    "scaled": ([[2**53 + 1], [2**53 + 3]], [[3]], {"precision_bits": 24}),
}


@pytest.mark.parametrize("case", LARGE_PRODUCTS)
@pytest.mark.parametrize("convert", [np.array, list], ids=["array", "list"])
def test_bound_covers_every_conversion_to_float64(client, case, convert):
    features, weights, options = LARGE_PRODUCTS[case]
    scores, summary = score_batch(client, {"a": convert(features)}, {"b": convert(weights)}, **options)
    exact_scores = np.array(features, object) @ np.array(weights, object)
    assert 0 < np.abs(convert_to_fractions(scores["a", "b"]) - exact_scores).max() <= summary.error_bound
    assert_within_default_tolerance(scores["a", "b"], exact_scores)


def score_changes(client, directory, after_suffix, before_suffix, weight, other_text):
    """Four fifths of the rows have two cells that differ only in their suffixes."""
    rows = [
        f"{1 + row % 7}{before_suffix},{1 + row % 7 + (row % 5 == 0)}{after_suffix},{other_text}\n"
        for row in range(100)
    ]
    (directory / "a.csv").write_text("before,after,bmi\n" + "".join(rows))
    (directory / "m.csv").write_text(f"feature,change\nbefore,-{weight}\nafter,{weight}\nbmi,0\n")
    return client.multiply(directory / "a.csv", directory / "m.csv", as_float=True)[:, 0]


@pytest.mark.parametrize(
    ("suffix", "weight", "other_text"),
    [("", 1, "27.3"), ("", 0.3, "27.300000000000004"), (".4", 1, "27.3"), (".4", 0.3, "27.3")],
)
def test_text_whose_terms_cancel_to_0_is_scored(client, tmp_path, suffix, weight, other_text):
    scores = score_changes(client, tmp_path, suffix, suffix, weight, other_text)
    np.testing.assert_allclose(scores, [weight * (row % 5 == 0) for row in range(100)], 1e-3)


@pytest.mark.parametrize("suffix", [".0", ".4"])
def test_long_text_is_not_taken_for_the_short_one_with_its_float(client, tmp_path, suffix):
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        score_changes(client, tmp_path, f"{suffix}00000000000000000001", suffix, 1, "27.3")
