from decimal import Decimal
from fractions import Fraction

import numpy as np
import pytest

from privmm.client.formats import open_source
from privmm.errors import InvalidInputError
from tests.formats.reading import read_matrix

INTEGER_BITS = {"i1": 8, "u1": 9, "i2": 16, "u2": 17, "i4": 32, "u4": 33, "i8": 64, "u8": 64}


@pytest.mark.parametrize("byte_order", "<>")
@pytest.mark.parametrize(("code", "expected_bits"), INTEGER_BITS.items())
def test_integer_extremes_in_every_layout(code, expected_bits, byte_order):
    limits = np.iinfo(code)
    values = np.array([[limits.min, 0, min(limits.max, 2**63 - 1), 1]] * 7, byte_order + code)
    for array in (values, values.T, values[::-1, ::2], np.asfortranarray(values)):
        rows, matrix = read_matrix(array)
        assert rows == array.tolist()
        assert matrix.value_bits == expected_bits


@pytest.mark.parametrize(
    ("source", "options", "expected_rows", "expected_bits"),
    [
        (np.array([[True, False]]), {}, [[1, 0]], 2),
        (np.array([[True, False]]), {"fractional_bits": 7}, [[128, 0]], 9),
        (np.array([[-32768]], np.int16), {"fractional_bits": 4}, [[-(2**19)]], 20),
        (np.array([[3.0, -0.0]], np.float16), {"fractional_bits": 20}, [[3 << 20, 0]], 64),
        (np.array([[-(2.0**63)]]), {}, [[-(2**63)]], 64),
        (np.array([[-128, 127]]), {"value_bits": 8}, [[-128, 127]], 8),
        (np.ma.array([[1, 2]], np.int8, mask=False), {}, [[1, 2]], 8),
        ([[True]], {}, [[1]], 64),
        ([[2**53 + 1, 1.0]], {}, [[2**53 + 1, 1]], 64),
        ([[0.5, 1.5, 2.5, -0.5, -1.5]], {"fractional_bits": 0}, [[0, 2, 2, 0, -2]], 64),
        ([[Decimal("0.375"), Fraction(1, 8), 2]], {"fractional_bits": 2}, [[2, 0, 8]], 64),
    ],
)
def test_conversion(source, options, expected_rows, expected_bits):
    rows, matrix = read_matrix(source, **options)
    assert (rows, matrix.value_bits) == (expected_rows, expected_bits)


@pytest.mark.parametrize("dtype", [np.float32, np.float64, np.longdouble])
def test_rounding_matches_exact_arithmetic(dtype):
    values = np.random.default_rng(1).normal(size=(300, 140)).astype(dtype).T
    rows, matrix = read_matrix(values, 1000, fractional_bits=14)
    exact = [[Fraction(*value.as_integer_ratio()) * 2**14 for value in row] for row in values]
    assert rows == [[round(value) for value in row] for row in exact]
    expected_error = max(abs(round(value) - value) for row in exact for value in row) / 2**14
    assert matrix.max_rounding_error == float(expected_error)


@pytest.mark.parametrize(
    ("source", "options", "message"),
    [
        ([[1, 2]] * 4 + [[3, float("nan")]], {}, "row 4, column 1.*missing"),
        ([[1, None]], {}, "row 0, column 1.*missing"),
        (np.ma.masked_equal([[1, 2], [3, 4]], 3), {}, "row 1, column 0.*missing"),
        ([np.ma.masked_equal([1, 2], 2)], {}, "row 0, column 1.*missing"),
        ([[np.inf]], {"fractional_bits": 3}, "not finite"),
        ([[1e308]], {"fractional_bits": 30}, "reduce fractional_bits"),
        ([[1, 0.5]], {}, "column 1.*fractional_bits"),
        ([[1, "2"]], {}, "column 1.*not a number"),
        ([[128]], {"value_bits": 8}, r"value_bits=8 \(-128 to 127\)"),
        ([[127.5]], {"value_bits": 8, "fractional_bits": 0}, "value_bits=8"),
        ([[-1, 2**63]], {}, "column 1.*value_bits=64"),
        ([[2**62]], {"fractional_bits": 1}, "value_bits=64"),
        (np.array([[2.0**63]]), {}, "value_bits=64"),
        (np.array([[2**63]], ">u8"), {}, "value_bits=64"),
        (np.ones((1, 1), complex), {}, "complex128"),
        ([[1], [2, 3]], {}, "differ in length"),
        ([1, 2], {}, "reshape"),
        (None, {}, "The NoneType is not a matrix"),
        ([[1]], {"value_bits": 65}, "value_bits must be"),
        ([[1]], {"fractional_bits": -1}, "fractional_bits must be"),
        ([[1]], {"headers": True}, "Unknown reader option 'headers'"),
    ],
)
def test_invalid_input_is_refused(source, options, message):
    with pytest.raises(InvalidInputError, match=message):
        read_matrix(source, **options)


@pytest.mark.parametrize("shape", [(0, 0), (0, 4), (4, 0)])
def test_zero_sized_arrays(shape):
    _, matrix = read_matrix(np.zeros(shape))
    assert (matrix.row_count, matrix.column_count) == shape


def test_second_pass_is_an_error():
    with open_source([[1]]) as matrix:
        list(matrix.iterate_blocks(1))
        with pytest.raises(RuntimeError, match="consumed"):
            list(matrix.iterate_blocks(1))


def test_large_column_major_array_is_converted_in_order():
    values = np.random.default_rng(6).integers(-99, 99, (300, 4000)).T
    assert read_matrix(values, 4000, value_bits=8)[0] == values.tolist()
    values[[3900, 700], [1, 299]] = 128
    with pytest.raises(InvalidInputError, match="row 700, column 299"):
        read_matrix(values, 4000, value_bits=8)
