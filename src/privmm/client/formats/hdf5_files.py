"""Readers of HDF5 files, which include netCDF 4 files, and of open h5py datasets."""

import posixpath
from contextlib import ExitStack, nullcontext
from functools import partial
from itertools import accumulate, islice
from pathlib import Path
from types import SimpleNamespace
from typing import Any, BinaryIO

import h5py

from privmm.client.formats.containers import (
    MAX_SIBLING_COUNT,
    PACKING_ATTRIBUTES,
    Container,
    add_labels,
    find_anndata_index,
    get_vector_length,
    open_member_or_attribute,
    select_dataset,
)
from privmm.client.formats.hdf5_sources import Hdf5Decoder
from privmm.client.formats.options import ReadSettings
from privmm.client.formats.source import MatrixReader
from privmm.errors import InvalidInputError

_NETCDF_PLACEHOLDER = "This is a netCDF dimension but not a netCDF variable"
_FORMAT_ATTRIBUTES = PACKING_ATTRIBUTES | {
    *("CLASS", "NAME", "REFERENCE_LIST", "DIMENSION_LIST", "DIMENSION_LABELS"),
    *("_NCProperties", "_Netcdf4Coordinates", "_Netcdf4Dimid", "_nc3_strict"),
}


def open_hdf5(
    description: str, source: str | BinaryIO, options: ReadSettings, resources: ExitStack
) -> MatrixReader:
    with Path(source).open("rb") if isinstance(source, str) else nullcontext(source) as stream:
        if stream.read(3) == b"CDF":
            raise InvalidInputError(
                f"{description} is a netCDF 3 file. Pass its variable, as netCDF4.Dataset(path)[name], "
                "or save it as netCDF 4."
            )
    file = resources.enter_context(h5py.File(source, "r"))
    object_paths, link_names = [""], list[bytes]()
    file.visit(object_paths.append)
    objects = {path: _describe_member(file[path or "/"]) for path in object_paths}
    if any("pandas_type" in member.attribute_lengths for member in objects.values()):
        raise InvalidInputError(
            f"{description} is a pandas HDFStore. Pass pandas.read_hdf(path), or use Parquet."
        )
    dataset = file[select_dataset(description, objects, options)]
    # `visit` reports each object once, and skips soft and external links.
    file.id.links.visit(link_names.append)
    link_paths = (name.decode(errors="surrogateescape") for name in link_names)
    links = {path: _describe_member(_open_member(file, path)) for path in link_paths if path not in objects}
    for link in links.values():  # A broken link, or one to a group, may also lead to labels.
        link.shape = link.shape or ()
    return _open_matrix(description, dataset, objects | links, options, is_fully_listed=True)


def open_hdf5_dataset(variable: Any, options: ReadSettings) -> MatrixReader:
    """`variable` is an h5py dataset or an h5netcdf variable."""
    dataset = getattr(variable, "_h5ds", variable)
    if dataset.shape != variable.shape:  # Another variable extended a dimension.
        raise InvalidInputError(
            f"The variable has shape {variable.shape}, but only {dataset.shape} was written. Write the rest."
        )
    file, matrix_path = dataset.file, _get_path(dataset)
    group_path = posixpath.dirname(matrix_path)
    sibling_names = islice(file[group_path or "/"], MAX_SIBLING_COUNT)
    paths = [group_path, matrix_path, *(posixpath.join(group_path, name) for name in sibling_names)]
    members = {path: _describe_member(_open_member(file, path)) for path in paths}
    return _open_matrix("The array", dataset, members, options, is_fully_listed=False)


def _open_matrix(
    description: str, dataset: Any, members: dict[str, Any], options: ReadSettings, is_fully_listed: bool
) -> MatrixReader:
    reader = Hdf5Decoder(dataset, description, options).open_matrix()
    matrix_path, open_member = _get_path(dataset), partial(_open_member, dataset.file)
    lengths = {
        path: get_vector_length(member)
        for path, member in members.items()
        if member.shape is not None and path != matrix_path
    }
    for path, member in members.items():
        lengths |= {posixpath.join(path, name): length for name, length in member.attribute_lengths.items()}
    coordinate_paths = []
    for axis in (0, 1):
        scales = _open_scales(dataset, axis)
        lengths |= {_get_path(scale): get_vector_length(scale) for scale in scales}
        coordinate_paths.append(
            _find_coordinate(scales, matrix_path) or find_anndata_index(open_member, matrix_path, axis)
        )
    open_vector = partial(open_member_or_attribute, open_member)
    container = Container(
        lengths, open_vector, is_fully_listed, coordinate_paths, matrix_path, Hdf5Decoder.read_vector
    )
    return add_labels(reader, container, options)


def _get_path(member: Any) -> str:
    return str(member.name or "").strip("/")


def _open_member(file: Any, path: str) -> Any:
    """Return None if `path` is absent, or is behind an external link of a downloaded file."""
    if file.driver == "fileobj":
        for prefix in accumulate(filter(None, path.split("/")), posixpath.join):
            if isinstance(file.get(prefix, getlink=True), h5py.ExternalLink):
                return None
    return file.get(path or "/")


def _describe_member(member: Any) -> SimpleNamespace:
    """Return a summary that holds no handle. Its `shape` is None unless `member` holds data."""
    shape = None if _is_placeholder(member) else getattr(member, "shape", None)
    return SimpleNamespace(
        shape=shape,
        dtype=member.dtype if shape else None,
        attribute_lengths={} if member is None else _read_attribute_lengths(member),
    )


def _read_attribute_lengths(member: Any) -> dict[str, int | None]:
    # Iterating over `attrs` reads the creation properties, which can crash HDF5 (see `read_vector`).
    names: list[bytes] = []
    h5py.h5a.iterate(member.id, names.append)
    lengths = {name.decode(errors="replace"): get_vector_length(member.attrs.get_id(name)) for name in names}
    return {name: length for name, length in lengths.items() if name not in _FORMAT_ATTRIBUTES}


def _is_placeholder(member: Any) -> bool:
    """netCDF stores an empty dimension scale for each dimension that has no coordinate."""
    return _NETCDF_PLACEHOLDER in str(getattr(member, "attrs", {}).get("NAME"))


def _open_scales(dataset: Any, axis: int) -> list[Any]:
    try:
        return [scale for scale in dataset.dims[axis].values() if not _is_placeholder(scale)]
    except (KeyError, RuntimeError, ValueError, OSError):  # A copy or a deletion leaves stale references.
        return []


def _find_coordinate(scales: list[Any], matrix_path: str) -> str | None:
    if len(scales) != 1:
        return None
    path = _get_path(scales[0])
    # A netCDF writer attaches an ancestor group's coordinate by name alone, even to another cohort.
    is_sibling = posixpath.dirname(path) == posixpath.dirname(matrix_path)
    return path if is_sibling or "_Netcdf4Dimid" not in scales[0].attrs else None
