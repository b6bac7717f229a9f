"""Reads the inputs of a batch to choose its features' scales. feature_scales.py has the arithmetic."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np

from privmm.chunks.scales import CENTRE_DTYPE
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
    offsets: dict[tuple[bytes, Factor], Offsets]
    """By the bytes of the centres, and by the weights. It saves reading each model once for each cohort."""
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


def read_offsets(centres: Floats, weights: AlignedWeights) -> list[Offsets]:
    """Return those of each row of `centres`."""
    is_exact = not weights.source.max_rounding_error
    parts = [compute_offsets(centres, band, is_exact) for _, band in weights.iterate_bands()]
    return [Offsets(*fields) for fields in np.concatenate([np.empty((len(centres), 3, 0)), *parts], axis=2)]


def choose_scales(
    scoring: ScoringOptions,
    inner_count: int,
    cohorts: Mapping[Factor, CohortProfile],
    model_count: int,
    read_models: Callable[[], Iterable[tuple[Factor, AlignedWeights]]],
) -> SharedScales:
    """Read the models twice, or once for a single cohort."""
    profiles, offsets = list(cohorts.values()), dict[tuple[bytes, Factor], Offsets]()
    centres = np.reshape([profile.centres for profile in profiles], (len(profiles), inner_count))
    centre_keys = [row.astype(CENTRE_DTYPE).tobytes() for row in centres]

    def read_weights() -> Iterator[Floats]:
        for factor, weights in read_models():
            for key, item in zip(centre_keys, read_offsets(centres, weights), strict=True):
                offsets[key, factor] = item
            yield from (clear_intercept(band, scoring) for _, band in weights.iterate_bands())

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
