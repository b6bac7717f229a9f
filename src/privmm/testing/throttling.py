"""A worker's link with a capped rate, shared by all its connections."""

import collections
import time

import msgspec

from privmm.protocol import messages
from privmm.protocol.connection import encode_frame
from privmm.worker.connector import ConnectionListener, CoordinatorConnection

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


class ThrottledConnection(CoordinatorConnection):
    """Holds each payload for its time on the link. Messages keep their order, and others cost no time."""

    def __init__(
        self, listener: ConnectionListener, is_control: bool, downlink: ThrottledLink, uplink: ThrottledLink
    ) -> None:
        super().__init__(listener, is_control)
        self._downlink, self._uplink = downlink, uplink
        self._inbound: collections.deque[tuple[messages.CoordinatorMessage, memoryview | None]] = (
            collections.deque()
        )
        self._outbound: collections.deque[tuple[memoryview, bool]] = collections.deque()

    def receive_message(self, message: messages.CoordinatorMessage, payload: memoryview | None) -> None:
        if not self._inbound and (payload is None or self._downlink.bytes_per_second is None):
            super().receive_message(message, payload)
            return
        self._inbound.append((message, payload))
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
            self._queue_slice(payload[start : start + step], is_payload=True)

    def send_frame(self, frame: bytes, is_urgent: bool = True) -> None:
        if self._outbound:
            self._queue_slice(memoryview(frame), is_payload=False)
        else:
            super().send_frame(frame, is_urgent)

    def _schedule_delivery(self) -> None:
        payload = self._inbound[0][1]
        self._loop.call_later(
            self._downlink.reserve_time(payload.nbytes) if payload else 0, self._deliver_message
        )

    def _deliver_message(self) -> None:
        if self.is_open:
            super().receive_message(*self._inbound.popleft())
            if self._inbound:
                self._schedule_delivery()
            else:
                self.transport.resume_reading()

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
