"""What the stages of one run of a batch, or of its estimate, have in common."""

import functools
from collections.abc import Sequence

from privmm.chunks.manifests import Matrix
from privmm.client.batch.column_orders import OrderChecker
from privmm.client.batch.inputs import Input, TransientInput, compute_key
from privmm.client.batch.ledger import Ledger
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.core import CoreClient
from privmm.client.labels import decode_labels
from privmm.client.pairing import read_manifest
from privmm.client.scoring.links import NOT_LOGISTIC_INDEX_NAME
from privmm.client.scoring.preparation import Preparer
from privmm.errors import InvalidInputError
from privmm.tolerance import ToleranceError


class BatchContext:
    def __init__(self, client: CoreClient, plan: BatchPlan, ledger: Ledger) -> None:
        self.client, self.plan, self.ledger = client, plan, ledger
        self.preparer = Preparer(client._connection, plan.scoring, plan.features, plan.weights)
        self.order_checker = OrderChecker(client._connection, plan)
        self._get_column_key = functools.cache(self._compute_column_key)

    def get_feature_variant(self, features: Input) -> str:
        """Return what identifies the matrix of `features`, beside their key. It omits the centres."""
        return self.preparer.get_variant(features) + self._get_column_key(features)

    def get_job_key(self, product: Product) -> str:
        """A run adopts only a job with this key, and takes the centres and the scales from the job."""
        features, weights = product.inputs
        preparation = self.preparer.get_preparation_key(features), self._get_column_key(features)
        return compute_key(features.key, weights.key, product.scoring.list_job_settings(), preparation)

    def _compute_column_key(self, features: Input) -> str:
        """The models decide which columns are read. A function is not called for that without need."""
        if isinstance(features, TransientInput):
            return ""
        return compute_key(features.read_axis(self.client._connection).labels)[:12]

    def check_pair(self, product: Product) -> None:
        """New, adopted and estimated products pass it alike. A pack's pairs did before they were packed."""
        if product.unpack() == (product,):
            self.order_checker.check_pair(*product.inputs)

    def find_refusals(self, products: Sequence[Product]) -> dict[Product, InvalidInputError]:
        """Return the cause for each product that would miss the tolerance again, or has the wrong link."""
        models = {product.weights for product in products} if self.plan.options.link else ()
        link_errors = {item: self._find_link_error(item) for item in models}
        causes = self.ledger.find_refusals(products, self.preparer.get_variant)
        return {product: ToleranceError(cause) for product, cause in causes.items()} | {
            product: error for product in products if (error := link_errors.get(product.weights))
        }

    def _find_link_error(self, weights: Input) -> InvalidInputError | None:
        try:
            if self._read_id_name(weights) != NOT_LOGISTIC_INDEX_NAME:
                return None
        except InvalidInputError as error:
            return weights.describe_error(error)
        return InvalidInputError(
            f"link='logistic' is wrong for the weights {weights.name!r}, which are from a "
            "multinomial model, a regressor or another model with other probabilities. "
            "Score them in a batch without link, or fit a binary logistic model for each outcome"
        )

    def _read_id_name(self, weights: Input) -> str | None:
        """`export_weights` marks a model that is not logistic by the name of its row IDs."""
        if isinstance(weights.source, Matrix):
            return decode_labels(read_manifest(self.client._connection, weights.source.id)[1]).row_id_name
        with weights.open_source(as_float=True) as source:
            return source.row_id_name
