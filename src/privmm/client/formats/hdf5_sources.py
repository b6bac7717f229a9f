"""The storage of an HDF5 dataset: its chunks, its external files, and the sources of a virtual dataset."""

import filecmp
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.datasets import PACKING_DEFAULTS, RAW_ADVICE, ArrayDecoder, get_grid_shape
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import READ_SIZE_BYTES
from privmm.errors import FailureKind, InvalidInputError

_H5D_FILL_VALUE_USER_DEFINED = 2
_NETCDF_BYTE_FILL_VALUES = {"int8": -127, "uint8": 255}
"""The library sets these by default, but its conventions count every byte as valid."""


class Hdf5Decoder(ArrayDecoder):
    def __init__(self, dataset: Any, description: str, options: ReadSettings) -> None:
        fill_value = dataset.fillvalue if dataset.dtype.kind in "biuf" else None
        is_default = fill_value == _NETCDF_BYTE_FILL_VALUES.get(dataset.dtype.name)
        may_be_value = not fill_value or (is_default and "_NCProperties" in dataset.file.attrs)
        super().__init__(dataset, description, options, None if may_be_value else fill_value)
        self._ambiguous_values: list[Any] = []
        """Those that only some sources of a virtual dataset declare as missing."""
        self._paths = set(_check_external_files(dataset, description))
        sources: dict[tuple[str, str], Hdf5Decoder] = {}
        for source, bounds in _iterate_virtual_sources(dataset, description):
            if (key := (source.file.filename, source.name)) not in sources:
                sources[key] = Hdf5Decoder(source, f"{description}: its source {key[0]}", options)
                self._paths |= sources[key]._paths | {Path(key[0])} - {Path(dataset.file.filename)}
            sources[key].check_selection(source.shape, bounds)
        self.versions = self.read_versions()
        if self.needs_chunk_check and not dataset.is_virtual:
            self._find_unwritten_chunks()
        inherits_limits = all(limit is None for limit in self.limits)
        if sources:
            self._inherit_declarations(list(sources.values()))
        if inherits_limits and len({str(source.limits) for source in sources.values()}) > 1:
            for source, bounds in _iterate_virtual_sources(dataset, description):
                self._check_source_limits(sources[source.file.filename, source.name], source, bounds)

    @classmethod
    def read_vector(cls, vector: Any, description: str, options: ReadSettings) -> list[Any]:
        if "vlen" not in (vector.dtype.metadata or ()):
            return super().read_vector(vector, description, options)
        # A decoder reads the creation properties, which can crash HDF5 if variable-length text is open
        # twice (HDFGroup/hdf5#3649). Without its checks, a cell that was never written is empty.
        return [label or None for label in vector[:].tolist()]

    def read_versions(self) -> object:
        return {LocalLocation(path).get_status() for path in self._paths}

    def find_missing(self, stored: NDArray[Any]) -> list[Any]:
        for value in self._ambiguous_values:
            if (stored == value).any():
                raise InvalidInputError(
                    f"{self.description} holds {value}, which only some of its sources declare as missing. "
                    "Give it the attribute missing_value, or set raw_values=True to read the stored numbers."
                )
        return super().find_missing(stored)

    def _find_unwritten_chunks(self) -> None:
        """HDF5 stores every chunk that was written, so an absent one is meant only with a fill value."""
        dataset = self.array
        has_fill_value = dataset.id.get_create_plist().fill_value_defined() == _H5D_FILL_VALUE_USER_DEFINED
        is_netcdf_default = dataset.dtype.kind in "iu" and dataset.fillvalue not in [0, *self.missing_values]
        if has_fill_value and not is_netcdf_default and not self.options.get("require_all_chunks"):
            return
        chunk_shape = dataset.chunks or dataset.shape
        is_stored = np.zeros(get_grid_shape(dataset.shape, chunk_shape), bool)
        stored_count = dataset.id.get_num_chunks() if dataset.chunks else dataset.id.get_storage_size() > 0
        if stored_count >= is_stored.size:
            return

        def mark_stored(chunk: Any) -> None:
            is_stored[tuple(np.floor_divide(chunk.chunk_offset, chunk_shape))] = True

        if stored_count:
            dataset.id.chunk_iter(mark_stored)
        problem = (
            f"has no fill value, and {is_stored.size - stored_count} of the {is_stored.size} chunks of "
            f"{dataset.name!r} were never written. Write every chunk, create the dataset with fillvalue=0, "
        )
        self.refuse_absent_chunks(is_stored, chunk_shape, problem + RAW_ADVICE)

    def _inherit_declarations(self, sources: "list[Hdf5Decoder]") -> None:
        """A virtual dataset returns the stored numbers of its sources, and has none of their attributes."""
        for name in (*PACKING_DEFAULTS, "_Unsigned"):
            default = self.attributes.get(name, PACKING_DEFAULTS.get(name))
            values: list[Any] = [source.attributes.get(name, default) for source in sources]
            if not all(np.array_equal(np.ravel(value), np.ravel(values[0])) for value in values):
                raise InvalidInputError(
                    f"{self.description} is a virtual dataset whose sources differ in {name}. "
                    "Save them with the same, or score each source by itself."
                )
            if values[0] is not None:
                self.attributes.setdefault(name, values[0])
        # If the sources differ in their limits, a cell beyond those of each is still missing.
        for name, select_widest in (("valid_min", min), ("valid_max", max)):
            if all(name in source.attributes for source in sources):
                self.attributes.setdefault(name, select_widest(source.attributes[name] for source in sources))
        values_by_source = [{value.item() for value in source.missing_values} for source in sources]
        other_values = set().union(*values_by_source, *(source._ambiguous_values for source in sources))
        self.missing_values += map(np.asarray, set.intersection(*values_by_source))
        self._ambiguous_values = [
            value for value in other_values if value == value and value not in self.missing_values
        ]

    def _check_source_limits(self, decoder: ArrayDecoder, source: Any, bounds: tuple[slice, ...]) -> None:
        """Refuse a cell that is outside the limits of its own source, but would be read as a value."""
        rows = range(len(source))[bounds[0] if bounds else slice(None)]
        step = 1 + READ_SIZE_BYTES * len(source) // max(1, source.nbytes)
        for start in rows[::step]:
            stored = source[start : min(start + step, rows.stop), *bounds[1:]]
            if (decoder.find_outside(stored) & ~np.logical_or.reduce(self.find_missing(stored))).any():
                raise InvalidInputError(
                    f"{decoder.description} has cells outside its valid_range that another source allows. "
                    "Give the virtual dataset the attribute valid_range, or score each source by itself."
                )


def _check_external_files(dataset: Any, description: str) -> list[Path]:
    """Return their paths. HDF5 resolves a name in the working directory, and reads zeros past the end."""
    if not (segments := dataset.external):
        return []
    if dataset.file.driver == "fileobj":
        raise InvalidInputError(
            f"{description} keeps its values in the external file {segments[0][0]!r}, so it must be opened "
            "by a local path. Copy both files."
        )
    prefix, size_bytes = os.fsdecode(dataset.id.get_access_plist().get_efile_prefix()), 0
    for name, offset, size in segments:
        path, sibling_path = Path(prefix, name), Path(dataset.file.filename).parent / name
        has_sibling = not prefix and sibling_path.exists()
        if has_sibling and not (
            path.exists() and filecmp.cmp(path, sibling_path, path.samefile(sibling_path))
        ):
            raise InvalidInputError(
                f"{description} keeps its values in {name!r}, which HDF5 would read from the working "
                f"directory instead of {sibling_path}. Run privmm in the directory that the name is "
                "relative to, or set the variable HDF5_EXTFILE_PREFIX to that directory or to '${ORIGIN}'."
            )
        size_bytes += min(size, path.stat().st_size - offset)
    if size_bytes < dataset.nbytes:
        raise InvalidInputError(
            f"{description} keeps its values in a truncated file. Restore that file.",
            kind=FailureKind.UNREADABLE,
        )
    return [Path(prefix, name) for name, _, _ in segments]


def _iterate_virtual_sources(dataset: Any, description: str) -> Iterator[tuple[Any, tuple[slice, ...]]]:
    """Yield each open source and the bounds of its mapped cells. HDF5 reads an absent one as fill values."""
    if not dataset.is_virtual:
        return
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
                first_index, last_index = ((), ()) if is_whole else source.src_space.get_select_bounds()
                if part.size < source.vspace.get_select_npoints() or any(
                    map(int.__ge__, last_index, part.shape)
                ):
                    raise KeyError("it is smaller than its mapping")
                bounds = zip(first_index, last_index, strict=True)
                yield part, tuple(slice(first, last + 1) for first, last in bounds)
        except (OSError, KeyError) as error:
            raise InvalidInputError(
                f"{description} is a virtual dataset whose source {source.dset_name!r} in "
                f"{source.file_name!r} cannot be read ({error}). Restore the source."
            ) from error


def _count_mapped_cells(spaces: list[Any]) -> int:
    """Return the size of the union of the selections, which may overlap."""
    if any(space.get_select_type() == h5py.h5s.SEL_ALL for space in spaces):
        return int(max(space.get_select_npoints() for space in spaces))
    slabs = [space for space in spaces if space.get_select_type() == h5py.h5s.SEL_HYPERSLABS]
    if not slabs:
        return 0
    union = slabs[0].copy()
    for slab in slabs[1:]:
        if slab.is_regular_hyperslab():  # modify_select needs h5py 3.16.
            start, stride, count, block = slab.get_regular_hyperslab()
            union.select_hyperslab(start, count, stride, block, h5py.h5s.SELECT_OR)
            continue
        for first, last in slab.get_select_hyper_blocklist():
            union.select_hyperslab(tuple(first), tuple(last - first + 1), op=h5py.h5s.SELECT_OR)
    return int(union.get_select_npoints())
