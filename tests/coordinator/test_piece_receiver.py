"""A shard's grants of large pieces."""

import hashlib
from unittest.mock import Mock

import numpy as np
import pytest

from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.piece_receiver import PieceReceiver
from privmm.field.packing import pack_residues
from privmm.protocol.counters import Counters
from privmm.protocol.messages import Grant, Offer


async def test_task_that_is_revoked_and_given_again_gets_a_second_grant():
    """The worker ignored the first grant, because the task's cancellation had overtaken it."""
    session = Mock(key="worker")
    piece_receiver = PieceReceiver(
        Mock(active={session.key: session}), Mock(), Mock(), Counters(), Mock(), Mock(), Mock()
    )
    with piece_receiver.receive_pieces(
        Mock(cell_id=5, collector_keys=[]), CellPieces(Mock(), 1, 3, 1 << 20), ()
    ):
        for _ in range(2):
            piece_receiver.state.receive_offer(session, Offer(5, 1e8))
    assert [call.args for call in session.send_message.call_args_list] == [(Grant(5),)] * 2


@pytest.mark.parametrize("mask_chunks", [[], ["chunk"]])
async def test_a_shard_refuses_to_collect_a_cell_with_stored_masks(mask_chunks):
    piece_receiver = PieceReceiver(Mock(), Mock(), Mock(), Counters(), Mock(), Mock(), Mock())
    piece_receiver.state.collections = collections = Mock(cells={})
    sides = [Mock(**{"operand.sharing_set.chunks": chunks}) for chunks in ([], mask_chunks)]
    with piece_receiver.receive_pieces(Mock(collector_keys=["worker"]), Mock(), sides):
        assert collections.open_cell.called == (not mask_chunks)


@pytest.mark.parametrize(
    ("is_hash_equal", "is_valid", "verdict"), [(True, True, True), (True, False, False), (False, False, None)]
)
def test_a_fetched_part_is_evidence_only_with_its_authors_hash(is_hash_equal, is_valid, verdict):
    payload = pack_residues(np.zeros((1, 2), np.int16)).data
    author = Mock(pad_key=bytes(32), part_hashes=[hashlib.sha256(payload if is_hash_equal else b"").digest()])
    cell = Mock(residue_count=2, **{"pieces.verifier.check_part.return_value": is_valid})
    assert PieceReceiver.check_part(Mock(), cell, author, 0, payload) is verdict
