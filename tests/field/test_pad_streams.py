"""The pads that a shard's kernel generates, against those of an author, whose AES is the library's."""

import numpy as np
import pytest

from privmm.coding.pads import generate_pad, split_residues
from privmm.field.aes import HAS_AES
from privmm.field.packed_rows import RowCombiner
from privmm.field.primes import PRIMES, get_packed_size

pytestmark = pytest.mark.skipif(not HAS_AES, reason="the kernel needs x86-64's AES instructions")


@pytest.mark.parametrize(
    ("row_count", "source_count", "pad_count", "residue_count", "range_length"),
    [
        (1, 0, 1, 1, 512),
        (7, 3, 22, 4096, 128),
        (60, 0, 179, 2 * 4096 + 129, 8192),
        (3, 513, 515, 4097, 512),
        (1, 1, 2, 3_000_000, 1 << 19),  # The counter carries into its third byte.
    ],
)
def test_generated_pads_equal_the_authors_pads(
    row_count, source_count, pad_count, residue_count, range_length
):
    rng = np.random.default_rng(0)
    for prime_index, prime in enumerate(PRIMES):
        keys = [rng.bytes(32) for _ in range(row_count + source_count + pad_count)]
        rows = np.array([generate_pad(key, prime_index, residue_count) for key in keys])
        addend, sources = rows[:row_count], rows[row_count:]
        matrix = rng.integers(-(prime // 2), prime // 2 + 1, (row_count, len(sources)), np.int16)
        expected, out = np.empty_like(addend), np.empty_like(addend)
        combiner = RowCombiner(matrix, prime_index, range(len(sources)))
        assert combiner.combine_rows(sources, residue_count, expected, addend)
        combiner = RowCombiner(matrix, prime_index, range(source_count), keys[-pad_count:], residue_count)
        for columns, count in split_residues(residue_count, range_length):
            assert combiner.combine_rows(sources[:, columns], count, out[:, columns], addend[:, columns])
        assert np.array_equal(out, expected)


@pytest.mark.parametrize(("counts", "has_addend"), [([128], False), ([100, 100], True), ([256, 1], True)])
def test_pads_need_an_addend_and_whole_blocks_within_their_length(counts, has_addend):
    rows = np.zeros((1, get_packed_size(256)), np.uint8)
    combiner = RowCombiner(np.ones((1, 1), np.int16), 0, [], [bytes(32)], 256)
    for count in counts[:-1]:
        assert combiner.combine_rows(rows, count, rows, rows)
    with pytest.raises(ValueError, match="have no pad"):
        combiner.combine_rows(rows, counts[-1], rows, rows if has_addend else None)
