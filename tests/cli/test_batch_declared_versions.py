"""Sources whose `privmm_version` replaces their hash."""

import numpy as np
import pytest

from privmm.client.batch.packs import MIN_MODEL_COUNT

GENERATOR = np.random.default_rng(0)
COHORT = GENERATOR.integers(-99, 99, (20, 10), np.int16)
WEIGHTS = {
    f"w{index}": GENERATOR.integers(-99, 99, (10, 1), np.int16) for index in range(MIN_MODEL_COUNT + 1)
}


class VersionedSource:
    privmm_version = "1"

    def __init__(self, values):
        self.shape, self.dtype, self._values = values.shape, values.dtype, values

    def __getitem__(self, rows):
        return self._values[rows]


def test_models_with_equal_versions_do_not_adopt_each_others_pack(client):
    features, products = {"cohort": COHORT}, {}

    def run_batch(names, consumer):
        weights = {name: VersionedSource(WEIGHTS[name]) for name in names}
        client.run_batch(features, weights, consumer=consumer, batch_id="versions", completed_pairs=[])

    def collect_product(product, blocks):
        products[product.weights] = np.concatenate(list(blocks))

    with pytest.raises(ZeroDivisionError):
        run_batch([name for name in WEIGHTS if name != "w2"], lambda product, blocks: 1 / 0)
    run_batch([name for name in WEIGHTS if name != "w1"], collect_product)
    assert len(products) == MIN_MODEL_COUNT
    for name, product in products.items():
        np.testing.assert_array_equal(product, COHORT.astype(np.int64) @ WEIGHTS[name])
