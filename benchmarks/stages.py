"""Measure the CPU-seconds of each trusted arithmetic stage of one full-size job in the night.

Usage: python benchmarks/stages.py [--rows 194]
Every core that the process may use runs the same stage at once, with a shard's heap settings.
"""

import argparse
import multiprocessing
import os
import sys
import time

import numpy as np

from privmm.coding import decoding
from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    CheckedSide,
    CheckSecret,
    Projector,
    StripeVerifier,
    compute_expected_values,
)
from privmm.field.compilation import compile_kernels
from privmm.field.gemm import multiply
from privmm.field.packing import pack_residues, unpack_residues
from privmm.runtime import HEAP_ENVIRONMENT

ROW_COUNT, INNER_COUNT, COLUMN_COUNT, WORKER_COUNT, ITEM_SIZE = 200_000, 20_000, 4_000, 300, 6
A_REUSE_COUNT, B_REUSE_COUNT = 40, 10
CODE = Code(43, 1, 2, 30, 30, 4)
POINTS = range(1, CODE.recovery_threshold + 1)
RNG = np.random.default_rng(0)


def create_source(side, width, inner_count):
    partition = Partition(CODE, side, False, (0, width), (0, inner_count), 1 << 16)
    values = RNG.integers(-(2**15), 2**15, (width, inner_count), np.int16)
    return Sharing(side, partition, 0, os.urandom(32)), Source(0, values)


def project_source(sharing, source):
    secret = CheckSecret.from_sharing(sharing)
    return CheckedSide(sharing, secret), Projector(sharing, range(sharing.tile_count), secret).finish(source)


def build_verifier(a, b):
    sides, projections = zip(a, b, strict=True)
    return StripeVerifier(*sides, [compute_expected_values(CODE, *projections)])


def compute_pieces(a, b):
    """Yield real pieces. The cost of checking them is the same for any inner dimension."""
    tiles = [sharing.encode_tile(sharing.build_coefficients(source, 0), POINTS) for sharing, source in (a, b)]
    shares = [np.empty((4, sharing.block_width, sharing.block_inner), np.int16) for sharing, _ in (a, b)]
    for payloads in zip(*tiles, strict=True):
        for payload, share in zip(payloads, shares, strict=True):
            assert unpack_residues(payload, share.reshape(4, -1))
        yield pack_residues(multiply(shares[0], shares[1].transpose(0, 2, 1)).reshape(4, -1))


def build_encoding_stages(side, width, calls_per_tile):
    sharing, source = create_source(side, width, 1024)
    coefficients, secret = sharing.build_coefficients(source, 0), CheckSecret.from_sharing(sharing)
    call_count, points = calls_per_tile * INNER_COUNT / sharing.tile_inner, range(1, WORKER_COUNT + 1)
    tile_source = Source(0, source.values[:, : sharing.tile_inner])

    def project_tile():
        projector = Projector(sharing, range(1), secret)
        projector.add_tile(0, coefficients)
        projector.finish(tile_source)

    return {
        f"mask {side}": (call_count, lambda: sharing.build_coefficients(source, 0)),
        f"project {side}": (call_count, project_tile),
        f"encode {side}": (call_count, lambda: sharing.encode_tile(coefficients, points)),
    }


def build_piece_stages(stripe_height):
    a, b = create_source("a", stripe_height, 32), create_source("b", COLUMN_COUNT, 32)
    verifier, pieces = build_verifier(project_source(*a), project_source(*b)), list(compute_pieces(a, b))
    out = np.ones((stripe_height, COLUMN_COUNT, ITEM_SIZE), np.uint8)

    def check_pieces():
        assert all(map(verifier.check_packed_piece, POINTS, pieces))

    def decode_product():
        decoding.decode_stripe(verifier.a_sharing, verifier.b_sharing, POINTS, pieces, [out])
        assert verifier.check_product([out])

    sides = [project_source(*create_source(side, 54, INNER_COUNT)) for side in "ab"]
    stripe_count = ROW_COUNT / stripe_height
    return {
        "expected values": (stripe_count, lambda: build_verifier(*sides)),
        "check pieces": (stripe_count, check_pieces),
        "decode, check and narrow": (stripe_count, decode_product),
    }


def measure_stages(arguments):
    height = CODE.row_splits * arguments.rows
    stages = build_encoding_stages("a", height, ROW_COUNT / height / A_REUSE_COUNT)
    stages |= build_encoding_stages("b", COLUMN_COUNT, 1 / B_REUSE_COUNT)
    costs_s = {}
    for name, (job_call_count, function) in (stages | build_piece_stages(height)).items():
        function()
        BARRIER.wait()
        call_count, started_at = 0, time.thread_time()
        while (duration_s := time.thread_time() - started_at) < 1:
            function()
            call_count += 1
        costs_s[name] = job_call_count * duration_s / call_count
    return costs_s


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=194, help="rows of a piece")
    if not HEAP_ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | HEAP_ENVIRONMENT)
    compile_kernels()
    context, core_count = multiprocessing.get_context("fork"), len(os.sched_getaffinity(0))
    BARRIER = context.Barrier(core_count)
    with context.Pool(core_count) as pool:
        results = pool.map(measure_stages, [parser.parse_args()] * core_count, 1)
    means_s = {name: np.mean([result[name] for result in results]) for name in results[0]}
    for name, cost_s in (means_s | {"total": sum(means_s.values())}).items():
        print(f"{name:28}{cost_s:6.2f}")
