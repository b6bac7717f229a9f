import asyncio
from unittest.mock import Mock

import pytest

from privmm.protocol.messages import Echo
from privmm.testing.throttling import ThrottledConnection, ThrottledLink
from privmm.worker.meters import LinkMeter, TrafficCostMeter


def measure_rate(transfers):
    meter, now = LinkMeter(), 0.0
    for duration_s, is_lower_bound in transfers:
        meter.begin_transfer(now)
        now += duration_s
        meter.end_transfer(1000, is_lower_bound, now)
    return meter.get_rate()


def test_a_busy_shard_does_not_make_a_link_look_slow():
    assert measure_rate([(0.001, False), *[(1.0, True)] * 50]) == 1e6


def test_the_rate_follows_a_link_that_is_the_limit():
    assert measure_rate([(0.001, False), *[(1.0, False)] * 50]) < 1001
    assert measure_rate([(1.0, False), *[(0.001, True)] * 80]) > 0.99e6


@pytest.mark.parametrize("is_connection_lost", [False, True])
async def test_every_payload_that_a_throttled_link_queues_ends_its_transfer(is_connection_lost):
    """Otherwise the meter counts all later idle time as transfer time."""
    delivered, downlink = asyncio.Queue(), ThrottledLink()
    downlink.bytes_per_second = 1e6
    listener = Mock(receive_message=lambda *arguments: delivered.put_nowait(arguments))
    listener.begin_payload = lambda connection, message, size_bytes: memoryview(bytearray(size_bytes))
    connection = ThrottledConnection(listener, False).set_links(downlink, ThrottledLink())
    connection.connection_made(Mock())
    for _ in range(3):  # One read of the socket may contain several frames.
        connection.receive_message(Echo(), connection.begin_payload(Echo(), 100))
    if is_connection_lost:
        connection.connection_lost(None)
    else:
        for _ in range(3):
            await delivered.get()
    expected_count = 1 if is_connection_lost else 3
    assert listener.link.begin_transfer.call_count == listener.link.end_transfer.call_count == expected_count


def test_only_intervals_of_bulk_traffic_set_the_cpu_time_per_byte():
    meter, costs_s = TrafficCostMeter(), []
    for thread_time_s, sizes in enumerate(([1 << 20], [1 << 14] * 2048, [1 << 20] * 512, []), 1):
        for size_bytes in sizes:
            meter.add_payload(size_bytes)
        meter.end_interval(thread_time_s)
        costs_s.append(meter.get_cpu_s_per_byte())
    assert costs_s == [0, 0, 2**-29, 2**-29]
