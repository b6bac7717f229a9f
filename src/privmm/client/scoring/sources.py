"""Features and weights as they are uploaded, after their alignment and scaling."""

import hashlib
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.labels import Labels, Refusals
from privmm.chunks.scales import BOUND_DTYPE, CENTRE_DTYPE
from privmm.client.formats import MatrixSource
from privmm.client.formats.bands import Band, assemble_rows
from privmm.client.formats.source import regroup_rows
from privmm.client.formats.spools import Spool
from privmm.client.scoring.factors import Factor
from privmm.client.scoring.scaling import IntegerRange, compute_error_bounds, round_rows
from privmm.client.upload import UploadSource
from privmm.errors import FailureKind, InvalidInputError
from privmm.metadata.records import Scaling, Underflow
from privmm.tolerance import Floats, Indexes

_TILE_ENTRY_COUNT = 1 << 16
"""Fits in the L2 cache. With fewer, the calls of NumPy dominate."""
_BLOCK_ENTRY_COUNT = 1 << 20


class ScaledLabels(Labels, frozen=True, kw_only=True):
    """With the fields of Scales."""

    exponents: bytes
    error_bounds: bytes | None = None
    is_exact: bool = False
    centres: bytes | None = None
    is_disputed: bool = False
    source_digests: frozenset[bytes]


def compute_scale_id(factors: Floats | None) -> str:
    return "" if factors is None else hashlib.sha256(np.array(factors, "<f8").tobytes()).hexdigest()[:24]


def _describe_scaling(scaling: Scaling, source: MatrixSource, is_rounded: bool) -> dict[str, Any]:
    """Return the fields of CommitRequest. The error is in units of the integers.

    A matrix with feature scales states none, because the client bounds its products.
    """
    has_error = (is_rounded or source.max_rounding_error > 0) and not scaling.feature_scale_id
    return {"max_rounding_error": float(has_error), "underflow": Underflow(0.0, False), "scaling": scaling}


class FixedFeatures(UploadSource):
    """Has the columns `features.uploaded_names`, and the intercept's column of ones if `intercept` is set."""

    def __init__(self, source: MatrixSource, features: Factor, intercept: str | None) -> None:
        super().__init__(source)
        self._intercept, self._names = intercept, features.uploaded_names
        self._source_columns: Indexes | None = None
        """For each of those names, its column in the source, or -1."""
        if self._names is not None:
            indexes = {name: index for index, name in enumerate(source.get_feature_axis().labels or ())}
            self._source_columns = np.array([indexes.get(name, -1) for name in self._names])
            self.column_count = len(self._names)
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
        return map(self.arrange_columns, self.source.iterate_blocks(row_count))

    def arrange_columns(self, block: NDArray[Any], out: NDArray[Any] | None = None) -> NDArray[Any]:
        """Return the rows `block` of the source with the columns that are uploaded, in `out` if given."""
        if self._source_columns is not None:
            block = block.take(self._source_columns, axis=1)
            block[:, self._source_columns < 0] = 0
        if out is None:
            if self._intercept is None:
                return block
            out = np.empty((len(block), self.column_count), block.dtype)
        out[:, : block.shape[1]] = block
        if self._intercept is not None:
            out[:, -1] = 1 << self.source.fractional_bits
        return out

    def get_labels(self) -> Labels:
        labels = super().get_labels()
        # The weights were aligned by name, and are stored without their row IDs.
        refusals = msgspec.structs.replace(labels.refusals, reordered_labels=None)
        labels = msgspec.structs.replace(labels, refusals=refusals)
        if self._names is not None:
            labels = msgspec.structs.replace(
                labels, column_names=list(self._names), has_default_column_names=False
            )
        if self._intercept is None or labels.column_names is None:
            return labels
        return msgspec.structs.replace(labels, column_names=[*labels.column_names, self._intercept])


class ScaledFeatures(FixedFeatures):
    """Uploads (value - centre) * factor. Without `factors`, the features keep their units."""

    def __init__(
        self,
        source: MatrixSource,
        features: Factor,
        intercept: str | None,
        centres: Floats | None,
        factors: Floats | None,
        limits: IntegerRange,
        is_disputed: bool,
    ) -> None:
        super().__init__(source, features, intercept)
        self._features, self._is_disputed = features, is_disputed
        self.value_bits = limits.value_bits
        self._centres, self._factors, self._limits = centres, factors, limits
        self._exponents = bytearray()
        self._is_rounded = False

    def iterate_blocks(self, row_count: int) -> Iterator[NDArray[Any]]:
        blocks = self.source.iterate_blocks(1 + _BLOCK_ENTRY_COUNT // max(1, self.column_count))
        # On several threads, contention for the GIL triples the CPU time and saves no wall time.
        return regroup_rows(map(self._round_block, blocks), row_count)

    def get_labels(self) -> Labels:
        return ScaledLabels(
            **msgspec.structs.asdict(super().get_labels()),
            exponents=bytes(self._exponents),
            is_exact=not self.source.max_rounding_error,
            centres=None if self._centres is None else self._centres.astype(CENTRE_DTYPE).tobytes(),
            is_disputed=self._is_disputed,
            source_digests=frozenset([self._features.source_digest]),
        )

    def get_fields(self) -> dict[str, Any]:
        scaling = Scaling("rows", compute_scale_id(self._factors), self._limits.max_norm)
        return _describe_scaling(scaling, self.source, self._is_rounded)

    def _round_block(self, block: NDArray[Any]) -> NDArray[Any]:
        height = min(len(block), 1 + _TILE_ENTRY_COUNT // max(1, self.column_count))
        buffer = np.empty((height, self.column_count))
        integers = np.empty((len(block), self.column_count), self._limits.dtype)
        for start in range(0, len(block), height):
            tile = block[start : start + height]
            values = self.arrange_columns(tile, buffer[: len(tile)])
            if self._centres is not None:
                values -= self._centres
            if self._factors is not None:
                values *= self._factors
            self._exponents += round_rows(values, self._limits, integers[start : start + height]).tobytes()
        if not self._is_rounded and integers.any():
            self._is_rounded = True
        return integers


class FixedWeights(UploadSource):
    """`bands` are aligned with the features. They need `row_ids` only to show a complete match."""

    def __init__(self, source: MatrixSource, row_count: int, bands: list[Band]) -> None:
        super().__init__(source)
        self.row_count: int = row_count
        self.bands = bands
        self.row_ids: list[str] | None = None

    def iterate_blocks(self, row_count: int) -> Iterator[NDArray[Any]]:
        bands = self.bands or [[np.empty((self.row_count, 0), np.int8)]]
        return regroup_rows(assemble_rows(bands, row_count), row_count)

    def get_labels(self) -> Labels:
        refusals = Refusals(undeclared_columns=self.source.refusals.undeclared_columns)
        return Labels(row_ids=self.row_ids, column_names=super().get_labels().column_names, refusals=refusals)


class ScaledWeights(FixedWeights):
    """Uploads weight / factor. Without `factors`, the features are neither scaled nor centred."""

    def __init__(
        self,
        source: MatrixSource,
        row_count: int,
        bands: Iterable[Floats],
        factors: Floats | None,
        limits: IntegerRange,
        spool: Spool,
        source_digest: bytes,
    ) -> None:
        super().__init__(source, row_count, [])
        self.value_bits, self._source_digest = limits.value_bits, source_digest
        self._exponents, error_bounds, is_rounded = b"", b"", False
        divisors = np.ones(row_count) if factors is None else factors
        for values in bands:
            if values[divisors == 0].any():
                raise InvalidInputError(
                    "the weights changed while they were read", kind=FailureKind.CHANGED_INPUT
                )
            errors = values.T / np.where(divisors > 0, divisors, 1.0)
            integers = np.empty_like(errors, limits.dtype)
            self._exponents += round_rows(errors, limits, integers).tobytes()
            errors -= integers
            error_bounds += compute_error_bounds(integers, errors, limits).astype(BOUND_DTYPE).tobytes()
            is_rounded = is_rounded or bool(errors.any())
            self.bands.append([spool.store_array(integers.T)])
        self._error_bounds = None if factors is None else error_bounds
        scaling = Scaling("columns", compute_scale_id(factors), limits.max_norm)
        self._fields = _describe_scaling(scaling, source, is_rounded)

    def get_labels(self) -> Labels:
        return ScaledLabels(
            **msgspec.structs.asdict(super().get_labels()),
            exponents=self._exponents,
            error_bounds=self._error_bounds,
            source_digests=frozenset([self._source_digest]),
        )

    def get_fields(self) -> dict[str, Any]:
        return self._fields
