"""What an HDF5 dataset or a Zarr array says about its values: packing, missing values and sources."""

import base64
import struct
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import create_slice_reader
from privmm.client.formats.extras import import_extra
from privmm.client.formats.options import ReadOptions
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError


def open_dataset(array: Any, description: str, options: ReadOptions) -> MatrixReader:
    """Open an array whose attributes follow the CF conventions, as xarray and netCDF write them."""
    if getattr(array, "is_virtual", False):
        _check_virtual_sources(array, description)
    is_raw = options.get("raw_values")
    check_chunks(array, description, options)
    attributes = {} if is_raw else array.attrs
    categories = {} if is_raw else (array.dtype.metadata or {}).get("enum")
    if categories or "_Unsigned" in attributes:
        raise InvalidInputError(
            f"{description} stores its values as {'an enumeration' if categories else '_Unsigned'}. "
            "Save plain numbers, or set raw_values=True to read the stored integers."
        )
    missing_values = [] if is_raw else _get_missing_values(array)
    minimum, maximum = attributes.get(
        "valid_range", (attributes.get("valid_min"), attributes.get("valid_max"))
    )
    scale, offset = (
        np.asarray(attributes.get(name, default), float).item()
        for name, default in (("scale_factor", 1), ("add_offset", 0))
    )
    is_packed = (scale, offset) != (1, 0)

    def read_rows(start: int, stop: int) -> NDArray[Any]:
        stored = np.asarray(array[start:stop])
        masks = [stored == value for value in missing_values]
        masks += [] if minimum is None else [stored < minimum]
        masks += [] if maximum is None else [stored > maximum]
        values = stored.astype(float) * scale + offset if is_packed else stored
        return np.ma.array(values, mask=np.logical_or.reduce(masks)) if masks else values

    dtype = np.dtype(float) if is_packed else array.dtype
    return create_slice_reader(description, array.shape, dtype, read_rows, array.chunks and array.chunks[0])


def check_chunks(array: Any, description: str, options: ReadOptions) -> None:
    """Zarr 2 does not define an absent chunk if there is no fill value, but its library returns zeros."""
    if getattr(array, "fill_value", 0) is not None or options.get("raw_values") or not array.size:
        return
    if absent_count := array.nchunks - array.nchunks_initialized:
        raise InvalidInputError(
            f"{description} has no fill value, and lacks {absent_count} of the {array.nchunks} chunks of "
            f"{array.name!r}. They were lost, or held only zeros. Save it with write_empty_chunks=True, "
            "or set raw_values=True to read the stored numbers, unscaled, with 0 for those chunks."
        )


def _get_missing_values(array: Any) -> list[Any]:
    values = [array.attrs.get("_FillValue"), *np.ravel(array.attrs.get("missing_value"))]
    if isinstance(values[0], str):  # xarray's encoding of a float in Zarr 3.
        values[0] = struct.unpack("<d", base64.b64decode(values[0]))[0]
    if "_ARRAY_DIMENSIONS" in array.attrs:  # xarray's _FillValue in Zarr 2.
        values.append(getattr(array, "fill_value", None))
    values.append(getattr(array, "fillvalue", 0) or None)  # What HDF5 returns for a cell never written.
    return [
        np.asarray(value, array.dtype if array.dtype.kind == "f" else None)
        for value in values
        if value is not None
    ]


def _check_virtual_sources(dataset: Any, description: str) -> None:
    """HDF5 returns the fill value, with no error, for a cell whose source is absent."""
    h5py = import_extra("h5py", "hdf5")
    if dataset.file.driver == "fileobj":
        raise InvalidInputError(
            f"{description} is a virtual dataset, whose sources must be local. Copy them."
        )
    sources = dataset.virtual_sources()
    if sum(source.vspace.get_select_npoints() for source in sources) < dataset.size:
        raise InvalidInputError(
            f"{description} is a virtual dataset with cells that have no source. Map each."
        )
    own_path = Path(dataset.file.filename)
    for source in sources:
        path = own_path if source.file_name == "." else own_path.parent / source.file_name
        if not path.exists():  # HDF5 also looks beside a virtual dataset that was moved.
            path = own_path.with_name(path.name)
        try:
            with h5py.File(path, "r") as file:
                part = file[source.dset_name]
                is_whole = source.src_space.get_select_type() == h5py.h5s.SEL_ALL
                last_index = () if is_whole else source.src_space.get_select_bounds()[1]
                if part.size < source.vspace.get_select_npoints() or any(
                    map(int.__ge__, last_index, part.shape)
                ):
                    raise KeyError("it is smaller than its mapping")
                if part.is_virtual:
                    _check_virtual_sources(part, description)
        except (OSError, KeyError) as error:
            raise InvalidInputError(
                f"{description} is a virtual dataset whose source {source.dset_name!r} in "
                f"{source.file_name!r} cannot be read ({error}). Restore the source."
            ) from error
