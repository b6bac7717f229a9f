"""A slow shard gets work in proportion to what it completes, in simulated time."""

import pytest
from msgspec.structs import replace

from benchmarks.hostile_fleet.scenarios import force_splits
from privmm.coding.parameters import Layout
from privmm.scheduling import events
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile
from tests.scheduling.harness import Harness, build_spec

JOB = SimulatedJob("a", "b", (120_000, 64, 256))


def create_cluster(slowdowns, macs_per_second=2e10):
    settings = Settings(3, len(slowdowns), 256 << 20, data_path="direct")
    cluster = SimulatedCluster(settings, [SimulatedProfile(macs_per_second, 1e9)] * 12)
    for shard, slowdown in zip(cluster.shards.values(), slowdowns, strict=True):
        reserve_time = shard.processor.reserve_time
        shard.processor.reserve_time = lambda time_s, f=reserve_time, n=slowdown: f(n * time_s)
    return cluster


def run_job(cluster):
    """Return the duration, and the least speed that any shard had."""
    started_at, speeds = cluster.clock.now, [1.0]
    update_speeds = cluster.scheduler.window.speeds.update_speeds

    def record_speeds(now):
        update_speeds(now)
        speeds.extend(shard.speed for shard in cluster.scheduler.fleet.live_shards)

    cluster.scheduler.window.speeds.update_speeds = record_speeds
    cluster.run_jobs([JOB])
    return cluster.clock.now - started_at, min(speeds)


@pytest.mark.parametrize(
    ("shard_count", "splits"),
    [
        (2, None),
        (2, (1, 1, 1)),
        (3, (1, 1, 1)),
        pytest.param(
            3,
            None,
            marks=pytest.mark.xfail(strict=True, reason="reaches 0.57 of 0.62", raises=AssertionError),
        ),
    ],
)
def test_slow_shard_costs_little_more_than_its_lost_capacity(shard_count, splits):
    with force_splits(splits):
        healthy_s, _ = run_job(create_cluster([20] * shard_count))
        duration_s, _ = run_job(create_cluster([100] + [20] * (shard_count - 1)))
    assert healthy_s / duration_s >= 0.85 * (shard_count - 0.8) / shard_count


def test_slow_shard_keeps_its_part_while_the_started_jobs_need_its_disk():
    cluster = create_cluster([100, 20, 20])
    cluster.term.handle_event(events.RequiredDisks(["coordinator-0"]))
    assert run_job(cluster)[1] == 1


def test_equal_shards_stay_near_full_speed_where_the_workers_are_the_limit():
    assert run_job(create_cluster([1, 1, 1], 2e8))[1] > 0.75


def test_a_shard_with_large_cells_gets_its_part_as_soon_as_it_has_recovered():
    harness, spec = Harness(shard_count=4, shard_memory_bytes=1 << 30), build_spec("j", 200, inner=1)
    a, b = spec.layout.a, spec.layout.b
    layout = Layout(replace(a, bounds=tuple(range(0, 200_001, 1000))), replace(b, bounds=(0, 4000)))
    harness.send_event(events.StartJob(replace(spec, layout=layout)))
    harness.advance()
    window, shards = harness.scheduler.window, harness.scheduler.fleet.live_shards

    def finish_cells(working_shards):
        for cell in [cell for cell in window.cells.values() if cell.block.shard in working_shards]:
            harness.send_event(events.PiecesChecked(cell.task.cell_id, harness.keys[:7], [], False))
            harness.send_event(events.CellClosed(cell.task.cell_id))
            harness.send_event(events.ReleaseBlock(cell.block.id))
        harness.advance(1.0)

    for _ in range(8):
        finish_cells(shards[1:])
    finish_cells(shards)
    assert shards[0].cell_count == shards[1].cell_count > 1
