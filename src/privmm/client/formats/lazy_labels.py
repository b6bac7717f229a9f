"""The check that a store still has the labels and the packing that xarray loaded when it opened it."""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager, suppress
from importlib import import_module
from importlib.util import find_spec
from itertools import groupby, product
from pathlib import Path, PurePosixPath
from typing import Any, NamedTuple

import numpy as np
import pandas
from xarray import Variable, open_dataset
from xarray.coders import CFDatetimeCoder, CFTimedeltaCoder
from xarray.conventions import decode_cf_variable, encode_cf_variable

from privmm.client.formats.containers import (
    NETCDF_PLACEHOLDER,
    get_dimension_names,
    list_zarr_members,
    open_zarr_node,
)
from privmm.client.formats.feature_coordinates import find_counter_start
from privmm.client.formats.hdf5_index import join_characters
from privmm.client.formats.lazy_positions import AxisSelection
from privmm.client.formats.netcdf_variables import open_store_group
from privmm.client.formats.vectors import get_shape
from privmm.client.formats.zarr_stores import allow_unlisted
from privmm.errors import InvalidInputError

CODING_ATTRIBUTES = ("units", "calendar", "scale_factor", "add_offset", "_Unsigned")
MASK_ATTRIBUTES = ("_FillValue", "missing_value")


class StoredVector(NamedTuple):
    """Raw `values` and their `CODING_ATTRIBUTES`. Only a Zarr vector has a `name` and a `dimension`."""

    values: Any
    attributes: dict[str, Any]
    name: str = ""
    dimension: str = ""


def check_packings(packings: Sequence[tuple[Any, Mapping[str, Any]]]) -> None:
    """Each item has a backend and the packing that xarray applies to it. `check_metadata` covers Zarr."""
    for store, items in groupby(packings, lambda packing: getattr(packing[0], "datastore", None)):
        if store is None:
            continue
        with _open_variables(store) as (variables, *_):
            for (backend, applied), name in product(items, ("scale_factor", "add_offset")):
                stored = _get_attribute(variables.get(backend.variable_name), name)
                if applied.get(name) is not None and stored is not None and np.any(applied[name] != stored):
                    raise InvalidInputError(
                        f"The xarray variable {backend.variable_name!r} was opened with the {name} "
                        f"{applied[name]}, but its file now has {stored}. Open it again."
                    )


def check_labels(coordinate: Any, selections: Sequence[AxisSelection]) -> None:
    """`selections` are those of the axis that `coordinate` labels."""
    encoding = coordinate.encoding
    stores = [getattr(selection.backend, "datastore", None) for selection in selections]
    # Labels that the user calculated have no encoding.
    if "dtype" not in encoding or len(encoding.get("original_shape", [0])) > 1 + (
        "char_dim_name" in encoding
    ):
        return
    if "source" in encoding and encoding["source"] not in [
        getattr(store, "_filename", None) for store in stores
    ]:
        return
    for selection in selections:
        dimensions = _get_dimensions(selection.backend)
        dimension = dimensions[selection.stored_axis]
        if list(encoding.get("preferred_chunks", [dimension]))[:1] != [dimension]:
            continue
        # A single row has one position along both stored axes, so only the encoding shows which is its own.
        is_single = len(selection.positions) == 1
        is_along_axis = "preferred_chunks" in encoding if is_single else np.ptp(selection.positions)
        if dimension not in coordinate.dims and (coordinate.dims[0] in dimensions or not is_along_axis):
            continue  # It is another axis of the stored array.
        names = [str(coordinate.name), *([dimension] if coordinate.name in coordinate.dims else [])]
        if dimension != coordinate.name and dimension in coordinate.coords and coordinate[dimension].ndim:
            # After `swap_dims`, the stored dimension's coordinate remains, and shows a rewrite.
            check_labels(coordinate.coords[dimension], [selection])
            names = names[:1]
        stored = next(_read_vectors(selection, names), None)
        labels = coordinate.variable.to_base_variable()[selection.indexes]
        values = None if stored is None else _decode_vector(stored, labels)
        if values is not None and _has_labels(values, selection, labels):
            continue
        # The user may have replaced a counter, or labelled the axis with another variable of the store.
        if (
            stored is None
            or _is_replaced_counter(values, labels)
            or _has_raw_labels(stored, selection, labels)
        ):
            differs = _are_moved(selection, labels, dimension, dimension in coordinate.coords)
        else:
            vectors = (_decode_vector(vector, labels) for vector in _read_vectors(selection))
            differs = not any(_has_labels(vector, selection, labels) for vector in vectors)
        if differs:
            raise InvalidInputError(
                f"The xarray coordinate {coordinate.name!r} differs from the one in its store, which may "
                "have been rewritten since it was opened. Open it again. If you moved its labels on "
                "purpose, call drop_encoding()."
            )


def _is_replaced_counter(vector: Any, labels: Any) -> bool:
    values = vector.values.tolist()
    return find_counter_start(values) is not None and set(values).isdisjoint(labels.values.tolist())


def _are_moved(selection: AxisSelection, labels: Any, dimension: str, has_dimension_coordinate: bool) -> bool:
    """Return whether a Zarr store has all `labels` in a vector of any name, at other positions only.

    Labels that it lacks may come from another store, and those of a matrix's column come from no vector.
    """
    backend, is_moved = selection.backend, False
    if hasattr(backend, "datastore") or len(labels.encoding.get("preferred_chunks", ())) != 1:
        return False
    label_counts = Counter(_list_values(labels[np.unique(selection.positions, return_index=True)[1]]))
    with suppress(Exception):  # The matrix needs neither a listing nor these vectors, so none may refuse it.
        for stored in _read_zarr_vectors(backend.get_array(), [], backend.shape[selection.stored_axis]):
            vector = _decode_vector(stored, labels)
            if label_counts <= Counter(values := _list_values(vector)):
                if _has_labels(vector, selection, labels):
                    return False
                # Sorting turns the IDs 1..N into a counter.
                may_hold_ids = stored.dimension == dimension and not (
                    stored.name == dimension and has_dimension_coordinate
                )
                is_moved |= may_hold_ids or find_counter_start(values) is None
    return is_moved


def _decode_vector(stored: StoredVector, labels: Any) -> Any:
    """Apply the decoders of `labels` to `stored`, with its own attributes, which a rewrite may change."""
    encoding, kind = labels.encoding, labels.dtype.kind
    attributes = {name: value for name, value in stored.attributes.items() if name in encoding}
    # xarray warns about a NaN fill value on an integer vector.
    attributes |= {
        name: encoding[name] for name in MASK_ATTRIBUTES if np.all(pandas.notna(encoding.get(name)))
    }
    time_unit: Any = np.datetime_data(labels.dtype)[0] if kind in "mM" else "ns"
    with suppress(ValueError, TypeError, OverflowError):
        return decode_cf_variable(
            stored.name,
            Variable(labels.dims, stored.values, attributes),
            concat_characters=False,
            decode_times=CFDatetimeCoder(use_cftime=kind == "O" or None, time_unit=time_unit),
            decode_timedelta=kind == "m" and CFTimedeltaCoder(time_unit, decode_via_units=True),
        ).load()
    return Variable(labels.dims, stored.values)


def _list_values(variable: Any) -> list[Any]:
    # NumPy lists nanosecond times as integers.
    values = pandas.Index(variable.values) if variable.dtype.kind in "mM" else variable.values
    return [_decode_text(item) for item in values.tolist()]


def _decode_text(value: Any) -> Any:
    return value.decode(errors="replace") if isinstance(value, bytes) else value


def _has_labels(vector: Any, selection: AxisSelection, labels: Any) -> bool:
    if selection.positions.max() >= len(vector):
        return False
    stored = pandas.Index(_list_values(vector[selection.positions]), object)
    return bool(stored.equals(pandas.Index(_list_values(labels), object)))


def _has_raw_labels(stored: StoredVector, selection: AxisSelection, labels: Any) -> bool:
    """Return whether `labels` encode to `stored`, as after `decode_cf` with attributes that the user set."""
    applied = _decode_vector(stored, labels).encoding
    if any(np.any(applied[name] != labels.encoding[name]) for name in CODING_ATTRIBUTES if name in applied):
        return False
    return _has_labels(Variable(labels.dims, stored.values), selection, encode_cf_variable(labels))


def _get_attribute(variable: Any, name: str) -> Any:
    return variable.attrs.get(name) if hasattr(variable, "attrs") else getattr(variable, name, None)


def _read_coding_attributes(variable: Any) -> dict[str, Any]:
    """h5py returns text as bytes, and a number as an array."""
    values = {name: _get_attribute(variable, name) for name in CODING_ATTRIBUTES}
    scalars = {
        name: np.ravel(value)[0] if isinstance(value, np.ndarray) and value.size else value
        for name, value in values.items()
    }
    return {name: _decode_text(value) for name, value in scalars.items() if value is not None}


def _get_dimensions(backend: Any) -> list[str]:
    if not hasattr(backend, "datastore"):
        return get_dimension_names(backend.get_array())
    with open_store_group(backend.datastore) as group:
        return list(group.variables[backend.variable_name].dimensions)


def _read_vectors(selection: AxisSelection, names: Sequence[str] = ()) -> Iterator[StoredVector]:
    """Yield the vectors with one of `names`, by default all, from the array's group and its ancestors."""
    if hasattr(backend := selection.backend, "datastore"):
        return iter(_read_netcdf_vectors(backend, list(dict.fromkeys(names))))
    return _read_zarr_vectors(backend.get_array(), list(dict.fromkeys(names)))


def _read_netcdf_vectors(backend: Any, names: list[str]) -> list[StoredVector]:
    vectors = []
    with _open_variables(backend.datastore) as mappings:
        for variable in (variables.get(name) for variables in mappings for name in names or variables):
            if len(shape := get_shape(variable)) == 1:
                if NETCDF_PLACEHOLDER not in str(getattr(variable, "attrs", {}).get("NAME")):
                    vectors.append(StoredVector(np.array(variable[:]), _read_coding_attributes(variable)))
            elif len(shape) == 2 and np.asarray(variable[:1]).dtype.kind in "SU":
                values = np.ma.filled(variable[:], b"")
                vectors.append(
                    StoredVector(join_characters(values.copy()) if values.ndim == 2 else values, {})
                )
    return vectors


@contextmanager
def _open_variables(store: Any) -> Iterator[list[Any]]:
    """Yield the variables of the group of `store` and of each ancestor, by name.

    The caches of an open file hide that it was overwritten in place, so it is opened again. HDF5 shares them
    among all handles of a path, but not with a file object.
    """
    with open_store_group(store) as group, ExitStack() as resources:
        groups = [group]
        while (parent := getattr(groups[-1], "parent", None)) is not None and hasattr(parent, "variables"):
            groups.append(parent)
        path, stream, signature = next(iter(getattr(store._manager, "_args", ())), None), None, b""
        if isinstance(path, str) and store._manager._mode == "r" and _has_descriptor(path):
            stream = resources.enter_context(Path(path).open("rb"))
            signature = stream.peek()[:4]
        if signature == b"\x89HDF" and find_spec("h5py"):
            file = resources.enter_context(import_module("h5py").File(stream, "r"))
            yield [file[item.path if hasattr(item, "filepath") else item.name] for item in groups]
        elif signature in (b"CDF\x01", b"CDF\x02") and find_spec("scipy"):
            yield [
                resources.enter_context(open_dataset(str(path), engine="scipy", decode_cf=False)).variables
            ]
        else:
            yield [item.variables for item in groups]


def _has_descriptor(path: str) -> bool:
    """Return whether this process has the file at `path` open, and not merely one that it replaced."""
    for link in Path("/proc/self/fd").glob("*"):
        with suppress(OSError):
            if link.samefile(path):
                return True
    return False


def _read_zarr_vectors(array: Any, names: list[str], length: int | None = None) -> Iterator[StoredVector]:
    zarr_format, members = array.metadata.zarr_format, []
    for path in (str(group / name) for group in PurePosixPath(array.path).parents for name in names):
        with allow_unlisted():
            members.append(open_zarr_node(array.store, zarr_format, path))
    if not names:
        members = list(list_zarr_members(open_zarr_node(array.store, zarr_format)).values())
    vectors = (member for member in members if len(get_shape(member)) == 1)
    return (
        StoredVector(
            vector[:], _read_coding_attributes(vector), vector.basename, get_dimension_names(vector)[0]
        )
        for vector in vectors
        if length in (None, vector.shape[0])
    )
