"""A worker's arithmetic: packed tiles into shares, and shares into packed pieces."""

import math

import numpy as np

from privmm.field.copying import copy_bytes, prefetch_rows
from privmm.field.jit import Kernel, get_address, get_scratch_address, get_workspace
from privmm.field.packed_gemm import multiply_packed
from privmm.field.packing import BLOCK_LENGTH, pack_residues, unpack_range
from privmm.field.panels import PANEL_WIDTH, PackedMatrix, get_panels_size, set_panel_rows
from privmm.field.primes import PRIMES, Buffer, Bytes, Residues, get_packed_size
from privmm.field.validation import check_array, check_prime_count

# A tile is unpacked one panel's rows at a time, and at most this much of each, so that it stays in the cache.
_MAX_RANGE_LENGTH = 1024


def multiply_shares(left: Residues, right: PackedMatrix, thread_count: int = 1) -> Bytes:
    """Return pack_residues(multiply(left, right).reshape(primes, -1)), on `thread_count` cores."""
    shape = (len(left), left.shape[1], right.shape[2])
    product = get_workspace(2 * math.prod(shape)).view(np.int16).reshape(shape)
    multiply_packed(left, right, product, thread_count)
    return pack_residues(product.reshape(len(left), -1))


@Kernel
def _unpack_tile(
    share: int,
    is_packed: int,
    prime_count: int,
    width: int,
    inner: int,
    start: int,
    tile_inner: int,
    source: int,
    packed_size: int,
    scratch: int,
) -> int:
    errors, count, values = 0, width * tile_inner, scratch + 2 * BLOCK_LENGTH
    is_short = tile_inner <= _MAX_RANGE_LENGTH
    stride = 2 * tile_inner if is_short else 2 * (_MAX_RANGE_LENGTH + BLOCK_LENGTH + 32)
    for index in range(prime_count):
        codes, prime = source + index * packed_size, PRIMES[index]
        for row in range(0, width, PANEL_WIDTH):
            rows = min(PANEL_WIDTH, width - row)
            for offset in range(0, tile_inner, _MAX_RANGE_LENGTH):
                length = min(_MAX_RANGE_LENGTH, tile_inner - offset)
                range_length = rows * length if is_short else length
                for line in range(1 if is_short else rows):
                    first = (row + line) * tile_inner + offset
                    errors |= unpack_range(
                        values + line * stride, codes, count, first, first + range_length, prime
                    )
                position = start + offset
                if is_packed:
                    panels = share + index * get_panels_size(inner, width)
                    set_panel_rows(panels, inner, width, row, position, position + length, values, stride)
                else:
                    for line in range(rows):
                        target = share + 2 * ((index * width + row + line) * inner + position)
                        prefetch_rows(target + 8 * inner, 0, 1, 2 * length)
                        copy_bytes(target, values + line * stride, 2 * length)
    return errors


def unpack_tile(payload: Buffer, share: Residues | PackedMatrix, start: int, tile_inner: int) -> bool:
    """Write an untrusted packed tile of shape (primes, width, tile_inner) to `share`, at inner index `start`.

    `share` is a contiguous (primes, width, inner) share of A, or a (primes, inner, width) share of B. Return
    False, leaving that range of `share` unspecified, if the length, a residue or the padding is invalid.
    """
    if isinstance(share, PackedMatrix):
        data, (prime_count, inner, width) = share.data, share.shape
        share.check_row_range(start, start + tile_inner)
    else:
        check_array("share", share, np.int16, 3)
        data, (prime_count, width, inner) = share, share.shape
        if not 0 <= start <= start + tile_inner <= inner:
            raise ValueError(
                f"start={start} and tile_inner={tile_inner} are outside the inner length {inner}"
            )
    check_prime_count(prime_count)
    if not data.flags.c_contiguous or not data.flags.writeable:
        raise ValueError("share must be contiguous and writable")
    source, packed_size = np.frombuffer(payload, np.uint8), get_packed_size(width * tile_inner)
    return source.size == prime_count * packed_size and not _unpack_tile(
        *(get_address(data), data is not share, prime_count, width, inner, start, tile_inner),
        *(get_address(source), packed_size, get_scratch_address()),
    )


@Kernel
def _unpack_rows(
    target: int, source: int, packed_size: int, prime_count: int, first_row: int, row_count: int, count: int
) -> int:
    """Return the first invalid row from `first_row` on, or `row_count`."""
    for row in range(first_row, row_count):
        for index in range(prime_count):
            codes = source + (row * prime_count + index) * packed_size
            if unpack_range(
                target + 2 * count * (index * row_count + row), codes, count, 0, count, PRIMES[index]
            ):
                return row
    return row_count


def unpack_rows(data: Bytes, prime_count: int, count: int) -> tuple[Residues, set[int]]:
    """Unpack each untrusted row of `data`. Return (p, rows, count) residues, and the invalid rows."""
    packed_size, row_count, row = get_packed_size(count), len(data), -1
    check_prime_count(prime_count)
    data = np.ascontiguousarray(data, np.uint8).reshape(row_count, prime_count * packed_size)
    out, invalid_rows = np.empty((prime_count, row_count, count), np.int16), set()
    while row < row_count:
        row = _unpack_rows(
            get_address(out), get_address(data), packed_size, prime_count, row + 1, row_count, count
        )
        invalid_rows.add(row)
    return out, invalid_rows - {row_count}
