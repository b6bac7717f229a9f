"""Turns the inputs of `multiply` or of a batch into the matrices to upload.

Without an intercept, unlisted weights or scaling, each input is uploaded as it is. Otherwise the weights
are aligned here, once for each layout of features, so that a feature and its weights get the same scale.
"""

import contextlib
import functools
import hashlib
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.client.connection import Connection
from privmm.client.formats import MatrixSource
from privmm.client.labels import Labels
from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.client.scoring.models import align_weights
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
    may_hide_header: bool

    def create_labels(self) -> Labels:
        return Labels(
            column_names=None if self.column_names is None else list(self.column_names),
            has_default_column_names=self.has_default_column_names,
            may_hide_ids=self.may_hide_header,
        )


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
            column_count,
            None if names is None else tuple(names),
            labels.has_default_column_names,
            labels.may_hide_ids and names is None,
        )
        return self._layouts.setdefault(layout, layout)

    def _get_layout(self, features: Factor) -> Layout:
        return self._memoize(
            ("layout", features), lambda: self._create_layout(*features.read_labels(self._connection))
        )

    def _read_weights(self, weights: Factor, layout: Layout) -> tuple[MatrixSource, NDArray[Any]]:
        with weights.open_source(self._is_scaled(weights)) as source:
            values = np.concatenate(
                [np.empty((0, source.column_count), source.dtype), *iterate_blocks(source)]
            )
        labels = UploadSource(source).get_labels()
        return source, align_weights(
            layout.create_labels(), layout.column_count, labels, values, self._scoring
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
