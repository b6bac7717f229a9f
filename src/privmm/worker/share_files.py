"""Shares on a worker's disk. A file is a magic string, the point, 12-bit residues and an xxh3 digest.

All residues are packed as those of the largest prime. The digest covers the unpacked values.
"""

import contextlib
import logging
import os
from pathlib import Path

import numpy as np
import xxhash

from privmm.field.packing import pack_residues, unpack_residues
from privmm.field.primes import Residues, get_packed_size

_MAGIC = b"privmm-share-3\n\0"  # The version covers the digest's input, and the layout of a PackedMatrix.
_SLICE_LENGTH = 1 << 18
"""This many residues stay in the CPU's cache from the system call to the digest."""
_SLICE_BYTES = get_packed_size(_SLICE_LENGTH)
_SUFFIX = ".share"
_logger = logging.getLogger(__name__)


def get_unpacked_size(file_bytes: int) -> int:
    """Return the memory of the shares that `file_bytes` of disk hold."""
    return 4 * file_bytes // 3


def _split_values(values: Residues) -> list[Residues]:
    return np.split(values.reshape(1, -1), range(_SLICE_LENGTH, values.size, _SLICE_LENGTH), axis=1)


def delete_share_files(directory: Path) -> None:
    for path in list(directory.glob(f"*{_SUFFIX}")):
        path.unlink(missing_ok=True)


class ShareFiles:
    """A damaged file is a miss, and so is a share of another point: using either would be a lie."""

    def __init__(self, directory: Path, point: int) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory, self._prefix = directory, _MAGIC + point.to_bytes(2, "little")

    def list_sizes(self) -> dict[str, int]:
        """Delete the files of other points and versions. Return the size of each share, oldest first."""
        for path in list(self.directory.glob(f"*{_SUFFIX}")):
            with contextlib.suppress(OSError), path.open("rb") as file:
                if file.read(len(self._prefix)) != self._prefix:
                    path.unlink()
        statuses = {path.stem: path.stat() for path in self.directory.glob(f"*{_SUFFIX}")}
        return {
            key: status.st_size for key, status in sorted(statuses.items(), key=lambda item: item[1].st_mtime)
        }

    def write_share(self, sharing_id: str, values: Residues) -> bool:
        digest, buffer = self._create_digest(sharing_id), np.empty(_SLICE_BYTES, np.uint8)
        try:
            with self._get_path(sharing_id).open("wb") as file:
                file.write(self._prefix)
                for residues in _split_values(values):
                    file.write(pack_residues(residues, buffer[: get_packed_size(residues.size)]).data)
                    digest.update(residues.data)
                file.write(digest.digest())
        except OSError as error:
            _logger.warning("share_not_cached", extra={"error": str(error)})
            return False
        return True

    def read_share(self, sharing_id: str, out: Residues) -> bool:
        """Fill the contiguous `out`, and return whether the file was intact."""
        digest, buffer = self._create_digest(sharing_id), memoryview(bytearray(_SLICE_BYTES))
        with contextlib.suppress(OSError), self._get_path(sharing_id).open("rb", buffering=0) as file:
            if file.read(len(self._prefix)) != self._prefix:
                return False
            for residues in _split_values(out):
                size_bytes = file.readinto(buffer[: get_packed_size(residues.size)])
                if not unpack_residues(buffer[:size_bytes], residues):
                    return False
                digest.update(residues.data)
            return file.read(digest.digest_size) == digest.digest()
        return False

    def prefetch_share(self, sharing_id: str) -> None:
        """Read the file into the page cache without a copy. POSIX_FADV_WILLNEED reads only a few MB."""
        path = self._get_path(sharing_id)
        with contextlib.suppress(OSError), path.open("rb") as file, open(os.devnull, "wb") as sink:
            os.sendfile(sink.fileno(), file.fileno(), 0, path.stat().st_size)

    def delete_share(self, sharing_id: str) -> None:
        self._get_path(sharing_id).unlink(missing_ok=True)

    def _get_path(self, sharing_id: str) -> Path:
        return self.directory / f"{sharing_id}{_SUFFIX}"

    def _create_digest(self, sharing_id: str) -> xxhash.xxh3_128:
        return xxhash.xxh3_128(self._prefix + sharing_id.encode())
