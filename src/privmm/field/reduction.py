"""Exact vector reduction modulo a prime q, shared by the GEMM and by the reduction of integers."""

from privmm.field.simd import FLOAT32, INT16, INT32, Value
from privmm.field.tuning import HAS_AVX512

# Adding this to a float32 below 2**22 rounds it to an integer, which lands in the low mantissa bits.
ROUNDING_CONSTANT = 1.5 * 2**23


def split_pairs(values: Value) -> tuple[Value, Value]:
    """Return the even and the odd lanes of an int16 vector, each as int32 values."""
    words = values.reinterpret_lanes(INT32)
    return words << 16 >> 16, words >> 16


def join_pairs(even: Value, odd: Value) -> Value:
    """Invert split_pairs, truncating each int32 to 16 bits."""
    count = even.node.type.count
    if not HAS_AVX512:  # Only AVX-512 has one instruction for the shuffle below.
        return (
            even.reinterpret_lanes(INT32) & 0xFFFF | odd.reinterpret_lanes(INT32) << 16
        ).reinterpret_lanes(INT16)
    indices = (2 * index + offset for index in range(count) for offset in (0, 2 * count))
    return even.reinterpret_lanes(INT16).shuffle(indices, odd.reinterpret_lanes(INT16))


def add_residues(first: Value, second: Value, prime: Value) -> Value:
    """Return the canonical sum of two int16 vectors of canonical residues."""
    total, half = first + second, prime >> 1
    total = total.compare(">", half).select(total - prime, total)
    return (total + half).compare("<", 0).select(total + prime, total)


def reduce_sums(even: Value, odd: Value, prime: Value) -> Value:
    """Return interleaved int16 values from 0 to prime - 1, congruent to any int32 `even` and `odd`.

    The float32 quotient is below 2**20 and has at most three roundings of relative error 2**-24, so it is
    within 0.2 of the true one. After rounding it to an integer the remainder is within 0.7 * prime of zero:
    16 bits hold it, and one conditional addition makes it exact. That step matters for privacy, because
    whether a remainder is negative depends on the unreduced sum.
    """
    reciprocal = prime.build_value(1.0, FLOAT32) / prime
    even_quotient, odd_quotient = (
        sums.convert(FLOAT32).multiply_add(reciprocal, ROUNDING_CONSTANT) for sums in (even, odd)
    )
    remainder = join_pairs(even, odd) - join_pairs(even_quotient, odd_quotient) * prime
    corrected = remainder + prime
    return remainder.compare("<", corrected, is_unsigned=True).select(remainder, corrected)
