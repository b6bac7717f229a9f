"""Jobs whose inner dimension is cut into parts."""

import pytest

from tests.cluster.support import run_job, start_cluster


@pytest.mark.parametrize("shard_memory_bytes", [8 << 20, 1 << 30], ids=["serial", "concurrent"])
def test_inner_parts_are_summed(shard_memory_bytes):
    with start_cluster(4, 1, shard_memory_bytes=shard_memory_bytes) as cluster:
        status = run_job(cluster.connect(), 0, (5, 600_001, 3))
    assert status.accepted_piece_count >= 3 * status.plan.stripe_count * status.plan.recovery_threshold
