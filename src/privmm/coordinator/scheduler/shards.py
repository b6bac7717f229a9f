"""The scheduler's connections to shards, and the detection of those that are frozen or cut off."""

import logging
import time
from collections.abc import Callable

from privmm.coordinator import messages
from privmm.coordinator.scheduler.workers import WorkerLinks
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, MIN_MISSED_HEARTBEAT_COUNT, SilenceLimit
from privmm.protocol.commands import Message
from privmm.protocol.identity import Identity
from privmm.protocol.messages import Probe
from privmm.scheduling.scheduler import Scheduler

_SUSPICION_S = 2 * HEARTBEAT_INTERVAL_S
"""After this long without a byte from any worker, some are probed."""
_logger = logging.getLogger(__name__)


class ShardConnection(messages.TrustedConnection):
    def __init__(self, identity: Identity, links: "ShardLinks") -> None:
        super().__init__(messages.ShardEvent, lambda event: links.receive_event(self, event))
        self._links = links
        self.identity = identity
        self.name = ""
        self.worker_silence_s = 0.0
        self.failed_probe_count = 0

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._links.remove_connection(self)


class ShardLinks:
    def __init__(
        self,
        epoch: int,
        scheduler: Scheduler,
        workers: WorkerLinks,
        on_event: Callable[[messages.ShardEvent | None], None],
    ) -> None:
        self._epoch, self._scheduler, self._workers, self._on_event = epoch, scheduler, workers, on_event
        self.connections: dict[str, ShardConnection] = {}
        self._failed_probe_count = 0
        self.silence = SilenceLimit()
        self.registered_names: set[str] = set()
        """The coordinators that hold a lease."""

    def send_message(self, name: str, message: Message) -> None:
        if connection := self.connections.get(name):
            connection.send_message(message)

    def remove_connection(self, connection: ShardConnection) -> None:
        if self.connections.get(connection.name) is connection:
            del self.connections[connection.name]
            connection.abort()
            self._scheduler.remove_shard(connection.name)
            self._on_event(None)

    def receive_event(self, connection: ShardConnection, event: messages.ShardEvent) -> None:
        match event:
            case messages.ShardHello(name, epoch, memory_bytes) if epoch == self._epoch:
                if name in self.connections:
                    self.remove_connection(self.connections[name])
                connection.name, self.connections[name] = name, connection
                self._scheduler.add_shard(name, memory_bytes)
            case _ if not connection.name:
                connection.abort()
            case messages.ShardHeartbeat(worker_silence_s, queued_bytes):
                connection.worker_silence_s = worker_silence_s
                if not self._scheduler.set_shard_backlog(connection.name, queued_bytes):
                    return
            case messages.LinkChanged(key, is_connected):
                self._scheduler.set_link(connection.name, key, is_connected)
        self._on_event(event)

    def check_shards(self) -> None:
        """Move the work of a shard that is silent or cut off from the workers, if another can take it."""
        fleet = self._scheduler.fleet
        open_bytes = self._scheduler.get_open_bytes()
        self.silence.record_work(open_bytes)
        do_workers_answer = time.monotonic() < self._workers.table.received_at + _SUSPICION_S
        for name, connection in self.connections.items():
            shard = fleet.shards[name]
            connection.send_message(messages.SchedulerHeartbeat(open_bytes))
            connection.missed_heartbeat_count += 1
            if connection.worker_silence_s > _SUSPICION_S and (shard.cell_count or not shard.is_responsive):
                self._workers.table.probe_workers(name)
                connection.failed_probe_count += do_workers_answer
            else:
                connection.failed_probe_count = 0
            is_registered = connection.identity.name in self.registered_names
            max_count = self.silence.interval_count if is_registered else MIN_MISSED_HEARTBEAT_COUNT
            is_responsive = fleet.live_shards in ([], [shard]) or (
                max(connection.missed_heartbeat_count - 1, connection.failed_probe_count) < max_count
            )
            if is_responsive != shard.is_responsive:
                _logger.warning(
                    "shard_recovered" if is_responsive else "shard_unresponsive", extra={"shard": name}
                )
                self._scheduler.set_shard_responsive(name, is_responsive)
                self._on_event(None)

    def is_isolated(self, coordinator: str) -> bool:
        """Return whether the workers answer another coordinator's shard, but have long not answered here."""
        remote = [item for item in self.connections.values() if item.identity.name != coordinator]
        if not remote or time.monotonic() < self._workers.table.received_at + _SUSPICION_S:
            self._failed_probe_count = 0
            return False
        self._workers.table.probe_workers(None)
        # Any other coordinator may be the one that the workers reach.
        witnesses = {
            item.identity.name: item
            for item in remote
            if item.missed_heartbeat_count <= 2 and self._scheduler.fleet.shards[item.name].worker_keys
        }.values()
        if self._failed_probe_count or not self._workers.table.active or self._scheduler.window.jobs:
            for witness in witnesses:
                witness.send_message(Probe())
        self._failed_probe_count += any(witness.worker_silence_s < _SUSPICION_S for witness in witnesses)
        return self._failed_probe_count > self.silence.interval_count
