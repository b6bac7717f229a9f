"""The MACs that a shard's kernel predicts, against the library's GMAC of the stored tiles."""

import numpy as np
import pytest
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from privmm.coding import dealing
from privmm.coding.dealing import compute_tile_macs
from privmm.coding.geometry import Slicing
from privmm.field import ghash
from privmm.field.gemm import multiply
from privmm.field.packing import pack_residues
from privmm.field.polynomial import build_vandermonde
from privmm.field.primes import MAX_POINT, PRIMES


@pytest.mark.parametrize("is_worst_case", [False, True])
@pytest.mark.parametrize(
    ("prime_count", "point_count", "exponent_count", "size"),
    [(1, 1, 1, 4096), (4, 271, 60, 3 * 4096 + 77), (6, 19, 33, 8192), (2, 5, 512, 4097), (2, 31, 513, 4097)],
)
def test_macs_equal_the_gmac_of_each_tile(prime_count, point_count, exponent_count, size, is_worst_case):
    rng, exponents, position = np.random.default_rng(size), list(range(exponent_count)), 300
    points = [1, *rng.integers(2, MAX_POINT + 1, point_count - 1).tolist()]
    keys, bounds = [rng.bytes(32) for _ in points], np.array(PRIMES[:prime_count])[:, None, None] // 2
    shape = (prime_count, exponent_count, size)
    coefficients = rng.integers(bounds if is_worst_case else -bounds, bounds + 1, shape, np.int16)
    tiles, expected = multiply(build_vandermonde(points, exponents, prime_count), coefficients), []
    for index, key in enumerate(keys):
        context = Cipher(algorithms.AES256(key), modes.GCM(position.to_bytes(12))).encryptor()
        for start in range(0, size, 4096):
            context.authenticate_additional_data(pack_residues(tiles[:, index, start : start + 4096]).data)
        context.finalize()
        expected.append(context.tag)
    slicing = Slicing(prime_count, exponents, 1, 1, [size])
    assert compute_tile_macs(slicing, position, coefficients, points, keys) == expected


def test_the_library_replaces_a_kernel_that_differs_from_it(monkeypatch):
    coefficients, open_streams = np.ones((2, 3, 4096), np.int16), ghash.open_streams
    arguments = Slicing(2, [0, 1, 2], 1, 1, [4096]), 0, coefficients, [5], [bytes(range(32))]
    expected = compute_tile_macs(*arguments)
    assert dealing.is_mac_kernel_correct() == ghash.HAS_GHASH
    monkeypatch.setattr(ghash, "open_streams", lambda keys: open_streams([key[::-1] for key in keys]))
    monkeypatch.setattr(dealing, "is_mac_kernel_correct", dealing.is_mac_kernel_correct.__wrapped__)
    assert not dealing.is_mac_kernel_correct() and compute_tile_macs(*arguments) == expected
