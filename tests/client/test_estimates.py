"""The dry run's model. benchmarks/dry_run.py compares it with real runs."""

import dataclasses
import types

import numpy as np
import pytest

from privmm.client.batch import estimate
from privmm.client.batch.costs import BatchWork, Hardware, Uploads
from privmm.client.formats import OUTPUT_SUFFIXES
from privmm.planning.factors import create_factor

WORK = BatchWork(
    1, "npy", job_count=4, cell_count=100, task_mac_count=1e13, result_bytes=10**9, planned_fleet_s=5.0
)
SEPARATE = Hardware(shard_count=8, coordinator_core_count=8, is_one_machine=False)


def test_long_batch_takes_the_time_of_its_fleet():
    work = dataclasses.replace(WORK, planned_fleet_s=3600.0, later_uploads=Uploads(40, 10**11))
    assert work.estimate_time(SEPARATE) == pytest.approx(3600, rel=0.01)
    work.first_uploads = Uploads(read_s=600.0)
    assert work.estimate_time(SEPARATE) == pytest.approx(4200, rel=0.01)


def test_workers_on_the_coordinators_cores_take_longer():
    assert WORK.estimate_time(SEPARATE._replace(is_one_machine=True)) > 2 * WORK.estimate_time(SEPARATE)


@pytest.mark.parametrize("suffix", sorted({*OUTPUT_SUFFIXES} - {".npy"}))
def test_tables_take_longer_to_write(suffix):
    work = dataclasses.replace(WORK, output_format=suffix[1:])
    assert work.estimate_time(SEPARATE) > WORK.estimate_time(SEPARATE)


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
