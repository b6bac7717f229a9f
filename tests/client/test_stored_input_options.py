"""An option that a Matrix cannot follow is refused, and never dropped."""

import numpy as np
import pandas as pd
import pytest

from privmm import InvalidInputError

VALUES, NAMES = np.array([[120, 54]]), ["sbp", "age"]
MODEL = pd.Series({"age": 10, "sbp": 1})


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("column_names", {"features_options": {"column_names": NAMES}}),
        ("row_ids", {"weights_options": {"row_ids": NAMES}}),
        ("fractional_bits", {"fractional_bits": 4}),
    ],
)
def test_option_that_a_matrix_lacks_is_refused(harness, client, tmp_path, name, options):
    harness.finishes_jobs = True
    features, weights = client.upload(VALUES), client.upload(VALUES.T)
    with pytest.raises(InvalidInputError, match=f"already uploaded, so {name} cannot apply"):
        client.multiply(features, weights, **options)
    with pytest.raises(InvalidInputError, match=f"already uploaded, so {name} cannot apply"):
        client.run_batch({"a": features}, {"b": weights}, tmp_path / "out", **options)


def test_batch_may_mix_an_array_with_a_matrix_that_has_its_names(harness, client, tmp_path):
    harness.finishes_jobs = True
    cohorts = {"array": VALUES, "stored": client.upload(VALUES, column_names=NAMES)}
    options = {"features_options": {"column_names": NAMES}, "fill_missing": 0}
    assert not client.run_batch(cohorts, {"m": MODEL}, tmp_path / "out", **options).failures
    assert [np.load(tmp_path / f"out/{name}__m.npy").tolist() for name in cohorts] == [[[660]]] * 2
