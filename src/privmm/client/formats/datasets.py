"""What an HDF5 dataset or a Zarr array says about its values: packing, missing values and sources."""

import base64
import re
import struct
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import create_slice_reader
from privmm.client.formats.hdf5_sources import check_external_files, iterate_virtual_sources
from privmm.client.formats.locations import FileStatus, LocalLocation
from privmm.client.formats.names import format_label, format_names
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import READ_SIZE_BYTES, MatrixReader
from privmm.client.formats.stored_chunks import find_absent_chunks
from privmm.client.formats.zarr_stores import add_chunk_checks, check_http_node, read_chunk_versions
from privmm.errors import InvalidInputError

_PACKING_DEFAULTS = {"scale_factor": 1, "add_offset": 0}
VALUE_ATTRIBUTES = (*_PACKING_DEFAULTS, "valid_range", "valid_min", "valid_max", "_Unsigned")
_NETCDF_BYTE_FILL_VALUES = {"int8": -127, "uint8": 255}
"""The library sets these by default, but its conventions count every byte as valid."""
_NUMBER_PATTERN = r"([-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?)"
_NUMBERS_PATTERN = re.compile(rf"{_NUMBER_PATTERN}(?:(?:\s+|\s*-\s*){_NUMBER_PATTERN})?")


def open_dataset(array: Any, description: str, options: ReadSettings) -> MatrixReader:
    """Open an array whose attributes follow the CF conventions, as xarray and netCDF write them."""
    decoder = ArrayDecoder(array, description, options)
    is_raw = options.get("raw_values")
    categories = {} if is_raw else (array.dtype.metadata or {}).get("enum")
    if categories or "_Unsigned" in decoder.attributes:
        raise InvalidInputError(
            f"{description} stores its values as {'an enumeration' if categories else '_Unsigned'}. "
            "Save plain numbers, or set raw_values=True to read the stored integers."
        )
    decoder.check_selection()
    reader = create_slice_reader(
        description,
        array.shape,
        decoder.dtype,
        partial(decoder.read_rows, decoder.add_chunk_checks(array)),
        array.chunks and array.chunks[0],
    )
    reader.add_final_check(partial(decoder.check_unchanged, array))
    return reader


def read_vector(vector: Any, description: str, options: ReadSettings) -> list[Any]:
    """Return the labels in `vector`, unpacked, and with None for a missing one."""
    if isinstance(vector, np.ndarray):
        return list(vector.tolist())
    if "vlen" in (vector.dtype.metadata or ()):
        # ArrayDecoder reads the creation properties, which can crash HDF5 if variable-length text is open
        # twice (HDFGroup/hdf5#3649). Without its checks, a cell that was never written is empty.
        return [label or None for label in vector[:].tolist()]
    # A lost chunk would read as labels. A single label is exempt, since Zarr omits the chunk of a lone 0.
    if vector.size > 1 and not options.get("raw_values"):
        options = {**options, "require_all_chunks": True}
    # 0 is Zarr's default fill value. It is a label, unless it repeats as missing ones do.
    has_zero_label = getattr(vector, "fill_value", None) == 0 and np.count_nonzero(vector[:] == 0) == 1
    decoder = ArrayDecoder(vector, description, options, ignores_zarr_fill_value=bool(has_zero_label))
    decoder.check_selection()
    return list(decoder.read_rows(decoder.add_chunk_checks(vector), 0, vector.shape[0]).tolist())


class ArrayDecoder:
    """Unpacks the stored numbers of an array, and masks the missing ones. It holds no handle of the file."""

    def __init__(
        self, array: Any, description: str, options: ReadSettings, ignores_zarr_fill_value: bool = False
    ) -> None:
        self.description = description
        is_raw = options.get("raw_values") or array.dtype.kind not in "biuf"
        names = () if is_raw else VALUE_ATTRIBUTES
        attributes = self.attributes = {name: array.attrs[name] for name in names if name in array.attrs}
        for name, count in {"valid_range": 2, "valid_min": 1, "valid_max": 1}.items():
            if _is_text(attributes.get(name)) and (
                limits := _parse_numbers(description, name, attributes.pop(name), count)
            ):
                attributes[name] = np.squeeze(limits)
        self._missing_values = (
            []
            if is_raw
            else _get_marked_values(array, ignores_zarr_fill_value) + _get_hdf5_fill_values(array)
        )
        if not is_raw and _is_text(text := array.attrs.get("missing_value")):  # xarray does not mask it.
            numbers = _parse_numbers(description, "missing_value", text)
            self._missing_values += _convert_to_stored(numbers, array.dtype)
        self._ambiguous_values: list[Any] = []
        """Those that only some sources of a virtual dataset declare as missing."""
        self._paths = set(check_external_files(array, description))
        sources: dict[tuple[str, str], ArrayDecoder] = {}
        for source, bounds in iterate_virtual_sources(array, description):
            if (key := (source.file.filename, source.name)) not in sources:
                sources[key] = ArrayDecoder(source, f"{description}: its source {key[0]}", options)
                self._paths |= sources[key]._paths | {Path(key[0])} - {Path(array.file.filename)}
            sources[key].check_selection(bounds)
        self._statuses, self._chunk_versions = self._read_statuses(), read_chunk_versions(array)
        if any(self._chunk_versions):
            check_http_node(array)
        inherits_limits = not any(name.startswith("valid_") for name in attributes)
        if sources:
            self._inherit_declarations(list(sources.values()))
        self._minimum: Any
        self._maximum: Any
        self._minimum, self._maximum = attributes.get(
            "valid_range", (attributes.get("valid_min"), attributes.get("valid_max"))
        )
        # If the sources differ in their limits, a cell beyond those of each is still missing.
        if self._minimum is None and all(source._minimum is not None for source in sources.values()):
            self._minimum = min((source._minimum for source in sources.values()), default=None)
        if self._maximum is None and all(source._maximum is not None for source in sources.values()):
            self._maximum = max((source._maximum for source in sources.values()), default=None)
        self._scale, self._offset = (
            np.asarray(attributes.get(name, default), float).item()
            for name, default in _PACKING_DEFAULTS.items()
        )
        self._is_packed = (self._scale, self._offset) != (1, 0)
        self.dtype = np.dtype(float) if self._is_packed else array.dtype
        self._absent_chunks = list(
            find_absent_chunks(
                self.add_chunk_checks(array), self._chunk_versions, description, self._missing_values, options
            )
        )
        if (
            inherits_limits
            and len({str((source._minimum, source._maximum)) for source in sources.values()}) > 1
        ):
            for source, bounds in iterate_virtual_sources(array, description):
                self._check_source_limits(sources[source.file.filename, source.name], source, bounds)

    def _check_source_limits(self, decoder: "ArrayDecoder", source: Any, bounds: tuple[slice, ...]) -> None:
        """Refuse a cell that is outside the limits of its own source, but would be read as a value."""
        rows = range(len(source))[bounds[0] if bounds else slice(None)]
        step = 1 + READ_SIZE_BYTES * len(source) // max(1, source.nbytes)
        for start in rows[::step]:
            stored = source[start : min(start + step, rows.stop), *bounds[1:]]
            if (decoder._find_outside(stored) & ~np.logical_or.reduce(self._find_missing(stored))).any():
                raise InvalidInputError(
                    f"{decoder.description} has cells outside its valid_range that another source allows. "
                    "Give the virtual dataset the attribute valid_range, or score each source by itself."
                )

    def _inherit_declarations(self, sources: "list[ArrayDecoder]") -> None:
        """A virtual dataset returns the stored numbers of its sources, and has none of their attributes."""
        for name in VALUE_ATTRIBUTES:
            if not any(name in source.attributes for source in sources):
                continue
            default = self.attributes.get(name, _PACKING_DEFAULTS.get(name))
            values: list[Any] = [source.attributes.get(name, default) for source in sources]
            if all(np.array_equal(np.ravel(value), np.ravel(values[0])) for value in values):
                self.attributes.setdefault(name, values[0])
            elif not name.startswith("valid_"):
                raise InvalidInputError(
                    f"{self.description} is a virtual dataset whose sources differ in {name}. "
                    "Save them with the same, or score each source by itself."
                )
        values_by_source = [{value.item() for value in source._missing_values} for source in sources]
        shared_values = set.intersection(*values_by_source)
        other_values = set().union(*values_by_source, *(source._ambiguous_values for source in sources))
        self._missing_values += map(np.asarray, shared_values)
        self._ambiguous_values = [
            value for value in other_values if value == value and value not in self._missing_values
        ]

    def _read_statuses(self) -> set[FileStatus | None]:
        return {LocalLocation(path).get_status() for path in self._paths}

    def add_chunk_checks(self, array: Any) -> Any:
        """Return the array to read from: `array`, or a checked copy of a remote Zarr array."""
        return add_chunk_checks(array, self._chunk_versions)

    def check_unchanged(self, array: Any) -> None:
        """Refuse `array` if one of its Zarr chunks, HDF5 sources or external files was written since."""
        if (self._read_statuses(), read_chunk_versions(array)) != (self._statuses, self._chunk_versions):
            raise InvalidInputError(f"{self.description} changed while it was read. Wait for its writer.")

    def check_selection(self, key: tuple[Any, ...] = ()) -> None:
        """Refuse the cells of `key`, by default all, if a chunk of theirs may be lost."""
        for chunks in self._absent_chunks:
            chunks.check_selection(key)

    def read_rows(self, array: Any, start: int, stop: int) -> NDArray[Any]:
        stored = np.asarray(array[start:stop])
        values = stored.astype(float) * self._scale + self._offset if self._is_packed else stored
        masks = self._find_missing(stored)
        return np.ma.array(values, mask=np.logical_or.reduce(masks)) if masks else values

    def _find_missing(self, stored: NDArray[Any]) -> list[Any]:
        """Return a mask for each rule that makes a cell missing."""
        for value in self._ambiguous_values:
            if (stored == value).any():
                raise InvalidInputError(
                    f"{self.description} holds {value}, which only some of its sources declare as missing. "
                    "Give it the attribute missing_value, or set raw_values=True to read the stored numbers."
                )
        masks = [stored == value for value in self._missing_values]
        limits = [np.asarray(limit) for limit in (self._minimum, self._maximum) if limit is not None]
        if limits:
            is_outside = self._find_outside(stored)
            # CF gives the range in stored units, and in the stored type. Another type may mean real units.
            if self._is_packed and limits[0].dtype.name != stored.dtype.name:
                differs = is_outside != self._find_outside(stored.astype(float) * self._scale + self._offset)
                differs &= is_outside | (limits[0].dtype.kind == "f")
                if (differs & ~np.logical_or.reduce(masks)).any():
                    raise InvalidInputError(
                        f"{self.description} is packed, and its valid_range ({self._minimum} to "
                        f"{self._maximum}) may be in stored or in real units, which changes the cells that "
                        f"are missing. Remove that attribute, save it as {stored.dtype.name} in stored "
                        "units, or save the array without scale_factor and add_offset."
                    )
            masks.append(is_outside)
        return masks

    def _find_outside(self, values: NDArray[Any]) -> Any:
        minimum = -np.inf if self._minimum is None else self._minimum
        maximum = np.inf if self._maximum is None else self._maximum
        if values.dtype.kind == "f":  # A float32 cell at a float64 limit is that limit, rounded.
            with np.errstate(over="ignore"):
                minimum, maximum = (np.asarray(limit, values.dtype) for limit in (minimum, maximum))
        return (values < minimum) | (values > maximum)


def _get_hdf5_fill_values(array: Any) -> list[Any]:
    """Return what HDF5 reads for a cell that was never written, unless that may be a value."""
    fill_value = getattr(array, "fillvalue", 0)
    is_default = fill_value == _NETCDF_BYTE_FILL_VALUES.get(array.dtype.name)
    if not fill_value or (is_default and "_NCProperties" in array.file.attrs):
        return []
    return [np.asarray(fill_value)]


def _get_marked_values(array: Any, ignores_zarr_fill_value: bool) -> list[Any]:
    missing_values = np.ravel(array.attrs.get("missing_value"))
    values = [array.attrs.get("_FillValue"), *([] if _is_text(missing_values) else missing_values)]
    if isinstance(values[0], str):  # xarray's encoding of a float in Zarr 3.
        values[0] = struct.unpack("<d", base64.b64decode(values[0]))[0]
    if "_ARRAY_DIMENSIONS" in array.attrs and not ignores_zarr_fill_value:  # xarray's _FillValue in Zarr 2.
        values.append(getattr(array, "fill_value", None))
    return _convert_to_stored(values, array.dtype)


def _convert_to_stored(values: list[Any], dtype: np.dtype[Any]) -> list[Any]:
    return [np.asarray(value, dtype if dtype.kind == "f" else None) for value in values if value is not None]


def _is_text(attribute: Any) -> bool:
    return any(isinstance(item, str | bytes) for item in np.ravel(attribute))


def _parse_numbers(description: str, name: str, attribute: Any, count: int | None = None) -> list[float]:
    """Parse a text attribute such as "-999" or "0-100". One without a digit, such as "NA", has no numbers."""
    texts = [text for text in map(format_label, np.ravel(attribute)) if re.search(r"\d", text)]
    separator = "," if count == 2 else r",(?=[\s-])"  # Any other comma may be a decimal mark.
    items = [item for text in texts for item in re.split(separator, text)]
    matches = [_NUMBERS_PATTERN.fullmatch(item.strip("[] ")) for item in items]
    numbers = [float(number) for match in matches if match for number in match.groups() if number]
    if not all(matches) or (count and len(numbers) not in (0, count)):
        raise InvalidInputError(
            f"{description} has the text {format_names(texts)} as its {name}. Save that attribute as "
            "numbers, or set raw_values=True to read the stored numbers, unscaled."
        )
    return numbers
