"""Random batches with bad cohorts, against exact fractions."""

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError
from privmm.client.batch import packs
from privmm.client.scoring.recomputation import recompute_scores
from tests.client.exact_scores import (
    assert_within_default_tolerance,
    compute_exact_scores,
    convert_to_fractions,
    score_batch,
)


class Study:
    """Features in mixed units: normal, far from zero, heavy-tailed, constant, and sparse codes."""

    def __init__(self, generator, feature_count):
        self.generator = generator
        self.kinds = generator.choice(5, feature_count, p=[0.3, 0.2, 0.2, 0.05, 0.25])
        self.scales = np.where(self.kinds == 4, 1, 10 ** generator.uniform(-3, 5, feature_count))
        self.means = self.scales * np.isin(self.kinds, (1, 3)) * 10 ** generator.uniform(0, 5, feature_count)
        self.prevalences = 10 ** generator.uniform(-2.5, -0.3, feature_count)
        self.names = [f"x{index}" for index in range(feature_count)]

    def create_clean_cohort(self, row_count):
        noise = self.generator.normal(size=(row_count, len(self.names)))
        codes = self.generator.random(noise.shape) < self.prevalences
        values = np.choose(self.kinds, [noise, noise, np.exp(1.5 * noise), 0, codes])
        return pd.DataFrame(values * self.scales + self.means, columns=self.names)

    def create_bad_cohort(self, row_count):
        generator, values = self.generator, self.create_clean_cohort(row_count).to_numpy(copy=True)
        for column in generator.integers(len(self.names), size=generator.integers(1, 4)):
            rows = generator.random(row_count) < generator.choice([0.03, 0.3, 0.6, 1, 1])
            cells = values[rows, column]
            values[rows, column] = [
                generator.choice([-9999, 99999999, 999999999, 1e15, 0]),
                cells * 10.0 ** generator.choice([-9, -6, -3, 3, 6, 9]),
                cells + 10.0 ** generator.integers(3, 13),
                generator.normal(size=len(cells)) * 10.0 ** generator.integers(6, 13),
            ][generator.integers(4)]
        return pd.DataFrame(values, columns=self.names)

    def create_model(self, kind):
        weights = self.generator.normal(size=len(self.names))
        if kind != "unstandardised":
            weights /= self.scales
        if kind == "lasso":
            weights *= self.generator.permutation(len(weights)) < self.generator.integers(1, 5)
        intercept = self.generator.normal() - weights @ self.means
        return pd.DataFrame({kind: [*weights, intercept]}, [*self.names, "intercept"])

    def create_batch(self):
        """Return cohorts whose names end in "clean" or "bad" and sort at random, and models."""
        generator = self.generator
        kinds = ["clean"] * generator.integers(1, 3) + ["bad"] * generator.integers(1, 4)
        cohorts = {
            f"{index}{kind}": getattr(self, f"create_{kind}_cohort")(generator.integers(30, 80))
            for index, kind in enumerate(generator.permutation(kinds))
        }
        kinds = ["dense", *generator.choice(["dense", "lasso", "unstandardised"], generator.integers(1, 4))]
        return cohorts, {f"{index}{kind}": self.create_model(kind) for index, kind in enumerate(kinds)}


class CancellingStudy(Study):
    """Adds what no shared scale and no rounded product can settle.

    Pairs of features are equal or nearly so, and weights that are opposite or nearly so cancel them. Models
    have few features, so none shows which cohort has the right unit. Some cohorts exceed the spread's sample.
    """

    def create_clean_cohort(self, row_count):
        cohort = super().create_clean_cohort(1500 if row_count % 16 == 0 else row_count)
        for first, second in zip(self.names[0::3], self.names[1::3], strict=False):
            cohort[second] = cohort[first] * self.generator.choice([1, 1, 1 + 1e-10])
        return cohort

    def create_bad_cohort(self, row_count):
        max_exponent = self.generator.choice([12, 12, 70])
        units = 10.0 ** self.generator.integers(-max_exponent, max_exponent, len(self.names))
        return super().create_bad_cohort(row_count + (row_count % 16 == 0)) * units

    def create_model(self, kind):
        generator, weights = self.generator, np.zeros(len(self.names) + 1)
        for index in 3 * generator.integers(len(self.names) // 3, size=generator.integers(1, 3)):
            weight, ratio = generator.normal(), generator.choice([0, -1, -1.0000000001])
            weights[index : index + 3] = weight, ratio * weight, generator.choice([0, 1])
        weights[-1] = generator.choice([0, 0, -1, 1e-9])
        return pd.DataFrame({kind: weights}, [*self.names, "intercept"])


def create_cancelling_batch(seed):
    generator = np.random.default_rng(seed)
    study = CancellingStudy(generator, generator.choice([3, 6]))
    if seed % 2:  # Only sparse codes, so that most scores are equal.
        study.kinds[:], study.scales[:], study.means[:] = 4, 1, 0
    return study.create_batch()


def create_ordinary_batch(seed):
    generator = np.random.default_rng(seed)
    return Study(generator, generator.choice([4, 12, 40])).create_batch()


@pytest.mark.parametrize("seed", range(30))
@pytest.mark.parametrize("create_batch", [create_ordinary_batch, create_cancelling_batch])
def test_every_cohort_is_delivered_within_the_tolerance(harness, client, monkeypatch, create_batch, seed):
    harness.finishes_jobs = True
    cohorts, models = create_batch(seed)
    weights_ids, delete = set(), type(client).delete

    def record_weights(self, record):
        weights_ids.update([record.info.b_id] if hasattr(record, "info") else [])
        delete(self, record)

    monkeypatch.setattr(type(client), "delete", record_weights)
    scores, summary = score_batch(client, cohorts, models, intercept="intercept")
    assert summary.failures == {} and len(scores) == len(cohorts) * len(models)
    for (cohort, model), values in scores.items():
        exact_scores = compute_exact_scores(cohorts[cohort], models[model])
        assert assert_within_default_tolerance(values, exact_scores) <= summary.error_bound
    # Shares belong to a matrix ID, so they are reused if all cohorts meet the same matrices.
    assert 0 < len(weights_ids) <= len(models)
    weights_ids.clear()
    monkeypatch.setattr(packs, "MIN_MODEL_COUNT", 2)
    packed_scores, packed_summary = score_batch(client, cohorts, models, intercept="intercept")
    assert len(weights_ids) == 1
    np.testing.assert_equal(packed_scores, scores)
    assert (packed_summary.failures, packed_summary.error_bound) == (summary.failures, summary.error_bound)


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize(
    "options",
    [
        {"precision_bits": 16},
        {"fractional_bits": 20, "features_fractional_bits": 20},
        {"fractional_bits": 20},
    ],
    ids=["fewer_bits", "fixed_point", "fixed_point_weights"],
)
def test_product_that_is_not_recomputed_is_right_or_refused(harness, client, monkeypatch, options, seed):
    """The coordinator's sample holds the 1,024 rows of the spread, but not the rest of a larger cohort."""
    harness.finishes_jobs = True
    for module in ("protocol.api", "coordinator.api.rounding"):
        monkeypatch.setattr(f"privmm.{module}.count_sample_rows", lambda row_count, *_: min(row_count, 1024))
    cohorts, models = create_cancelling_batch(2 * seed + 1)
    cohorts = {name: cohort.round() if len(options) == 1 else cohort for name, cohort in cohorts.items()}
    cohorts = {name: cohort for name, cohort in cohorts.items() if "clean" in name}
    scores, summary = score_batch(client, cohorts, models, intercept="intercept", **options)
    assert len(scores) + len(summary.failures) == len(cohorts) * len(models)
    assert all("above the tolerance" in cause for cause in summary.failures.values())
    for (cohort, model), values in scores.items():
        assert_within_default_tolerance(values, compute_exact_scores(cohorts[cohort], models[model]))


def test_extreme_exponents_are_right_or_refused(harness, client):
    """Only a score that float64 cannot hold may be refused."""
    harness.finishes_jobs = True
    generator = np.random.default_rng(0)

    def draw_values(row_count):
        units = 10.0 ** generator.choice([-320, -290, -150, -40, 0, 40, 99], 3)
        return generator.normal(size=(row_count, 3)) * units * (generator.random((row_count, 3)) < 0.5)

    for _ in range(60):
        features, weights = draw_values(9), draw_values(2).T
        exact_scores = convert_to_fractions(features) @ convert_to_fractions(weights)
        try:
            scores = client.multiply(features, weights, as_float=True, precision_bits=24)
        except InvalidInputError:
            assert any(0 < abs(score) < 1e-320 for score in exact_scores.flat)
        else:
            assert_within_default_tolerance(scores, exact_scores)


def test_workers_compute_nearly_all_scores_of_clean_cohorts(harness, client, monkeypatch):
    harness.finishes_jobs = True
    study, recomputed_counts = Study(np.random.default_rng(0), 300), []

    def count_recomputed(inputs, scores, bounds, is_selected, limits):
        recomputed_counts.append(is_selected.sum())
        recompute_scores(inputs, scores, bounds, is_selected, limits)

    monkeypatch.setattr("privmm.client.scoring.conversion.recompute_scores", count_recomputed)
    cohorts = {name: study.create_clean_cohort(2000) for name in "ab"}
    kinds = ["dense", "unstandardised"] + ["lasso"] * 18
    models = {f"m{index}": study.create_model(kind) for index, kind in enumerate(kinds)}
    scores, _ = score_batch(client, cohorts, models, intercept="intercept")
    assert len(scores) == 40 and sum(recomputed_counts) <= 1e-3 * 40 * 2000
