"""The conversion of an integer product to float64 scores, and the check of those that the client bounds.

The coordinator checks a job at submission, unless its features are centred: only the client has the
unrounded weights that give the centres' scores.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import BOUND_DTYPE, Scales
from privmm.client.scoring.feature_scales import EPSILON, Offsets
from privmm.errors import InvalidInputError
from privmm.protocol.api import JobInfo
from privmm.tolerance import (
    RELATIVE_LIMIT,
    SPREAD_ROW_COUNT,
    Floats,
    Indexes,
    LimitCheck,
    Refusal,
    compute_spreads,
    select_evenly,
)

_TILE_ENTRY_COUNT = 1 << 17
_MAX_RELIABLE_RATIO = 100
"""Of a bound to the default tolerance. Beyond it, the scores that set the tolerance may be mostly error."""


class ScoreSettings(NamedTuple):
    """What the `multiply` or the batch that submitted a job knows about it."""

    tolerance: float | None = None
    offsets: Offsets | None = None
    suggest_precision: Callable[[float], str | None] = lambda ratio: None
    """Returns the option that divides the error bounds by `ratio`, if one does."""
    find_cancellable_rows: Callable[[Indexes], NDArray[np.uint8]] | None = None
    """Returns a bit for each row and given column: whether the score has several nonzero centred terms."""


class ScoreConverter:
    """Serves one pass. Score (i, j) is off by at most row_unit[i] * column_bound[j] + constant_bound[j]."""

    def __init__(self, info: JobInfo, rows: Scales, columns: Scales, settings: ScoreSettings) -> None:
        row_count, _, column_count = info.shape
        self._settings = settings
        self._row_units = rows.get_units(row_count)
        self._column_units = columns.get_units(column_count) * 2.0**-info.fractional_bits
        self._offsets = None if columns.error_bounds is None else settings.offsets
        max_row_unit = self._row_units.max(initial=0)
        if columns.error_bounds is None:
            conversion_error = info.conversion_error * max_row_unit * self._column_units.max(initial=0)
            self._column_bounds = np.zeros(column_count)
            self._constant_bounds = np.full(column_count, (info.error_bound or 0.0) + conversion_error)
        elif self._offsets is None:
            raise InvalidInputError(
                f"job {info.id!r} has centred features, so only its own batch or multiply can give its scores"
            )
        else:
            self._column_bounds = np.frombuffer(columns.error_bounds, BOUND_DTYPE) * self._column_units
            self._constant_bounds = self._offsets.error_bounds + EPSILON * np.abs(self._offsets.values)
        self._max_bounds = max_row_unit * self._column_bounds + self._constant_bounds
        is_known = info.error_bound is not None or self._offsets is not None
        self.error_bound = float(self._max_bounds.max(initial=0)) if is_known else None
        self._checks_default = self._offsets is not None and settings.tolerance is None and row_count > 0
        self.may_refuse = self._checks_default or (
            settings.tolerance is not None and (self.error_bound or 0.0) > settings.tolerance
        )
        self._converted_row_count = 0
        self._sample_rows = select_evenly(row_count, SPREAD_ROW_COUNT)
        self._samples: list[Floats] = []
        self._bitmaps: list[tuple[slice, NDArray[np.uint8]]] = []
        """For each tile: its rows, which scores miss the tolerance without a spread, and which are 0."""

    def convert_block(self, block: NDArray[np.int64]) -> Floats:
        scores, height = np.empty(block.shape), 1 + _TILE_ENTRY_COUNT // max(1, block.shape[1])
        for start in range(0, len(block), height):
            self._convert_tile(block[start : start + height], scores[start : start + height])
        return scores

    def find_refusal(self) -> Refusal | None:
        """Call it after the last block."""
        if not self.may_refuse:
            return None
        tolerance, max_bounds = self._settings.tolerance, self._max_bounds
        if tolerance is None:
            limits = RELATIVE_LIMIT * compute_spreads(np.concatenate(self._samples))
        else:
            limits = np.full(len(max_bounds), tolerance)
        if (max_bounds <= limits).all():
            return None
        check = LimitCheck()
        columns, cancellable_rows = self._examine_zero_products(limits)
        for rows, bitmaps in self._bitmaps:
            row_limits = np.tile(limits, (rows.stop - rows.start, 1))
            if tolerance is None:
                is_small, is_zero = self._unpack_bitmaps(rows, bitmaps)
                may_cancel = np.unpackbits(cancellable_rows[rows], axis=1, count=len(columns))
                is_small[:, columns] &= may_cancel.view(bool) | ~is_zero[:, columns]
                row_limits[~is_small] = np.inf
            check.add_rows(np.arange(rows.start, rows.stop), self._compute_bounds(rows), row_limits)
        if not check.max_ratio:
            return None
        is_curable = (self._constant_bounds <= limits / 2).all() and (
            tolerance is not None or check.max_ratio <= _MAX_RELIABLE_RATIO
        )
        more_bits = self._settings.suggest_precision(4 * check.max_ratio) if is_curable else None
        return check.create_refusal(float(max_bounds.max()), more_bits)

    def _examine_zero_products(self, limits: Floats) -> tuple[Indexes, NDArray[np.uint8]]:
        """Return the columns that have no spread and need `find_cancellable_rows`, and its result.

        Rare codes may give no spread. No value is rounded to 0, so an integer product of 0 is exact
        unless terms cancel, which only the features can show.
        """
        columns, find_rows = np.empty(0, np.intp), self._settings.find_cancellable_rows
        if self._checks_default and self._offsets is not None and not limits.all():
            has_small_zero = np.zeros(len(limits), bool)
            for rows, bitmaps in self._bitmaps:
                is_small_zero = self._unpack_bitmaps(rows, bitmaps).all(axis=0)
                has_small_zero |= (is_small_zero & (self._compute_bounds(rows) > 0)).any(axis=0)
            is_offset_precise = self._constant_bounds <= RELATIVE_LIMIT * np.abs(self._offsets.values)
            columns = np.flatnonzero((limits == 0) & has_small_zero & is_offset_precise)
        if find_rows is None or not len(columns):
            return columns[:0], np.empty((len(self._row_units), 0), np.uint8)
        if len(cancellable_rows := find_rows(columns)) != len(self._row_units):
            raise InvalidInputError("the features changed while they were read")
        return columns, cancellable_rows

    def _unpack_bitmaps(self, rows: slice, bitmaps: NDArray[np.uint8]) -> NDArray[np.bool_]:
        shape = 2, rows.stop - rows.start, len(self._column_units)
        return np.unpackbits(bitmaps, count=math.prod(shape)).reshape(shape).view(bool)

    def _convert_tile(self, integers: NDArray[np.int64], scores: Floats) -> None:
        rows = slice(self._converted_row_count, self._converted_row_count + len(integers))
        self._converted_row_count = rows.stop
        np.multiply(integers, self._column_units, out=scores)
        scores *= self._row_units[rows, None]
        if self._checks_default:
            first, stop = np.searchsorted(self._sample_rows, [rows.start, rows.stop])
            self._samples.append(scores[self._sample_rows[first:stop] - rows.start])
        if self._offsets is not None:
            scores += self._offsets.values
        if self.may_refuse:
            is_small = self._compute_bounds(rows) >= RELATIVE_LIMIT * np.abs(scores)
            self._bitmaps.append((rows, np.packbits([is_small, integers == 0])))

    def _compute_bounds(self, rows: slice) -> Floats:
        return np.asarray(np.outer(self._row_units[rows], self._column_bounds) + self._constant_bounds)
