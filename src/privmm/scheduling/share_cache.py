"""A worker's account of its shares: which are in memory or on disk, and which to write back or evict."""

from collections import Counter, OrderedDict
from dataclasses import dataclass
from typing import Protocol

from privmm.planning.memory import FETCH_MEMORY_FRACTION
from privmm.protocol.specs import MAX_SHARE_COUNT


@dataclass(eq=False)
class CachedShare:
    id: str
    size_bytes: int
    is_complete: bool = False
    is_busy: bool = False
    """Whether the disk is reading or writing its buffer."""


class CacheActions(Protocol):
    def write_share(self, share: CachedShare) -> None:
        """Start to copy a share to disk. `ShareCache.finish_write` follows."""

    def free_buffer(self, sharing_id: str) -> None: ...

    def delete_file(self, sharing_id: str) -> None: ...

    def report_loss(self, sharing_id: str) -> None: ...


class ShareCache:
    """Least recently used first out. Shares are written back early, so that an eviction never waits."""

    def __init__(
        self, actions: CacheActions, memory_bytes: int, disk_bytes: int, files: dict[str, int]
    ) -> None:
        self._actions, self._memory_bytes = actions, memory_bytes
        self.disk_bytes = disk_bytes
        self.resident = OrderedDict[str, CachedShare]()
        self.files = OrderedDict(files)
        """The size of each share on disk."""
        self._resident_bytes, self._file_bytes = 0, sum(files.values())
        self._pins = Counter[str]()
        self._make_disk_room(0)

    def list_shares(self) -> list[str]:
        return list(self.files.keys() | {key for key, share in self.resident.items() if share.is_complete})

    def pin_share(self, sharing_id: str, count: int) -> None:
        """A pinned share is never evicted. A negative `count` unpins."""
        self._pins[sharing_id] += count
        if not self._pins[sharing_id]:
            del self._pins[sharing_id]
        for entries in (self.resident, self.files):
            if sharing_id in entries:
                entries.move_to_end(sharing_id)

    def add_share(self, sharing_id: str, size_bytes: int) -> CachedShare:
        """Make room for a share that is about to be received or loaded."""
        if not self._has_room(size_bytes):
            # A share that is on disk costs no download.
            victims = [
                share for share in self.resident.values() if not (share.is_busy or share.id in self._pins)
            ]
            victims.sort(key=lambda share: (not share.is_complete, share.id not in self.files))
            for victim in victims:
                self._evict_share(victim.id)
                if self._has_room(size_bytes):
                    break
        self.resident[sharing_id] = CachedShare(sharing_id, size_bytes)
        self._resident_bytes += size_bytes
        return self.resident[sharing_id]

    def write_back(self) -> None:
        """Keep the least recently used shares on disk too, so that those in transit can take their memory."""
        needed_bytes = self._resident_bytes - (1 - 2 * FETCH_MEMORY_FRACTION) * self._memory_bytes
        for share in list(self.resident.values()) if needed_bytes > 0 else ():
            if needed_bytes > 0 and share.is_complete and share.size_bytes <= self.disk_bytes:
                needed_bytes -= share.size_bytes
                if share.id not in self.files and not share.is_busy:
                    share.is_busy = True
                    self._make_disk_room(share.size_bytes)
                    self._file_bytes += share.size_bytes
                    self._actions.write_share(share)

    def finish_write(self, share: CachedShare, is_written: bool) -> None:
        share.is_busy = False
        if is_written and self.resident.get(share.id) is share:
            self.files[share.id] = share.size_bytes
            return
        self._file_bytes -= share.size_bytes
        self._actions.delete_file(share.id)
        if not is_written:  # The disk is full or broken, so it holds no more than it has.
            self.disk_bytes = self._file_bytes

    def discard_share(self, sharing_id: str) -> None:
        self._delete_file(sharing_id)
        self._free_buffer(sharing_id)

    def _has_room(self, size_bytes: int) -> bool:
        return (
            self._resident_bytes + size_bytes <= self._memory_bytes and len(self.resident) < MAX_SHARE_COUNT
        )

    def _evict_share(self, sharing_id: str) -> None:
        self._free_buffer(sharing_id)
        if sharing_id not in self.files:
            self._actions.report_loss(sharing_id)

    def _make_disk_room(self, size_bytes: int) -> None:
        while self.files and (
            self._file_bytes + size_bytes > self.disk_bytes or len(self.files) >= MAX_SHARE_COUNT
        ):
            sharing_id = next(iter(self.files))
            self._delete_file(sharing_id)
            if sharing_id not in self.resident:
                self._actions.report_loss(sharing_id)

    def _free_buffer(self, sharing_id: str) -> None:
        if share := self.resident.pop(sharing_id, None):
            self._resident_bytes -= share.size_bytes
            self._actions.free_buffer(sharing_id)

    def _delete_file(self, sharing_id: str) -> None:
        if sharing_id in self.files:
            self._file_bytes -= self.files.pop(sharing_id)
            self._actions.delete_file(sharing_id)
