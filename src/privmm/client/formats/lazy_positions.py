"""The stored cells behind a lazy xarray variable, traced through xarray's wrappers and Dask's graph."""

import copy
from collections.abc import Callable, Iterator, Sequence
from graphlib import TopologicalSorter
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xarray import Variable
from xarray.core import indexing

_SELECTIONS = {"getitem", "shuffle", "transpose", "rechunk", "concatenate", "stack"}
_ARITHMETIC_OPERATIONS = {"astype", "add", "sub", "mul", "truediv", "neg", "round"}
_INDEXING_WRAPPERS = (
    indexing.LazilyIndexedArray,
    indexing.LazilyVectorizedIndexedArray,
    indexing.ImplicitToExplicitIndexingAdapter,
)


class AxisSelection(NamedTuple):
    """The `indexes` along a variable's `axis` come from the `positions` along `stored_axis` of `backend`."""

    axis: int
    indexes: NDArray[Any]
    backend: Any
    stored_axis: int
    positions: NDArray[Any]


def is_wrapper(data: Any) -> bool:
    """xarray has no public way to a variable's backend. Each of its lazy wrappers holds an `array`."""
    return type(data).__module__.startswith("xarray.") and hasattr(data, "array")


def map_layer(layer: Any, replace: Callable[[Any], Any]) -> dict[Any, Any]:
    """Return the tasks of a Dask `layer`, with `replace` applied to each object that may be a wrapper."""
    if hasattr(layer, "indices"):  # With inline_array, the data is an argument of a Blockwise layer.
        layer = copy.copy(layer)
        layer.indices = tuple((replace(argument), axes) for argument, axes in layer.indices)
        vars(layer).pop("_cached_dict", None)
    return {key: replace(task) for key, task in layer.items()}


def rebuild_array(data: Any, tasks: dict[Any, Any]) -> Any:
    rebuild, arguments = data.__dask_postpersist__()
    return rebuild(tasks, *arguments)


def _get_operation(layer_name: str) -> str:
    return layer_name.partition("-")[0]


def _get_operands(graph: Any, name: str) -> list[str]:
    """Return the inputs of the elementwise layer `name` that have its axes and its chunks."""
    layer = graph.layers[name]
    return [
        argument
        for argument, axes in getattr(layer, "indices", ())
        if axes == layer.output_indices and argument in graph.layers
        if tuple(layer.numblocks[argument]) == tuple(layer.dims[axis] for axis in axes)
    ]


def find_unmasked_layers(data: Any) -> set[str]:
    """Return the layers whose cells reach the Dask array `data` with no step that may replace a number."""
    graph, names, pending_names = data.__dask_graph__(), set[str](), [data.name]
    while pending_names:
        if (name := pending_names.pop()) in names:
            continue
        names |= {name, f"original-{name}"}
        operation, operands = _get_operation(name), _get_operands(graph, name)
        if operation in _SELECTIONS:
            pending_names += graph.dependencies[name]
        elif operation in _ARITHMETIC_OPERATIONS and (operation != "mul" or len(operands) == 1):
            # A second factor may be a mask.
            pending_names += operands
        elif operation == "where" and operands and _get_operation(operands[0]) == "invert":
            masks = [mask for mask in graph.dependencies[operands[0]] if _get_operation(mask) == "isnan"]
            if masks and _get_operands(graph, masks[0]) == operands[1:2]:  # fillna
                pending_names += operands[1:2]
    return names


def trace_selections(data: Any, backends: Sequence[Any]) -> Iterator[AxisSelection]:
    """Evaluate `data` on positions instead of values. Yield nothing for cells whose origin is unknown."""
    if data.ndim not in (1, 2) or 0 in data.shape:
        return
    for stored_axis in range(max((backend.ndim for backend in backends), default=0)):
        sources = [backend for backend in backends if stored_axis < backend.ndim]
        offsets = np.cumsum([1, *(source.shape[stored_axis] for source in sources)])  # 0 is unknown.
        codes_by_id = {}
        for source, start, stop in zip(sources, offsets, offsets[1:], strict=False):
            codes = np.arange(start, stop, dtype=np.min_scalar_type(offsets[-1]))
            shape = [-1 if axis == stored_axis else 1 for axis in range(source.ndim)]
            codes_by_id[id(source)] = np.broadcast_to(codes.reshape(shape), source.shape)
        trace = _trace_graph if hasattr(data, "__dask_graph__") else _trace_wrappers
        if (traced := trace(data, codes_by_id)) is data:
            continue
        try:
            lines = list(_read_lines(Variable(("row", "column")[: data.ndim], traced), offsets))
        except (IndexError, ValueError):  # A function of the user's changed the shape of a block.
            continue
        for axis, line in lines if all(line.shape == (data.shape[axis],) for axis, line in lines) else ():
            source_numbers = np.searchsorted(offsets, line, "right")
            for number in filter(None, np.unique(source_numbers)):
                indexes = np.flatnonzero(source_numbers == number)
                positions = line[indexes].astype(int) - offsets[number - 1]
                yield AxisSelection(axis, indexes, sources[number - 1], stored_axis, positions)


def _read_lines(codes: Any, offsets: NDArray[Any]) -> Iterator[tuple[int, NDArray[Any]]]:
    """Yield lines along each axis that together cross every source. `offsets` has each one's first code."""

    def read_cells(selection: Any) -> Any:
        return selection.compute(scheduler="synchronous").values

    if codes.ndim == 1:
        yield 0, read_cells(codes)
        return
    first_lines = read_cells(codes[:, :1]).ravel(), read_cells(codes[:1]).ravel()
    for axis, line in enumerate(first_lines):
        yield axis, line
        starts = np.unique(np.searchsorted(offsets, line, "right"), return_index=True)[1]
        if len(starts := np.sort(starts)[1:]):
            for other_line in read_cells(codes[:, starts]).T if axis else read_cells(codes[starts]):
                yield 1 - axis, other_line


def _trace_wrappers(data: Any, codes_by_id: dict[int, Any]) -> Any:
    """Return the selections of `data` applied to its backend's codes, or `data` itself if it has none."""
    if id(data) in codes_by_id:
        return indexing.NumpyIndexingAdapter(codes_by_id[id(data)])  # type: ignore[no-untyped-call]
    if not is_wrapper(data) or (inner := _trace_wrappers(data.array, codes_by_id)) is data.array:
        return data
    if not isinstance(data, _INDEXING_WRAPPERS):
        return inner if inner.shape == data.shape else data
    data = copy.copy(data)
    data.array = inner
    return data


def _trace_graph(data: Any, codes_by_id: dict[int, Any]) -> Any:
    graph, tasks, traced_names = data.__dask_graph__(), {}, set[str]()

    def trace_source(argument: Any) -> Any:
        if (traced := _trace_wrappers(argument, codes_by_id)) is not argument:
            traced_names.add(name)
        return traced

    for name in TopologicalSorter(graph.dependencies).static_order():
        layer, dependencies = graph.layers[name], graph.dependencies[name]
        is_selection = _get_operation(name) in _SELECTIONS or f"original-{name}" in dependencies
        if _get_operation(name) == "where" and getattr(layer, "indices", [[None]])[0][0] not in traced_names:
            continue  # `reindex` selects an arbitrary cell for a new label, and then replaces it.
        if operands := [operand for operand in _get_operands(graph, name) if operand in traced_names]:
            traced_names.add(name)
            for key in layer.get_output_keys():
                tasks[key] = (_merge_codes, *((operand, *key[1:]) for operand in operands))
        elif not dependencies:
            tasks |= map_layer(layer, trace_source)
        elif is_selection and dependencies <= traced_names:
            traced_names.add(name)
            tasks |= dict(layer)
    return rebuild_array(data, tasks) if data.name in traced_names else data


def _merge_codes(first: Any, *others: Any) -> Any:
    """Return the codes of an elementwise result, which are unknown if its operands differ in theirs."""
    is_known = all(np.array_equal(first, other) for other in others)
    return first if is_known else np.broadcast_to(np.uint8(0), np.broadcast(first, *others).shape)
