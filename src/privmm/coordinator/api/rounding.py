"""The check of a job's tolerance at submission, from a proven bound on the error of rounding its inputs.

With known values a, b and true values a + e, b + f, entry (i, j) is off by at most

    sum_k |a[i,k]| |f[k,j]|  +  sum_k |e[i,k]| (|b[k,j]| + |f[k,j]|).

The coordinator computes that, and the scores, for a sample of rows. It bounds the other rows from the norms
in a's record. All quantities are in units of the stored integers, unless a comment says otherwise.
"""

import asyncio
import math
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import RESIDUAL_UNIT, Scales, read_scales
from privmm.chunks.transfer import ChunkTransfer
from privmm.metadata.records import MatrixRecord
from privmm.protocol.api import (
    ENTRIES_PER_SAMPLED_SCORE,
    MAX_FRACTIONAL_BITS,
    MAX_PRECISION_BITS,
    MAX_SAMPLE_ENTRY_COUNT,
    count_sample_rows,
)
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

INT64_MAX = 2**63 - 1
_FLOAT_MARGIN = 1 + 2.0**-20
"""Covers the float64 error of a sum of 2**31 non-negative terms."""
_PARSING_ERROR = 2.0**-51
"""Relative. A decimal text's rounding error is measured on the nearest float64."""
_MAX_READ_ENTRY_COUNT = 4 * MAX_SAMPLE_ENTRY_COUNT
"""Of a left factor. A row of the sample costs the read of its whole chunks."""

MatrixPair = tuple[MatrixRecord, MatrixRecord]


class Verdict(NamedTuple):
    error_bound: float | None = 0.0
    """In real units. None if the client bounds the scores."""
    refusal: Refusal | None = None


def get_norms(matrix: MatrixRecord) -> tuple[int, int, int]:
    """Return bounds on the largest magnitude, row sum and column sum."""
    if (norms := matrix.statistics) is None:
        magnitude = 1 << matrix.value_bits - 1
        return magnitude, magnitude * matrix.shape[1], magnitude * matrix.shape[0]
    return int(norms.max_magnitude), int(norms.max_row_sum), int(norms.max_column_sum)


def compute_max_magnitude(a: MatrixRecord, b: MatrixRecord) -> int:
    """Bound a product's entries by Hölder's inequality, with the maximum norm on either side."""
    (a_magnitude, a_row_sum, _), (b_magnitude, _, b_column_sum) = get_norms(a), get_norms(b)
    return min(a_row_sum * b_magnitude, a_magnitude * b_column_sum)


class _Block(NamedTuple):
    values: Floats
    """With their residuals."""
    residuals: Floats | None
    errors: Floats | None
    """Bounds on what remains to the true values."""


class _Operand:
    def __init__(self, matrix: MatrixRecord, scales: Scales) -> None:
        self.matrix, self.scales = matrix, scales
        unit = 2.0**-matrix.fractional_bits
        self.max_error = matrix.max_rounding_error / unit
        self.underflow_sum = matrix.underflow.magnitude_sum / unit if matrix.underflow else math.inf
        if matrix.scaling and matrix.max_rounding_error:
            self.max_error, self.underflow_sum = 1.0, math.inf if self.underflow_sum else 0.0
        self.underflow_sum = self.underflow_sum if self.max_error else 0.0

    def get_unrefined_error(self) -> float:
        return self.max_error and self.max_error + _PARSING_ERROR * get_norms(self.matrix)[0]

    def create_block(self, integers: NDArray[Any], index: Any) -> _Block:
        """`integers` are the matrix's entries at `index`."""
        values, residuals, max_error = integers.astype(np.float64), None, self.max_error
        if not max_error:
            return _Block(values, None, None)
        if self.scales.residuals is not None:
            residuals = np.frombuffer(self.scales.residuals, np.int8).reshape(self.matrix.shape)[index]
            residuals, max_error = residuals * RESIDUAL_UNIT, min(max_error, RESIDUAL_UNIT)
            values += residuals
        errors = np.where(values, max_error, min(max_error, self.underflow_sum))
        return _Block(values, residuals, errors + _PARSING_ERROR * np.abs(values))


class _Sample(NamedTuple):
    a: _Operand
    rows: Indexes
    block: _Block


async def _read_operand(transfer: ChunkTransfer, matrix: MatrixRecord) -> _Operand:
    has_scales = matrix.scaling or matrix.max_rounding_error
    return _Operand(matrix, await read_scales(transfer, matrix.label_chunks if has_scales else ()))


async def _read_sample(transfer: ChunkTransfer, a: MatrixRecord, row_count: int) -> _Sample:
    ranges = sorted({chunk.rows for chunk in a.chunks})[
        :: math.ceil(math.prod(a.shape) / _MAX_READ_ENTRY_COUNT)
    ]
    rows = np.concatenate([np.arange(*bounds) for bounds in ranges])
    rows = rows[select_evenly(len(rows), row_count)]
    integers = np.empty((len(rows), a.shape[1]), np.int64)
    for chunk in a.chunks:
        selection = slice(*np.searchsorted(rows, chunk.rows))
        if len(rows[selection]):
            values = await transfer.read_region([chunk], chunk.rows, chunk.columns)
            integers[selection, slice(*chunk.columns)] = values[rows[selection] - chunk.rows[0]]
    operand = await _read_operand(transfer, a)
    return _Sample(operand, rows, await asyncio.to_thread(operand.create_block, integers, rows))


class _Weights:
    """The norms of each column of `b`, and its products with samples of left factors."""

    def __init__(self, b: _Operand, samples: list[_Sample]) -> None:
        self._b, self._samples = b, samples
        column_count = b.matrix.shape[1]
        self._sums, self._nonzero_counts = np.zeros((2, column_count))
        self._minima = np.full(column_count, np.inf)
        self._products = [np.zeros((3, len(sample.rows), column_count)) for sample in samples]
        """For each sample: the scores, the part of them that the residuals give, and bounds on the rest."""

    def add_chunk(self, integers: NDArray[Any], rows: slice, columns: slice) -> None:
        magnitudes, b = np.abs(integers, dtype=np.float64), self._b.create_block(integers, (rows, columns))
        self._sums[columns] += magnitudes.sum(axis=0)
        self._nonzero_counts[columns] += np.count_nonzero(integers, axis=0)
        minima = magnitudes.min(axis=0, where=integers != 0, initial=np.inf)
        self._minima[columns] = np.minimum(self._minima[columns], minima)
        for sample, products in zip(self._samples, self._products, strict=True):
            (scores, shifts, bounds), a = products[:, :, columns], sample.block
            scores += a.values[:, rows] @ b.values
            if b.residuals is not None:
                shifts += a.values[:, rows] @ b.residuals
            if a.residuals is not None:
                shifts += a.residuals[:, rows] @ integers.astype(np.float64)
            if b.errors is not None:
                bounds += np.abs(a.values[:, rows]) @ b.errors
            if a.errors is not None:
                bounds += a.errors[:, rows] @ (np.abs(b.values) + (0 if b.errors is None else b.errors))

    def check_sample(self, index: int, tolerance: float | None) -> Verdict:
        (a, rows, _), b = self._samples[index], self._b
        scores, shifts, bounds = self._products[index]
        row_units = a.scales.get_units(a.matrix.shape[0]) * 2.0**-a.matrix.fractional_bits
        column_units = b.scales.get_units(b.matrix.shape[1]) * 2.0**-b.matrix.fractional_bits
        bounds = bounds + np.abs(shifts)
        units = np.outer(row_units[rows], column_units)
        scores = scores * units  # In real units, like the limits.
        spreads = compute_spreads(scores[select_evenly(len(rows), SPREAD_ROW_COUNT)])
        limits = RELATIVE_LIMIT * np.maximum(np.abs(scores), spreads)
        if len(rows) < a.matrix.shape[0]:
            # Rare codes may give no spread. Then it must suffice that each term meets the tolerance.
            are_terms_precise = (b.get_unrefined_error() <= RELATIVE_LIMIT * self._minima) & (
                a.max_error == b.underflow_sum == 0
            )
            other_limits = np.where((spreads == 0) & are_terms_precise, np.inf, RELATIVE_LIMIT * spreads)
            rows, limits = np.append(rows, -1), np.vstack([limits, other_limits])
            bounds = np.vstack([bounds, self._bound_any_row(a)])
            units = np.vstack([units, row_units.max() * column_units])
        bounds *= _FLOAT_MARGIN * units
        if b.matrix.underflow and not b.matrix.underflow.has_zeroed_column:
            bounds[:, self._nonzero_counts == 0] = 0
        limits = limits if tolerance is None else np.full_like(bounds, tolerance)
        check, error_bound = LimitCheck(), float(bounds.max())
        check.add_rows(rows, bounds, limits)
        if not check.max_ratio:
            return Verdict(error_bound)
        limits = np.where(limits > 0, limits, bounds * RELATIVE_LIMIT**2)
        limits = np.divide(limits, units, out=np.full_like(limits, np.inf), where=bounds > 0).min(axis=0)
        more_bits = None if tolerance == 0 else self._suggest_bits(a, limits)
        return Verdict(error_bound, check.create_refusal(error_bound, more_bits))

    def _bound_any_row(self, a: _Operand) -> Floats:
        (magnitude, row_sum, _), inner_count = get_norms(a.matrix), a.matrix.shape[1]
        b_error = self._b.get_unrefined_error()
        error_sums = b_error * self._nonzero_counts + min(self._b.underflow_sum, b_error * inner_count)
        b_term = np.minimum(b_error * row_sum, float(magnitude) * error_sums)
        return np.asarray(b_term + a.get_unrefined_error() * (self._sums + error_sums))

    def _suggest_bits(self, a: _Operand, limits: Floats) -> str | None:
        """Give each rounded side a quarter of `limits`, with every one of its entries off by half a unit."""
        gains: tuple[Floats, float] = (
            self._sums + a.matrix.shape[1],
            get_norms(a.matrix)[1] + a.matrix.shape[1] * a.max_error,
        )
        advice, magnitude = [], max(1, compute_max_magnitude(a.matrix, self._b.matrix))
        for side, operand, gain in (("a", a, gains[0]), ("b", self._b, gains[1])):
            matrix, ratio = operand.matrix, 2 * float(np.max(gain / limits))
            if not operand.max_error or ratio <= 1:
                continue
            extra_bits = math.ceil(math.log2(min(ratio, 2.0**64)))
            magnitude <<= extra_bits
            value_bits = (get_norms(matrix)[0] + 1).bit_length() + extra_bits + 1
            if matrix.scaling:
                bits, max_bits = matrix.value_bits + extra_bits, MAX_PRECISION_BITS
                advice.append(f"{side} needs precision_bits={bits}")
            else:
                bits, max_bits = matrix.fractional_bits + extra_bits, MAX_FRACTIONAL_BITS
                width = f" and value_bits={value_bits}" if value_bits > matrix.value_bits else ""
                advice.append(f"{side} needs fractional_bits={bits}{width} (it has {matrix.fractional_bits})")
            if bits > max_bits or value_bits > 64 or magnitude > INT64_MAX:
                return None
        return f"Input {' and '.join(advice)}" if advice else None


def _group_left_factors(pairs: Iterable[MatrixPair]) -> Iterator[list[tuple[MatrixRecord, int]]]:
    """Yield left factors with their samples' row counts. A right factor is read once for each group."""
    widths: dict[str, tuple[MatrixRecord, int]] = {}
    for a, b in pairs:
        widths[a.id] = a, max(b.shape[1], widths.get(a.id, (a, 0))[1])
    group: list[tuple[MatrixRecord, int]] = []
    entry_count = 0
    for a, column_count in widths.values():
        row_count = count_sample_rows(*a.shape, column_count)
        size = row_count * (a.shape[1] + ENTRIES_PER_SAMPLED_SCORE * column_count)
        if group and entry_count + size > MAX_SAMPLE_ENTRY_COUNT:
            yield group
            group, entry_count = [], 0
        group.append((a, row_count))
        entry_count += size
    yield group


async def check_rounding(
    transfer: ChunkTransfer, pairs: Iterable[MatrixPair], tolerance: float | None
) -> dict[tuple[str, str], Verdict]:
    """Return the verdict on each pair, by matrix IDs."""
    verdicts: dict[tuple[str, str], Verdict] = {}
    rounded_pairs: dict[tuple[str, str], MatrixPair] = {}
    for a, b in pairs:
        is_centred = a.scaling is not None and a.scaling.feature_scale_id != ""
        verdicts[a.id, b.id] = Verdict(None) if is_centred else Verdict()
        if not is_centred and (a.max_rounding_error or b.max_rounding_error) and 0 not in a.shape + b.shape:
            rounded_pairs[a.id, b.id] = a, b
    for group in _group_left_factors(rounded_pairs.values()):
        samples_by_id = {a.id: await _read_sample(transfer, a, row_count) for a, row_count in group}
        for b in {b.id: b for a, b in rounded_pairs.values() if a.id in samples_by_id}.values():
            a_ids = [a_id for a_id in samples_by_id if (a_id, b.id) in rounded_pairs]
            weights = _Weights(await _read_operand(transfer, b), [samples_by_id[a_id] for a_id in a_ids])
            for chunk in b.chunks:
                integers = await transfer.read_region([chunk], chunk.rows, chunk.columns)
                await asyncio.to_thread(
                    weights.add_chunk, integers, slice(*chunk.rows), slice(*chunk.columns)
                )
            for index, a_id in enumerate(a_ids):
                verdicts[a_id, b.id] = await asyncio.to_thread(weights.check_sample, index, tolerance)
    return verdicts
