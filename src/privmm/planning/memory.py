"""How a shard's and a worker's memory is divided, and what a cell needs of it."""

from privmm.coding.geometry import SharingGeometry
from privmm.coding.parameters import Code, divide_up

CELL_MEMORY_FRACTION = 0.55
"""Of a shard's memory: pieces, products, and blocks that await a consumer."""
SOURCE_MEMORY_FRACTION = 0.15
"""Of a shard's memory: the plaintext of the shares that it is encoding."""
PROJECTION_MEMORY_FRACTION, OWN_PROJECTION_MEMORY_FRACTION = 0.21, 0.15
"""Of a shard's memory: all projections, and its own. Those of other shards are far cheaper to replace."""
BUFFER_MEMORY_FRACTION = 0.05
"""Of a shard's memory: tiles that wait for the links of workers that have fallen behind."""
FETCH_MEMORY_FRACTION = 0.25
"""Of a worker's memory: shares in transit."""
MIN_WINDOW_CELL_COUNT = 96
"""The cells of one size class that may be open at once, however few the shards."""
_WINDOW_CELLS_PER_SHARD = 2
_MAX_DEALING_BYTES, _MAX_PULLED_BYTES = 8 << 20, 32 << 20
"""Of one dealing, on a dealer and on a recipient. A larger one needs fewer pulls, but takes longer."""
_CHECK_ROW_BYTES = 128
_MIN_ROLE_MEMORY_BYTES = 1 << 26


def count_window_cells(shard_count: int) -> int:
    """Return how many cells of one size class may be open at once. Each costs the scheduler time."""
    return MIN_WINDOW_CELL_COUNT + _WINDOW_CELLS_PER_SHARD * shard_count


def get_role_memory_bytes(share_memory_bytes: int) -> int:
    """Return a worker's budget for dealing, and again for collecting, beside that for shares."""
    return max(_MIN_ROLE_MEMORY_BYTES, share_memory_bytes // 8)


def get_collection_bytes(recovery_threshold: int, part_bytes: int) -> int:
    """Return what a collector may hold for one prime of a cell: R parts, and a quarter more as spares."""
    return (recovery_threshold + divide_up(recovery_threshold, 4)) * part_bytes


def get_dealer_memory_bytes(share_memory_bytes: int, shard_count: int) -> int:
    """Return what one shard may keep on each dealer. A quarter of the budget is for its own pulls."""
    return 3 * get_role_memory_bytes(share_memory_bytes) // (4 * shard_count)


def get_dealing_bytes(dealer_memory_bytes: int) -> int:
    """Return a dealer's input in the largest dealing. The next one fills the rest of the memory."""
    return min(_MAX_DEALING_BYTES, 3 * dealer_memory_bytes // 4)


def count_dealing_tiles(sharing: SharingGeometry, slice_count: int, dealer_memory_bytes: int) -> int:
    """Return the tiles of the largest dealing."""
    share_bytes = get_dealing_bytes(dealer_memory_bytes) * slice_count // sharing.coefficient_count
    return max(1, min(share_bytes, _MAX_PULLED_BYTES) // sharing.packed_tile_size_bytes)


def get_piece_buffer_bytes(code: Code, stripe_height: int, group_width: int) -> int:
    """Return the size of the R packed pieces of one cell."""
    entry_count = divide_up(stripe_height, code.row_splits) * divide_up(group_width, code.column_splits)
    return code.recovery_threshold * code.prime_count * divide_up(3 * entry_count, 2)


def get_product_buffer_bytes(stripe_height: int, group_width: int) -> int:
    """Return the size of a decoded block and of its check vectors."""
    return 8 * stripe_height * group_width + _CHECK_ROW_BYTES * (stripe_height + group_width)
