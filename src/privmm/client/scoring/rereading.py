"""Reads the unrounded features again, for the scores that their product does not prove.

Each of a pack's models may need the same cohort, so its samples are cached, and all of it if it is small.
"""

import threading
from collections.abc import Generator

import numpy as np

from privmm.client.formats.spools import Spool, SpooledArray
from privmm.client.formats.values import Exactness
from privmm.client.scoring.factors import Factor
from privmm.client.scoring.sources import FixedFeatures
from privmm.errors import FailureKind, InvalidInputError
from privmm.tolerance import Floats, Indexes

_MAX_CACHED_COHORT_BYTES = 256 << 20
_CACHED_SAMPLE_COUNT = 8

Values = tuple[Floats, Exactness]
_SpooledValues = tuple[SpooledArray, Exactness]


class CohortCache:
    """Thread-safe."""

    def __init__(self, intercept: str | None) -> None:
        self._intercept = intercept
        self._lock = threading.Lock()
        self._cohorts: dict[tuple[Factor, int], list[_SpooledValues]] = {}
        self._samples: dict[tuple[Factor, bytes], _SpooledValues] = {}

    def iterate_blocks(self, features: Factor, shape: tuple[int, int], height: int) -> Generator[Values]:
        if 8 * shape[0] * shape[1] > _MAX_CACHED_COHORT_BYTES:
            yield from self._read_blocks(features, height)
            return
        with self._lock:
            if (features, height) not in self._cohorts:
                spool, values = Spool(features.memory_budget), self._read_blocks(features, height)
                self._cohorts = {
                    (features, height): [(spool.store_array(block), exactness) for block, exactness in values]
                }
            blocks = self._cohorts[features, height]
        yield from ((block[:], exactness) for block, exactness in blocks)

    def get_sample(self, features: Factor, rows: Indexes, row_count: int, height: int) -> Values:
        """Return the ascending `rows` of the cohort's `row_count`."""
        with self._lock:
            if (key := (features, rows.tobytes())) not in self._samples:
                parts, start, exactness = [], 0, Exactness(True)
                for block, exactness_so_far in self._read_blocks(features, height):
                    parts.append(block[rows[(start <= rows) & (rows < start + len(block))] - start])
                    start, exactness = start + len(block), exactness_so_far
                if start != row_count:
                    raise InvalidInputError(
                        "the features changed while they were read", kind=FailureKind.CHANGED_INPUT
                    )
                self._samples = dict(list(self._samples.items())[1 - _CACHED_SAMPLE_COUNT :])
                self._samples[key] = (
                    Spool(features.memory_budget).store_array(np.concatenate(parts)),
                    exactness,
                )
            sample, exactness = self._samples[key]
        return sample[:], exactness

    def _read_blocks(self, features: Factor, height: int) -> Generator[Values]:
        with features.open_source(as_float=True) as source:
            for block in FixedFeatures(source, features, self._intercept).iterate_blocks(height):
                yield block, source.converter.get_exactness()
        features.check_unchanged()
