"""Formatting takes a time that depends on the scores, so it must not hold up what workers see."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from privmm.client.batch import plan
from privmm.client.formats import table_writers
from tests.cluster.support import TIMEOUT_S
from tests.waiting import wait_until

FEATURES = {f"c{n}": pd.DataFrame({"x": [n, 1], "y": [2, 3]}, ["007", "7"]) for n in range(4)}
WEIGHTS = {"m": pd.DataFrame({"risk": [100, 10]}, ["y", "x"])}


def check_outputs(suffix="csv"):
    for index in range(4):
        table = pd.read_csv(f"scores/c{index}__m.{suffix}", sep="\t" if "tsv" in suffix else ",", dtype=str)
        assert table.values.tolist() == [["007", str(200 + 10 * index)], ["7", "310"]]
    assert not list(Path("scores").glob("*/spool/*"))


@pytest.mark.parametrize("suffix", ["csv", "tsv", "csv.gz", "tsv.gz"])
def test_all_jobs_end_while_formatting_is_blocked(client, monkeypatch, suffix):
    may_format, format_rows = threading.Event(), table_writers._format_rows
    monkeypatch.setattr(
        table_writers, "_format_rows", lambda *items: may_format.wait(TIMEOUT_S) and format_rows(*items)
    )
    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    with ThreadPoolExecutor(1) as executor:
        batch = executor.submit(client.run_batch, FEATURES, WEIGHTS, "scores", format=suffix, window=1)
        try:
            wait_until(lambda: len(list(Path("scores").glob("*/spool/*.json"))) == 4)
            wait_until(lambda: client.list_jobs() == client.list_matrices() == [])
            assert not batch.done() and not list(Path("scores").glob("c*"))
        finally:
            may_format.set()
        summary = batch.result()
    assert (summary.computed_count, summary.downloaded_bytes) == (4, 4 * 2 * 8)
    assert client.get_batch_status(summary.batch_id).succeeded_count == 4
    check_outputs(suffix)


@pytest.mark.parametrize("changed_count", [0, 1])
def test_rerun_formats_the_spooled_products_of_unchanged_inputs(client, monkeypatch, changed_count):
    def fail_formatting(*arguments):
        wait_until(lambda: len(list(Path("scores").glob("*/spool/*.json"))) == 4)
        raise OSError("planted failure")

    old_features = FEATURES | {"c0": FEATURES["c0"] + changed_count}
    with monkeypatch.context() as patch, pytest.raises(OSError, match="planted failure"):
        patch.setattr(table_writers, "_format_rows", fail_formatting)
        client.run_batch(old_features, WEIGHTS, "scores", format="csv")
    summary = client.run_batch(FEATURES, WEIGHTS, "scores", format="csv")
    assert (summary.computed_count, summary.downloaded_bytes) == (4, changed_count * 2 * 8)
    check_outputs()
    assert client.run_batch(FEATURES, WEIGHTS, "scores", format="csv").skipped_count == 4


def test_output_that_cannot_be_written_fails_alone(client):
    Path("scores/c1__m.csv").mkdir(parents=True)
    summary = client.run_batch(FEATURES, WEIGHTS, "scores", format="csv")
    assert summary.computed_count == 3 and "is a directory" in summary.failures["c1__m.csv"]


def test_empty_products_are_formatted(client):
    features, weights = {"none": np.ones((0, 2), int), "two": np.ones((2, 2), int)}, {"m": [[1], [2]]}
    assert client.run_batch(features, weights, "scores", format="csv").computed_count == 2
    assert [Path(f"scores/{name}__m.csv").read_text() for name in features] == ["", "3\n3\n"]


def test_parquet_is_written_without_work_that_depends_on_values(client):
    features = {"zero": np.zeros((500, 2), int), "dense": np.arange(1000).reshape(500, 2)}
    client.run_batch(features, {"m": [[1], [2]]}, "scores", format="parquet")
    sizes = [Path(f"scores/{name}__m.parquet").stat().st_size for name in features]
    assert sizes[0] == pytest.approx(sizes[1], abs=16)  # The cohorts' names differ in length.
