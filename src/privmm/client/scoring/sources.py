"""Features and weights as they are uploaded, after their alignment and scaling."""

import hashlib
import sys
from collections.abc import Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.scales import Exponents, encode_exponents
from privmm.client.formats import MatrixSource
from privmm.client.formats.parallel import map_in_threads
from privmm.client.labels import Labels
from privmm.client.scoring.scaling import (
    FeatureScales,
    Floats,
    IntegerRange,
    RoundedRows,
    centre_weights,
    round_rows,
)
from privmm.client.upload import UploadSource
from privmm.errors import InvalidInputError
from privmm.metadata.records import Scaling, Underflow

_TILE_ENTRY_COUNT = 1 << 17


class ScaledLabels(Labels, frozen=True, kw_only=True):
    exponents: bytes


def compute_scale_id(scales: FeatureScales | None) -> str:
    return "" if scales is None else hashlib.sha256(np.array(scales, "<f8").tobytes()).hexdigest()[:24]


def _get_min_error(source: MatrixSource) -> float:
    """A value that float64 does not hold makes a matrix inexact, whatever its scaling."""
    return sys.float_info.min if source.max_rounding_error else 0.0


class FixedFeatures(UploadSource):
    """Appends the intercept's column of ones, if `intercept` names one."""

    def __init__(self, source: MatrixSource, intercept: str | None) -> None:
        super().__init__(source)
        self._intercept = intercept
        self.column_count += intercept is not None
        if (
            intercept is not None
            and source.dtype.kind == "i"
            and source.fractional_bits > self.value_bits - 2
        ):
            raise InvalidInputError(
                f"intercept needs a feature of 1, which takes value_bits={source.fractional_bits + 2}"
            )

    def iterate_blocks(self, row_count: int) -> Iterator[NDArray[Any]]:
        for block in self.source.iterate_blocks(row_count):
            if self._intercept is not None:
                block = np.pad(block, ((0, 0), (0, 1)), constant_values=1 << self.source.fractional_bits)
            yield block

    def get_labels(self) -> Labels:
        labels = msgspec.structs.replace(super().get_labels(), may_hide_ids=False)
        if self._intercept is None or labels.column_names is None:
            return labels
        return msgspec.structs.replace(labels, column_names=[*labels.column_names, self._intercept])


class ScaledFeatures(FixedFeatures):
    def __init__(
        self, source: MatrixSource, intercept: str | None, scales: FeatureScales | None, limits: IntegerRange
    ) -> None:
        super().__init__(source, intercept)
        self.value_bits = limits.value_bits
        self._scales, self._limits = scales, limits
        self._exponents: list[Exponents] = [np.empty(0, np.int32)]
        self._maxima = np.zeros(4)
        """Over rows, in real units: the magnitude, the sum of magnitudes, the error and the underflow."""

    def iterate_blocks(self, row_count: int) -> Iterator[NDArray[Any]]:
        height = 1 + _TILE_ENTRY_COUNT // max(1, self.column_count)
        for block in super().iterate_blocks(row_count):
            tiles = [block[start : start + height] for start in range(0, len(block), height)]
            results = list((map_in_threads if len(tiles) > 1 else map)(self._round_tile, tiles))
            self._exponents += [rows.exponents for rows, _ in results]
            self._maxima = np.max([self._maxima, *(maxima for _, maxima in results)], axis=0)
            yield np.concatenate([rows.integers for rows, _ in results])

    def get_labels(self) -> Labels:
        exponents = encode_exponents(np.concatenate(self._exponents))
        return ScaledLabels(**msgspec.structs.asdict(super().get_labels()), exponents=exponents)

    def get_fields(self) -> dict[str, Any]:
        max_magnitude, max_row_sum, max_error, underflow_sum = self._maxima.tolist()
        errors = np.zeros(0) if self._scales is None else self._scales.get_feature_errors()
        precision_bits, _, max_norm = self._limits
        scale_id = compute_scale_id(self._scales)
        return {
            "max_rounding_error": max(max_error + float(errors.max(initial=0)), _get_min_error(self.source)),
            "underflow": Underflow(underflow_sum + float(errors.sum()), has_zeroed_column=True),
            "scaling": Scaling("rows", scale_id, max_magnitude, max_row_sum, precision_bits, max_norm),
        }

    def _round_tile(self, values: Floats) -> tuple[RoundedRows, Floats]:
        values = values.copy() if self._scales is None else self._scales.scale_features(values)
        rows = round_rows(values, self._limits)
        magnitudes = np.abs(rows.integers)
        norms = [
            magnitudes.max(axis=1, initial=0),
            magnitudes.sum(axis=1),
            rows.max_errors,
            rows.underflow_sums,
        ]
        return rows, np.ldexp(np.array(norms, np.float64), rows.exponents).max(axis=1)


class FixedWeights(UploadSource):
    """`values` are aligned with the features, so they need no row IDs."""

    def __init__(self, source: MatrixSource, values: NDArray[Any]) -> None:
        super().__init__(source)
        self.row_count = len(values)
        self._values = values

    def iterate_blocks(self, row_count: int) -> Iterator[NDArray[Any]]:
        return (self._values[start : start + row_count] for start in range(0, len(self._values), row_count))

    def get_labels(self) -> Labels:
        return Labels(column_names=self.source.column_names)


class ScaledWeights(FixedWeights):
    def __init__(
        self, source: MatrixSource, values: Floats, scales: FeatureScales | None, limits: IntegerRange
    ) -> None:
        centres, factors = scales or (np.zeros(len(values)), np.ones(len(values)))
        values, intercept_errors = centre_weights(values, centres)
        if values[factors == 0].any():
            raise InvalidInputError("the weights changed while they were read")
        divisors = np.where(factors > 0, factors, 1.0)
        columns = round_rows(values.T / divisors, limits)
        if centres.any():
            errors = np.ldexp(intercept_errors / divisors[-1], -columns.exponents)
            columns = columns._replace(
                max_errors=columns.max_errors + errors, underflow_sums=columns.underflow_sums + errors
            )
        super().__init__(source, columns.integers.T)
        self.value_bits = limits.value_bits
        self._columns = columns
        self._scaling = Scaling(
            "columns",
            compute_scale_id(scales),
            precision_bits=limits.precision_bits,
            max_norm=limits.max_norm,
        )

    def get_labels(self) -> Labels:
        exponents = encode_exponents(self._columns.exponents)
        return ScaledLabels(**msgspec.structs.asdict(super().get_labels()), exponents=exponents)

    def get_fields(self) -> dict[str, Any]:
        columns = self._columns
        has_zeroed_column = bool(columns.underflow_sums[~columns.integers.any(axis=1)].any())
        return {
            "max_rounding_error": float(columns.max_errors.max(initial=_get_min_error(self.source))),
            "underflow": Underflow(float(columns.underflow_sums.max(initial=0)), has_zeroed_column),
            "scaling": self._scaling,
        }
