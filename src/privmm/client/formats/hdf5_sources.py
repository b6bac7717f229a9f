"""The other files that hold an HDF5 dataset's values: external storage, and a virtual dataset's sources."""

import filecmp
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from privmm.client.formats.extras import import_extra
from privmm.errors import InvalidInputError


def check_external_files(dataset: Any, description: str) -> list[Path]:
    """Return their paths. HDF5 resolves a name in the working directory, and reads zeros past the end."""
    if not (segments := getattr(dataset, "external", None)):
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
        raise InvalidInputError(f"{description} keeps its values in a truncated file. Restore that file.")
    return [Path(prefix, name) for name, _, _ in segments]


def iterate_virtual_sources(dataset: Any, description: str) -> Iterator[tuple[Any, tuple[slice, ...]]]:
    """Yield each open source and the bounds of its mapped cells. HDF5 reads an absent one as fill values."""
    if not getattr(dataset, "is_virtual", False):
        return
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
    h5py = import_extra("h5py", "hdf5")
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
