"""Replacement of missing values, for the fill_missing option."""

from decimal import Decimal, InvalidOperation
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.errors import InvalidInputError

_MAX_EXACT_INTEGER = 2**53


def parse_fill_value(value: object) -> int | float | None:
    """Return fill_missing as a number. A command line passes it as text."""
    if value is None:
        return None
    try:
        number = Decimal(str(value))
        if number.copy_abs() < 2**63:
            return int(number) if number == number.to_integral_value() else float(number)
    except InvalidOperation:
        pass
    raise InvalidInputError(f"fill_missing must be a number in the range of int64, not {value!r}.")


def fill_missing_values(values: NDArray[Any], fill_value: int | float) -> NDArray[Any]:
    """Return values with fill_value for each masked entry, NaN and None. No other value is rounded."""
    is_missing, values = np.ma.getmaskarray(values), np.ma.getdata(values)
    if values.dtype.kind == "f":
        is_missing = is_missing | np.isnan(values)
    elif values.dtype.kind == "O":
        is_missing = is_missing | np.equal(values, np.array(None)) | (values != values)
    if not is_missing.any():
        return values
    dtype = np.promote_types(values.dtype, np.asarray(fill_value).dtype)
    if dtype.kind == "f":
        has_large_integers = (
            values.dtype.kind in "iu" and np.abs(values, dtype=float).max() >= _MAX_EXACT_INTEGER
        )
        dtype = np.dtype(object) if has_large_integers or abs(fill_value) >= _MAX_EXACT_INTEGER else dtype
    filled = values.astype(dtype)
    filled[is_missing] = fill_value
    return filled
