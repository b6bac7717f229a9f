"""The CPU time to write 4e7 scores as Parquet: with Arrow's writer, as in version 0.3.3, and with privmm's.

journal/output-path.md has the results. Usage: python -m benchmarks.alternatives.arrow_parquet_writer
"""

import os
import tempfile
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from privmm.client.formats.parquet_writer import ParquetWriter

ROW_COUNT, COLUMN_COUNT, GROUP_HEIGHT, BLOCK_HEIGHT = 10_000, 4000, 5000, 50
NAMES = [f"outcome_{index}" for index in range(COLUMN_COUNT)]


def write_with_arrow(file, block, is_nullable):
    """These are the fastest options that were found."""
    columns = np.empty((COLUMN_COUNT, GROUP_HEIGHT), block.dtype)
    schema = pa.schema(pa.field(name, pa.from_numpy_dtype(block.dtype), is_nullable) for name in NAMES)
    table = pa.Table.from_arrays(list(map(pa.array, columns)), schema=schema)  # Views of the buffer.
    stream = pa.BufferedOutputStream(pa.PythonFile(file, "w"), 1 << 20)
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    with pq.ParquetWriter(stream, schema, write_batch_size=1 << 20, **options) as writer:
        for _ in range(ROW_COUNT // GROUP_HEIGHT):
            for row in range(0, GROUP_HEIGHT, BLOCK_HEIGHT):
                columns[:, row : row + BLOCK_HEIGHT] = block.T
            writer.write_table(table)
    stream.detach()


def write_with_privmm(file, block):
    writer = ParquetWriter(file, NAMES, block.dtype, None)
    writer.write_blocks([block] * (ROW_COUNT // BLOCK_HEIGHT), ROW_COUNT, GROUP_HEIGHT)
    writer.write_footer({})


def main():
    writers = {
        "arrow": lambda file, block: write_with_arrow(file, block, True),
        "arrow, not nullable": lambda file, block: write_with_arrow(file, block, False),
        "privmm": write_with_privmm,
        "raw bytes": lambda file, block: file.writelines([block.data] * (ROW_COUNT // BLOCK_HEIGHT)),
    }
    for dtype in ("float64", "float32"):
        block = np.random.default_rng(0).random((BLOCK_HEIGHT, COLUMN_COUNT)).astype(dtype)
        durations = {name: [] for name in writers}
        for name in [*writers] * 5:
            started_at = time.process_time()
            with tempfile.TemporaryFile() as file:
                writers[name](file, block)
                file.flush()
                os.fsync(file.fileno())
                durations[name].append(time.process_time() - started_at)
        for name, values in durations.items():
            print(f"{dtype}, {name}: {min(values):.2f} to {max(values):.2f} s")


if __name__ == "__main__":
    main()
