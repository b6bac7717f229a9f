"""Decimal inputs with no choice of bits, intercepts, unlisted weights and result_bits."""

from decimal import Decimal
from fractions import Fraction

import msgspec
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from privmm import InvalidInputError
from privmm.client.pairing import read_manifest
from privmm.field.primes import count_primes
from privmm.metadata.records import JobRecord

FEATURES = pd.DataFrame({"age": [54.0, 61.5], "troponin": [0.004, 0.031], "platelets": [250000.0, 180000.0]})
WEIGHTS = pd.Series({"platelets": 2.5e-5, "age": 0.03, "troponin": 41.7}, name="risk")
SCORES = (FEATURES @ WEIGHTS).to_numpy()[:, None]


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


@pytest.fixture
def score(harness, client):
    """Multiply in a batch, and return the scores with their job's record."""

    def score_pair(a, b, **options):
        results = []

        def collect_scores(product, blocks):
            record = harness.get_records(JobRecord)[product.job.id]
            record = msgspec.structs.replace(record, error_bound=product.job.get_status().error_bound)
            results.extend([np.concatenate(list(blocks)), record])

        summary = client.run_batch({"a": a}, {"b": b}, consumer=collect_scores, as_float=True, **options)
        assert summary.failures == {}
        return results

    return score_pair


def test_raw_clinical_units_need_no_bits(client):
    np.testing.assert_allclose(client.multiply(FEATURES, WEIGHTS, as_float=True), SCORES, rtol=1e-6)
    reader = pa.table(FEATURES).to_reader()
    np.testing.assert_allclose(client.multiply(reader, WEIGHTS, as_float=True), SCORES, rtol=1e-6)
    assert client.multiply([[250000, 1]], [[2.5e-5], [0.5]], as_float=True) == pytest.approx(6.75, abs=1e-5)
    with pytest.raises(InvalidInputError, match="as_float"):
        client.multiply(FEATURES, WEIGHTS)
    assert client.list_matrices() == client.list_jobs() == []


def convert_to_fractions(values):
    return np.array([[Fraction(*value.as_integer_ratio()) for value in row] for row in values])


def test_bound_is_never_below_the_true_error(client, score, monkeypatch):
    monkeypatch.setattr("privmm.client.upload.MAX_BLOCK_BYTES", 64)
    generator = np.random.default_rng(0)

    def create_values(shape):
        values = generator.normal(size=shape) * 10.0 ** generator.integers(-9, 9, shape)
        values *= generator.random(shape) < generator.choice([0.4, 1])
        values = generator.choice([np.abs, np.positive, np.rint])(values)
        if generator.random() < 0.3:
            return np.vectorize(lambda value: Decimal(f"{value:.5g}"))(values)
        return values.astype(generator.choice(["float32", "float64"]))

    for index in range(80):
        monkeypatch.setattr("privmm.protocol.api.MAX_SAMPLE_ENTRY_COUNT", 1 if index % 2 else 99)
        row_count, inner_count, column_count = generator.integers(1, 6, 3)
        a, b = create_values((row_count, inner_count)), create_values((inner_count, column_count))
        inputs = [a, b]
        if index % 4 == 0:
            inputs[index // 4 % 2] = client.upload(inputs[index // 4 % 2], fractional_bits=2)
        scores, job = score(*inputs, precision_bits=int(generator.integers(2, 25)), tolerance=float("inf"))
        errors = convert_to_fractions(scores) - convert_to_fractions(a) @ convert_to_fractions(b)
        assert np.abs(errors).max() <= job.error_bound


@pytest.mark.parametrize("centre", [1, 10**6, 10**15, 10**20])
@pytest.mark.parametrize("precision_bits", [4, 24, 31])
def test_bound_covers_the_centring_of_features(score, centre, precision_bits):
    generator = np.random.default_rng(centre % 7)
    a = np.vectorize(Fraction)(generator.integers(-999, 999, (40, 3)).astype(object), 1000) + centre
    b = np.vectorize(Fraction)(generator.integers(-999, 999, (3, 2)).astype(object), 1000)
    intercepts = -centre * b.sum(axis=0)
    weights = pd.DataFrame([*b, intercepts], ["a", "b", "c", "bias"], ["first", "second"])
    scores, job = score(a, weights, intercept="bias", precision_bits=precision_bits, tolerance=float("inf"))
    assert np.abs(convert_to_fractions(scores) - (a @ b + intercepts)).max() <= job.error_bound
    assert precision_bits == 4 or job.error_bound <= 1e-6 + 1e-11 * centre


def test_intercept_may_cancel_the_centres(client):
    features = pd.DataFrame({"year": 2000.25 + np.arange(41), "site": 3.0})
    weights = pd.Series({"year": 1.0, "site": 2.0, "bias": -2026.25})
    scores = client.multiply(features, weights, as_float=True, intercept="bias", tolerance=1e-4)
    np.testing.assert_allclose(scores[:, 0], np.arange(-20, 21), atol=1e-5)


@pytest.mark.parametrize(
    ("inner_count", "precision_bits"), [(2, 2), (64, 16), (64, 31), (1500, 24), (8000, 24), (20_000, 24)]
)
def test_aligned_rows_fit_the_primes_of_their_precision(score, inner_count, precision_bits):
    """A row times itself attains the Cauchy-Schwarz bound."""
    a = np.repeat(np.linspace(1, 2, 64)[:, None], inner_count, axis=1)
    a[::2, 1:] /= 1000
    scores, job = score(a, a.T, precision_bits=precision_bits, tolerance=float("inf"), features_public=True)
    assert np.abs(scores - a @ a.T).max() <= job.error_bound
    assert count_primes(1 << job.magnitude_bits - 1) == count_primes(inner_count << 2 * precision_bits - 2)


def test_tolerance_names_the_precision_that_suffices(client):
    with pytest.raises(InvalidInputError, match=r"precision_bits=\d+") as refusal:
        client.multiply(FEATURES, WEIGHTS, as_float=True, precision_bits=8, tolerance=1e-3)
    bits = int(str(refusal.value).partition("precision_bits=")[2].partition(":")[0])
    scores = client.multiply(FEATURES, WEIGHTS, as_float=True, precision_bits=bits, tolerance=1e-3)
    np.testing.assert_allclose(scores, SCORES, atol=1e-3)


def test_whole_numbers_stay_exact_in_the_same_primes(score):
    generator = np.random.default_rng(1)
    a, b = generator.integers(-(2**26), 2**26, (5, 30)), generator.integers(-(2**15), 2**15, (30, 2))
    scores, whole_job = score(a.astype(float), b.astype(float))
    assert (scores == a @ b).all() and whole_job.error_bound == 0
    jobs = [whole_job, score(a + 0.5, b.astype(float))[1], score(a * 2.0**30, b.astype(float))[1]]
    assert {count_primes(1 << job.magnitude_bits - 1) for job in jobs} == {5}
    scores, integer_job = score(a << 10, b)
    assert (scores == (a << 10) @ b).all() and not integer_job.is_scaled


def test_models_in_different_units_keep_their_precision(client):
    generator = np.random.default_rng(2)
    features, weights = generator.normal(size=(50, 20)), np.zeros((20, 3))
    weights[:10, 0], weights[10:19, 1] = 1e9 * generator.normal(size=10), 1e-9 * generator.normal(size=9)
    features[:, 19] = 1e30
    errors = np.abs(client.multiply(features, weights, as_float=True) - features @ weights).max(axis=0)
    assert (errors <= [1e4, 1e-14, 0]).all()


def test_cohorts_of_other_column_orders_are_aligned(client, tmp_path):
    cohorts = {
        "first": FEATURES,
        "reversed": FEATURES.iloc[:, ::-1],
        "plain": FEATURES[WEIGHTS.index].to_numpy(),
    }
    models = {"good": WEIGHTS, "bad": WEIGHTS.rename({"age": "years"})}
    summary = client.run_batch(cohorts | {"broken": [[np.nan] * 3]}, models, tmp_path / "out", as_float=True)
    assert set(summary.failures) == {
        "first__bad.npy",
        "reversed__bad.npy",
        "broken__good.npy",
        "broken__bad.npy",
    }
    for name in cohorts:
        assert (
            np.abs(np.load(tmp_path / f"out/{name}__good.npy") - SCORES).max() <= summary.error_bound < 1e-4
        )
    assert client.run_batch(cohorts, {"good": WEIGHTS}, tmp_path / "out", as_float=True).skipped_count == 3
    assert client.list_matrices() == []


def test_scaling_hides_no_labels_that_were_read_as_values(client, tmp_path):
    (tmp_path / "a.csv").write_text("250,401,428\n1,0,0.5\n0,1,0\n")
    (tmp_path / "b.csv").write_text("code,risk\n401,2.5\n428,3\n250,1\n")
    with pytest.raises(InvalidInputError, match="header=True"):
        client.multiply(tmp_path / "a.csv", tmp_path / "b.csv", as_float=True)
    features = pd.DataFrame([[1, 0, 0.5]], columns=["250", "401", "428"])
    weights = pd.DataFrame({"x": [401, 428, 250], "risk": [2.5, 3, 1]})
    assert client.multiply(features, weights, as_float=True).item() == pytest.approx(2.5)
    with pytest.raises(InvalidInputError, match="id_column"):
        client.multiply(features, weights[["risk", "x"]], as_float=True)


def test_public_matrix_shows_nothing_of_the_private_one(client):
    def read_public_integers(side, features, weights):
        integers = []

        def read_input(product, blocks):
            matrix = client.get_matrix(product.job.info.a_id if side == "features" else product.job.info.b_id)
            assert matrix.public
            connection, (row_count, column_count) = client._connection, matrix.shape
            chunks = read_manifest(connection, matrix.id)[0].chunks
            region = connection.transport.chunks.read_region(chunks, (0, row_count), (0, column_count))
            integers.append(connection.run(region))

        options = {f"{side}_public": True, "as_float": True, "tolerance": float("inf")}
        client.run_batch({"a": features}, {"b": weights}, consumer=read_input, **options)
        return integers[0].tolist()

    other_features, other_weights = FEATURES * [1e3, 1, 1e-3], WEIGHTS * [1e3, 1, 1e-3]
    for side, others in (("features", (FEATURES, other_weights)), ("weights", (other_features, WEIGHTS))):
        assert read_public_integers(side, FEATURES, WEIGHTS) == read_public_integers(side, *others)


def test_scaled_matrices_and_jobs_cannot_be_misread(client):
    def misuse_job(product, blocks):
        with pytest.raises(InvalidInputError, match="set as_float"):
            product.job.result()
        with pytest.raises(InvalidInputError, match="not scaled for each other"):
            client.submit(product.job.info.a_id, client.upload([[1], [1], [1]]))

    assert client.run_batch(
        {"a": FEATURES}, {"b": WEIGHTS}, consumer=misuse_job, as_float=True
    ).computed_count


@pytest.mark.parametrize("bits", [{}, {"features_fractional_bits": 20, "fractional_bits": 22}], ids=str)
def test_models_as_they_are_trained_need_their_options(client, bits):
    features = FEATURES.assign(platelets=[250.0, None], unused=[3.0, 4.0])
    weights = pd.Series({"bias": -2.5, "platelets": 0.01, "troponin": 41.7})
    options = {"intercept": "bias", "missing_weights": "zero", "fill_missing": 200}
    scores = client.multiply(features, weights, as_float=True, **options, **bits)
    np.testing.assert_allclose(scores[:, 0], [41.7 * 0.004, -0.5 + 41.7 * 0.031], atol=2e-4)
    for name, message in (
        ("intercept", "'bias'"),
        ("missing_weights", "'unused'"),
        ("fill_missing", "missing value"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            client.multiply(features, weights, as_float=True, **options | {name: None}, **bits)


def test_intercept_is_exact_for_integers_and_unnamed_features(client):
    weights = pd.Series({"a": 10, "bias": 2**60, "b": 100})
    assert client.multiply(np.array([[1, 2]], np.int8), weights, intercept="bias").tolist() == [[2**60 + 210]]


@pytest.mark.parametrize(
    ("features", "weights", "options", "message"),
    [
        (FEATURES, WEIGHTS, {"intercept": "bias"}, "no row with the ID 'bias'"),
        (FEATURES, WEIGHTS, {"intercept": "age"}, "features have a column 'age'"),
        (FEATURES, WEIGHTS.to_numpy()[:, None], {"intercept": "bias"}, "no row"),
        (FEATURES, WEIGHTS.rename(str.upper), {"missing_weights": "zero"}, "'AGE'"),
        (FEATURES, WEIGHTS.rename(str.upper)[:2], {"missing_weights": "zero"}, "'AGE'"),
        (FEATURES.to_numpy(), WEIGHTS[:2], {"missing_weights": "zero"}, "shapes do not match"),
        (FEATURES, WEIGHTS.where(WEIGHTS > 1), {"fill_missing": 0}, "missing value"),
        (FEATURES, WEIGHTS, {"missing_weights": "mean"}, "must be 'zero'"),
        (FEATURES, WEIGHTS, {"precision_bits": 32}, "from 2 to 31"),
        (FEATURES, WEIGHTS, {"precision_bits": 16, "fractional_bits": 14}, "needs as_float"),
        (FEATURES, WEIGHTS, {"result_bits": 30}, "needs fixed-point"),
        (FEATURES * np.inf, WEIGHTS, {}, "not finite"),
        (FEATURES * 1e200, WEIGHTS, {}, "Rescale"),
        (
            np.full((1, 64), 2**30),
            np.full((64, 1), 0.9),
            {"precision_bits": 31, "features_value_bits": 32},
            "lower precision_bits by 3",
        ),
    ],
)
def test_invalid_model_is_refused(client, features, weights, options, message):
    with pytest.raises(InvalidInputError, match=message):
        client.multiply(features, weights, as_float=True, **options)
    assert client.list_matrices() == client.list_jobs() == []


@pytest.mark.parametrize("shape", [(0, 3, 2), (2, 0, 2), (2, 3, 0), (2, 3, 2)])
def test_empty_and_zero_inputs(client, shape):
    scores = client.multiply(np.zeros(shape[:2]), np.zeros(shape[1:]), as_float=True, precision_bits=24)
    np.testing.assert_array_equal(scores, np.zeros(shape[::2]), strict=True)


def test_overflow_error_says_how_many_bits_to_drop(client):
    with pytest.raises(InvalidInputError, match="Drop 3 bits"):
        client.multiply([[2**40, 2**40]], [[1.0], [1.0]], fractional_bits=24)
    assert client.multiply([[2**40, 2**40]], [[1.0], [1.0]], fractional_bits=21).tolist() == [[2**62]]
    with pytest.raises(InvalidInputError, match="by at least 2 bits"):
        client.upload([[3.0]], fractional_bits=15, value_bits=16)


def test_result_bits_lowers_the_width_of_a_job(harness, client):
    a, b = client.upload(np.ones((2, 2000), np.int16)), client.upload(np.ones((2000, 2), np.int16))
    for job_id, result_bits in (("default", None), ("narrow", 35), ("wide", 60)):
        assert client.submit(a, b, job_id=job_id, result_bits=result_bits).info.result_bits == result_bits
    widths = {name: job.magnitude_bits for name, job in harness.get_records(JobRecord).items()}
    assert widths == {"default": 42, "narrow": 35, "wide": 42}
    with pytest.raises(InvalidInputError, match="result_bits must be"):
        client.submit(a, b, result_bits=65)
