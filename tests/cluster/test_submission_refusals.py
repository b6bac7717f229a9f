"""Valid submissions are accepted."""

import numpy as np
import pytest

import privmm
from privmm.client.transport import NotFoundError
from tests.cluster.support import check_result


def test_submission_by_name_uses_the_matrix_of_a_concurrent_overwrite(client, monkeypatch):
    old_cohort, weights = client.upload([[2]], name="overwritten"), client.upload([[10]])
    submit_pairs = client.submit_pairs

    def overwrite_and_submit(*arguments, **options):
        monkeypatch.setattr(client, "submit_pairs", submit_pairs)
        client.upload([[3]], name="overwritten", overwrite=True)
        return submit_pairs(*arguments, **options)

    monkeypatch.setattr(client, "submit_pairs", overwrite_and_submit)
    check_result(client.submit("overwritten", weights), [[30]])
    with pytest.raises(NotFoundError):
        client.submit(old_cohort, weights)


def test_grid_is_accepted_if_each_pair_is(client):
    generator = np.random.default_rng(0)
    cohort = client.upload(generator.integers(0, 100, (20000, 100), np.int16))
    weights = generator.normal(size=(100, 2))
    wide_model = client.upload(generator.normal(size=(100, 1000)), fractional_bits=24)

    def is_accepted(model):
        try:
            client.delete(client.submit(cohort, model))
        except privmm.InvalidInputError:
            return False
        return True

    assert is_accepted(wide_model)
    models = (client.upload(weights, fractional_bits=bit_count) for bit_count in range(11, 17))
    for job in client.submit_grid([cohort], [next(filter(is_accepted, models)), wide_model]):
        client.delete(job)
