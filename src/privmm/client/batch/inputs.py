"""The inputs of a batch, and the keys that identify their versions."""

import contextlib
import hashlib
import math
import os
import re
import secrets
from collections.abc import Collection, Mapping
from functools import cached_property
from typing import Any

import xxhash

from privmm.chunks.format import get_item_size
from privmm.chunks.manifests import Matrix
from privmm.client.formats import INPUT_SUFFIXES, FileStatus, Location, get_stem, parse_location
from privmm.client.formats.directories import check_directory
from privmm.client.formats.locations import LocalLocation
from privmm.client.formats.suffixes import get_suffix
from privmm.client.scoring.factors import Factor, iterate_blocks
from privmm.errors import InvalidInputError

_NON_DATA_PATTERN = re.compile(
    r"\..*|~\$.*|README(\.txt)?|.*\.md|Thumbs\.db|.*-metadata\.json"
    r"|_SUCCESS|(_common)?_metadata|_(started|committed)_[0-9]+|.*_\$folder\$",
    re.IGNORECASE,
)
_HASHED_PREFIX_BYTES = 1 << 20
_MAX_COUNTED_ENTRY_COUNT = 1 << 22
"""A table that does not state its row count is read this far to count its rows. A longer one has no size."""


def compute_key(*fields: object) -> str:
    return hashlib.sha256(ascii(fields).encode()).hexdigest()[:24]


def is_same_location(first: Location, second: Location) -> bool:
    if isinstance(first, LocalLocation) and isinstance(second, LocalLocation) and first.path.exists():
        return second.path.exists() and first.path.samefile(second.path)
    return first == second


class Input(Factor):
    """A matrix in memory, a function that returns one, or a Matrix."""

    def __init__(self, name: str, source: Any, side: str, options: Mapping[str, Any]) -> None:
        super().__init__(name, source, side, options)
        self.description = name

    @cached_property
    def size_bytes(self) -> int | None:
        """The approximate size on the cluster, from the shape and dtype alone. None if it is unknown."""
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
            self._key = compute_key(self.side, self._get_version(), self._describe_options())
        return self._key

    def compute_portable_key(self) -> str:
        """Return a key that is also the same for a copy of the input on another machine."""
        return self.key

    def _describe_options(self) -> list[tuple[str, object]]:
        """An option that names a file of labels counts with that file's content."""
        # The repr of a long array or index omits its middle.
        options: list[tuple[str, object]] = sorted(
            (
                name,
                list(value)
                if isinstance(value, Collection) and not isinstance(value, str | Mapping | tuple)
                else value,
            )
            for name, value in self.options.items()
        )
        for name in ("column_names", "row_ids"):
            if isinstance(value := self.options.get(name), str | os.PathLike):
                location = parse_location(value)
                options.append(
                    (name, location.get_status() and hashlib.sha256(location.read_bytes()).digest())
                )
        return options

    def _get_version(self) -> object:
        if isinstance(self.source, Matrix):
            return self.source.id
        for as_float in (False, True):
            with contextlib.suppress(InvalidInputError), self.open_source(as_float) as source:
                digest = xxhash.xxh3_128()
                for block in iterate_blocks(source):
                    digest.update(block.data)
                digest.update(ascii([source.row_ids, source.row_id_name, source.column_names]).encode())
                return source.row_count, source.column_count, source.value_bits, as_float, digest.hexdigest()
        return secrets.token_hex()  # The upload reports the cause.


class TransientInput(Input):
    """An input in memory that no later run and no other part must recognize, so it is not hashed."""

    def _get_version(self) -> object:
        return self.name


class FileInput(Input):
    """A file or a dataset's directory, as it was when the batch started."""

    def __init__(self, name: str, location: Location, side: str, options: Mapping[str, Any]) -> None:
        super().__init__(name, location, side, options)
        self.description = location.name
        self._location = location
        self._files = self._list_files()

    @cached_property
    def size_bytes(self) -> int | None:
        """Not the file's size, which depends on the values through compression and the lengths of numbers."""
        with contextlib.suppress(InvalidInputError):
            with self.open_source() as source:
                row_count, row_bytes = (
                    source.row_count,
                    source.column_count * get_item_size(source.value_bits),
                )
            if row_count is None:
                max_row_count = 1 + _MAX_COUNTED_ENTRY_COUNT // max(1, source.column_count)
                with self.open_source(as_float=True) as source:
                    row_count = len(next(source.iterate_blocks(max_row_count), ()))
                if row_count == max_row_count:
                    return None
            return row_count * row_bytes
        return 0  # The upload reports the cause.

    def compute_portable_key(self) -> str:
        if not isinstance(self._location, LocalLocation):
            return self.key  # Every machine sees the same URL and versions.
        digest = xxhash.xxh3_128()
        for name, status in self._files.items():
            digest.update(ascii((name.partition("/")[2], status.size_bytes)).encode())
            with status.location.open_input() as file:
                while data := file.read(1 << 20):
                    digest.update(data)
        self.check_unchanged()
        return compute_key(self.side, get_suffix(self._location), digest.digest(), self._describe_options())

    def check_unchanged(self) -> None:
        if self._list_files() != self._files:
            raise InvalidInputError(f"{self._location} changed while the batch ran")

    def _get_version(self) -> object:
        """Sizes and times alone do not identify a file: a checkout gives many files the same ones.

        So the version also has the resolved path, and a hash of each local file's start.
        """
        if not isinstance(self._location, LocalLocation):
            return str(self._location), self._list_versions()
        digest = xxhash.xxh3_128()
        for status in self._files.values():
            with contextlib.suppress(OSError), status.location.open_input() as file:  # The upload reports it.
                digest.update(file.read(_HASHED_PREFIX_BYTES))
        return os.path.realpath(self._location), self._list_versions(), digest.digest()

    def _list_versions(self) -> object:
        """Any write changes a file's ctime, even one that keeps the size and restores the mtime."""
        if any(status.version == ("None",) for status in self._files.values()):
            return secrets.token_hex()  # Its server states no version, so it may have changed.
        return [(name, status.size_bytes, *status.version) for name, status in self._files.items()]

    def _list_files(self) -> dict[str, FileStatus]:
        """Return the files by their paths, which start with the input's own name."""
        try:
            statuses = self._location.list_files()
        except FileNotFoundError:
            return {}  # The upload reports it.
        start = len(str(self._location)) - len(self._location.name)
        statuses.sort(key=lambda status: str(status.location).split("/"))
        return {str(status.location)[start:]: status for status in statuses}


class InputListing:
    """The inputs of one side, sorted by name. Names that have the same object share one Input."""

    def __init__(
        self,
        sources: object,
        side: str,
        options: Mapping[str, Any],
        output_directory: Location | None,
        is_transient: bool,
    ) -> None:
        self.inputs: list[tuple[str, Input]] = []
        self.failures: dict[str, str] = {}
        """The cause, for each entry of the directory that may hold data and cannot be scored."""
        self.ignored_paths: list[str] = []
        self._side, self._options = side, options
        if isinstance(sources, Mapping):
            self._add_sources(sources, TransientInput if is_transient else Input)
        elif isinstance(sources, str | os.PathLike | Location):
            self._add_directory(parse_location(sources), output_directory)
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
            if id(source) not in inputs_by_id:
                inputs_by_id[id(source)] = (
                    FileInput(name, parse_location(source), self._side, self._options)
                    if isinstance(source, str | os.PathLike | Location)
                    else input_type(name, source, self._side, self._options)
                )
            self.inputs.append((name, inputs_by_id[id(source)]))

    def _add_directory(self, directory: Location, output_directory: Location | None) -> None:
        """A subdirectory is one input: a Zarr array, or a table in partitions."""
        if not directory.is_directory():
            raise InvalidInputError(f"{self._side} {directory} is not a directory")
        if output_directory and is_same_location(directory, output_directory):
            raise InvalidInputError(f"the output {directory} is also an input directory: choose another")
        check_directory(directory)
        for location in directory.list_children():
            name, suffix = location.name, get_suffix(location)
            if _NON_DATA_PATTERN.fullmatch(name) or (
                output_directory and is_same_location(location, output_directory)
            ):
                self.ignored_paths.append(str(location))
            elif not suffix and not location.is_directory():
                self.failures[str(location)] = "it is not a matrix file: convert it, or move it elsewhere"
            elif not suffix and name.startswith("_") and "=" not in name:
                self.failures[str(location)] = "a leading _ marks a writer's own files: rename or delete it"
            elif not suffix and not location.list_children():
                self.ignored_paths.append(str(location))
            else:
                stem = get_stem(location) if suffix else name
                self.inputs.append((stem, FileInput(stem, location, self._side, self._options)))
        self.inputs.sort(key=lambda entry: entry[0])
        if not self.inputs:
            raise InvalidInputError(
                f"{self._side} {directory} has no file with a suffix of {', '.join(INPUT_SUFFIXES)}"
            )
