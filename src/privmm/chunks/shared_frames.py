"""Passes frames to a process on the same machine through shared memory, in place of an HTTPS body.

The sender copies a frame to the next slot of a ring, and its response names that slot. The receiver opens
the ring through /proc, which the kernel permits only to the sender's own user and to root.

No slot is locked, so a later frame may overwrite one. The sender counts each frame before it writes it, and
the receiver reads that count after its last access. See journal/local-products.md.
"""

import functools
import mmap
import os
import secrets
from collections.abc import Callable
from typing import BinaryIO

import msgspec
import numpy as np
from aiohttp import web

from privmm.chunks.format import MAX_FRAME_BYTES, CorruptChunkError, Frame, verify_frame
from privmm.protocol.connection import is_local_connection

SHARED_FRAME_HEADER = "Privmm-Shared-Frame"
"""In a request, it accepts a shared frame. In a response, it has the frame's location."""
SLOT_COUNT = 8
MIN_SHARED_FRAME_BYTES = 1 << 20
"""A receiver requests only a few frames of this size at once, so their slots are rarely overwritten."""
_SLOT_BYTES = -(-MAX_FRAME_BYTES // mmap.PAGESIZE) * mmap.PAGESIZE
_COUNT_OFFSET, _COUNT_BYTES = SLOT_COUNT * _SLOT_BYTES, 8


class _Location(msgspec.Struct, array_like=True, frozen=True):
    process_id: int
    descriptor: int
    ring_name: str
    offset: int
    frame_count: int = 0
    """Of the ring, with this frame."""


class _FrameRing:
    def __init__(self) -> None:
        self._name = f"privmm-frames-{secrets.token_hex(16)}"
        self._descriptor = os.memfd_create(self._name)
        os.ftruncate(self._descriptor, _COUNT_OFFSET + _COUNT_BYTES)
        self._memory = np.frombuffer(mmap.mmap(self._descriptor, 0), np.uint8)
        self._frame_count = 0

    def write_frame(self, frame: Frame) -> _Location:
        offset = self._frame_count % SLOT_COUNT * _SLOT_BYTES
        self._frame_count += 1
        os.pwrite(self._descriptor, self._frame_count.to_bytes(_COUNT_BYTES), _COUNT_OFFSET)
        self._memory[offset : offset + frame.size] = frame
        return _Location(os.getpid(), self._descriptor, self._name, offset, self._frame_count)


@functools.cache
def _get_ring() -> _FrameRing | None:
    """Return None if this process cannot have one, as under a low RLIMIT_FSIZE."""
    try:
        return _FrameRing()
    except OSError:
        return None


def share_frame(request: web.Request, frame: Frame) -> web.Response | None:
    """Return a response that names a copy of `frame`, or None if the requester needs the frame as a body."""
    is_accepted = SHARED_FRAME_HEADER in request.headers and frame.size >= MIN_SHARED_FRAME_BYTES
    if is_accepted and request.transport and is_local_connection(request.transport) and (ring := _get_ring()):
        location = msgspec.json.encode(ring.write_frame(frame)).decode()
        return web.Response(headers={SHARED_FRAME_HEADER: location})
    return None


def _open_ring(location: _Location) -> BinaryIO:
    path = f"/proc/{location.process_id}/fd/{location.descriptor}"
    if not os.readlink(path).startswith(f"/memfd:{location.ring_name}"):
        raise FileNotFoundError(f"{path} is not the ring, whose process is in another PID namespace")
    return open(path, "rb", buffering=0)


def _map_slot(location: _Location) -> Frame:
    with _open_ring(location) as file:
        mapping = mmap.mmap(file.fileno(), _SLOT_BYTES, prot=mmap.PROT_READ, offset=location.offset)
    return np.frombuffer(mapping, np.uint8)


class SharedFrameReader:
    """Keeps up to `max_mapped_bytes` of slots mapped, since mapping one costs as much as copying it."""

    def __init__(self, max_mapped_bytes: int) -> None:
        self._map_slot = functools.lru_cache(max_mapped_bytes // _SLOT_BYTES)(_map_slot)

    def read_frame(
        self, encoded_location: str, size_bytes: int, chunk_id: str, copy_frame: Callable[[Frame], object]
    ) -> None:
        """Pass the verified slot to `copy_frame`, whose copy is valid only if this method returns.

        Raise OSError if this process cannot open the ring, and CorruptChunkError if the slot was reused.
        """
        location = msgspec.json.decode(encoded_location, type=_Location)
        with _open_ring(location) as file:
            frame = self._map_slot(msgspec.structs.replace(location, frame_count=0))[:size_bytes]
            verify_frame(frame, chunk_id)
            copy_frame(frame)
            frame_count = int.from_bytes(os.pread(file.fileno(), _COUNT_BYTES, _COUNT_OFFSET))
        if frame_count >= location.frame_count + SLOT_COUNT:
            raise CorruptChunkError(f"the slot of chunk {chunk_id} has been reused")
