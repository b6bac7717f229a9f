"""Atomic, streaming output of a product."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from privmm.client.formats.provenance import Provenance
from privmm.client.formats.suffixes import (
    OUTPUT_SUFFIXES,
    PARQUET_SUFFIXES,
    PathOrUrl,
    get_suffix,
    parse_location,
)
from privmm.errors import FailureKind, InvalidInputError


def check_output_path(path: PathOrUrl) -> None:
    """Raise InvalidInputError unless write_matrix can create path, which may be a URL."""
    location = parse_location(path)
    if get_suffix(location) not in OUTPUT_SUFFIXES:
        raise InvalidInputError(
            f"{location} has an unsupported suffix. Use one of {', '.join(OUTPUT_SUFFIXES)}."
        )
    location.parent.check_writable()
    with suppress(PermissionError):
        if location.is_directory():
            raise InvalidInputError(
                f"The output path {location} is a directory. Give a file name.",
                kind=FailureKind.BLOCKED_OUTPUT,
            )


def write_matrix(
    path: PathOrUrl,
    shape: tuple[int, int],
    blocks: Iterable[NDArray[Any]],
    *,
    row_ids: Sequence[str] | None = None,
    row_id_name: str | None = None,
    column_names: Sequence[str] | None = None,
    fractional_bits: int = 0,
    as_float: bool = False,
    cohort_name: str | None = None,
    model_name: str | None = None,
    error_bound: float | Callable[[], float | None] | None = None,
    float_dtype: DTypeLike = np.float64,
    buffer_size_bytes: int | None = None,
) -> None:
    """Write int64 row blocks in the format of path's suffix. On any error, path is unchanged.

    With as_float, integers are divided by 2**fractional_bits, and float_dtype blocks are written as they are.
    A .npy file holds no labels.
    A block is consumed before the next is requested, so its buffer may be reused.
    cohort_name, model_name and error_bound (in the units of a score) go into the output's metadata.
    Parquet calls an error_bound function after the last block. buffer_size_bytes limits its row groups.
    """
    location = parse_location(path)
    check_output_path(location)
    shape = (int(shape[0]), int(shape[1]))
    for name, labels, count in (("row_ids", row_ids, shape[0]), ("column_names", column_names, shape[1])):
        if labels is not None and len(labels) != count:
            raise InvalidInputError(f"{name} has {len(labels)} entries, but shape {shape} needs {count}.")
    dtype = np.dtype(float_dtype if as_float else np.int64)
    if as_float:
        blocks = (block if block.dtype == dtype else block * 2.0**-fractional_bits for block in blocks)
    value_blocks = _check_blocks(blocks, shape, dtype)
    suffix = get_suffix(location)

    def get_provenance() -> Provenance:
        bound = error_bound() if callable(error_bound) else error_bound
        return Provenance(0 if as_float else fractional_bits, cohort_name, model_name, bound)

    if suffix == ".npy":
        with location.open_output() as file:
            header = {"descr": dtype.str, "fortran_order": False, "shape": shape}
            np.lib.format.write_array_header_1_0(file, header)
            for block in value_blocks:
                file.write(block.data)
        return
    from privmm.client.formats.table_writers import TableWriter  # It imports pyarrow.

    writer = TableWriter(location, shape, column_names, row_ids, row_id_name)
    if suffix in PARQUET_SUFFIXES:
        writer.write_parquet(value_blocks, dtype, get_provenance, buffer_size_bytes)
    else:
        writer.write_text(value_blocks, get_provenance())


def _check_blocks(
    blocks: Iterable[NDArray[Any]], shape: tuple[int, int], dtype: np.dtype[Any]
) -> Iterator[NDArray[Any]]:
    row_count = 0
    for block in blocks:
        if block.shape[1:] != shape[1:] or row_count + len(block) > shape[0]:
            raise InvalidInputError(
                f"A block of shape {block.shape} at row {row_count} does not fit {shape}."
            )
        row_count += len(block)
        yield block.astype(dtype, order="C", casting="safe", copy=False)
    if row_count != shape[0] and shape[1] != 0:
        raise InvalidInputError(f"The blocks hold {row_count} rows, but shape is {shape}.")
    if row_count != shape[0]:
        yield np.empty((shape[0] - row_count, 0), dtype)
