"""The sizes of a batch's products, from which the cluster estimates the time left."""

from collections.abc import Callable, Iterable, Sequence

from privmm.client.batch.inputs import Input
from privmm.client.batch.plan import Product


def _estimate_sizes(inputs: Iterable[Input], get_size: Callable[[Input], int | None]) -> dict[Input, float]:
    """An unread input is taken to be like the read ones, in proportion to its files' size if it has any."""
    sizes = {item: get_size(item) for item in inputs}
    known = {item: size for item, size in sizes.items() if size is not None}
    mean_size = sum(known.values()) / max(1, len(known))
    file_bytes = sum(item.file_size_bytes for item in known)
    size_per_byte = sum(size for item, size in known.items() if item.file_size_bytes) / max(1, file_bytes)
    return {item: known.get(item, size_per_byte * item.file_size_bytes or mean_size) for item in sizes}


def estimate_macs(products: Sequence[Product]) -> dict[Product, float]:
    """Return the multiply-adds of each product. They are 0 until an input of each side has been read."""
    row_counts = _estimate_sizes({product.features for product in products}, lambda item: item.row_count)
    entry_counts = _estimate_sizes(
        {product.weights for product in products},
        lambda item: (item.row_count or 0) * item.column_count or None,
    )
    return {product: row_counts[product.features] * entry_counts[product.weights] for product in products}
