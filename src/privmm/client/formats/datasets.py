"""What the attributes of an HDF5 dataset or a Zarr array say about its values: packing and missing values."""

import base64
import re
import struct
from collections.abc import Callable
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import create_slice_reader
from privmm.client.formats.names import format_label, format_names
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError

PACKING_DEFAULTS = {"scale_factor": 1, "add_offset": 0}
VALUE_ATTRIBUTES = (*PACKING_DEFAULTS, "valid_range", "valid_min", "valid_max", "_Unsigned")
RAW_ADVICE = "or set raw_values=True to read the stored numbers, unscaled, with the fill value for the rest."
_NUMBER_PATTERN = r"([-+]?(?:\d+(?:\.\d*)?|\.\d+)(?:[eE][-+]?\d+)?)"
_NUMBERS_PATTERN = re.compile(rf"{_NUMBER_PATTERN}(?:(?:\s+|\s*-\s*){_NUMBER_PATTERN})?")


class ArrayDecoder:
    """Unpacks the stored numbers of an array, and masks the missing ones.

    The attributes follow the CF conventions, as xarray and netCDF write them. The subclass of each format
    checks the storage, because both libraries return a fill value for data that they lack.
    """

    read_versions: Callable[[], object]
    """Its result differs from `versions` once a chunk, a source or an external file has been written."""
    versions: object

    def __init__(self, array: Any, description: str, options: ReadSettings, fill_value: Any = None) -> None:
        """`fill_value` is missing by the rules of the format."""
        self.array, self.description, self.options = array, description, options
        is_raw = options.get("raw_values") or array.dtype.kind not in "biuf"
        names = () if is_raw else VALUE_ATTRIBUTES
        attributes = {name: array.attrs[name] for name in names if name in array.attrs}
        for name, count in {"valid_range": 2, "valid_min": 1, "valid_max": 1}.items():
            if _is_text(attributes.get(name)) and (
                limits := _parse_numbers(description, name, attributes.pop(name), count)
            ):
                attributes[name] = np.squeeze(limits)
        if "valid_range" in attributes:
            attributes["valid_min"], attributes["valid_max"] = attributes.pop("valid_range")
        self.attributes = {name: value for name, value in attributes.items() if value is not None}
        self.missing_values = [] if is_raw else _read_missing_values(array, description, fill_value)
        self._absent_chunks: list[tuple[Any, tuple[int, ...], str]] = []

    @property
    def limits(self) -> tuple[Any, Any]:
        return self.attributes.get("valid_min"), self.attributes.get("valid_max")

    @cached_property
    def _packing(self) -> tuple[float, ...] | None:
        """The scale and the offset, unless they change no value."""
        items = PACKING_DEFAULTS.items()
        packing = tuple(np.asarray(self.attributes.get(*item), float).item() for item in items)
        return None if packing == (1, 0) else packing

    def open_matrix(self) -> MatrixReader:
        array = self.array
        categories = {} if self.options.get("raw_values") else (array.dtype.metadata or {}).get("enum")
        if categories or "_Unsigned" in self.attributes:
            raise InvalidInputError(
                f"{self.description} stores its values as {'an enumeration' if categories else '_Unsigned'}. "
                "Save plain numbers, or set raw_values=True to read the stored integers."
            )
        self.check_selection()
        dtype, height = np.dtype(float) if self._packing else array.dtype, array.chunks and array.chunks[0]
        reader = create_slice_reader(self.description, array.shape, dtype, self.read_rows, height)
        reader.add_version_check(self.read_versions, self.versions)
        return reader

    @classmethod
    def read_vector(cls, vector: Any, description: str, options: ReadSettings) -> list[Any]:
        """Return the labels in `vector`, unpacked, and with None for a missing one."""
        # A lost chunk would read as labels. A single label is exempt, since Zarr omits the chunk of a lone 0.
        if vector.size > 1 and not options.get("raw_values"):
            options = {**options, "require_all_chunks": True}
        decoder = cls(vector, description, options)
        decoder.check_selection()
        return list(decoder.read_rows(0, vector.shape[0]).tolist())

    @property
    def needs_chunk_check(self) -> bool:
        is_exempt = self.options.get("raw_values") and not self.options.get("require_all_chunks")
        return bool(self.array.size and not is_exempt)

    def refuse_absent_chunks(self, is_stored: Any, chunk_shape: tuple[int, ...], problem: str) -> None:
        """Make `check_selection` refuse the chunks for which `is_stored` is False."""
        if self.options.get("require_all_chunks"):
            problem = (
                f"lacks {np.count_nonzero(~is_stored)} of the {is_stored.size} chunks of "
                f"{self.array.name!r}, but labels and require_all_chunks need each. Restore them, or write "
                "every chunk (in Zarr, with write_empty_chunks=True)."
            )
        self._absent_chunks.append((is_stored, chunk_shape, f"{self.description} {problem}"))

    def check_selection(self, shape: tuple[int, ...] = (), key: tuple[slice, ...] = ()) -> None:
        """Refuse the cells of `key`, by default all, if a chunk of theirs may be lost."""
        for is_stored, chunk_shape, message in self._absent_chunks:
            axes = zip(key, shape, chunk_shape, strict=False)
            indexes = [np.unique(np.arange(length)[index] // step) for index, length, step in axes]
            if not is_stored[np.ix_(*indexes)].all():
                raise InvalidInputError(message)

    def read_rows(self, start: int, stop: int) -> NDArray[Any]:
        stored = np.asarray(self.array[start:stop])
        values, masks = self._unpack_values(stored), self.find_missing(stored)
        return np.ma.array(values, mask=np.logical_or.reduce(masks)) if masks else values

    def _unpack_values(self, stored: NDArray[Any]) -> NDArray[Any]:
        return stored.astype(float) * self._packing[0] + self._packing[1] if self._packing else stored

    def find_missing(self, stored: NDArray[Any]) -> list[Any]:
        """Return a mask for each rule that makes a cell missing."""
        masks = [stored == value for value in self.missing_values]
        if limits := [np.asarray(limit) for limit in self.limits if limit is not None]:
            is_outside = self.find_outside(stored)
            # CF gives the range in stored units, and in the stored type. Another type may mean real units.
            if self._packing and limits[0].dtype.name != stored.dtype.name:
                differs = is_outside != self.find_outside(self._unpack_values(stored))
                differs &= is_outside | (limits[0].dtype.kind == "f")
                if (differs & ~np.logical_or.reduce(masks)).any():
                    raise InvalidInputError(
                        f"{self.description} is packed, and its valid_range ({self.limits[0]} to "
                        f"{self.limits[1]}) may be in stored or in real units, which changes the cells that "
                        f"are missing. Remove that attribute, save it as {stored.dtype.name} in stored "
                        "units, or save the array without scale_factor and add_offset."
                    )
            masks.append(is_outside)
        return masks

    def find_outside(self, values: NDArray[Any]) -> Any:
        minimum, maximum = self.attributes.get("valid_min", -np.inf), self.attributes.get("valid_max", np.inf)
        if values.dtype.kind == "f":  # A float32 cell at a float64 limit is that limit, rounded.
            with np.errstate(over="ignore"):
                minimum, maximum = (np.asarray(limit, values.dtype) for limit in (minimum, maximum))
        return (values < minimum) | (values > maximum)


def get_grid_shape(shape: tuple[int, ...], chunk_shape: tuple[int, ...]) -> list[int]:
    return [-(-length // step) for length, step in zip(shape, chunk_shape, strict=True)]


def _read_missing_values(array: Any, description: str, fill_value: Any) -> list[Any]:
    marked = np.ravel(array.attrs.get("missing_value"))  # xarray does not mask one that is text.
    values = [array.attrs.get("_FillValue"), fill_value]
    values += _parse_numbers(description, "missing_value", marked) if _is_text(marked) else list(marked)
    if isinstance(values[0], str):  # xarray's encoding of a float in Zarr 3.
        values[0] = struct.unpack("<d", base64.b64decode(values[0]))[0]
    dtype = array.dtype if array.dtype.kind == "f" else None
    return [np.asarray(value, dtype) for value in values if value is not None]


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
