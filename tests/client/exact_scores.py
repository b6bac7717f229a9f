"""An oracle for the default tolerance, in exact fractions."""

import statistics
from fractions import Fraction

import numpy as np


def convert_to_fractions(values):
    return np.array([[Fraction(*value.as_integer_ratio()) for value in row] for row in np.asarray(values)])


def compute_exact_scores(cohort, model):
    """`model` is a frame with a row for some of the features, and optionally the row "intercept"."""
    return convert_to_fractions(cohort.assign(intercept=1.0)[model.index]) @ convert_to_fractions(model)


def assert_within_default_tolerance(scores, exact_scores):
    errors = np.abs(convert_to_fractions(scores) - exact_scores)
    sample_rows = np.linspace(0, len(scores) - 1, min(len(scores), 1024)).round().astype(int)
    for column, column_errors in zip(exact_scores.T, errors.T, strict=True):
        deviations = np.abs(column[sample_rows] - statistics.median(column[sample_rows]))
        spread = statistics.median([deviation for deviation in deviations if deviation] or [0])
        assert (1000 * column_errors <= np.maximum(np.abs(column), spread)).all()
    return errors.max()


def score_batch(client, cohorts, models, **options):
    """Return the delivered scores by (cohort, model) names, and the summary."""
    scores = {}

    def collect_scores(product, blocks):
        for block in blocks:  # Even one block of a refused product counts as delivered.
            key = product.features, product.weights
            scores[key] = np.concatenate([scores[key], block]) if key in scores else block

    return scores, client.run_batch(cohorts, models, consumer=collect_scores, as_float=True, **options)
