"""Keeps the chunk files of a metadata store that is absent.

That no record references a file proves it obsolete only in the store under which it was written. So the chunk
directory saves a checkpoint of that store. If a coordinator starts on a store that lacks the checkpoint,
because it is empty, old or another cluster's, collection skips every file that exists then. An old store's
references protect nothing: it expires jobs and matrices that the right store has finished or renewed.
"""

import asyncio
import contextlib
import logging
import os

import msgspec

from privmm.chunks.index import get_chunk_index
from privmm.chunks.store import ChunkStore
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import InventoryRecord
from privmm.metadata.store import Checkpoint
from privmm.private_files import synchronize_directory, write_private_file

logger = logging.getLogger(__name__)


class _Checkpoints(msgspec.Struct):
    current: Checkpoint
    absent: Checkpoint | None


class Preserver:
    def __init__(self, store: ChunkStore, catalog: Catalog) -> None:
        self.chunk_ids: set[str] = set()
        """The files that collection must keep."""
        self._store = store
        self._catalog = catalog
        self._index = get_chunk_index(catalog)
        self._checkpoints_path = store.directory / "state" / "checkpoint.json"
        self._list_path = store.directory / "state" / "preserved.txt"
        self._saved_checkpoint: Checkpoint | None = None
        self._saved_ids: set[str] = set()
        self._absent_checkpoint: Checkpoint | None = None
        """That of the store for which the files are kept, until it returns."""

    async def load_state(self, coordinator_name: str) -> None:
        """Call this before any chunk is written, and before any is collected."""
        file_ids = await self._store.list_chunks() | await self._store.list_quarantined_chunks()
        await asyncio.to_thread(self._read_files)
        store, absent_checkpoint = self._catalog.store, self._absent_checkpoint
        if self._saved_checkpoint is None:  # Version 0.2.0 saved none.
            is_known_store = self._catalog.get(InventoryRecord, coordinator_name) is not None
        else:
            is_known_store = await store.includes_checkpoint(self._saved_checkpoint)
        if is_known_store:
            self.chunk_ids |= file_ids & self._saved_ids
        elif absent_checkpoint and await store.includes_checkpoint(absent_checkpoint):
            self.chunk_ids |= file_ids - self._index.references.keys()
            self._absent_checkpoint = None
        else:
            self.chunk_ids |= file_ids
            self._absent_checkpoint = absent_checkpoint or self._saved_checkpoint
        with contextlib.suppress(OSError):  # Maintenance tries again.
            await self.save_state()
        if self.chunk_ids:
            details = {"chunk_count": len(self.chunk_ids), "path": str(self._list_path)}
            logger.warning("unknown_chunks_preserved", extra=details)

    async def save_state(self) -> None:
        """The list precedes the checkpoint: with the old checkpoint, a restart computes the list again."""
        try:
            names = await asyncio.to_thread(os.listdir, self._list_path.parent)
        except FileNotFoundError:
            names = []
        if self._checkpoints_path.name not in names:  # The disk is new, or its mount point is empty for now.
            self._saved_checkpoint, self._saved_ids = None, set()
        elif self._saved_ids and self._list_path.name not in names:  # An operator has deleted the list.
            self.chunk_ids.clear()
        checkpoint, chunk_ids = self._catalog.store.get_checkpoint(), set(self.chunk_ids)
        if (checkpoint, chunk_ids) != (self._saved_checkpoint, self._saved_ids):
            await asyncio.to_thread(self._write_files, checkpoint, chunk_ids)

    def _read_files(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._saved_ids = set(self._list_path.read_text(errors="replace").split())
        try:
            checkpoints = msgspec.json.decode(self._checkpoints_path.read_bytes(), type=_Checkpoints)
            self._saved_checkpoint = checkpoints.current
            self._absent_checkpoint = checkpoints.absent if self._saved_ids else None
        except FileNotFoundError:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._saved_checkpoint = Checkpoint("unreadable", 1)

    def _write_files(self, checkpoint: Checkpoint, chunk_ids: set[str]) -> None:
        if self._saved_checkpoint is None:
            self._list_path.parent.mkdir(mode=0o700, exist_ok=True)
            synchronize_directory(self._store.directory)
        if chunk_ids != self._saved_ids:
            write_private_file(self._list_path, "".join(f"{item}\n" for item in sorted(chunk_ids)).encode())
            self._saved_ids = chunk_ids
        checkpoints = _Checkpoints(checkpoint, self._absent_checkpoint if chunk_ids else None)
        write_private_file(self._checkpoints_path, msgspec.json.encode(checkpoints))
        self._saved_checkpoint = checkpoint
