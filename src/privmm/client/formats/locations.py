"""The interface of paths and URLs, and its local implementation. remote_locations.py serves the URLs.

Every method raises OSError on a failure of the file system, and none caches a listing.
"""

import copy
import fcntl
import hashlib
import os
import posixpath
import secrets
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator, Set
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

from privmm.errors import FailureKind, InvalidInputError
from privmm.private_files import synchronize_directory


@dataclass(frozen=True, slots=True)
class FileStatus:
    location: "Location"
    size_bytes: int
    version: tuple[object, ...]
    """The mtime and ctime of a local file in nanoseconds, or an object's ETag."""
    modified_at: int | None = field(default=None, compare=False)
    """An S3 object's LastModified in whole seconds. Unlike its ETag, it shows a rewrite of the same bytes."""
    is_object_version: bool = False
    """Whether an object store guarantees that other content has another `version`."""


class Location(ABC):
    """str() gives the path or the URL, without a password or a query."""

    is_remote = False
    has_write_check = False
    verify_write: Callable[[], None] = staticmethod(lambda: None)
    """Raises to prevent a deletion, or the commit of a write that `abort_writes` can already find."""

    def copy_with_write_check(self, verify_write: Callable[[], None]) -> "Location":
        location = copy.copy(self)
        location.verify_write, location.has_write_check = verify_write, True
        return location

    def get_sibling(self, name: str) -> "Location":
        """Return the file `name` in the same directory, with this location's write check."""
        sibling = self.parent / name
        return sibling.copy_with_write_check(self.verify_write) if self.has_write_check else sibling

    @property
    def name(self) -> str:
        return posixpath.basename(str(self))

    @property
    @abstractmethod
    def parent(self) -> "Location": ...

    @abstractmethod
    def __truediv__(self, name: str) -> "Location": ...

    @abstractmethod
    def get_status(self) -> FileStatus | None:
        """Return None unless this is a file."""

    @abstractmethod
    def is_directory(self) -> bool: ...

    @abstractmethod
    def list_children(self) -> "list[Location]":
        """Return the files and directories in this directory, sorted by name."""

    @abstractmethod
    def list_tree(self) -> dict[str, FileStatus | None]:
        """Return everything below this directory by its relative path. A directory has the value None."""

    def is_listed(self) -> bool:
        """Return whether a listing shows this file, which the caller may have no permission to read."""
        return self in self.parent.list_children()

    def list_files(self) -> list[FileStatus]:
        """Return this file, or every file below this directory, in no particular order."""
        return [status] if (status := self.get_status()) else list(filter(None, self.list_tree().values()))

    def resolve(self) -> "Location":
        """Return the absolute location, without symbolic links."""
        return self

    @abstractmethod
    def open_input(self, status: FileStatus | None = None, *, reads_ahead: bool = True) -> BinaryIO:
        """A `status` from a listing saves a request. Without `reads_ahead`, each read is one."""

    @abstractmethod
    def open_output(self) -> AbstractContextManager[BinaryIO]:
        """The file appears, whole and durable, when the context exits without an error."""

    @abstractmethod
    def check_writable(self) -> None:
        """Raise InvalidInputError if it is evident that no file can be created in this directory."""

    @abstractmethod
    def create_directory(self) -> None: ...

    @abstractmethod
    def delete_file(self) -> None:
        """Do nothing if there is no such file."""

    def abort_writes(self, names: Set[str]) -> bool:
        """Make all processes' pending writes of `names` in this directory fail. Return False if denied."""
        prefixes = set(map(get_temporary_prefix, names))
        prefix_length = len(get_temporary_prefix(""))
        with suppress(PermissionError):
            for child in self.list_children():
                if child.name[:prefix_length] in prefixes:
                    with suppress(FileNotFoundError):  # The write has just ended.
                        child.copy_with_write_check(self.verify_write).delete_file()
            return True
        return False

    def read_bytes(self) -> bytes:
        with self.open_input() as file:
            return file.read()

    def write_bytes(self, data: bytes) -> None:
        with self.open_output() as file:
            file.write(data)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Location) and str(self) == str(other)

    def __hash__(self) -> int:
        return hash(str(self))

    def __repr__(self) -> str:
        return f"{type(self).__name__}({str(self)!r})"


def get_temporary_prefix(name: str) -> str:
    """Return the start of the temporary names of the output `name`, so that its writer can clean up."""
    return f".privmm-{hashlib.sha256(os.fsencode(name)).hexdigest()[:16]}"


def create_temporary_name(name: str) -> str:
    return f"{get_temporary_prefix(name)}{secrets.token_hex(8)}.tmp"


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
            raise InvalidInputError(
                f"The output directory {self} does not exist. Create it first.",
                kind=FailureKind.BLOCKED_OUTPUT,
            )
        if not os.access(self.path, os.W_OK | os.X_OK):
            raise InvalidInputError(
                f"The output directory {self} is not writable. Choose another.",
                kind=FailureKind.BLOCKED_OUTPUT,
            )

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
