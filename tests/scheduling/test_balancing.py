"""Segments go to the least loaded machines, ahead of need and away from slow shards."""

import itertools
from collections import Counter

import pytest
from msgspec.structs import replace

from privmm.coding.parameters import Code, Layout
from privmm.planning.paths import Paths
from privmm.protocol.commands import CancelSegment, OpenCell, SendSegment
from privmm.scheduling import events, tuning
from tests.scheduling.harness import Harness, build_spec

SHARDS = ["c0/0", "c1/0", "c2/0"]
DEALT_PATHS = Paths(is_dealt=True, is_collected=False)
SHARD_BYTES_PER_SECOND = 2e6
"""A stripe for 20 workers is then a long segment."""


def create_harness(shard_memory_bytes=1 << 30, held=(), **status):
    harness = Harness(worker_count=0, shard_count=0)
    for name in SHARDS:
        harness.send_event(events.ShardJoined(name, shard_memory_bytes))
    for key in (f"w{index}" for index in range(20)):
        harness.add_worker(key, held, **status)
    return harness


def add_job(harness, name, stripe_count, **options):
    options = {
        "reused": "ab",
        "paths": DEALT_PATHS,
        "shard_bytes_per_second": SHARD_BYTES_PER_SECOND,
    } | options
    harness.add_job(name, stripe_count, **{"a": "a", "b": "b"} | options)


def list_senders(harness, sharing_id):
    commands = harness.list_commands(SendSegment)
    return [shard for shard, command in commands if command.segment.sharing_id == sharing_id]


def report_backlogs(harness, duration_s, fractions):
    """Advance by `duration_s`, in which each shard sends its fraction in `fractions` of its backlog."""
    harness.now += duration_s
    for name, fraction in zip(SHARDS, fractions, strict=True):
        queued_bytes = harness.scheduler.fleet.shards[name].queued_bytes
        harness.send_event(events.ShardBacklogChanged(name, int((1 - fraction) * queued_bytes)))
    harness.advance()


@pytest.mark.parametrize(("sent_fraction", "expected_count"), [(0.2, 2), (0.45, 1)])
def test_segment_moves_if_starting_it_again_is_much_faster(sent_fraction, expected_count):
    harness = create_harness(held=["b-0"])
    add_job(harness, "job", 3)
    [sharing_id] = [f"a-{index}" for index in range(3) if list_senders(harness, f"a-{index}") == ["c0/0"]]
    report_backlogs(harness, 9, [sent_fraction, 0.9, 0.9])
    assert list_senders(harness, sharing_id) == ["c0/0"]
    report_backlogs(harness, 2, [0, 1, 1])
    senders = list_senders(harness, sharing_id)
    assert len(senders) == len(set(senders)) == expected_count
    assert [shard for shard, _ in harness.list_commands(CancelSegment)] == senders[:-1]


def test_segment_moves_only_once():
    harness = create_harness(held=["b-0"])
    add_job(harness, "job", 3)
    report_backlogs(harness, 9, [0, 0.9, 0.9])
    report_backlogs(harness, 2, [0, 1, 1])
    for _ in range(5):
        report_backlogs(harness, 30, [1, 0, 0])
    assert len(harness.list_commands(CancelSegment)) == 1


def test_machine_that_decodes_gets_no_segment_while_others_are_less_loaded():
    harness = create_harness(held=["b-0", *(f"a-{index}" for index in range(90))])
    add_job(harness, "first", 90)
    for index, cell_id in enumerate(harness.cell_ids):
        if harness.scheduler.window.cells[cell_id].block.shard.name == "c0/0":
            harness.deliver_pieces([f"w{worker_index}" for worker_index in range(7)], index)
    add_job(harness, "second", 4, a="other", b="short", inner=500)
    assert {shard for shard, _ in harness.list_commands(SendSegment)} == {"c1/0", "c2/0"}


def decode_open_cells(harness, is_read):
    """Decode every open cell, and return the shards on which the next cells open."""
    harness.commands.clear()
    for cell in list(harness.scheduler.window.cells.values()):
        harness.send_event(events.CellClosed(cell.task.cell_id))
        if is_read:
            harness.send_event(events.ReleaseBlock(cell.block.id))
    harness.advance()
    return {shard for shard, _ in harness.list_commands(OpenCell)}


def start_local_consumers(lag_count):
    """Start a consumer on each machine. That of c0 is `lag_count` blocks behind the others."""
    harness = create_harness(3_700_000, ["b-0", *(f"a-{index}" for index in range(99))])
    for name in ("c0", "c1", "c2"):
        spec = build_spec(
            name,
            99,
            a="a",
            b="b",
            reused="ab",
            consumer=name,
            local_coordinators=frozenset([name]),
            block_offset=0 if name == "c0" else lag_count,
        )
        harness.send_event(events.StartJob(spec))
    harness.advance()
    return harness


@pytest.mark.parametrize("is_read", [False, True])
def test_machine_that_is_behind_decodes_for_its_own_consumer_and_for_no_other(is_read):
    harness = start_local_consumers(40)
    assert "c0/0" in decode_open_cells(harness, is_read)
    blocks = harness.scheduler.window.blocks.values()
    assert {block.job.spec.run.consumer_id for block in blocks if block.shard.name == "c0/0"} == {"c0"}


@pytest.mark.parametrize(("lag_count", "expected_names"), [(0, set(SHARDS)), (40, {"c1/0", "c2/0"})])
def test_machine_that_is_behind_gets_no_segment(lag_count, expected_names):
    harness = start_local_consumers(lag_count)
    decode_open_cells(harness, is_read=True)
    add_job(harness, "second", 3, a="other", group=(1,))
    assert {shard for shard, _ in harness.list_commands(SendSegment)} == expected_names


@pytest.mark.parametrize(("cache_share_count", "expected_counts"), [(100, [0, 5, 10, 15]), (35, [0] * 4)])
def test_next_dealt_input_is_sent_at_the_pace_of_the_jobs_before_it(
    monkeypatch, cache_share_count, expected_counts
):
    monkeypatch.setattr(tuning, "MAX_LOOKAHEAD_CELL_COUNT", 10)
    monkeypatch.setattr(tuning, "PACED_LOOKAHEAD_BLOCK_COUNT", 91)
    monkeypatch.setattr(tuning, "PACED_BLOCK_COUNT", 80)
    held = ["b-0", *(f"a-{index}" for index in range(20))]
    harness = create_harness(3_700_000, held, memory_bytes=cache_share_count * 800_000)
    for index in range(6):
        input_id = "a" if index < 5 else "next"
        spec = build_spec(
            f"job{index}", 20, a=input_id, b="b", reused="ab", paths=DEALT_PATHS, group=(index,)
        )
        harness.send_event(events.StartJob(spec))
    counts = []
    for index in range(4):
        harness.advance()
        harness.deliver_shares()
        counts.append(Counter(item.partition("-")[0] for item in harness.list_ordered_shares("w0"))["next"])
        harness.send_event(events.StopJob(f"job{index}"))
    assert counts == expected_counts


@pytest.mark.parametrize(("is_collected", "expected_count"), [(False, 3), (True, 4)])
def test_shard_of_the_night_opens_four_collected_cells(is_collected, expected_count):
    harness, spec = Harness(worker_count=200, shard_memory_bytes=2816 << 20), build_spec("job", inner=64)
    code = Code(36, 1, 2, 30, 30, 4)
    layout = Layout(
        replace(spec.layout.a, code=code, bounds=tuple(range(0, 50_005, 4167))),
        replace(spec.layout.b, code=code, bounds=(0, 4000)),
    )
    paths = Paths(is_dealt=False, is_collected=is_collected)
    harness.send_event(
        events.StartJob(replace(spec, layout=layout, paths=paths, block_indexes=list(range(12))))
    )
    harness.advance()
    assert len(harness.scheduler.window.cells) == expected_count


@pytest.mark.parametrize(("used_count", "expected_count"), [(1, 2), (6, 1)])
def test_new_dealt_side_b_waits_while_those_in_use_and_in_transit_fill_the_memory(used_count, expected_count):
    held = ["a-0", *(f"b{index}-0" for index in range(used_count))]
    harness = create_harness(held=held, memory_bytes=8 * 800_000, disk_bytes=1 << 30)
    for index in range(used_count + 2):
        spec = build_spec(f"job{index}", a="a", b=f"b{index}", reused="ab", paths=DEALT_PATHS, group=(index,))
        harness.send_event(events.StartJob(spec))
    harness.advance()
    assert len(set(harness.list_ordered_shares("w0"))) == expected_count
    harness.deliver_shares()
    assert len(set(harness.list_ordered_shares("w0"))) == 2


def add_model_jobs(harness, model_count, stripe_count=1):
    for index in range(model_count):
        options = {"a": "a", "b": f"b{index}", "reused": "ab", "paths": DEALT_PATHS, "group": (index,)}
        spec = build_spec(f"job{index}", stripe_count, shard_bytes_per_second=2e7, **options)
        harness.send_event(events.StartJob(spec))
    harness.advance()


def test_a_worker_that_takes_no_share_delays_no_dealt_side_b():
    harness = create_harness(3_700_000, ["a-0"], memory_bytes=8 * 800_000, disk_bytes=1 << 30)
    add_model_jobs(harness, 12)
    harness.deliver_shares([f"w{index}" for index in range(1, 20)])
    assert len(set(harness.list_ordered_shares("w1"))) == 12


def test_a_newcomer_awaits_only_what_fits_beside_the_shares_in_use_but_joins_each_first_wave():
    stripe_ids, status = (
        [f"a-{index}" for index in range(4)],
        {"memory_bytes": 6 * 800_000, "disk_bytes": 1 << 30},
    )
    harness = create_harness(held=[*stripe_ids, *(f"b{index}-0" for index in range(6))], **status)
    add_model_jobs(harness, 6, stripe_count=4)
    harness.add_worker("newcomer", stripe_ids, **status)
    harness.advance()
    assert harness.list_ordered_shares("newcomer") == ["b1-0"]  # The cells of b0 have all their tasks.
    add_job(harness, "later", 1, a="next", b="b0", group=(6,))
    assert harness.list_ordered_shares("newcomer") == ["b1-0", "next-0"]


def test_consumers_over_their_quota_do_not_bring_later_inputs_into_the_lookahead(monkeypatch):
    monkeypatch.setattr(tuning, "MAX_LOOKAHEAD_CELL_COUNT", 40)
    monkeypatch.setattr(tuning, "PACED_LOOKAHEAD_BLOCK_COUNT", 0)
    harness = create_harness(3_700_000, ["b-0", *(f"a0-{index}" for index in range(20))])
    monkeypatch.setattr(harness.scheduler.window, "_find_full_consumers", lambda: {"c1", "c2"})
    for index, name in itertools.product(range(3), ("c0", "c1", "c2")):
        options = {"consumer": name, "local_coordinators": frozenset([name]), "group": (index,)}
        spec = build_spec(
            f"{name}x{index}", 20, a=f"a{index}", b="b", reused="ab", paths=DEALT_PATHS, **options
        )
        harness.send_event(events.StartJob(spec))
    harness.advance()
    assert not harness.list_orders()
