"""The conversion of an integer product to float64 scores, each of which is proven to meet the tolerance.

The coordinator checks a job at submission, unless its features are centred: only the client has the
unrounded weights that give the centres' scores. The client then compares each score's bound with its limit.
It recomputes a score that fails, or else refuses the product.
"""

import collections
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import BOUND_DTYPE, Scales
from privmm.client.formats.source import READ_SIZE_BYTES, regroup_rows
from privmm.client.scoring.feature_scales import EPSILON, Offsets
from privmm.client.scoring.recomputation import Inputs, recompute_scores, recompute_spreads
from privmm.errors import InvalidInputError
from privmm.protocol.api import JobInfo
from privmm.tolerance import (
    RELATIVE_LIMIT,
    SPREAD_ROW_COUNT,
    Floats,
    Indexes,
    LimitCheck,
    Refusal,
    bound_spreads,
    compute_spreads,
    select_evenly,
)

_MAX_RELIABLE_RATIO = 100
"""Of a bound to the default tolerance. Beyond it, the scores that set the tolerance may be mostly error."""
_MIN_WIDTH = 64
"""Narrower models get blocks of one height, and so share a cached cohort."""

Integers = NDArray[np.signedinteger[Any]]


class ScoreSettings(NamedTuple):
    """What the `multiply` or the batch that submitted a job knows about it."""

    tolerance: float | None = None
    offsets: Offsets | None = None
    suggest_precision: Callable[[float], str | None] = lambda ratio: None
    """Returns the option that divides the error bounds by `ratio`, if one does."""
    read_inputs: Callable[[int], Generator[Inputs, None, None]] | None = None
    """Reads the inputs again, in row blocks of the given height. Without it, no score is recomputed."""
    read_sample: Callable[[int], Inputs] | None = None
    """The same for the rows that define the spreads."""
    recomputes_any_score: bool = False
    """Otherwise only those that lack the proof of a spread, and not precision."""


class ScoreConverter:
    """Score (i, j) is off by at most row_unit[i] * column_bound[j] + constant_bound[j]."""

    def __init__(self, info: JobInfo, rows: Scales, columns: Scales, settings: ScoreSettings) -> None:
        row_count, inner_count, column_count = info.shape
        self._settings, tolerance = settings, settings.tolerance
        self._height = 1 + READ_SIZE_BYTES // (8 * max(_MIN_WIDTH, inner_count, column_count))
        self._row_units = rows.get_units(row_count)[:, None]
        self._column_units = columns.get_units(column_count) * 2.0**-info.fractional_bits
        self._offsets, self._column_bounds = np.zeros((2, column_count))
        max_row_unit, is_centred = self._row_units.max(initial=0), columns.error_bounds is not None
        if columns.error_bounds is None:
            conversion_error = info.conversion_error * max_row_unit * self._column_units.max(initial=0)
            self._constant_bounds = np.full(column_count, (info.error_bound or 0.0) + conversion_error)
        elif settings.offsets is None:
            raise InvalidInputError(
                f"job {info.id!r} has centred features, so only its own batch or multiply can give its scores"
            )
        else:
            self._offsets, offset_bounds, parsing_bounds = settings.offsets
            self._column_bounds = np.frombuffer(columns.error_bounds, BOUND_DTYPE) * self._column_units
            self._constant_bounds = offset_bounds + EPSILON * np.abs(self._offsets)
            self._constant_bounds += parsing_bounds * (not rows.is_exact)
        self._max_bounds = max_row_unit * self._column_bounds + self._constant_bounds
        max_bound = min(float(self._max_bounds.max(initial=0)), np.inf if tolerance is None else tolerance)
        self.error_bound = max_bound if info.error_bound is not None or is_centred else None
        """Of the scores, unless they are refused. The conversion lowers it if it recomputes the worst."""
        self.needs_spreads = is_centred and tolerance is None and row_count > 0
        self._limits = self._apparent_limits = np.full(
            column_count, np.inf if tolerance is None else tolerance
        )
        self._sample_rows = select_evenly(row_count, SPREAD_ROW_COUNT)
        self._check = LimitCheck()
        self._may_recompute_spreads = self.needs_spreads

    @property
    def may_refuse(self) -> bool:
        return bool((self._max_bounds > self._limits).any())

    @property
    def may_recompute(self) -> bool:
        return self.may_refuse and (self.needs_spreads or self._settings.recomputes_any_score)

    def measure_spreads(self, blocks: Iterable[Integers]) -> None:
        """If `needs_spreads`, call it first, with a pass of its own over the product."""
        rows, samples, start = self._sample_rows, [np.empty((0, len(self._limits)), np.int64)], 0
        for block in blocks:
            samples.append(block[rows[(start <= rows) & (rows < start + len(block))] - start])
            start += len(block)
        if len(self._limits):
            scores = np.concatenate(samples) * self._column_units * self._row_units[rows]
            self._limits = RELATIVE_LIMIT * bound_spreads(scores, self._compute_bounds(rows))
            self._apparent_limits = RELATIVE_LIMIT * compute_spreads(scores)

    def convert_blocks(self, blocks: Iterable[Integers]) -> Iterator[Floats]:
        """The scores are provisional until `find_refusal` has returned None."""
        rows, max_bound, may_refuse = slice(0, 0), 0.0, self.may_refuse
        with closing(_InputCursor(self._settings, self._height)) as cursor:
            for block in regroup_rows(blocks, self._height) if may_refuse else blocks:
                rows = slice(rows.stop, rows.stop + len(block))
                scores = block * self._column_units
                scores *= self._row_units[rows]
                scores += self._offsets
                if may_refuse:
                    max_bound = max(max_bound, self._check_scores(cursor, rows, block, scores))
                yield scores
            cursor.finish_pass()
        if may_refuse:
            self.error_bound = max_bound

    def find_refusal(self) -> Refusal | None:
        """Call it after the last block."""
        if not self._check.max_ratio:
            return None
        is_curable = (
            not self._settings.recomputes_any_score
            and (self._constant_bounds <= self._apparent_limits / 2).all()
            and (not self.needs_spreads or self._check.max_ratio <= _MAX_RELIABLE_RATIO)
        )
        more_bits = self._settings.suggest_precision(4 * self._check.max_ratio) if is_curable else None
        return self._check.create_refusal(float(self._max_bounds.max()), more_bits)

    def _compute_bounds(self, rows: slice | Indexes) -> Floats:
        return np.asarray(self._row_units[rows] * self._column_bounds + self._constant_bounds)

    def _find_unproven(self, scores: Floats, bounds: Floats) -> NDArray[np.bool_]:
        relative_limits = RELATIVE_LIMIT * np.abs(scores) if self.needs_spreads else 0.0
        return np.asarray(bounds > np.maximum(self._limits, relative_limits))

    def _recompute_spreads(self) -> None:
        """If most of a column's scores are equal, the rounded product proves no spread."""
        self._may_recompute_spreads = False
        columns = np.flatnonzero(
            (self._max_bounds > self._limits) & (self._limits <= self._apparent_limits / 2)
        )
        if len(columns) and self._settings.read_sample:
            spreads = recompute_spreads(self._settings.read_sample(self._height), columns)
            self._limits[columns] = np.maximum(self._limits[columns], RELATIVE_LIMIT * spreads)

    def _check_scores(self, cursor: "_InputCursor", rows: slice, integers: Integers, scores: Floats) -> float:
        """Replace the `scores` that may miss their limits, and record those that still may.

        Returns the largest bound.
        """
        bounds = self._compute_bounds(rows)
        is_unproven = self._find_unproven(scores, bounds)
        if self._may_recompute_spreads and is_unproven.any():
            self._recompute_spreads()
            is_unproven = self._find_unproven(scores, bounds)
        is_selected = is_unproven & (self._settings.read_inputs is not None)
        if not self._settings.recomputes_any_score:
            is_selected &= self.needs_spreads & ((bounds <= self._apparent_limits) | (integers == 0))
        if is_selected.any():
            # A tight absolute tolerance would have every score summed in fractions.
            fraction_limits = self._limits if self.needs_spreads else np.full_like(self._limits, np.inf)
            recompute_scores(cursor.read_rows(rows), scores, bounds, is_selected, fraction_limits)
            is_unproven = self._find_unproven(scores, bounds)
        limits = np.where(bounds > self._apparent_limits, self._apparent_limits, self._limits)
        self._check.add_rows(np.arange(rows.start, rows.stop), bounds * is_unproven, limits)
        return float(bounds.max())


class _InputCursor:
    """Opens the inputs for the first block that needs them, and reads on from there."""

    def __init__(self, settings: ScoreSettings, height: int) -> None:
        self._blocks = settings.read_inputs(height) if settings.read_inputs else None
        self._row_count = 0

    def read_rows(self, rows: slice) -> Inputs:
        for inputs in self._blocks or ():
            self._row_count += len(inputs.features)
            if self._row_count == rows.stop:
                return inputs
        raise InvalidInputError("the features changed while they were read")

    def finish_pass(self) -> None:
        """Only the end of a pass shows that it has read the same version as the upload."""
        if self._blocks and self._row_count:
            collections.deque(self._blocks, 0)

    def close(self) -> None:
        if self._blocks:
            self._blocks.close()
