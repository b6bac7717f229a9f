"""Workers see where a batch's groups end, so the groups must not depend on values."""

import numpy as np
import pandas as pd
import pytest
import scipy.sparse
import zarr

from privmm.client.batch import inputs, plan

SHAPE = (200, 30)


def save_partitions(path, frame):
    path.mkdir()
    frame[:100].to_parquet(path / "part-0.parquet", index=False)
    frame[100:].to_parquet(path / "part-1.parquet", index=False)


WRITERS = {
    ".csv": lambda path, frame: frame.to_csv(path, index=False),
    ".csv.gz": lambda path, frame: frame.to_csv(path, index=False),
    ".tsv": lambda path, frame: frame.to_csv(path, index=False, sep="\t"),
    ".parquet": lambda path, frame: frame.to_parquet(path),
    "": save_partitions,
    ".npy": lambda path, frame: np.save(path, frame.to_numpy()),
    ".npz": lambda path, frame: np.savez_compressed(path, frame.to_numpy()),
    ".sparse.npz": lambda path, frame: scipy.sparse.save_npz(path, scipy.sparse.csr_array(frame.to_numpy())),
    ".zarr": lambda path, frame: zarr.create_array(path, data=frame.to_numpy()),
}


def list_group_lengths(directory, suffix, values):
    directory.mkdir()
    for index in range(5):
        WRITERS[suffix](directory / f"c{index}{suffix}", pd.DataFrame(values).add_prefix("x"))
    batch_plan = plan.create_plan(directory, {"w": np.ones((SHAPE[1], 1))}, directory.parent / "scores", {})
    return [len(group.features) for group in batch_plan.groups]


@pytest.mark.parametrize("suffix", WRITERS)
def test_groups_follow_from_shapes(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(plan, "GROUP_BYTES", 2 * np.zeros(SHAPE).nbytes)
    for name, values in (("zero", np.zeros(SHAPE)), ("dense", np.random.default_rng(0).normal(size=SHAPE))):
        assert list_group_lengths(tmp_path / name, suffix, values) == [2, 2, 1]


def test_text_that_is_too_long_to_count_is_a_group_of_its_own(tmp_path, monkeypatch):
    monkeypatch.setattr(inputs, "_MAX_COUNTED_ENTRY_COUNT", 1000)
    assert list_group_lengths(tmp_path / "zero", ".csv.gz", np.zeros(SHAPE)) == [1] * 5


@pytest.mark.parametrize(
    ("window", "part_count", "free_cohort_count", "expected"),
    [(None, 1, 7, 3), (None, 1, 5, 2), (4, 1, 5, 4), (None, 2, 7, 4), (None, 2, 5, 2)],
)
def test_the_default_window_follows_the_free_disk(window, part_count, free_cohort_count, expected):
    cohort = np.broadcast_to(np.int8(0), (1 << 20, 1 << 10))
    features, weights = {f"c{index}": cohort[:] for index in range(5)}, {"w": np.ones((1 << 10, 1), np.int8)}
    options = {"consumer": print, "window": window, "part": (0, part_count)}
    batch_plan = plan.create_plan(features, weights, None, options)
    batch_plan.fit_window(batch_plan.products, free_cohort_count * cohort.size)
    assert batch_plan.window == expected
