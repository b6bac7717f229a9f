"""The record, in the output directory, of which inputs each output was computed from.

The order of writes makes a crash safe: the output is renamed into place, then recorded here, and only then
is its job deleted. A crash in between costs one download, and never a recomputation or a wrong output.
"""

import contextlib
import os
import secrets
import sqlite3
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from privmm.cli.batch.plan import InputFile, Product, compute_key
from privmm.errors import InvalidInputError
from privmm.private_files import lock_directory

LEDGER_FILE_NAME = ".privmm-batch-1.sqlite"
"""The number is the format's version."""


class Ledger:
    """Thread-safe. Every write is durable on return."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        self._lock = threading.Lock()
        connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value)")
        self._entries: dict[str, Any] = dict(connection.execute("SELECT key, value FROM entries"))
        if "batch_id" not in self._entries:
            self._write_entry("batch_id", secrets.token_hex(6))
        self.name_prefix = f"batch-{self._entries['batch_id']}-"
        """Starts the name of each of this batch's matrices and jobs."""

    @property
    def has_cluster_data(self) -> bool:
        """Whether an interrupted run may have left matrices or jobs on the cluster."""
        return bool(self._entries.get("has_cluster_data"))

    def record_cluster_data(self, has_cluster_data: bool) -> None:
        self._write_entry("has_cluster_data", has_cluster_data)

    def is_complete(self, product: Product) -> bool:
        """Return whether the output is the unchanged product of the current inputs."""
        return product.path.is_file() and self._entries.get(
            compute_key(product.path.name)
        ) == _compute_output_version(product)

    def record_output(self, product: Product) -> None:
        self._write_entry(compute_key(product.path.name), _compute_output_version(product))

    def get_rounding_error(self, file: InputFile) -> float:
        return float(self._entries.get(file.key, 0.0))

    def record_rounding_error(self, file: InputFile, max_rounding_error: float) -> None:
        self._write_entry(file.key, max_rounding_error)

    def _write_entry(self, key: str, value: object) -> None:
        with self._lock, self._connection:
            self._connection.execute("REPLACE INTO entries VALUES (?, ?)", (key, value))
            self._entries[key] = value


def _compute_output_version(product: Product) -> str:
    status = product.path.stat()
    return compute_key(product.output_key, status.st_size, status.st_mtime_ns)


@contextlib.contextmanager
def open_ledger(output_directory: Path) -> Iterator[Ledger]:
    """Lock the output directory, and remove the partial files that a killed run left."""
    output_directory.mkdir(parents=True, exist_ok=True)
    path = output_directory / LEDGER_FILE_NAME
    descriptor = lock_directory(output_directory)
    try:
        for partial_path in output_directory.glob(".privmm-*.tmp"):
            partial_path.unlink()
        with contextlib.closing(sqlite3.connect(path, check_same_thread=False)) as connection:
            yield Ledger(connection)
    except sqlite3.Error as error:
        raise InvalidInputError(
            f"cannot use {path}: {error}. Without this file, every output is recomputed"
        ) from error
    finally:
        os.close(descriptor)
