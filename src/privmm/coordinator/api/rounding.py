"""The proven bound on the error that rounding the inputs causes in a product, and its tolerance.

With stored values a, b and true values a - e, b - f, entry (i, j) is off by at most

    sum_k |a[i,k]| |f[k,j]|  +  sum_k |e[i,k]| (|b[k,j]| + |f[k,j]|).

Each sum is bounded for each column j by the smallest of several applications of Hölder's inequality.
Everything here depends on values, so it stays on the trusted side.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import read_exponents
from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import InvalidInputError
from privmm.metadata.records import Chunk, MatrixRecord
from privmm.protocol.api import DEFAULT_RELATIVE_TOLERANCE, MAX_SAMPLE_ENTRY_COUNT

_FLOAT_MARGIN = 1 + 2.0**-20
"""Covers the float64 error of a sum of 2**31 non-negative terms."""
_PARSING_ERROR = 2.0**-52
"""Relative. A decimal text's rounding error is measured on the nearest float64."""
_MAX_GROUP_ENTRY_COUNT = 1 << 22

Vector = NDArray[np.float64]
MatrixPair = tuple[MatrixRecord, MatrixRecord]


@dataclass(frozen=True)
class _Errors:
    """Bounds on a matrix's rounding errors. The `zero` fields concern the entries that are stored as 0."""

    maximum: float
    zero_maximum: float
    zero_sum: float
    has_zeroed_column: bool


@dataclass(frozen=True)
class _Features:
    """Magnitudes of a left factor. `means` is an estimate if it was sampled; the others are upper bounds."""

    matrix: MatrixRecord
    means: Vector
    maxima: Vector
    max_row_sum: float
    max_nonzero_count: int


def is_rounded(pair: MatrixPair) -> bool:
    return any(matrix.max_rounding_error for matrix in pair)


def _get_norms(matrix: MatrixRecord) -> tuple[float, float, float]:
    """Return bounds on the largest magnitude, row sum and column sum, in real units.

    The errors and norms of a matrix with scaled columns are in units of its integers.
    """
    if matrix.scaling and matrix.scaling.axis == "rows":
        return matrix.scaling.max_magnitude, matrix.scaling.max_row_sum, math.inf
    unit, statistics = 2.0**-matrix.fractional_bits, matrix.statistics
    if statistics is None:
        magnitude = unit * 2.0 ** (matrix.value_bits - 1)
        return magnitude, magnitude * matrix.shape[1], magnitude * matrix.shape[0]
    norms = (statistics.max_magnitude, statistics.max_row_sum, statistics.max_column_sum)
    magnitude, row_sum, column_sum = (unit * int(norm) for norm in norms)
    return magnitude, row_sum, column_sum


def _get_errors(matrix: MatrixRecord) -> _Errors:
    if not matrix.max_rounding_error:
        return _Errors(0.0, 0.0, 0.0, False)
    maximum = matrix.max_rounding_error + _PARSING_ERROR * _get_norms(matrix)[0]
    if matrix.underflow is None:
        return _Errors(maximum, maximum, maximum * matrix.shape[0] * matrix.shape[1], True)
    zero_sum = matrix.underflow.magnitude_sum
    return _Errors(maximum, min(maximum, zero_sum), zero_sum, matrix.underflow.has_zeroed_column)


def compute_norm_bound(a: MatrixRecord, b: MatrixRecord) -> float:
    """Return a coarser bound that reads no values, for a job whose record has none."""
    a_error, b_error = _get_errors(a).maximum, _get_errors(b).maximum
    return _FLOAT_MARGIN * (_get_norms(a)[1] * b_error + a_error * (_get_norms(b)[2] + a.shape[1] * b_error))


async def _read_units(transfer: ChunkTransfer, matrix: MatrixRecord, count: int) -> Vector:
    """Return the scale of each of the `count` rows of a left factor, or columns of a right one."""
    if matrix.scaling is None:
        return np.broadcast_to(1.0, count)
    return np.asarray(np.ldexp(1.0, await read_exponents(transfer, matrix.label_chunks, count)))


async def _read_magnitudes(
    transfer: ChunkTransfer, matrix: MatrixRecord, chunks: Iterable[Chunk]
) -> AsyncIterator[tuple[slice, slice, Vector]]:
    for chunk in chunks:
        values = await transfer.read_region([chunk], chunk.rows, chunk.columns)
        magnitudes = await asyncio.to_thread(_scale_magnitudes, values, matrix.fractional_bits)
        yield slice(*chunk.rows), slice(*chunk.columns), magnitudes


def _scale_magnitudes(values: NDArray[np.int64], fractional_bits: int) -> Vector:
    magnitudes: Vector = np.multiply(values, 2.0**-fractional_bits, dtype=np.float64)
    np.abs(magnitudes, out=magnitudes)
    return magnitudes


async def _read_features(transfer: ChunkTransfer, a: MatrixRecord) -> _Features:
    """Read `a`, or evenly spaced rows of it if it has more than MAX_SAMPLE_ENTRY_COUNT entries."""
    row_count, column_count = a.shape
    step = max(1, math.ceil(row_count * column_count / MAX_SAMPLE_ENTRY_COUNT))
    chunks_by_rows: dict[tuple[int, int], list[Chunk]] = {}
    for chunk in a.chunks:
        chunks_by_rows.setdefault(chunk.rows, []).append(chunk)
    row_ranges = sorted(chunks_by_rows)[::step]
    sums, maxima, nonzero_count = np.zeros(column_count), np.zeros(column_count), 0

    units = await _read_units(transfer, a, row_count)

    def add_chunk(rows: slice, columns: slice, magnitudes: Vector) -> NDArray[np.intp]:
        if a.scaling:
            magnitudes *= units[rows, None]
        sums[columns] += magnitudes.sum(axis=0)
        maxima[columns] = np.maximum(maxima[columns], magnitudes.max(axis=0))
        return np.asarray(np.count_nonzero(magnitudes, axis=1))

    for rows in row_ranges:
        counts = np.zeros(rows[1] - rows[0], np.intp)
        async for block in _read_magnitudes(transfer, a, chunks_by_rows[rows]):
            counts += await asyncio.to_thread(add_chunk, *block)
        nonzero_count = max(nonzero_count, int(counts.max()))
    read_count = sum(stop - start for start, stop in row_ranges)
    max_magnitude, max_row_sum, _ = _get_norms(a)
    if read_count < row_count:
        maxima[:], nonzero_count = max_magnitude, column_count
    return _Features(a, sums / max(1, read_count), maxima, max_row_sum, nonzero_count)


class _Weights:
    """For each column of `b`: its norms, and its sums over the features of each left factor."""

    def __init__(self, b: MatrixRecord, units: Vector, features: Sequence[_Features]) -> None:
        self._units = units
        self.matrix = b
        self.sums, self.maxima = np.zeros((2, b.shape[1]))
        self.typical_sums, self.nonzero_maxima_sums = np.zeros((2, len(features), b.shape[1]))
        self._features = features

    def add_chunk(self, rows: slice, columns: slice, magnitudes: Vector) -> None:
        self.sums[columns] += magnitudes.sum(axis=0)
        self.maxima[columns] = np.maximum(self.maxima[columns], magnitudes.max(axis=0))
        self.typical_sums[:, columns] += np.array([item.means[rows] for item in self._features]) @ magnitudes
        maxima = np.array([item.maxima[rows] for item in self._features])
        self.nonzero_maxima_sums[:, columns] += maxima @ np.sign(magnitudes, out=magnitudes)

    def check_tolerance(self, index: int, tolerance: float | None) -> float:
        """Return the bound for left factor `index`, or raise InvalidInputError if it passes `tolerance`."""
        features, typical_sums = self._features[index], self.typical_sums[index] * self._units
        bounds = self._compute_bounds(index) * self._units
        limits = (
            DEFAULT_RELATIVE_TOLERANCE * typical_sums
            if tolerance is None
            else np.full_like(bounds, tolerance)
        )
        if (bounds <= limits).all():
            return float(bounds.max())
        column = int(np.argmax(bounds - limits))
        origin = " (1% of the column's typical sum of |a| x |b|)" if tolerance is None else ""
        if tolerance is None:
            # Terms that were all rounded to 0 show no size, so a fraction of their bound stands for it.
            limits = np.where(limits > 0, limits, DEFAULT_RELATIVE_TOLERANCE * bounds / 16)
            tolerance = DEFAULT_RELATIVE_TOLERANCE * typical_sums[column]
        raise InvalidInputError(
            f"rounding the inputs may change a score in column {column} (zero-based) by up to "
            f"{bounds[column]:.3g}, above the tolerance of {tolerance:.3g}{origin}. "
            f"{self._suggest_bits(features, bounds, limits)}, or raise tolerance"
        )

    def _compute_bounds(self, index: int) -> Vector:
        features = self._features[index]
        a, b = _get_errors(features.matrix), _get_errors(self.matrix)
        zero_term = min(b.zero_maximum * features.maxima.sum(), b.zero_sum * features.maxima.max())
        b_term = np.minimum(
            b.maximum * features.max_row_sum, b.maximum * self.nonzero_maxima_sums[index] + zero_term
        )
        a_term = np.minimum(
            a.maximum * (self.sums + b.maximum * self.matrix.shape[0]),
            (a.maximum * features.max_nonzero_count + a.zero_sum) * (self.maxima + b.maximum),
        )
        is_true_zero = (self.maxima == 0) & (not b.has_zeroed_column)
        return np.where(is_true_zero, 0.0, _FLOAT_MARGIN * (a_term + b_term))

    def _suggest_bits(self, features: _Features, bounds: Vector, limits: Vector) -> str:
        """Give each rounded side a quarter of `limits`, with every one of its entries off by half a unit."""
        if not limits.any():
            return "Use inputs that need no rounding"
        is_limited, advice = limits > 0, []
        matrices = (features.matrix, self.matrix)
        if precisions := [
            item.scaling.precision_bits or item.value_bits for item in matrices if item.scaling
        ]:
            ratio = min(float(np.max(bounds[is_limited] / limits[is_limited])), 2.0**1000)
            return f"It needs precision_bits={precisions[0] + math.ceil(math.log2(2 * ratio))}: use that"
        for side, matrix, gains in (
            (
                "a",
                features.matrix,
                self.sums[is_limited] + self.matrix.max_rounding_error * len(features.means),
            ),
            (
                "b",
                self.matrix,
                features.max_row_sum + features.matrix.max_rounding_error * len(features.means),
            ),
        ):
            ratio = float(np.max(2 * gains / limits[is_limited]))
            if matrix.max_rounding_error and ratio > 2.0**matrix.fractional_bits:
                bits = math.ceil(math.log2(min(ratio, 2.0**1000)))
                advice.append(f"{side} needs fractional_bits={bits} (it has {matrix.fractional_bits})")
        return f"Input {' and '.join(advice) or 'values need more fractional_bits'}: use that"


async def check_rounding(
    transfer: ChunkTransfer, pairs: Iterable[MatrixPair], tolerance: float | None
) -> dict[tuple[str, str], float]:
    """Return the error bound of each pair, by matrix IDs. Refuse the first that passes `tolerance`."""
    bounds: dict[tuple[str, str], float] = {}
    matrices: dict[str, MatrixRecord] = {}
    b_ids_by_a_id: dict[str, list[str]] = {}
    for a, b in pairs:
        if (a.id, b.id) not in bounds and is_rounded((a, b)) and 0 not in (*a.shape, *b.shape):
            matrices |= {a.id: a, b.id: b}
            b_ids_by_a_id.setdefault(a.id, []).append(b.id)
        bounds[a.id, b.id] = 0.0
    for group in _group_left_factors(b_ids_by_a_id, matrices):
        features_by_b_id: dict[str, list[_Features]] = {}
        for a_id in group:
            features = await _read_features(transfer, matrices[a_id])
            for b_id in b_ids_by_a_id[a_id]:
                features_by_b_id.setdefault(b_id, []).append(features)
        for b_id, left_factors in features_by_b_id.items():
            b = matrices[b_id]
            weights = _Weights(b, await _read_units(transfer, b, b.shape[1]), left_factors)
            async for chunk in _read_magnitudes(transfer, weights.matrix, weights.matrix.chunks):
                await asyncio.to_thread(weights.add_chunk, *chunk)
            for index, features in enumerate(left_factors):
                bounds[features.matrix.id, b_id] = weights.check_tolerance(index, tolerance)
    return bounds


def _group_left_factors(
    b_ids_by_a_id: dict[str, list[str]], matrices: dict[str, MatrixRecord]
) -> list[list[str]]:
    """A right factor is read once for each group. A group's vectors have a bounded size."""
    groups: list[list[str]] = []
    entry_count = 0
    for a_id, b_ids in b_ids_by_a_id.items():
        size = max(max(matrices[b_id].shape) for b_id in b_ids)
        if not groups or entry_count + size > _MAX_GROUP_ENTRY_COUNT:
            groups.append([])
            entry_count = 0
        groups[-1].append(a_id)
        entry_count += size
    return groups
