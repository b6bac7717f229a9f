"""A Scheduler whose events a test sends by hand, and a record of its commands.

By default R is 7, there are 20 workers, and a task is expected to take 1 s.
"""

from msgspec.structs import replace

from privmm.coding.parameters import Code, Layout, Partition
from privmm.protocol.commands import Cancel, OpenCell, SendSegment, Task
from privmm.protocol.messages import ShareHeld
from privmm.protocol.specs import JobSpec, Run, WorkerStatus
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler

CODE = Code(2, 1, 1, 2, 2, 4)
RECOVERY_THRESHOLD = CODE.recovery_threshold
STATUS = WorkerStatus(1 << 30, 0, 1, 4e7, 1e9)
SHARE_BYTES = 600_000
"""Of either side, packed."""


def build_spec(
    name, stripes=1, *, groups=1, parts=1, inner=1000, a=None, b=None, consumer=None, reused="", **fields
):
    """`reused` names the sides that other jobs use too. `fields` are those of JobSpec."""
    inner_bounds = tuple(range(0, inner * parts + 1, inner))
    layout = Layout(
        Partition(CODE, "a", False, tuple(range(0, 200 * stripes + 1, 200)), inner_bounds, 1 << 14),
        Partition(CODE, "b", False, tuple(range(0, 100 * groups + 1, 100)), inner_bounds, 1 << 14),
    )
    run = Run(name, name, name, a or f"{name}a", b or f"{name}b", 64, consumer_id=consumer)
    indexes = list(range(layout.block_count))
    return replace(JobSpec(run, layout, 1, (), "compute", "a" in reused, "b" in reused, indexes), **fields)


class Harness:
    def __init__(self, worker_count=20, shard_count=1, shard_memory_bytes=1 << 30, held=(), **status):
        """Every worker starts with the shares in `held`. `status` holds fields of WorkerStatus."""
        self.scheduler, self.now = Scheduler(self), 100.0
        self.commands, self.stalls, self.cell_ids = [], [], []
        self._unconfirmed_ids = []
        self.status = replace(STATUS, **status)
        self.keys = [f"w{index}" for index in range(worker_count)]
        for index in range(shard_count):
            self.send_event(events.ShardJoined(f"c/{index}", shard_memory_bytes))
        for key in self.keys:
            self.add_worker(key, held)
        self.advance()

    def send_to_workers(self, worker_keys, command, is_urgent=True):
        self.commands += [(key, command) for key in worker_keys]

    def send_to_shard(self, shard, command):
        self.commands.append((shard, command))
        if isinstance(command, OpenCell):
            self.cell_ids.append(command.cell_id)
            self._unconfirmed_ids.append(command.cell_id)

    def report_stall(self, run, responsive_count):
        self.stalls.append(responsive_count)

    def send_event(self, event):
        self.scheduler.handle_event(event, self.now)

    def add_worker(self, key, held=(), **status):
        self.send_event(events.WorkerJoined(key, replace(self.status, **status), held))
        for name in self.scheduler.fleet.shards:
            self.send_event(events.ShardLinkChanged(name, key, True))

    def add_job(self, *arguments, **options):
        self.send_event(events.StartJob(build_spec(*arguments, **options)))
        self.advance()

    def advance(self, duration_s=0.0):
        """Run the scheduler now, and at each time within `duration_s` that it asks for."""
        deadline = self.now + duration_s
        while True:
            self.scheduler.advance(self.now)
            self.scheduler.validate_state()
            if self._unconfirmed_ids:
                while self._unconfirmed_ids:
                    self.send_event(events.CellOpened(self._unconfirmed_ids.pop()))
            elif self.now < deadline:
                self.now = min(deadline, self.scheduler.advance_at)
            else:
                return

    def deliver_pieces(self, keys, cell_index=0, is_backlogged=False):
        self.send_event(events.PiecesChecked(self.cell_ids[cell_index], keys, [], is_backlogged))
        self.advance()

    def deliver_shares(self, keys=None):
        """Complete the transfers to `keys`, or to all workers, until no more are ordered."""
        delivered = set()
        while pending := set(self.list_orders()) - delivered:
            delivered |= pending
            for key, sharing_id in sorted(pending):
                if keys is None or key in keys:
                    self.send_event(events.WorkerReported(key, ShareHeld(sharing_id)))
            self.advance()

    def list_commands(self, kind):
        return [(target, command) for target, command in self.commands if isinstance(command, kind)]

    def list_orders(self):
        """Return each worker's key and sharing ID that a shard has been told to send, in order."""
        commands = [command for _, command in self.list_commands(SendSegment)]
        return [
            (key, command.segment.sharing_id)
            for command in commands
            if command.segment.first_tile == 0
            for key in command.worker_keys
        ]

    def list_recipients(self, sharing_id):
        return [key for key, ordered_id in self.list_orders() if ordered_id == sharing_id]

    def list_ordered_shares(self, key):
        return [sharing_id for recipient, sharing_id in self.list_orders() if recipient == key]

    def list_assignees(self, cell_index=0):
        """Return the workers that have been given a task of the cell, in order."""
        return [key for key, task in self.list_commands(Task) if task.cell_id == self.cell_ids[cell_index]]

    def list_cancelled(self, cell_index=0):
        return [key for key, item in self.list_commands(Cancel) if item.cell_id == self.cell_ids[cell_index]]

    def count_tasks(self, key):
        return sum(target == key for target, _ in self.list_commands(Task))


def list_sharing_ids(name, stripes=1):
    return [f"{name}b-0", *(f"{name}a-{index}" for index in range(stripes))]
