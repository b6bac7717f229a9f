"""Masks from an entropy device, kept in the chunk store so that every shard encodes the same polynomial.

A sharing set's masks are one int16 matrix. Each sharing has primes * T * block_width rows of it.
"""

import asyncio
import functools
import logging
import threading
from pathlib import Path

import numpy as np

from privmm.chunks.replication import ChunkReplicator
from privmm.coding.masks import fill_uniform
from privmm.coding.parameters import Partition, divide_up
from privmm.coding.sharing import Sharing
from privmm.coordinator.entropy_device import EntropyDevice, open_device
from privmm.errors import ClusterUnavailableError
from privmm.field.primes import Residues
from privmm.metadata.records import Chunk

_BATCH_RESIDUE_COUNT = 1 << 24
_WRITE_RETRY_DELAY_S = 1.0
_logger = logging.getLogger(__name__)


def get_mask_rows(sharing: Sharing) -> tuple[int, int]:
    partition = sharing.partition
    rows_per_width = _count_rows_per_width(partition)
    max_width = max(stop - start for start, stop in map(partition.get_range, range(partition.range_count)))
    start = (
        sharing.index * rows_per_width * divide_up(max_width, partition.code.get_width_splits(partition.side))
    )
    return start, start + rows_per_width * sharing.block_width


def count_mask_bytes(partition: Partition) -> int:
    sharings = (Sharing("", partition, index, b"") for index in range(partition.sharing_count))
    return (
        2 * _count_rows_per_width(partition) * sum(item.block_width * item.block_inner for item in sharings)
    )


def _count_rows_per_width(partition: Partition) -> int:
    return partition.code.prime_count * partition.code.get_mask_count(partition.side)


async def store_masks(
    device_path: Path, chunks: ChunkReplicator, owner_id: str, partition: Partition
) -> tuple[Chunk, ...]:
    """Draw the masks of every sharing of `partition`, and return their durable chunks."""
    stored: list[Chunk] = []
    is_cancelled = threading.Event()
    try:
        for index in range(partition.sharing_count):
            sharing = Sharing("", partition, index, b"")
            start, stop = get_mask_rows(sharing)
            step = max(1, _BATCH_RESIDUE_COUNT // sharing.block_inner)
            for row in range(start, stop, step):
                rows = range(row - start, min(row + step, stop) - start)
                masks = await asyncio.to_thread(
                    _read_masks, open_device(device_path), sharing, rows, is_cancelled
                )
                stored += await _write_masks(chunks, owner_id, masks, row)
    finally:
        is_cancelled.set()
    return tuple(stored)


async def _write_masks(chunks: ChunkReplicator, owner_id: str, masks: Residues, row: int) -> list[Chunk]:
    """Outlast an outage. Starting again would leave the earlier masks on the disks until the job ends."""
    while True:
        try:
            return await chunks.write_matrix(owner_id, masks, row, 0, masks.itemsize)
        except ClusterUnavailableError as error:
            _logger.warning("dispatch_delayed", extra={"error": str(error)})
            await asyncio.sleep(_WRITE_RETRY_DELAY_S)


def _read_masks(
    device: EntropyDevice, sharing: Sharing, rows: range, is_cancelled: threading.Event
) -> Residues:
    masks = np.empty((len(rows), sharing.block_inner), np.int16)
    rows_per_prime = sharing.code.get_mask_count(sharing.partition.side) * sharing.block_width
    read_random = functools.partial(device.read_uniform, is_cancelled=is_cancelled)
    for prime_index in range(sharing.code.prime_count):
        first, stop = (
            max(0, index * rows_per_prime - rows.start) for index in (prime_index, prime_index + 1)
        )
        fill_uniform(read_random, prime_index, masks[first:stop].reshape(-1))
    return masks
