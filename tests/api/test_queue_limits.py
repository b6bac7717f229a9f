"""The limit on unfinished jobs, under concurrent submissions."""

import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import pytest

from privmm import ClusterUnavailableError, InvalidInputError
from privmm.coordinator.api import queue_limits
from privmm.metadata.records import QUEUE_NAME, JobRecord, QueueRecord, Reservation
from tests.waiting import wait_until


@pytest.mark.parametrize(("job_count", "node_count"), [(500, 3), (50, 1)])
def test_concurrent_submissions_fill_the_queue_exactly(
    replicated_harness, monkeypatch, job_count, node_count
):
    harness = replicated_harness
    monkeypatch.setattr(queue_limits, "MAX_UNFINISHED_JOB_COUNT", 2 * job_count)
    clients = [harness.connect([harness.nodes[index % node_count]]) for index in range(12)]
    matrix = clients[0].upload([[1]])
    for node in harness.nodes:
        node.store.watch_delay_s = 0.02
    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(client.submit_pairs, [(matrix, matrix)] * job_count) for client in clients]
    errors = [error for future in futures if (error := future.exception())]
    assert len(errors) == 10 and all("the queue is full" in str(error) for error in errors)
    assert len(harness.get_records(JobRecord)) == 2 * job_count
    # A hedged attempt may still be in flight. A reservation that leaked would stay in the record.
    wait_until(lambda: not any(record.reservations for record in harness.get_records(QueueRecord).values()))
    assert len(harness.get_records(JobRecord)) == 2 * job_count


def test_reservation_of_a_crashed_coordinator_admits_its_retry_and_expires(harness, client, monkeypatch):
    monkeypatch.setattr(queue_limits, "MAX_UNFINISHED_JOB_COUNT", 200)
    matrix, job_ids = client.upload([[1]]), list(map(str, range(200)))

    def store_reservation(expires_at):
        record = QueueRecord(reservations={job_ids[0]: Reservation(200, 0.0, expires_at)})
        harness.run(harness.nodes[0].catalog.transact({}, {(QueueRecord, QUEUE_NAME): record}))

    store_reservation(1.0)
    client.submit(matrix, matrix).cancel()
    store_reservation(float("inf"))
    with pytest.raises(ClusterUnavailableError, match="the queue is full"):
        client.submit(matrix, matrix)
    assert len(client.submit_pairs([(matrix, matrix)] * 200, job_ids=job_ids)) == 200


def test_huge_grid_is_refused_before_a_request_or_a_pair_is_made(harness, client):
    names = ["absent"] * 5000
    tracemalloc.start()
    try:
        with pytest.raises(InvalidInputError, match="at most 10000 jobs, not 25000000"):
            client.submit_grid(names, iter(names))
        assert tracemalloc.get_traced_memory()[1] < 10 << 20
    finally:
        tracemalloc.stop()
    assert harness.nodes[0].paths == []
