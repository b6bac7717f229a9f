"""A worker's account of its shares: which are in memory or on disk, and which to write back or evict.

It does no I/O, and never looks into a buffer. Sizes are those in memory, also for the shares on disk.
"""

from collections import Counter, OrderedDict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import Any, Protocol

from privmm.coding.geometry import get_set_id
from privmm.planning.memory import FETCH_MEMORY_FRACTION
from privmm.protocol.commands import Message
from privmm.protocol.messages import MAX_SHARE_COUNT, ShareHeld, ShareLost
from privmm.protocol.specs import ShareSpec

_MAX_FORGOTTEN_SET_COUNT = 256
_OVERFLOW_MEMORY_FRACTION = FETCH_MEMORY_FRACTION / 2
"""Of the memory: the shares that stay there unwritten, before a full disk evicts a file for one of them."""


@dataclass(eq=False)
class CachedShare:
    spec: ShareSpec
    buffer: Any
    missing_tiles: set[int]
    is_busy: bool = False
    """Whether the disk is reading or writing its buffer."""

    @property
    def id(self) -> str:
        return self.spec.sharing_id

    @property
    def is_complete(self) -> bool:
        return not self.missing_tiles


class ShareStorage(Protocol):
    def allocate_buffer(self, spec: ShareSpec) -> Any: ...

    def write_share(self, share: CachedShare) -> None:
        """Start to copy a share to disk. `ShareCache.finish_write` follows."""

    def read_share(self, share: CachedShare) -> None:
        """Start to fill a share's buffer from disk. `ShareCache.finish_read` follows."""

    def prefetch_file(self, spec: ShareSpec) -> None:
        """Start to read a share's file into the kernel's page cache."""

    def delete_file(self, sharing_id: str) -> None: ...


class ShareCache:
    """Least recently used first out. Shares are written back early, so that an eviction never waits."""

    def __init__(
        self,
        storage: ShareStorage,
        memory_bytes: int,
        disk_bytes: int,
        files: dict[str, int],
        send_report: Callable[[Message], None],
        on_usable_share: Callable[[], None],
    ) -> None:
        self._storage, self.memory_bytes = storage, memory_bytes
        self._send_report, self._on_usable_share = send_report, on_usable_share
        self.disk_bytes = disk_bytes
        self.resident = OrderedDict[str, CachedShare]()
        self.files = OrderedDict(files)
        """The size of each share on disk."""
        self._forgotten_set_ids = deque[str](maxlen=_MAX_FORGOTTEN_SET_COUNT)
        """Their tiles may still arrive, because a Forget comes on another connection."""
        self._resident_bytes, self._file_bytes = 0, sum(files.values())
        self._pins = Counter[str]()
        self._busy_shares: set[CachedShare] = set()
        """A discarded share stays here until the disk has released its buffer."""
        self._is_writing = False
        self._make_disk_room(0)

    def list_shares(self) -> list[str]:
        return sorted(self.files.keys() | {key for key, share in self.resident.items() if share.is_complete})

    def pin_share(self, sharing_id: str, count: int) -> None:
        """A pinned share is never evicted. A negative `count` unpins."""
        self._pins[sharing_id] += count
        if not self._pins[sharing_id]:
            del self._pins[sharing_id]
        for entries in (self.resident, self.files):
            if sharing_id in entries:
                entries.move_to_end(sharing_id)

    def begin_tiles(self, spec: ShareSpec, tiles: range) -> CachedShare | None:
        """Return the share to write `tiles` to, or None if they are not needed. `finish_tiles` follows."""
        sharing_id, share = spec.sharing_id, self.resident.get(spec.sharing_id)
        if sharing_id in self.files or (share and share.is_complete):
            if 0 in tiles:  # A scheduler that is new, or that cancelled the transfer, sent it again.
                self._send_report(ShareHeld(sharing_id))
            return None
        if share:
            return None if share.missing_tiles.isdisjoint(tiles) else share
        if get_set_id(sharing_id) in self._forgotten_set_ids:
            return None
        if not self._can_add_share(spec):
            self._send_report(ShareLost(sharing_id))
            return None
        return self._add_share(spec)

    def finish_tiles(self, share: CachedShare, tiles: range) -> None:
        share.missing_tiles.difference_update(tiles)
        if share.is_complete:
            self._send_report(ShareHeld(share.id))
            self._finish_share()

    def load_share(self, spec: ShareSpec) -> CachedShare | None:
        """Return a share if it is complete and in memory. If it is on disk, start to read it."""
        share = self.resident.get(spec.sharing_id)
        if not share and spec.sharing_id in self.files and self._can_add_share(spec):
            share = self._add_share(spec)
            self._lock_buffer(share)
            self._storage.read_share(share)
        return share if share and share.is_complete else None

    def preload_share(self, spec: ShareSpec) -> None:
        """It evicts nothing, since the shares in memory may be needed first."""
        if self._has_room(spec.resident_bytes):
            self.load_share(spec)
        elif spec.sharing_id in self.files and spec.sharing_id not in self.resident:
            self._storage.prefetch_file(spec)

    def finish_read(self, share: CachedShare, is_intact: bool) -> None:
        self._release_buffer(share)
        if self.resident.get(share.id) is share and is_intact:
            share.missing_tiles.clear()
            return self._finish_share()
        if self.resident.get(share.id) is share:
            self._discard_share(share.id)
            self._send_report(ShareLost(share.id))
        self._on_usable_share()  # A read may have waited for this buffer.

    def finish_write(self, share: CachedShare, is_written: bool) -> None:
        self._release_buffer(share)
        self._is_writing = False
        if is_written and self.resident.get(share.id) is share:
            self.files[share.id] = share.spec.resident_bytes
        else:
            self._file_bytes -= share.spec.resident_bytes
            self._storage.delete_file(share.id)
        if is_written:
            self._write_back()
        else:  # The disk is full or broken, so it holds no more than it has.
            self.disk_bytes = self._file_bytes
        self._on_usable_share()

    def forget_sets(self, set_ids: Collection[str]) -> None:
        self._forgotten_set_ids.extend(set_ids)
        forgotten_ids = set(set_ids)
        for sharing_id in self.resident.keys() | self.files.keys():
            if get_set_id(sharing_id) in forgotten_ids:
                self._discard_share(sharing_id)

    def discard_shares(self) -> None:
        """Drop every share. Each is reported, since the scheduler may have reinstated this worker by now."""
        for sharing_id in self.resident.keys() | self.files.keys():
            self._discard_share(sharing_id)
            self._send_report(ShareLost(sharing_id))

    def reset_transfers(self) -> None:
        """Drop the partly received shares. No new scheduler knows of them, or would free them."""
        self._forgotten_set_ids.clear()
        for share in list(self.resident.values()):
            if not (share.is_complete or share.is_busy):
                self._free_buffer(share.id)

    def _can_add_share(self, spec: ShareSpec) -> bool:
        """Whether the share fits beside the pinned and busy ones. The owner pins no more than fit."""
        if self._has_room(spec.resident_bytes):
            return True
        pinned = set(filter(None, map(self.resident.get, self._pins)))
        if spec.sharing_id in self._pins and self._busy_shares <= pinned:
            return True
        held_bytes = sum(share.spec.resident_bytes for share in pinned | self._busy_shares)
        return held_bytes + spec.resident_bytes <= self.memory_bytes

    def _add_share(self, spec: ShareSpec) -> CachedShare:
        """Make room for a share. An evicted buffer is reused, because the kernel must zero every new page."""
        buffer = None
        if not self._has_room(spec.resident_bytes):
            victims = [
                share for share in self.resident.values() if not (share.is_busy or share.id in self._pins)
            ]
            # A share that is on disk costs no download.
            victims.sort(key=lambda share: (not share.is_complete, share.id not in self.files))
            for victim in victims:
                self._free_buffer(victim.id)
                if victim.id not in self.files:
                    self._send_report(ShareLost(victim.id))
                if _get_dimensions(victim.spec) == _get_dimensions(spec):
                    buffer = victim.buffer
                victim.buffer = None
                if self._has_room(spec.resident_bytes):
                    break
        buffer = self._storage.allocate_buffer(spec) if buffer is None else buffer
        share = self.resident[spec.sharing_id] = CachedShare(spec, buffer, set(range(spec.tile_count)))
        self._resident_bytes += spec.resident_bytes
        return share

    def _finish_share(self) -> None:
        self._write_back()
        self._on_usable_share()

    def _write_back(self) -> None:
        """Keep the least recently used shares on disk too, so that those in transit can take their memory.

        One is written at a time. A queue of writes would keep its shares from eviction and deletion.
        """
        needed_bytes = self._resident_bytes - (1 - 2 * FETCH_MEMORY_FRACTION) * self.memory_bytes
        for share in list(self.resident.values()) if needed_bytes > 0 and not self._is_writing else ():
            size_bytes = share.spec.resident_bytes
            if needed_bytes > 0 and share.is_complete and size_bytes <= self.disk_bytes:
                needed_bytes -= size_bytes
                if share.id not in self.files and not share.is_busy:
                    if self._file_bytes + size_bytes > self.disk_bytes and self._has_overflow_room():
                        return
                    self._is_writing = True
                    self._lock_buffer(share)
                    self._make_disk_room(size_bytes)
                    self._file_bytes += size_bytes
                    self._storage.write_share(share)
                    return

    def _has_overflow_room(self) -> bool:
        unwritten = (share for key, share in self.resident.items() if key not in self.files)
        size_bytes = sum(share.spec.resident_bytes for share in unwritten if share.is_complete)
        return size_bytes <= _OVERFLOW_MEMORY_FRACTION * self.memory_bytes

    def _has_room(self, size_bytes: int) -> bool:
        return self._resident_bytes + size_bytes <= self.memory_bytes and len(self.resident) < MAX_SHARE_COUNT

    def _make_disk_room(self, size_bytes: int) -> None:
        while self.files and (
            self._file_bytes + size_bytes > self.disk_bytes or len(self.files) >= MAX_SHARE_COUNT
        ):
            sharing_id = next(iter(self.files))
            self._delete_file(sharing_id)
            if sharing_id not in self.resident:
                self._send_report(ShareLost(sharing_id))

    def _discard_share(self, sharing_id: str) -> None:
        self._delete_file(sharing_id)
        self._free_buffer(sharing_id)

    def _free_buffer(self, sharing_id: str) -> None:
        """A busy share's buffer counts until the disk has released it."""
        if (share := self.resident.pop(sharing_id, None)) and not share.is_busy:
            self._resident_bytes -= share.spec.resident_bytes

    def _lock_buffer(self, share: CachedShare) -> None:
        share.is_busy = True
        self._busy_shares.add(share)

    def _release_buffer(self, share: CachedShare) -> None:
        share.is_busy = False
        self._busy_shares.remove(share)
        if self.resident.get(share.id) is not share:
            self._resident_bytes -= share.spec.resident_bytes

    def _delete_file(self, sharing_id: str) -> None:
        if sharing_id in self.files:
            self._file_bytes -= self.files.pop(sharing_id)
            self._storage.delete_file(sharing_id)


def _get_dimensions(spec: ShareSpec) -> tuple[str, int, int, int]:
    return spec.side, spec.prime_count, spec.width, spec.inner
