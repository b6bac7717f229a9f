"""What a collector accepts from peers, and its memory."""

from unittest.mock import Mock

from privmm.protocol import collecting_messages as messages
from privmm.protocol.peer_messages import Peer
from privmm.testing.simulator.clock import Clock
from privmm.worker.peers.collector import Collector

KEY, PART_BYTES = b"k" * 32, 150


def open_collection(collector, collection_id, shard="shard"):
    collector.receive_from_shard(shard, messages.OpenCollection(collection_id, 0, 100, 4, KEY), None)


def begin_part(collector, name, collection_id=1, size_bytes=PART_BYTES, ticket_name=None):
    message = messages.Part(collection_id, messages.compute_ticket(KEY, ticket_name or name))
    return collector.begin_peer_payload(Peer(name, 1, b""), message, size_bytes) is not None


def test_a_collection_takes_one_part_of_the_right_size_from_each_author_with_a_ticket():
    open_collection(collector := Collector(Mock(), 1 << 20), 1)
    assert not begin_part(collector, "a", collection_id=2)
    assert not begin_part(collector, "a", size_bytes=PART_BYTES + 1)
    assert not begin_part(collector, "a", ticket_name="b")
    assert begin_part(collector, "a")
    assert not begin_part(collector, "a"), "a second part would replace one whose hash is reported"
    assert [begin_part(collector, name) for name in "bcdef"] == [True] * 4 + [False]


def test_collections_beyond_the_budget_are_refused_until_others_end():
    collector = Collector(network := Mock(), 2 * 5 * PART_BYTES)
    for collection_id in range(3):
        open_collection(collector, collection_id, f"shard-{collection_id}")
    collector.receive_from_shard("shard-0", messages.CloseCollection(0), None)
    collector.handle_shard_loss("shard-1")
    for collection_id in range(3, 6):
        open_collection(collector, collection_id)
    assert [call.args[1].has_memory for call in network.send_to_shard.call_args_list] == [
        True,
        True,
        False,
    ] * 2


def test_hashes_are_reported_together_and_at_once_when_the_cell_is_nearly_full():
    clock = Clock(0)
    network = Mock(get_time=lambda: clock.now, run_in_thread=lambda function, finish: finish(function()))
    network.call_later = lambda delay_s, callback: clock.call_at(clock.now + delay_s, callback)
    open_collection(collector := Collector(network, 1 << 20), 1)
    for name in "abcd":
        assert begin_part(collector, name)
        collector.receive_from_peer(Peer(name, 1, b""), messages.Part(1, b""), memoryview(b""))
        clock.run_until(lambda: False, 0.03)
    assert [list(call.args[1].part_hashes) for call in network.send_to_shard.call_args_list[1:]] == [
        list("abcd")
    ]
    clock.run_until(lambda: False, 1)
    assert network.send_to_shard.call_count == 2
