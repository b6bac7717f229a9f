import numpy as np
import pytest

from privmm.coding.decoding import decode_stripe
from privmm.coding.parameters import Code
from privmm.field.integers import narrow_integers
from privmm.field.packing import pack_residues
from tests.coding.pipeline import Stripe, create_layout, draw_points, view_items
from tests.field.oracle import copy_before_guard_page

CODE = Code(3, 2, 2, 2, 2, 4)
SHAPES = [(1, 1, 1), (21, 90, 9), (50, 7, 1031), (1700, 5, 5)]


def pack_piece(piece):
    return copy_before_guard_page(pack_residues(piece.reshape(len(piece), -1)))


def create_stripe(shape, code=CODE):
    """Return a stripe, its product, R points and their unpacked pieces."""
    rng = np.random.default_rng(0)
    left, right = (rng.integers(-32768, 32768, size, np.int16) for size in (shape[:2], shape[1:]))
    stripe = Stripe(rng, create_layout(code, *((0, length) for length in shape)), left, right)
    points = draw_points(rng, code.recovery_threshold)
    return stripe, left.astype(np.int64) @ right, points, stripe.compute_pieces(points)


def decode_checked_stripe(verifier, points, pieces, item_size, payloads):
    outs = [payload.reshape(-1, verifier.b_sharing.width, item_size) for payload in payloads]
    decode_stripe(verifier.a_sharing, verifier.b_sharing, points, pieces, outs)
    return verifier.check_product(outs)


def allocate_payloads(product, item_size):
    parts = [part for part in np.array_split(product, 4) if part.size]
    return [copy_before_guard_page(np.zeros(part.size * item_size, np.uint8)) for part in parts]


@pytest.mark.parametrize("shape", SHAPES)
def test_packed_pieces_pass_and_decode(shape):
    stripe, product, points, pieces = create_stripe(shape)
    verifier, packed_pieces = stripe.build_verifier(), [pack_piece(piece) for piece in pieces]
    assert all(map(verifier.check_packed_piece, points, packed_pieces))
    out = copy_before_guard_page(np.zeros_like(product))
    decode_stripe(stripe.a.sharing, stripe.b.sharing, points, packed_pieces, view_items(out))
    np.testing.assert_array_equal(out, product)
    assert verifier.check_product(view_items(out))
    for item_size in range(5, 9):
        outs = allocate_payloads(product, item_size)
        assert decode_checked_stripe(verifier, points, packed_pieces, item_size, outs)
        np.testing.assert_array_equal(np.concatenate(outs), narrow_integers(product, item_size))


@pytest.mark.parametrize("shape", SHAPES)
def test_wrong_piece_or_short_item_size_fails_the_end_to_end_check(shape):
    stripe, product, points, pieces = create_stripe(shape)
    verifier, packed_pieces = stripe.build_verifier(), [pack_piece(piece) for piece in pieces]
    assert not decode_checked_stripe(verifier, points, packed_pieces, 2, allocate_payloads(product, 2))
    pieces[1][3, -1, -1] += -1 if pieces[1][3, -1, -1] > 0 else 1
    packed_pieces[1] = pack_piece(pieces[1])
    assert not verifier.check_packed_piece(points[1], packed_pieces[1])
    assert not decode_checked_stripe(verifier, points, packed_pieces, 6, allocate_payloads(product, 6))


def test_malformed_packed_piece_is_rejected():
    stripe, _, (point, other_point, *_), (piece, *_) = create_stripe((21, 90, 69))
    verifier, packed = stripe.build_verifier(), pack_piece(piece)
    assert verifier.check_packed_piece(point, packed.tobytes())
    assert not verifier.check_packed_piece(other_point, packed)
    for data in (b"", packed[:-1], np.append(packed, packed[:1])):
        assert not verifier.check_packed_piece(point, data)
    for index in range(packed.size):
        for bit in (0x01, 0x80):
            changed = packed.copy()
            changed[index] ^= bit
            assert not verifier.check_packed_piece(point, changed)


def test_congruent_residue_out_of_range_is_rejected():
    stripe, _, points, pieces = create_stripe((50, 7, 1031))
    piece = pieces[0]
    piece[3].flat[piece[3].argmin()] += 4073
    assert piece.max() - 2036 <= 4095 - 4072, "the code must fit 12 bits"
    assert not stripe.build_verifier().check_packed_piece(points[0], pack_piece(piece))
