"""What the planner may know of a matrix. The cluster and the dry run both describe their inputs here."""

from privmm.coding.parameters import Partition, divide_up
from privmm.planning.planner import Factor


def create_factor(
    width: int, value_bits: int, mask_count: int, reuse_count: int, cached: tuple[Partition, ...] = ()
) -> Factor:
    # Decimals have more than 16 bits if scaled and 64 if whole, and a plan must not show workers which.
    item_size = 8 if value_bits > 16 else divide_up(value_bits, 8)
    return Factor(width, item_size, mask_count, reuse_count, cached)
