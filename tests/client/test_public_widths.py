"""Nothing that workers see may show whether private decimal inputs are whole numbers."""

import numpy as np
import pytest

from privmm.field.primes import count_primes
from privmm.metadata.records import JobRecord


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
