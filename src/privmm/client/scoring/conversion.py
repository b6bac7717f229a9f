"""The conversion of an integer product to float64 scores, each of which is proven to meet the tolerance.

The coordinator checks a job at submission, unless its features are centred: only the client has the
unrounded weights that give the centres' scores. The client then compares each score's bound with its limit.
It recomputes a score that fails, or else refuses the product.

The default limits follow from the spreads, which are known only after the last row. So a product is either
held until then, or converted at once if its first rows predict that every bound is far below its limit.
"""

import collections
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import BOUND_DTYPE, Scales
from privmm.client.formats.source import READ_SIZE_BYTES, regroup_rows
from privmm.client.scoring.feature_scales import EPSILON, Offsets
from privmm.client.scoring.recomputation import Inputs, recompute_scores, recompute_spreads
from privmm.errors import FailureKind, InvalidInputError
from privmm.protocol.api import JobInfo
from privmm.tolerance import (
    RELATIVE_LIMIT,
    SPREAD_ROW_COUNT,
    Floats,
    Indexes,
    LimitCheck,
    Refusal,
    bound_spreads,
    bound_spreads_quickly,
    compute_spreads,
    select_evenly,
)

_MAX_RELIABLE_RATIO = 100
"""Of a bound to the default tolerance. Beyond it, the scores that set the tolerance may be mostly error."""
_COARSE_ROW_COUNT = 256
_MIN_WIDTH = 64
"""Narrower models get blocks of one height, and so share a cached cohort."""
_PREDICTION_MARGIN = 2
"""Beside that of `bound_spreads_quickly` on few rows, whose lowest column is about 1.5 times too low."""
PREDICTION_ROW_COUNT = 128
_BLOCK_BYTES = 4 << 20
"""The steps of a block's conversion find it in the CPU's cache."""

Integers = NDArray[np.signedinteger[Any]]


class MispredictionError(Exception):
    """The scores that were converted before their spreads were known may miss the tolerance."""


class Centring(NamedTuple):
    """What a product of centred features needs from the unrounded inputs of its two stored matrices."""

    offsets: Offsets
    read_inputs: Callable[[int], Generator[Inputs, None, None]]
    """Reads the inputs again, in row blocks of the given height."""
    read_sample: Callable[[Indexes, int], Inputs]
    """The same for some ascending rows. The models of a cohort share the read."""
    recomputes_any_score: bool
    """Otherwise only those that lack the proof of a spread, and not precision."""


class ScoreSettings(NamedTuple):
    """What the `multiply` or the batch that submitted a job knows about it."""

    tolerance: float | None = None
    suggest_precision: Callable[[float], str | None] = lambda ratio: None
    """Returns the option that divides the error bounds by `ratio`, if one does."""
    create_centring: Callable[[Scales, Scales], Centring] | None = None
    """Gets the stored scales of the features and of the weights."""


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
        self._centring: Centring | None = None
        """Without it, no score is recomputed."""
        if columns.error_bounds is None:
            conversion_error = info.conversion_error * max_row_unit * self._column_units.max(initial=0)
            self._constant_bounds = np.full(column_count, (info.error_bound or 0.0) + conversion_error)
        elif settings.create_centring is None:
            raise InvalidInputError(
                f"job {info.id!r} has centred features, so only its own batch or multiply can give its scores"
            )
        else:
            self._centring = settings.create_centring(rows, columns)
            self._offsets, offset_bounds, parsing_bounds = self._centring.offsets
            self._column_bounds = np.frombuffer(columns.error_bounds, BOUND_DTYPE) * self._column_units
            self._constant_bounds = offset_bounds + EPSILON * np.abs(self._offsets)
            self._constant_bounds += parsing_bounds * (not rows.is_exact)
        self._recomputes_any_score = bool(self._centring and self._centring.recomputes_any_score)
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
        self._is_product_discarded = False

    @property
    def may_refuse(self) -> bool:
        return bool((self._max_bounds > self._limits).any())

    @property
    def max_magnitude(self) -> float:
        """A bound on the scores that follows from the units alone."""
        max_unit = float(self._row_units.max(initial=0)) * float(self._column_units.max(initial=0))
        return 2.0**64 * max_unit + float(np.abs(self._offsets).max(initial=0))

    @property
    def may_recompute(self) -> bool:
        return self.may_refuse and (self.needs_spreads or self._recomputes_any_score)

    def predict_proof(self, first_rows: Integers) -> bool:
        """Return whether the spreads will probably prove every score, and `discard_product` is possible."""
        rows = select_evenly(len(first_rows), PREDICTION_ROW_COUNT)
        spreads = bound_spreads_quickly(self._scale_rows(first_rows[rows], rows), self._max_bounds)
        is_proven = (_PREDICTION_MARGIN * self._max_bounds <= RELATIVE_LIMIT * spreads).all()
        return bool(is_proven) and self._recomputes_any_score

    def measure_spreads(self, blocks: Iterable[Integers]) -> Iterator[Integers]:
        """Yield `blocks`, and then set the limits. If `needs_spreads`, the product must pass through it."""
        rows, start = self._sample_rows, 0
        scores = np.empty((len(rows), len(self._limits)))
        for block in blocks:
            indexes = slice(*np.searchsorted(rows, [start, start + len(block)]))
            scores[indexes] = self._scale_rows(block[rows[indexes] - start], rows[indexes])
            start += len(block)
            yield block
        self._limits = RELATIVE_LIMIT * bound_spreads_quickly(scores, self._max_bounds)
        self._apparent_limits = self._limits.copy()
        if len(columns := np.flatnonzero(self._max_bounds > self._limits)):
            scores, bounds = scores[:, columns], self._compute_bounds(rows, columns)
            self._limits[columns] = RELATIVE_LIMIT * bound_spreads(scores, bounds)
            self._apparent_limits[columns] = RELATIVE_LIMIT * compute_spreads(scores)

    def verify_prediction(self, blocks: Iterable[Integers]) -> Iterator[Integers]:
        """Like `measure_spreads`, for blocks that are converted at once. It may raise MispredictionError."""
        yield from self.measure_spreads(blocks)
        if self.may_refuse:
            self._recompute_spreads()
        if self.may_refuse:
            raise MispredictionError

    def discard_product(self) -> Iterator[Integers]:
        """After a MispredictionError, return blocks for which `convert_blocks` recomputes every score."""
        self._is_product_discarded = True
        shape = (len(self._row_units), len(self._limits))
        return iter([np.broadcast_to(np.int64(0), shape)])

    def convert_blocks(self, blocks: Iterable[Integers]) -> Iterator[Floats]:
        """The scores are provisional until `find_refusal` has returned None."""
        rows, max_bound, may_refuse = slice(0, 0), 0.0, self.may_refuse
        height = 1 + _BLOCK_BYTES // (8 * max(1, len(self._limits)))
        with closing(_InputCursor(self._centring, self._height, self._row_units[:, 0])) as cursor:
            for block in regroup_rows(blocks, self._height) if may_refuse else _split_blocks(blocks, height):
                rows = slice(rows.stop, rows.stop + len(block))
                scores = self._scale_rows(block, rows)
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
            not self._recomputes_any_score
            and (self._constant_bounds <= self._apparent_limits / 2).all()
            and (not self.needs_spreads or self._check.max_ratio <= _MAX_RELIABLE_RATIO)
        )
        more_bits = self._settings.suggest_precision(4 * self._check.max_ratio) if is_curable else None
        return self._check.create_refusal(float(self._max_bounds.max()), more_bits)

    def _scale_rows(self, integers: Integers, rows: slice | Indexes) -> Floats:
        scores = integers.astype(np.float64)
        scores *= self._column_units
        scores *= self._row_units[rows]
        return scores

    def _compute_bounds(self, rows: slice | Indexes, columns: slice | Indexes = slice(None)) -> Floats:
        bounds = self._row_units[rows] * self._column_bounds[columns] + self._constant_bounds[columns]
        return np.asarray(np.full_like(bounds, np.inf) if self._is_product_discarded else bounds)

    def _find_unproven(self, scores: Floats, bounds: Floats) -> NDArray[np.bool_]:
        relative_limits = RELATIVE_LIMIT * np.abs(scores) if self.needs_spreads else 0.0
        return np.asarray(bounds > np.maximum(self._limits, relative_limits))

    def _recompute_spreads(self) -> None:
        """If most of a column's scores are equal, the rounded product proves no spread."""
        self._may_recompute_spreads = False
        columns = np.flatnonzero(
            (self._max_bounds > self._limits) & (self._limits <= self._apparent_limits / 2)
        )
        if len(columns) and self._centring:
            spreads = recompute_spreads(self._centring.read_sample(self._sample_rows, self._height), columns)
            self._limits[columns] = np.maximum(self._limits[columns], RELATIVE_LIMIT * spreads)

    def _check_scores(self, cursor: "_InputCursor", rows: slice, integers: Integers, scores: Floats) -> float:
        """Replace the `scores` that may miss their limits, and record those that still may.

        Returns the largest bound.
        """
        max_bounds = self._compute_bounds(rows.start + self._row_units[rows].argmax(axis=0))
        if (max_bounds <= self._limits).all():
            return float(max_bounds.max())
        bounds = self._compute_bounds(rows)
        is_unproven = self._find_unproven(scores, bounds)
        if self._may_recompute_spreads and is_unproven.any():
            self._recompute_spreads()
            is_unproven = self._find_unproven(scores, bounds)
        is_selected = is_unproven & (self._centring is not None)
        if not self._recomputes_any_score:
            is_selected &= self.needs_spreads & ((bounds <= self._apparent_limits) | (integers == 0))
        if is_selected.any():
            # A tight absolute tolerance would have every score summed in fractions.
            fraction_limits = self._limits if self.needs_spreads else np.full_like(self._limits, np.inf)
            recompute_scores(
                cursor.read_rows(rows, is_selected), scores, bounds, is_selected, fraction_limits
            )
            is_unproven = self._find_unproven(scores, bounds)
        limits = np.where(bounds > self._apparent_limits, self._apparent_limits, self._limits)
        self._check.add_rows(np.arange(rows.start, rows.stop), bounds * is_unproven, limits)
        return float(bounds.max())


def _split_blocks(blocks: Iterable[Integers], max_height: int) -> Iterator[Integers]:
    for block in blocks:
        yield from np.array_split(block, -(-len(block) // max_height) or 1)


class _InputCursor:
    """Opens the inputs for the first block that needs them, and reads on from there.

    The rows with the largest units, which hold the outliers, come from a sample instead. So a few outliers
    cost one more read of a cohort, and not one for each model.
    """

    def __init__(self, centring: Centring | None, height: int, row_units: Floats) -> None:
        self._blocks = centring.read_inputs(height) if centring else None
        self._centring, self._height, self._row_units = centring, height, row_units
        self._row_count = 0

    @cached_property
    def _coarse_rows(self) -> Indexes:
        return np.sort(np.argsort(-self._row_units, kind="stable")[:_COARSE_ROW_COUNT])

    @cached_property
    def _coarse_inputs(self) -> Inputs | None:
        return self._centring.read_sample(self._coarse_rows, self._height) if self._centring else None

    def read_rows(self, rows: slice, is_selected: NDArray[np.bool_]) -> Inputs:
        """A row without a selected score may hold anything."""
        needed_rows = rows.start + np.flatnonzero(is_selected.any(axis=1))
        if np.isin(needed_rows, self._coarse_rows).all() and (sample := self._coarse_inputs):
            features = np.zeros((len(is_selected), sample.features.shape[1]))
            features[needed_rows - rows.start] = sample.features[self._coarse_rows.searchsorted(needed_rows)]
            return sample._replace(features=features)
        for inputs in self._blocks or ():
            self._row_count += len(inputs.features)
            if self._row_count == rows.stop:
                return inputs
        raise InvalidInputError("the features changed while they were read", kind=FailureKind.CHANGED_INPUT)

    def finish_pass(self) -> None:
        """Only the end of a pass shows that it has read the same version as the upload."""
        if self._blocks and self._row_count:
            collections.deque(self._blocks, 0)

    def close(self) -> None:
        if self._blocks:
            self._blocks.close()
