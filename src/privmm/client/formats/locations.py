"""Paths and URLs behind one interface. fsspec serves the URLs.

Every method raises OSError on a failure of the file system, and none caches a listing.
"""

import hashlib
import os
import posixpath
import re
import secrets
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from datetime import datetime
from pathlib import Path, PurePosixPath
from typing import Any, BinaryIO, NamedTuple

from privmm.client.formats.remote_files import RemoteFile, write_in_background
from privmm.errors import InvalidInputError
from privmm.paths import is_remote_url, parse_local_path
from privmm.private_files import synchronize_directory

_VERSION_FIELDS = ("ETag", "etag", "generation", "LastModified", "Last-Modified", "mtime", "created")
_QUERY_PATTERN = re.compile(r"\?\S+=\S*")  # It may hold a signature.


class FileStatus(NamedTuple):
    location: "Location"
    size_bytes: int
    version: tuple[object, ...]
    """Differs after any write: the mtime and ctime of a local file in nanoseconds, or an object's ETag."""


class Location(ABC):
    """str() gives the path or the URL, without a password or a query."""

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

    def list_files(self) -> list[FileStatus]:
        """Return this file, or every file below this directory, in no particular order."""
        return [status] if (status := self.get_status()) else list(filter(None, self.list_tree().values()))

    def resolve(self) -> "Location":
        """Return the absolute location, without symbolic links."""
        return self

    @abstractmethod
    def open_input(self, status: FileStatus | None = None) -> BinaryIO:
        """Open the file for one sequential pass. A `status` from a listing saves a request."""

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


PathOrUrl = str | os.PathLike[str] | Location


def parse_location(path: PathOrUrl) -> Location:
    """Make no request. Raise InvalidInputError for a URL that no installed library serves."""
    if isinstance(path, Location):
        return path
    text = os.fspath(path)
    if not is_remote_url(text):
        return LocalLocation(parse_local_path(text))
    scheme, _, remainder = text.lower().partition(":/")
    if not re.fullmatch(r"[a-z][a-z0-9+.-]*", scheme) or scheme == "file":
        raise InvalidInputError(f"Cannot open {scheme}:// URLs. Give a local path, or a URL with one scheme.")
    if not remainder.startswith("/"):
        raise InvalidInputError(
            f"{text} is a URL with one slash, as pathlib.Path makes it. Pass the URL as a str, "
            "or start a local path with ./"
        )
    import fsspec

    url = ("s3" if scheme in ("s3a", "s3n") else scheme) + text[len(scheme) :]
    try:
        file_system, remote_path = fsspec.core.url_to_fs(url)
    except (ImportError, ValueError) as error:
        hint = ' Run `pip install ".[s3]"` in a clone of privmm.' if url.startswith("s3:") else ""
        raise InvalidInputError(f"Cannot open {scheme}:// URLs: {error}.{hint}") from error
    public_url = re.sub(r"(?<=://)([^/:@]*):[^/]*@", r"\1@", url)
    return RemoteLocation(
        file_system, remote_path, public_url.partition("?")[0] if scheme.startswith("http") else public_url
    )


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

    def open_input(self, status: FileStatus | None = None) -> BinaryIO:
        return self.path.open("rb")

    @contextmanager
    def open_output(self) -> Iterator[BinaryIO]:
        temporary_path = self.path.with_name(_create_temporary_name(self.name))
        try:
            with temporary_path.open("xb") as file:
                if self.path.exists():
                    os.fchmod(file.fileno(), self.path.stat().st_mode & 0o777)
                yield file
                file.flush()
                os.fsync(file.fileno())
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
        self.path.unlink(missing_ok=True)


class RemoteLocation(Location):
    def __init__(self, file_system: Any, path: str, url: str) -> None:
        self.file_system = file_system
        self.path = path.rstrip("/")
        self._url = url.rstrip("/")
        # fsspec's asynchronous file systems are object stores: they have atomic uploads and no directories.
        self._is_object_store: bool = file_system.async_impl

    def __str__(self) -> str:
        return self._url

    @property
    def parent(self) -> Location:
        if "/" not in self.path:  # A bucket is a root.
            return self
        return RemoteLocation(self.file_system, posixpath.dirname(self.path), posixpath.dirname(self._url))

    def __truediv__(self, name: str) -> Location:
        return RemoteLocation(self.file_system, f"{self.path}/{name}", f"{self._url}/{name}")

    def get_status(self) -> FileStatus | None:
        info = self._read_info()
        return _create_status(self, info) if info and info["type"] != "directory" else None

    def is_directory(self) -> bool:
        return self._read_info().get("type") == "directory"

    def _read_info(self) -> dict[str, Any]:
        """Some tools mark a directory with an empty object of the same name."""
        with suppress(FileNotFoundError), self._make_request():
            info: dict[str, Any] = self.file_system.info(self.path)
            is_empty_object = self._is_object_store and info["type"] == "file" and info["size"] == 0
            return {"type": "directory"} if is_empty_object and self.list_children() else info
        return {}

    def list_children(self) -> list[Location]:
        with self._make_request():
            paths = self.file_system.ls(self.path, detail=False)
        return [self / name for name in sorted({path[len(self.path) :].strip("/") for path in paths}) if name]

    def list_tree(self) -> dict[str, FileStatus | None]:
        with self._make_request():
            infos = self.file_system.find(self.path, detail=True, withdirs=True)
        tree: dict[str, FileStatus | None] = {}
        for full_path, info in sorted(infos.items()):
            if path := full_path[len(self.path) :].strip("/"):
                is_file = info["type"] != "directory" and not full_path.endswith("/")
                tree[path] = _create_status(self / path, info) if is_file else None
                tree |= dict.fromkeys(map(str, PurePosixPath(path).parents[:-1]))
        return tree

    def open_input(self, status: FileStatus | None = None) -> BinaryIO:
        return self.open_file(status).open_stream()

    def open_file(self, status: FileStatus | None = None) -> RemoteFile:
        """Return access to ranges of the file's current version."""
        if (status := status or self.get_status()) is None:
            raise FileNotFoundError(f"{self} does not exist")

        def fetch_range(start: int, stop: int) -> bytes:
            with self._make_request():
                data: bytes = self.file_system.cat_file(self.path, start=start, end=stop)
            if len(data) != stop - start:
                raise OSError(f"{self} changed while it was read, or its server ignores range requests")
            return data

        def check_unchanged() -> None:
            if self.get_status() != status:
                raise OSError(f"{self} changed while it was read")

        return RemoteFile(status.size_bytes, fetch_range, check_unchanged)

    @contextmanager
    def open_output(self) -> Iterator[BinaryIO]:
        temporary_path = posixpath.join(posixpath.dirname(self.path), _create_temporary_name(self.name))
        with self._make_request():
            if self._is_object_store:
                file = self.file_system.open(self.path, "wb", autocommit=False)
            else:
                file = self.file_system.open(temporary_path, "wb")

        def write_part(data: bytes) -> None:
            with self._make_request():
                file.write(data)

        try:
            with write_in_background(write_part) as stream:
                yield stream
            with self._make_request():
                file.close()
                file.commit() if self._is_object_store else self.file_system.mv(temporary_path, self.path)
        except BaseException:
            for clean_up in (
                file.close,
                file.discard if self._is_object_store else lambda: self.file_system.rm_file(temporary_path),
            ):
                with suppress(Exception):
                    clean_up()
            raise

    def check_writable(self) -> None:
        if self._url.startswith("http"):
            raise InvalidInputError(f"{self} can only be read. Write to a directory or an object store.")
        root = self
        if self._is_object_store:
            bucket_name = self.path.partition("/")[0]
            root = RemoteLocation(
                self.file_system, bucket_name, self._url.removesuffix(self.path[len(bucket_name) :])
            )
        try:
            with suppress(
                PermissionError
            ):  # A credential may be allowed to write a prefix, and nothing else.
                # s3fs 2024.10 has no info for an empty bucket.
                if not (root.is_directory() or self.file_system.exists(root.path)):
                    raise FileNotFoundError(f"{root} does not exist. Create it first.")
        except OSError as error:
            raise InvalidInputError(f"Cannot write to {self}: {error}") from error

    def create_directory(self) -> None:
        if not self._is_object_store:
            with self._make_request():
                self.file_system.makedirs(self.path, exist_ok=True)

    def delete_file(self) -> None:
        if self.get_status():
            with self._make_request():
                self.file_system.rm_file(self.path)

    @contextmanager
    def _make_request(self) -> Iterator[None]:
        self.file_system.invalidate_cache()
        try:
            yield
        except (FileNotFoundError, PermissionError) as error:
            raise type(error)(f"{self}: {_QUERY_PATTERN.sub('', str(error))}") from error
        except Exception as error:
            raise OSError(f"{self}: {_QUERY_PATTERN.sub('', str(error))}") from error


def _create_status(location: Location, info: dict[str, Any]) -> FileStatus:
    if info.get("size") is None:
        raise OSError("its server does not state its size")
    version = next((info[field] for field in _VERSION_FIELDS if info.get(field)), None)
    version = version.timestamp() if isinstance(version, datetime) else version
    return FileStatus(location, info["size"], (str(version).strip('"'),))


def get_temporary_prefix(name: str) -> str:
    """Return the start of the temporary names of the output `name`, so that its writer can clean up."""
    return f".privmm-{hashlib.sha256(os.fsencode(name)).hexdigest()[:16]}"


def _create_temporary_name(name: str) -> str:
    return f"{get_temporary_prefix(name)}{secrets.token_hex(8)}.tmp"
