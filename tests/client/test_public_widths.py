"""Nothing that workers see may show whether private decimal inputs are whole numbers."""

import numpy as np
import pandas as pd
import pytest

from privmm.field.primes import count_primes
from privmm.metadata.records import JobRecord, MatrixRecord
from privmm.planning.planner import count_product_primes


def test_narrow_pair_has_the_same_primes_beside_whole_and_fractional_weights(harness, client):
    harness.finishes_jobs = True
    features, narrow = np.full((3, 30), 7, np.int8), np.full((30, 2), 3, np.int8)
    prime_counts = []

    def record_primes(product, blocks):
        scores = np.concatenate(list(blocks))
        if product.weights == "narrow":
            assert (scores == 630).all()
            job = harness.get_records(JobRecord)[product.job.id]
            prime_counts.append(count_primes(1 << job.magnitude_bits - 1))

    for value in (2.0, 2.5):
        weights = {"narrow": narrow, "decimal": np.full((30, 2), value)}
        assert not client.run_batch({"a": features}, weights, consumer=record_primes, as_float=True).failures
    assert prime_counts == [5, 5]


@pytest.mark.parametrize("public_side", ["features", "weights"])
def test_public_input_is_scaled_whatever_the_private_values_are(harness, client, public_side):
    """Workers can decode a public input, and would see whether it was scaled."""
    harness.finishes_jobs = True
    are_scaled = []

    def record_scaling(product, blocks):
        assert np.concatenate(list(blocks)).item() == 3 * value
        are_scaled.append(harness.get_records(JobRecord)[product.job.id].is_scaled)

    for value in (2.0, 2.5):
        inputs = {"features": {"a": [[value]]}, "weights": {"b": [[value]]}, public_side: {"public": [[3.0]]}}
        options = {f"{public_side}_public": True}
        assert not client.run_batch(**inputs, consumer=record_scaling, as_float=True, **options).failures
    assert are_scaled == [True, True]


@pytest.mark.parametrize("inner_count", [1, 30, 8200, 40_000])
@pytest.mark.parametrize("convert", [np.ndarray.tolist, np.float64], ids=["list", "floats"])
def test_values_do_not_set_the_primes(harness, client, inner_count, convert):
    harness.finishes_jobs = True
    prime_counts = {"narrow": set(), "other": set()}

    def record_primes(product, blocks):
        assert np.concatenate(list(blocks))[0, 0] == pytest.approx(
            inner_count * (3 if product.weights == "narrow" else value)
        )
        job = harness.get_records(JobRecord)[product.job.id]
        widths = [harness.get_records(MatrixRecord)[key].value_bits for key in (job.a_id, job.b_id)]
        # A deep product may be cut into parts, whose primes follow from the widths alone.
        result_bits, depth = (job.result_bits, inner_count) if inner_count < 40_000 else (None, 1000)
        prime_counts[product.weights].add(count_product_primes(depth, *widths, result_bits))

    features, narrow = np.ones((2, inner_count), np.int8), np.full((inner_count, 1), 3, np.int8)
    for value in (0, 2, 2.5, 2**60):
        weights = {"narrow": narrow, "other": convert(np.full((inner_count, 1), value))}
        assert not client.run_batch({"a": features}, weights, consumer=record_primes, as_float=True).failures
    assert [len(counts) for counts in prime_counts.values()] == [1, 1]


@pytest.mark.parametrize("value", [2.0, 2.5, 2.0**45], ids=["exact", "decimal", "large"])
@pytest.mark.parametrize(
    ("options", "prime_count"), [({}, 5), ({"precision_bits": 24}, 6), ({"tolerance": 1e30}, 6)], ids=str
)
def test_decimals_take_five_primes_at_full_width(harness, client, value, options, prime_count):
    harness.finishes_jobs = True

    def check_product(product, blocks):
        assert np.concatenate(list(blocks)).ravel() == pytest.approx([20_000 * value, 0], rel=1e-3)
        job = harness.get_records(JobRecord)[product.job.id]
        widths = [harness.get_records(MatrixRecord)[key].value_bits for key in (job.a_id, job.b_id)]
        assert count_product_primes(20_000, *widths, job.result_bits) == prime_count

    features, weights = {"a": np.repeat([[1.0], [0.0]], 20_000, 1)}, {"b": np.full((20_000, 1), value)}
    assert not client.run_batch(features, weights, consumer=check_product, as_float=True, **options).failures


def test_public_features_do_not_show_which_columns_a_model_lists(harness, client):
    harness.finishes_jobs = True
    features, integers = pd.DataFrame({"age": [54.5, 61.0, 70.25], "bmi": [22.0, 31.5, 27.0]}), []

    def read_features(product, blocks):
        chunks = harness.get_records(MatrixRecord)[product.job.info.a_id].chunks
        integers.append(harness.run(harness.nodes[0].chunks.read_region(chunks, (0, 3), (0, 2))).tolist())

    for name in features:
        options = {"features_public": True, "missing_weights": "zero", "as_float": True}
        client.run_batch({"a": features}, {"b": pd.Series({name: 0.3})}, consumer=read_features, **options)
    assert integers[0] == integers[1]
