"""The scheduler's control connections to the workers that have registered in this epoch."""

import logging
import secrets
import time
from collections.abc import Callable, Iterable, Sequence

from privmm.coding.geometry import get_set_id
from privmm.coordinator.messages import ReplicaReturned, SetsReported
from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.coordinator.telemetry import WorkerReport
from privmm.protocol import messages
from privmm.protocol.commands import Message
from privmm.protocol.connection import encode_frame, is_local_connection
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler

SILENCE_TIMEOUT_S = 4 * messages.STATUS_INTERVAL_S
_LISTED_SHARING_COST_S = 1.5e-5
"""Of each ID in a Register: its record here, its look-up in the main process, and its Forget."""
_KNOWN_SHARING_COST_S = 2e-6
"""Of each sharing that the scheduler knows, when a worker leaves."""
_logger = logging.getLogger(__name__)


class WorkerLinks:
    def __init__(
        self,
        scheduler: Scheduler,
        table: SessionTable,
        handle_event: Callable[[events.Event], None],
        send_to_main: Callable[[Message], None],
    ) -> None:
        self._scheduler, self._handle_event, self._send_to_main = scheduler, handle_event, send_to_main
        self.table = table
        self._access_replica: messages.AccessReplica | None = None
        self._merge_request_ids: dict[str, int] = {}
        """By key, for the workers whose replica the metadata store may not include yet."""
        self._up_to_date_key = ""
        """Of the registering worker, if it has returned the current replica."""
        self._registrations: dict[str, tuple[float, int]] = {}
        """By key: the time of the worker's Register, and its count of sharing IDs."""

    def set_access_replica(self, replica: messages.AccessReplica) -> None:
        self._access_replica = replica
        self._send_replica(self._scheduler.fleet.workers)

    def finish_merge(self, key: str, request_id: int) -> None:
        if self._merge_request_ids.get(key) == request_id:
            del self._merge_request_ids[key]
            self._send_replica(self._scheduler.fleet.workers.keys() & {key})

    def _send_replica(self, keys: Iterable[str]) -> None:
        if self._access_replica:
            merged_keys = [key for key in keys if key not in self._merge_request_ids]
            self.send_message(merged_keys, self._access_replica)

    def send_message(self, keys: Sequence[str], message: Message, is_urgent: bool = True) -> None:
        frame = encode_frame(message) if keys else b""
        for session in filter(None, map(self.table.active.get, keys)):
            session.send_frame(frame, is_urgent)

    def drop_silent_workers(self) -> None:
        since = time.monotonic() - SILENCE_TIMEOUT_S
        for session in map(self.table.active.__getitem__, self._registrations):
            if session.received_at < since:
                _logger.warning("worker_silent", extra={"worker": session.identity.name})
                session.abort()

    def list_reports(self) -> list[WorkerReport]:
        fleet = self._scheduler.fleet
        return [
            WorkerReport(
                session.identity.name,
                session.identity.point,
                worker.status.memory_bytes,
                worker.status.disk_bytes,
                worker.status.macs_per_second,
                worker.status.link_bytes_per_second,
                session.account.accepted_piece_count,
                worker.status.thread_count,
                worker in fleet.usable,
                session.identity.expires_at,
                session.identity.serial,
                worker not in fleet.unresponsive,
                worker.status.cpu_s_per_byte,
                self._scheduler.peer_roles.get_state(worker),
                is_local_connection(session.transport),
                worker.status.busy_s,
                self._scheduler.peer_roles.get_port_state(worker),
                self._scheduler.peer_roles.is_peer(worker),
            )
            for worker in fleet.workers.values()
            for session in [self.table.active[worker.key]]
        ]

    # Events from sessions.

    def remove_session(self, session: WorkerSession) -> None:
        _logger.info("worker_disconnected", extra={"worker": session.identity.name})
        self._merge_request_ids.pop(session.key, None)
        self._charge_registration(session)
        self._handle_event(events.WorkerLeft(session.key))

    def _charge_registration(self, session: WorkerSession) -> None:
        """Only the next connection waits, and only for the cost that the session's length has not repaid.

        A charge at the Register would delay every worker with a large cache after a failover.
        """
        registered_at, listed_count = self._registrations.pop(session.key)
        cost_s = listed_count * _LISTED_SHARING_COST_S
        cost_s += self._scheduler.count_sharings() * _KNOWN_SHARING_COST_S
        session.account.budget.add_past_cost(cost_s, registered_at, time.monotonic())

    def receive_message(self, session: WorkerSession, message: messages.ControlReport) -> None:
        key = session.key
        if not (worker := self._scheduler.fleet.workers.get(key)):
            self._register_worker(session, message)
        elif isinstance(message, messages.StatusReport) and message.status == worker.status:
            return  # An idle fleet then causes no `advance`.
        elif not isinstance(message, messages.Heartbeat):
            self._handle_event(events.WorkerReported(key, message))

    def _register_worker(self, session: WorkerSession, message: messages.ControlReport) -> None:
        key = session.key
        match message:
            case messages.AccessReplica() if message == self._access_replica:
                self._up_to_date_key = key
            case messages.AccessReplica():
                request_id = self._merge_request_ids[key] = secrets.randbits(63)
                self._send_to_main(ReplicaReturned(key, request_id, message))
            case messages.Register(status, sharing_ids):
                self._send_replica({key} - {self._up_to_date_key})
                self._up_to_date_key = ""
                _logger.info("worker_connected", extra={"worker": session.identity.name})
                point, round_trip_s = session.identity.point, session.get_min_round_trip_s()
                self._handle_event(events.WorkerJoined(key, status, sharing_ids, point, round_trip_s))
                self._registrations[key] = time.monotonic(), len(sharing_ids)
                self._send_to_main(SetsReported(set(map(get_set_id, sharing_ids))))
