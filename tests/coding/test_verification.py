import numpy as np
import pytest

from privmm.coding.parameters import Code
from privmm.coding.verification import FULL_REPETITION_COUNT
from privmm.field.primes import MAX_POINT, PRIMES
from tests.coding.forgery import forge_piece
from tests.coding.pipeline import Stripe, check_piece, check_pieces, create_layout, draw_points, view_items

CODE = Code(3, 2, 2, 2, 2, 4)


def create_stripe(rng, shape=(21, 90, 10)):
    left, right = (rng.integers(-32768, 32768, size, np.int16) for size in (shape[:2], shape[1:]))
    return Stripe(rng, create_layout(CODE, *((0, length) for length in shape)), left, right)


def test_over_100000_honest_pieces_pass():
    rng, points, accepted_count = np.random.default_rng(0), range(1, MAX_POINT + 1), 0
    for _ in range(25):
        stripe = create_stripe(rng, rng.integers(1, 40, 3).tolist())
        accepted_count += sum(check_pieces(stripe.build_verifier(), points, stripe.compute_pieces(points)))
    assert accepted_count == 25 * MAX_POINT > 100_000


def test_every_single_entry_error_is_rejected():
    stripe = create_stripe(np.random.default_rng(1))
    verifier, [piece] = stripe.build_verifier(), stripe.compute_pieces([77])
    for index in np.ndindex(piece.shape):
        changed = piece.copy()
        changed[index] += -1 if piece[index] > 0 else 1
        assert not check_piece(verifier, 77, changed)


def test_piece_of_another_point_or_stripe_is_rejected():
    rng = np.random.default_rng(2)
    stripe, other_stripe = create_stripe(rng), create_stripe(rng)
    verifier, [piece] = stripe.build_verifier(), stripe.compute_pieces([5])
    assert [point for point in range(1, MAX_POINT + 1) if check_piece(verifier, point, piece)] == [5]
    assert not check_piece(verifier, 5, other_stripe.compute_pieces([5])[0])
    assert not check_piece(verifier, 5, np.zeros_like(piece))


@pytest.mark.parametrize("seed", range(10))
def test_forgery_fails_the_end_to_end_check_and_the_full_strength_check_names_it(seed):
    rng = np.random.default_rng(seed)
    stripe, points = create_stripe(rng), draw_points(rng, CODE.recovery_threshold)
    verifier, pieces = stripe.build_verifier(), stripe.compute_pieces(points)
    pieces[seed] = forge_piece(stripe.a.sharing, pieces[seed])
    assert all(check_pieces(verifier, points, pieces))
    assert not verifier.check_product(view_items(stripe.decode(points, pieces)))
    verdicts = check_pieces(stripe.build_verifier(FULL_REPETITION_COUNT), points, pieces)
    assert [index for index, is_valid in enumerate(verdicts) if not is_valid] == [seed]


@pytest.mark.parametrize("shape", [(21, 90, 10), (4, 90, 30)])
@pytest.mark.parametrize("error", [1, 2**32, 2**61 - 1, -(2**62), int(np.prod(PRIMES[:4]))])
def test_end_to_end_check_rejects_errors_that_vanish_modulo_other_numbers(shape, error):
    rng = np.random.default_rng(3)
    stripe, points = create_stripe(rng, shape), draw_points(rng, CODE.recovery_threshold)
    verifier, product = stripe.build_verifier(), stripe.decode(points, stripe.compute_pieces(points))
    assert verifier.check_product(view_items(product))
    product[-1, -1] += error
    assert not verifier.check_product(view_items(product))
    product[:2, :2] += [[error, -error], [-error, error]]  # Row and column sums do not change.
    product[-1, -1] -= error
    assert not verifier.check_product(view_items(product))
