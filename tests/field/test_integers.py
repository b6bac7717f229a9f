import numpy as np
import pytest

from privmm.field.integers import narrow_integers
from tests.field.oracle import build_layouts, draw_integers


@pytest.mark.parametrize("item_size", range(1, 9))
@pytest.mark.parametrize("shape", [(0, 3), (1, 1), (1, 2), (101, 93)])
def test_format(item_size, shape):
    values = draw_integers(np.random.default_rng(item_size), shape, np.int64) >> 64 - 8 * item_size
    expected = b"".join(value.to_bytes(item_size, "little", signed=True) for value in values.ravel().tolist())
    for view in build_layouts(values):
        assert narrow_integers(view, item_size).tobytes() == expected


def test_native_sizes_are_not_copied():
    values = np.arange(6, dtype=np.int16).reshape(2, 3)
    assert np.shares_memory(narrow_integers(values, 2), values)
