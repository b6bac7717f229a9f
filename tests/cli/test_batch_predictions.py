"""Scaled products that are converted as they arrive, before their spreads are known."""

import numpy as np
import pandas as pd
import pytest

from privmm.client import job
from privmm.client.scoring.conversion import ScoreConverter
from privmm.tolerance import bound_spreads_quickly, compute_spreads

GENERATOR = np.random.default_rng(0)
COHORT, MODEL = GENERATOR.normal(size=(2000, 3)), GENERATOR.normal(size=(3, 5))


@pytest.fixture(autouse=True)
def treat_products_as_large(monkeypatch):
    monkeypatch.setattr(job, "MAX_SPOOL_MEMORY_BYTES", 0)


def check_tolerance(scores, expected, error_bound):
    errors = np.abs(scores - expected)
    assert errors.max() <= error_bound
    assert (errors <= 1e-3 * np.maximum(np.abs(expected), compute_spreads(expected))).all()


def test_ordinary_product_needs_no_temporary_file(client, monkeypatch):
    monkeypatch.setattr(job, "_hold_blocks", lambda *arguments: pytest.fail("the product was held"))
    summary = client.run_batch({"a": COHORT}, {"m": MODEL}, "scores", as_float=True)
    check_tolerance(np.load("scores/a__m.npy"), COHORT @ MODEL, summary.error_bound)


@pytest.mark.parametrize("output", ["npy", "csv", "top_k"])
@pytest.mark.parametrize("is_predicted", [False, True])
def test_scores_that_the_spreads_do_not_prove_are_recomputed(client, monkeypatch, output, is_predicted):
    """In all but the first rows, two terms cancel to a score below the error of the rounded product."""
    cohort, model = COHORT[:, :2].copy(), np.array([[0.7], [-0.7]])
    cohort[300:, 1] = cohort[300:, 0] + 1e-9 * COHORT[300:, 2]
    predict_proof, calls = ScoreConverter.predict_proof, []
    discard_product = ScoreConverter.discard_product
    first_rows = slice(300 if is_predicted else None)
    monkeypatch.setattr(
        ScoreConverter, "predict_proof", lambda self, rows: predict_proof(self, rows[first_rows])
    )
    monkeypatch.setattr(
        ScoreConverter, "discard_product", lambda self: calls.append(1) or discard_product(self)
    )
    options = {"top_k": len(cohort)} if output == "top_k" else {"format": output}
    summary = client.run_batch({"a": cohort}, {"m": model}, "scores", as_float=True, **options)
    if output == "top_k":
        scores = pd.read_parquet("scores/a__m.parquet").sort_values("row")[["score"]].to_numpy()
    else:
        scores = np.load("scores/a__m.npy") if output == "npy" else np.loadtxt("scores/a__m.csv", ndmin=2)
    check_tolerance(scores, cohort @ model, summary.error_bound + 1e-15)
    assert len(calls) == is_predicted


@pytest.mark.parametrize("seed", range(30))
def test_quick_bound_is_below_the_true_spread(seed):
    generator = np.random.default_rng(seed)
    shape = int(generator.integers(1, 12)), 200
    true_scores = generator.standard_cauchy(shape).round(generator.integers(0, 3))
    error = generator.choice([0, 0.01, 0.3])
    scores = true_scores + error * generator.choice([-1, 1], shape)
    assert (bound_spreads_quickly(scores, np.full(200, error)) <= compute_spreads(true_scores) + 1e-12).all()
