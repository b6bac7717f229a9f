"""The inputs and products of a batch, and the keys that identify their versions."""

import dataclasses
import hashlib
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from privmm.cli.output import print_line
from privmm.client.formats import INPUT_SUFFIXES, get_stem
from privmm.client.formats.suffixes import get_suffix
from privmm.errors import InvalidInputError
from privmm.protocol.api import MAX_REQUEST_JOB_COUNT

GROUP_BYTES = 1 << 30
"""Feature files are uploaded and submitted in groups of about this size. A later group's upload overlaps
an earlier group's jobs."""

_NON_DATA_PATTERN = re.compile(r"\..*|~\$.*|_SUCCESS|README(\.txt)?|.*\.md|Thumbs\.db", re.IGNORECASE)


def compute_key(*fields: object) -> str:
    return hashlib.sha256(ascii(fields).encode()).hexdigest()[:24]


def _read_metadata(path: Path) -> list[tuple[str, int, int, int]]:
    """Any write changes a file's ctime, even one that keeps the size and restores the mtime."""
    files = sorted(item for item in path.rglob("*") if item.is_file()) if path.is_dir() else [path]
    return [
        (str(file.relative_to(path.parent)), status.st_size, status.st_mtime_ns, status.st_ctime_ns)
        for file in files
        for status in [file.stat()]
    ]


class InputFile:
    """A file, or a Zarr directory, as it was when the batch started. `options` are for `Client.upload`."""

    def __init__(self, path: Path, side: str, options: Mapping[str, Any]) -> None:
        self.path = path
        self.side = side
        self.stem = get_stem(path)
        self.options = options
        self._metadata = _read_metadata(path)
        self.size_bytes = sum(size_bytes for _, size_bytes, _, _ in self._metadata)
        self.key = compute_key(side, self._metadata, sorted(options.items()))

    def has_changed(self) -> bool:
        return _read_metadata(self.path) != self._metadata


@dataclasses.dataclass(frozen=True)
class Product:
    features: InputFile
    weights: InputFile
    path: Path
    job_key: str
    output_key: str

    @property
    def inputs(self) -> tuple[InputFile, InputFile]:
        return self.features, self.weights


def list_inputs(
    directory: Path, side: str, options: Mapping[str, Any], unscored: dict[str, str]
) -> list[InputFile]:
    """Return the inputs, and add each other entry that may hold data to `unscored`, with the cause."""
    inputs = []
    for path in sorted(directory.iterdir()):
        if _NON_DATA_PATTERN.fullmatch(path.name):
            print_line(f"Skipping {path}: it is no data file.", is_diagnostic=True)
        elif get_suffix(path) and path.exists():
            inputs.append(InputFile(path, side, options))
        elif not path.is_dir():
            unscored[str(path)] = "it is not a readable matrix file: convert it, or move it elsewhere"
        elif any(path.iterdir()):
            unscored[str(path)] = "it is a subdirectory: move its files up, or score it in its own batch"
    if not inputs:
        raise InvalidInputError(
            f"--{side} {directory} has no file with a suffix of {', '.join(INPUT_SUFFIXES)}"
        )
    return inputs


def list_products(
    feature_files: Sequence[InputFile],
    weight_files: Sequence[InputFile],
    output_directory: Path,
    output_format: str,
    as_float: bool,
) -> list[Product]:
    if output_directory.resolve() in {
        files[0].path.parent.resolve() for files in (feature_files, weight_files)
    }:
        raise InvalidInputError(f"--output {output_directory} is also an input directory: choose another")
    products = [
        Product(
            features,
            weights,
            output_directory / f"{features.stem}__{weights.stem}.{output_format}",
            compute_key(features.key, weights.key),
            compute_key(features.key, weights.key, as_float),
        )
        for index, features in enumerate(feature_files)
        # Alternating directions start each sweep with the weights that workers have used most recently.
        for weights in weight_files[:: -1 if index % 2 else 1]
    ]
    [(path, count)] = Counter(product.path for product in products).most_common(1)
    if count > 1:
        pairs = [
            f"{item.features.path.name} x {item.weights.path.name}" for item in products if item.path == path
        ]
        raise InvalidInputError(f"{' and '.join(pairs)} would both be written to {path}: rename an input")
    return products


def estimate_input_bytes(products: Sequence[Product], window: int) -> int:
    """Return the size of the files that are on the cluster at once: all weights, and the largest groups."""
    group_sizes = sorted(
        sum(file.size_bytes for file in {item.features for item in group})
        for group in group_products(products)
    )
    return sum(group_sizes[-window:]) + sum(file.size_bytes for file in {item.weights for item in products})


def group_products(products: Iterable[Product]) -> list[list[Product]]:
    """Split consecutive products into groups, each with all products of its feature files."""
    groups: list[list[Product]] = []
    size_bytes = 0
    for product in products:
        if not groups or product.features is not groups[-1][-1].features:
            size_bytes += product.features.size_bytes
            if not groups or size_bytes > GROUP_BYTES or len(groups[-1]) >= MAX_REQUEST_JOB_COUNT // 4:
                groups.append([])
                size_bytes = product.features.size_bytes
        groups[-1].append(product)
    return groups
