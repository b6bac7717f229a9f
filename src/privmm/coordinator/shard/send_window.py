"""Bounds the share bytes that a shard has in the network, across all its connections.

TCP bounds each connection alone. Hundreds of them together queue seconds of data on a coordinator's link,
ahead of etcd's heartbeats, and its lease expires. See journal/full-size.md.
"""

import asyncio
import time

from privmm.coordinator.sessions import WorkerSession

_WINDOW_BYTES = 4 << 20
_MIN_TRANSFER_BYTES = 1 << 13
_POLL_INTERVAL_S = 0.004
_MAX_TRANSFER_S = 0.4
"""A tile that takes longer is on a slow or silent worker's link, and no longer counts."""


class SendWindow:
    def __init__(self) -> None:
        self._transfers: list[tuple[WorkerSession, int, float]] = []
        self._size_bytes = 0

    async def wait_for_room(self) -> None:
        while self._size_bytes > _WINDOW_BYTES:
            since = time.monotonic() - _MAX_TRANSFER_S
            self._transfers = [
                (session, remaining_bytes, sent_at)
                for session, size_bytes, sent_at in self._transfers
                if sent_at > since and (remaining_bytes := min(size_bytes, session.get_bytes_in_transit()))
            ]
            self._size_bytes = sum(size_bytes for _, size_bytes, _ in self._transfers)
            if self._size_bytes > _WINDOW_BYTES * 3 // 4:
                await asyncio.sleep(_POLL_INTERVAL_S)

    def add_transfer(self, session: WorkerSession, size_bytes: int) -> None:
        size_bytes = max(size_bytes, _MIN_TRANSFER_BYTES)  # Bounds the length of the list.
        self._transfers.append((session, size_bytes, time.monotonic()))
        self._size_bytes += size_bytes
