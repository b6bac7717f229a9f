"""A worker's decisions: a state machine from events to actions, with no I/O and no clock.

`worker.node` drives it with connections and kernels, and the simulator with modelled ones.
"""

from collections.abc import Container
from dataclasses import dataclass, field
from typing import Any, Protocol

from msgspec.structs import replace

from privmm.protocol import commands, messages
from privmm.protocol.peer_messages import Peer
from privmm.protocol.specs import WorkerStatus, count_task_macs, get_piece_size
from privmm.worker.meters import RateMeter
from privmm.worker.share_cache import ShareCache

_PROBE_WEIGHT_S = 1e-5
"""The start-up probe counts as a task of this duration, so that the first real task outweighs it."""
_MIN_QUEUED_TASK_COUNT, _MIN_QUEUED_S = 4, 0.2
"""With this much work left, a PieceHeld waits for the next ones, so that one packet brings several tasks."""
_SPEED_CHANGE_FACTOR = 2.0
"""A speed that has changed by this factor is reported at once."""
_MIN_PAIRED_TASK_COUNT = 4
"""With this many tasks ready, two run at once on half of the threads each. Then neither half waits for the
other, and one computes while the other's next task starts. A shorter queue needs its first piece sooner."""


@dataclass(eq=False)
class WorkerTask:
    command: commands.Task
    thread_count: int = 0
    """Set once it has started."""
    is_pinned: bool = False
    """Whether its shares are kept in memory."""
    piece: Any = None
    """Set once it is computed, until it is sent."""
    collection_ids: dict[Peer, int] = field(default_factory=dict)
    """By collector: where its parts have been pushed."""

    @property
    def is_express(self) -> bool:
        return self.command.size_class == 0

    @property
    def priority(self) -> tuple[int, bool, int]:
        """Lower is more urgent. No shard waits for a task that has none yet."""
        return self.command.size_class, self.command.shard is None, self.command.cell_id


class WorkerActions(Protocol):
    """No method may call the WorkerState before it returns."""

    def get_status(self) -> WorkerStatus: ...

    def start_computation(self, task: WorkerTask, a: Any, b: Any) -> None:
        """Multiply the buffers of two shares. `WorkerState.finish_computation` follows."""

    def cancel_computation(self, task: WorkerTask) -> None:
        """The piece of a running task will be discarded, so the computation may end early."""

    def send_report(self, message: commands.Message, is_urgent: bool = True) -> None:
        """Send to the scheduler, if there is one."""

    def send_offer(self, shard: str, offer: messages.Offer) -> None: ...

    def send_piece(self, shard: str, task: commands.Task, piece: Any) -> None: ...


class WorkerState:
    def __init__(
        self,
        actions: WorkerActions,
        cache: ShareCache,
        shard_names: Container[str | None],
        thread_count: int = 1,
    ) -> None:
        """`shard_names` is a live view of the shards that the worker is connected to."""
        self._actions, self._cache, self._shard_names = actions, cache, shard_names
        self.tasks: dict[int, WorkerTask] = {}
        """By cell ID."""
        self.thread_count = thread_count
        self._running: list[WorkerTask] = []
        self.compute_rate = RateMeter()
        self._reported_status = WorkerStatus(0, 0)

    def record_speed_probe(self, macs_per_second: float) -> None:
        self.compute_rate.add_sample(macs_per_second * _PROBE_WEIGHT_S, _PROBE_WEIGHT_S)

    def register(self) -> None:
        """A control connection has opened. Its scheduler knows no earlier task or transfer."""
        self.cancel_tasks()
        self._cache.reset_transfers()
        self._reported_status = self._actions.get_status()
        self._actions.send_report(messages.Register(self._reported_status, self._cache.list_shares()))

    def report_status(self) -> None:
        self._reported_status = self._actions.get_status()
        self._actions.send_report(messages.StatusReport(self._reported_status))

    def receive_command(self, command: commands.WorkerCommand) -> None:
        match command:
            case commands.Task(cell_id) if cell_id not in self.tasks:
                self.tasks[cell_id] = WorkerTask(command)
                self.start_tasks()
            case commands.Task(cell_id, _, shard):  # Its cell has opened, or has stalled on a lost message.
                task = self.tasks[cell_id]
                task.command = replace(task.command, shard=shard, is_collected=command.is_collected)
                self._deliver_piece(task, is_granted=False)
            case commands.Cancel(cell_id) if cell_id in self.tasks:
                self._end_task(self.tasks[cell_id])
                self.start_tasks()
            case commands.Preload(spec):
                self._cache.preload_share(spec)
            case commands.Forget(set_ids):
                self._cache.forget_sets(set_ids)

    def receive_grant(self, cell_id: int) -> None:
        if task := self.tasks.get(cell_id):
            self._deliver_piece(task, is_granted=True)

    def release_stranded_pieces(self) -> None:
        """A connection has closed. Give up the pieces whose offers it carried."""
        for task in list(self.tasks.values()):
            if task.command.shard not in self._shard_names:
                self._deliver_piece(task, is_granted=False)

    def cancel_tasks(self) -> None:
        for task in list(self.tasks.values()):
            self._end_task(task)

    def start_tasks(self) -> None:
        """Read the shares of the queued tasks that fit, and run the most urgent tasks that have their own."""
        ready = []
        for task in self._pin_queued_tasks():
            a, b = self._cache.load_share(task.command.a), self._cache.load_share(task.command.b)
            if a and b:
                ready.append((task, a.buffer, b.buffer))
        for task, a_buffer, b_buffer in ready:
            if thread_count := self._choose_thread_count(task, len(ready)):
                task.thread_count = thread_count
                self._running.append(task)
                self._actions.start_computation(task, a_buffer, b_buffer)

    def finish_computation(self, task: WorkerTask, piece: Any, duration_s: float) -> None:
        command = task.command
        self._running.remove(task)
        self._set_pinned(task, False)
        self.start_tasks()
        if self.tasks.get(command.cell_id) is not task:
            return
        task.piece = piece
        duration_s *= task.thread_count / self.thread_count
        self._deliver_piece(task, is_granted=False)
        if command.cell_id in self.tasks:
            count = sum(other.piece is None for other in self.tasks.values())
            is_urgent = count < _MIN_QUEUED_TASK_COUNT or count * duration_s < _MIN_QUEUED_S
            self._actions.send_report(messages.PieceHeld(command.cell_id), is_urgent)
        if not task.is_express:
            self.compute_rate.add_sample(count_task_macs(command.a, command.b), duration_s)
        old, new = self._reported_status, self._actions.get_status()
        rates = (
            (old.macs_per_second, new.macs_per_second),
            (old.link_bytes_per_second, new.link_bytes_per_second),
        )
        if any(max(pair) > _SPEED_CHANGE_FACTOR * min(pair) for pair in rates):
            self.report_status()

    def _deliver_piece(self, task: WorkerTask, is_granted: bool) -> None:
        """Send, offer or give up the task's piece, if it is computed and has a shard."""
        command = task.command
        if task.piece is None or command.shard is None:
            return
        is_small = get_piece_size(command.a, command.b) < messages.MIN_GRANTED_BYTES
        if command.shard not in self._shard_names:
            self._actions.send_report(messages.Release(command.cell_id))
            self._end_task(task)
        elif is_granted or (is_small and not command.is_collected):
            self._actions.send_piece(command.shard, command, task.piece)
            self._end_task(task)
        else:
            rate = self._actions.get_status().link_bytes_per_second
            self._actions.send_offer(command.shard, messages.Offer(command.cell_id, rate))

    def _end_task(self, task: WorkerTask) -> None:
        del self.tasks[task.command.cell_id]
        if not task.thread_count:  # The kernel reads a started task's shares until it returns.
            self._set_pinned(task, False)
        elif task.piece is None:
            self._actions.cancel_computation(task)

    def _choose_thread_count(self, task: WorkerTask, ready_count: int) -> int:
        """Return 0 if `task` must wait. An express task runs beside the others."""
        used_count = sum(other.thread_count for other in self._running if other.is_express == task.is_express)
        if used_count or task.is_express or self.thread_count % 2 or ready_count < _MIN_PAIRED_TASK_COUNT:
            return self.thread_count - used_count
        return self.thread_count // 2

    def _pin_queued_tasks(self) -> list[WorkerTask]:
        """Pin and return the most urgent queued tasks whose shares fit in memory beside the running ones."""

        def get_sizes(*tasks: WorkerTask) -> dict[str, int]:
            specs = (spec for task in tasks for spec in (task.command.a, task.command.b))
            return {spec.sharing_id: spec.resident_bytes for spec in specs}

        sizes = get_sizes(*self._running)
        queued = sorted(
            (t for t in self.tasks.values() if not t.thread_count), key=lambda task: task.priority
        )
        total_bytes = sum(sizes.values())
        for task in queued:
            added = {key: size_bytes for key, size_bytes in get_sizes(task).items() if key not in sizes}
            self._set_pinned(task, not sizes or total_bytes + sum(added.values()) <= self._cache.memory_bytes)
            if task.is_pinned:
                sizes |= added
                total_bytes += sum(added.values())
        return [task for task in queued if task.is_pinned]

    def _set_pinned(self, task: WorkerTask, is_pinned: bool) -> None:
        if task.is_pinned != is_pinned:
            task.is_pinned = is_pinned
            for spec in task.command.a, task.command.b:
                self._cache.pin_share(spec.sharing_id, 1 if is_pinned else -1)
