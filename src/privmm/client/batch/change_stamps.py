"""Proof that a large local output still has the bytes that were hashed, which saves reading them again."""

import contextlib
import mmap
import os
import tempfile
import time

from privmm.client.formats.locations import FileStatus, LocalLocation

MIN_STAMPED_BYTES = 16 << 20
"""Hashing a smaller file takes less time than creating its stamp."""
_CLOCK_TICK_S = 0.02
"""Twice the longest tick of the kernel's clock for file times."""


def read_stamp(location: LocalLocation) -> list[int]:
    with location.open_input() as file:  # Opening a file refreshes the attributes that NFS has cached.
        return _get_stamp(file.fileno())


def create_stamp(status: FileStatus) -> list[int] | None:
    """Return a stamp that `read_stamp` no longer gives after any later write, or None if there is none."""
    if isinstance(location := status.location, LocalLocation) and status.size_bytes >= MIN_STAMPED_BYTES:
        with contextlib.suppress(OSError), location.open_input() as file:
            if _detects_mapped_writes(location):
                return _settle_stamp(file.fileno())
    return None


def _get_stamp(descriptor: int) -> list[int]:
    status = os.fstat(descriptor)
    return [status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns]


def _settle_stamp(descriptor: int) -> list[int]:
    """A write changes no time within the same tick, nor through a memory map while its page is dirty."""
    stamp = _get_stamp(descriptor)
    time.sleep(_CLOCK_TICK_S)
    os.fsync(descriptor)
    return stamp


def _detects_mapped_writes(location: LocalLocation) -> bool:
    """Try the least visible write beside `location`. tmpfs misses it, as does a coarse file clock."""
    with tempfile.TemporaryFile(buffering=0, prefix=".privmm-", dir=location.path.parent) as file:
        file.write(b"\0")
        with mmap.mmap(file.fileno(), 1) as memory:
            for _ in range(2):  # A coarse clock can tick during one attempt.
                stamp = _settle_stamp(file.fileno())
                memory[0] += 1
                if _get_stamp(file.fileno()) == stamp:
                    return False
        os.utime(file.fileno(), ns=(stamp[2], stamp[2]))  # Some file systems report the mtime as the ctime.
        return _get_stamp(file.fileno()) != stamp
