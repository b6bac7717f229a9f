"""Turns the inputs of `multiply` or of a batch into the matrices to upload.

Without an intercept, unlisted names, scaling or cohorts in several orders, each input is uploaded as it is.
Otherwise the weights are aligned here, once for each layout of features, so that a feature and its weights
get the same scale.
"""

import contextlib
import functools
import hashlib
import math
import threading
from collections.abc import Callable, Generator, Iterator, Sequence
from typing import Any, TypeVar

import msgspec
import numpy as np

from privmm.chunks.labels import Axis
from privmm.chunks.manifests import Matrix
from privmm.chunks.scales import CENTRE_DTYPE, Scales
from privmm.client.connection import Connection
from privmm.client.formats.spools import Spool
from privmm.client.job import Job
from privmm.client.scoring.conversion import Centring, ScoreSettings
from privmm.client.scoring.factors import Factor, read_values
from privmm.client.scoring.feature_scales import CohortProfile
from privmm.client.scoring.layouts import Layout, share_layouts
from privmm.client.scoring.models import AlignedWeights
from privmm.client.scoring.modes import Mode
from privmm.client.scoring.options import DEFAULT_PRECISION_BITS, ScoringOptions
from privmm.client.scoring.recomputation import Inputs
from privmm.client.scoring.rereading import CohortCache
from privmm.client.scoring.shared_scales import (
    SharedScales,
    choose_scales,
    clear_intercept,
    read_offsets,
    read_profile,
)
from privmm.client.scoring.sources import (
    FixedFeatures,
    FixedWeights,
    ScaledFeatures,
    ScaledWeights,
    compute_scale_id,
)
from privmm.client.upload import UploadSource
from privmm.errors import FailureKind, InvalidInputError
from privmm.tolerance import Floats, Indexes

_MAX_CACHED_WEIGHT_BYTES = 256 << 20

ResultT = TypeVar("ResultT")


def _hash_fields(fields: list[Any]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:12]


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
        self._cached_weights: dict[tuple[Factor, Layout], AlignedWeights] = {}
        self._cached_bytes = 0
        self._lock = threading.RLock()
        self._cohort_cache = CohortCache(scoring.intercept)

    @property
    def mode(self) -> Mode:
        return self._memoize("mode", functools.partial(Mode, self._scoring, self._features, self._weights))

    @property
    def is_active(self) -> bool:
        return self._changes_values or self._memoize(
            "reorders", lambda: any(own != shared for own, shared in self._get_shared_layouts().items())
        )

    @property
    def _changes_values(self) -> bool:
        return self._scoring.changes_model or self.mode.is_scaled

    def get_preparation_key(self, features: Factor) -> str:
        """Return a key of what the call's options and other inputs decide about the products of `features`.

        It omits what a job stores itself: the centres and the scales. So workers learn nothing of those.
        """
        if not self.is_active:
            return ""
        layout, mode = self.get_layout(features), self.mode

        def compute_key() -> str:
            limits = mode.is_scaled and mode.get_integer_range(self._count_inner(layout))
            fields = [layout, limits, mode.scales_every_input, self._scoring.describe_model()]
            if (used_columns := features.used_columns) is not None:  # The stored features are 0 elsewhere.
                fields.append([name for name in layout.column_names or () if name not in used_columns])
            return _hash_fields(fields)

        return self._memoize(("preparation key", layout), compute_key)

    def get_variant(self, features: Factor) -> str:
        """Return a key that is equal for features that can share their weights' matrices."""
        if not (key := self.get_preparation_key(features)):
            return ""
        layout = self.get_layout(features)
        return self._memoize(
            ("variant", key), lambda: _hash_fields([key, compute_scale_id(self._get_factors(layout))])
        )

    def prepare_job(self, job: Job, features: Factor, weights: Factor) -> None:
        """Give `job` what the conversion of its product to scores needs."""
        create_centring = functools.partial(self._create_centring, features, weights, job.shape[0])
        job.score_settings = ScoreSettings(
            self._scoring.tolerance,
            functools.partial(self.mode.suggest_precision, job.info.shape[1]),
            create_centring if self.mode.scales_every_input else None,
        )

    @contextlib.contextmanager
    def open_input(self, factor: Factor, features: Factor) -> Iterator[UploadSource]:
        """Open `features` itself, or weights that are to be multiplied with it."""
        with (
            self._open_features(factor) if factor.side == "features" else self._open_weights(factor, features)
        ) as source:
            min_value_bits = self.mode.get_min_value_bits(factor, source.column_count)
            source.value_bits = max(source.value_bits, min_value_bits)
            if factor.options["fractional_bits"] is not None:
                source.read_floats = functools.partial(self._read_floats, factor, features)
            yield source

    def prepare_weights(self, weights: Factor, features: Factor) -> FixedWeights:
        """Return `weights` with a row for each of the features in order."""
        layout = self.get_layout(features)
        factors = self._get_factors(layout)
        aligned, spool = self.read_weights(weights, layout), Spool(weights.memory_budget)
        source, row_count = aligned.source, aligned.shape[0]
        bands = (band for _, band in aligned.iterate_bands())
        if self._is_scaled(weights):
            bands = bands if factors is None else (clear_intercept(band, self._scoring) for band in bands)
            limits = self.mode.get_integer_range(row_count)
            prepared: FixedWeights = ScaledWeights(
                source, row_count, bands, factors, limits, spool, weights.source_digest
            )
        else:
            prepared = FixedWeights(source, row_count, [[spool.store_array(band)] for band in bands])
            min_value_bits = self.mode.get_min_value_bits(weights, source.column_count)
            prepared.value_bits = max(source.value_bits, min_value_bits)
        if layout.needs_complete_match:
            intercepts = [] if self._scoring.intercept is None else [self._scoring.intercept]
            prepared.row_ids = [*(layout.column_names or ()), *intercepts]
        return prepared

    @contextlib.contextmanager
    def _open_features(self, features: Factor) -> Iterator[UploadSource]:
        is_scaled, intercept = self._is_scaled(features), self._scoring.intercept
        factors = self._get_factors(self.get_layout(features)) if self.is_active else None
        centres = None if factors is None else self._get_profile(features).centres
        with features.open_source(is_scaled) as source:
            if not self.is_active:
                yield UploadSource(source)
            elif is_scaled:
                layout = self.get_layout(features)
                limits = self.mode.get_integer_range(self._count_inner(layout))
                is_disputed = factors is not None and features in self._get_scales(layout).disputed_cohorts
                yield ScaledFeatures(source, features, intercept, centres, factors, limits, is_disputed)
            else:
                yield FixedFeatures(source, features, intercept)

    @contextlib.contextmanager
    def _open_weights(self, weights: Factor, features: Factor) -> Iterator[UploadSource]:
        if not self.is_active:
            with weights.open_source() as source:
                yield UploadSource(source)
            return
        yield self.prepare_weights(weights, features)

    def _memoize(self, key: object, compute: Callable[[], ResultT]) -> ResultT:
        with self._lock:
            if key not in self._results:
                try:
                    self._results[key] = compute()
                except InvalidInputError as error:
                    self._results[key] = error.with_traceback(None)
            if isinstance(result := self._results[key], InvalidInputError):
                raise result.reword(str(result))
            return result  # type: ignore[no-any-return]

    def _is_scaled(self, factor: Factor) -> bool:
        return self.mode.is_scaled and factor.declared_bits is None

    def _read_layout(self, features: Factor) -> Layout:
        columns = features.read_axis(self._connection)
        if columns.undeclared:
            raise InvalidInputError(columns.undeclared, kind=FailureKind.AMBIGUOUS_LABELS)
        if self._scoring.intercept in (columns.labels or ()):
            raise InvalidInputError(f"the features have a column {self._scoring.intercept!r}: omit intercept")
        is_stored_with_refusal = columns.reordered and isinstance(features.source, Matrix)
        needs_complete_match = bool(columns.unproven or is_stored_with_refusal)
        layout = Layout(features.column_count, columns.labels, needs_complete_match, columns.is_headerless)
        return self._layouts.setdefault(layout, layout)

    def _get_own_layout(self, features: Factor) -> Layout:
        return self._memoize(("own layout", features), lambda: self._read_layout(features))

    def _can_share_layout(self, features: Factor) -> bool:
        """A function is not called early for that alone, because a call may load the whole cohort."""
        is_readable = self._changes_values or not callable(features.source)
        return len(self._features) > 1 and is_readable and not isinstance(features.source, Matrix)

    def _get_shared_layouts(self) -> dict[Layout, Layout]:
        def read_layouts() -> Iterator[Layout]:
            for features in filter(self._can_share_layout, self._features):
                with contextlib.suppress(InvalidInputError):
                    yield self._get_own_layout(features)

        return self._memoize(
            "layouts", lambda: share_layouts(read_layouts(), bool(self._scoring.missing_features))
        )

    def get_layout(self, features: Factor) -> Layout:
        def choose_layout() -> Layout:
            own = self._get_own_layout(features)
            if (
                not self._can_share_layout(features)
                or (shared := self._get_shared_layouts().get(own, own)) == own
            ):
                return own
            features.uploaded_names = shared.column_names
            return self._layouts.setdefault(shared, shared)

        return self._memoize(("layout", features), choose_layout)

    def _read_floats(self, factor: Factor, features: Factor) -> Floats:
        if factor.side == "weights" and self.is_active:
            aligned = self._align_weights(factor, self.get_layout(features), as_float=True)
            return aligned.read_columns(np.arange(aligned.shape[1]))
        with factor.open_source(as_float=True) as source:
            return read_values(FixedFeatures(source, factor, self._scoring.intercept))

    def _align_weights(
        self, weights: Factor, layout: Layout, as_float: bool, max_column_count: int | None = None
    ) -> AlignedWeights:
        # The layout serves many cohorts. The check of each pair has the refusal that names its features.
        columns = Axis(layout.column_names, is_headerless=layout.is_headerless)
        with weights.open_source(as_float) as source:
            if max_column_count is not None and not 0 < source.column_count <= max_column_count:
                raise InvalidInputError(f"the weights do not have 1 to {max_column_count} columns")
            spool = Spool(weights.memory_budget)
            return AlignedWeights(source, columns, layout.column_count, self._scoring, spool)

    def read_weights(
        self, weights: Factor, layout: Layout, max_column_count: int | None = None
    ) -> AlignedWeights:
        """Packing and the choice of scales read a model before its upload does, so small ones are cached."""
        if (cached := self._cached_weights.get((weights, layout))) is not None:
            return cached
        aligned = self._align_weights(weights, layout, self._is_scaled(weights), max_column_count)
        with self._lock:
            self._cached_bytes += math.prod(aligned.shape) * aligned.source.dtype.itemsize
            is_reused = self.mode.scales_every_input or max_column_count is not None
            if is_reused and self._cached_bytes <= _MAX_CACHED_WEIGHT_BYTES:
                self._cached_weights[weights, layout] = aligned
        return aligned

    def _get_profile(self, features: Factor) -> CohortProfile:
        return self._memoize(("profile", features), lambda: read_profile(features, self._scoring.intercept))

    def _create_centring(
        self, features: Factor, weights: Factor, row_count: int, rows: Scales, columns: Scales
    ) -> Centring:
        """Another run or part may have uploaded either matrix, so only the stored centres count."""
        layout, scoring, cache = self.get_layout(features), self._scoring, self._cohort_cache
        assert rows.centres is not None

        def read_model() -> AlignedWeights:
            aligned = self.read_weights(weights, layout)
            weights.check_unchanged()
            return aligned

        def read_inputs(height: int) -> Generator[Inputs]:
            aligned = read_model()
            for block, exactness in cache.iterate_blocks(features, (row_count, aligned.shape[0]), height):
                yield Inputs(block, aligned, exactness)
            features.check_stored_source(rows)

        def read_sample(indexes: Indexes, height: int) -> Inputs:
            aligned = read_model()
            sample, exactness = cache.get_sample(features, indexes, row_count, height)
            features.check_stored_source(rows)
            return Inputs(sample, aligned, exactness)

        if (offsets := self._get_scales(layout).offsets.get((rows.centres, weights))) is None:
            [offsets] = read_offsets(np.frombuffer(rows.centres, CENTRE_DTYPE)[None], read_model())
        weights.check_stored_source(columns)
        # A user who saves primes must not move the whole product to the client unawares.
        is_default = scoring.tolerance is None and scoring.precision_bits >= DEFAULT_PRECISION_BITS
        return Centring(offsets, read_inputs, read_sample, is_default or rows.is_disputed)

    def _count_inner(self, layout: Layout) -> int:
        return layout.column_count + (self._scoring.intercept is not None)

    def _get_factors(self, layout: Layout) -> Floats | None:
        """Return None if the features keep their units."""
        return self._get_scales(layout).factors if self.mode.scales_every_input else None

    def _get_scales(self, layout: Layout) -> SharedScales:
        """An invalid input has no say: its upload reports the error."""

        def read_models() -> Iterator[tuple[Factor, AlignedWeights]]:
            for weights in self._weights:
                with contextlib.suppress(InvalidInputError):
                    yield weights, self.read_weights(weights, layout)

        def read_scales() -> SharedScales:
            cohorts = {}
            for features in self._features:
                with contextlib.suppress(InvalidInputError):
                    if self.get_layout(features) is layout:
                        cohorts[features] = self._get_profile(features)
            inner_count = self._count_inner(layout)
            return choose_scales(self._scoring, inner_count, cohorts, len(self._weights), read_models)

        return self._memoize(("scales", layout), read_scales)
