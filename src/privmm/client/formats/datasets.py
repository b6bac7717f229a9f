"""What an HDF5 dataset or a Zarr array says about its values: packing, missing values and sources."""

import base64
import struct
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import create_slice_reader
from privmm.client.formats.extras import import_extra
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.stored_chunks import check_storage
from privmm.errors import InvalidInputError


def open_dataset(array: Any, description: str, options: ReadSettings) -> MatrixReader:
    """Open an array whose attributes follow the CF conventions, as xarray and netCDF write them."""
    if getattr(array, "is_virtual", False):
        _check_virtual_sources(array, description)
    is_raw = options.get("raw_values")
    categories = {} if is_raw else (array.dtype.metadata or {}).get("enum")
    if categories or (not is_raw and "_Unsigned" in array.attrs):
        raise InvalidInputError(
            f"{description} stores its values as {'an enumeration' if categories else '_Unsigned'}. "
            "Save plain numbers, or set raw_values=True to read the stored integers."
        )
    decoder = _Decoder(array, description, options)
    return create_slice_reader(
        description, array.shape, decoder.dtype, decoder.read_rows, array.chunks and array.chunks[0]
    )


def read_vector(vector: Any, description: str, options: ReadSettings) -> list[Any]:
    """Return the labels in `vector`, unpacked, and with None for a missing one."""
    if isinstance(vector, np.ndarray):
        return list(vector.tolist())
    # 0 is Zarr's default fill value. It is a label, unless it repeats as in a lost chunk.
    has_zero_label = getattr(vector, "fill_value", None) == 0 and np.count_nonzero(vector[:] == 0) == 1
    decoder = _Decoder(vector, description, options, ignores_zarr_fill_value=bool(has_zero_label))
    return list(decoder.read_rows(0, vector.shape[0]).tolist())


class _Decoder:
    """Unpacks the stored numbers of an array, and masks the missing ones."""

    def __init__(
        self, array: Any, description: str, options: ReadSettings, ignores_zarr_fill_value: bool = False
    ) -> None:
        self._array, self._description = array, description
        is_raw = options.get("raw_values") or array.dtype.kind not in "biuf"
        attributes = {} if is_raw else array.attrs
        self._missing_values = [] if is_raw else _get_missing_values(array, ignores_zarr_fill_value)
        self._minimum, self._maximum = attributes.get(
            "valid_range", (attributes.get("valid_min"), attributes.get("valid_max"))
        )
        self._scale, self._offset = (
            np.asarray(attributes.get(name, default), float).item()
            for name, default in (("scale_factor", 1), ("add_offset", 0))
        )
        self._is_packed = (self._scale, self._offset) != (1, 0)
        self.dtype = np.dtype(float) if self._is_packed else array.dtype
        check_storage(array, description, self._missing_values, options)

    def read_rows(self, start: int, stop: int) -> NDArray[Any]:
        stored = np.asarray(self._array[start:stop])
        values = stored.astype(float) * self._scale + self._offset if self._is_packed else stored
        masks = [stored == value for value in self._missing_values]
        limits = [np.asarray(limit) for limit in (self._minimum, self._maximum) if limit is not None]
        if limits:
            is_outside = self._find_outside(stored)
            # CF gives the range in stored units, and in the stored type. Another type may mean real units.
            if self._is_packed and limits[0].dtype.name != stored.dtype.name:
                differs = is_outside != self._find_outside(values)
                differs &= is_outside | (limits[0].dtype.kind == "f")
                if (differs & ~np.logical_or.reduce(masks)).any():
                    raise InvalidInputError(
                        f"{self._description} is packed, and its valid_range ({self._minimum} to "
                        f"{self._maximum}) may be in stored or in real units, which changes the cells that "
                        f"are missing. Remove that attribute, save it as {stored.dtype.name} in stored "
                        "units, or save the array without scale_factor and add_offset."
                    )
            masks.append(is_outside)
        return np.ma.array(values, mask=np.logical_or.reduce(masks)) if masks else values

    def _find_outside(self, values: NDArray[Any]) -> Any:
        minimum = -np.inf if self._minimum is None else self._minimum
        maximum = np.inf if self._maximum is None else self._maximum
        if values.dtype.kind == "f":  # A float32 cell at a float64 limit is that limit, rounded.
            with np.errstate(over="ignore"):
                minimum, maximum = (np.asarray(limit, values.dtype) for limit in (minimum, maximum))
        return (values < minimum) | (values > maximum)


def _get_missing_values(array: Any, ignores_zarr_fill_value: bool) -> list[Any]:
    values = [array.attrs.get("_FillValue"), *np.ravel(array.attrs.get("missing_value"))]
    if isinstance(values[0], str):  # xarray's encoding of a float in Zarr 3.
        values[0] = struct.unpack("<d", base64.b64decode(values[0]))[0]
    if "_ARRAY_DIMENSIONS" in array.attrs and not ignores_zarr_fill_value:  # xarray's _FillValue in Zarr 2.
        values.append(getattr(array, "fill_value", None))
    values.append(getattr(array, "fillvalue", 0) or None)  # What HDF5 returns for a cell never written.
    return [
        np.asarray(value, array.dtype if array.dtype.kind == "f" else None)
        for value in values
        if value is not None
    ]


def _count_mapped_cells(spaces: list[Any]) -> int:
    """Return the size of the union of the selections, which may overlap."""
    h5py = import_extra("h5py", "hdf5")
    if any(space.get_select_type() == h5py.h5s.SEL_ALL for space in spaces):
        return int(max(space.get_select_npoints() for space in spaces))
    slabs = [space for space in spaces if space.get_select_type() == h5py.h5s.SEL_HYPERSLABS]
    if not slabs:
        return 0
    union = slabs[0].copy()
    for slab in slabs[1:]:
        union.modify_select(slab, h5py.h5s.SELECT_OR)
    return int(union.get_select_npoints())


def _check_virtual_sources(dataset: Any, description: str) -> None:
    """HDF5 returns the fill value, with no error, for a cell whose source is absent."""
    h5py = import_extra("h5py", "hdf5")
    if dataset.file.driver == "fileobj":
        raise InvalidInputError(
            f"{description} is a virtual dataset, whose sources must be local. Copy them."
        )
    sources = dataset.virtual_sources()
    if _count_mapped_cells([source.vspace for source in sources]) < dataset.size:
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
