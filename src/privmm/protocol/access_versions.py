"""The access versions that the holder of a credential has seen. See docs/security.md.

A version is "<writer ID>=<number>=<text that a coordinator has authenticated>", and includes all earlier
versions of its writer. Each request carries the remembered versions, and a reply carries one version only if
that includes all of them.
"""

import contextlib
import hashlib
import logging
import os
import re
from collections.abc import Collection, Iterable
from pathlib import Path

from multidict import CIMultiDict

from privmm.private_files import write_private_file
from privmm.protocol.identity import CA_FILE_NAME

ACCESS_VERSION_HEADER = "Privmm-Access-Version"
"""It may be repeated, and its value holds versions that spaces separate."""
MAX_SENT_VERSION_COUNT = 64
"""Each has its own header line, of which a request may have 128. Later requests carry the rest."""
_PREFIX_PATTERN = re.compile(r"([0-9a-f]+)=([0-9]{1,20})=")
_FILE_PREFIX = "access-version-"
_VERSION_PATTERN = re.compile(rb"[A-Za-z0-9_=-]+")
_logger = logging.getLogger(__name__)


class AccessVersionStore:
    """One file for each version, so concurrent processes need no lock.

    Each deletes only what it has sent, and what a saved version includes. So each writer has one file.
    """

    def __init__(self, credential_directory: Path) -> None:
        self._directories = [Path(credential_directory)]
        """Each gets every new version."""
        self._authority_pem = Path(credential_directory, CA_FILE_NAME).read_bytes()
        cluster_id = _compute_digest(self._authority_pem)
        state_home = Path(os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state"))
        self._user_directories = [state_home / "privmm" / cluster_id] if state_home.is_absolute() else []
        """Written if one of `_directories` is read-only. A user ID without a home directory has none."""
        self._unsaved_versions = frozenset[str]()
        self.last_exchange: tuple[Collection[str], str] = ([], "")
        """The arguments of the last `replace_versions`, which need not be repeated."""

    def add_directory(self, directory: Path) -> None:
        """Share the versions with `directory`, if it holds the certificate of the same authority."""
        with contextlib.suppress(OSError):
            if (directory / CA_FILE_NAME).read_bytes() == self._authority_pem:
                self._directories.append(directory)

    def load_versions(self) -> frozenset[str]:
        return self._unsaved_versions.union(*map(_read_versions, self._directories + self._user_directories))

    def select_versions(self) -> list[str]:
        """Return those that a request carries, latest first."""
        versions = sorted(self.load_versions(), key=lambda item: (_parse_prefix(item)[1], item), reverse=True)
        return versions[:MAX_SENT_VERSION_COUNT]

    def replace_versions(self, sent_versions: Collection[str], version: str) -> None:
        """Save the `version` of a reply, and delete the `sent_versions` of its request."""
        directories = [path for path in self._directories if _try_write_version(path, version)]
        if directories != self._directories:
            for path in self._user_directories:
                with contextlib.suppress(OSError):
                    path.mkdir(mode=0o700, parents=True, exist_ok=True)
            directories += [path for path in self._user_directories if _try_write_version(path, version)]
        if not directories and not self._unsaved_versions:
            _logger.warning("access_version_not_saved", extra={"advice": "set XDG_STATE_HOME"})
        unsaved_versions = self._unsaved_versions.difference(sent_versions)
        self._unsaved_versions = unsaved_versions if directories else unsaved_versions | {version}
        self.last_exchange = sent_versions, version
        for directory in directories:
            for obsolete_version in (set(sent_versions) - {version}) | _find_included(directory, version):
                with contextlib.suppress(OSError):
                    _get_path(directory, obsolete_version).unlink()


def format_version(writer_id: str, number: int, authenticated_text: str) -> str:
    return f"{writer_id or 0}={number}={authenticated_text}"


def get_authenticated_text(version: str) -> str:
    return _PREFIX_PATTERN.sub("", version, count=1)


def create_headers(versions: Iterable[str]) -> CIMultiDict[str]:
    return CIMultiDict((ACCESS_VERSION_HEADER, version) for version in versions)


def _parse_prefix(version: str) -> tuple[str, int]:
    """A version from release 0.4.0 has none."""
    match = _PREFIX_PATTERN.match(version)
    return (match[1], int(match[2])) if match else ("", 0)


def _find_included(directory: Path, version: str) -> set[str]:
    """Return the saved versions of the writer of `version`, except those with its highest number."""
    writer_id, prefixes = (
        _parse_prefix(version)[0],
        {item: _parse_prefix(item) for item in _read_versions(directory)},
    )
    numbers = {
        item: number for item, (item_writer_id, number) in prefixes.items() if item_writer_id == writer_id
    }
    return {item for item, number in numbers.items() if number < max(numbers.values())}


def write_access_versions(credential_directory: Path, versions: Iterable[str]) -> None:
    """Give `versions` to the holder of a new credential."""
    for version in versions:
        write_private_file(_get_path(credential_directory, version), version.encode(), synchronize=False)


def _compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:16]


def _get_path(directory: Path, version: str) -> Path:
    return directory / f"{_FILE_PREFIX}{_compute_digest(version.encode())}"


def _try_write_version(directory: Path, version: str) -> bool:
    try:
        if version not in _read_versions(directory):
            write_private_file(_get_path(directory, version), version.encode())
    except OSError:
        return False
    return True


def _read_versions(directory: Path) -> set[str]:
    try:
        names = [name for name in os.listdir(directory) if name.startswith(_FILE_PREFIX)]
    except OSError:
        return set()
    versions = set()
    for name in names:
        try:
            content = (directory / name).read_bytes()
        except OSError:
            if not os.path.lexists(directory / name):  # Its replacement may be missing from `names`.
                return _read_versions(directory)
            continue
        if _VERSION_PATTERN.fullmatch(content):
            versions.add(content.decode())
    return versions
