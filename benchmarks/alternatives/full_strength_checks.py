"""Compare 8 repetitions of Freivalds' test on every piece with the product's two tiers, at full size.

It times one stripe of each code on one core, and scales to a job of 200,000 x 20,000 x 4,000.
Usage: python benchmarks/alternatives/full_strength_checks.py
"""

import time
from collections import Counter, defaultdict
from contextlib import contextmanager

import numpy as np

from privmm.coding.masks import draw_keys
from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    FULL_REPETITION_COUNT,
    REPETITION_COUNT,
    CheckedSide,
    CheckSecret,
    Projector,
    StripeVerifier,
    compute_expected_values,
)
from privmm.field.compilation import compile_kernels
from privmm.field.gemm import multiply
from privmm.field.packing import pack_residues, unpack_residues

ROW_COUNT, INNER, COLUMN_COUNT = 200_000, 20_000, 4_000
STRIPE_COUNT = 96
ROUND_COUNT = 3
POINT = 1234
SCENARIOS = (("night", Code(27, 1, 2, 30, 30, 4), 40, 10), ("no reuse", Code(18, 3, 1, 30, 30, 4), 1, 1))
REPETITION_COUNTS = (REPETITION_COUNT, FULL_REPETITION_COUNT)


@contextmanager
def measure_cpu(durations_s, stage):
    started_at = time.thread_time()
    yield
    durations_s[stage] += time.thread_time() - started_at


def project_side(code, side, values, durations_s):
    """Return the share at POINT and each strength's CheckedSide and projection. Strengths alternate."""
    partition = Partition(code, side, False, (0, len(values)), (0, INNER), (1 << 22) // 64)
    sharing, source = Sharing(side, partition, 0, draw_keys(1)), Source(0, values)
    secrets = {count: CheckSecret(sharing.key, count) for count in REPETITION_COUNTS}
    projectors = {n: Projector(sharing, range(sharing.tile_count), secret) for n, secret in secrets.items()}
    tiles = []
    for tile_index in range(sharing.tile_count):
        coefficients = sharing.build_coefficients(source, tile_index)
        tiles.append(np.empty_like(coefficients[:, 0]))
        unpack_residues(
            sharing.encode_tile(coefficients, [POINT])[0], tiles[-1].reshape(code.prime_count, -1)
        )
        for count in REPETITION_COUNTS[:: 1 if tile_index % 2 else -1]:
            with measure_cpu(durations_s[count], f"project {side}"):
                projectors[count].add_tile(tile_index, coefficients)
    sides = {}
    for count, projector in projectors.items():
        with measure_cpu(durations_s[count], f"project plaintext {side}"):
            sides[count] = CheckedSide(sharing, secrets[count]), projector.finish(source)
    return np.concatenate(tiles, axis=-1), sides


def measure_stripe(code, a, b, product):
    durations_s, sizes_bytes = defaultdict(Counter), {}
    a_share, a_sides = project_side(code, "a", a, durations_s)
    b_share, b_sides = project_side(code, "b", b, durations_s)
    piece = pack_residues(multiply(a_share, b_share.transpose(0, 2, 1)).reshape(code.prime_count, -1))
    for count in REPETITION_COUNTS:
        sides, projections = zip(a_sides[count], b_sides[count], strict=True)
        with measure_cpu(durations_s[count], "expected values"):
            verifier = StripeVerifier(*sides, [compute_expected_values(code, *projections)])
        with measure_cpu(durations_s[count], "check pieces"):
            assert all(verifier.check_packed_piece(POINT, piece) for _ in range(code.recovery_threshold))
        with measure_cpu(durations_s[count], "check product"):
            assert verifier.check_product([product[:, :, None].view(np.uint8)])
        sizes_bytes[count] = [sum(array.nbytes for array in projection) for projection in projections]
    return durations_s, sizes_bytes


def scale_to_job(durations_s, a_reuse_count, b_reuse_count):
    weights = {"a": STRIPE_COUNT / a_reuse_count, "b": 1 / b_reuse_count}
    return {
        stage: value * weights.get(stage.split()[-1], STRIPE_COUNT) for stage, value in durations_s.items()
    }


def main():
    compile_kernels()
    rng = np.random.default_rng(0)
    a, b = (
        rng.integers(-32768, 32768, (n, INNER), np.int16) for n in (ROW_COUNT // STRIPE_COUNT, COLUMN_COUNT)
    )
    product = (a.astype(float) @ b.T.astype(float)).astype(np.int64)
    for name, code, *reuse_counts in SCENARIOS:
        rounds = [measure_stripe(code, a, b, product) for _ in range(ROUND_COUNT)]
        print(f"{name}: K, P, L = {code.splits}, {STRIPE_COUNT} stripes; core-seconds a job")
        for count in REPETITION_COUNTS:
            jobs = [scale_to_job(durations_s[count], *reuse_counts) for durations_s, _ in rounds]
            a_bytes, b_bytes = rounds[0][1][count]
            totals = ", ".join(f"{sum(job.values()):.2f}" for job in jobs)
            print(f"  {count} repetitions: {totals}")
            print(
                "    medians:", ", ".join(f"{s} {np.median([job[s] for job in jobs]):.2f}" for s in jobs[0])
            )
            print(
                f"    projections: {a_bytes / 1e6:.1f} MB a stripe, "
                f"{STRIPE_COUNT * a_bytes / 1e9:.2f} GB an A, "
                f"{b_bytes / 1e6:.1f} MB a B on each shard"
            )


if __name__ == "__main__":
    main()
