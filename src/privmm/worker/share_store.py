"""The contents of a worker's shares, in the form that the kernel reads. A ShareCache decides which stay."""

import asyncio
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import numpy as np

from privmm.coding.geometry import get_set_id
from privmm.field.gemm import PackedMatrix
from privmm.field.primes import Residues
from privmm.field.tasks import unpack_tile
from privmm.protocol.commands import Message
from privmm.protocol.connection import PeerError
from privmm.protocol.messages import ShareHeld, ShareLost
from privmm.protocol.specs import ShareSpec
from privmm.scheduling.share_cache import CachedShare, ShareCache
from privmm.worker.share_files import ShareFiles


@dataclass
class _Buffer:
    spec: ShareSpec
    operand: Residues | PackedMatrix
    """A (primes, width, inner) array for side "a", and a PackedMatrix for side "b"."""
    missing_tiles: set[int]

    @property
    def values(self) -> Residues:
        return self.operand.data if isinstance(self.operand, PackedMatrix) else self.operand


class ShareStore:
    def __init__(
        self,
        files: ShareFiles,
        memory_bytes: int,
        disk_bytes: int,
        send_report: Callable[[Message], None],
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` is called when a share has become usable."""
        self._files, self._send_report, self._on_change = files, send_report, on_change
        self._loop = asyncio.get_running_loop()
        self._reader, self._writer = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self._buffers: dict[str, _Buffer] = {}
        self._evicted: list[_Buffer] | None = None
        self.cache = ShareCache(self, memory_bytes, disk_bytes, files.list_sizes())

    def add_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        sharing_id, share = spec.sharing_id, self.cache.resident.get(spec.sharing_id)
        if sharing_id in self.cache.files or (share and share.is_complete):
            if tile_index == 0:  # A scheduler that is new, or that cancelled the transfer, sent it again.
                self._send_report(ShareHeld(sharing_id))
            return
        share = share or self._allocate_share(spec)
        buffer = self._buffers[sharing_id]
        if tile_index in buffer.missing_tiles:
            if not unpack_tile(
                payload, buffer.operand, tile_index * spec.tile_inner, spec.get_tile_shape(tile_index)[2]
            ):
                raise PeerError(f"tile {tile_index} of {sharing_id} has a wrong length or range")
            buffer.missing_tiles.remove(tile_index)
            if not buffer.missing_tiles:
                self._send_report(ShareHeld(sharing_id))
                self._finish_share(share)

    def load_share(self, spec: ShareSpec) -> Residues | PackedMatrix | None:
        """Return a share if it is in memory. If it is on disk, start to read it."""

        def finish_read(read: asyncio.Future[bool]) -> None:
            share.is_busy = False
            if self.cache.resident.get(share.id) is share and read.result():
                self._finish_share(share)
            elif self.cache.resident.get(share.id) is share:
                self.cache.discard_share(share.id)
                self.report_loss(share.id)

        if resident := self.cache.resident.get(spec.sharing_id):
            return self._buffers[resident.id].operand if resident.is_complete else None
        if spec.sharing_id in self.cache.files:
            share = self._allocate_share(spec)
            share.is_busy, buffer = True, self._buffers[share.id]
            buffer.missing_tiles.clear()
            self._loop.run_in_executor(
                self._reader, self._files.read_share, share.id, buffer.values
            ).add_done_callback(finish_read)
        return None

    def forget_sets(self, set_ids: Collection[str]) -> None:
        for sharing_id in self.cache.resident.keys() | self.cache.files.keys():
            if get_set_id(sharing_id) in set_ids:
                self.cache.discard_share(sharing_id)

    # Actions of the ShareCache.

    def write_share(self, share: CachedShare) -> None:
        write = self._loop.run_in_executor(
            self._writer, self._files.write_share, share.id, self._buffers[share.id].values
        )
        write.add_done_callback(lambda _: self.cache.finish_write(share, write.result()))

    def free_buffer(self, sharing_id: str) -> None:
        buffer = self._buffers.pop(sharing_id)
        if self._evicted is not None:
            self._evicted.append(buffer)

    def delete_file(self, sharing_id: str) -> None:
        self._writer.submit(self._files.delete_share, sharing_id)

    def report_loss(self, sharing_id: str) -> None:
        self._send_report(ShareLost(sharing_id))

    def _finish_share(self, share: CachedShare) -> None:
        share.is_complete = True
        self.cache.write_back()
        self._on_change()

    def _allocate_share(self, spec: ShareSpec) -> CachedShare:
        """Reuse the buffer of a share that this one evicts, because the kernel must zero every new page."""
        self._evicted = evicted = list[_Buffer]()
        share = self.cache.add_share(spec.sharing_id, spec.resident_bytes)
        self._evicted = None
        dimensions = spec.side, spec.prime_count, spec.width, spec.inner
        values = next(
            (
                old.values
                for old in evicted
                if (old.spec.side, old.spec.prime_count, old.spec.width, old.spec.inner) == dimensions
            ),
            None,
        )
        evicted.clear()
        operand: Residues | PackedMatrix
        if spec.side == "a":
            operand = (
                np.empty((spec.prime_count, spec.width, spec.inner), np.int16) if values is None else values
            )
        else:
            shape = spec.prime_count, spec.inner, spec.width
            operand = PackedMatrix.allocate(shape) if values is None else PackedMatrix(shape, values)
        self._buffers[spec.sharing_id] = _Buffer(spec, operand, set(range(spec.tile_count)))
        return share
