"""Sources that reuse a buffer, can be read only once, or change between two reads."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from privmm import InvalidInputError
from privmm.client.formats import open_source
from privmm.client.scoring.factors import read_values
from tests.client.exact_scores import score_batch

COHORT = pd.DataFrame({"age": [61.5, 47.25, 80.0], "bmi": [22.5, 31.0, 27.75]})
MODEL = pd.DataFrame({"risk": {"age": 0.25, "bmi": -0.5}})


@pytest.fixture(autouse=True)
def finish_jobs(harness):
    harness.finishes_jobs = True


class BufferedArray:
    def __init__(self, values):
        self.shape, self.dtype = values.shape, values.dtype
        self._values, self._buffer = values, values.copy()

    def __getitem__(self, rows):
        row_count = len(self._values[rows])
        self._buffer[:row_count] = self._values[rows]
        return self._buffer[:row_count]


class OnePassStream:
    """Has only the Arrow C stream interface. Every read after the first gives no rows."""

    def __init__(self, frame):
        self._table = pa.table(frame)

    def __arrow_c_stream__(self, requested_schema=None):
        table, self._table = self._table, self._table.slice(0, 0)
        return table.__arrow_c_stream__(requested_schema)


def test_blocks_stay_valid_if_the_source_reuses_its_buffer(monkeypatch):
    values = np.arange(120, dtype=np.int8).reshape(40, 3)
    with open_source(BufferedArray(values)) as source:
        assert np.array_equal(np.concatenate(list(source.iterate_blocks(7))), values)
    monkeypatch.setattr("privmm.client.formats.arrays.READ_SIZE_BYTES", 6)
    with open_source(BufferedArray(values)) as source:
        assert np.array_equal(read_values(source), values)


@pytest.mark.parametrize(
    "options", [{}, {"missing_weights": "zero", "fractional_bits": 8, "features_fractional_bits": 8}], ids=len
)
def test_one_pass_stream_gives_every_row(client, options):
    scores = client.multiply(OnePassStream(COHORT), OnePassStream(MODEL), as_float=True, **options)
    np.testing.assert_allclose(scores, COHORT @ MODEL, rtol=1e-6)


def test_concurrent_passes_do_not_overwrite_the_buffer_of_a_source():
    values, barrier = np.arange(120, dtype=np.int8).reshape(40, 3), threading.Barrier(2)

    class OverlappingArray(BufferedArray):
        def __getitem__(self, rows):
            block = super().__getitem__(rows)
            with contextlib.suppress(threading.BrokenBarrierError):
                barrier.wait(1)
                block[:] = 0  # The other thread's slice has begun.
            return block

    def read_pass(array):
        with open_source(array) as source:
            return read_values(source).tolist()

    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(read_pass, [OverlappingArray(values)] * 2)) == [values.tolist()] * 2


def test_batch_reads_a_one_pass_stream_once(client):
    scores, summary = score_batch(client, {"a": OnePassStream(COHORT)}, {"m": MODEL})
    assert summary.failures == {}
    np.testing.assert_allclose(scores["a", "m"], COHORT @ MODEL, rtol=1e-6)


def test_model_file_that_is_replaced_during_multiply_is_refused(client, tmp_path):
    path = tmp_path / "model.csv"
    MODEL.drop("bmi").to_csv(path)

    class ReplacingArray(BufferedArray):
        def __getitem__(self, rows):
            MODEL.to_csv(path)
            return super().__getitem__(rows)

    features, options = ReplacingArray(COHORT.to_numpy()), {"column_names": list(COHORT)}
    with pytest.raises(InvalidInputError, match="weights changed while they were read"):
        client.multiply(features, path, as_float=True, missing_weights="zero", features_options=options)


def test_function_that_returns_another_model_is_refused(client, monkeypatch):
    """The intercept would come from one version, and the other weights from the next."""
    monkeypatch.setattr("privmm.client.scoring.preparation._MAX_CACHED_WEIGHT_BYTES", 0)
    multipliers = iter(np.linspace(0.1, 1, 100))
    scores, summary = score_batch(client, {"a": COHORT}, {"m": lambda: MODEL * next(multipliers)})
    [cause] = summary.failures.values()
    assert scores == {} and "two reads differ in their float64 values" in cause


def test_function_that_returns_fewer_rows_is_refused(client):
    cohort, row_counts = pd.concat([COHORT] * 40, ignore_index=True), iter(range(100, 0, -1))
    scores, summary = score_batch(client, {"a": lambda: cohort[: next(row_counts)]}, {"m": MODEL})
    [cause] = summary.failures.values()
    assert scores == {} and "two reads differ in their row count" in cause
