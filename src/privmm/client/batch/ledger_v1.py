"""Which outputs in a ledger of format 1, which version 0.1.0 wrote, are still complete.

That version had a looser tolerance, guessed more layouts, and read more directories. So an output is kept
only if it is exact, and if its inputs are files or arrays that can be matched in only one way.
"""

import collections
from collections.abc import Callable
from typing import Any

from privmm.chunks.manifests import Matrix
from privmm.client.batch.inputs import compute_key
from privmm.client.batch.plan import Product
from privmm.client.formats import Location
from privmm.client.labels import Labels
from privmm.client.matching import is_matched_by_name
from privmm.client.scoring.factors import iterate_blocks
from privmm.client.upload import UploadSource
from privmm.errors import InvalidInputError


def find_v1_output(
    product: Product, find_values: Callable[[str], list[Any]], compute_version: Callable[[str], str | None]
) -> int | None:
    """Return the fractional bits of the product's output, or None unless it is still complete.

    `find_values` returns the ledger's values of a key. `compute_version` adds the output file's to a key.
    """
    if not (versions := find_values(compute_key(product.output_name))):
        return None
    input_keys, scoring = [item.get_v1_key() for item in product.inputs], product.scoring
    key = compute_key(*input_keys, scoring.as_float, *scoring.list_job_settings())
    is_exact = not any(any(find_values(name)) for name in (*input_keys, compute_key("error_bound", key)))
    if not (is_exact and compute_version(key) in versions and _is_match_certain(product)):
        return None
    declared_bits = sum(item.options["fractional_bits"] or 0 for item in product.inputs)
    return int(max(find_values(compute_key("fractional_bits", key)), default=declared_bits))


def _is_match_certain(product: Product) -> bool:
    labels = []
    for item in product.inputs:
        if isinstance(item.source, Matrix) or (
            isinstance(item.source, Location) and item.source.is_directory()
        ):
            return False
        try:
            with item.open_source(as_float=True) as source:
                if item.side == "weights" and source.row_ids is not None:
                    collections.deque(iterate_blocks(source), 0)  # Reads the row IDs.
                labels.append(UploadSource(source).get_labels())
        except InvalidInputError:
            return False
    features, weights = labels
    return features == weights == Labels() or is_matched_by_name(features.column_names, weights.row_ids)
