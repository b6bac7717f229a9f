"""A shard's grants of large pieces."""

from unittest.mock import Mock

from privmm.coordinator.shard.cell import CellPieces
from privmm.coordinator.shard.piece_receiver import PieceReceiver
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
