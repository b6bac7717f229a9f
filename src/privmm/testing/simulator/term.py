"""One simulated epoch: the production Scheduler, behind the latency of its connections."""

import math
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any

from privmm.protocol.commands import ShardCommand, Task, WorkerCommand
from privmm.protocol.specs import Run
from privmm.scheduling.events import Event
from privmm.scheduling.scheduler import Scheduler
from privmm.scheduling.tuning import MAX_COMMAND_DELAY_S

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster

_EVENTS_PER_VALIDATION = 5000
"""A validation costs about as much as 150 events on a fleet of 300."""


class SimulatedTerm:
    def __init__(self, cluster: "SimulatedCluster", epoch: int) -> None:
        self._cluster, self._clock, self.epoch = cluster, cluster.clock, epoch
        self.scheduler = Scheduler(self, epoch << 32)
        self.is_closed = False
        self._timer_at = math.inf
        self._unsent_commands = defaultdict[str, list[WorkerCommand]](list)

    def send_event(self, event: Event) -> None:
        self._clock.send_message(self.handle_event, event)

    def send_call(self, function: Callable[..., None], *arguments: Any) -> None:
        """Call `function` after the latency of a message to the leader, unless the epoch ends first."""
        self._clock.send_message(lambda: None if self.is_closed else function(*arguments))

    def handle_event(self, event: Event) -> None:
        if self.is_closed:
            return
        cluster, started_at = self._cluster, time.thread_time()
        self.scheduler.handle_event(event, self._clock.now)
        cluster.scheduler_cpu_s += time.thread_time() - started_at
        cluster.event_count += 1
        if cluster.event_count % _EVENTS_PER_VALIDATION == 0:
            cluster.validate_state()
        self._schedule_advance()

    # The Scheduler's Outbox.

    def send_to_workers(
        self, worker_keys: Sequence[str], command: WorkerCommand, is_urgent: bool = True
    ) -> None:
        self._cluster.task_count += len(worker_keys) * isinstance(command, Task)
        for key in worker_keys:
            if not (is_urgent or self._unsent_commands[key]):
                self._clock.call_at(self._clock.now + MAX_COMMAND_DELAY_S, self._flush_commands, key)
            self._unsent_commands[key].append(command)
            if is_urgent:
                self._flush_commands(key)

    def send_to_shard(self, shard: str, command: ShardCommand) -> None:
        self._clock.send_message(self._cluster.shards[shard].receive_command, command)

    def report_stall(self, run: Run, responsive_count: int) -> None:
        self.send_call(self._cluster.replan_job, run, responsive_count)

    def report_slowdown(self, run: Run) -> None:
        self.send_call(self._cluster.review_code, run)

    def _flush_commands(self, key: str) -> None:
        for command in () if self.is_closed else self._unsent_commands.pop(key, ()):
            self._clock.send_message(self._cluster.workers[key].receive_command, command)

    def _schedule_advance(self) -> None:
        if (time_s := max(self.scheduler.advance_at, self._clock.now)) < self._timer_at:
            self._timer_at = time_s
            self._clock.call_at(time_s, self._advance_scheduler, time_s)

    def _advance_scheduler(self, time_s: float) -> None:
        if time_s == self._timer_at and not self.is_closed:
            self._timer_at, started_at = math.inf, time.thread_time()
            self.scheduler.advance(self._clock.now)
            self._cluster.scheduler_cpu_s += time.thread_time() - started_at
            self._schedule_advance()
