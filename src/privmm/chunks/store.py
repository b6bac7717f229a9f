"""The chunk files of one coordinator. Its processes lock the directory only to replace or delete a file."""

import asyncio
import contextlib
import errno
import fcntl
import itertools
import logging
import math
import os
import secrets
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import psutil

from privmm.chunks.concurrency import SMALL_FRAME_BYTES
from privmm.chunks.format import (
    FRAME_ALIGNMENT,
    MAX_FRAME_BYTES,
    CorruptChunkError,
    Frame,
    allocate_frame,
    is_chunk_id,
    verify_frame,
)
from privmm.errors import InvalidInputError
from privmm.private_files import synchronize_directory

T = TypeVar("T")
FileVersion = tuple[int, int]
"""The inode and the modification time in nanoseconds. Each write of a chunk creates a new file."""

MAX_RESERVED_BYTES = 512 << 20
"""Chunks leave this much free, or 5% of a smaller disk, so the metadata store can still record deletions."""
ETCD_RESERVED_BYTES = 256 << 20
"""The least that chunks leave free beside an etcd member, whose log grows by files of 64 MB."""
TEMPORARY_FILE_LIFETIME_S = 600.0
STALL_DURATION_S = 8.0
"""After a read or a write has taken this long, other copies are preferred."""
OPERATION_TIMEOUT_S = 60.0
FULL_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG)
IDENTITY_VARIABLE = "PRIVMM_CHUNK_DIRECTORY_IDENTITY"
"""Gives a shard the `identity` of its main process's store. The mount may have changed before it started."""
_RESOURCE_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)
"""They say nothing about the disk."""
_UNMOUNTED_SUFFIX = " unmounted"
_THREAD_COUNT = 32

logger = logging.getLogger(__name__)


def _enable_direct_io(descriptor: int) -> None:
    """Bypass the page cache if the file system can. journal/chunks.md has the CPU time that this saves."""
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT)


def _write_frame(descriptor: int, frame: Frame) -> None:
    offset = 0
    if frame.size > SMALL_FRAME_BYTES:
        _enable_direct_io(descriptor)
        offset = os.write(descriptor, frame[: frame.size - frame.size % FRAME_ALIGNMENT].data)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    while offset < frame.size:
        offset += os.write(descriptor, frame[offset:].data)


def _read_frame(path: Path, use_page_cache: bool) -> Frame:
    with open(path, "rb", buffering=0) as file:
        size_bytes = min(os.fstat(file.fileno()).st_size, MAX_FRAME_BYTES + 1)
        if size_bytes > SMALL_FRAME_BYTES and not use_page_cache:
            _enable_direct_io(file.fileno())
        frame = allocate_frame(size_bytes + -size_bytes % FRAME_ALIGNMENT)
        offset = 0
        while offset < size_bytes and (count := file.readinto(frame[offset:].data)):
            offset += count
        return frame[:offset]


@contextlib.contextmanager
def _open_descriptor(path: Path, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def _suppress_file_error(name: str) -> Iterator[None]:
    """Treat the file `name` as absent after an error, so that one bad inode affects no other file."""
    try:
        yield
    except OSError as error:
        if error.errno in _RESOURCE_ERRORS:
            raise
        if error.errno != errno.ENOENT:
            logger.warning("chunk_unreadable", extra={"chunk_id": name, "cause": str(error)})


def _get_version(status: os.stat_result) -> FileVersion:
    return status.st_ino, status.st_mtime_ns


def _get_size(status: os.stat_result) -> int:
    return status.st_size


def _stat_files(
    directory: Path,
    chunk_ids: Iterable[str],
    get_value: Callable[[os.stat_result], T],
    skips_errors: bool = True,
) -> dict[str, T]:
    values = {}
    for chunk_id in filter(is_chunk_id, chunk_ids):
        with _suppress_file_error(chunk_id) if skips_errors else contextlib.suppress(FileNotFoundError):
            values[chunk_id] = get_value(os.stat(directory / chunk_id))
    return values


def _list_chunk_ids(directory: Path) -> set[str]:
    """`directory` is created when it is first needed."""
    try:
        return set(filter(is_chunk_id, os.listdir(directory)))
    except FileNotFoundError:
        return set()


def _format_identity(directories: Iterable[Path | int]) -> str:
    return " ".join(f"{status.st_dev}:{status.st_ino}" for status in map(os.stat, directories))


class ChunkStore:
    """Every method does its I/O on the store's own threads, so it never queues behind a kernel.

    It raises OSError unless the directory is the one that the main process opened, before and after the I/O.
    """

    def __init__(self, data_directory: Path, hosts_etcd: bool = False) -> None:
        self._min_reserved_bytes = ETCD_RESERVED_BYTES if hosts_etcd else 0
        self.directory = data_directory / "chunks"
        self._corrupt_directory = self.directory / "corrupt"
        self._quarantine_directory = self.directory / "quarantine"
        self._corrupt_ids: set[str] = set()
        """Those that this process could not report through the disk."""
        self.missing_ids: set[str] = set()
        """In the main process: held chunks whose copy is absent, corrupt or unreadable, until its repair."""
        self.marked_ids = frozenset[str]()
        """In the main process: copies that trimming may be about to delete."""
        self.applied_revision = 0
        """In the main process: collection has applied every DeletionRecord up to it."""
        self._has_read_error = False
        self._start_times: dict[int, float] = {}
        """Of the running operations on one file, by thread."""
        self._directories = (self.directory, data_directory)
        self._descriptors = contextlib.ExitStack()
        self.identity = os.environ.get(IDENTITY_VARIABLE) or self._open_directories()
        self.device_id = int(self.identity.partition(":")[0])
        mount_points = {Path(mount.mountpoint) for mount in psutil.disk_partitions(all=True)}
        self._parents = [self.directory.resolve(), *self.directory.resolve().parents]
        self.mount_point = next(filter(mount_points.__contains__, self._parents), self._parents[-1])
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "chunk-store")

    def close(self) -> None:
        self._executor.shutdown(wait=False, cancel_futures=True)
        self._descriptors.close()

    def require_mount_point(self, mount_point: Path) -> None:
        """Fail this disk if it lies beneath `mount_point`, where an earlier process had its disk mounted."""
        if mount_point in self._parents and self.mount_point in mount_point.parents:
            self.mount_point, self.identity = mount_point, self.identity + _UNMOUNTED_SUFFIX

    def check_directory(self) -> None:
        """Raise OSError if the directory has been unmounted, mounted over or replaced. This call blocks."""
        if _format_identity(self._directories) != self.identity:
            cause = f"the mount of {self.directory} has changed: mount the right disk, and restart"
            if self.identity.endswith(_UNMOUNTED_SUFFIX):
                cause += f", or create {self.directory / 'state'} to use this empty directory"
            raise OSError(errno.ESTALE, cause)

    async def run_on_disk(self, function: Callable[..., T], *arguments: object) -> T:
        def run_function() -> T:
            self.check_directory()
            result = function(*arguments)
            self.check_directory()
            return result

        return await asyncio.get_running_loop().run_in_executor(self._executor, run_function)

    @property
    def is_stalled(self) -> bool:
        return min(self._start_times.copy().values(), default=math.inf) < time.monotonic() - STALL_DURATION_S

    def measure_writable_bytes(self) -> int:
        """Return the free space that chunks may take, or 0 if the disk has failed. This call blocks."""
        try:
            self.check_directory()
            return max(0, self._measure_usable_bytes())
        except OSError:
            return 0

    def get_path(self, chunk_id: str) -> Path:
        if not is_chunk_id(chunk_id):
            raise InvalidInputError("a chunk ID must be an owner ID, a period and 24 hexadecimal digits")
        return self.directory / chunk_id

    async def write(self, chunk_id: str, frame: Frame) -> None:
        """Store `frame`, which comes from `allocate_frame`, durably, or raise OSError."""
        if self._has_read_error:  # A disk may accept writes and fail every read.
            await self.probe_disk()
            self._has_read_error = False
        await self._run_with_timeout(self._write_file, self.get_path(chunk_id), frame)

    async def read(self, chunk_id: str, use_page_cache: bool = False) -> Frame | None:
        """Return the verified frame, or None if there is no intact copy. A bad copy is reported."""
        try:
            return await self._run_with_timeout(self._read_file, self.get_path(chunk_id), use_page_cache)
        except TimeoutError:
            self._executor.submit(self._report_copy, chunk_id)
            raise

    async def verify_copies(self, chunk_ids: Iterable[str]) -> dict[str, int]:
        """Return the size in bytes of each copy that is unmarked, passes its checksum and is durable."""
        sizes = {}
        for chunk_id in chunk_ids:
            if chunk_id not in self.marked_ids and (frame := await self.read(chunk_id)) is not None:
                sizes[chunk_id] = frame.size
        await self._run_with_timeout(synchronize_directory, self.directory)
        return sizes

    async def get_size(self, chunk_id: str) -> int:
        """Return the file's size in bytes, or 0 if there is no file."""
        name = self.get_path(chunk_id).name
        sizes: dict[str, int] = await self._run_with_timeout(_stat_files, self.directory, [name], _get_size)
        return sizes.get(name, 0)

    async def delete(self, versions: Mapping[str, FileVersion]) -> None:
        """Delete the file of each chunk in `versions`, unless it was written again since `get_versions`."""

        directories = (self.directory, self._quarantine_directory)

        def delete_files() -> None:
            for directory, (chunk_id, version) in itertools.product(directories, versions.items()):
                path = directory / self.get_path(chunk_id).name
                # The open file delays the release of its blocks, which is slow, until the lock is free.
                with (
                    _suppress_file_error(chunk_id),
                    _open_descriptor(path, os.O_PATH),
                    self._lock_directory(fcntl.LOCK_EX),
                ):
                    self.check_directory()
                    if _get_version(path.stat()) == version:
                        path.unlink()

        await self.run_on_disk(delete_files)

    async def get_versions(self, chunk_ids: Iterable[str]) -> dict[str, FileVersion]:
        """Return the version of each chunk that has a file, which may be quarantined."""
        chunk_ids = set(chunk_ids)
        quarantined_ids = chunk_ids & await self.list_quarantined_chunks()
        versions = await self.run_on_disk(
            _stat_files, self._quarantine_directory, quarantined_ids, _get_version
        )
        return versions | await self.run_on_disk(_stat_files, self.directory, chunk_ids, _get_version)

    async def get_sizes(self, chunk_ids: Iterable[str], skips_errors: bool = False) -> dict[str, int]:
        """Return the size in bytes of each chunk's file. `skips_errors` omits one whose stat fails."""
        return await self.run_on_disk(_stat_files, self.directory, chunk_ids, _get_size, skips_errors)

    async def list_chunks(self) -> set[str]:
        """Return the ID of every chunk file, and delete the temporary files of crashed writers."""
        return await self.run_on_disk(self._scan_directory)

    async def list_quarantined_chunks(self) -> set[str]:
        return await self.run_on_disk(_list_chunk_ids, self._quarantine_directory)

    async def pop_corrupt_ids(self) -> list[str]:
        """Return the IDs of the copies that any process found corrupt or unreadable since the last call."""
        chunk_ids = await self.run_on_disk(_list_chunk_ids, self._corrupt_directory)
        for chunk_id in chunk_ids:
            await self.run_on_disk((self._corrupt_directory / chunk_id).unlink, True)
        while self._corrupt_ids:
            chunk_ids.add(self._corrupt_ids.pop())
        return list(chunk_ids)

    async def probe_disk(self) -> None:
        """Raise OSError if the disk is absent, read-only, failing or stalled. A full disk passes."""

        def write_file() -> None:
            with tempfile.TemporaryFile(buffering=0, suffix=".tmp", dir=self.directory) as file:
                file.write(b"probe")
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                file.seek(0)
                os.read(file.fileno(), 1)

        try:
            await self._run_with_timeout(write_file)
        except OSError as error:
            if error.errno not in FULL_DISK_ERRORS + _RESOURCE_ERRORS:
                raise

    def _open_directories(self) -> str:
        """Return their identity. While they are open, no other directory gets their device and inode."""
        for directory in (self.directory.parent, self.directory, self._corrupt_directory):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            synchronize_directory(directory.parent)
        return _format_identity(
            self._descriptors.enter_context(_open_descriptor(path, os.O_PATH)) for path in self._directories
        )

    async def _run_with_timeout(self, function: Callable[..., T], *arguments: object) -> T:
        """Run an operation on one file. After a timeout its thread stays blocked, and may still finish."""

        def run_function() -> T:
            self._start_times[threading.get_ident()] = time.monotonic()
            try:
                return function(*arguments)
            finally:
                del self._start_times[threading.get_ident()]

        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                return await self.run_on_disk(run_function)
        except TimeoutError:
            raise OSError(errno.ETIMEDOUT, f"the disk did not answer for {OPERATION_TIMEOUT_S:g} s") from None

    @contextlib.contextmanager
    def _lock_directory(self, operation: int) -> Iterator[None]:
        with _open_descriptor(self.directory, os.O_RDONLY) as descriptor:
            fcntl.flock(descriptor, operation)
            yield

    def _measure_usable_bytes(self) -> int:
        usage = shutil.disk_usage(self.directory)
        return usage.free - max(min(MAX_RESERVED_BYTES, usage.total // 20), self._min_reserved_bytes)

    def _write_file(self, path: Path, frame: Frame) -> None:
        if self._measure_usable_bytes() < frame.size:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        temporary_path = f"{path}.{secrets.token_hex(4)}.tmp"
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            _write_frame(descriptor, frame)
            os.fsync(descriptor)
            with self._lock_directory(fcntl.LOCK_SH):
                os.rename(temporary_path, path)
        except OSError:
            Path(temporary_path).unlink(missing_ok=True)
            raise
        finally:
            os.close(descriptor)
        synchronize_directory(self.directory)
        (self._quarantine_directory / path.name).unlink(missing_ok=True)

    def _read_file(self, path: Path, use_page_cache: bool) -> Frame | None:
        """An error may be transient and this copy the last one, so it stays until a repair replaces it."""
        try:
            frame = _read_frame(path, use_page_cache)
            verify_frame(frame, path.name)
            return frame
        except FileNotFoundError:
            return self._read_quarantined_file(path)
        except CorruptChunkError as error:
            logger.warning("chunk_corrupt", extra={"chunk_id": path.name, "cause": str(error)})
            with contextlib.suppress(OSError):
                self._quarantine_directory.mkdir(mode=0o700, exist_ok=True)
                path.rename(self._quarantine_directory / path.name)
        except OSError as error:
            if error.errno in _RESOURCE_ERRORS:
                raise
            self._has_read_error = True
            logger.warning("chunk_unreadable", extra={"chunk_id": path.name, "cause": str(error)})
        self._report_copy(path.name)
        return None

    def _report_copy(self, chunk_id: str) -> None:
        try:
            self._corrupt_directory.mkdir(mode=0o700, exist_ok=True)
            (self._corrupt_directory / chunk_id).touch(0o600)
        except OSError:
            self._corrupt_ids.add(chunk_id)

    def _read_quarantined_file(self, path: Path) -> Frame | None:
        """Move the copy back if it is intact after all."""
        quarantined_path = self._quarantine_directory / path.name
        try:
            frame = _read_frame(quarantined_path, False)
            verify_frame(frame, path.name)
            with self._lock_directory(fcntl.LOCK_SH):
                quarantined_path.rename(path)
        except (OSError, CorruptChunkError):
            return None
        return frame

    def _scan_directory(self) -> set[str]:
        names = set(os.listdir(self.directory))
        chunk_ids = set(filter(is_chunk_id, names))
        for name in names - chunk_ids:
            path = self.directory / name
            with _suppress_file_error(name):
                if name.endswith(".tmp") and path.stat().st_mtime < time.time() - TEMPORARY_FILE_LIFETIME_S:
                    path.unlink()
        return chunk_ids
