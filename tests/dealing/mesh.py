"""One shard's DistributorState and step runner, with real dealers and recipients, on a simulated clock."""

import contextlib
import math
import os
import random
from collections import defaultdict
from unittest.mock import AsyncMock, Mock

import numpy as np

from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing, Source
from privmm.coordinator.messages import get_holder_id
from privmm.coordinator.shard.distributor import _StepRunner
from privmm.coordinator.shard.distributor_state import DistributorState
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.segments import Segment
from privmm.protocol import dealing_messages
from privmm.protocol.commands import SendSegment
from privmm.protocol.counters import Counters
from privmm.protocol.identity import Identity
from privmm.protocol.messages import Tile
from privmm.protocol.peer_messages import LeaseRequest, Peer, PeerEndpoint
from privmm.protocol.specs import SegmentSpec
from privmm.testing.simulator.clock import Clock
from privmm.worker.peers.dealer import Dealer
from privmm.worker.peers.recipient import Recipient
from privmm.worker.peers.router import RoleRouter
from tests.coordinator.distribution import create_gate

SHARD = "shard"
MASK_COUNT = 2
PARTITION = Partition(Code(2, 1, 1, MASK_COUNT, MASK_COUNT, 2), "a", False, (0, 8), (0, 250), 128)
LATENCY_S = 0.001


class Worker(RoleRouter):
    """A worker's roles, and also the shard's session with it."""

    def __init__(self, mesh, point, name=None):
        super().__init__()
        self._mesh, self._clock, self.key = mesh, mesh.clock, name or str(point)
        self.identity, self.holder_id = (
            Identity("worker", self.key, point, ""),
            get_holder_id(self.key, point, ""),
        )
        self.peer = Peer(self.key, point, os.urandom(32))
        self.is_active = self.is_writable = True
        self.buffered_bytes, self.shard_latency_s, self.peer_latency_s = 0, LATENCY_S, LATENCY_S
        self.change_subshare = None
        self.tiles, self.direct_tiles, self.reports, self.received = {}, [], [], []
        self.network = Network(self)
        self.dealer = Dealer(self.network, 1 << 30)
        self.recipient = Recipient(self.network, self, 1 << 30, random.Random(point))
        self.add_role(self.dealer)
        self.add_role(self.recipient)

    def list_received(self, message_type):
        """Return the sender, the message and the payload of each frame of `message_type`."""
        return [frame for frame in self.received if isinstance(frame[1], message_type)]

    def list_subshares(self):
        return [frame for frame in self.list_received(dealing_messages.Subshares) if frame[2]]

    # The shard's session.

    def get_write_buffer_size(self):
        return self.buffered_bytes

    def get_bytes_in_transit(self):
        return 0

    def get_min_round_trip_s(self):
        return 0.0

    get_max_round_trip_s = get_min_round_trip_s

    def send_message(self, message):
        self.send_payload(message, None)

    def send_payload(self, message, payload):
        self._clock.call_at(
            self._clock.now + self.shard_latency_s, self._deliver_from_shard, message, payload
        )

    def _deliver_from_shard(self, message, payload):
        self.received.append((SHARD, message, payload))
        if isinstance(message, Tile):
            self.direct_tiles.append(message.tile_index)
            self.store_tile(message.share, message.tile_index, payload)
        else:
            self.receive_from_shard(SHARD, message, payload)

    # The worker.

    def needs_tiles(self, spec, tiles):
        return True

    def store_tile(self, spec, tile_index, payload):
        self.tiles[tile_index] = bytes(payload)

    def send_report(self, message):
        self.reports.append(message)

    def get_time(self):
        return self._clock.now

    def handle_directory_change(self, unlisted_peers):
        for peer in unlisted_peers:
            self.handle_peer_loss(peer)

    def send_to_shard(self, shard, message, payload=None):
        self._clock.call_at(self._clock.now + self.shard_latency_s, self._mesh.receive_report, self, message)

    def send_to_peer(self, peer, message, payload=None):
        if not self._directories.is_listed(peer) and self.dealer.dealings:
            return self._clock.call_at(self._clock.now, self.handle_peer_loss, peer)
        if payload and self.change_subshare:
            payload = self.change_subshare(payload)
        receiver = next(worker for worker in self._mesh.workers if worker.peer == peer)
        arrives_at = self._clock.now + max(self.peer_latency_s, receiver.peer_latency_s)
        self._clock.call_at(arrives_at, receiver.deliver_from_peer, self.peer, message, payload)

    def deliver_from_peer(self, peer, message, payload):
        self.received.append((peer, message, payload))
        self.receive_frame(peer, message, payload)

    def call_later(self, delay_s, callback):
        timer = Mock(spec=["cancel"])
        self._clock.call_at(self._clock.now + delay_s + 1e-9, lambda: timer.cancel.called or callback())
        return timer

    def run_in_thread(self, function, callback):
        self._clock.call_at(self._clock.now + LATENCY_S, lambda: callback(function()))


class Network:
    """A Worker as a PeerNetwork, whose `is_writable` is a method."""

    def __init__(self, worker):
        self._worker, self.blocked_peers = worker, set()

    def __getattr__(self, name):
        return getattr(self._worker, name)

    def connect_peers(self, peers):
        pass

    def is_writable(self, peer):
        return peer not in self.blocked_peers


class Mesh:
    def __init__(self, worker_count=12, partition=PARTITION, values=None):
        self.clock, self.directory, self.totals = Clock(0), PeerDirectory(), Counters()
        self.workers, self.sessions, self.events, self._runners = [], {}, [], {}
        self.excluded_count = 0
        for index in range(worker_count):
            self.add_worker(index + 1)
        self.sharing = Sharing("set", partition, 0, os.urandom(32))
        shape = partition.bounds[-1], partition.inner_bounds[-1]
        self.source = Source(
            0, np.random.default_rng(0).integers(-999, 999, shape) if values is None else values
        )
        self.operand = Mock(gate=create_gate(self.workers), sharing_set=Mock(chunks=()), entropy_device=None)
        self.segment = SegmentSpec(SHARD, self.sharing.id, 0, self.sharing.tile_count)
        self.state = DistributorState(
            self, self.sessions, self.directory, 1 << 30, self.totals, random.Random(0)
        )
        self.dealings = self.state.dealing_state.dealings

    def add_worker(self, point, name=None, port=9):
        self.workers.append(worker := Worker(self, point, name))
        self.sessions[worker.key] = worker
        self.directory.add_session(worker, PeerEndpoint(worker.peer.fingerprint, port), "host")
        return worker

    def remove_worker(self, worker):
        worker.is_active = False
        del self.sessions[worker.key]
        self.directory.remove_session(worker)
        self.state.remove_session(worker)
        self.directory.send_updates()

    def order_share(
        self, recipients=None, dealers=None, slice_count=6, dealer_memory_bytes=1 << 24, **options
    ):
        """By default, 12 dealers have 4 spares, which locate 2 wrong ones."""
        keys, dealer_keys = (
            [worker.key for worker in group or self.workers] for group in (recipients, dealers)
        )
        fields = dealer_keys, slice_count, dealer_memory_bytes
        self.state.send_segment(
            SendSegment(Mock(run_id="run"), self.segment, keys, 1, 1e8, 5e8, *fields, **options)
        )

    def run_until(self, is_done, timeout_s=100):
        assert self.clock.run_until(is_done, timeout_s)

    def run_until_sealed(self):
        self.run_until(lambda: any(item.sealed_at < math.inf for item in self.dealings.values()))
        return next(iter(self.dealings.values()))

    def run_until_idle(self):
        """Return the time at which the shard has finished, and check that all memory is then freed."""
        self.run_until(lambda: not (self.state.transfers or self.dealings))
        finished_at = self.clock.now
        self.clock.run_until(lambda: False, 10)
        for worker in self.workers:
            if worker.is_active and worker.shard_latency_s < 10:
                assert not worker.dealer.dealings and not worker.recipient.dealings
        return finished_at

    def check_tiles(self, workers=None):
        expected = defaultdict(dict)
        for index in range(self.sharing.tile_count):
            coefficients = self.sharing.build_coefficients(self.source, index)
            for worker in workers or self.workers:
                expected[worker][index] = self.sharing.encode_tile(
                    coefficients, [worker.peer.point]
                ).tobytes()
        assert all(worker.tiles == tiles for worker, tiles in expected.items())

    def receive_report(self, worker, message):
        if worker.is_active and isinstance(message, LeaseRequest):
            self.directory.renew_lease(worker)
        elif worker.is_active:
            self.state.dealing_state.receive_report(worker, message)

    # The DistributorState's actions.

    def get_time(self):
        return self.clock.now

    def get_wall_time(self):
        return self.clock.now

    def call_later(self, delay_s, callback):
        self.clock.call_at(self.clock.now + delay_s + 1e-9, callback)

    def send_event(self, message):
        self.events.append(message)

    def start_step(self, transfer, step):
        if transfer not in self._runners:
            segments = Mock(open_source=lambda *_: contextlib.nullcontext(self.source))
            segments.get_segment = AsyncMock(return_value=Segment(self.segment, self.operand, self.sharing))
            segments.get_projector = lambda _: NullProjector()
            self._runners[transfer] = _StepRunner(transfer.command, AsyncMock(), segments)
        self.clock.call_at(self.clock.now + LATENCY_S, self._finish_step, transfer, step)

    def end_transfer(self, transfer):
        del self._runners[transfer]

    def count_excluded_workers(self):
        return self.excluded_count

    def has_source_waiters(self, transfer):
        return False

    def _finish_step(self, transfer, step):
        self.state.finish_step(transfer, self.run_coroutine(self._runners[transfer].run_step(step)))

    def run_coroutine(self, coroutine):
        """The steps of a small tile never wait."""
        try:
            coroutine.send(None)
        except StopIteration as stop:
            return stop.value
        raise AssertionError("a step has waited")


class NullProjector:
    has_all_tiles = False

    def add_tile(self, tile_index, coefficients):
        pass
