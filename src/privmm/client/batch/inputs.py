"""The inputs of a batch, and the keys that identify their versions."""

import hashlib
import math
import os
import re
import secrets
from collections.abc import Mapping
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec
import xxhash

from privmm.chunks.manifests import Matrix
from privmm.client.arguments import check_local_path
from privmm.client.formats import INPUT_SUFFIXES, get_stem, open_source
from privmm.client.formats.source import READ_SIZE_BYTES
from privmm.client.formats.suffixes import get_suffix
from privmm.errors import InvalidInputError

_NON_DATA_PATTERN = re.compile(r"\..*|~\$.*|_SUCCESS|README(\.txt)?|.*\.md|Thumbs\.db", re.IGNORECASE)


def compute_key(*fields: object) -> str:
    return hashlib.sha256(ascii(fields).encode()).hexdigest()[:24]


class Input:
    """A matrix in memory, or a function that returns one. `options` are keywords of `Client.upload`."""

    def __init__(self, name: str, source: Any, side: str, options: Mapping[str, Any]) -> None:
        self.name = self.description = name
        self.source = source
        self.side = side
        self.options = options

    @cached_property
    def size_bytes(self) -> int | None:
        if isinstance(self.source, Matrix):
            return 0
        if isinstance(self.source, list | tuple):
            return 8 * sum(len(row) if hasattr(row, "__len__") else 1 for row in self.source)
        if not hasattr(self.source, "shape"):
            return None
        return int(math.prod(self.source.shape) * getattr(getattr(self.source, "dtype", None), "itemsize", 8))

    @property
    def key(self) -> str:
        """Differs whenever the values, the labels or the options do."""
        if "_key" not in vars(self):  # cached_property would let one input be hashed at a time.
            self._key = compute_key(self.side, self._get_version(), sorted(self.options.items()))
        return self._key

    def compute_portable_key(self) -> str:
        """Return a key that is also the same for a copy of the input on another machine."""
        return self.key

    def load_source(self) -> Any:
        return self.source() if callable(self.source) else self.source

    def has_changed(self) -> bool:
        return False

    def _get_version(self) -> object:
        if isinstance(self.source, Matrix):
            return self.source.id
        options = {name: value for name, value in self.options.items() if name != "public"}
        digest = xxhash.xxh3_128()
        try:
            with open_source(self.load_source(), **options) as source:
                for block in source.iterate_blocks(1 + READ_SIZE_BYTES // (8 * source.column_count or 1)):
                    digest.update(block.data)
        except InvalidInputError:
            return secrets.token_hex()  # The upload reports the cause.
        digest.update(msgspec.msgpack.encode([source.row_ids, source.row_id_name, source.column_names]))
        return source.row_count, source.column_count, source.value_bits, digest.hexdigest()


class TransientInput(Input):
    """An input in memory that no later run and no other part must recognize, so it is not hashed."""

    def _get_version(self) -> object:
        return self.name


class FileInput(Input):
    """A file or a dataset's directory, as it was when the batch started."""

    def __init__(self, name: str, path: Path, side: str, options: Mapping[str, Any]) -> None:
        super().__init__(name, path, side, options)
        self.description = path.name
        self._path = path
        self._metadata = self._read_metadata()
        self.size_bytes = sum(size_bytes for _, size_bytes, _, _ in self._metadata)

    def compute_portable_key(self) -> str:
        digest = xxhash.xxh3_128()
        for name, size_bytes, _, _ in self._metadata:
            digest.update(ascii((name.partition("/")[2], size_bytes)).encode())
            with (self._path.parent / name).open("rb") as file:
                while data := file.read(1 << 20):
                    digest.update(data)
        return compute_key(self.side, get_suffix(self._path), digest.digest(), sorted(self.options.items()))

    def has_changed(self) -> bool:
        return self._read_metadata() != self._metadata

    def _get_version(self) -> object:
        return self._metadata

    def _read_metadata(self) -> list[tuple[str, int, int, int]]:
        """Any write changes a file's ctime, even one that keeps the size and restores the mtime."""
        path = self._path
        return [
            (str(file.relative_to(path.parent)), status.st_size, status.st_mtime_ns, status.st_ctime_ns)
            for file in (sorted(path.rglob("*")) if path.is_dir() else [path])
            if file.is_file()
            for status in [file.stat()]
        ]


class InputListing:
    """The inputs of one side, sorted by name. Names that have the same object share one Input."""

    def __init__(self, sources: object, side: str, options: Mapping[str, Any], is_transient: bool) -> None:
        self.inputs: list[tuple[str, Input]] = []
        self.failures: dict[str, str] = {}
        """The cause, for each entry of the directory that may hold data and cannot be scored."""
        self.ignored_paths: list[str] = []
        self.directory: Path | None = None
        self._side, self._options = side, options
        if isinstance(sources, Mapping):
            self._add_sources(sources, TransientInput if is_transient else Input)
        elif isinstance(sources, str | os.PathLike):
            check_local_path(sources)
            self._add_directory(Path(sources).expanduser())
        else:
            raise InvalidInputError(
                f"{side} must be a directory or a dict from names to sources, not {type(sources).__name__}"
            )

    def _add_sources(self, sources: Mapping[str, Any], input_type: type[Input]) -> None:
        if not sources:
            raise InvalidInputError(f"{self._side} is empty")
        for name in sources:
            if not (isinstance(name, str) and name.isprintable() and re.fullmatch(r"[^./][^/]*", name)):
                raise InvalidInputError(f"a name in {self._side} must be a visible file's name, not {name!r}")
        inputs_by_id: dict[int, Input] = {}
        for name, source in sorted(sources.items()):
            if hasattr(source, "__next__"):
                raise InvalidInputError(
                    f"{self._side}[{name!r}] can be read only once: pass a function that opens it"
                )
            check_local_path(source)
            if id(source) not in inputs_by_id:
                inputs_by_id[id(source)] = (
                    FileInput(name, Path(source).expanduser(), self._side, self._options)
                    if isinstance(source, str | os.PathLike)
                    else input_type(name, source, self._side, self._options)
                )
            self.inputs.append((name, inputs_by_id[id(source)]))

    def _add_directory(self, directory: Path) -> None:
        if not directory.is_dir():
            raise InvalidInputError(f"{self._side} {directory} is not a directory")
        self.directory = directory
        for path in sorted(directory.iterdir()):
            if _NON_DATA_PATTERN.fullmatch(path.name):
                self.ignored_paths.append(str(path))
            elif get_suffix(path) and path.exists():
                self.inputs.append(
                    (get_stem(path), FileInput(get_stem(path), path, self._side, self._options))
                )
            elif not path.is_dir():
                self.failures[str(path)] = (
                    "it is not a readable matrix file: convert it, or move it elsewhere"
                )
            elif any(path.iterdir()):
                self.failures[str(path)] = "it is a subdirectory: move its files up, or give it its own batch"
        if not self.inputs:
            raise InvalidInputError(
                f"{self._side} {directory} has no file with a suffix of {', '.join(INPUT_SUFFIXES)}"
            )
