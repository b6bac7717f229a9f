"""The leader measures the coordinators' links before it plans a long batch."""

import asyncio
from unittest.mock import Mock

import pytest

from privmm.coordinator.shard.link_probe import LinkProber
from privmm.planning.cost_model import FleetSummary
from privmm.testing import WorkerProfile
from tests.cluster.support import check_result, draw_inputs, list_events, run_job, start_cluster

WORKER_COUNT, LINK_BYTES_PER_SECOND = 5, 2e7


def test_only_a_large_batch_is_preceded_by_a_probe_and_it_measures_no_more_than_the_links_carry():
    profile = WorkerProfile(link_bytes_per_second=LINK_BYTES_PER_SECOND)
    with start_cluster(WORKER_COUNT, 1, [profile] * WORKER_COUNT) as cluster:
        client, [coordinator] = cluster.connect(), cluster.coordinators
        run_job(client, 0, (50, 50, 50))
        assert not list_events(coordinator, "links_probed")

        for seed in range(2):
            a, b, expected = draw_inputs(seed, 200, 200, 200)
            pair = client.upload(a), client.upload(b)
            [job] = client.submit_pairs([pair], expected_use_counts=dict.fromkeys(pair, 10_000))
            check_result(job, expected)
        assert len(list_events(coordinator, "links_probed")) == 1
        rates = client._connection.request("GET", "/v1/fleet", FleetSummary).shard_rates
        assert 0 < rates.inbound < 1.2 * WORKER_COUNT * LINK_BYTES_PER_SECOND
        assert 0 < rates.outbound < 1.2 * WORKER_COUNT * LINK_BYTES_PER_SECOND
        assert rates.total > 0
        assert list_events(coordinator, "links_probed")[0]["single_worker_rate"] < 2 * LINK_BYTES_PER_SECOND


async def test_worker_that_answers_without_reading_does_not_raise_the_outbound_rate():
    session = Mock(is_writable=False, on_echo=None, get_transferred_bytes=lambda: (0, 0))
    prober = LinkProber(Mock(active={"worker": session}))
    phase = asyncio.create_task(prober._run_phase(0.2, is_inbound=False, is_outbound=True))
    while not phase.done():
        if session.on_echo:
            session.on_echo(session, 0)
        await asyncio.sleep(0.001)
    assert session.send_payload.call_count == 1 and phase.result() == 0


@pytest.mark.parametrize("answer_count", [0, 1, 2])
async def test_a_worker_that_is_probed_alone_has_a_rate_only_after_its_second_answer(answer_count):
    session = Mock()

    def send_payload(*_):
        if session.send_payload.call_count <= answer_count:
            session.on_echo(session, 0)

    session.send_payload.side_effect = send_payload
    rate = await LinkProber(Mock())._measure_single_rate(session)
    assert (rate > 0) == (answer_count == 2) and session.on_echo is None


async def test_uploads_that_bypass_a_thin_uplink_at_most_double_its_measured_rate():
    session = Mock(get_transferred_bytes=Mock(side_effect=[(0, 0), (1000, 0)]))
    prober = LinkProber(Mock(active={"worker": session}))
    sample = asyncio.create_task(prober._sample_rate(0.1, (True, False)))
    await asyncio.sleep(0)
    prober._request_bytes += 10**9
    assert 0 < await sample <= 2 * 1000 / 0.1


def test_a_batch_of_many_bytes_and_few_seconds_gets_a_shorter_probe():
    with start_cluster(WORKER_COUNT, 1) as cluster:
        client, [coordinator] = cluster.connect(), cluster.coordinators
        a, b, expected = draw_inputs(0, 2000, 20, 2000)
        pair = client.upload(a), client.upload(b)
        [job] = client.submit_pairs([pair], expected_use_counts=dict.fromkeys(pair, 8))
        check_result(job, expected)
        assert list_events(coordinator, "links_probed")[0]["duration_s"] < 3
        assert client._connection.request("GET", "/v1/fleet", FleetSummary).shard_rates
