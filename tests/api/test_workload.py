"""Rates, backlog and time left, with the clock passed in."""

import time

import msgspec
import pytest

from privmm.coordinator.api.monitoring.workload import SPEED_WINDOW_S, Series, WorkloadMeter
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.batch_records import BatchPartRecord, BatchRecord
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord
from privmm.metadata.sqlite import SqliteStore
from privmm.protocol.batch_api import PartProgress


def add_samples(series, times, rate, is_busy=True):
    for now in times:
        series.add_sample(now, series.total + rate, is_busy)


def test_rate_follows_the_present_speed_and_ignores_idle_time():
    series = Series(0)
    add_samples(series, range(1, 501), 10)
    add_samples(series, range(501, 701), 30)
    assert series.compute_rate(SPEED_WINDOW_S) == 30
    add_samples(series, range(701, 731), 0, is_busy=False)
    assert series.compute_rate(SPEED_WINDOW_S) == 30
    add_samples(series, range(731, 1001), 0, is_busy=False)
    add_samples(series, range(1001, 1008), 0)
    assert (series.compute_rate(SPEED_WINDOW_S), series.waiting_s) == (None, 7)


def test_rate_falls_steadily_during_a_stall():
    series, rates = Series(0), []
    add_samples(series, range(1, 201), 10)
    for now in range(201, 1000):
        series.add_sample(now, series.total)
        rates.append(series.compute_rate(SPEED_WINDOW_S))
    assert rates == sorted(rates, reverse=True) and rates[-1] == 10 / 800


def test_history_of_a_day_is_bounded_and_keeps_its_rates():
    series = Series(0)
    add_samples(series, range(1, 43_201), 10)
    add_samples(series, range(43_201, 86_401), 30)
    assert len(series._samples) <= 4096
    for duration_s in (600, 3600, 86_400):
        intervals = series.list_intervals(duration_s)
        assert 30 <= len(intervals) <= 60
        assert intervals[-1].ended_at - intervals[0].started_at == pytest.approx(duration_s, rel=0.05)
        assert intervals[-1].macs_per_second == 30
    assert intervals[0].macs_per_second == 10 and series.list_intervals(0) == []


@pytest.fixture
async def catalog(tmp_path):
    store = SqliteStore(tmp_path / "metadata.sqlite")
    await (started := Catalog(store)).start()
    yield started
    await started.close()
    await store.close()


async def test_backlog_counts_partial_jobs_and_a_batchs_unsubmitted_products(catalog, monkeypatch):
    async def store_record(name, record):
        await catalog.transact({}, {(type(record), name): record})

    async def report_successes(count):
        progress = PartProgress(
            ledger_id="l", run_id="r", sequence_number=1, state="running", succeeded_count=count
        )
        await store_record("b/0", BatchPartRecord(index=0, started_at=0, updated_at=0, progress=progress))

    monkeypatch.setattr(time, "time", lambda: 0.0)
    telemetry = Telemetry()
    meter = WorkloadMeter(catalog, lambda: telemetry)
    await store_record("b", BatchRecord(id="b", name="night", part_count=1, product_count=110))
    await report_successes(100)  # The outputs of an earlier run.
    fields = {"a_id": "a", "b_id": "b", "magnitude_bits": 8, "submitted_at": 0, "deadline_at": 9}
    jobs = [
        JobRecord(id=name, run_id=name, shape=(10, 10, 10), state="running", batch_id="b", **fields)
        for name in "xyz"
    ]
    for job in jobs:
        await store_record(job.id, job)
    meter.take_sample(1)
    workload = meter.describe_workload()
    assert (workload.backlog_macs, workload.macs_per_second, workload.backlog_s) == (10_000, None, 1)

    telemetry.delivered_rows["y"] = 5
    await store_record("x", msgspec.structs.replace(jobs[0], state="succeeded"))
    await report_successes(101)
    meter.take_sample(3)
    workload = meter.describe_workload()
    assert (workload.backlog_macs, workload.macs_per_second, workload.backlog_s) == (8500, 500, 17)
    assert msgspec.structs.astuple(workload.batches["b"]) == pytest.approx((101.5 / 110, 1800, 17))

    await catalog.transact({}, dict.fromkeys([(JobRecord, "y"), (JobRecord, "z"), (BatchPartRecord, "b/0")]))
    meter.take_sample(4)
    assert (meter.describe_workload().backlog_s, meter.describe_workload().batches) == (0, {})


async def test_rows_that_a_slow_consumer_has_read_count_as_at_most_one_product(catalog, monkeypatch):
    monkeypatch.setattr(time, "time", lambda: 0.0)
    telemetry = Telemetry()
    meter = WorkloadMeter(catalog, lambda: telemetry)
    progress = PartProgress(
        ledger_id="l", run_id="r", sequence_number=1, state="running", succeeded_count=2, has_consumer=True
    )
    records = {
        (BatchRecord, "b"): BatchRecord(id="b", name="night", part_count=1, product_count=40),
        (BatchPartRecord, "b/0"): BatchPartRecord(index=0, started_at=0, updated_at=0, progress=progress),
    }
    fields = {"a_id": "a", "b_id": "b", "magnitude_bits": 8, "submitted_at": 0, "deadline_at": 9}
    for name in map(str, range(38)):
        job = JobRecord(id=name, run_id=name, shape=(10, 10, 10), state="running", batch_id="b", **fields)
        records[JobRecord, name], telemetry.delivered_rows[name] = job, 10
    await catalog.transact({}, records)
    meter.take_sample(1)
    assert meter.describe_workload().batches["b"].progress == pytest.approx(3 / 40)
