"""The choice between exact integers and scaled decimals, for all products of a call.

Workers must not learn whether decimal inputs happen to be whole numbers. So the dtypes alone decide the
number of primes, and whole numbers stay exact only if their products fit in those primes.
"""

import contextlib
import itertools
import math
from collections.abc import Iterable, Sequence

import numpy as np

from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.client.scoring.options import ScoringOptions
from privmm.client.scoring.scaling import IntegerRange
from privmm.errors import InvalidInputError
from privmm.field.primes import PRIMES, count_primes
from privmm.planning.planner import MAX_BLOCK_INNER


def _has_decimal_type(factor: Factor) -> bool:
    with contextlib.suppress(InvalidInputError):
        return factor.has_decimal_type()
    return False


def _measure_whole_numbers(factor: Factor) -> tuple[int, int] | None:
    """Return the largest magnitude and the inner dimension, or None if a value is no whole int64."""
    magnitude = inner_count = 0
    with contextlib.suppress(InvalidInputError), factor.open_source(as_float=True) as source:
        for block in iterate_blocks(source):
            magnitude = max(magnitude, int(np.abs(block).max(initial=0)))
            if magnitude >= 2**63 or (np.rint(block) != block).any():
                return None
        inner_count = source.column_count if factor.side == "features" else source.row_count or 0
    return magnitude, inner_count


def _count_capacity_bits(factor_bits: int, inner_count: int) -> int | None:
    """Return the width that a product's primes hold, or None if they hold any int64.

    `factor_bits` is the sum of both factors' widths.
    """
    prime_count = count_primes(inner_count << factor_bits - 2)
    return None if prime_count == len(PRIMES) else (math.prod(PRIMES[:prime_count]) // 2).bit_length()


class Mode:
    """May read every input. An invalid one has no say here: its upload reports the error."""

    def __init__(
        self, scoring: ScoringOptions, features: Sequence[Factor], weights: Sequence[Factor]
    ) -> None:
        self._scoring = scoring
        free_factors = [factor for factor in (*weights, *features) if factor.declared_bits is None]
        self._has_decimals = scoring.allows_scaling and (
            scoring.has_precision_bits or any(map(_has_decimal_type, free_factors))
        )
        # Workers can decode a public input, so its scaling must not depend on the private values.
        is_visible = scoring.result_bits is None and any(factor.options["public"] for factor in free_factors)
        self.is_scaled = self._has_decimals and (
            scoring.has_precision_bits
            or is_visible
            or not self._are_products_exact(features, weights, free_factors)
        )
        self.scales_every_input = self.is_scaled and len(free_factors) == len(features) + len(weights)
        if self.is_scaled and scoring.result_bits is not None:
            raise InvalidInputError(
                "result_bits needs fixed-point inputs: set fractional_bits, or lower precision_bits instead"
            )

    def get_result_bits(self, features: Factor, weights: Factor, inner_count: int) -> int | None:
        if self._limits_norms(inner_count):
            return self._get_scaled_result_bits(inner_count)
        if self.is_scaled or not self._has_decimals or self._scoring.result_bits is not None:
            return self._scoring.result_bits
        return self._get_capacity_bits(features, weights, inner_count)

    def get_integer_range(self, inner_count: int) -> IntegerRange:
        """Limit a row's root mean square to `precision_bits`, in place of its largest value.

        The product has the same bound and so the same primes, and one outlier coarsens its row far less.
        """
        bits = self._scoring.precision_bits
        if not self._limits_norms(inner_count):
            return IntegerRange(bits, bits)
        max_product = min(
            inner_count << 2 * bits - 2, (1 << self._get_scaled_result_bits(inner_count) - 1) - 1
        )
        return IntegerRange(bits, bits + inner_count.bit_length() // 2, math.isqrt(max_product))

    def get_min_value_bits(self, factor: Factor) -> int:
        """An input that other values would have had scaled keeps that width, and so the same primes."""
        may_scale = self._has_decimals and self._scoring.result_bits is None and factor.declared_bits is None
        return self._scoring.precision_bits if may_scale else 1

    def _limits_norms(self, inner_count: int) -> bool:
        """Beyond MAX_BLOCK_INNER, the primes follow from the inputs' widths and not from result_bits."""
        return self.scales_every_input and 1 < inner_count <= MAX_BLOCK_INNER

    def _get_scaled_result_bits(self, inner_count: int) -> int:
        return _count_capacity_bits(2 * self._scoring.precision_bits, inner_count) or 64

    def _get_capacity_bits(self, features: Factor, weights: Factor, inner_count: int) -> int | None:
        bits = sum(factor.declared_bits or self._scoring.precision_bits for factor in (features, weights))
        return _count_capacity_bits(bits, inner_count)

    def _are_products_exact(
        self, features: Sequence[Factor], weights: Sequence[Factor], free_factors: Iterable[Factor]
    ) -> bool:
        measures = {}
        for factor in free_factors:
            if (measure := _measure_whole_numbers(factor)) is None:
                return False
            measures[factor] = measure
        if self._scoring.result_bits is not None:
            return True
        for a, b in itertools.product(features, weights):
            (a_bound, a_count), (b_bound, b_count) = (
                measures.get(factor) or (1 << (factor.declared_bits or 1) - 1, 0) for factor in (a, b)
            )
            inner_count = max(a_count, b_count)
            bits = self._get_capacity_bits(a, b, inner_count)
            # An intercept is one more term, whose feature is 1.
            is_too_large = bits is not None and (inner_count * a_bound + 1) * b_bound >= 1 << bits - 1
            # From this depth on, result_bits saves no primes.
            if is_too_large or (bits is not None and inner_count >= MAX_BLOCK_INNER):
                return False
        return True
