"""Pads, a collector's interpolation, and the shard's test of its results."""

import numpy as np
import pytest

from privmm.coding import decoding
from privmm.coding.decoding import WrongResult, decode_stripe, finish_interpolation, is_result_forged
from privmm.coding.pads import add_pad, generate_pad, split_residues
from privmm.coding.parameters import Code
from privmm.field import packed_rows
from privmm.field.aes import HAS_AES
from privmm.field.packed_rows import RowCombiner
from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.pad_streams import PAD_RANGE_LENGTH, RANGE_SIZE, SPARE_COUNT, add_sampled_pad
from privmm.field.primes import PRIMES, get_packed_size
from privmm.protocol.collecting_messages import Interpolate, OpenCollection
from privmm.worker.peers.collector import PartStore
from tests.coding.pipeline import Stripe, create_layout, draw_points, multiply_exactly, pack_piece, view_items


def pack_part(values, prime_index):
    residues = np.zeros((prime_index + 1, len(values)), np.int16)
    residues[prime_index] = values
    return pack_residues(residues).reshape(prime_index + 1, -1)[prime_index]


def unpack_part(part, prime_index, residue_count):
    data = pack_residues(np.zeros((prime_index + 1, residue_count), np.int16))
    data[-len(part) :] = part
    residues = np.empty((prime_index + 1, residue_count), np.int16)
    assert unpack_residues(data, residues), "a residue is not canonical"
    return residues[prime_index]


def reduce_centred(values, prime):
    return (values + prime // 2) % prime - prime // 2


@pytest.mark.parametrize("is_accumulating", [False, True])
@pytest.mark.parametrize(("row_count", "depth", "count"), [(1, 1, 1), (7, 23, 1301), (4, 600, 513)])
@pytest.mark.parametrize("is_worst_case", [False, True])
def test_combined_rows_are_exact_and_canonical(row_count, depth, count, is_accumulating, is_worst_case):
    rng = np.random.default_rng(0)
    for prime_index, prime in enumerate(PRIMES):

        def draw(*shape, bound=prime // 2):
            return np.full(shape, bound) if is_worst_case else rng.integers(-bound, bound + 1, shape)

        matrix, sources, initial = draw(row_count, depth), draw(depth, count), draw(row_count, count)
        order = rng.permutation(depth)
        packed, out = (np.array([pack_part(row, prime_index) for row in rows]) for rows in (sources, initial))
        combiner = RowCombiner(matrix.astype(np.int16), prime_index, order.tolist())
        assert combiner.combine_rows(packed, count, out, out.copy() if is_accumulating else None)
        expected = reduce_centred(matrix @ sources[order] + is_accumulating * initial, prime)
        assert np.array_equal([unpack_part(row, prime_index, count) for row in out], expected)


def test_resampling_replaces_each_invalid_candidate_by_the_next_valid_spare():
    rng, prime_index, count, spare_count = np.random.default_rng(0), 5, PAD_RANGE_LENGTH - 7, SPARE_COUNT
    row = rng.integers(0, 256, RANGE_SIZE, np.uint8)
    words = row.view("<u2")
    blocks, spares = words[:-spare_count].reshape(-1, 3, 32), (words[-spare_count:] & 0xFFF).tolist()
    high_codes = sum(blocks[:, index] >> 12 << 4 * index for index in range(3))
    codes = np.concatenate([blocks.reshape(-1, 96) & 0xFFF, high_codes], axis=1).ravel().astype(int)
    is_invalid = codes >= PRIMES[prime_index]
    codes[is_invalid] = [code for code in spares if code < PRIMES[prime_index]][: is_invalid.sum()]
    assert add_sampled_pad(row, None, count, prime_index, 1)
    residues = unpack_part(row[: get_packed_size(count)], prime_index, count)
    assert np.array_equal(residues + PRIMES[prime_index] // 2, codes[:count])
    with pytest.raises(ValueError, match="SPARE_COUNT=192"):
        add_sampled_pad(np.full(RANGE_SIZE, 0xFF, np.uint8), None, 1, 0, 1)


def test_padded_zeros_are_uniform_and_differ_by_key_prime_and_range():
    count, pads = 400_001, []
    for key, prime_index in (bytes(32), 0), (bytes(32), 5), (b"k" * 32, 0):
        prime, zeros = PRIMES[prime_index], pack_part(np.zeros(count), prime_index)
        padded = add_pad(zeros, key, prime_index, count)
        assert np.array_equal(add_pad(padded, key, prime_index, count, -1), zeros)
        codes = unpack_part(padded, prime_index, count) + prime // 2
        chi_square = ((np.bincount(codes, minlength=prime) - count / prime) ** 2).sum() * prime / count
        assert abs(chi_square - prime) < 5 * (2 * prime) ** 0.5
        pads += [codes[: 1 << 15], codes[1 << 12 : 9 << 12]]
    assert np.abs(np.corrcoef(pads) - np.eye(len(pads))).max() < 0.03


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("count", [1, 127, 4096, 4097, 100_001])
def test_padded_part_is_the_canonical_sum(count, sign):
    rng = np.random.default_rng(count)
    for prime_index, prime in enumerate(PRIMES):
        key, half = rng.bytes(32), prime // 2
        pad = unpack_part(generate_pad(key, prime_index, count), prime_index, count)
        for values in rng.integers(-half, half + 1, count), np.full(count, half), np.full(count, -half):
            padded = add_pad(pack_part(values, prime_index), key, prime_index, count, sign)
            assert np.array_equal(padded, pack_part(reduce_centred(values + sign * pad, prime), prime_index))


def test_malformed_part_gets_no_pad():
    for count, index, byte in (8193, 7000, 0xFF), (8193, 12288, 0xFF), (1, 0, 0):
        part = np.zeros(get_packed_size(count), np.uint8)
        part[index : index + 2] = byte, 0xFF if byte else 0x10  # An invalid code, or nonzero padding bits.
        assert add_pad(part, bytes(32), 0, count) is None
    assert add_pad(np.zeros(4, np.uint8), bytes(32), 0, 2) is None
    assert add_pad(np.full(3, 0xFF, np.uint8), bytes(32), 0, 2) is None


class Collection:
    """One cell, whose last `direct_count` pieces go to the shard."""

    def __init__(self, code, height, width, direct_count=0):
        rng = np.random.default_rng(0)
        left, right = rng.integers(-(2**15), 2**15, (height, 9)), rng.integers(-(2**15), 2**15, (9, width))
        self.code, self.expected = code, multiply_exactly(left, right)
        stripe = Stripe(rng, create_layout(code, (0, height), (0, 9), (0, width)), left, right)
        self.points, self.verifier = draw_points(rng, code.recovery_threshold), stripe.build_verifier()
        self.pieces = dict(zip(self.points, stripe.compute_pieces(self.points), strict=True))
        self.keys = {point: rng.bytes(32) for point in self.points[: len(self.points) - direct_count]}

    def compute_results(self, range_length=512):
        count, exponents, results = self.pieces[self.points[0]][0].size, self.code.get_product_exponents(), []
        for prime_index in range(self.code.prime_count):
            store = PartStore(OpenCollection(0, prime_index, count, len(self.points), b""))
            for row, (point, key) in enumerate(self.keys.items()):
                part = pack_part(self.pieces[point][prime_index].ravel(), prime_index)
                store.get_part(row)[:] = add_pad(part, key, prime_index, count)
            request = Interpolate(0, 0, [], self.points, exponents)
            interpolate_range = store.prepare_results(request, list(range(len(self.keys))))
            results.append(
                [np.array(interpolate_range(*item)) for item in split_residues(count, range_length)]
            )
        return results

    def list_direct_pieces(self):
        return {point: pack_piece(piece) for point, piece in self.pieces.items() if point not in self.keys}

    def finish(self, results):
        return finish_interpolation(self.verifier, self.keys, self.list_direct_pieces(), results)

    def is_forged(self, prime_index, result):
        residues = {point: self.pieces[point][prime_index].ravel() for point in self.keys}
        parts = [
            add_pad(pack_part(values, prime_index), self.keys[point], prime_index, values.size).data
            for point, values in residues.items()
        ]
        return is_result_forged(
            self.verifier, self.keys, self.list_direct_pieces(), prime_index, result, parts
        )


@pytest.mark.parametrize(
    ("code", "height", "width", "direct_count"),
    [
        (Code(1, 1, 1, 1, 1, 4), 1, 1, 0),
        (Code(5, 1, 2, 3, 3, 4), 1001, 333, 0),
        (Code(1, 1, 1, 1, 1, 4), 128, 128, 1),
        (Code(1, 1, 1, 1, 1, 4), 1, 8193, 1),
        (Code(3, 2, 1, 2, 2, 6), 50, 41, 4),
        (Code(3, 1, 2, 2, 0, 4), 50, 41, 1),
    ],
)
@pytest.mark.parametrize("range_length", [512, 1 << 13, 1 << 15, 1 << 19])
def test_collected_product_is_exact(code, height, width, direct_count, range_length):
    collection, product = Collection(code, height, width, direct_count), np.empty((height, width), np.int64)
    blocks, verifier = list(collection.finish(collection.compute_results(range_length))), collection.verifier
    decode_stripe(verifier.a_sharing, verifier.b_sharing, None, blocks, view_items(product))
    assert np.array_equal(product, collection.expected)


def test_blocks_are_the_same_without_aes_instructions(monkeypatch):
    collection = Collection(Code(3, 1, 2, 2, 2, 4), 150, 241, direct_count=2)
    expected = collection.finish(collection.compute_results())
    monkeypatch.setattr("privmm.coding.decoding.HAS_AES", False)
    assert expected.dtype == np.uint8
    assert np.array_equal(collection.finish(collection.compute_results()), expected)


@pytest.mark.parametrize("prime_index", [0, 3])
@pytest.mark.parametrize("change", [0, 1, 0xFF], ids=["right", "wrong", "out of range"])
@pytest.mark.parametrize(("height", "width", "direct_count"), [(3, 2, 0), (151, 241, 2)])
def test_only_a_changed_result_is_forged(prime_index, change, height, width, direct_count):
    collection = Collection(Code(3, 1, 2, 2, 2, 4), height, width, direct_count)
    result = collection.compute_results()[prime_index]
    result[-1][:2] = change if change == 0xFF else result[-1][:2] ^ np.array([change, 0], np.uint8)
    assert collection.is_forged(prime_index, result) == bool(change)


@pytest.mark.parametrize("fault_rate", [0.3, 1])
def test_a_faulty_kernel_finds_no_right_result_forged(monkeypatch, fault_rate):
    """A rate of 1 is a wrong kernel. The other is a bad processor, which may fail in any of the steps."""
    collection, rng = Collection(Code(3, 1, 2, 2, 2, 4), 15, 24), np.random.default_rng(0)
    results, combine_rows = collection.compute_results(), RowCombiner.combine_rows
    assert not isinstance(collection.finish(results), WrongResult)

    def combine_wrongly(self, sources, count, out, addend=None):
        is_valid = combine_rows(self, sources, count, out, addend)
        out[0, 0] ^= rng.random() < fault_rate
        return is_valid

    monkeypatch.setattr(RowCombiner, "combine_rows", combine_wrongly)
    assert any(isinstance(collection.finish(results), WrongResult) for _ in range(5))
    assert not any(collection.is_forged(1, results[1]) for _ in range(50))


def test_the_library_replaces_a_pad_kernel_that_differs_from_it(monkeypatch):
    collection, open_streams = Collection(Code(3, 1, 2, 2, 2, 4), 15, 24), packed_rows.open_streams
    expected = collection.finish(collection.compute_results())
    assert decoding.is_pad_kernel_correct() == HAS_AES
    monkeypatch.setattr(packed_rows, "open_streams", lambda keys: open_streams([key[::-1] for key in keys]))
    monkeypatch.setattr(decoding, "is_pad_kernel_correct", decoding.is_pad_kernel_correct.__wrapped__)
    assert not decoding.is_pad_kernel_correct()
    assert np.array_equal(collection.finish(collection.compute_results()), expected)


def test_a_collectors_own_errors_point_to_no_author():
    """With two blocks, one repetition alone would match one of the R columns in about R of 4,000 tries."""
    collection, rng = Collection(Code(2, 1, 1, 60, 60, 4), 8, 8), np.random.default_rng(0)
    results = collection.compute_results()
    for _ in range(300):
        results[0][0] = np.concatenate([pack_part(rng.integers(-2000, 2000, 32), 0) for _ in range(2)])
        assert collection.finish(results) == WrongResult(0, None)


@pytest.mark.parametrize("liar_count", [1, 2])
def test_wrong_parts_fail_their_prime_and_a_single_one_is_suspected(liar_count):
    collection = Collection(Code(3, 2, 2, 2, 2, 4), 50, 41, direct_count=2)
    liars = collection.points[5 : 5 + liar_count]
    for point in liars:
        collection.pieces[point][2, 3, 4] = reduce_centred(collection.pieces[point][2, 3, 4] + 1, PRIMES[2])
    suspected_point = liars[0] if liar_count == 1 else None
    assert collection.finish(collection.compute_results()) == WrongResult(2, suspected_point)
    for point, piece in collection.pieces.items():
        assert collection.verifier.check_part(point, 2, pack_part(piece[2].ravel(), 2)) == (
            point not in liars
        )


@pytest.mark.parametrize("error_mask", [0x01, 0xFF])
def test_wrong_or_invalid_result_fails_its_prime(error_mask):
    collection = Collection(Code(3, 1, 2, 2, 2, 4), 50, 41)
    results = collection.compute_results()
    block = results[1][0].reshape(6, -1)[4]
    block[:2] = block[:2] ^ error_mask if error_mask == 1 else error_mask
    assert collection.finish(results).prime_index == 1
