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
from privmm.client.scoring.models import AlignedWeights
from privmm.client.scoring.options import ScoringOptions
from privmm.client.scoring.sources import FixedFeatures
from privmm.tolerance import Floats, select_evenly

_SAMPLE_ENTRY_COUNT = 1 << 22
"""Of the first rows of each cohort, and of all weights together."""


class SharedScales(NamedTuple):
    factors: Floats
    offsets: dict[tuple[Factor, Factor], Offsets]
    """By features and weights."""
    disputed_cohorts: set[Factor]
    """Those for which other cohorts have set unsuitable factors."""


def read_profile(features: Factor, intercept: str | None) -> CohortProfile:
    with features.open_source(as_float=True) as source:
        rows = source.read_first_rows(1 + _SAMPLE_ENTRY_COUNT // max(1, source.column_count))
        padded = FixedFeatures(source, features, intercept)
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
    read_models: Callable[[], Iterable[tuple[Factor, AlignedWeights]]],
) -> SharedScales:
    """Read the models twice, or once for a single cohort."""
    profiles, offsets = list(cohorts.values()), dict[tuple[Factor, Factor], Offsets]()

    def read_weights() -> Iterator[Floats]:
        for factor, weights in read_models():
            is_exact, parts = not weights.source.max_rounding_error, [np.empty((len(profiles), 3, 0))]
            for _, band in weights.iterate_bands():
                parts.append(np.reshape(compute_offsets(profiles, band, is_exact), (-1, 3, band.shape[1])))
                yield clear_intercept(band, scoring)
            for features, fields in zip(cohorts, np.concatenate(parts, axis=2), strict=True):
                offsets[features, factor] = Offsets(*fields)

    # Workers can decode a public input, so its scales must not depend on the private one.
    are_features_public = scoring.features_options["public"]
    usable_profiles = [] if scoring.weights_options["public"] else profiles
    samples = [np.empty((inner_count, 0))]
    if len(usable_profiles) > 1 and not are_features_public:
        width = max(1, _SAMPLE_ENTRY_COUNT // max(1, inner_count * model_count))
        samples += [model.read_columns(select_evenly(model.shape[1], width)) for _, model in read_models()]
    spreads = estimate_spreads(usable_profiles, np.hstack(samples))
    factors = choose_factors(spreads, read_weights())
    factors = choose_standardising_factors(spreads) if are_features_public else factors
    disputed = {item for item in cohorts if len(usable_profiles) > 1 and is_disputed(cohorts[item], spreads)}
    return SharedScales(factors, offsets, disputed)
