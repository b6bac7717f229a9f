"""An author's pushes to a collector that reads slowly or fails."""

from unittest.mock import Mock

from privmm.protocol import collecting_messages as messages
from privmm.worker.peers.author import Author
from privmm.worker.state import WorkerTask


def forward_pieces(cell_ids):
    """Return an author whose collector is not writable, with one part of each cell to push."""
    network = Mock(run_in_thread=lambda function, callback: callback(function()))
    network.get_peer.return_value, network.is_writable.return_value = "collector", False
    tasks = {key: WorkerTask(Mock(cell_id=key, shard="shard"), piece=b"") for key in cell_ids}
    author = Author(network, Mock(tasks=tasks), lambda *_: [(b"part", b"hash")])
    for key in cell_ids:
        author.receive_from_shard("shard", messages.Forward(key, b"", [key], [0], [b""]), None)
    return author, network, tasks


def test_parts_wait_for_a_writable_collector_unless_their_task_ends():
    author, network, tasks = forward_pieces([1, 2, 3])
    assert not network.send_to_peer.called
    del tasks[2]
    network.is_writable.return_value = True
    author.resume_peer("collector")
    assert [call.args[1].collection_id for call in network.send_to_peer.call_args_list] == [1, 3]


def test_the_loss_of_a_collector_is_reported_once_for_each_part():
    author, network, _ = forward_pieces([1, 2])
    network.reset_mock()
    for _ in range(2):
        author.handle_peer_loss("collector")
    assert [call.args[1] for call in network.send_to_shard.call_args_list] == list(
        map(messages.PushFailed, (1, 2))
    )
