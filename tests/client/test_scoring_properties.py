"""Random batches with bad cohorts, against exact fractions."""

import numpy as np
import pandas as pd
import pytest

from privmm.client.batch import packs
from tests.client.exact_scores import assert_within_default_tolerance, compute_exact_scores, score_batch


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


@pytest.mark.parametrize("seed", range(30))
def test_clean_cohorts_are_delivered_and_all_scores_meet_the_tolerance(harness, client, monkeypatch, seed):
    harness.finishes_jobs = True
    generator = np.random.default_rng(seed)
    cohorts, models = Study(generator, generator.choice([4, 12, 40])).create_batch()
    weights_ids, delete = set(), type(client).delete

    def record_weights(self, record):
        weights_ids.update([record.info.b_id] if hasattr(record, "info") else [])
        delete(self, record)

    monkeypatch.setattr(type(client), "delete", record_weights)
    scores, summary = score_batch(client, cohorts, models, intercept="intercept")
    assert len(scores) + len(summary.failures) == len(cohorts) * len(models)
    for name, cause in summary.failures.items():
        assert "bad__" in name and " row " in cause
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
