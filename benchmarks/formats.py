"""Time each reader and writer beside its library alone.

Every run is a new process on the same cores, and the two sides alternate. Inputs are in the page
cache. A library reads the whole file into memory, or writes data that is already in memory and then
calls fsync. Outside the timed runs, every value that privmm reads or writes is checked.
"""

import argparse
import gzip
import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import scipy.sparse
import zarr

from privmm.client.formats import open_source, write_matrix

FRACTIONAL_BITS = 14
BLOCK_SIZE_BYTES = 16 << 20
TABLE_HEADER = (
    "| case | library s, median (worst) | library MiB | privmm s, median (worst) | privmm MiB | ratio |\n"
    "|---|---|---|---|---|---|"
)
# File name: (kind of values, bytes per value that count toward the size).
READ_CASES = {
    "int16.npy": ("int16", 2),
    "column_major.npy": ("int16", 2),
    "float64.npy": ("decimal", 8),
    "csr.npz": ("sparse", 2),
    "int16.h5": ("int16", 2),
    "int16.zarr": ("int16", 2),
    "int16.parquet": ("int16", 2),
    "int16.frame": ("int16", 2),
    "integer.csv": ("int16", 6.16),
    "decimal.csv": ("decimal", 7.4),
    "integer.csv.gz": ("int16", 6.16),
}
WRITE_CASES = {
    "product.npy": ("product", 8),
    "product.parquet": ("product", 8),
    "product.csv": ("product", 13.5),
    "product.csv.gz": ("product", 13.5),
}


def create_values(kind, shape):
    generator = np.random.default_rng(0)
    if kind == "product":
        return generator.integers(-(2**40), 2**40, shape)
    values = generator.integers(-(2**15), 2**15, shape, np.int16)
    if kind == "sparse":
        values[generator.integers(0, 10, shape, np.uint8) > 0] = 0
    return values / 10_000 if kind == "decimal" else values


def create_table(values):
    return pa.table({f"f{index}": column for index, column in enumerate(np.ascontiguousarray(values.T))})


def create_input(path, kind, shape):
    values = create_values(kind, shape)
    if path.suffix in (".npy", ".frame"):
        with path.open("wb") as file:
            np.save(
                file, values if path.stem != "column_major" and path.suffix == ".npy" else values.copy("F")
            )
    elif path.suffix == ".npz":
        scipy.sparse.save_npz(path, scipy.sparse.csr_array(values))
    elif path.suffix == ".h5":
        with h5py.File(path, "w") as file:
            file["features"] = values
    elif path.suffix == ".zarr":
        zarr.create_array(path, data=values, chunks=(1000, 1000))
    elif path.suffix == ".parquet":
        pq.write_table(create_table(values), path, use_dictionary=False)
    else:
        write_matrix_as_text(path, values)


def write_matrix_as_text(path, values):
    table = values if isinstance(values, pa.Table) else create_table(values)
    with gzip.open(path, "wb", 1) if path.suffix == ".gz" else path.open("wb") as file:
        pyarrow.csv.write_csv(table, file)


def read_with_library(path, source):
    if path.suffix == ".npy":
        values = np.load(path)
        if values.dtype.kind == "f":
            return np.rint(values * 2**FRACTIONAL_BITS).astype(np.int64)
        return np.ascontiguousarray(values)
    if path.suffix == ".frame":
        return np.ascontiguousarray(source.to_numpy())
    if path.suffix == ".npz":
        return scipy.sparse.load_npz(path).toarray()
    if path.suffix == ".h5":
        with h5py.File(path) as file:
            return file["features"][:]
    if path.suffix == ".zarr":
        return zarr.open(path, mode="r")[:]
    if path.suffix == ".parquet":
        return pq.read_table(path)
    return pyarrow.csv.read_csv(path, pyarrow.csv.ReadOptions(block_size=16 << 20))


def iterate_input(source, kind):
    with open_source(source, fractional_bits=FRACTIONAL_BITS if kind == "decimal" else None) as matrix:
        yield from matrix.iterate_blocks(BLOCK_SIZE_BYTES // (matrix.column_count * matrix.dtype.itemsize))


def load_source(path):
    return pd.DataFrame(np.load(path), copy=False) if str(path).endswith(".frame") else path


def check_values(path, kind, shape):
    expected = create_values(kind, shape)
    if kind == "decimal":
        expected = np.rint(expected * 2**FRACTIONAL_BITS)
    start = 0
    for block in iterate_input(load_source(path), kind):
        np.testing.assert_array_equal(block, expected[start : start + len(block)])
        start += len(block)
    assert start == shape[0]


def get_memory_bytes(field):
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) * 1024


def measure_run(path, kind, shape, uses_library):
    """Return the seconds of one run, and the growth of peak resident memory in bytes."""
    source = create_values(kind, shape) if kind == "product" else load_source(path)
    if kind == "product":
        path.unlink(missing_ok=True)
        if uses_library and path.suffix != ".npy":
            source = create_table(source)
    Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
    initial_bytes, start_s = get_memory_bytes("VmRSS"), time.perf_counter()
    if kind != "product" and uses_library:
        read_with_library(path, source)
    elif kind != "product":
        for _ in iterate_input(source, kind):
            pass
    elif uses_library:
        write_with_library(path, source)
    else:
        step = BLOCK_SIZE_BYTES // source[0].nbytes
        write_matrix(path, shape, (source[start : start + step] for start in range(0, shape[0], step)))
    return time.perf_counter() - start_s, get_memory_bytes("VmHWM") - initial_bytes


def write_with_library(path, source):
    if path.suffix == ".npy":
        np.save(path, source)
    elif path.suffix == ".parquet":
        pq.write_table(source, path, use_dictionary=False)
    else:
        write_matrix_as_text(path, source)
    with path.open("rb") as file:
        os.fsync(file.fileno())


def run_in_process(function, *arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def run_case(path, kind, shape, repeat_count):
    if kind != "product":
        run_in_process(create_input, path, kind, shape)
    runs = {True: [], False: []}
    for _ in range(repeat_count):
        for uses_library, results in runs.items():
            results.append(run_in_process(measure_run, path, kind, shape, uses_library))
    run_in_process(check_values, path, kind, shape)
    print_row(f"{'write' if kind == 'product' else 'read'} {path.name}", runs)


def print_row(name, runs):
    cells, medians = [name], []
    for results in runs.values():
        times_s, memory_bytes = zip(*results, strict=True)
        medians.append(statistics.median(times_s))
        cells += [f"{medians[-1]:.2f} ({max(times_s):.2f})", f"{max(memory_bytes) >> 20}"]
    print(f"| {' | '.join(cells)} | {medians[1] / medians[0]:.2f} |", flush=True)


def main():
    cases = READ_CASES | WRITE_CASES
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-gb", type=float, default=1.0, help="uncompressed size of each matrix")
    parser.add_argument("--column-count", type=int, default=2000)
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    arguments = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: arguments.core_count])
    os.environ["OMP_NUM_THREADS"] = str(arguments.core_count)  # Sizes Arrow's thread pool.
    print(TABLE_HEADER)
    for name in arguments.cases:
        kind, value_size_bytes = cases[name]
        row_count = int(arguments.size_gb * 1e9 / value_size_bytes / arguments.column_count)
        with tempfile.TemporaryDirectory() as directory:
            run_case(Path(directory, name), kind, (row_count, arguments.column_count), arguments.repeat_count)


if __name__ == "__main__":
    main()
