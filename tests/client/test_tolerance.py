import json
import re
from decimal import Decimal
from fractions import Fraction

import msgspec
import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.metadata.records import MatrixRecord

FEATURES, WEIGHTS = [[250000, 1]], [[2.5e-5], [0.5]]


def remove_fields(harness, record_type, *names):
    """Rewrite the records as version 0.1.0 stored them."""
    writes = {
        (record_type, name): msgspec.structs.replace(record, **dict.fromkeys(names))
        for name, record in harness.get_records(record_type).items()
    }
    harness.run(harness.catalog.transact({}, writes))
    harness.run(harness.nodes[0].catalog.synchronize())


@pytest.mark.parametrize(
    ("a", "a_bits", "b", "b_bits"),
    [
        (FEATURES, None, WEIGHTS, 14),
        ([[2.5e-5, 0.5]], 14, [[250000], [1]], None),
        ([[3, 1]], None, [[1e-6, 1000.5], [2e-6, 2000.25]], 14),
        ([[0.004, 250.5]], 6, [[900.3], [0.001]], 6),
    ],
)
def test_ruined_score_is_refused_and_the_named_bits_suffice(harness, client, a, a_bits, b, b_bits):
    harness.finishes_jobs = True
    with pytest.raises(InvalidInputError, match="tolerance") as refusal:
        client.submit(client.upload(a, fractional_bits=a_bits), client.upload(b, fractional_bits=b_bits))
    assert client.list_jobs() == []
    bits = {"a": a_bits, "b": b_bits}
    bits |= {side: int(count) for side, count in re.findall(r"(\w) needs \w+=(\d+)", str(refusal.value))}
    job = client.submit(
        client.upload(a, fractional_bits=bits["a"]), client.upload(b, fractional_bits=bits["b"])
    )
    np.testing.assert_allclose(job.result(as_float=True), np.array(a) @ b, rtol=0.01)


def test_explicit_tolerance_replaces_the_default(harness, client):
    harness.finishes_jobs = True
    options = {"fractional_bits": 14, "as_float": True}
    assert client.multiply(FEATURES, WEIGHTS, tolerance=7, **options).tolist() == [[0.5]]
    for weights, tolerance in ((WEIGHTS, None), (WEIGHTS, 6), ([[1.0], [0.3]], 0), ([[1.0], [0.3]], 1e-9)):
        with pytest.raises(InvalidInputError, match="above the tolerance"):
            client.multiply(FEATURES, weights, tolerance=tolerance, **options)
    for tolerance in (-1, float("nan"), "1", True):
        with pytest.raises(InvalidInputError, match="tolerance must be"):
            client.multiply(FEATURES, WEIGHTS, tolerance=tolerance, **options)
    a, b = client.upload(FEATURES), client.upload(WEIGHTS, fractional_bits=14)
    client.submit(a, b, job_id="coarse", tolerance=7)
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        client.submit(a, b, job_id="coarse", tolerance=1)


@pytest.mark.parametrize("is_from_release", [False, True])
def test_http_submission_is_checked(harness, client, is_from_release):
    client.upload(FEATURES, name="a")
    client.upload(WEIGHTS, name="coarse", fractional_bits=14)
    client.upload(WEIGHTS, name="fine", fractional_bits=30)
    if is_from_release:
        remove_fields(harness, MatrixRecord, "underflow")
    status, body = harness.send_request("POST", "/v1/jobs", {"jobs": [{"a": "a", "b": "coarse"}]})
    assert status == 400 and b"fractional_bits=" in body
    assert harness.send_request("POST", "/v1/jobs", {"jobs": [{"a": "a", "b": "fine"}]})[0] == 200
    request = {"jobs": [{"a": "a", "b": "coarse", "id": "j"}], "tolerance": 7}
    assert 6.25 <= json.loads(harness.send_request("POST", "/v1/jobs", request)[1])[0]["error_bound"] < 7
    assert 6.25 <= client.get_job("j").get_status().error_bound < 7


def test_exact_inputs_have_no_error(client):
    a, b = client.upload([[1.5, 2]], fractional_bits=1), client.upload([[0.25], [3]], fractional_bits=14)
    assert client.submit(a, b, tolerance=0).get_status().error_bound == 0


def test_reasonable_models_pass_the_default(client):
    generator = np.random.default_rng(0)
    names = [f"x{index}" for index in range(1500)]
    dense = generator.normal(size=(1500, 12))
    sparse = generator.normal(scale=5, size=(1500, 3)) * (generator.random((1500, 3)) < 0.004)
    standardized = pd.DataFrame(generator.normal(size=(500, 1500)), columns=names)
    codes = (generator.random((500, 1500)) < 0.02).astype(np.int8)
    for features, models in ((standardized, [dense, sparse, np.c_[dense, np.zeros(1500)]]), (codes, [dense])):
        a = client.upload(features, fractional_bits=14)
        for weights in models:
            b = client.upload(pd.DataFrame(weights, index=names[::-1]), fractional_bits=14)
            assert 0 < client.submit(a, b).get_status().error_bound < 0.05
    unused_large_feature = client.upload([[0.0], [0.3]], fractional_bits=14)
    assert client.submit(client.upload(FEATURES), unused_large_feature).get_status().error_bound < 1e-4


@pytest.mark.parametrize("sample_entry_count", [1, 1 << 26])
def test_bound_is_never_below_the_true_error(harness, client, tmp_path, monkeypatch, sample_entry_count):
    monkeypatch.setattr("privmm.protocol.api.MAX_SAMPLE_ENTRY_COUNT", sample_entry_count)
    monkeypatch.setattr("privmm.client.upload.MAX_BLOCK_BYTES", 64)
    harness.finishes_jobs = True
    generator = np.random.default_rng(sample_entry_count)

    def upload_random(shape):
        """Return the matrix and its true values."""
        values = generator.normal(size=shape) * 10.0 ** generator.integers(-6, 3, shape)
        values *= generator.random(shape) < generator.choice([0.3, 1])
        values = generator.choice([np.abs, np.positive, np.rint])(values)
        container = generator.choice(["float64", "float32", "decimal", "text"])
        source = values = values.astype(container if "float" in container else "float64")
        if container in ("decimal", "text"):
            source = values = np.vectorize(lambda value: Decimal(f"{value:.5g}"))(values)
        if container == "text":
            source = tmp_path / "values.csv"
            source.write_text("".join(",".join(map(str, row)) + "\n" for row in values))
        bits = int(generator.integers(0, 20))
        matrix = client.upload(source, fractional_bits=bits, header=False, id_column=False, delimiter=",")
        return matrix, np.array([[Fraction(*value.as_integer_ratio()) for value in row] for row in values])

    for _ in range(60):
        row_count, inner_count, column_count = generator.integers(1, 6, 3)
        (a, a_values), (b, b_values) = map(
            upload_random, [(row_count, inner_count), (inner_count, column_count)]
        )
        job = client.submit(a, b, tolerance=float("inf"))
        scores = job.result().astype(object) * Fraction(1, 1 << job.fractional_bits)
        assert np.abs(scores - a_values @ b_values).max() <= Fraction(job.get_status().error_bound)


def test_text_that_float64_puts_on_the_grid_is_not_exact(client, tmp_path):
    (tmp_path / "b.csv").write_text("risk\n0.1\n")
    job = client.submit(client.upload([[1]]), client.upload(tmp_path / "b.csv", fractional_bits=55))
    assert job.info.error_bound >= abs(Fraction(0.1) - Fraction(1, 10)) > 0


def test_small_weights_at_14_bits_are_refused_only_if_their_errors_exceed_the_default(client):
    generator = np.random.default_rng(0)
    dense = generator.normal(scale=0.02, size=(1500, 12))
    sparse = generator.normal(scale=0.2, size=(1500, 3)) * (generator.random((1500, 3)) < 0.004)
    features = generator.normal(size=(500, 1500))
    a = client.upload(features, fractional_bits=14)
    assert 0 < client.submit(a, client.upload(sparse, fractional_bits=14)).info.error_bound < 0.05
    with pytest.raises(InvalidInputError, match="above the tolerance"):
        client.submit(a, client.upload(dense, fractional_bits=14))
    scores = features @ dense
    errors = np.rint(features * 2**14) @ np.rint(dense * 2**14) / 2**28 - scores
    spreads = np.median(np.abs(scores - np.median(scores, axis=0)), axis=0)
    assert (1000 * np.abs(errors) > np.maximum(np.abs(scores), spreads)).any()


def test_documented_grid_passes_the_default(client):
    """Its worst-case bound is twice the tolerance, and its true errors are below it."""
    generator = np.random.default_rng(0)
    cohorts = [client.upload(generator.integers(0, 3, (1000, 50), dtype=np.int8)) for _ in range(2)]
    models = [
        client.upload(generator.normal(size=(50, 4)), fractional_bits=12, value_bits=16) for _ in range(3)
    ]
    assert all(0 < job.info.error_bound < 0.004 for job in client.submit_grid(cohorts, models))


def test_rows_outside_the_sample_are_bounded(client, monkeypatch):
    monkeypatch.setattr("privmm.protocol.api.MAX_SAMPLE_ENTRY_COUNT", 100)
    monkeypatch.setattr("privmm.coordinator.api.rounding._MAX_READ_ENTRY_COUNT", 500)
    monkeypatch.setattr("privmm.client.upload.MAX_BLOCK_BYTES", 1024)
    features = np.random.default_rng(0).integers(0, 100, (1000, 2))
    b = client.upload([[0.3], [-0.3 + 1e-8]], fractional_bits=20)
    assert client.submit(client.upload(features), b).info.error_bound < 1e-4
    features[501] = 10**12
    with pytest.raises(InvalidInputError, match="in a row outside the sample"):
        client.submit(client.upload(features), b)
    codes = np.zeros((1000, 2), np.int8)
    codes[501] = 1, 0
    assert client.submit(client.upload(codes), b).info.error_bound < 1e-5
