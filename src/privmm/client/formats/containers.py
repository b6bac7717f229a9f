"""Readers of the formats that hold named arrays: HDF5, Zarr and .npz."""

import os
import posixpath
import zipfile
from collections.abc import Container, Mapping
from contextlib import ExitStack, suppress
from functools import partial
from io import BufferedIOBase
from itertools import product
from pathlib import PurePosixPath
from typing import Any, BinaryIO, cast

import numpy as np
from numpy.typing import NDArray

from privmm.client.formats.arrays import NpyStream, create_slice_reader
from privmm.client.formats.columns import is_id_name, is_person_id_name
from privmm.client.formats.datasets import open_dataset
from privmm.client.formats.extras import import_extra
from privmm.client.formats.feature_coordinates import is_label_name, may_hold_features
from privmm.client.formats.hdf5_index import Hdf5Index, build_index, flatten_text, get_index
from privmm.client.formats.locations import Location
from privmm.client.formats.names import FEATURE_ID_NAME_PATTERN, format_label, format_names, is_counter
from privmm.client.formats.options import ReadOptions, ReadSettings
from privmm.client.formats.parallel import prepare_zarr_loop
from privmm.client.formats.source import MatrixReader
from privmm.client.formats.vectors import (
    Axis,
    add_auxiliary_labels,
    add_labels,
    add_selections,
    check_inherited_labels,
    find_other_vectors,
    get_selection_axis,
    get_shape,
    select_scale,
)
from privmm.client.formats.zarr_members import ReadableMembers
from privmm.client.formats.zarr_stores import allow_unlisted, check_http_group, check_metadata, clear_listings
from privmm.errors import InvalidInputError

_DIMENSION_ATTRIBUTES = ("_ARRAY_DIMENSIONS", "DIMENSION_LABELS", "DIMENSION_LIST")
_LABEL_OPTION_NAMES = ("row_ids", "column_names")
_SPARSE_COMPONENTS = ("data", "indices", "indptr", "offsets", "coords", "row", "col")
NETCDF_PLACEHOLDER = "This is a netCDF dimension but not a netCDF variable"


def open_hdf5(
    description: str, source: str | BinaryIO, options: ReadSettings, resources: ExitStack
) -> MatrixReader:
    h5py = import_extra("h5py", "hdf5")
    file = resources.enter_context(h5py.File(source, "r"))
    index = build_index(file)
    if any("pandas_type" in getattr(member, "attrs", ()) for member in index.members.values()):
        raise InvalidInputError(
            f"{description} is a pandas HDFStore. Pass pandas.read_hdf(path), or use Parquet."
        )
    path = _select_dataset(description, index.members, options)
    return _open_hdf5_member(description, path, file[path], index, options)


def _open_hdf5_member(
    description: str, path: str, array: Any, index: Hdf5Index, options: ReadSettings
) -> MatrixReader:
    """Of the other members, only the vectors that may be labels are opened."""
    members, file, broken_links = index.linked_members | index.members, array.file, index.broken_links
    shapes = [(length,) for length in get_shape(array)]
    vectors = {
        name: flatten_text(file[name])
        for name, member in members.items()
        if get_shape(member) in shapes or (len(get_shape(member)) == 1 and name in get_vector_names(options))
    }
    members = {
        name: member
        for name, member in (members | vectors).items()
        if name not in vectors or NETCDF_PLACEHOLDER not in str(getattr(member, "attrs", {}).get("NAME"))
    }
    reader = _open_member(description, path, members | {path: array}, options)
    for name in ("column_names", "row_ids"):
        if broken_links and getattr(reader, name) is None and options.get(name) is None:
            raise InvalidInputError(
                f"{description} has external links that cannot be read ({format_names(broken_links)}), "
                f"which may hold its labels. Restore their files, or set {name} to the labels or to False."
            )
    return reader


def open_zarr(location: Location, options: ReadSettings) -> MatrixReader:
    zarr = import_extra("zarr", "zarr")
    description = str(location)
    prepare_zarr_loop()
    if description.startswith(("http://", "https://")):
        from privmm.client.formats.http_stores import open_http_store

        node = zarr.open(open_http_store(description, cast(Any, location).path), mode="r")
    elif location.is_remote:
        # With a cached listing, a chunk that was written later is absent, and reads as the fill value.
        store = zarr.storage.FsspecStore.from_url(description, {"use_listings_cache": False}, read_only=True)
        node = zarr.open(store, mode="r")
    else:
        node = zarr.open(description, mode="r")
    if not isinstance(node, zarr.Group):
        return _open_zarr_array(description, node, options)
    members = list_zarr_members(node)
    path = _select_dataset(description, members, options)
    outer_coordinates, denied_names = _open_outer_coordinates(node.store, path, members)
    reader = _open_member(description, path, members | outer_coordinates, options, outer_coordinates)
    for axis in _find_unlabeled_axes(reader, options) if denied_names else ():
        if (name := get_dimension_names(members[path])[axis]) in denied_names:
            raise _create_denial_error(reader, name, axis)
    return reader


def _open_outer_coordinates(
    store: Any, path: str, members: Mapping[str, Any]
) -> tuple[dict[str, Any], set[str]]:
    """Open the coordinates that the array at `path` inherits from above `store`, a link to a subgroup.

    Also return the names of those that exist in a local directory, but are unreadable.
    """
    denied_names = set[str]()
    zarr, array, coordinates = import_extra("zarr", "zarr"), members[path], dict[str, Any]()
    store, name = _get_parent_store(store)
    with allow_unlisted():
        while store is not None and not name.endswith(".zarr"):
            for dimension, length in zip(get_dimension_names(array), array.shape, strict=True):
                is_unlabeled = not _resolve_vector(path, dimension, length, members)
                try:
                    group = open_zarr_node(store, array.metadata.zarr_format, use_consolidated=False)
                    vector = None if dimension in members else group.get(dimension)
                except PermissionError:
                    if not isinstance(store, zarr.storage.LocalStore):  # S3 may deny an absent key.
                        raise
                    is_needed = dimension and is_unlabeled and dimension not in coordinates
                    if is_needed and os.path.isdir(store.root / dimension):
                        denied_names.add(dimension)
                    continue
                if is_unlabeled and isinstance(vector, zarr.Array) and get_shape(vector) == (length,):
                    coordinates.setdefault(dimension, vector)
            store, name = _get_parent_store(store)
    return coordinates, denied_names


def open_zarr_node(store: Any, zarr_format: int, path: str | None = None, **arguments: Any) -> Any:
    """Open the root group or the member at `path`. Unlike a store, a StorePath is not reopened read-only."""
    zarr = import_extra("zarr", "zarr")
    open_node = zarr.open if path else zarr.open_group
    return open_node(
        store=zarr.storage.StorePath(store), path=path, mode="r", zarr_format=zarr_format, **arguments
    )


def list_zarr_members(root: Any) -> dict[str, Any]:
    """Consolidated metadata is a copy that a later write leaves stale, so each member's own is read."""
    open_node = partial(open_zarr_node, root.store, root.metadata.zarr_format)
    current_root = open_node(use_consolidated=False)
    members = {}
    with allow_unlisted():
        members = dict(current_root.members(max_depth=None, use_consolidated_for_children=False))
    if not members:
        members = {name: open_node(name) for name, _ in root.members(max_depth=None)}
    return {"": current_root} | dict(sorted(members.items()))


def _get_parent_store(store: Any) -> tuple[Any, str]:
    """Return the store of the directory that holds `store`, or None, and the name of `store` in it."""
    storage = import_extra("zarr", "zarr").storage
    if isinstance(store, storage.LocalStore) and (root := store.root.resolve()).name:
        return storage.LocalStore(root.parent, read_only=True), root.name
    if isinstance(store, storage.FsspecStore):
        parent_path, _, name = store.path.rstrip("/").rpartition("/")
        if parent_path and not parent_path.endswith("/"):
            return storage.FsspecStore(store.fs, read_only=True, path=parent_path), name
    return None, ""


def _open_zarr_group(store: Any, zarr_format: int) -> Any:
    """Without the right to list, S3 denies the request for an absent `.zmetadata`."""
    with allow_unlisted():
        return open_zarr_node(store, zarr_format)
    return open_zarr_node(store, zarr_format, use_consolidated=False)


def _find_denied_container(array: Any) -> tuple[Any, str] | None:
    """If the parent of `array` is denied, return the store of its `.zarr` ancestor, and its path there."""
    store, path = _get_parent_store(array.store)
    if store is None or path.endswith(".zarr"):
        return None
    with allow_unlisted():
        with suppress(FileNotFoundError):
            open_zarr_node(store, array.metadata.zarr_format, use_consolidated=False)
        return None
    while store is not None:
        parent_store, name = _get_parent_store(store)
        if name.endswith(".zarr"):
            return store, path
        store, path = parent_store, f"{name}/{path}"
    return None


def _open_zarr_array(description: str, array: Any, options: ReadSettings) -> MatrixReader:
    """An array that was opened by its own path is its store's root. Its groups end at a `.zarr` path."""
    path, zarr_format, root = array.path, array.metadata.zarr_format, None
    clear_listings(array.store)
    with allow_unlisted():
        if path:
            root = open_zarr_node(array.store, zarr_format)
        else:
            store, name = _get_parent_store(array.store)
            while store is not None and not name.endswith(".zarr"):
                root, path = _open_zarr_group(store, zarr_format), f"{name}/{path}".rstrip("/")
                store, name = _get_parent_store(store)
    members = {}
    with allow_unlisted():
        members = {} if root is None else list_zarr_members(root)
    store = (array if root is None else root).store
    if not path and (container := _find_denied_container(array)):
        store, path = container
    if path in members or not path:
        return _open_member(description, path, members | {path: array}, options)
    readable = ReadableMembers(store, zarr_format, root)
    readable.open_members(path)
    readable.open_coordinates(path, [*filter(None, get_dimension_names(array)), *_get_auxiliary_names(array)])
    reader = _open_member(description, path, readable.members | {path: array}, options)
    _check_denied_labels(reader, array, path, readable, options)
    return reader


def _find_unlabeled_axes(reader: MatrixReader, options: ReadSettings) -> list[int]:
    return [
        axis
        for axis, name in enumerate(_LABEL_OPTION_NAMES)
        if is_counter(getattr(reader, name) or ()) and options.get(name) is None
    ]


def _create_denial_error(reader: MatrixReader, name: str, axis: int) -> InvalidInputError:
    return InvalidInputError(
        f"{reader.description} has the coordinate {name!r}, to which its store denies access. "
        f"Get access, or set {_LABEL_OPTION_NAMES[axis]} to the labels or to False."
    )


def _check_denied_labels(
    reader: MatrixReader, array: Any, path: str, readable: ReadableMembers, options: ReadSettings
) -> None:
    """Refuse a denied coordinate of an unlabelled axis, and set `reader.may_hide_feature_labels`."""
    unlabeled_axes = _find_unlabeled_axes(reader, options)
    dimensions, auxiliary_names = get_dimension_names(array), _get_auxiliary_names(array)
    denied_names = [
        member.name
        for member in map(PurePosixPath, readable.find_denied_paths() if unlabeled_axes else ())
        if member.name and member.parent in PurePosixPath(path).parents
    ]
    for axis, name in product(unlabeled_axes, denied_names):
        if name == dimensions[axis] or (axis == 0 and name in auxiliary_names and is_person_id_name(name)):
            raise _create_denial_error(reader, name, axis)
    reader.may_hide_feature_labels = (0 if options.get("is_weights") else 1) in unlabeled_axes and (
        readable.has_unlisted_group
        or any(
            FEATURE_ID_NAME_PATTERN.fullmatch(name.removesuffix("s"))
            or (name in auxiliary_names and is_label_name(name) and not is_person_id_name(name))
            for name in denied_names
        )
    )
    # `upload` cannot tell whether the other side has labels. Labelled rows may be the features of weights.
    has_feature_rows = reader.row_ids and may_hold_features(0, [dimensions[0], *auxiliary_names], options)
    if reader.may_hide_feature_labels and "is_weights" not in options and not has_feature_rows:
        raise InvalidInputError(
            f"{reader.description} may have labels in its Zarr group, which cannot be listed or denies a "
            "member. Consolidate its metadata or get access. Or set column_names (for weights, row_ids) to "
            "the features' names, or column_names=False if it has none."
        )


def open_container_array(array: Any, options: ReadSettings) -> MatrixReader:
    """Open an HDF5 dataset or a Zarr array with the labels that it has when its file is opened."""
    path = (array.name or "").strip("/")
    if not hasattr(array, "file"):
        prepare_zarr_loop()
        current = check_metadata(array, set(map(posixpath.basename, get_vector_names(options))))
    if options.get("row_ids") is False and options.get("column_names") is False:
        return open_dataset(array, "The array", options)
    if hasattr(array, "file"):
        return _open_hdf5_member("The array", path, array, get_index(array.file), options)
    reader = _open_zarr_array("The array", array, options)
    _check_grown_axes(reader, array, current, options)
    return reader


def _check_grown_axes(reader: MatrixReader, array: Any, current: Any, options: ReadSettings) -> None:
    """Refuse an `array` that lacks labels because those in its store fit only the shape of `current`."""
    axes = {axis for axis in _find_unlabeled_axes(reader, options) if array.shape[axis] < current.shape[axis]}
    if not axes:
        return
    with suppress(InvalidInputError):  # The current labels may be ambiguous, or appended only in part.
        # The new cells need no chunks yet.
        current_reader = _open_zarr_array(reader.description, current, {**options, "raw_values": True})
        if axes.issubset(_find_unlabeled_axes(current_reader, options)):
            return
    raise InvalidInputError(
        f"The Zarr array {array.name!r} has grown since it was opened, so its labels no longer fit. "
        "Open it again, without consolidated metadata."
    )


def get_vector_names(options: ReadSettings) -> list[str]:
    return [
        value for value in (options.get("row_ids"), options.get("column_names")) if isinstance(value, str)
    ]


def _open_member(
    description: str,
    path: str,
    members: Mapping[str, Any],
    options: ReadSettings,
    outer_names: Container[str] = (),
) -> MatrixReader:
    """Open an array, with the labels in other members and in its own and the groups' attributes.

    `outer_names` are the members that lie above the container's root.
    """
    array = members[path]
    reader = open_dataset(array, description, options)
    for member in members.values():
        if hasattr(member, "store_path") and not hasattr(member, "shape"):
            check_http_group(member, array.shape)
    attributes = {
        posixpath.join(owner_path, name): np.array(value, object)
        for owner_path, owner in members.items()
        if owner_path == path or not hasattr(owner, "shape")
        for name, value in owner.attrs.items()
        if name not in _DIMENSION_ATTRIBUTES and isinstance(value, list | tuple | np.ndarray)
    }
    vectors = {name: value for name, value in attributes.items() if value.ndim == 1} | dict(members)
    # An option may name the array's own attribute without the array's path.
    paths = {
        name: posixpath.join(path, value)
        for name in ("row_ids", "column_names")
        if isinstance(value := options.get(name), str) and value in array.attrs and value not in members
    }
    coordinates = _get_coordinates(path, members, options)
    add_labels(reader, path, vectors, coordinates, cast(Any, {**options, **paths}))
    auxiliary_coordinates = _get_auxiliary_coordinates(path, members)
    axes = [
        Axis(
            getattr(coordinates[axis], "name", None) or name,
            coordinates[axis],
            auxiliary_coordinates[axis],
            _get_other_vectors(path, members, axis, options),
        )
        for axis, name in enumerate(get_dimension_names(array))
    ]
    add_auxiliary_labels(reader, axes, options)
    if (index := get_selection_axis(options)) is not None:
        candidates = _get_other_vectors(path, vectors, index, options, includes_ambiguous=True)
        add_selections(reader, axes[index], candidates, options)
    for axis, dimension in enumerate(() if hasattr(array, "dims") else get_dimension_names(array)):
        group = posixpath.dirname(path)
        is_inherited = dimension in outer_names or posixpath.join(group, dimension) not in members
        if coordinates[axis] is not None and is_inherited:
            # An ancestor without a matrix has its coordinates only for its groups.
            is_shared = dimension not in outer_names and not any(
                len(get_shape(member)) > 1 and PurePosixPath(name).parent in PurePosixPath(group).parents
                for name, member in members.items()
            )
            is_row_id_name = is_person_id_name if is_shared else is_id_name
            own_vectors = {
                name: member
                for name, member in members.items()
                if name not in outer_names
                if posixpath.dirname(name) == group and get_shape(member) == (array.shape[axis],)
                if name in auxiliary_coordinates[axis]
                or (
                    (member.dtype.kind in "OSTU" or is_row_id_name(posixpath.basename(name)))
                    and get_dimension_names(member) == [dimension]
                )
            }
            check_inherited_labels(reader, axis, own_vectors, options)
    reader.vector_names = {
        *reader.vector_names,
        *(name for name in array.attrs if posixpath.join(path, name) in vectors),
    }
    return reader


def _get_coordinates(path: str, members: Mapping[str, Any], options: ReadSettings) -> list[Any]:
    """Return the vector that the format attaches to each axis of the array at `path`, or None."""
    array = members[path]
    if hasattr(array, "dims"):
        return [
            select_scale(
                {
                    scale.name: flatten_text(scale)
                    for scale in dimension.values()
                    if NETCDF_PLACEHOLDER not in str(scale.attrs.get("NAME"))
                },
                holds_patients=axis == 0 and not options.get("is_weights"),
            )
            for axis, dimension in enumerate(array.dims)
        ]
    axes = zip(get_dimension_names(array), array.shape, strict=True)
    return [members.get(_resolve_vector(path, name, length, members) or "/") for name, length in axes]


def _get_auxiliary_coordinates(path: str, members: Mapping[str, Any]) -> list[dict[str, Any]]:
    """Return for each axis, by path, its vectors among those that the attribute `coordinates` lists."""
    array = members[path]
    return [
        {
            vector_path: members[vector_path]
            for name in _get_auxiliary_names(array)
            if (vector_path := _resolve_vector(path, name, length, members))
            and get_shape(members[vector_path]) == (length,)
            and (not dimension or get_dimension_names(members[vector_path])[0] in ("", dimension))
        }
        for dimension, length in zip(get_dimension_names(array), array.shape, strict=True)
    ]


def _get_other_vectors(
    path: str, members: Mapping[str, Any], axis: int, options: ReadSettings, includes_ambiguous: bool = False
) -> dict[str, Any]:
    """Return the vectors along `axis`: those of its dimension in the array's group, and those of none."""
    array = members[path]
    dimension = get_dimension_names(array)[axis]
    owned_vectors = find_other_vectors(path, array.shape, members, axis, options, includes_ambiguous)
    return {
        name: member
        for name, member in members.items()
        if get_shape(member) == (array.shape[axis],)
        if (own_dimension := get_dimension_names(member)[0]) in ("", dimension)
        if name in owned_vectors or (own_dimension and posixpath.dirname(name) == posixpath.dirname(path))
    }


def _get_auxiliary_names(array: Any) -> list[str]:
    return format_label(array.attrs.get("coordinates", "")).split()


def get_dimension_names(array: Any) -> list[str]:
    """An axis without a name has the empty one."""
    if hasattr(array, "dims"):
        return [dimension[0].name if len(dimension) else "" for dimension in array.dims]
    names = None
    if hasattr(array, "attrs"):
        names = array.attrs.get("_ARRAY_DIMENSIONS") or getattr(array.metadata, "dimension_names", None)
    return [name or "" for name in names or [""] * array.ndim]


def _resolve_vector(path: str, name: str, length: int, members: Mapping[str, Any]) -> str | None:
    """Return the path of `name` beside `path`, or else in the nearest ancestor where it has `length`."""
    for depth, group in enumerate(PurePosixPath(path).parents if name else ()):
        vector_path = posixpath.normpath(group / name).lstrip("/")
        if vector_path in members and (not depth or get_shape(members[vector_path]) == (length,)):
            return vector_path
    return None


def open_npz(description: str, file: BinaryIO, options: ReadSettings, resources: ExitStack) -> MatrixReader:
    archive = resources.enter_context(zipfile.ZipFile(file))
    names = [name.removesuffix(".npy") for name in archive.namelist() if name.endswith(".npy")]

    members = {
        name: NpyStream(cast(BufferedIOBase, resources.enter_context(archive.open(f"{name}.npy"))))
        for name in names
    }
    for member in members.values():
        if member.dtype.kind in "SU" and len(member.shape) == 2 and 1 in member.shape:
            member.shape = (member.shape[0] * member.shape[1],)
    if {"format", "shape", "data"} <= members.keys():
        path, reader = "data", _open_sparse_members(description, members)
    else:
        path = _select_dataset(description, members, options)
        reader = members[path].open_matrix(description, spool_resources=resources)
    vectors = {
        name: member.read_array()
        for name, member in members.items()
        if len(member.shape) == 1
        if member.dtype.kind in "SU"
        or ((is_id_name(name) or is_label_name(name)) and name not in _SPARSE_COMPONENTS)
        or any(name == value for value in options.values() if isinstance(value, str))
    }
    matrices = {name: member for name, member in members.items() if len(member.shape) == 2}
    add_labels(reader, path, vectors | matrices, [None, None], options)
    shape = (reader.row_count or 0, reader.column_count)
    others = (find_other_vectors(path, shape, vectors | matrices, axis, options) for axis in (0, 1))
    axes = [Axis("", None, {}, vectors) for vectors in others]
    add_auxiliary_labels(reader, axes, options)
    if (index := get_selection_axis(options)) is not None:
        components = () if path in matrices else (*_SPARSE_COMPONENTS, "shape")
        for name in sorted(members.keys() - {*vectors, *components}):
            if members[name].shape == (shape[index],) and members[name].dtype.kind in "iuf":
                with suppress(Exception):  # A corrupt vector does not invalidate the matrix.
                    vectors[name] = members[name].read_array()
        candidates = find_other_vectors(
            path, shape, vectors | matrices, index, options, includes_ambiguous=True
        )
        add_selections(reader, axes[index], candidates, options)
    return reader


def _open_sparse_members(description: str, members: Mapping[str, NpyStream]) -> MatrixReader:
    sparse = import_extra("scipy.sparse", "sparse")
    layout, shape = members["format"].read_array().astype(str), tuple(members["shape"].read_array().tolist())
    if layout != "csr":  # scipy.sparse.load_npz would parse the headers with NumPy.
        arrays = [members[name].read_array() for name in _SPARSE_COMPONENTS if name in members]
        components = (arrays[0], tuple(arrays[1:])) if "row" in members else tuple(arrays)
        return open_sparse(getattr(sparse, f"{layout}_array")(components, shape=shape), description)
    data, indices, offsets = members["data"], members["indices"], members["indptr"]
    row_offsets = offsets.read_array()
    if row_offsets[0] != 0 or row_offsets[-1] > data.shape[0] or (np.diff(row_offsets) < 0).any():
        raise InvalidInputError(
            f"{description} is corrupt: indptr does not match data. Save the matrix again."
        )

    def read_rows(start: int, stop: int) -> NDArray[Any]:
        block_offsets = row_offsets[start : stop + 1] - row_offsets[start]
        count = int(block_offsets[-1])
        components = (data.read_elements(count), indices.read_elements(count), block_offsets)
        return _densify(sparse.csr_array(components, shape=(stop - start, shape[1])))

    return create_slice_reader(description, shape, data.dtype, read_rows)


def open_sparse(matrix: Any, description: str = "The sparse matrix") -> MatrixReader:
    """Open a SciPy sparse matrix. Any format but CSR is first copied to CSR."""
    if hasattr(matrix, "check_format"):
        matrix.check_format(full_check=True)
    rows = matrix.tocsr()
    return create_slice_reader(
        description, matrix.shape, matrix.dtype, lambda start, stop: _densify(rows[start:stop])
    )


def _densify(rows: Any) -> NDArray[Any]:
    rows.check_format(full_check=True)  # toarray does not check the range of indices.
    return np.asarray(rows.toarray())


def _select_dataset(description: str, members: Mapping[str, Any], options: ReadOptions) -> str:
    dataset = options.get("dataset")
    matrix_names = [name for name, member in members.items() if len(get_shape(member)) == 2]
    if not matrix_names:
        raise InvalidInputError(f"{description} holds no 2-dimensional array.")
    if dataset is None and "X/indptr" in members:  # AnnData's other matrices are derived from X.
        raise InvalidInputError(
            f"{description} stores 'X' as a sparse matrix. Load it and pass the SciPy matrix, or set dataset "
            f"to one of {format_names(matrix_names)}."
        )
    if dataset is None and len(matrix_names) == 1:
        return matrix_names[0]
    if dataset is not None and dataset.strip("/") in matrix_names:
        return dataset.strip("/")
    problem = "several 2-dimensional arrays" if dataset is None else f"no 2-dimensional array {dataset!r}"
    raise InvalidInputError(
        f"{description} holds {problem}. Set dataset to one of {format_names(matrix_names)}."
    )
