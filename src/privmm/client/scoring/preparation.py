"""Turns the inputs of `multiply` or of a batch into the matrices to upload.

Without an intercept, unlisted weights or scaling, each input is uploaded as it is. Otherwise the weights
are aligned here, once for each layout of features, so that a feature and its weights get the same scale.
"""

import contextlib
import functools
import hashlib
import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.manifests import Matrix
from privmm.client.connection import Connection
from privmm.client.formats import MatrixSource
from privmm.client.hidden_labels import Operand, check_hidden_labels
from privmm.client.labels import Labels
from privmm.client.pairing import Pairer
from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.client.scoring.models import align_weights, create_operand, split_intercept
from privmm.client.scoring.modes import Mode
from privmm.client.scoring.options import ScoringOptions
from privmm.client.scoring.scaling import FeatureScales, Floats, choose_feature_scales
from privmm.client.scoring.sources import (
    FixedFeatures,
    FixedWeights,
    ScaledFeatures,
    ScaledWeights,
    compute_scale_id,
)
from privmm.client.upload import UploadSource
from privmm.errors import InvalidInputError

_SAMPLE_ENTRY_COUNT = 1 << 22

ResultT = TypeVar("ResultT")


class Layout(NamedTuple):
    """What the weights must be aligned with."""

    column_count: int
    column_names: tuple[str, ...] | None
    has_default_column_names: bool

    def create_operand(self) -> Operand:
        names = None if self.column_names is None else list(self.column_names)
        labels = Labels(column_names=names, has_default_column_names=self.has_default_column_names)
        return create_operand(labels, (1, self.column_count), np.empty((0, 0)), 0.0)


def _get_resolution(source: MatrixSource) -> float:
    return 0.0 if source.dtype.kind == "f" else 2.0**-source.fractional_bits


class Preparer:
    """Thread-safe. `features` and `weights` are all those of the batch, in the same order in every part."""

    def __init__(
        self,
        connection: Connection,
        scoring: ScoringOptions,
        features: Sequence[Factor],
        weights: Sequence[Factor],
    ) -> None:
        self._connection = connection
        self._scoring = scoring
        self._features, self._weights = features, weights
        self._results: dict[object, Any] = {}
        self._layouts: dict[Layout, Layout] = {}
        self._lock = threading.RLock()

    @property
    def mode(self) -> Mode:
        return self._memoize("mode", functools.partial(Mode, self._scoring, self._features, self._weights))

    @property
    def is_active(self) -> bool:
        return self._scoring.changes_model or self.mode.is_scaled

    def get_variant(self, features: Factor) -> str:
        """Return a key that is equal for features that can share their weights' matrices."""
        if not self.is_active:
            return ""
        layout = self._get_layout(features)

        def compute_variant() -> str:
            scale_id = compute_scale_id(self._get_scales(layout))
            fields = [layout, scale_id, self.mode.is_scaled, self._scoring.describe_model()]
            return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:12]

        return self._memoize(("variant", layout), compute_variant)

    def check_pair(self, features: Factor, weights: Factor) -> None:
        """Refuse features whose first row holds the weights' IDs, which only the unscaled values show."""
        if (
            self.is_active
            and self._get_layout(features).column_names is None
            and self._get_head(features).shape[0]
        ):
            check_hidden_labels(self._get_head(features), self._get_head(weights))

    @contextlib.contextmanager
    def open_input(self, factor: Factor, features: Factor) -> Iterator[UploadSource]:
        """Open `features` itself, or weights that are to be multiplied with it."""
        with (
            self._open_features(factor) if factor.side == "features" else self._open_weights(factor, features)
        ) as source:
            source.value_bits = max(source.value_bits, self.mode.get_min_value_bits(factor))
            yield source

    @contextlib.contextmanager
    def _open_features(self, features: Factor) -> Iterator[UploadSource]:
        is_scaled, intercept = self._is_scaled(features), self._scoring.intercept
        scales = self._get_scales(self._get_layout(features)) if self.is_active else None
        with features.open_source(is_scaled) as source:
            if not self.is_active:
                yield UploadSource(source)
            elif self._create_layout(
                UploadSource(source).get_labels(), source.column_count
            ) != self._get_layout(features):
                raise InvalidInputError("the features changed while they were read")
            elif is_scaled:
                limits = self.mode.get_integer_range(source.column_count + (intercept is not None))
                yield ScaledFeatures(source, intercept, scales, limits)
            else:
                yield FixedFeatures(source, intercept)

    @contextlib.contextmanager
    def _open_weights(self, weights: Factor, features: Factor) -> Iterator[UploadSource]:
        if not self.is_active:
            with weights.open_source() as source:
                yield UploadSource(source)
            return
        layout = self._get_layout(features)
        scales = self._get_scales(layout)
        source, values = self._read_weights(weights, layout)
        if self._is_scaled(weights):
            yield ScaledWeights(source, values, scales, self.mode.get_integer_range(len(values)))
        else:
            yield FixedWeights(source, values)

    def _memoize(self, key: object, compute: Callable[[], ResultT]) -> ResultT:
        with self._lock:
            if key not in self._results:
                try:
                    self._results[key] = compute()
                except InvalidInputError as error:
                    self._results[key] = error.with_traceback(None)
            if isinstance(result := self._results[key], InvalidInputError):
                raise InvalidInputError(str(result))
            return result  # type: ignore[no-any-return]

    def _is_scaled(self, factor: Factor) -> bool:
        return self.mode.is_scaled and factor.declared_bits is None

    def _create_layout(self, labels: Labels, column_count: int) -> Layout:
        names = labels.column_names
        if names is not None and self._scoring.intercept in names:
            raise InvalidInputError(f"the features have a column {self._scoring.intercept!r}: omit intercept")
        layout = Layout(
            column_count, None if names is None else tuple(names), labels.has_default_column_names
        )
        return self._layouts.setdefault(layout, layout)

    def _get_layout(self, features: Factor) -> Layout:
        def read_layout() -> Layout:
            if isinstance(features.source, Matrix):
                return self._create_layout(self._get_head(features).labels, features.source.shape[1])
            with features.open_source(self._is_scaled(features)) as source:
                return self._create_layout(UploadSource(source).get_labels(), source.column_count)

        return self._memoize(("layout", features), read_layout)

    def _get_head(self, factor: Factor) -> Operand:
        """Return the labels, with the first row of features or the first column of weights."""

        def read_head() -> Operand:
            if isinstance(factor.source, Matrix):
                return Pairer(self._connection).create_operand(factor.source)
            with factor.open_source(self._is_scaled(factor)) as source:
                if factor.side == "weights":
                    blocks = [block[:, :1].copy() for block in iterate_blocks(source)]
                else:
                    blocks = [
                        block.copy()
                        for block in itertools.islice(source.iterate_blocks(1), source.may_hide_ids)
                    ]
            values = np.concatenate(blocks) if blocks else np.empty((0, 0))
            labels = UploadSource(source).get_labels()
            if factor.side == "weights" and self._scoring.intercept in (labels.row_ids or []):
                labels, values, _ = split_intercept(labels, values, self._scoring)
            return create_operand(labels, (len(values), source.column_count), values, _get_resolution(source))

        return self._memoize(("head", factor), read_head)

    def _read_weights(self, weights: Factor, layout: Layout) -> tuple[MatrixSource, NDArray[Any]]:
        with weights.open_source(self._is_scaled(weights)) as source:
            values = np.concatenate(
                [np.empty((0, source.column_count), source.dtype), *iterate_blocks(source)]
            )
        labels = UploadSource(source).get_labels()
        return source, align_weights(
            layout.create_operand(), labels, values, _get_resolution(source), self._scoring
        )

    def _get_scales(self, layout: Layout) -> FeatureScales | None:
        """Return None if the features keep their units. Public ones would show the weights' scales."""
        if self._scoring.features_options["public"] or not self.mode.scales_every_input:
            return None

        def read_models() -> Iterator[Floats]:
            for weights in self._weights:
                with contextlib.suppress(InvalidInputError):  # Its upload reports the error.
                    yield self._read_weights(weights, layout)[1]

        has_intercept = self._scoring.intercept is not None
        return self._memoize(
            ("scales", layout),
            lambda: choose_feature_scales(self._read_sample(layout), read_models(), has_intercept),
        )

    def _read_sample(self, layout: Layout) -> Floats:
        """Return the first rows of the first input of `layout`."""
        # Public weights show their scales to workers, so those must not depend on the features.
        for features in () if self._scoring.weights_options["public"] else self._features:
            with contextlib.suppress(InvalidInputError):
                if self._get_layout(features) is layout:
                    with features.open_source(as_float=True) as source:
                        blocks = source.iterate_blocks(1 + _SAMPLE_ENTRY_COUNT // max(1, layout.column_count))
                        if (sample := next(blocks, None)) is not None:
                            return np.array(sample, np.float64)
        return np.empty((0, layout.column_count))
