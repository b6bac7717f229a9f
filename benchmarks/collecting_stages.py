"""Times each stage of collecting on one core, and prints CPU-seconds for one full-size job of the night.

Usage: python -m benchmarks.collecting_stages
"""

import hashlib
import time
import timeit

import numpy as np

from privmm.coding.masks import Purpose, draw_keys, fill_from_key
from privmm.coding.pads import add_pad, generate_pad, split_residues
from privmm.coding.parameters import Code
from privmm.field.packed_rows import RowCombiner
from privmm.field.packing import pack_residues
from privmm.field.primes import get_packed_size
from privmm.field.recovery import recover_blocks
from privmm.protocol.collecting_messages import Interpolate, OpenCollection, get_result_range_length
from privmm.worker.peers.collector import PartStore

CODE = Code(30, 1, 2, 30, 30, 4)
BLOCK_SHAPE, ENTRY_COUNT, PRIME_INDEX = (290, 2000), 200_000 * 4000, 2


def list_stages():
    """Return each stage of one prime of one cell. Only the CRT covers all primes."""
    threshold, exponents = CODE.recovery_threshold, CODE.get_product_exponents()
    count, rows = BLOCK_SHAPE[0] * BLOCK_SHAPE[1], list(range(threshold))
    keys, part = [draw_keys(1) for _ in rows], np.zeros(get_packed_size(count), np.uint8)
    matrix = np.random.default_rng(0).integers(-2000, 2000, (len(exponents), threshold), np.int16)
    blocks = np.tile(part, (len(exponents), 1))
    store, residues = (
        PartStore(OpenCollection(0, PRIME_INDEX, count, threshold, b"")),
        np.empty((1, count), np.int16),
    )
    for row in rows:
        store.get_part(row)[:] = part
    interpolate = store.prepare_results(Interpolate(0, 0, [], [row + 1 for row in rows], exponents), rows)
    ranges = split_residues(count, get_result_range_length(len(exponents)))
    product = np.zeros((30 * BLOCK_SHAPE[0], 2 * BLOCK_SHAPE[1], 6), np.uint8)
    out = blocks.copy()
    pieces = list(np.tile(blocks, CODE.prime_count))

    def generate_like_masks():
        for key in keys:
            fill_from_key(key, Purpose.MASK, 0, residues)
            pack_residues(residues, part.copy())

    def remove_pads():
        RowCombiner(matrix, PRIME_INDEX, [], keys, count).combine_rows(blocks, count, out, blocks)

    return {
        "fleet: generate pads": lambda: sum(generate_pad(key, PRIME_INDEX, count).size for key in keys),
        "fleet: generate pads as masks are, for comparison": generate_like_masks,
        "shard: generate, interpolate and subtract pads": remove_pads,
        "shard: CRT": lambda: recover_blocks(None, pieces, (30, 2), BLOCK_SHAPE, [product]),
        "fleet: add pads": lambda: sum(add_pad(part, key, PRIME_INDEX, count).size for key in keys),
        "fleet: SHA-256, twice": lambda: [hashlib.sha256(store.get_part(row)).digest() for row in 2 * rows],
        "fleet: interpolate": lambda: sum(len(interpolate(*item)) for item in ranges),
    }


def main():
    cell_count = ENTRY_COUNT / (len(CODE.get_product_exponents()) * BLOCK_SHAPE[0] * BLOCK_SHAPE[1])
    for name, stage in list_stages().items():
        cpu_s = min(timeit.repeat(stage, timer=time.thread_time, number=1, repeat=5))
        print(f"{cpu_s * cell_count * (1 if 'CRT' in name else CODE.prime_count):8.1f}  {name}")


if __name__ == "__main__":
    main()
