"""Timeouts count from the last sign of progress, and not in a suspension."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from privmm import ClusterUnavailableError
from privmm.chunks import routing, server
from privmm.chunks.format import MAX_PAYLOAD_BYTES
from privmm.client import transport
from privmm.metadata.attempts import CLOCK_MARGIN_S, HORIZON_NAME, HorizonRecord, create_request_id
from tests.waiting import wait_until

COLUMN = np.arange(2**15, dtype=np.int32).reshape(-1, 1) << 15
CHUNK_COUNT = 8
ROW = np.arange(CHUNK_COUNT * MAX_PAYLOAD_BYTES // 8 // len(COLUMN), dtype=np.int32).reshape(1, -1)


@pytest.fixture
def job(harness, client):
    submitted = client.submit(client.upload(COLUMN), client.upload(ROW))
    harness.finish_job(submitted.id)
    return submitted


def test_request_that_waits_behind_progressing_ones_is_not_abandoned(harness, job, monkeypatch):
    """A shard serves four frames of a client at a time. Here each takes twice the idle timeout."""
    send_frame, sent_frames = server.send_frame, []

    async def send_slowly(write, frame, on_progress):
        async def write_after_delay(data):
            await asyncio.sleep(6 * len(data) / frame.size if is_slow else 0)
            await write(data)

        is_slow = len(sent_frames) < server.SOURCE_FRAME_COUNT
        sent_frames.append(frame.size)
        await send_frame(write_after_delay, frame, on_progress)

    monkeypatch.setattr(server, "send_frame", send_slowly)
    monkeypatch.setattr(routing, "REQUEST_IDLE_TIMEOUT_S", 3.0)
    np.testing.assert_array_equal(job.result(), COLUMN.astype(np.int64) @ ROW)
    assert sum(path.startswith("/chunks/") for path in harness.nodes[0].paths) == CHUNK_COUNT


def test_download_resumes_after_each_outage(harness, job, monkeypatch):
    """Each outage comes after the first one's timeout has passed."""
    reader = harness.connect(retry_timeout_s=1000)
    client_transport, read_ids = reader._connection.transport, []
    read_part, get_time = client_transport.chunks.read_part, client_transport.clock.get_time
    outage_count = 0

    async def read_between_outages(chunk, *region):
        nonlocal outage_count
        if len(read_ids) > 2 * outage_count:
            outage_count += 1
            raise ClusterUnavailableError("an outage")
        read_ids.append(chunk.id)
        return await read_part(chunk, *region)

    monkeypatch.setattr(client_transport.chunks, "_frame_count", 1)
    monkeypatch.setattr(client_transport.chunks, "read_part", read_between_outages)
    monkeypatch.setattr(client_transport.clock, "get_time", lambda: get_time() + 2000 * outage_count)
    np.testing.assert_array_equal(reader.get_job(job.id).result(), COLUMN.astype(np.int64) @ ROW)
    assert outage_count >= 3 and len(read_ids) == len(set(read_ids))


def test_silent_data_ports_end_a_download_by_the_retry_timeout(harness, job, monkeypatch):
    monkeypatch.setattr(routing, "REQUEST_IDLE_TIMEOUT_S", 3600.0)
    blocks = harness.connect(retry_timeout_s=2).get_job(job.id).iterate_blocks()
    harness.nodes[0].mode = "paused"
    with pytest.raises(ClusterUnavailableError, match="no answer"):
        next(blocks)


@pytest.mark.parametrize("is_data_request", [True, False])
def test_only_a_data_request_takes_a_new_id_after_its_own_has_expired(harness, monkeypatch, is_data_request):
    """The first ID of each request is that of a client that was suspended for an hour."""
    client = harness.connect(retry_timeout_s=3)
    matrix, expired_at = client.upload([[1]]), time.time() - 3600
    horizon = HorizonRecord(expired_at=expired_at + 2 * CLOCK_MARGIN_S)
    harness.run(harness.catalog.transact({}, {(HorizonRecord, HORIZON_NAME): horizon}))
    deadlines = [expired_at]
    monkeypatch.setattr(
        transport,
        "create_request_id",
        lambda time_s: create_request_id(deadlines.pop() if deadlines else time_s),
    )
    monkeypatch.setattr(transport, "DISCOVERY_INTERVAL_S", 3600.0)
    if is_data_request:
        assert [client.submit(matrix, matrix)] == client.list_jobs()
    else:
        with pytest.raises(ClusterUnavailableError, match="deadline has passed"):
            client.exclude_worker("worker", "a reason")


def test_request_that_its_shard_never_got_is_abandoned_while_others_progress(
    harness, client, job, monkeypatch
):
    """The first request is lost, as on a connection that a firewall has dropped."""
    reader = harness.connect().get_job(job.id)
    session = reader._connection.transport.chunks.session
    send, lost_urls = session._request, []

    async def lose_first_request(method, url, **options):
        if url.path.startswith("/chunks/") and not lost_urls:
            lost_urls.append(url)
            await asyncio.Event().wait()
        return await send(method, url, **options)

    monkeypatch.setattr(session, "_request", lose_first_request)
    monkeypatch.setattr(routing, "REQUEST_IDLE_TIMEOUT_S", 3.0)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(reader.result)
        wait_until(lambda: job.result().size and future.done(), 60)
    np.testing.assert_array_equal(future.result(), COLUMN.astype(np.int64) @ ROW)
