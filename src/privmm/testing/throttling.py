"""A worker's link with a capped rate, shared by all its connections."""

import collections
import time
from typing import Self

import msgspec

from privmm.protocol.commands import Message
from privmm.protocol.connection import Connection, MessageT, PeerError, encode_frame
from privmm.protocol.messages import CoordinatorMessage
from privmm.worker.connector import CoordinatorConnection
from privmm.worker.peers.connection import PeerConnection

_SLICE_S = 0.02


class ThrottledLink:
    """One direction of a link."""

    def __init__(self) -> None:
        self.bytes_per_second: float | None = None
        self._free_at = 0.0

    def reserve_time(self, size_bytes: int) -> float:
        """Queue a transfer, and return the seconds until it is complete."""
        now = time.monotonic()
        if self.bytes_per_second is None:
            return 0.0
        self._free_at = max(self._free_at, now) + size_bytes / self.bytes_per_second
        return self._free_at - now


class _Throttle(Connection[MessageT]):
    """Holds each payload for its time on the link. Messages keep their order, and others cost no time."""

    def set_links(self, downlink: ThrottledLink, uplink: ThrottledLink) -> Self:
        self._downlink, self._uplink = downlink, uplink
        self._inbound = collections.deque[tuple[MessageT, memoryview | None, bool]]()
        self._outbound = collections.deque[tuple[memoryview, bool]]()
        self._is_begun = True
        """Whether the listener knows of the arriving payload. It must first get the frames before it."""
        return self

    def begin_payload(self, message: MessageT, size_bytes: int) -> memoryview | None:
        self._is_begun = not self._inbound
        return (
            super().begin_payload(message, size_bytes)
            if self._is_begun
            else memoryview(bytearray(size_bytes))
        )

    def receive_message(self, message: MessageT, payload: memoryview | None) -> None:
        is_begun = payload is None or self._is_begun
        if is_begun and not self._inbound and (payload is None or self._downlink.bytes_per_second is None):
            super().receive_message(message, payload)
            return
        self._inbound.append((message, payload, is_begun))
        if len(self._inbound) == 1:
            self.transport.pause_reading()
            self._schedule_delivery()

    def send_payload(self, message: msgspec.Struct, payload: memoryview) -> None:
        if not self._outbound and self._uplink.bytes_per_second is None:
            super().send_payload(message, payload)
            return
        self.send_frame(encode_frame(message, payload.nbytes))
        self.flush()
        step = max(1024, int(_SLICE_S * (self._uplink.bytes_per_second or 1e9)))
        for start in range(0, payload.nbytes, step):
            self._queue_slice(payload.cast("B")[start : start + step], is_payload=True)
        self.is_writable = self.is_writable and not self._outbound

    def send_frame(self, frame: bytes, is_urgent: bool = True) -> None:
        if self._outbound:
            self._queue_slice(memoryview(frame), is_payload=False)
        else:
            super().send_frame(frame, is_urgent)

    def _schedule_delivery(self) -> None:
        message, payload, is_begun = self._inbound[0]
        delay_s = self._downlink.reserve_time(payload.nbytes) if payload else 0
        buffer = payload
        if payload and not is_begun and (buffer := super().begin_payload(message, payload.nbytes)):
            buffer[:] = payload
        self._inbound[0] = message, buffer, buffer is not None or payload is None
        self._loop.call_later(delay_s, self._deliver_message)

    def _deliver_message(self) -> None:
        message, payload, is_accepted = self._inbound.popleft()
        try:
            if self.is_open and is_accepted:
                super().receive_message(message, payload)
            if self.is_open:
                self._schedule_delivery() if self._inbound else self.transport.resume_reading()
        except PeerError:
            self.abort()

    def _queue_slice(self, data: memoryview, is_payload: bool) -> None:
        self._outbound.append((data, is_payload))
        if len(self._outbound) == 1:
            self._schedule_write()

    def _schedule_write(self) -> None:
        data, is_payload = self._outbound[0]
        self._loop.call_later(self._uplink.reserve_time(data.nbytes) if is_payload else 0, self._write_slice)

    def _write_slice(self) -> None:
        if self.is_open:
            self.transport.write(self._outbound.popleft()[0])
            if self._outbound:
                self._schedule_write()
            else:
                self.resume_writing()


class ThrottledConnection(_Throttle[CoordinatorMessage], CoordinatorConnection):
    pass


class ThrottledPeerConnection(_Throttle[Message], PeerConnection):
    pass
