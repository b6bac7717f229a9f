"""Workers see the number of primes, so it must not show whether decimal inputs are whole numbers."""

import numpy as np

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
