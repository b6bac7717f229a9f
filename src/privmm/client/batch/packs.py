"""Packs: small models side by side in one right factor, so that one job scores them all.

Each model is prepared as it would be alone, and only then joined to the others, so its integers are the
same. Which models share a pack follows from their names, shapes and dtypes. An invalid model joins none,
and fails as a product of its own. journal/packing.md has the reasons for the limits.
"""

import contextlib
import dataclasses
import itertools
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from privmm.chunks.labels import Labels
from privmm.client.batch.column_orders import OrderChecker
from privmm.client.batch.context import BatchContext
from privmm.client.batch.inputs import Input
from privmm.client.batch.plan import Product
from privmm.client.scoring.layouts import Layout
from privmm.client.scoring.preparation import Preparer
from privmm.client.scoring.sources import FixedWeights, ScaledLabels
from privmm.client.upload import UploadSource
from privmm.errors import FailureKind, InvalidInputError

MIN_MODEL_COUNT = 8
"""Fewer models keep a job each, which streams straight into its output."""
MAX_MODEL_COLUMN_COUNT = 64
MAX_PACK_COLUMN_COUNT = 2048
MAX_PACK_ENTRY_COUNT = 1 << 25


class SmallModel(NamedTuple):
    weights: Input
    column_count: int
    column_names: list[str] | None


class Pack(Input):
    """`models` are aligned with `features`, and so with every cohort of the same `layout`."""

    def __init__(self, models: Sequence[SmallModel], features: Input, layout: Layout) -> None:
        first = models[0].weights
        super().__init__(f"{first.name} and {len(models) - 1} more", None, first.side, first.options)
        self.models = {model.weights: model for model in models}
        stops = list(itertools.accumulate(model.column_count for model in models))
        self.columns = dict(zip(self.models, map(slice, [0, *stops], stops), strict=False))
        self.size_bytes = 8 * layout.column_count * stops[-1]
        self._features, self._layout = features, layout

    def verify_key(self) -> None:
        for weights in self.models:
            weights.verify_key()

    def join_models(self, preparer: Preparer) -> UploadSource:
        sources = [preparer.prepare_weights(weights, self._features) for weights in self.models]
        if [item.column_count for item in sources] != [item.column_count for item in self.models.values()]:
            raise InvalidInputError(
                "the weights changed while they were read", kind=FailureKind.CHANGED_INPUT
            )
        return _JoinedWeights(sources)

    def _get_version(self) -> object:
        """The column names are not stored with the pack."""
        return [(item.weights.key, item.column_names) for item in self.models.values()], tuple(self._layout)


class _JoinedWeights(FixedWeights):
    """The models are all exact or all scaled alike, so the first one's fields describe every one."""

    def __init__(self, models: Sequence[FixedWeights]) -> None:
        super().__init__(
            models[0].source, models[0].row_count, [band for model in models for band in model.bands]
        )
        self.column_count = sum(model.column_count for model in models)
        self.value_bits = max(model.value_bits for model in models)
        self._models = models

    def get_labels(self) -> Labels:
        labels = [item for model in self._models if isinstance(item := model.get_labels(), ScaledLabels)]
        if not labels:
            return Labels(row_ids=self._models[0].row_ids)
        return ScaledLabels(
            row_ids=self._models[0].row_ids,
            exponents=b"".join(item.exponents for item in labels),
            error_bounds=b"".join(item.error_bounds or b"" for item in labels),
            source_digests=frozenset(digest for item in labels for digest in item.source_digests),
        )

    def get_fields(self) -> dict[str, object]:
        return self._models[0].get_fields()


@dataclasses.dataclass(frozen=True, eq=False)
class PackedProduct(Product):
    """One job for the products of one cohort. It has no output of its own."""

    weights: Pack
    products: tuple[Product, ...]

    def unpack(self) -> tuple[Product, ...]:
        return self.products


@contextlib.contextmanager
def open_input(preparer: Preparer, item: Input, features: Input) -> Iterator[UploadSource]:
    """Like `Preparer.open_input`, but `item` may be a pack."""
    if isinstance(item, Pack):
        yield item.join_models(preparer)
    else:
        with preparer.open_input(item, features) as source:
            yield source


def pack_products(context: BatchContext, products: Sequence[Product]) -> list[Product]:
    """Return one product for each job, in the order of `products`. This reads the small models."""
    products_by_cohort: dict[str, list[Product]] = {}
    for product in products:
        if not callable(product.weights.source):  # Its shape would cost a call, which may load all of it.
            products_by_cohort.setdefault(product.names[0], []).append(product)
    packer = _Packer(context.preparer, context.order_checker)
    packed_products = {
        product: packed
        for candidates in products_by_cohort.values()
        if len(candidates) >= MIN_MODEL_COUNT
        for packed in packer.pack_cohort(candidates)
        for product in packed.products
    }
    return list(dict.fromkeys(packed_products.get(product, product) for product in products))


class _Packer:
    """Cohorts of one layout that need the same models get the same packs, which are uploaded once."""

    def __init__(self, preparer: Preparer, checker: OrderChecker) -> None:
        self._preparer, self._checker = preparer, checker
        self._packs: dict[tuple[Layout, tuple[Input, ...]], list[Pack]] = {}

    def pack_cohort(self, products: Sequence[Product]) -> list[PackedProduct]:
        features, cohort_name = products[0].features, products[0].names[0]
        try:
            if not self._preparer.mode.checks_columns_separately:
                return []
            layout = self._preparer.get_layout(features)
        except InvalidInputError:
            return []
        products_by_weights: dict[Input, list[Product]] = {}
        for product in sorted(products, key=lambda product: product.names):
            with contextlib.suppress(InvalidInputError):
                self._checker.check_pair(features, product.weights)
                products_by_weights.setdefault(product.weights, []).append(product)
        if (key := (layout, tuple(products_by_weights))) not in self._packs:
            self._packs[key] = self._create_packs(features, *key)
        return [
            PackedProduct(
                features,
                pack,
                (cohort_name, pack.name),
                "",
                products[0].scoring,
                tuple(product for weights in pack.models for product in products_by_weights[weights]),
            )
            for pack in self._packs[key]
        ]

    def _create_packs(self, features: Input, layout: Layout, candidates: Sequence[Input]) -> list[Pack]:
        max_column_count = min(MAX_PACK_COLUMN_COUNT, MAX_PACK_ENTRY_COUNT // max(1, layout.column_count))
        max_model_width = min(MAX_MODEL_COLUMN_COUNT, max_column_count // MIN_MODEL_COUNT)
        models_by_dtype: dict[int, list[SmallModel]] = {}
        for weights in candidates:
            with contextlib.suppress(InvalidInputError):
                source = self._preparer.read_weights(weights, layout, max_model_width).source
                if source.refusals.undeclared_columns:  # Only its own matrix can store the refusal.
                    continue
                # Decimal inputs may be scaled or exact, by their values, so their widths must not count.
                dtype_bits = 0 if self._preparer.mode.has_decimals else source.value_bits
                model = SmallModel(
                    weights, source.column_count, UploadSource(source).get_labels().column_names
                )
                models_by_dtype.setdefault(dtype_bits, []).append(model)
        return [
            Pack(members, features, layout)
            for models in models_by_dtype.values()
            if len(models) >= MIN_MODEL_COUNT
            for members in _split_models(models, max_column_count)
        ]


def _split_models(models: Sequence[SmallModel], max_column_count: int) -> Iterator[Sequence[SmallModel]]:
    start = column_count = 0
    for index, model in enumerate(models):
        column_count += model.column_count
        if column_count > max_column_count:
            yield models[start:index]
            start, column_count = index, model.column_count
    yield models[start:]
