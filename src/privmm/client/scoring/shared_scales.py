"""Reads the inputs of a batch to choose its features' scales. feature_scales.py has the arithmetic."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from privmm.client.scoring.factors import Factor
from privmm.client.scoring.feature_scales import (
    CohortProfile,
    Offsets,
    choose_factors,
    choose_standardising_factors,
    compute_offsets,
    create_profile,
    estimate_spreads,
    is_disputed,
)
from privmm.client.scoring.options import ScoringOptions
from privmm.client.scoring.sources import FixedFeatures
from privmm.tolerance import Floats, select_evenly

_SAMPLE_ENTRY_COUNT = 1 << 22
"""Of the first rows of each cohort, and of all weights together."""


class Model(NamedTuple):
    factor: Factor
    weights: Floats
    """Aligned with the features, and followed by the intercept's row."""
    is_exact: bool


class SharedScales(NamedTuple):
    factors: Floats
    offsets: dict[tuple[Factor, Factor], Offsets]
    """By features and weights."""
    disputed_cohorts: set[Factor]
    """Those for which other cohorts have set unsuitable factors."""


def read_profile(features: Factor, intercept: str | None) -> CohortProfile:
    with features.open_source(as_float=True) as source:
        rows = source.read_first_rows(1 + _SAMPLE_ENTRY_COUNT // max(1, source.column_count))
        padded = FixedFeatures(source, intercept)
    features.check_unchanged()
    return create_profile(padded.arrange_columns(rows) if len(rows) else np.zeros((1, padded.column_count)))


def clear_intercept(weights: Floats, scoring: ScoringOptions) -> Floats:
    """Its feature always equals its centre, so the intercept is part of the offsets."""
    return weights if scoring.intercept is None else np.pad(weights[:-1], ((0, 1), (0, 0)))


def choose_scales(
    scoring: ScoringOptions,
    inner_count: int,
    cohorts: Mapping[Factor, CohortProfile],
    model_count: int,
    read_models: Callable[[], Iterable[Model]],
) -> SharedScales:
    """Read the models twice, or once for a single cohort."""
    profiles, offsets = list(cohorts.values()), dict[tuple[Factor, Factor], Offsets]()

    def read_weights() -> Iterator[Floats]:
        for factor, weights, is_exact in read_models():
            pairs = [(features, factor) for features in cohorts]
            offsets.update(zip(pairs, compute_offsets(profiles, weights, is_exact), strict=True))
            yield clear_intercept(weights, scoring)

    # Workers can decode a public input, so its scales must not depend on the private one.
    are_features_public = scoring.features_options["public"]
    usable_profiles = [] if scoring.weights_options["public"] else profiles
    samples = [np.empty((inner_count, 0))]
    if len(usable_profiles) > 1 and not are_features_public:
        width = max(1, _SAMPLE_ENTRY_COUNT // max(1, inner_count * model_count))
        samples += [weights[:, select_evenly(weights.shape[1], width)] for _, weights, _ in read_models()]
    spreads = estimate_spreads(usable_profiles, np.hstack(samples))
    factors = choose_factors(spreads, read_weights())
    factors = choose_standardising_factors(spreads) if are_features_public else factors
    disputed = {item for item in cohorts if len(usable_profiles) > 1 and is_disputed(cohorts[item], spreads)}
    return SharedScales(factors, offsets, disputed)
