"""Damage to a coordinator's disk."""

import contextlib
import errno
import os
import random
import shutil
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from audit.cluster import DISK_SIZE
from audit.network import run_command
from privmm.chunks.format import get_owner_id
from privmm.deploy.local.nodes import CoordinatorNode

_MIB = 1 << 20


def get_snapshot_path(node: CoordinatorNode) -> Path:
    return node.directory.with_suffix(".snapshot")


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    run_command("cp", "--archive", "--sparse=always", source, destination)


def list_chunk_paths(node: CoordinatorNode) -> list[Path]:
    """Return the chunk files, without temporary and quarantined ones."""
    return sorted(path for path in (node.directory / "data" / "chunks").glob("*.*") if path.suffix != ".tmp")


def list_chunk_sizes(node: CoordinatorNode) -> dict[str, int]:
    sizes = {}
    for path in list_chunk_paths(node):
        with contextlib.suppress(FileNotFoundError):
            sizes[path.name] = path.stat().st_size
    return sizes


def count_copies(nodes: Sequence[CoordinatorNode]) -> Counter[str]:
    """Return, by owner ID, the most copies of one chunk. An abandoned attempt may leave fewer."""
    counts = Counter[str]()
    for chunk_id, count in Counter(path.name for node in nodes for path in list_chunk_paths(node)).items():
        counts[get_owner_id(chunk_id)] = max(counts[get_owner_id(chunk_id)], count)
    return counts


def flip_bit(path: Path, generator: random.Random) -> bytes | None:
    """Return the corrupted content, or None if the chunk has been deleted."""
    in_header, fraction, bit_index = generator.random() < 0.2, generator.random(), generator.randrange(8)
    with contextlib.suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
        content = bytearray(file.readall())
        offset = int(fraction * (24 if in_header else len(content)))
        content[offset] ^= 1 << bit_index
        os.pwrite(file.fileno(), content[offset : offset + 1], offset)
        return bytes(content)
    return None


@contextlib.contextmanager
def shrink_disk(node: CoordinatorNode) -> Iterator[Path]:
    """Leave 256 MiB free, and yield the path of a file that `fill_disk` may use."""
    size_bytes = shutil.disk_usage(node.directory).used + 256 * _MIB
    run_command("mount", "-o", f"remount,size={size_bytes}", node.directory)
    path = node.directory / "filler"
    try:
        yield path
    finally:
        path.unlink(missing_ok=True)
        run_command("mount", "-o", f"remount,{DISK_SIZE}", node.directory)


def fill_disk(path: Path, free_bytes: int) -> None:
    """Extend the file until at most `free_bytes` are free."""
    with path.open("ab", buffering=0) as file:
        try:
            while shutil.disk_usage(path).free > free_bytes:
                file.write(bytes(_MIB))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
