"""Random events while long segments wait for shards and move between them. A share needs all its tiles."""

import collections

import pytest
from msgspec.structs import replace

from privmm.planning.paths import Paths
from privmm.protocol import commands
from privmm.protocol.messages import ShareHeld
from privmm.scheduling import events
from tests.scheduling.test_random_events import EVENT_WEIGHTS, SHARD_MEMORY_BYTES, Model

COORDINATORS = ["c0", "c1", "c2"]


class SegmentModel(Model):
    """The shards of c0 send 20 times slower than the others. `transfers` stays empty."""

    def __init__(self, seed):
        self.segments = collections.defaultdict(dict)
        """By shard: the keys of the workers that await each segment."""
        self.tiles = collections.defaultdict(set)
        """By worker key and sharing ID."""
        self.sent_bytes = collections.defaultdict(float)
        """By shard: of its oldest segment."""
        self.move_count, self._last_command = 0, None
        super().__init__(seed)
        for _ in range(2):
            self.add_shard()

    def send_event(self, event):
        if isinstance(event, events.StartJob):
            local_coordinators = frozenset(self.random.sample(COORDINATORS, self.random.randrange(2)))
            spec = replace(
                event.spec,
                paths=Paths(is_dealt=self.random.random() < 0.7, is_collected=False),
                shard_bytes_per_second=self.random.choice([3e5, 2e6]),
                local_coordinators=local_coordinators if event.spec.run.consumer_id else frozenset(),
            )
            event = events.StartJob(spec)
        elif isinstance(event, events.ShardLeft):
            self.segments.pop(event.shard, None)
        elif isinstance(event, events.ShardLinkChanged) and not event.is_connected:
            for keys in self.segments[event.shard].values():
                keys.discard(event.worker_key)
        super().send_event(event)

    def send_to_shard(self, shard, command):
        match self._last_command, command:
            case commands.CancelSegment(old), commands.SendSegment(_, new):
                self.move_count += old != new and old == replace(new, shard=old.shard)
        self._last_command = command
        match command:
            case commands.SendSegment(_, segment, keys):
                assert shard == segment.shard and shard in self.shards
                self.segments[shard].setdefault(segment, set()).update(keys)
            case commands.CancelSegment(segment, keys):
                self.segments[shard].get(segment, set()).difference_update(keys)
            case _:
                super().send_to_shard(shard, command)

    def add_shard(self):
        name = f"{self.random.choice(COORDINATORS)}/{next(self._names)}"
        self.shards.add(name)
        self.send_event(events.ShardJoined(name, SHARD_MEMORY_BYTES))
        for key in self.points:
            self.send_event(events.ShardLinkChanged(name, key, True))

    def make_progress(self, probability):
        """Each shard sends its oldest segment, to all its recipients at once."""
        for shard in sorted(self.shards):
            self.sent_bytes[shard] += probability * (2e5 if shard.startswith("c0") else 4e6)
            queued_bytes = 0
            for segment, keys in list(self.segments[shard].items()):
                share = self.scheduler._shares.find_share(segment.sharing_id)
                keys.intersection_update(self.points if share else ())  # A shard forgets deleted sets.
                size_bytes = len(keys) * share.spec.packed_bytes // len(share.segments) if keys else 0
                if keys and (queued_bytes or size_bytes > self.sent_bytes[shard]):
                    queued_bytes += size_bytes
                    continue
                self.sent_bytes[shard] -= size_bytes
                for key in sorted(self.segments[shard].pop(segment)):
                    self._deliver_segment(key, segment, share.spec.tile_count)
            self.sent_bytes[shard] *= bool(queued_bytes)
            self.send_event(events.ShardBacklogChanged(shard, queued_bytes - int(self.sent_bytes[shard])))
        super().make_progress(probability)

    def _deliver_segment(self, key, segment, tile_count):
        tiles = self.tiles[key, segment.sharing_id]
        tiles.update(range(segment.first_tile, segment.stop_tile))
        if len(tiles) == tile_count or segment.sharing_id in self.held[key]:
            tiles.clear()
            self.held[key].add(segment.sharing_id)
            self.send_event(events.WorkerReported(key, ShareHeld(segment.sharing_id)))

    def advance(self, duration_s):
        """Each tile that a worker awaits is ordered from a shard, or is in a segment that waits for one."""
        self.now += duration_s
        self.scheduler.advance(self.now)
        self.scheduler.validate_state()
        shares = self.scheduler._shares
        for share in shares.in_transit:
            for segment in share.segments[: shares.dispatcher.waiting.get(share)]:
                for key in self.scheduler.fleet.list_keys(share.holders.pending):
                    is_ordered = key in self.segments[segment.shard].get(segment, ())
                    assert is_ordered or segment.first_tile in self.tiles[key, segment.sharing_id]


def run_model(seed):
    model = SegmentModel(seed)
    for _ in range(200):
        count = model.random.randrange(2)
        for event in model.random.choices(list(EVENT_WEIGHTS), EVENT_WEIGHTS.values(), k=count):
            getattr(model, event.__name__)()
        model.make_progress(0.4)
        model.advance(model.random.choice([0.3, 3.0]))
    while len(set(model.points.values())) < 12 or all(name.startswith("c0") for name in model.shards):
        model.add_worker()
        model.add_shard()
    for _ in range(3000):
        if not model.jobs:
            break
        model.make_progress(1.0)
        model.advance(0.5)
    assert not model.jobs
    return model


@pytest.mark.parametrize("first_seed", range(0, 12, 4))
def test_no_tile_is_lost_when_segments_move_and_every_job_finishes(first_seed):
    assert sum(run_model(seed).move_count for seed in range(first_seed, first_seed + 4))
