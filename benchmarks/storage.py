"""Time partitioned Parquet and S3 beside the libraries alone, against a local S3 server.

Every run is a new process on the same cores, and the two sides alternate. The library is Arrow or NumPy. It
reads the whole input into memory, or writes data that is already there. For S3 it uses s3fs, as privmm does,
or with --native-s3 Arrow's own client. Outside the timed runs, every value is checked.

The default server (moto) copies a whole object for each range request, so it dominates the time of a large
object. --minio takes the path of MinIO's server program, which does not. --latency-ms and --stream-mb-s put
it behind a relay that delays each request and limits each connection, as a distant object store does.
"""

import argparse
import asyncio
import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from unittest import mock

import numpy as np
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet as pq
import s3fs

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.formats import (
    BLOCK_SIZE_BYTES,
    TABLE_HEADER,
    check_values,
    create_table,
    create_values,
    get_memory_bytes,
    iterate_input,
    print_row,
    run_in_process,
)
from privmm.client.formats import parse_location, write_matrix
from tests.formats.s3_server import run_s3_server, use_s3_port
from tests.waiting import wait_until

PART_COUNT = 16
SMALL_GROUP_BYTES = 4 << 20
# Name: (kind of values, bytes per value that count toward the size).
CASES = {
    "local/partitioned": ("int16", 2),
    "s3/partitioned": ("int16", 2),
    "s3/int16.parquet": ("int16", 2),
    "s3/small_groups.parquet": ("int16", 2),
    "s3/int16.npy": ("int16", 2),
    "s3/integer.csv": ("int16", 6.16),
    "s3/product.parquet": ("product", 8),
    "s3/product.npy": ("product", 8),
    "s3/product.csv": ("product", 13.5),
}


def run_relay(listener, address, latency_s, bytes_per_second):
    async def copy_stream(reader, writer):
        due_s = 0.0
        with suppress(ConnectionError), closing(writer):
            while data := await reader.read(1 << 20):
                is_request = data.startswith((b"GET /", b"HEAD /", b"PUT /", b"POST /"))
                # The allowance of 10 ms absorbs late wake-ups.
                due_s = max(due_s, time.monotonic() - 0.01) + len(data) / bytes_per_second
                await asyncio.sleep(latency_s if is_request else due_s - time.monotonic())
                writer.write(data)
                await writer.drain()

    async def relay_connection(reader, writer):
        server_reader, server_writer = await asyncio.open_connection(*address, limit=1 << 20)
        await asyncio.gather(copy_stream(reader, server_writer), copy_stream(server_reader, writer))

    async def serve_connections():
        await (await asyncio.start_server(relay_connection, sock=listener, limit=1 << 20)).serve_forever()

    asyncio.run(serve_connections())


@contextmanager
def open_port(address, arguments):
    """Yield the port of the server at `address`, or of a relay to it."""
    if not arguments.latency_ms:
        yield address[1]
        return
    with socket.create_server(("127.0.0.1", 0)) as listener:
        settings = (listener, address, arguments.latency_ms / 1e3, arguments.stream_mb_s * 1e6)
        process = multiprocessing.get_context("spawn").Process(target=run_relay, args=settings)
        process.start()
        try:
            yield listener.getsockname()[1]
        finally:
            process.kill()


@contextmanager
def run_minio(arguments):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = listener.getsockname()

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    with open_port(address, arguments) as port, use_s3_port(port), tempfile.TemporaryDirectory() as directory:
        environment = {
            "HOME": directory,
            "MINIO_ROOT_USER": os.environ["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": os.environ["AWS_SECRET_ACCESS_KEY"],
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
        }
        command = [
            arguments.minio,
            "server",
            "--quiet",
            f"--address=127.0.0.1:{address[1]}",
            f"{directory}/a",
        ]
        with subprocess.Popen(command, env=environment) as process:
            try:
                wait_until(is_listening)
                yield
            finally:
                process.kill()


def write_with_library(file, name, source):
    if name.endswith(".npy"):
        np.save(file, source)
    elif name.endswith(".csv"):
        pyarrow.csv.write_csv(source, file)
    else:
        row_group_size = SMALL_GROUP_BYTES // (2 * source.num_columns) if "small_groups" in name else None
        pq.write_table(source, file, row_group_size, use_dictionary=False)


def create_input(url, kind, shape):
    values, parts = create_values(kind, shape), {}
    if url.endswith("partitioned"):
        for index, rows in enumerate(np.array_split(values, PART_COUNT)):
            parts[f"{url}/site={index // 4}/part-{index}.parquet"] = rows
    for name, rows in (parts or {url: values}).items():
        parse_location(name).parent.create_directory()
        with parse_location(name).open_output() as file:
            write_with_library(file, name, rows if name.endswith(".npy") else create_table(rows))


def get_file_system(url, is_native):
    if not url.startswith("s3://"):
        return pyarrow.fs.LocalFileSystem()
    if not is_native:
        return pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(s3fs.S3FileSystem()))
    return pyarrow.fs.S3FileSystem(
        endpoint_override=os.environ["AWS_ENDPOINT_URL"],
        region=os.environ["AWS_DEFAULT_REGION"],
        access_key=os.environ["AWS_ACCESS_KEY_ID"],
        secret_key=os.environ["AWS_SECRET_ACCESS_KEY"],
    )


def read_with_library(file_system, path):
    if not path.endswith((".npy", ".csv")):
        return pq.read_table(path, filesystem=file_system)
    with file_system.open_input_file(path) as file:
        if path.endswith(".npy"):
            return np.lib.format.read_array(pyarrow.BufferReader(file.read_buffer()))
        return pyarrow.csv.read_csv(file, pyarrow.csv.ReadOptions(block_size=16 << 20))


def measure_run(url, kind, shape, uses_library, is_native):
    """Return the seconds of one run, and the growth of peak resident memory in bytes."""
    source = create_values(kind, shape) if kind == "product" else None
    if source is not None and uses_library and not url.endswith(".npy"):
        source = create_table(source)
    file_system, path = get_file_system(url, is_native), url.removeprefix("s3://")
    # Neither side is timed while it loads its client and connects.
    file_system.get_file_info(path) if uses_library else parse_location(url).get_status()
    Path("/proc/self/clear_refs").write_text("5")  # Resets VmHWM.
    initial_bytes, start_s = get_memory_bytes("VmRSS"), time.perf_counter()
    if source is None and uses_library:
        read_with_library(file_system, path)
    elif source is None:
        for _ in iterate_input(url, kind):
            pass
    elif uses_library:
        with file_system.open_output_stream(path) as file:
            write_with_library(file, path, source)
    else:
        step = BLOCK_SIZE_BYTES // source[0].nbytes
        write_matrix(url, shape, (source[start : start + step] for start in range(0, shape[0], step)))
    return time.perf_counter() - start_s, get_memory_bytes("VmHWM") - initial_bytes


def run_case(name, url, kind, shape, arguments):
    if kind != "product":
        run_in_process(create_input, url, kind, shape)
    runs = {True: [], False: []}
    for _ in range(arguments.repeat_count):
        for uses_library, results in runs.items():
            baseline = [arguments.baseline] if uses_library and arguments.baseline else []
            settings = (uses_library and not baseline, arguments.native_s3)
            with mock.patch.object(sys, "path", baseline + sys.path):  # A new process inherits it.
                results.append(run_in_process(measure_run, url, kind, shape, *settings))
    run_in_process(check_values, url, kind, shape)
    print_row(f"{'write' if kind == 'product' else 'read'} {name}", runs)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size-gb", type=float, default=0.1, help="uncompressed size of each matrix")
    parser.add_argument("--column-count", type=int, default=1500)
    parser.add_argument("--core-count", type=int, default=4)
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--native-s3", action="store_true")
    parser.add_argument("--minio", metavar="PROGRAM")
    parser.add_argument("--latency-ms", type=float, default=0, help="with --minio")
    parser.add_argument("--stream-mb-s", type=float, default=90, help="with --latency-ms")
    parser.add_argument("--baseline", metavar="SRC", help="another version's src, in place of the library")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    os.environ["OMP_NUM_THREADS"] = str(arguments.core_count)  # Sizes Arrow's thread pool.
    print(TABLE_HEADER)
    for name in arguments.cases:
        kind, value_size_bytes = CASES[name]
        row_count = int(arguments.size_gb * 1e9 / value_size_bytes / arguments.column_count)
        os.sched_setaffinity(0, cores)
        server = run_minio(arguments) if arguments.minio else run_s3_server()
        with server, tempfile.TemporaryDirectory() as directory:
            os.sched_setaffinity(0, cores[-arguments.core_count :])
            s3fs.S3FileSystem().mkdir("benchmark")
            url = (
                name.replace("local", directory, 1) if name.startswith("local") else f"s3://benchmark/{name}"
            )
            run_case(name, url, kind, (row_count, arguments.column_count), arguments)
    print(f"Load average: {os.getloadavg()[1]:.0f}")


if __name__ == "__main__":
    main()
