"""Shares on a worker's disk. A file is a magic string, the point, an xxh3 digest and raw int16 values."""

import contextlib
import logging
from pathlib import Path

import xxhash

from privmm.field.primes import Residues

_MAGIC = b"privmm-share-2\n\0"  # The version covers the digest's input, and the layout of a PackedMatrix.
_DIGEST_BYTES = 16
_SUFFIX = ".share"
_logger = logging.getLogger(__name__)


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
        try:
            with self._get_path(sharing_id).open("wb") as file:
                file.writelines([self._build_header(sharing_id, values), values.data])
        except OSError as error:
            _logger.warning("share_not_cached", extra={"error": str(error)})
            return False
        return True

    def read_share(self, sharing_id: str, out: Residues) -> bool:
        """Fill `out`, and return whether the file was intact."""
        try:
            with self._get_path(sharing_id).open("rb") as file:
                header, size_bytes = file.read(len(self._prefix) + _DIGEST_BYTES), file.readinto(out.data)
        except OSError:
            return False
        return size_bytes == out.nbytes and header == self._build_header(sharing_id, out)

    def delete_share(self, sharing_id: str) -> None:
        self._get_path(sharing_id).unlink(missing_ok=True)

    def _get_path(self, sharing_id: str) -> Path:
        return self.directory / f"{sharing_id}{_SUFFIX}"

    def _build_header(self, sharing_id: str, values: Residues) -> bytes:
        digest = xxhash.xxh3_128(self._prefix + sharing_id.encode())
        digest.update(values.data)
        return self._prefix + digest.digest()
