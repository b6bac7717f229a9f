"""The product's coding steps in one process, with Python integers as the oracle."""

import numpy as np

from privmm.coding.decoding import decode_stripe
from privmm.coding.parameters import Layout, Partition
from privmm.coding.sharing import Sharing, Source
from privmm.coding.verification import (
    CheckedSide,
    CheckSecret,
    Projection,
    Projector,
    StripeVerifier,
    compute_expected_values,
)
from privmm.field.gemm import multiply
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.primes import MAX_POINT


def multiply_exactly(a, b):
    return np.asarray(a).astype(object) @ np.asarray(b).astype(object)


def view_items(product):
    """Return an int64 matrix in the form that `decode_stripe` writes."""
    return [product[:, :, None].view(np.uint8)]


def pack_piece(piece):
    return pack_residues(piece.reshape(len(piece), -1))


def check_piece(verifier, point, piece):
    return verifier.check_packed_piece(point, pack_piece(piece))


def check_pieces(verifier, points, pieces):
    return [check_piece(verifier, point, piece) for point, piece in zip(points, pieces, strict=True)]


def create_layout(code, a_bounds, inner_bounds, b_bounds, transposed=False, tile_size=64):
    return Layout(
        Partition(code, "a", transposed, tuple(a_bounds), tuple(inner_bounds), tile_size),
        Partition(code, "b", transposed, tuple(b_bounds), tuple(inner_bounds), tile_size),
    )


def draw_points(rng, count):
    return (1 + rng.choice(MAX_POINT, count, replace=False)).tolist()


class EncodedSide:
    """One sharing of `values` (width x inner), read in two segments as two shards would read it."""

    def __init__(self, rng, partition, index, values):
        self.sharing = sharing = Sharing(
            rng.bytes(8).hex(), partition, index, rng.bytes(32 * partition.sharing_count)
        )
        middle = int(rng.integers(sharing.tile_count))
        rows = values[slice(*sharing.width_range)]
        self.segments = [
            (tiles, Source(tiles.start, rows[:, slice(*sharing.get_plaintext_range(tiles))]))
            for tiles in (range(middle), range(middle, sharing.tile_count))
            if tiles
        ]

    def encode_tiles(self, points):
        """Return one (points, primes, block_width, tile's inner) array for each tile."""
        tiles = []
        for tile_indexes, source in self.segments:
            for tile_index in tile_indexes:
                coefficients = self.sharing.build_coefficients(source, tile_index)
                tile = np.empty((len(points), len(coefficients), *coefficients.shape[2:]), np.int16)
                for out, data in zip(tile, self.sharing.encode_tile(coefficients, points), strict=True):
                    assert unpack_residues(data, out.reshape(len(out), -1))
                tiles.append(tile)
        return tiles

    def project(self, repetition_count=None):
        secret = CheckSecret.from_sharing(self.sharing)
        if repetition_count:
            secret = CheckSecret(self.sharing.key[::-1], repetition_count)
        parts = [Projector(self.sharing, tiles, secret).finish(source) for tiles, source in self.segments]
        return CheckedSide(self.sharing, secret), parts


class Stripe:
    def __init__(self, rng, layout, left, right, block_index=0, part_index=0):
        a_values, b_values = (right.T, left) if layout.a.transposed else (left, right.T)
        a_index, b_index = (
            index * layout.a.part_count + part_index for index in divmod(block_index, layout.b.range_count)
        )
        self.a = EncodedSide(rng, layout.a, a_index, a_values)
        self.b = EncodedSide(rng, layout.b, b_index, b_values)

    def build_verifier(self, repetition_count=None):
        """Each segment of side a is multiplied by its range of side b, as on the segment's shard."""
        (a, a_parts), (b, b_parts) = self.a.project(repetition_count), self.b.project(repetition_count)
        code, b_projection = a.sharing.code, Projection.concatenate(b_parts)
        terms = [
            compute_expected_values(
                code, part, b_projection.slice_inner(*a.sharing.get_block_range(tiles), code.inner_splits)
            )
            for part, (tiles, _) in zip(a_parts, self.a.segments, strict=True)
        ]
        return StripeVerifier(a, b, terms)

    def compute_pieces(self, points):
        a_shares, b_shares = (np.concatenate(side.encode_tiles(points), -1) for side in (self.a, self.b))
        return [multiply(a, b.transpose(0, 2, 1)) for a, b in zip(a_shares, b_shares, strict=True)]

    def decode(self, points, pieces):
        a, b = self.a.sharing, self.b.sharing
        product = np.empty((a.width, b.width), np.int64)
        decode_stripe(a, b, points, [pack_piece(piece) for piece in pieces], view_items(product))
        return product


def compute_blocks(rng, layout, left, right, block_indexes, out):
    """Write the given result blocks to `out`. Each stripe uses other points, and must pass both checks."""
    for block_index in block_indexes:
        total = 0
        for part_index in range(layout.a.part_count):
            stripe = Stripe(rng, layout, left, right, block_index, part_index)
            points = draw_points(rng, layout.code.recovery_threshold)
            pieces, verifier = stripe.compute_pieces(points), stripe.build_verifier()
            assert all(check_pieces(verifier, points, pieces))
            product = stripe.decode(points, pieces)
            assert verifier.check_product(view_items(product))
            total = total + product
        rows, columns = layout.get_block_region(block_index)
        out[slice(*rows), slice(*columns)] = total.T if layout.a.transposed else total


def compute_product(rng, layout, left, right):
    product = np.full((len(left), right.shape[1]), None)
    compute_blocks(rng, layout, left, right, range(layout.block_count), product)
    return product
