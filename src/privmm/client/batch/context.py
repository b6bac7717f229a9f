"""What the stages of one run of a batch, or of its estimate, have in common."""

import contextlib
from collections.abc import Sequence

from privmm.chunks.manifests import Matrix
from privmm.client.batch.column_orders import OrderChecker
from privmm.client.batch.inputs import Input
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

    def find_refusals(self, products: Sequence[Product]) -> dict[Product, InvalidInputError]:
        """Return the cause for each product that would miss the tolerance again, or has the wrong link."""
        models = {product.weights for product in products} if self.plan.options.link else ()
        refused_models = {item for item in models if self._read_id_name(item) == NOT_LOGISTIC_INDEX_NAME}
        causes = self.ledger.find_refusals(products, self.preparer.get_variant)
        return {product: ToleranceError(cause) for product, cause in causes.items()} | {
            product: InvalidInputError(
                f"link='logistic' is wrong for the weights {product.weights.name!r}, which are from a "
                "multinomial model, a regressor or another model with other probabilities. "
                "Score them in a batch without link, or fit a binary logistic model for each outcome"
            )
            for product in products
            if product.weights in refused_models
        }

    def _read_id_name(self, weights: Input) -> str | None:
        """`export_weights` marks a model that is not logistic by the name of its row IDs."""
        if isinstance(weights.source, Matrix):
            return decode_labels(read_manifest(self.client._connection, weights.source.id)[1]).row_id_name
        # The upload reports an invalid input.
        with contextlib.suppress(InvalidInputError), weights.open_source(as_float=True) as source:
            return source.row_id_name
        return None
