"""Where a ledger's entries are kept: in SQLite on a local disk, and in one object a write behind a URL.

Each part has its own store, and reads the others once.
"""

import contextlib
import fcntl
import itertools
import json
import os
import secrets
import sqlite3
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

from privmm.client.formats import Location
from privmm.client.formats.locations import LocalLocation, get_temporary_prefix
from privmm.client.formats.parallel import map_in_threads
from privmm.errors import InvalidInputError
from privmm.private_files import lock_directory

_PREFIX = ".privmm-batch-1"
"""The number is the format's version."""
LEDGER_FILE_NAME = f"{_PREFIX}.sqlite"
_MAX_OBJECT_COUNT = 32
"""A remote store with more objects is merged into one when it is opened."""

Entries = dict[str, Any]


class Store(NamedTuple):
    entries: Entries
    store_entries: Callable[[Mapping[str, object]], object]
    others: list[Entries]


def _get_store_name(part: tuple[int, int]) -> str:
    return _PREFIX if part[1] == 1 else f"{_PREFIX}.part-{part[0]}-of-{part[1]}"


def _read_entries(connection: sqlite3.Connection) -> Entries:
    return dict(connection.execute("SELECT key, value FROM entries"))


def read_stores(directory: Location, own_name: str = "") -> list[Entries]:
    """Return the stores other than `own_name`. One that is unreadable only costs a recomputation."""
    stores = []
    for location in directory.list_children() if directory.is_directory() else []:
        if location.name.startswith(_PREFIX) and location.name != own_name:
            with contextlib.suppress(sqlite3.Error, OSError, InvalidInputError):
                if isinstance(location, LocalLocation) and location.name.endswith(".sqlite"):
                    with contextlib.closing(sqlite3.connect(location.path)) as connection:
                        stores.append(_read_entries(connection))
                elif location.is_directory():
                    stores.append(_read_objects(location)[0])
    return stores


@contextlib.contextmanager
def _lock_part(directory: Path, lock_path: Path) -> Iterator[None]:
    """The parts share the directory's lock, which a batch without parts takes alone."""
    with contextlib.ExitStack() as resources:
        for path, flags, mode in (
            (directory, os.O_RDONLY, fcntl.LOCK_SH),
            (lock_path, os.O_RDWR | os.O_CREAT, fcntl.LOCK_EX),
        ):
            descriptor = os.open(path, flags, 0o666)
            resources.callback(os.close, descriptor)
            try:
                fcntl.flock(descriptor, mode | fcntl.LOCK_NB)
            except BlockingIOError:
                raise InvalidInputError(
                    f"another privmm process runs this part in {directory}: stop it, or choose another part"
                ) from None
        yield


@contextlib.contextmanager
def open_local_store(directory: Path, part: tuple[int, int], output_names: Iterable[str]) -> Iterator[Store]:
    """Lock the part, and remove the partial files that a killed run of it left."""
    path = directory / f"{_get_store_name(part)}.sqlite"
    with contextlib.ExitStack() as resources:
        if part[1] > 1:
            resources.enter_context(_lock_part(directory, path.with_suffix(".lock")))
        else:
            resources.callback(os.close, lock_directory(directory))
        prefixes = tuple(map(get_temporary_prefix, output_names))
        for partial_path in directory.glob(".privmm-*.tmp"):
            if part[1] == 1 or partial_path.name.startswith(prefixes):
                partial_path.unlink()

        def store_entries(entries: Mapping[str, object]) -> None:
            with connection:
                connection.executemany("REPLACE INTO entries VALUES (?, ?)", entries.items())

        try:
            connection = sqlite3.connect(path, check_same_thread=False)
            resources.callback(connection.close)
            connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value)")
            yield Store(
                _read_entries(connection), store_entries, read_stores(LocalLocation(directory), path.name)
            )
        except sqlite3.Error as error:
            raise InvalidInputError(
                f"cannot use {path}: {error}. Without this file, every output is recomputed"
            ) from error


def _read_objects(directory: Location) -> tuple[Entries, list[Location]]:
    """Later objects override earlier ones."""
    entries: Entries = {}
    locations = [item for item in directory.list_children() if item.name.endswith(".json")]
    try:
        for data in map_in_threads(lambda location: location.read_bytes(), locations):
            entries.update(json.loads(data))
    except (ValueError, TypeError) as error:
        raise InvalidInputError(
            f"cannot use {directory}: {error}. Without it, every output is recomputed"
        ) from error
    return entries, locations


def open_remote_store(directory: Location, part: tuple[int, int]) -> Store:
    """An object store has no lock. Two runs of one part can fail each other's products, but corrupt none."""
    own = directory / _get_store_name(part)
    entries, locations = _read_objects(own) if own.is_directory() else ({}, [])
    own.create_directory()
    numbers = itertools.count(int(locations[-1].name.partition("-")[0]) + 1 if locations else 0)

    def store_entries(changes: Mapping[str, object]) -> None:
        (own / f"{next(numbers):012}-{secrets.token_hex(4)}.json").write_bytes(json.dumps(changes).encode())

    if len(locations) > _MAX_OBJECT_COUNT:
        store_entries(entries)
        list(map_in_threads(lambda location: location.delete_file(), locations))
    return Store(entries, store_entries, read_stores(directory, own.name))
