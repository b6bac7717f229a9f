"""Two batches that differ only in their values give workers the same cells, shapes and primes."""

from collections import Counter

import numpy as np
import pandas as pd
import pytest

from privmm import Client
from privmm.client.batch import packs, plan
from privmm.planning.factors import create_factor
from privmm.testing.profile import WorkerProfile, load_trace
from tests.cluster.support import start_cluster

CASE_COUNT = 12


def add_placeholder(generator, values):
    values[tuple(generator.integers(values.shape))] = 999_999_999
    return values


DISTRIBUTIONS = [
    lambda generator, values: 0 * values,
    lambda generator, values: values,
    lambda generator, values: np.round(100 * values),
    lambda generator, values: np.round(1e5 * values),
    lambda generator, values: values * (generator.random(values.shape) < 0.1),
    lambda generator, values: values * 10.0 ** generator.integers(-5, 5, values.shape[1]),
    lambda generator, values: values + 1e4,
    lambda generator, values: 0 * values + 0.1,
    add_placeholder,
]
"""Each transforms standard normal values."""
OPTIONS = [
    {"as_float": True},
    {"as_float": True, "intercept": "intercept"},
    {"as_float": True, "precision_bits": 10},
    {"as_float": True, "tolerance": 1e-6, "format": "csv.gz"},
]
CONTAINERS = ["frame", "csv", "csv.gz", "parquet", "array", "list"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """With 2T + 1 workers there is only one code, and every worker computes every cell."""
    directory = tmp_path_factory.mktemp("log")
    profile = WorkerProfile(macs_per_second=1e12, share_log_directory=directory, trace_directory=directory)
    with start_cluster(3, 1, [profile] * 3) as cluster:
        yield cluster


def create_source(container, frame, path):
    if container == "parquet":
        frame.to_parquet(path := f"{path}.parquet")
    elif container.startswith("csv"):
        frame.to_csv(path := f"{path}.{container}")
    return {"frame": frame, "array": frame.to_numpy(), "list": frame.to_numpy().tolist()}.get(container, path)


def create_inputs(case_index, generator, directory):
    """The shapes, labels and containers follow from `case_index`, and only the values from `generator`."""
    public = np.random.default_rng(case_index)
    container = CONTAINERS[case_index % len(CONTAINERS)]
    options = dict(OPTIONS[case_index // 3 % len(OPTIONS)])
    if container in ("array", "list"):
        options.pop("intercept", None)
    names = [f"x{index}" for index in range(public.integers(2, 40))]

    def draw_source(name, row_ids, column_names):
        values = generator.normal(size=(len(row_ids), len(column_names)))
        values = DISTRIBUTIONS[generator.integers(len(DISTRIBUTIONS))](generator, values)
        frame = pd.DataFrame(values, pd.Index(row_ids, name="id"), column_names)
        return create_source(container, frame, directory / name)

    features = {
        name: draw_source(name, [f"p{row}" for row in range(public.integers(5, 80))], names) for name in "abc"
    }
    row_ids = names + ["intercept"] * ("intercept" in options)
    weights = {
        name: draw_source(name, row_ids, [f"risk{column}" for column in range(public.integers(1, 4))])
        for name in "vw"
    }
    return features, weights, options


def list_sharings(directory):
    """Return how many sharings have each set of tiles, and so which inputs are reused."""
    tiles_by_sharing = {}
    for path in directory.glob("*.npz"):
        with np.load(path) as tile:
            fields = [tile[name].tolist() for name in ("side", "splits", "tile_index", "prime", "point")]
            tiles = tiles_by_sharing.setdefault(str(tile["sharing_id"]), set())
            tiles.add(str([*fields, tile["values"].shape]))
    return Counter(map(frozenset, tiles_by_sharing.values()))


def observe_batch(cluster, monkeypatch, directory, case_index, values_index, job_count):
    """Return what workers could learn, and the names of the outputs that the tolerance withheld."""
    log_directory = cluster.workers[0].profile.share_log_directory
    for path in log_directory.iterdir():
        path.unlink()
    directory.mkdir()
    submissions, submit_pairs = [], Client.submit_pairs

    def record_submission(self, pairs, **options):
        """On a larger fleet, the planner would choose the code from these factors."""
        use_counts = options["expected_use_counts"]
        matrices = [matrix for pair in pairs for matrix in pair]
        submissions.append([(m.shape, create_factor(1, m.value_bits, 1, use_counts[m])) for m in matrices])
        return submit_pairs(self, pairs, **options)

    generator = np.random.default_rng([case_index, values_index])
    features, weights, options = create_inputs(case_index, generator, directory)
    with monkeypatch.context() as patch, cluster.connect() as client:
        patch.setattr(Client, "submit_pairs", record_submission)
        patch.setattr(plan, "GROUP_BYTES", 12_000)
        summary = client.run_batch(features, weights, directory / "scores", **options)
    assert all("tolerance" in cause for cause in summary.failures.values()), summary.failures
    outputs = {path.name for path in (directory / "scores").glob("[!.]*") if path.suffix != ".json"}
    assert len(outputs) == 6 - len(summary.failures) and outputs.isdisjoint(summary.failures)
    task_counts = [
        [event.kind for event in events].count("task") for events in load_trace(log_directory).values()
    ]
    assert task_counts == [job_count] * 3
    return (submissions, list_sharings(log_directory)), set(summary.failures)


@pytest.mark.parametrize("weights_count", [2, 1], ids=["separate", "packed"])
def test_workers_see_the_same_of_batches_that_differ_only_in_values(
    cluster, monkeypatch, tmp_path, weights_count
):
    if weights_count == 1:
        monkeypatch.setattr(packs, "MIN_MODEL_COUNT", 2)
    differing_refusal_count = 0
    for case_index in range(CASE_COUNT):
        (first, first_refusals), (second, second_refusals) = (
            observe_batch(
                cluster, monkeypatch, tmp_path / f"{case_index}-{index}", case_index, index, 3 * weights_count
            )
            for index in range(2)
        )
        assert first == second, f"case {case_index}"
        assert first[1].total() == 3 + weights_count
        differing_refusal_count += first_refusals != second_refusals
    assert differing_refusal_count >= 3
