"""The contents of a worker's shares, in the form that the kernel reads. A ShareCache decides which stay."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from privmm.field.gemm import PackedMatrix
from privmm.field.primes import Residues
from privmm.field.tasks import unpack_tile
from privmm.protocol.commands import Message
from privmm.protocol.connection import PeerError
from privmm.protocol.specs import ShareSpec
from privmm.worker.page_pool import PagePool
from privmm.worker.share_cache import CachedShare, ShareCache
from privmm.worker.share_files import ShareFiles, delete_share_files, get_unpacked_size

_READER_COUNT = 2
"""A small share then does not wait for a large one, and an idle core helps to unpack."""


class ShareStore:
    def __init__(
        self,
        files: ShareFiles,
        pool: PagePool,
        memory_bytes: int,
        disk_bytes: int,
        send_report: Callable[[Message], None],
        on_usable_share: Callable[[], None],
    ) -> None:
        self._files, self._pool, self._loop = files, pool, asyncio.get_running_loop()
        self._reader, self._writer = ThreadPoolExecutor(_READER_COUNT), ThreadPoolExecutor(1)
        self._prefetcher = ThreadPoolExecutor(1)
        sizes = {key: get_unpacked_size(size_bytes) for key, size_bytes in files.list_sizes().items()}
        self.cache = ShareCache(
            self, memory_bytes, get_unpacked_size(disk_bytes), sizes, send_report, on_usable_share
        )

    def add_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        tiles = range(tile_index, tile_index + 1)
        if share := self.cache.begin_tiles(spec, tiles):
            start, length = tile_index * spec.tile_inner, spec.get_tile_shape(tile_index)[2]
            if not unpack_tile(payload, share.buffer, start, length):
                raise PeerError(f"tile {tile_index} of {share.id} has a wrong length or range")
            self.cache.finish_tiles(share, tiles)

    def discard_shares(self) -> None:
        """The deletion of the files follows any write in progress."""
        self.cache.discard_shares()
        self._writer.submit(delete_share_files, self._files.directory)

    async def wait_for_deletions(self) -> None:
        await self._loop.run_in_executor(self._writer, lambda: None)

    # The ShareCache's storage.

    def allocate_buffer(self, spec: ShareSpec) -> Residues | PackedMatrix:
        if spec.side == "a":
            values = self._pool.allocate_buffer(spec.resident_bytes).view(np.int16)
            return values.reshape(spec.prime_count, spec.width, spec.inner)
        return PackedMatrix.allocate((spec.prime_count, spec.inner, spec.width), self._pool.allocate_buffer)

    def write_share(self, share: CachedShare) -> None:
        write = self._loop.run_in_executor(
            self._writer, self._files.write_share, share.id, _get_values(share)
        )
        write.add_done_callback(lambda _: self.cache.finish_write(share, write.result()))

    def read_share(self, share: CachedShare) -> None:
        read = self._loop.run_in_executor(self._reader, self._files.read_share, share.id, _get_values(share))
        read.add_done_callback(lambda _: self.cache.finish_read(share, read.result()))

    def prefetch_file(self, spec: ShareSpec) -> None:
        self._prefetcher.submit(self._files.prefetch_share, spec.sharing_id)

    def delete_file(self, sharing_id: str) -> None:
        self._writer.submit(self._files.delete_share, sharing_id)


def _get_values(share: CachedShare) -> Residues:
    buffer: Residues | PackedMatrix = share.buffer
    return buffer.data if isinstance(buffer, PackedMatrix) else buffer
