"""A simulated shard: the production StripeScheduler on one core, with time in place of arithmetic."""

import copy
import heapq
import itertools
from typing import NamedTuple

from benchmarks.simulator.encoder import SimulatedEncoder
from benchmarks.simulator.events import Resource
from benchmarks.simulator.worker import TIMED_BEHAVIORS, Piece
from privmm.coordinator.shard.segments import Segment, get_share_spec
from privmm.planning.planner import get_stripe_memory
from privmm.protocol import messages
from privmm.scheduling.specs import StripeSpec
from privmm.scheduling.stripe_scheduler import TICK_S, StripeScheduler, get_median_rate

_S_PER_BYTE = 1e-9
_S_PER_MAC = 1e-11
_MAX_OPEN_STRIPES = 48


class _Stripe(NamedTuple):
    job: object
    spec: StripeSpec
    segment: Segment
    held_bytes: int
    points: set


class SimulatedShard:
    def __init__(self, cluster, name):
        self.name, self.cpu = name, Resource()
        self._cluster, self._clock, self._counters = cluster, cluster.clock, cluster.counters
        self.encoder = SimulatedEncoder(self._clock, self, self._counters)
        self.connections = {}
        self._scheduler = StripeScheduler(self)
        self._stripes, self._waiting, self._stripe_ids = {}, [], itertools.count()
        self._clock.call_later(self._clock.random.uniform(0, TICK_S), self._tick)

    def charge_message(self, size_bytes):
        self._counters["message_count"] += 1
        return self.cpu.reserve_time(
            self._clock.now, self._cluster.settings.message_s + size_bytes * _S_PER_BYTE
        )

    def broadcast(self, message):
        """Broadcasts share their writes with other messages, so only an Open costs a message."""
        for connection in self.connections.values():
            if not isinstance(message, messages.Open):
                self.cpu.reserve_time(self._clock.now, -0.8 * self._cluster.settings.message_s)
            connection.send_to_worker(message)

    def add_worker(self, connection):
        self.connections[connection.worker.name] = connection
        self._scheduler.add_worker(connection.worker.name, connection.worker.point)
        connection.send_to_worker(self._cluster.peers)
        for spec in self.encoder.offers:
            connection.send_to_worker(messages.Offer(spec))
        for stripe in self._stripes.values():
            connection.send_to_worker(messages.Open(stripe.spec))

    def remove_worker(self, connection):
        connection.is_open = False
        if self.connections.pop(connection.worker.name, None):
            self._scheduler.remove_worker(connection.worker.name, self._clock.now)

    def exclude_worker(self, worker):
        if connection := self.connections.get(worker.name):
            self.remove_worker(connection)
            worker.receive_message(connection, messages.Refusal("excluded"))

    def add_stripe(self, job, index, a, b):
        heapq.heappush(self._waiting, ((job.priority, index), job, a, b))
        self._open_stripes()

    def receive_message(self, connection, message, size_bytes):
        name, now = connection.worker.name, self._clock.now
        self._counters["received_bytes"] += size_bytes
        if not connection.is_open:
            return
        match message:
            case messages.Request(stripe_ids, is_spare, has_shares):
                stripe_id = self._scheduler.request_task(name, stripe_ids, is_spare, has_shares, now)
                if stripe_id is not None:
                    self._counters["spare_count" if is_spare else "task_count"] += 1
                    self._cluster.granted_at[name] = now
                connection.send_to_worker(messages.Grant(stripe_id))
            case messages.Fetch():
                self.encoder.request_tiles(connection, message)
            case messages.Ready(stripe_id):
                self._scheduler.report_ready(name, stripe_id, now)
            case Piece(stripe_id) if self._scheduler.has_task(name, stripe_id):
                self._receive_piece(connection.worker, message)

    def reopen_stripe(self, worker, stripe_id, is_spare):
        self.connections[worker].send_to_worker(messages.Reopen(stripe_id, is_spare))

    def collect_piece(self, worker, stripe_id):
        self.connections[worker].send_to_worker(messages.Collect(stripe_id))

    def _receive_piece(self, worker, piece):
        now, stripe = self._clock.now, self._stripes[piece.stripe_id]
        self._cluster.speeds[worker.name] = piece.speeds
        if not self._scheduler.deliver_piece(worker.name, piece.stripe_id, now):
            return
        if not piece.is_correct:
            self.exclude_worker(worker)
            self._scheduler.reject_piece(worker.point, piece.stripe_id, now)
            self._cluster.exclude_worker(worker)
            return
        assert worker.point not in stripe.points, "a stripe accepted two pieces at one point"
        stripe.points.add(worker.point)
        self._counters["accepted_count"] += 1
        self._counters["used_mac_count"] += stripe.spec.mac_count
        code, spec = stripe.segment.sharing.code, stripe.spec
        if len(stripe.points) == code.recovery_threshold:
            self._scheduler.close_stripe(spec.id, now)
            self.broadcast(messages.Close(spec.id))
            self.encoder.remove_offer(stripe.segment, spec.priority)
            del self._stripes[spec.id]
            residue_count = code.prime_count * code.recovery_threshold * spec.a.width * spec.b.width
            decode_s = residue_count * code.row_splits * code.column_splits * _S_PER_MAC
            self._clock.call_at(self.cpu.reserve_time(now, decode_s), self._cluster.finish_stripe, stripe.job)
            self._open_stripes()

    def _open_stripes(self):
        capacity_bytes = self._cluster.settings.shard_memory_bytes // 2
        while self._waiting:
            priority, job, a, b = self._waiting[0]
            size_bytes = get_stripe_memory(
                a.code, a.width, b.width, 2 * (a.inner_range[1] - a.inner_range[0])
            )
            size_bytes = max(size_bytes, capacity_bytes // _MAX_OPEN_STRIPES)
            if (
                self._stripes
                and size_bytes + sum(s.held_bytes for s in self._stripes.values()) > capacity_bytes
            ):
                return
            heapq.heappop(self._waiting)
            choice, segment = job.choice, Segment(None, a, range(a.tile_count))
            shares = get_share_spec(a), get_share_spec(b)
            spec = StripeSpec(
                next(self._stripe_ids),
                priority,
                job.size_class == 0,
                *shares,
                choice.prefetch_a,
                choice.prefetch_b,
            )
            self._stripes[spec.id] = _Stripe(job, spec, segment, size_bytes, set())
            holder_count = len(self.connections) if choice.prefetch_a else a.code.recovery_threshold
            self.encoder.add_offer(segment, priority, holder_count)
            self._scheduler.open_stripe(spec, a.code.recovery_threshold, self._clock.now)
            self.broadcast(messages.Open(spec))

    def _tick(self):
        if self._stripes:
            self._deliver_timed_pieces()
            speeds = self._cluster.speeds.values()
            self._scheduler.link_bytes_per_second = get_median_rate(s.link_bytes_per_second for s in speeds)
        self._scheduler.advance_time(self._clock.now, self.encoder.list_encoding_ids())
        self._clock.call_later(
            TICK_S, lambda: self._clock.call_at(max(self._clock.now, self.cpu.free_at), self._tick)
        )

    def _deliver_timed_pieces(self):
        """Play an adversary that reads the scheduler's state, to answer just before a deadline."""
        workers = [c.worker for c in self.connections.values() if c.worker.behavior in TIMED_BEHAVIORS]
        for stripe_id, state in list(self._scheduler._stripes.items()) if workers else ():
            future = copy.copy(state)
            future.tasks = {name: copy.copy(task) for name, task in state.tasks.items()}
            future.mark_late_tasks(self._clock.now, 0.0)
            for worker in workers:
                task = future.tasks.get(worker.name)
                is_due = task and (task.is_late if worker.behavior == "stall_until_late" else task.is_overdue)
                if is_due and stripe_id in self._stripes:
                    self._receive_piece(worker, Piece(stripe_id, worker.get_speeds(), True))
