"""The dry run's range. benchmarks/dry_run.py compares it with real runs."""

import types

import numpy as np
import pytest

from privmm.client.batch import estimate
from privmm.client.connection import Connection
from privmm.planning.cost_model import FleetSummary, LinkRates
from privmm.planning.factors import create_factor

FLEET = FleetSummary(300, 0, 3e10, 1e8, 8 << 30, 6, 16 << 30)
SHARD_RATE = 5e7


@pytest.fixture
def estimate_on_fleet(client, monkeypatch):
    inputs = {"a": np.ones((4000, 2000), np.int16)}, {"b": np.ones((2000, 2000), np.int16)}
    request = Connection.request
    monkeypatch.setattr(estimate, "time", types.SimpleNamespace(monotonic=lambda: 0.0))  # Reading is free.

    def estimate_batch(fleet):
        def replace_fleet(connection, method, path, reply_type, *arguments, **options):
            if reply_type is FleetSummary:
                return fleet
            return request(connection, method, path, reply_type, *arguments, **options)

        monkeypatch.setattr(Connection, "request", replace_fleet)
        return client.estimate_batch(*inputs, consumer=print)

    return estimate_batch


def test_range_follows_the_speed_of_workers(estimate_on_fleet):
    fast, slow = (estimate_on_fleet(FLEET._replace(macs_per_second=speed)) for speed in (3e10, 1e6))
    min_compute_s = 4000 * 2000 * 2000 / 1e6 / FLEET.usable_count
    assert fast.min_elapsed_s < fast.elapsed_s < fast.max_elapsed_s < min_compute_s < slow.min_elapsed_s


def test_range_follows_the_probed_links_of_coordinators(estimate_on_fleet):
    unprobed = estimate_on_fleet(FLEET)
    probed = estimate_on_fleet(FLEET._replace(shard_rates=LinkRates(*[SHARD_RATE] * 3)))
    link_s = (probed.sent_bytes + probed.received_bytes) / SHARD_RATE / FLEET.shard_count
    assert unprobed.min_elapsed_s < probed.min_elapsed_s < link_s < probed.max_elapsed_s


@pytest.mark.parametrize(("stated_row_count", "max_block_count"), [(1000, 30), (None, 100)])
def test_slow_first_block_is_not_extrapolated(monkeypatch, stated_row_count, max_block_count):
    durations_s = []

    def iterate_blocks(row_count):
        for index in range(100):
            durations_s.append(0.1 if index else 1.0)
            yield np.empty((10, 1))

    monkeypatch.setattr(estimate, "time", types.SimpleNamespace(monotonic=lambda: sum(durations_s)))
    source = types.SimpleNamespace(row_count=stated_row_count, column_count=1, iterate_blocks=iterate_blocks)
    assert estimate._time_reading(source) == (1000, pytest.approx(10.9))
    assert len(durations_s) <= max_block_count


def test_planner_cannot_tell_scaled_decimals_from_whole_numbers():
    assert len({create_factor(100, value_bits, 3, 1) for value_bits in (24, 29, 64)}) == 1
