"""Paths and URLs behind one interface. remote_locations.py serves the URLs.

Every method raises OSError on a failure of the file system, and none caches a listing.
"""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from privmm.client.formats.location_interface import FileStatus as FileStatus
from privmm.client.formats.location_interface import Location as Location
from privmm.client.formats.location_interface import create_temporary_name as create_temporary_name
from privmm.client.formats.location_interface import get_temporary_prefix as get_temporary_prefix
from privmm.errors import InvalidInputError
from privmm.paths import is_remote_url, parse_local_path
from privmm.private_files import synchronize_directory

PathOrUrl = str | os.PathLike[str] | Location


def parse_location(path: PathOrUrl) -> Location:
    """Make no request. Raise InvalidInputError for a URL that no installed library serves."""
    if isinstance(path, Location):
        return path
    text = os.fspath(path)
    if not is_remote_url(text):
        return LocalLocation(parse_local_path(text))
    from privmm.client.formats.remote_locations import parse_url  # Imports fsspec.

    return parse_url(text)


class LocalLocation(Location):
    def __init__(self, path: Path) -> None:
        self.path = path

    def __str__(self) -> str:
        return str(self.path)

    def __fspath__(self) -> str:
        return str(self.path)

    @property
    def parent(self) -> Location:
        return LocalLocation(self.path.parent)

    def __truediv__(self, name: str) -> Location:
        return LocalLocation(self.path / name)

    def get_status(self) -> FileStatus | None:
        return self._read_status() if self.path.exists() and not self.path.is_dir() else None

    def _read_status(self) -> FileStatus:
        status = self.path.stat()
        return FileStatus(self, status.st_size, (status.st_mtime_ns, status.st_ctime_ns))

    def is_directory(self) -> bool:
        return self.path.is_dir()

    def list_children(self) -> list[Location]:
        return [LocalLocation(path) for path in sorted(self.path.iterdir())]

    def list_tree(self) -> dict[str, FileStatus | None]:
        tree: dict[str, FileStatus | None] = {}
        for child in map(LocalLocation, self.path.iterdir()):
            tree[child.name] = None if child.is_directory() else child._read_status()
            if tree[child.name] is None:
                tree |= {f"{child.name}/{path}": status for path, status in child.list_tree().items()}
        return tree

    def resolve(self) -> Location:
        return LocalLocation(self.path.resolve())

    def open_input(self, status: FileStatus | None = None, *, reads_ahead: bool = True) -> BinaryIO:
        return self.path.open("rb")

    @contextmanager
    def open_output(self) -> Iterator[BinaryIO]:
        temporary_path = self.path.with_name(create_temporary_name(self.name))
        try:
            with _create_locked_file(temporary_path) as file:
                if self.path.exists():
                    os.fchmod(file.fileno(), self.path.stat().st_mode & 0o777)
                yield file
                file.flush()
                os.fsync(file.fileno())
                self.verify_write()
                temporary_path.replace(self.path)
        finally:
            temporary_path.unlink(missing_ok=True)
        synchronize_directory(self.path.parent)

    def check_writable(self) -> None:
        if not self.is_directory():
            raise InvalidInputError(f"The output directory {self} does not exist. Create it first.")
        if not os.access(self.path, os.W_OK | os.X_OK):
            raise InvalidInputError(f"The output directory {self} is not writable. Choose another.")

    def create_directory(self) -> None:
        self.path.mkdir(parents=True, exist_ok=True)

    def delete_file(self) -> None:
        self.verify_write()
        self.path.unlink(missing_ok=True)


@contextmanager
def _create_locked_file(path: Path) -> Iterator[BinaryIO]:
    while True:
        with path.open("xb") as file:
            with suppress(OSError):  # A file system need not have locks.
                fcntl.flock(file, fcntl.LOCK_EX)
            if path.exists():  # `delete_if_abandoned` may have taken the lock first.
                yield file
                return


def delete_if_abandoned(temporary_path: Path) -> None:
    """A running writer holds the lock of its temporary file."""
    with suppress(BlockingIOError, FileNotFoundError, PermissionError), temporary_path.open("rb") as file:
        fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        temporary_path.unlink()
