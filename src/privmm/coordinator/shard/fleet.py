"""A shard's side of the worker protocol: carries out its StripeScheduler's decisions."""

import asyncio
import contextlib
import functools
import logging
import time
from collections.abc import Callable, Iterator

import numpy as np

from privmm.coordinator.shard.control import ClusterView
from privmm.coordinator.shard.distributor import Demand, Distributor
from privmm.coordinator.shard.segments import Segment
from privmm.coordinator.shard.sessions import WorkerAccount, WorkerSession
from privmm.coordinator.shard.stripe import OpenStripe
from privmm.metadata.records import Counters, ExclusionRecord
from privmm.protocol import messages
from privmm.protocol.connection import encode_frame
from privmm.protocol.identity import Identity
from privmm.runtime import wait_for_event
from privmm.scheduling.specs import StripeSpec
from privmm.scheduling.stripe_scheduler import TICK_S, StripeScheduler, get_median_rate

_LINK_RATE_INTERVAL_S = 0.5
_EXCLUSION_NOTICE = messages.Refusal("this worker is excluded until an operator reinstates it")
_logger = logging.getLogger(__name__)


class Fleet:
    def __init__(
        self, distributor: Distributor, totals: Counters, report_liar: Callable[[ExclusionRecord], None]
    ):
        self.scheduler = StripeScheduler(self)
        self.sessions: dict[str, WorkerSession] = {}
        """The connected workers that are not excluded."""
        self.accounts: dict[str, WorkerAccount] = {}
        self.stripes: dict[int, tuple[StripeSpec, OpenStripe]] = {}
        self.changed = asyncio.Event()
        """Set when `sessions` changes."""
        self._stripe_opened = asyncio.Event()
        self._connections: dict[str, WorkerSession] = {}
        self._distributor = distributor
        self._totals = totals
        self._report_liar = report_liar
        self._view = ClusterView([], set(), set())
        self._peers = messages.Peers([])
        self._unconfirmed_liars: set[str] = set()
        """Caught here, and not yet in the metadata store."""

    def set_view(self, view: ClusterView) -> None:
        self._view = view
        self._unconfirmed_liars -= view.excluded_workers
        peers = messages.Peers(
            [
                [
                    (record.endpoint.host, record.endpoint.get_worker_port(index))
                    for index in range(record.shard_count)
                ]
                for record in view.coordinators
            ]
        )
        if peers != self._peers:
            self._peers = peers
            self.broadcast(peers)
        for name, session in list(self._connections.items()):
            if session.identity.serial in view.revoked_serials or not (
                session.is_active or self._is_excluded(name)
            ):
                self._deactivate_session(session)
                session.abort()
            elif session.is_active and self._is_excluded(name):
                self._refuse_session(session)

    def broadcast(self, message: messages.Message, is_urgent: bool = True) -> None:
        frame = encode_frame(message)
        for session in self.sessions.values():
            session.send_frame(frame, is_urgent)

    @contextlib.contextmanager
    def offer_segment(self, segment: Segment, demand: Demand) -> Iterator[None]:
        if self._distributor.get_segment(segment.spec) is None:
            self.broadcast(messages.Offer(segment.spec))
        try:
            with self._distributor.serve_segment(segment, demand):
                yield
        finally:
            if self._distributor.get_segment(segment.spec) is None:
                self.broadcast(messages.Withdraw(segment.spec), is_urgent=False)

    @contextlib.contextmanager
    def open_stripe(self, spec: StripeSpec, stripe: OpenStripe) -> Iterator[None]:
        stripe.on_verdict = functools.partial(self._record_verdict, spec.id)
        self.stripes[spec.id] = spec, stripe
        self.scheduler.open_stripe(spec, stripe.pieces.shape[1], time.monotonic())
        self.broadcast(messages.Open(spec))
        self._stripe_opened.set()
        try:
            yield
        finally:
            del self.stripes[spec.id]
            holders = set(self.scheduler.close_stripe(spec.id, time.monotonic()))
            frame = encode_frame(messages.Close(spec.id))
            for name, session in self.sessions.items():
                session.send_frame(frame, is_urgent=name in holders)

    def exclude_worker(self, name: str, job_id: str, fault: str) -> None:
        if not self._is_excluded(name):
            self._unconfirmed_liars.add(name)
            evidence = f"a piece that it returned {fault}"
            _logger.warning("worker_excluded", extra={"worker": name, "job_id": job_id, "evidence": evidence})
            self._report_liar(
                ExclusionRecord(worker_name=name, excluded_at=time.time(), evidence=evidence, job_id=job_id)
            )
            if name in self.sessions:
                self._refuse_session(self.sessions[name])

    async def run(self) -> None:
        await asyncio.gather(self._run_scheduler(), self._send_heartbeats())

    async def _run_scheduler(self) -> None:
        measured_at = 0.0
        while True:
            await wait_for_event(self._stripe_opened, self.scheduler.get_tick_delay(time.monotonic()))
            now = time.monotonic()
            if now > measured_at + _LINK_RATE_INTERVAL_S:
                measured_at = now
                self.scheduler.link_bytes_per_second = get_median_rate(
                    session.report.link_bytes_per_second for session in self.sessions.values()
                )
            self.scheduler.advance_time(now, self._distributor.list_encoding_ids())
            await asyncio.sleep(TICK_S)

    async def _send_heartbeats(self) -> None:
        while True:
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)
            idle_since = time.monotonic() - 2 * messages.HEARTBEAT_INTERVAL_S
            for session in self._connections.values():
                if session.sent_at < idle_since:
                    session.send_message(messages.Heartbeat())

    # Events from sessions.

    def admit_session(self, session: WorkerSession) -> None:
        name = session.identity.name
        if session.identity.serial in self._view.revoked_serials:
            session.send_message(messages.Refusal(f"certificate {session.identity.serial} is revoked"))
            session.close()
            return
        if previous := self._connections.get(name):
            self._deactivate_session(previous)
            previous.abort()
        self._connections[name] = session
        if self._is_excluded(name):
            session.send_message(_EXCLUSION_NOTICE)
            return
        session.is_active = True
        self.sessions[name] = session
        self.scheduler.add_worker(name, session.identity.point)
        self.changed.set()
        session.send_message(self._peers)
        for segment in self._distributor.offered_specs:
            session.send_message(messages.Offer(segment))
        for spec, _ in self.stripes.values():
            session.send_message(messages.Open(spec))

    def remove_session(self, session: WorkerSession) -> None:
        self._deactivate_session(session)
        if self._connections.get(session.identity.name) is session:
            del self._connections[session.identity.name]

    def begin_piece(self, session: WorkerSession, stripe_id: int, size_bytes: int) -> memoryview | None:
        self._totals.received_bytes += size_bytes
        if not self.scheduler.has_task(session.identity.name, stripe_id):
            return None
        _, stripe = self.stripes[stripe_id]
        stripe.counters.received_bytes += size_bytes
        if size_bytes != stripe.piece_size_bytes:
            self._reject_sender(
                stripe, session.identity, f"has {size_bytes} bytes, not {stripe.piece_size_bytes}"
            )
            return None
        self.scheduler.begin_piece(session.identity.name, stripe_id, time.monotonic())
        return np.empty(size_bytes, np.uint8).data

    def receive_message(
        self, session: WorkerSession, message: messages.WorkerMessage, payload: memoryview | None
    ) -> None:
        name, now = session.identity.name, time.monotonic()
        match message:
            case messages.Request(stripe_ids, is_spare, has_shares):
                granted_id = self.scheduler.request_task(name, stripe_ids, is_spare, has_shares, now)
                session.send_message(messages.Grant(granted_id))
            case messages.Piece(stripe_id) if payload is None:
                self.begin_piece(session, stripe_id, 0)
            case messages.Piece(stripe_id, speeds) if payload and self.scheduler.has_task(name, stripe_id):
                session.record_speeds(speeds)
                if self.scheduler.deliver_piece(name, stripe_id, now):
                    self.stripes[stripe_id][1].add_piece(session.identity, payload)
            case messages.Fetch():
                self._distributor.request_tiles(session, message)
            case messages.Ready(stripe_id):
                self.scheduler.report_ready(name, stripe_id, now)
            case messages.Release(stripe_id):
                self.scheduler.release_task(name, stripe_id, now)

    # Actions of the StripeScheduler.

    def reopen_stripe(self, worker: str, stripe_id: int, is_spare: bool) -> None:
        self.sessions[worker].send_message(messages.Reopen(stripe_id, is_spare))

    def collect_piece(self, worker: str, stripe_id: int) -> None:
        self.sessions[worker].send_message(messages.Collect(stripe_id))

    def _is_excluded(self, name: str) -> bool:
        return name in self._view.excluded_workers or name in self._unconfirmed_liars

    def _record_verdict(self, stripe_id: int, sender: Identity, fault: str | None) -> None:
        _, stripe = self.stripes[stripe_id]
        if fault:
            self._reject_sender(stripe, sender, fault)
            self.scheduler.reject_piece(sender.point, stripe_id, time.monotonic())
            return
        stripe.counters.accepted_piece_count += 1
        self._totals.accepted_piece_count += 1
        if session := self.sessions.get(sender.name):
            session.record_accepted_piece()

    def _reject_sender(self, stripe: OpenStripe, sender: Identity, fault: str) -> None:
        stripe.counters.rejected_piece_count += 1
        self._totals.rejected_piece_count += 1
        self.exclude_worker(sender.name, stripe.job_id, fault)

    def _refuse_session(self, session: WorkerSession) -> None:
        """The connection stays open and idle, so an excluded worker costs no further handshakes."""
        self._deactivate_session(session)
        session.send_message(_EXCLUSION_NOTICE)

    def _deactivate_session(self, session: WorkerSession) -> None:
        if session.is_active:
            session.is_active = False
            self.scheduler.remove_worker(session.identity.name, time.monotonic())
            self._distributor.remove_session(session)
            del self.sessions[session.identity.name]
            self.changed.set()
