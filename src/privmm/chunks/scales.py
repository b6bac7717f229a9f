"""The powers of two by which the rows of a left factor, or the columns of a right one, were divided.

They are a field of the matrix's labels, so no worker receives them.
"""

from collections.abc import Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from privmm.chunks.transfer import ChunkTransfer
from privmm.errors import InvalidInputError
from privmm.metadata.records import Chunk

Exponents = NDArray[np.int32]
"""A real value is its stored integer times 2**exponent."""

_DTYPE = np.dtype("<i2")


class _ScaleFields(msgspec.Struct):
    exponents: bytes | None = None


def encode_exponents(exponents: Exponents) -> bytes:
    return exponents.astype(_DTYPE).tobytes()


async def read_exponents(transfer: ChunkTransfer, label_chunks: Sequence[Chunk], count: int) -> Exponents:
    """Return zeros for a matrix that is not scaled."""
    data = None
    if label_chunks:
        data = msgspec.msgpack.decode(await transfer.read_bytes(label_chunks), type=_ScaleFields).exponents
    if data is None:
        return np.zeros(count, np.int32)
    if len(data) != count * _DTYPE.itemsize:
        raise InvalidInputError(f"a scaled matrix must have {count} exponents: upload it again")
    return np.frombuffer(data, _DTYPE).astype(np.int32)
