"""Keeps the chunk files of a metadata store that is absent.

That no record references a file proves it obsolete only in the store under which it was written. So the chunk
directory saves a checkpoint of that store. If a coordinator starts on a store that lacks the checkpoint,
because it is empty, old or another cluster's, collection skips the files that it does not reference.
"""

import asyncio
import contextlib
import logging

import msgspec

from privmm.chunks.index import get_chunk_index
from privmm.chunks.store import ChunkStore
from privmm.metadata.catalog import Catalog
from privmm.metadata.store import Checkpoint
from privmm.private_files import synchronize_directory, write_private_file

logger = logging.getLogger(__name__)


class Preserver:
    def __init__(self, store: ChunkStore, catalog: Catalog) -> None:
        self.chunk_ids: set[str] = set()
        """The files that collection must keep. One leaves the set when a record references it."""
        self._store = store
        self._catalog = catalog
        self._index = get_chunk_index(catalog)
        self._checkpoint_path = store.directory / "state" / "checkpoint.json"
        self._list_path = store.directory / "state" / "preserved.txt"
        self._saved_checkpoint: Checkpoint | None = None
        self._saved_ids: set[str] = set()
        self._index.subscribe(self.chunk_ids.discard)

    async def load_state(self) -> None:
        """Call this before any chunk is written, and before any is collected."""
        file_ids = await self._store.list_chunks() | await self._store.list_quarantined_chunks()
        await asyncio.to_thread(self._read_files)
        if self._saved_checkpoint is None:  # Version 0.2.0 saved none.
            is_known_store = not file_ids.isdisjoint(self._index.references)
        else:
            is_known_store = await self._catalog.store.includes_checkpoint(self._saved_checkpoint)
        candidate_ids = file_ids & self._saved_ids if is_known_store else file_ids
        self.chunk_ids |= candidate_ids - self._index.references.keys()
        if self.chunk_ids:
            details = {"chunk_count": len(self.chunk_ids), "path": str(self._list_path)}
            logger.warning("unknown_chunks_preserved", extra=details)

    async def save_state(self) -> None:
        """The list precedes the checkpoint: with the old checkpoint, a restart computes the list again."""
        if self._saved_ids and not await asyncio.to_thread(self._list_path.exists):
            await self._store.probe_disk()  # An operator has deleted the list, unless the disk has failed.
            self.chunk_ids.clear()
        checkpoint, chunk_ids = self._catalog.store.get_checkpoint(), set(self.chunk_ids)
        if (checkpoint, chunk_ids) != (self._saved_checkpoint, self._saved_ids):
            await asyncio.to_thread(self._write_files, checkpoint, chunk_ids)

    def _read_files(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._saved_ids = set(self._list_path.read_text(errors="replace").split())
        try:
            self._saved_checkpoint = msgspec.json.decode(self._checkpoint_path.read_bytes(), type=Checkpoint)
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
        write_private_file(self._checkpoint_path, msgspec.json.encode(checkpoint))
        self._saved_checkpoint = checkpoint
