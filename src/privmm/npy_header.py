"""The header of a .npy file.

NumPy evaluates it with `ast`, which in Python 3.11 fails if another thread builds a syntax tree meanwhile.
"""

import re
from io import BufferedIOBase
from typing import Any

import numpy as np

MAX_HEADER_BYTES = 10_000
_FIELD_PATTERNS = (
    r"'shape' *: *\(((?: *\d+L? *,)*(?: *\d+L?)?) *\)",
    r"'fortran_order' *: *(True|False)",
    r"'descr' *: *(?:'([<>|=]?[\w\[\]]+)'|\[)",
)


def read_npy_header(file: BufferedIOBase) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    """Return the shape, whether the order is column-major, and the dtype, which is void for records."""
    is_version_1 = np.lib.format.read_magic(file) == (1, 0)
    size_bytes = int.from_bytes(file.read(2 if is_version_1 else 4), "little")
    text = file.read(min(size_bytes, MAX_HEADER_BYTES)).decode("latin-1").replace('"', "'")
    try:
        [lengths], [order], [descriptor] = (re.findall(pattern, text) for pattern in _FIELD_PATTERNS)
        dtype = np.dtype(descriptor or "V")
    except (ValueError, TypeError) as error:
        raise ValueError("its .npy header is malformed.") from error
    if len(text) != size_bytes:
        raise ValueError(f"its .npy header is truncated, or exceeds {MAX_HEADER_BYTES} bytes.")
    return tuple(map(int, re.findall(r"\d+", lengths))), order == "True", dtype
