"""The digests of a cohort's columns, which ledgers store."""

import numpy as np
import pandas as pd
import pytest
import xxhash

from privmm.client.batch.digests import hash_columns
from privmm.client.batch.plan import create_plan
from privmm.client.formats.values import FloatConverter


@pytest.mark.parametrize("dtype", [bool, np.int8, np.uint16, np.int32])
def test_narrow_integers_get_the_digests_of_floats_without_a_float_read(tmp_path, monkeypatch, dtype):
    def hash_frame(frame):
        plan = create_plan({"a": frame}, {"m": pd.Series({"x": 1})}, tmp_path, {"missing_weights": "zero"})
        plan.weights[0].read_source_axis()
        if (frame.dtypes == dtype).all():
            monkeypatch.delattr(FloatConverter, "__init__")
        return hash_columns(plan.features[0])

    values = np.random.default_rng(0).integers(-128, 128, (5000, 2)).astype(dtype)
    frame = pd.DataFrame(values, columns=["x", "unused"])
    expected = hash_frame(frame.astype(float))
    assert expected.columns == {"x": xxhash.xxh3_128_digest(values[:, 0].astype(float).data)}
    assert hash_frame(frame) == expected
