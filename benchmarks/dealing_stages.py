"""Times each stage of dealing on one core, and prints CPU-seconds for one full-size job of the night."""

import functools
import hashlib
import os
import time
from collections.abc import Callable

import numpy as np

from privmm.coding.dealing import compute_mac, compute_tile_macs, deal_tile, evaluate_subshares, rebuild_tiles
from privmm.coding.geometry import Slicing
from privmm.coding.masks import KeyStream, Purpose, draw_keys, fill_uniform
from privmm.coding.parameters import Code, Side
from privmm.field.gemm import multiply_and_pack
from privmm.field.polynomial import build_vandermonde

CODE = Code(27, 1, 2, 30, 30, 4)
POINTS = list(range(1, 271))
SLICE_COUNT, LIAR_COUNT = 186, 27
TILE_SIZE, TILE_COUNT = 72_000, 45
SHARE_SIZES: dict[Side, float] = {"a": 4e9 / 27 / 40, "b": 8e7 / 2 / 10}
"""The residues of one prime that each worker gets for one job."""


def measure_cpu_s(function: Callable[[], object]) -> float:
    function()
    call_count, started_at = 0, time.thread_time()
    while (duration_s := time.thread_time() - started_at) < 0.5:
        function()
        call_count += 1
    return duration_s / call_count


def measure_stages(side: Side) -> dict[str, float]:
    """Return the CPU-seconds of one tile, for all workers together."""
    exponents, generator = CODE.get_exponents(side), np.random.default_rng(0)
    slicing = Slicing(
        CODE.prime_count,
        exponents,
        SLICE_COUNT,
        CODE.get_mask_count(side),
        [TILE_SIZE] * TILE_COUNT,
        len(POINTS) // 2,
    )
    coefficients = generator.integers(-2000, 2000, (CODE.prime_count, len(exponents), TILE_SIZE), np.int16)
    powers, key = build_vandermonde(POINTS, exponents, CODE.prime_count), os.urandom(32)
    fill_masks = functools.partial(fill_uniform, KeyStream(draw_keys(1), Purpose.MASK).read)
    tiles, inputs = (
        multiply_and_pack(powers, coefficients),
        deal_tile(slicing, coefficients, POINTS, fill_masks),
    )
    dealer_tiles = [inputs[0].copy() for _ in range(TILE_COUNT)]
    subshares = np.concatenate(
        [evaluate_subshares(slicing, [row] * TILE_COUNT, POINTS[:1]) for row in inputs]
    )
    wrong_subshares, points = subshares.copy(), dict(enumerate(POINTS))
    wrong_subshares[:LIAR_COUNT] = subshares[-LIAR_COUNT:]
    macs = [compute_mac(key, position, tiles[0], CODE.prime_count) for position in range(TILE_COUNT)]
    assert len(rebuild_tiles(slicing, wrong_subshares, points, key, macs).wrong_rows) == LIAR_COUNT
    shard_stages: dict[str, Callable[[], object]] = {
        "shard: the MAC of every recipient's tile": lambda: compute_tile_macs(
            slicing, 0, coefficients, POINTS, [key] * len(POINTS)
        ),
        "shard: SHA-256, for comparison": lambda: [hashlib.sha256(tile.data).digest() for tile in tiles],
        "shard: draw z and encode for the dealers": lambda: deal_tile(
            slicing, coefficients, POINTS, fill_masks
        ),
    }
    worker_stages: dict[str, Callable[[], object]] = {
        f"fleet: evaluate subshares, {count} at a time": lambda count=count: [  # type: ignore[misc]
            evaluate_subshares(slicing, dealer_tiles, POINTS[:count])
            for _ in range(slicing.threshold // count)
        ]
        for count in (1, 30, 210)
    }
    worker_stages["fleet: rebuild tiles"] = lambda: rebuild_tiles(slicing, subshares, points, key, macs)
    worker_stages["fleet: rebuild tiles, and locate 30 liars"] = lambda: rebuild_tiles(
        slicing, wrong_subshares, points, key, macs
    )
    return {name: measure_cpu_s(stage) for name, stage in shard_stages.items()} | {
        name: measure_cpu_s(stage) * len(POINTS) / TILE_COUNT for name, stage in worker_stages.items()
    }


def main() -> None:
    durations_s = {side: measure_stages(side) for side in SHARE_SIZES}
    for name in durations_s["a"]:
        job_s = sum(durations_s[side][name] * size / TILE_SIZE for side, size in SHARE_SIZES.items())
        print(f"{job_s:8.1f}  {name}")


if __name__ == "__main__":
    main()
