"""The refusal of models for which the batch's link is wrong, before their products are computed."""

import contextlib
from collections.abc import Sequence

from privmm.chunks.manifests import Matrix
from privmm.client.batch.inputs import Input
from privmm.client.batch.plan import BatchPlan, Product
from privmm.client.connection import Connection
from privmm.client.labels import decode_labels
from privmm.client.pairing import read_manifest
from privmm.client.scoring.links import NOT_LOGISTIC_INDEX_NAME
from privmm.errors import InvalidInputError


def find_link_refusals(
    connection: Connection, plan: BatchPlan, products: Sequence[Product]
) -> dict[Product, str]:
    """Return the cause for each of `products` whose weights `export_weights` has marked."""
    models = {product.weights for product in products} if plan.options.link else ()
    refused_models = {item for item in models if _read_id_name(connection, item) == NOT_LOGISTIC_INDEX_NAME}
    return {
        product: f"link='logistic' is wrong for the weights {product.weights.name!r}, which are from a "
        "multinomial model, a regressor or another model with other probabilities. "
        "Score them in a batch without link, or fit a binary logistic model for each outcome"
        for product in products
        if product.weights in refused_models
    }


def _read_id_name(connection: Connection, weights: Input) -> str | None:
    if isinstance(weights.source, Matrix):
        return decode_labels(read_manifest(connection, weights.source.id)[1]).row_id_name
    # The upload reports an invalid input.
    with contextlib.suppress(InvalidInputError), weights.open_source(as_float=True) as source:
        return source.row_id_name
    return None
