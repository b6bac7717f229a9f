"""A bad value never spoils another cohort's scores, and spoils no other row's unnoticed."""

import math

import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest

from privmm import InvalidInputError
from privmm.metadata.records import JobRecord
from tests.client.exact_scores import assert_within_default_tolerance, compute_exact_scores, score_batch

OPTIONS = {"intercept": "intercept", "missing_weights": "zero"}
WEIGHTS = {
    "acidosis": {"ph": -10, "bmi": 0.1, "intercept": 71.3},
    "cardiac": {"troponin": 900, "bmi": 0.1, "admitted": 1e-7, "diabetes": 0.7, "intercept": -174},
    "obesity": {"bmi": 0.2, "intercept": -5.4},
    "unstandardised": {"ph": 0.3, "bmi": -1.1, "troponin": 0.9, "admitted": 0.6, "diabetes": 1.3},
}
MODELS = {name: pd.DataFrame({name: weights}) for name, weights in WEIGHTS.items()}


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


def create_site(seed, row_count=200):
    generator = np.random.default_rng(seed)
    columns = {
        "ph": generator.normal(7.4, 0.05, row_count),
        "bmi": generator.normal(27, 5, row_count),
        "troponin": generator.lognormal(-7, 1, row_count),
        "admitted": generator.normal(1.7e9, 1e7, row_count),
        "diabetes": 1.0 * (generator.random(row_count) < 0.1),
    }
    return pd.DataFrame(columns, [f"P{index}" for index in range(row_count)])


def replace_cells(site, rows, name, value):
    site.iloc[rows, site.columns.get_loc(name)] = value
    return site


CORRUPTIONS = {
    "placeholder_column": lambda site: site.assign(ph=99999999.0),
    "nanoseconds": lambda site: site.assign(admitted=site.admitted * 1e9),
    "negative_placeholder": lambda site: replace_cells(site, slice(None, None, 3), "troponin", -9999),
    "placeholder_in_half": lambda site: replace_cells(site, slice(100), "bmi", 1e15),
    "placeholder_in_code": lambda site: replace_cells(site.assign(diabetes=0.0), [7], "diabetes", 1e12),
    "placeholder_in_dominant_feature": lambda site: site.assign(admitted=-1.0),
    "tiny_unit": lambda site: site.assign(admitted=site.admitted * 1e-12, bmi=site.bmi * 1e-9),
    "all_scaled": lambda site: site * 1e30,
    "all_zero": lambda site: site * 0,
    "all_mixed": lambda site: site * [1e9, 1e-9, 1e12, 1e-6, 1e8],
    "swapped_columns": lambda site: site.assign(troponin=site.admitted, admitted=site.troponin),
    "single_row": lambda site: site.iloc[:1] * 1e20,
    "largest_value": lambda site: replace_cells(site, [0], "ph", 1e100),
}


@pytest.mark.parametrize("bad_names", [["a_site"], ["a_site", "c_site", "d_site"]], ids=len)
@pytest.mark.parametrize("corruption", CORRUPTIONS)
def test_clean_cohort_is_delivered_beside_bad_ones(client, corruption, bad_names):
    cohorts = {name: CORRUPTIONS[corruption](create_site(seed)) for seed, name in enumerate(bad_names)}
    cohorts["b_site"] = create_site(9)
    scores, summary = score_batch(client, cohorts, MODELS, **OPTIONS)
    assert summary.failures == {} and len(scores) == len(cohorts) * len(MODELS)
    for (cohort, model), values in scores.items():
        exact_scores = compute_exact_scores(cohorts[cohort], MODELS[model])
        assert assert_within_default_tolerance(values, exact_scores) <= summary.error_bound


@pytest.mark.parametrize("corruption", ["placeholder_column", "nanoseconds", "negative_placeholder"])
def test_clean_cohort_is_as_precise_as_alone(client, corruption):
    cohorts = {"a_site": CORRUPTIONS[corruption](create_site(0, 5000)), "b_site": create_site(1, 5000)}
    models = {name: MODELS[name] for name in ("acidosis", "cardiac")}
    scores, _ = score_batch(client, cohorts, models, **OPTIONS)
    for name, model in models.items():
        expected = cohorts["b_site"].assign(intercept=1.0)[model.index] @ model
        assert np.abs(scores["b_site", name] - expected.to_numpy()).max() <= 4e-7


@pytest.mark.parametrize(
    ("value", "options"),
    [(999999999, {}), (999999, {"features_fractional_bits": 18, "fractional_bits": 18})],
    ids=["scaled", "fixed"],
)
def test_one_bad_cell_is_harmless_or_named(client, tmp_path, value, options):
    cohort = replace_cells(create_site(0, 500)[["ph", "bmi"]], [123], "ph", value)
    models = {name: MODELS[name] for name in ("acidosis", "obesity")}
    summary = client.run_batch({"a": cohort}, models, tmp_path / "out", as_float=True, **OPTIONS, **options)
    for name, model in models.items():
        if cause := summary.failures.get(f"a__{name}.npy"):
            assert "row 123 ('P123')" in cause and "other row" not in cause
            assert not (tmp_path / f"out/a__{name}.npy").exists()
        else:
            scores = np.load(tmp_path / f"out/a__{name}.npy")
            assert_within_default_tolerance(scores, compute_exact_scores(cohort, model))
    assert summary.succeeded_count


@pytest.mark.parametrize("row_count", [500, 5000])
def test_bad_rows_are_recomputed_or_with_fewer_bits_named(client, monkeypatch, row_count):
    monkeypatch.setattr("privmm.client.job.MAX_BLOCK_BYTES", 4096)
    monkeypatch.setattr("privmm.client.scoring.conversion.READ_SIZE_BYTES", 3000)
    cohort = replace_cells(create_site(0, row_count), [3, 77, 499], "ph", [1e12, 1e14, 1e13])
    model = pd.concat([MODELS["acidosis"], MODELS["obesity"]], axis=1).fillna(0)
    scores, summary = score_batch(client, {"a": cohort}, {"b": model}, **OPTIONS)
    assert_within_default_tolerance(scores["a", "b"], compute_exact_scores(cohort, model))
    scores, summary = score_batch(client, {"a": cohort}, {"b": model}, precision_bits=23, **OPTIONS)
    [cause] = summary.failures.values()
    assert "row 77 ('P77'), column 1 ('obesity')" in cause and "2 other rows: 499 ('P499'), 3 ('P3')" in cause
    assert scores == {}


@pytest.mark.parametrize("rows", [slice(None), slice(1, 3)], ids=["all_rows", "rare"])
@pytest.mark.parametrize("row_count", [50, 5000])
def test_cancellation_of_large_features_is_recomputed(client, rows, row_count):
    cohort = pd.DataFrame(0.0, range(row_count), ["start", "end"])
    cohort.iloc[rows] = np.random.default_rng(0).uniform(0, 1e15, (row_count, 1))[rows] + [0, 0.5]
    weights = pd.Series({"start": -1.0, "end": 1.0})
    assert (client.multiply(cohort, weights, as_float=True)[:, 0] == cohort.end - cohort.start).all()
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        client.multiply(cohort, weights, as_float=True, tolerance=1e-3)


@pytest.mark.parametrize(
    ("features", "score"), [([1.5, 0, 1.5], 0), ([1e20, 1.5, 1e20], 1.5), ([0.1, 0, 0.1], 0)]
)
def test_single_row_may_cancel(client, features, score):
    assert client.multiply([features], [[1.0], [1.0], [-1.0]], as_float=True).item() == score


@pytest.mark.parametrize("code_rows", [[], [1], [1, 2, 4000]], ids=len)
@pytest.mark.parametrize("intercept", [0, -3.1])
def test_lasso_model_on_rare_codes_is_delivered(client, code_rows, intercept):
    """No code is in the rows that give the spread, and most scores equal the intercept."""
    cohort = replace_cells(create_site(0, 5000).assign(diabetes=0.0), code_rows, "diabetes", 1)
    lasso = pd.DataFrame({"lasso": {"diabetes": 0.7, "intercept": intercept}})
    scores, summary = score_batch(client, {"a": cohort}, MODELS | {"lasso": lasso}, **OPTIONS)
    assert summary.failures == {}
    np.testing.assert_allclose(scores["a", "lasso"][:, 0], 0.7 * cohort.diabetes + intercept, rtol=1e-6)


@pytest.mark.parametrize("row_count", [500, 5000], ids=["sampled", "not_sampled"])
@pytest.mark.parametrize(
    ("codes", "weights"),
    [([1, 1], [1, -1.0000000001]), ([1, 1.0000000001], [1, -1]), ([1, 1], [0.7, -0.7])],
    ids=["weights", "codes", "exact"],
)
def test_cancellation_of_rare_codes_is_recomputed(client, codes, weights, row_count):
    """The rounded terms sum to 0, which is right only if the true terms do."""
    cohort = create_site(0, row_count).assign(first=0.0, second=0.0)
    cohort.loc[["P1", "P2"], ["first", "second"]] = codes
    model = pd.DataFrame({"m": [*weights, 0.0]}, ["first", "second", "intercept"])
    scores, _ = score_batch(client, {"a": cohort}, {"m": model}, **OPTIONS)
    assert_within_default_tolerance(scores["a", "m"], compute_exact_scores(cohort, model))
    scores, _ = score_batch(client, {"a": cohort}, {"m": model}, precision_bits=23, **OPTIONS)
    assert_within_default_tolerance(scores["a", "m"], compute_exact_scores(cohort, model))


@pytest.mark.parametrize("model_count", [1, 8], ids=["alone", "packed"])
def test_mixed_signs_on_rare_codes_are_delivered(client, monkeypatch, model_count):
    """The sample has no code and the models have no intercept, so the tolerance of most scores is 0."""
    monkeypatch.setattr("privmm.client.scoring.conversion.READ_SIZE_BYTES", 8000)
    cohort = create_site(0, 5000).assign(first=0.0, second=0.0)
    cohort.loc[["P1", "P2"], "first"] = cohort.loc[["P2", "P4001"], "second"] = 1
    weights = {"dense": {"bmi": 0.2}, "lasso": {"first": 0.7, "second": -0.3, "intercept": 0}}
    model = pd.DataFrame(weights).fillna(0)
    scores, summary = score_batch(
        client, {"a": cohort}, {f"m{index}": model.copy() for index in range(model_count)}, **OPTIONS
    )
    assert summary.failures == {} and len(scores) == model_count
    for values in scores.values():
        np.testing.assert_allclose(values, cohort.assign(intercept=1.0)[model.index] @ model, rtol=1e-5)


@pytest.mark.parametrize(
    "options", [{"precision_bits": 2}, {"features_fractional_bits": 1, "fractional_bits": 1}], ids=str
)
def test_refused_pair_of_a_batch_runs_and_is_withheld(harness, client, tmp_path, options):
    job_ids = set()
    harness.catalog.subscribe(lambda kind, name, _: job_ids.add(name) if kind is JobRecord else None)
    cohorts = {"coarse": create_site(0)[["ph", "bmi"]], "zero": create_site(0)[["ph", "bmi"]] * 0}
    model = MODELS["acidosis"].drop("intercept")
    summary = client.run_batch(cohorts, {"m": model}, tmp_path / "out", as_float=True, **options)
    assert list(summary.failures) == ["coarse__m.npy"] and len(job_ids) == 2
    assert [path.name for path in (tmp_path / "out").glob("*.npy")] == ["zero__m.npy"]
    assert client.list_jobs() == []


@pytest.mark.parametrize("convert", [np.array, list], ids=["array", "list"])
def test_bound_covers_the_conversion_to_float64(client, tmp_path, convert):
    inputs = {"a": convert([[123456789]])}, {"b": convert([[987654321]])}
    summary = client.run_batch(*inputs, tmp_path / "out", as_float=True, format="parquet")
    table = pq.read_table(tmp_path / "out/a__b.parquet")
    error = abs(int(table.columns[-1][0].as_py()) - 123456789 * 987654321)
    assert 0 < error <= summary.error_bound == float(table.schema.metadata[b"privmm.error_bound"]) < 200
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        client.multiply(inputs[0]["a"], inputs[1]["b"], as_float=True, tolerance=1)
    assert client.run_batch(*inputs, tmp_path / "integers").error_bound == 0


@pytest.mark.parametrize("value", [1e9, 1e9 + 0.5, 2.0**62])
def test_large_whole_numbers_are_scaled_at_any_depth(client, value):
    scores = client.multiply(np.full((2, 8200), value), np.full((8200, 1), value), as_float=True)
    assert all(math.isclose(score, 8200 * value**2, rel_tol=1e-6) for score in scores[:, 0])


def test_genotypes_pass_the_default(client):
    generator = np.random.default_rng(0)
    dosages = generator.binomial(2, generator.uniform(0.01, 0.5, 100_000), (100, 100_000)).astype(np.int8)
    weights = 1e-3 * generator.standard_t(3, (100_000, 2))
    np.testing.assert_allclose(client.multiply(dosages, weights, as_float=True), dosages @ weights, atol=1e-6)


def test_withheld_product_is_refused_to_every_reader(harness, client):
    a, b = client.upload([[250000, 1]]), client.upload([[2.5e-5, 1], [0.5, 1]], fractional_bits=14)
    [job] = client.submit_pairs([(a, b)], job_ids=["j"], batch_id="night")
    with pytest.raises(InvalidInputError, match=r"column 0 .* above the tolerance"):
        client.get_job(job.id).result()
    status, body = harness.send_request("GET", "/v1/jobs/j/result.npy")
    assert status == 400 and b"above the tolerance" in body


def test_centred_product_cannot_be_read_without_its_centres(client):
    def read_from_other_handle(product, blocks):
        with pytest.raises(InvalidInputError, match="only its own batch"):
            client.get_job(product.job.id).result(as_float=True)

    batch = {"a": create_site(0)}, {"b": MODELS["acidosis"]}
    assert client.run_batch(*batch, consumer=read_from_other_handle, as_float=True, **OPTIONS).computed_count
