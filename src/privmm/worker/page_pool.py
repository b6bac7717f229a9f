"""Memory for shares, subshares and parts. A freed buffer's pages move to the next buffer, whatever its size.

The heap would keep the pages of evicted shares beyond the budget. A new page must be zeroed, and a virtual
machine may have to get it from its host first: see journal/worker-time.md.
"""

import contextlib
import ctypes
import mmap
import weakref
from collections import deque

import numpy as np

from privmm.field.jit import allocate_aligned, get_address
from privmm.field.primes import Bytes
from privmm.heap import HeapTrimmer

_MIN_MAPPED_BYTES = 8 << 20
_HUGE_PAGE_BYTES = 2 << 20
_MAX_EXTENT_COUNT = 4096
"""Each moved extent is a memory map of its own, and Linux allows a process 65,530."""
_MREMAP_FLAGS = 7
"""MAYMOVE, FIXED and DONTUNMAP. The source stays mapped, so closing it can unmap no other buffer."""
_mremap = ctypes.PyDLL(None).mremap
_mremap.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_size_t, ctypes.c_int, ctypes.c_void_p)
_mremap.restype = ctypes.c_void_p

_Extent = tuple[mmap.mmap, int, int]
"""A mapping, an offset in it, and that offset's address."""


class PagePool:
    """Its buffers and its free pages together stay within `capacity_bytes`, if the buffers alone do."""

    def __init__(self, capacity_bytes: int, heap: HeapTrimmer) -> None:
        self._capacity_bytes, self._heap = capacity_bytes, heap
        self._extent_bytes = _HUGE_PAGE_BYTES * (1 + capacity_bytes // (_MAX_EXTENT_COUNT * _HUGE_PAGE_BYTES))
        self._used_bytes = 0
        self._freed_sizes, self._free_extents = deque[int](), deque[_Extent]()
        """Any thread appends to these, when it drops a buffer."""

    def allocate_buffer(self, size_bytes: int) -> Bytes:
        """Return aligned memory with unspecified contents. It is free once no view of it remains."""
        buffer = (allocate_aligned if size_bytes < _MIN_MAPPED_BYTES else self._map_buffer)(size_bytes)
        weakref.finalize(buffer.base, self._freed_sizes.append, size_bytes)
        self._used_bytes += size_bytes
        while self._freed_sizes:
            self._used_bytes -= self._freed_sizes.pop()
        self.release_pages(max(0, self._capacity_bytes - self._used_bytes))
        return buffer

    def release_pages(self, max_free_bytes: int = 0) -> None:
        while len(self._free_extents) * self._extent_bytes > max_free_bytes:
            mapping, offset, _ = self._free_extents.popleft()
            mapping.madvise(mmap.MADV_DONTNEED, offset, self._extent_bytes)

    def _map_buffer(self, size_bytes: int) -> Bytes:
        mapping, step = mmap.mmap(-1, size_bytes + _HUGE_PAGE_BYTES, mmap.MAP_PRIVATE), self._extent_bytes
        storage = np.frombuffer(mapping, np.uint8)
        address = get_address(storage)
        start = -address % _HUGE_PAGE_BYTES
        with contextlib.suppress(OSError):  # The kernel may lack transparent huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE, start, size_bytes)
        extents = [(mapping, at, address + at) for at in range(start, start + size_bytes - step + 1, step)]
        moved_count = min(len(extents), len(self._free_extents))
        for _, _, target in extents[:moved_count]:
            source = self._free_extents.popleft()
            if _mremap(source[2], step, step, _MREMAP_FLAGS, target) != target:  # As before Linux 5.7.
                self._free_extents.clear()
                return self._map_buffer(size_bytes)
        self._heap.trim_if_needed(size_bytes - moved_count * step)
        weakref.finalize(storage, self._add_free_extents, extents)
        return storage[start : start + size_bytes]

    def _add_free_extents(self, extents: list[_Extent]) -> None:
        if (len(self._free_extents) + len(extents)) * self._extent_bytes <= self._capacity_bytes:
            self._free_extents.extend(extents)
