"""Events that depend on values, and whether workers can see them."""

import numpy as np
import pytest

import privmm
from privmm.testing.profile import WorkerProfile, load_trace
from tests.cluster.support import SMALL_SHARD_MEMORY_BYTES, TIMEOUT_S, start_cluster
from tests.waiting import wait_until

ROW_COUNT, COLUMN_COUNT = 15_000, 200


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With 2T + 1 workers there is only one code, and every worker computes every cell."""
    profile = WorkerProfile(macs_per_second=1e12, trace_directory=tmp_path_factory.mktemp("trace"))
    with start_cluster(3, 1, [profile] * 3, shard_memory_bytes=SMALL_SHARD_MEMORY_BYTES) as cluster:
        yield cluster


def count_tasks(cluster):
    traces = load_trace(cluster.workers[0].profile.trace_directory)
    return min((sum(event.kind == "task" for event in events) for events in traces.values()), default=0)


@pytest.mark.parametrize("is_streamed", [False, True], ids=["stored", "streamed"])
@pytest.mark.parametrize("value", [2**29, 2**40], ids=["within_the_primes", "wrapped"])
def test_job_that_passes_result_bits_in_its_first_row_computes_every_stripe(
    cluster, client, monkeypatch, value, is_streamed
):
    features, weights = np.ones((ROW_COUNT, 2), np.int64), np.ones((2, COLUMN_COUNT), np.int8)
    features[0, 0], initial_count, statuses = value, count_tasks(cluster), []
    if is_streamed:
        delete, delivered_blocks = privmm.Client.delete, []

        def record_status(self, record):
            if isinstance(record, privmm.Job):
                statuses.append(record.get_status())
            delete(self, record)

        monkeypatch.setattr(privmm.Client, "delete", record_status)
        summary = client.run_batch(
            {"a": features},
            {"b": weights},
            consumer=lambda product, blocks: delivered_blocks.extend(blocks),
            result_bits=28,
            deadline_s=TIMEOUT_S,
        )
        assert len(summary.failures) == 1 and not delivered_blocks
    else:
        job = client.submit(client.upload(features), client.upload(weights), result_bits=28)
        with pytest.raises(privmm.JobFailedError):
            job.result(TIMEOUT_S)
        statuses.append(job.get_status())
    [status] = statuses
    assert "does not fit result_bits=28" in status.error and status.rejected_piece_count == 0
    assert status.accepted_piece_count >= status.plan.stripe_count >= 20
    assert status.sent_bytes > 0 and status.received_bytes > 0
    wait_until(lambda: count_tasks(cluster) >= initial_count + status.plan.stripe_count, 10)


def test_job_that_passes_result_bits_keeps_its_sharings_like_any_other(client):
    inputs = client.upload(np.full((2, 2), 2**40)), client.upload(np.ones((2, 2), np.int8))
    for _ in range(2):
        job = client.submit(*inputs, result_bits=28)
        with pytest.raises(privmm.JobFailedError):
            job.result(TIMEOUT_S)
    assert job.get_status().sent_bytes == 0
