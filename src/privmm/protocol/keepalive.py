"""Heartbeats and a receive timeout, at both ends of every connection of a worker.

TCP's keepalives do not suffice, because a proxy acknowledges them after the peer behind it has gone.
"""

import asyncio
import struct
import time

from privmm.protocol.connection import Connection, MessageT
from privmm.protocol.messages import Heartbeat

KEEPALIVE_INTERVAL_S = 4.0
"""Between checks. An idle connection sends a Heartbeat at every second one."""
RECEIVE_TIMEOUT_S = 22.0
_TCP_INFO_LAST_DATA = struct.Struct("=52xI")  # tcpi_last_data_recv of `struct tcp_info`, in milliseconds.


class KeepaliveConnection(Connection[MessageT]):
    """Sends a Heartbeat while it is idle, and aborts after RECEIVE_TIMEOUT_S without a byte from the peer."""

    _keepalive_timer: asyncio.TimerHandle

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._schedule_keepalive()
        super().connection_made(transport)

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self._keepalive_timer.cancel()

    def _schedule_keepalive(self) -> None:
        """Align the timers to the wall clock, so that one wake-up of a process serves all its connections."""
        min_delay_s = KEEPALIVE_INTERVAL_S / 10
        delay_s = min_delay_s + -(time.time() + min_delay_s) % KEEPALIVE_INTERVAL_S
        self._keepalive_timer = self._loop.call_later(delay_s, self._run_keepalive)

    def _run_keepalive(self) -> None:
        self._schedule_keepalive()
        now = time.monotonic()
        # The kernel's timestamp covers the bytes that this process has not read, as after its own pause.
        if (
            now - self.received_at > RECEIVE_TIMEOUT_S
            and self._read_tcp_info(_TCP_INFO_LAST_DATA)[0] / 1e3 > RECEIVE_TIMEOUT_S
        ):
            self.abort()
        elif now - self.sent_at > 1.5 * KEEPALIVE_INTERVAL_S:
            self.send_message(Heartbeat())
