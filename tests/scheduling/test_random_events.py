"""Random events against a model of workers and shards, which knows only the scheduler's commands.

Invariants are checked after every step. Once the faults stop, every job must finish.
"""

import collections
import itertools
import random

import pytest
from msgspec.structs import replace

from privmm.protocol import commands
from privmm.protocol.messages import PieceHeld, Release, ShareHeld, ShareLost
from privmm.scheduling import events
from privmm.scheduling.scheduler import Scheduler
from tests.scheduling.harness import RECOVERY_THRESHOLD, STATUS, build_spec

SHARD_MEMORY_BYTES = 6 << 20
STATUSES = [replace(STATUS, link_bytes_per_second=rate, memory_bytes=16 << 20) for rate in (1e6, 1e9)]


class Model:
    def __init__(self, seed):
        self.random, self.now, self.scheduler = random.Random(seed), 0.0, Scheduler(self)
        self._names, self._status = map(str, itertools.count()), STATUSES[seed % 2]
        self.points, self.held, self.tasks = {}, {}, {}
        """By worker key."""
        self.shards, self.transfers, self.refusals = set(), set(), set()
        self.pieces = set()
        """The worker key and the cell ID of each piece that is finished and not yet sent."""
        self.cells = {}
        """The shard, the OpenCell and the delivered points of each cell."""
        self.unconfirmed_ids, self.decoded_counts = set(), collections.Counter()
        self.jobs = {}
        """The JobSpec and the unfinished blocks of each run."""
        for _ in range(2):
            self.add_shard()
        for _ in range(12):
            self.add_worker()

    def send_event(self, event):
        self.scheduler.handle_event(event, self.now)

    # The scheduler's Outbox.

    def send_to_workers(self, worker_keys, command, is_urgent=True):
        for key in worker_keys:
            if isinstance(command, commands.Task):
                earlier = self.tasks[key].get(command.cell_id)
                if earlier == command:  # Only a stalled cell repeats a task.
                    assert self.now > self.scheduler.window.cells[command.cell_id].progressed_at + 2
                else:
                    assert earlier is None or (earlier.shard is None and command.shard is not None)
                assert command.cell_id not in self.unconfirmed_ids
                assert self.cells.get(command.cell_id, [None])[0] == command.shard
                self.tasks[key][command.cell_id] = command
            elif isinstance(command, commands.Cancel):
                self.tasks[key].pop(command.cell_id, None)
                self.pieces.discard((key, command.cell_id))

    def send_to_shard(self, shard, command):
        match command:
            case commands.OpenCell(cell_id):
                assert {s.shard for s in command.a_segments + command.b_segments} | {shard} <= self.shards
                self.cells[cell_id] = shard, command, set()
                self.unconfirmed_ids.add(cell_id)
            case commands.CloseBlock(block_id):
                self.cells = {key: cell for key, cell in self.cells.items() if cell[1].block_id != block_id}
            case commands.SendSegment(_, segment, keys):
                assert shard in self.shards
                assert not self.refusals & {(key, segment.sharing_id) for key in keys}
                self.transfers |= {(key, segment.sharing_id, shard) for key in keys}
            case commands.CancelSegment(segment, keys):
                self.transfers -= {(key, segment.sharing_id, shard) for key in keys}

    def report_stall(self, run, responsive_count):
        assert run.run_id in self.jobs

    def report_slowdown(self, run):
        assert run.run_id in self.jobs

    # Faults and other changes.

    def add_worker(self):
        """One in five shares its point with another."""
        key = next(self._names)
        is_twin = self.points and self.random.random() < 0.2
        self.points[key] = self.random.choice(list(self.points.values())) if is_twin else key
        self.held[key], self.tasks[key] = set(), {}
        self.send_event(events.WorkerJoined(key, self._status, [], int(self.points[key])))
        for shard in sorted(self.shards):
            self.send_event(events.ShardLinkChanged(shard, key, True))

    def remove_worker(self):
        if key := self._choose(self.points):
            self.send_event(events.WorkerLeft(key))
            del self.points[key], self.held[key], self.tasks[key]

    def reconnect_worker(self):
        if key := self._choose(self.points):
            self.send_event(
                events.WorkerJoined(key, self._status, sorted(self.held[key]), int(self.points[key]))
            )
            self.refusals = {item for item in self.refusals if item[0] != key}

    def reconnect_link(self):
        if (key := self._choose(self.points)) and (shard := self._choose(self.shards)):
            self.transfers = {item for item in self.transfers if (item[0], item[2]) != (key, shard)}
            self.send_event(events.ShardLinkChanged(shard, key, False))
            self.send_event(events.ShardLinkChanged(shard, key, True))

    def lose_share(self):
        if (key := self._choose(self.points)) and (sharing_id := self._choose(self.held[key])):
            self.held[key].remove(sharing_id)
            self.send_event(events.WorkerReported(key, ShareLost(sharing_id)))

    def abort_transfer(self):
        if transfer := self._choose(self.transfers):
            self.transfers.remove(transfer)
            is_refused = self.random.random() < 0.5
            self.refusals |= {transfer[:2]} if is_refused else set()
            self.send_event(events.TransferAborted(transfer[1], [transfer[0]], is_refused))

    def release_task(self):
        if (key := self._choose(self.points)) and (cell_id := self._choose(self.tasks[key])):
            if self.tasks[key][cell_id].shard is None:
                return
            del self.tasks[key][cell_id]
            self.pieces.discard((key, cell_id))
            self.send_event(events.WorkerReported(key, Release(cell_id)))

    def add_shard(self):
        name = f"c/{next(self._names)}"
        self.shards.add(name)
        self.send_event(events.ShardJoined(name, SHARD_MEMORY_BYTES))
        for key in self.points:
            self.send_event(events.ShardLinkChanged(name, key, True))

    def remove_shard(self):
        if name := self._choose(self.shards):
            self.shards.remove(name)
            self.transfers = {item for item in self.transfers if item[2] != name}
            self.send_event(events.ShardLeft(name))

    def add_job(self):
        """A set's name fixes its partition, so jobs share sets."""
        name, (stripes, groups, parts) = next(self._names), (self.random.randint(1, 3) for _ in range(3))
        spec = build_spec(
            name,
            stripes,
            groups=groups,
            parts=parts,
            a=f"a{stripes}.{parts}",
            b=f"b{groups}.{parts}",
            consumer=self.random.choice([None, "first", "second"]),
            reused=self.random.choice(["", "a", "b", "ab"]),
            size_class=self.random.randrange(3),
            limit=self.random.choice(["compute", "link", "trusted"]),
        )
        self.jobs[name] = spec, set(spec.block_indexes)
        self.send_event(events.StartJob(spec))

    def remove_job(self):
        if name := self._choose(self.jobs):
            self.send_event(events.StopJob(name))
            del self.jobs[name]

    def forget_set(self):
        if name := self._choose(self.jobs):
            set_id = self.jobs[name][0].run.b_set_id
            self.send_event(events.SetsDeleted([set_id]))
            self.jobs = {key: job for key, job in self.jobs.items() if job[0].run.b_set_id != set_id}
            self.refusals = {item for item in self.refusals if not item[1].startswith(set_id)}
            for key, held in self.held.items():
                self.held[key] = {sharing_id for sharing_id in held if not sharing_id.startswith(set_id)}

    def lose_block(self):
        if block_id := self._choose(self.scheduler.window.blocks):
            self.send_event(events.ReleaseBlock(block_id, is_lost=True))

    # Progress.

    def make_progress(self, probability):
        """Complete each transfer, task, cell and block with `probability`."""

        def sample(items):
            return [item for item in sorted(items) if self.random.random() < probability]

        for cell_id in sample(self.unconfirmed_ids):
            self.unconfirmed_ids.remove(cell_id)
            self.send_event(events.CellOpened(cell_id))
        for key, sharing_id, shard in sample(self.transfers):
            self.transfers.remove((key, sharing_id, shard))
            self.held[key].add(sharing_id)
            self.send_event(events.WorkerReported(key, ShareHeld(sharing_id)))
        for key, tasks in self.tasks.items():
            for cell_id in sample(tasks):
                task = tasks[cell_id]
                if (key, cell_id) in self.pieces and task.shard:
                    self.pieces.remove((key, cell_id))
                    self._deliver_piece(key, tasks.pop(cell_id).cell_id)
                elif {task.a.sharing_id, task.b.sharing_id} <= self.held[key]:
                    self.pieces.add((key, cell_id))
                    self.send_event(events.WorkerReported(key, PieceHeld(cell_id)))
        for cell_id in sample(self.cells):
            if len(self.cells[cell_id][2]) == RECOVERY_THRESHOLD:
                self.decoded_counts[self.cells.pop(cell_id)[1].block_id] += 1
                self.send_event(events.CellClosed(cell_id))
        for block_id in sample(self.scheduler.window.blocks):
            self._consume_block(self.scheduler.window.blocks.get(block_id))

    def _deliver_piece(self, key, cell_id):
        points = self.cells[cell_id][2]
        keys = ([], [key]) if self.points[key] in points else ([key], [])
        points.add(self.points[key])
        self.send_event(events.PiecesChecked(cell_id, *keys, False))

    def _consume_block(self, block):
        """A consumer takes a job's blocks in order."""
        if block and self.decoded_counts[block.id] == block.job.spec.layout.a.part_count:
            run, unfinished = block.job.spec.run, self.jobs[block.job.spec.run.run_id][1]
            if not run.consumer_id or block.index == min(unfinished):
                unfinished.remove(block.index)
                self.send_event(events.ReleaseBlock(block.id))
            if not unfinished:
                self.send_event(events.StopJob(run.run_id))
                del self.jobs[run.run_id]

    def _choose(self, items):
        return self.random.choice(sorted(items)) if items else None

    def advance(self, duration_s):
        self.now += duration_s
        self.scheduler.validate_state()
        self.scheduler.advance(self.now)
        self.scheduler.validate_state()
        window = self.scheduler.window
        assert window.cells.keys() == self.cells.keys()
        for cell_id, cell in (window.cells | window.early_cells).items():
            keys = {key for key, tasks in self.tasks.items() if cell_id in tasks}
            assert {worker.key for worker in cell.assignments} == keys
            is_incomplete = cell_id in self.cells and len(self.cells[cell_id][2]) < RECOVERY_THRESHOLD
            assert (cell in window.incomplete) == is_incomplete
        for key, tasks in self.tasks.items():
            available = self.held[key] | {item[1] for item in self.transfers if item[0] == key}
            unfinished = [task for cell_id, task in tasks.items() if (key, cell_id) not in self.pieces]
            assert all({task.a.sharing_id, task.b.sharing_id} <= available for task in unfinished)
            assert tasks.keys() <= self.cells.keys() | window.early_cells.keys()
        for shard in self.scheduler.fleet.shards.values():
            items = [block for block in window.blocks.values() if block.shard is shard]
            items += [cell for block in items for cell in block.cells]
            assert shard.reserved_bytes == sum(item.size_bytes for item in items) <= SHARD_MEMORY_BYTES


EVENT_WEIGHTS = {
    Model.add_worker: 4,
    Model.remove_worker: 3,
    Model.reconnect_worker: 2,
    Model.reconnect_link: 2,
    Model.lose_share: 6,
    Model.abort_transfer: 2,
    Model.release_task: 2,
    Model.add_shard: 1,
    Model.remove_shard: 1,
    Model.add_job: 4,
    Model.remove_job: 0.5,
    Model.forget_set: 0.5,
    Model.lose_block: 1,
}


@pytest.mark.parametrize("seed", range(40))
def test_invariants_hold_under_random_events_and_every_job_then_finishes(seed):
    model = Model(seed)
    for _ in range(200):
        for event in model.random.choices(
            list(EVENT_WEIGHTS), EVENT_WEIGHTS.values(), k=model.random.randrange(3)
        ):
            event(model)
            model.scheduler.validate_state()
        model.make_progress(0.4)
        model.advance(model.random.choice([0.01, 0.3, 3.0]))
    if not model.shards:
        model.add_shard()
    refused_keys = {key for key, _ in model.refusals}
    while len({point for key, point in model.points.items() if key not in refused_keys}) < RECOVERY_THRESHOLD:
        model.add_worker()
    for _ in range(3000):
        if not model.jobs:
            break
        model.make_progress(1.0)
        model.advance(0.3)
    assert not model.jobs and not model.scheduler.window.early_cells
    model.advance(60)
    assert model.scheduler.advance_at == float("inf")
    assert not any(shard.reserved_bytes for shard in model.scheduler.fleet.shards.values())
