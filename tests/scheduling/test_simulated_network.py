"""The simulator's network for peer roles."""

import pytest

from privmm.protocol.messages import Heartbeat
from privmm.testing.simulator.cluster import Settings, SimulatedCluster
from privmm.testing.simulator.peers import create_payload
from privmm.testing.simulator.worker import SimulatedProfile
from privmm.worker.peers.roles import PeerRole


class RecordingRole(PeerRole):
    message_types = (Heartbeat,)

    def __init__(self, clock):
        self.clock, self.arrivals, self.lost_names = clock, [], []

    def begin_peer_payload(self, peer, message, size_bytes):
        return memoryview(b"")

    def receive_from_peer(self, peer, message, payload):
        self.arrivals.append((self.clock.now, payload and payload.content))

    def handle_peer_loss(self, peer):
        self.lost_names.append(peer.name)


def test_peers_share_the_receivers_link_in_order_and_learn_of_an_exclusion():
    cluster = SimulatedCluster(Settings(1, 1), [SimulatedProfile(1e9, 1e6)] * 3)
    receiver, *senders = (worker.network for worker in cluster.workers.values())
    receiver.add_role(role := RecordingRole(cluster.clock))
    [shard], started_at = cluster.shards, cluster.clock.now
    directory = cluster.shards[shard].directory
    directory.send_update(cluster.shards[shard].sessions["0"])
    cluster.run_for(0.01)
    assert not receiver.check_lease(shard)
    for sender in senders:
        sender.send_to_peer(receiver.peer, Heartbeat(), create_payload(10**6, sender.peer.name))
    senders[1].send_to_peer(receiver.peer, Heartbeat())
    cluster.run_for(3.0)
    assert [content for _, content in role.arrivals] == ["1", "2", None]
    assert role.arrivals[1][0] - started_at == pytest.approx(2, rel=0.05)
    assert receiver.check_lease(shard) and receiver.get_peer(shard, 1) == senders[0].peer
    cluster.exclude_worker("1")
    cluster.run_for(1.0)
    assert role.lost_names == ["1"] and receiver.get_peer(shard, 1) is None
