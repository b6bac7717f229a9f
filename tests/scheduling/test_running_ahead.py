"""Workers that finish cells before a shard has room for them, and keep the pieces."""

from msgspec.structs import replace

from benchmarks.hostile_fleet.scenarios import Swings, build_coordinator_rates, force_splits
from privmm.protocol.commands import Cancel, Task
from privmm.protocol.messages import PieceHeld, ShareLost, StatusReport
from privmm.scheduling import events
from privmm.testing.simulator.cluster import Settings, SimulatedCluster, SimulatedJob
from privmm.testing.simulator.worker import SimulatedProfile
from tests.scheduling.harness import RECOVERY_THRESHOLD as R
from tests.scheduling.harness import Harness, list_sharing_ids

STRIPE_COUNT = 300
PIECE_BYTES = 60_000


def start_job(verified_count, **status):
    """One cell is open at a time. Each of the R workers has delivered `verified_count` pieces."""
    harness = Harness(R, shard_memory_bytes=1 << 20, held=list_sharing_ids("j", STRIPE_COUNT), **status)
    harness.add_job("j", STRIPE_COUNT, reused="ab")
    for _ in range(verified_count):
        finish_open_cell(harness)
    return harness


def finish_open_cell(harness):
    harness.deliver_pieces(harness.keys, -1)
    harness.send_event(events.ReleaseBlock(*harness.scheduler.window.blocks))
    harness.advance()


def list_early_ids(harness, key):
    """Return the cells for which the worker has a task without a shard."""
    shards = {}
    for target, command in harness.list_commands(Task | Cancel):
        if target == key:
            shards[command.cell_id] = command.shard if isinstance(command, Task) else "cancelled"
    return [cell_id for cell_id, shard in shards.items() if shard is None]


def claim_pieces(harness, key):
    """Claim every early task as finished until no more come, and return their count."""
    claimed_ids = set()
    while new_ids := set(list_early_ids(harness, key)) - claimed_ids:
        for cell_id in new_ids:
            harness.send_event(events.WorkerReported(key, PieceHeld(cell_id)))
        claimed_ids |= new_ids
        harness.advance()
    return len(claimed_ids)


def test_a_worker_keeps_working_while_the_window_waits_for_others():
    harness = start_job(50)
    assert claim_pieces(harness, "w0") >= 50
    early_id = list_early_ids(harness, "w0")[0]
    finish_open_cell(harness)
    assert harness.cell_ids[-1] == early_id and early_id not in list_early_ids(harness, "w0")


def test_a_worker_claims_about_as_many_pieces_as_it_has_had_verified():
    assert claim_pieces(start_job(0), "w0") == 0
    assert claim_pieces(start_job(20), "w0") < 25


def test_held_pieces_take_about_a_tenth_of_the_memory():
    assert 15 <= claim_pieces(start_job(50, memory_bytes=200 * PIECE_BYTES), "w0") < 25


def test_a_worker_that_withholds_a_claimed_piece_loses_all_its_claims():
    harness = start_job(50)
    claim_pieces(harness, "w0")
    finish_open_cell(harness)
    harness.advance(0.1)
    harness.deliver_pieces(harness.keys[1:], -1)
    harness.advance(10.0)
    assert list_early_ids(harness, "w0") == []


def test_a_held_piece_outlives_its_shares_and_a_data_connection():
    harness = start_job(50)
    claim_pieces(harness, "w0")
    early_ids = list_early_ids(harness, "w0")
    harness.send_event(events.WorkerReported("w0", ShareLost("jb-0")))
    harness.send_event(events.ShardLinkChanged("c/0", "w0", False))
    harness.send_event(events.ShardLinkChanged("c/0", "w0", True))
    harness.advance()
    assert set(early_ids) <= set(list_early_ids(harness, "w0"))


def test_a_draining_worker_need_not_wait_until_its_early_cells_open():
    harness = start_job(50)
    claim_pieces(harness, "w0")
    harness.send_event(events.WorkerReported("w0", StatusReport(replace(harness.status, is_draining=True))))
    harness.advance()
    assert list_early_ids(harness, "w0") == []


def test_unfinished_early_tasks_keep_no_worker_from_an_open_cell():
    harness = start_job(5)
    harness.deliver_pieces(harness.keys, -1)
    harness.add_job("urgent", a="ja", b="jb", reused="ab", group=(-1,))
    harness.send_event(events.PromoteJob("j", 2, ()))
    harness.send_event(events.ReleaseBlock(*harness.scheduler.window.blocks))
    harness.advance()
    assert sorted(set(harness.list_assignees(-1))) == harness.keys


def simulate_night(is_swinging, lost_count=0):
    """R is 44 of 54 honest workers, and the coordinators carry less than a swinging fleet computes."""
    settings = Settings(6, 6, 100 << 20, build_coordinator_rates(9e7))
    profile, swings = SimulatedProfile(1.6e8, 4e8, memory_bytes=300 << 20), Swings(54, 0, period_s=15.0)
    cluster = SimulatedCluster(settings, [profile] * 54)
    clock, workers = cluster.clock, list(cluster.workers.values())

    def redraw_speeds():
        for worker, slowdown in zip(workers, swings.get_slowdowns(clock.now).tolist(), strict=True):
            worker.set_profile(profile._replace(macs_per_second=profile.macs_per_second / slowdown))
        clock.call_at(clock.now + 1, redraw_speeds)

    if is_swinging:
        redraw_speeds()
    for worker in workers[:lost_count]:
        clock.call_at(30.0, cluster.remove_worker, worker.key)
    jobs = [SimulatedJob(f"a{a}", f"b{b}", (21_600, 200, 500)) for a in range(2) for b in range(12)]
    with force_splits((9, 1, 2)):
        return cluster.run_jobs(jobs), cluster


def test_a_swinging_fleet_is_nearly_as_fast_as_one_at_full_speed_where_coordinators_are_the_limit():
    assert simulate_night(is_swinging=True)[0] <= 1.1 * simulate_night(is_swinging=False)[0]


def test_losing_a_further_tenth_at_once_causes_no_new_plan():
    assert simulate_night(is_swinging=True, lost_count=6)[1].new_plan_count == 0
