"""Pieces that arrive before a cell's verifier exists, and the sum of a block's inner parts."""

from unittest.mock import Mock

import numpy as np
import pytest

from privmm.chunks.format import decode_frame
from privmm.coding.parameters import Code
from privmm.coordinator.shard.cell import CellPieces, ReceivedPiece
from privmm.coordinator.shard.failures import ProductRangeError
from privmm.coordinator.shard.products import BlockProduct
from privmm.field.packing import pack_residues
from privmm.protocol.specs import Run
from tests.coding.pipeline import Stripe, create_layout

RUN = Run("job", "0" * 32, "plan", "a", "b", 64)


def compute_packed_pieces(stripe, points):
    return [pack_residues(piece.reshape(len(piece), -1)).data for piece in stripe.compute_pieces(points)]


def test_a_piece_beyond_the_recovery_threshold_replaces_one_that_is_rejected_later():
    layout = create_layout(Code(1, 1, 1, 1, 1, 2), (0, 2), (0, 3), (0, 2))
    stripe = Stripe(np.random.default_rng(0), layout, np.ones((2, 3), np.int16), np.ones((3, 2), np.int16))
    points = [1, 2, 2, 3, 4]
    pieces = compute_packed_pieces(stripe, points)
    pieces[0] = pieces[1]
    cell, verdicts = CellPieces(RUN, 1, layout.code.recovery_threshold, len(pieces[0])), []
    cell.on_verdict = lambda piece, is_valid: verdicts.append(is_valid)
    for index, (point, piece) in enumerate(zip(points, pieces, strict=True)):
        cell.add_piece(ReceivedPiece(str(index), Mock(point=point), piece))
    assert not cell.is_complete.is_set()
    cell.set_verifier(stripe.build_verifier())
    assert cell.is_complete.is_set() and sorted(cell.accepted) == [2, 3, 4]
    assert verdicts == [False, True, None, True, True]


def sum_inner_parts(left, right):
    """Each term is an inner part of its own, which passes its own end-to-end check."""
    left, right, points = np.array([left]), np.array([right]).T, [1, 2, 3]
    layout = create_layout(Code(1, 1, 1, 1, 1, 6), (0, 1), range(len(right) + 1), (0, 1))
    product = BlockProduct(RUN)
    for part_index in range(len(right)):
        stripe = Stripe(np.random.default_rng(0), layout, left, right, 0, part_index)
        assert product.add_part(stripe.build_verifier(), points, compute_packed_pieces(stripe, points))
    [(chunk, frame)] = product.frames
    return decode_frame(frame, (1, 1), chunk.item_size).item()


@pytest.mark.parametrize("sign", [1, -1])
def test_sum_of_inner_parts_never_wraps(sign):
    assert sum_inner_parts([sign << 31, sign * (2**31 - 1)], [2**31] * 2) == sign * (2**63 - 2**31)
    with pytest.raises(ProductRangeError, match="overflows 64 bits"):
        sum_inner_parts([sign << 31] * 3, [2**31] * 3)
