"""Dealers and recipients with one event for each dealing, for nights that have too many pulls to simulate.

The shards run their production logic. Every dealer is taken to be honest, and to answer at once.
"""

import functools
from unittest import mock

from privmm.protocol import dealing_messages as messages
from privmm.protocol.messages import Tile
from privmm.worker.peers.roles import PeerRole

_S_PER_PULL = 1.25e-4
"""At each end."""
_S_PER_MAC_BYTE, _S_PER_UNPACKED_BYTE = 0.67e-11, 3e-10


def get_cpu_s(slicing, pull_count, mac_count):
    """Return the time for `pull_count` subshares, with `mac_count` products for each of their residues."""
    s_per_byte = _S_PER_UNPACKED_BYTE + mac_count * _S_PER_MAC_BYTE
    return pull_count * (_S_PER_PULL + slicing.subshare_size_bytes * s_per_byte)


class CoarseDealer(PeerRole):
    message_types = (messages.OpenDealing, messages.DealerTile, messages.CloseDealing)

    def __init__(self, dealer_count, worker):
        self._dealer_count, self._worker = dealer_count, worker

    def receive_from_shard(self, shard, message, payload):
        if isinstance(message, messages.OpenDealing):
            worker, slicing = self._worker, message.slicing
            pull_count = len(message.recipient_indexes) * slicing.threshold / self._dealer_count
            worker.upload_bytes(int(pull_count * slicing.subshare_size_bytes))
            coefficient_count = slicing.dealer_size_bytes / slicing.subshare_size_bytes
            worker.preempt_tasks(get_cpu_s(slicing, pull_count, coefficient_count))


class CoarseRecipient(PeerRole):
    message_types = (messages.DealingSealed, messages.CancelDealing)

    def __init__(self, cluster, worker):
        self._cluster, self._worker = cluster, worker

    def receive_from_shard(self, shard, message, payload):
        if isinstance(message, messages.DealingSealed):
            worker, slicing = self._worker, message.slicing
            size_bytes = slicing.threshold * slicing.subshare_size_bytes
            self._cluster.peer_bytes += size_bytes
            worker.charge_traffic(size_bytes)
            cpu_s = get_cpu_s(slicing, slicing.threshold, slicing.slice_count)
            worker.preempt_tasks(cpu_s)
            done_at = max(worker.download_bytes(size_bytes), worker.network.thread.reserve_time(cpu_s))
            self._cluster.clock.call_at(done_at, self._store_tiles, shard, message)

    def _store_tiles(self, shard, sealed):
        for index in range(len(sealed.macs)):
            self._worker.receive_tile(Tile(sealed.share, sealed.first_tile + index), 0)
        self._worker.network.send_to_shard(shard, messages.DealingDone(sealed.dealing_id))


def use_coarse_dealing(dealer_count):
    """Return a context in which new simulated workers get these roles."""
    dealer = functools.partial(CoarseDealer, dealer_count)
    return mock.patch.multiple(
        "privmm.testing.simulator.cluster", SimulatedDealer=dealer, SimulatedRecipient=CoarseRecipient
    )
