"""Jobs whose inner dimension is cut into parts."""

import numpy as np
import pytest

import privmm
from tests.cluster.support import TIMEOUT_S, patch_nodes, run_job, start_cluster, submit_inputs


@pytest.mark.parametrize("shard_memory_bytes", [8 << 20, 1 << 30], ids=["serial", "concurrent"])
def test_inner_parts_are_summed(shard_memory_bytes):
    with start_cluster(4, 1, shard_memory_bytes=shard_memory_bytes) as cluster:
        status = run_job(cluster.connect(), 0, (5, 600_001, 3))
    assert status.accepted_piece_count >= 3 * status.plan.stripe_count * status.plan.recovery_threshold


def test_sum_of_parts_that_passes_int64_fails_the_job(tmp_path, monkeypatch):
    """The patch stands for false statistics, which version 0.1.0 stored as a raw HTTP client gave them."""
    source = "from privmm.coordinator.api import submission\nsubmission.get_magnitude_bits = lambda a, b: 64"
    patch_nodes(monkeypatch, tmp_path, source)
    a = np.zeros((1, 600_001), np.int64)
    a[0, [0, 300_000, 600_000]] = 2**31  # One term of 2**62 in each part.
    with start_cluster(3, 1) as cluster:
        job = submit_inputs(cluster.connect(), a, a.T)
        with pytest.raises(privmm.JobFailedError, match="overflows 64 bits"):
            job.result(TIMEOUT_S)
