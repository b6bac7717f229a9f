"""Which shards get a job's stripes, and jobs whose inner dimension is cut into parts."""

from types import SimpleNamespace

import pytest

from privmm.config import Endpoint
from privmm.coordinator.control.job_planner import list_express_shards, measure_fleet
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.records import CoordinatorRecord
from tests.cluster.support import run_job, start_cluster


def build_state(has_express_shard):
    records = {
        name: CoordinatorRecord(
            name=name, endpoint=Endpoint("host", 1), shard_count=2, has_express_shard=has_express_shard
        )
        for name in "ab"
    }
    return measure_fleet(
        SimpleNamespace(
            catalog=SimpleNamespace(get_all=lambda kind: records if kind is CoordinatorRecord else {}),
            get_telemetry=Telemetry,
            config=SimpleNamespace(shard_memory_bytes=1 << 30),
        )
    )


def test_large_jobs_get_no_express_shard():
    state = build_state(True)
    assert (state.shards, state.fleet.shard_count) == (["a/1", "b/1"], 2)


@pytest.mark.parametrize(
    ("has_express_shard", "busy_shards", "expected"),
    [
        (True, [], {"a/0", "a/1", "b/0", "b/1"}),
        (True, ["a/1", "b/1"], {"a/0", "b/0"}),
        (False, ["a/0", "a/1", "b/0"], {"b/1"}),
        (False, ["a/0", "a/1", "b/0", "b/1"], {"a/0", "a/1", "b/0", "b/1"}),
    ],
)
def test_express_jobs_avoid_the_shards_of_large_jobs(has_express_shard, busy_shards, expected):
    plans = [
        SimpleNamespace(is_express=False, shards=busy_shards),
        SimpleNamespace(is_express=True, shards=["b/1"]),
    ]
    assert set(list_express_shards(build_state(has_express_shard), plans)) == expected


@pytest.mark.parametrize("shard_memory_bytes", [8 << 20, 1 << 30], ids=["serial", "concurrent"])
def test_inner_parts_are_summed(shard_memory_bytes):
    with start_cluster(4, 1, shard_memory_bytes=shard_memory_bytes) as cluster:
        status = run_job(cluster.connect(), 0, (5, 600_001, 3))
    assert status.accepted_piece_count >= 3 * status.plan.stripe_count * status.plan.recovery_threshold
