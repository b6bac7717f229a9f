"""A batch with a consumer that resumes from `completed_pairs`."""

import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

from privmm import Client, InvalidInputError, LocalCluster
from privmm.client.batch import consumer_calls, plan
from tests.cli.test_batch_parts import FEATURES, WEIGHTS, uploads
from tests.waiting import wait_until

__all__ = ["uploads"]

UNPACKED_WEIGHTS = {name: values.copy for name, values in WEIGHTS.items()}
COMPLETED_PAIRS = [("f0", "w1"), ("f0", "w3")]


def run_part(client, index, consumer, completed_pairs=()):
    options = {"part": (index, 2), "batch_id": "night", "window": len(FEATURES)}
    return client.run_batch(
        FEATURES, UNPACKED_WEIGHTS, consumer=consumer, completed_pairs=completed_pairs, **options
    )


def consume_first_cohort(profile_path):
    """Run part 1 in a child process, with a consumer that blocks in every later product."""

    def consume_product(product, blocks):
        list(blocks) if product.features == "f0" else threading.Event().wait()

    plan.GROUP_BYTES = 1
    consumer_calls.STALL_TIMEOUT_S = float("inf")
    run_part(Client.from_file(profile_path), 1, consume_product)


def test_part_that_is_killed_with_the_leader_adopts_its_jobs_and_matrices(monkeypatch, uploads):
    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    products = []

    def check_product(product, blocks):
        expected = FEATURES[product.features].astype(np.int64) @ WEIGHTS[product.weights]
        np.testing.assert_array_equal(np.concatenate(list(blocks)), expected)
        products.append((product.features, product.weights))

    with LocalCluster(workers=4, collusion_threshold=1, coordinators=3, shards_per_coordinator=1) as cluster:
        client = cluster.connect()
        script = f"import {__name__} as test; test.consume_first_cohort({str(cluster.profile_path)!r})"
        with subprocess.Popen([sys.executable, "-c", script], cwd=Path(__file__).parents[2]) as part:
            try:
                cohort_names = ["f1", "f1", "f2", "f2", "f3", "f3", "f4", "f4"]
                wait_until(
                    lambda: sorted(job.id.split("-")[2][:2] for job in client.list_jobs()) == cohort_names
                )
            finally:
                part.kill()
        run_ids = {job.info.run_id for job in client.list_jobs()}
        leader_name = next(info.name for info in client.get_cluster_status().coordinators if info.is_leader)
        [leader] = [node for node in cluster.coordinators if node.name == leader_name]
        leader.kill()
        assert run_part(client, 0, check_product).computed_count == 10
        leader.start()
        uploads.clear()
        consumed_run_ids = set()

        def check_adopted_product(product, blocks):
            consumed_run_ids.add(product.job.info.run_id)
            check_product(product, blocks)

        summary = run_part(client, 1, check_adopted_product, COMPLETED_PAIRS)
        assert (summary.computed_count, summary.skipped_count, summary.failures) == (8, 2, {})
        assert consumed_run_ids == run_ids and not uploads
        assert sorted(products + COMPLETED_PAIRS) == [(a, b) for a in FEATURES for b in WEIGHTS]
        status = client.get_batch_status("night")
        assert (status.state, status.succeeded_count) == ("succeeded", 20)
        assert client.list_jobs() == client.list_matrices() == []


def test_resumed_consumer_gets_the_products_of_changed_inputs(client, uploads):
    options = {"batch_id": "changed", "completed_pairs": []}
    with pytest.raises(ZeroDivisionError):
        client.run_batch(FEATURES, UNPACKED_WEIGHTS, consumer=lambda product, blocks: 1 / 0, **options)
    uploads.clear()
    weights, products = UNPACKED_WEIGHTS | {"w0": WEIGHTS["w1"].copy}, {}

    def collect_product(product, blocks):
        products[product.features, product.weights] = np.concatenate(list(blocks))

    assert client.run_batch(FEATURES, weights, consumer=collect_product, **options).computed_count == 20
    assert uploads == {"w0": 1} and client.list_jobs() == client.list_matrices() == []
    for (a, b), product in products.items():
        np.testing.assert_array_equal(product, FEATURES[a].astype(np.int64) @ weights[b]())


@pytest.mark.parametrize(
    ("options", "message"),
    [({"completed_pairs": []}, "needs"), ({"completed_pairs": [("f0", "w9")], "batch_id": "x"}, "w9")],
)
def test_invalid_completed_pairs_are_refused(client, options, message):
    with pytest.raises(InvalidInputError, match=message):
        client.run_batch(FEATURES, WEIGHTS, consumer=print, **options)


def test_source_with_a_version_is_read_only_for_its_upload(client):
    class VersionedSource:
        shape, dtype, privmm_version, row_count = FEATURES["f0"].shape, FEATURES["f0"].dtype, "1", 0

        def __getitem__(self, rows):
            self.row_count += len(FEATURES["f0"][rows])
            return FEATURES["f0"][rows]

    source = VersionedSource()
    for version, computed_count, pass_count in [("1", 4, 1), ("1", 0, 1), ("2", 4, 2)]:
        source.privmm_version = version
        assert client.run_batch({"f0": source}, WEIGHTS, "scores").computed_count == computed_count
        assert source.row_count == pass_count * source.shape[0]
