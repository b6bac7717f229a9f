"""Keeps the chunk files of a metadata store that is absent, and those whose owner this store does not know.

A record proves a file obsolete only in the store under which that file was written. So the chunk
directory saves a checkpoint of that store. If a coordinator starts on a store that lacks the checkpoint,
because it is empty, old or another cluster's, collection skips every file that exists then. An old store's
references protect nothing: it expires jobs and matrices that the right store has finished or renewed.
"""

import asyncio
import contextlib
import logging
import os
from collections.abc import Container
from pathlib import Path

import msgspec

from privmm.chunks.format import get_owner_id
from privmm.chunks.index import get_chunk_index
from privmm.chunks.store import ChunkStore
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import MIRROR_TIMEOUT_S, Catalog
from privmm.metadata.records import InventoryRecord
from privmm.metadata.store import Checkpoint
from privmm.private_files import synchronize_directory, write_private_file

_NO_CHECKPOINT = Checkpoint("unreadable", 1)
"""No store includes it."""
_SECTOR_BYTES = 512

logger = logging.getLogger(__name__)


class _Checkpoints(msgspec.Struct):
    current: Checkpoint
    absent: Checkpoint | None
    has_deletion_records: bool = False
    """False up to version 0.4.0."""


class _ChunkList:
    """A file of chunk IDs, which is absent if there are none."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.saved_ids: set[str] = set()

    def load_ids(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.saved_ids = set(self.path.read_text(errors="replace").split())

    def save_ids(self, chunk_ids: set[str]) -> None:
        if not chunk_ids:
            self.path.unlink(missing_ok=True)
        elif chunk_ids != self.saved_ids:
            write_private_file(self.path, "".join(f"{item}\n" for item in sorted(chunk_ids)).encode())
        self.saved_ids = chunk_ids


class Preserver:
    def __init__(self, store: ChunkStore, catalog: Catalog) -> None:
        self.chunk_ids: set[str] = set()
        """The files that collection must keep."""
        self.released_ids: set[str] = set()
        """The files that need no other proof if they are unused. Collection empties it."""
        self._store = store
        self._catalog = catalog
        self._index = get_chunk_index(catalog)
        self._checkpoints_path = store.directory / "state" / "checkpoint.json"
        self._preserved = _ChunkList(store.directory / "state" / "preserved.txt")
        self._unreferenced = _ChunkList(store.directory / "state" / "unreferenced.txt")
        """What the deletion of `_preserved` releases. It excludes a chunk whose record is hidden later."""
        self._durable_ids: tuple[set[str], set[str]] | None = None
        """Both lists at the last fsync of their directory. Until the next, a deleted list can return."""
        self._saved: _Checkpoints | None = None
        self._absent_checkpoint: Checkpoint | None = None
        """That of the store for which the files are kept, until it returns."""
        self._saved_revision = 0
        self._write: asyncio.Task[None] | None = None
        self._index.subscribe(self._observe_chunk)

    async def load_state(self, coordinator_name: str) -> None:
        """Call this before any chunk is written, and before any is collected."""
        file_ids = await self._store.list_chunks() | await self._store.list_quarantined_chunks()
        await self._store.run_on_disk(self._read_files)
        store, saved = self._catalog.store, self._saved
        self._absent_checkpoint = saved.absent if saved and self._preserved.saved_ids else None
        inventory = self._catalog.get(InventoryRecord, coordinator_name)
        if saved is None:  # Version 0.2.0 saved none.
            if inventory and inventory.mount_point and not (file_ids or self._preserved.path.parent.exists()):
                self._store.require_mount_point(Path(inventory.mount_point))
            is_known_store = inventory is not None
            is_upgrade = inventory is not None and inventory.applied_revision is None
        else:
            is_known_store = await store.includes_checkpoint(saved.current)
            is_upgrade = not saved.has_deletion_records
        if is_known_store:
            self.chunk_ids |= file_ids & self._preserved.saved_ids
        elif saved and saved.absent and await store.includes_checkpoint(saved.absent):
            # Either store may be the right one, so this one gets only the files that the other did not use.
            self.chunk_ids |= file_ids - (self._unreferenced.saved_ids & self._index.references.keys())
            self._absent_checkpoint = saved.current
        else:  # With a third store, no list shows which files both of the others use.
            self.chunk_ids |= file_ids
            is_third_store = self._absent_checkpoint is not None
            self._absent_checkpoint = saved.current if saved and not is_third_store else _NO_CHECKPOINT
        # An earlier version has left no proof of the deletions that this disk has yet to apply.
        released_ids = file_ids if is_upgrade else file_ids & self._unreferenced.saved_ids
        self.released_ids = released_ids - self.chunk_ids - self._index.references.keys()
        for chunk_id in list(self.chunk_ids):
            self._observe_chunk(chunk_id)
        with contextlib.suppress(OSError):  # Maintenance tries again.
            await self.save_state()
        self._log_chunks(len(self.chunk_ids))

    def add_chunks(self, chunk_ids: set[str]) -> None:
        self.chunk_ids |= chunk_ids
        self._log_chunks(len(chunk_ids))

    def discard_owners(self, owner_ids: Container[str]) -> None:
        """Stop preserving the unknown chunks of deleted owners, unless this store is the wrong one."""
        if self._absent_checkpoint is None:
            self.chunk_ids -= {key for key in self.chunk_ids if get_owner_id(key) in owner_ids}

    async def save_checkpoint(self, revision: int) -> None:
        """Return once the saved checkpoint includes `revision`."""
        store = self._catalog.store
        if not await self._catalog.wait_until(
            lambda: store.get_checkpoint().revision >= revision, MIRROR_TIMEOUT_S
        ):
            raise ClusterUnavailableError(f"the metadata mirror has not reached revision {revision}")
        while self._saved_revision < revision:
            await self.save_state()

    async def save_state(self) -> None:
        """Callers share one write, which continues if they are cancelled."""
        if self._write is None or self._write.done():
            self._write = asyncio.create_task(self._write_changes())
        await asyncio.shield(self._write)

    async def _write_changes(self) -> None:
        preserved, unreferenced = self._preserved, self._unreferenced
        if preserved.saved_ids and not await self._store.run_on_disk(preserved.path.exists):
            if await self._store.run_on_disk(self._checkpoints_path.exists):  # An operator's release.
                self.released_ids |= self.chunk_ids & unreferenced.saved_ids
                self.chunk_ids -= preserved.saved_ids
            preserved.saved_ids = set()
        if not self.chunk_ids:
            self._absent_checkpoint = None
        checkpoints = _Checkpoints(self._catalog.store.get_checkpoint(), self._absent_checkpoint, True)
        unreferenced_ids = self.chunk_ids.difference(self._index.references) | self.released_ids
        state = checkpoints, set(self.chunk_ids), unreferenced_ids
        if state != (self._saved, preserved.saved_ids, unreferenced.saved_ids):
            await self._store.run_on_disk(self._write_files, *state)
        self._saved_revision = checkpoints.current.revision

    def _observe_chunk(self, chunk_id: str) -> None:
        """A chunk whose record has returned is an ordinary one, unless this store is the wrong one."""
        if self._absent_checkpoint is None and chunk_id in self._index.references:
            self.chunk_ids.discard(chunk_id)

    def _log_chunks(self, chunk_count: int) -> None:
        if chunk_count:
            details = {"chunk_count": chunk_count, "path": str(self._preserved.path)}
            logger.warning("unknown_chunks_preserved", extra=details)

    def _read_files(self) -> None:
        for path in self._checkpoints_path.parent.glob(".*"):  # The temporary files of a crash.
            with contextlib.suppress(OSError):
                path.unlink()
        self._preserved.load_ids()
        self._unreferenced.load_ids()
        try:
            self._saved = msgspec.json.decode(self._checkpoints_path.read_bytes(), type=_Checkpoints)
        except FileNotFoundError:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError):
            self._saved = _Checkpoints(_NO_CHECKPOINT, None)

    def _write_files(
        self, checkpoints: _Checkpoints, chunk_ids: set[str], unreferenced_ids: set[str]
    ) -> None:
        """The lists precede the checkpoint: with the old checkpoint, a restart computes them again."""
        if not self._checkpoints_path.parent.exists():
            self._checkpoints_path.parent.mkdir(mode=0o700)
            synchronize_directory(self._store.directory)
        self._preserved.save_ids(chunk_ids)
        self._unreferenced.save_ids(unreferenced_ids)
        if self._durable_ids != (chunk_ids, unreferenced_ids):
            synchronize_directory(self._checkpoints_path.parent)
            self._durable_ids = chunk_ids, unreferenced_ids
        content = msgspec.json.encode(checkpoints).ljust(_SECTOR_BYTES)
        if not _overwrite_sector(self._checkpoints_path, content):
            write_private_file(self._checkpoints_path, content)
        self._saved = checkpoints


def _overwrite_sector(path: Path, content: bytes) -> bool:
    """Write durably in place, if `path` and `content` are one sector each, which a disk does not tear.

    Replies wait for the checkpoint, and this takes a fifth of the time of a rename.
    """
    with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:
        if os.fstat(file.fileno()).st_size == len(content) == _SECTOR_BYTES == file.write(content):
            os.fdatasync(file.fileno())
            return True
    return False
