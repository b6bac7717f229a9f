"""An asyncio transport for an established TLS connection, on pyOpenSSL.

The event loop's own TLS transport uses the interpreter's OpenSSL, whose AES-GCM is four times as slow in
version 3.0. pyOpenSSL uses the recent one in the cryptography package. See journal/transport.md.
"""

import asyncio
import collections
import contextlib
import itertools
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, cast

from OpenSSL import SSL

from privmm.protocol.read_poller import ReadPoller
from privmm.protocol.tls_connection import TlsConnection

CLOSE_TIMEOUT_S = 30.0
_CLOCK_CHECK_INTERVAL_S = 300.0
"""Timers run on the monotonic clock, which ignores a step of the wall clock and a suspension."""
_READ_BYTES = 1 << 19
"""A connection reads this much before the others get their turn."""
_MIN_READ_CHARGE_BYTES = _READ_BYTES // 4
"""A shorter read counts as this much, which bounds the number of reads in one turn."""
_WRITE_BYTES = 1 << 19
"""Holds a typical tile, so that it leaves in one system call."""
_BUFFERS_PER_SEND = 64
_DEFAULT_HIGH_WATER_BYTES = 1 << 16

Buffer = bytes | bytearray | memoryview


class _ThreadBuffers(threading.local):
    """All connections of an event loop share these, so that they stay in the CPU's cache."""

    def __init__(self) -> None:
        self.received = bytearray(_READ_BYTES)
        self.decrypted = memoryview(bytearray(_READ_BYTES))
        self.encrypted = memoryview(bytearray(3 * _WRITE_BYTES))
        """Holds under _WRITE_BYTES of records, and those of _WRITE_BYTES more."""


_thread_buffers = _ThreadBuffers()


def convert_tls_error(error: SSL.Error) -> ssl.SSLError:
    return ssl.SSLError(ssl.SSL_ERROR_SSL, f"TLS failed: {error!r}")


class TlsTransport(asyncio.Transport):
    """Supports Protocol and BufferedProtocol. The caller may reuse a buffer as soon as `write` returns."""

    def __init__(
        self,
        connected: socket.socket,
        tls: TlsConnection,
        protocol: asyncio.BaseProtocol,
        extra: dict[str, Any],
    ) -> None:
        super().__init__(extra)
        self._loop = asyncio.get_running_loop()
        self._poller: asyncio.AbstractEventLoop | ReadPoller = self._loop
        self._socket, self._descriptor, self._tls = connected, connected.fileno(), tls
        self._protocol = protocol
        self._backlog = collections.deque[Buffer]()
        self._backlog_bytes = 0
        self._high_water_bytes, self._low_water_bytes = _DEFAULT_HIGH_WATER_BYTES, 0
        self._is_protocol_paused = self._is_reading = self._is_closing = self._is_closed = False
        self._is_read_scheduled = False
        self._close_timer: asyncio.Handle | None = None
        self._expiry_timer: asyncio.Handle | None = None
        self.resume_reading()
        self._run_guarded(protocol.connection_made, self)

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = protocol

    def set_read_poller(self, poller: ReadPoller) -> None:
        if self._is_reading:
            self._poller.remove_reader(self._descriptor)
            poller.add_reader(self._descriptor, self._handle_readable)
        self._poller = poller

    @property
    def is_closed(self) -> bool:
        return self._is_closed

    def is_closing(self) -> bool:
        return self._is_closing

    def close(self) -> None:
        """Send the backlog and a close_notify alert, then discard input until the peer ends its stream.

        Closing a socket that still receives data would reset it, and lose what the kernel has not yet sent.
        """
        if not self._is_closing:
            self.resume_reading()
            self._is_closing = True
            self._close_timer = self._loop.call_later(CLOSE_TIMEOUT_S, self.abort)
            self._run_guarded(self._send_close_notify)

    def abort(self) -> None:
        self._close_socket(None)

    def abort_at(self, expires_at: float) -> None:
        """Abort when the wall clock reaches `expires_at`, the expiry of the peer's certificate."""
        if (remaining_s := expires_at - time.time()) <= 0:
            self._close_socket(ssl.SSLError(ssl.SSL_ERROR_SSL, "the peer's certificate has expired"))
        elif not self._is_closed:
            delay_s = min(remaining_s, _CLOCK_CHECK_INTERVAL_S)
            self._expiry_timer = self._loop.call_later(delay_s, self.abort_at, expires_at)

    def is_reading(self) -> bool:
        return self._is_reading and not self._is_closing

    def pause_reading(self) -> None:
        if self.is_reading():
            self._is_reading = False
            self._poller.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_reading and not self._is_closing:
            self._is_reading = True
            self._poller.add_reader(self._descriptor, self._handle_readable)
            self._schedule_read()

    def get_write_buffer_size(self) -> int:
        return self._backlog_bytes

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._high_water_bytes = _DEFAULT_HIGH_WATER_BYTES if high is None else high
        self._low_water_bytes = self._high_water_bytes // 4 if low is None else low

    def write(self, data: Buffer) -> None:
        self.writelines([data])

    def writelines(self, list_of_data: Iterable[Buffer]) -> None:
        if not self._is_closing:
            self._run_guarded(self._encrypt_buffers, list_of_data)

    def _encrypt_buffers(self, buffers: Iterable[Buffer]) -> None:
        records, size_bytes = _thread_buffers.encrypted, 0
        for buffer in buffers:
            view = memoryview(buffer).cast("B")
            for start in range(0, len(view), _WRITE_BYTES):
                size_bytes += self._tls.encrypt_into(view[start : start + _WRITE_BYTES], records[size_bytes:])
                if size_bytes >= _WRITE_BYTES:
                    self._send_records(records[:size_bytes])
                    size_bytes = 0
        if size_bytes:
            self._send_records(records[:size_bytes])
        self._tls.release_output()
        if not self._is_protocol_paused and self._backlog_bytes > self._high_water_bytes:
            self._is_protocol_paused = True
            self._protocol.pause_writing()

    def _send_records(self, records: Buffer) -> None:
        """Copy to the backlog only what the socket does not take at once."""
        sent_bytes = 0 if self._backlog else self._send_buffers([records])
        if sent_bytes < len(records):
            if not self._backlog:
                self._loop.add_writer(self._descriptor, self._run_guarded, self._handle_writable)
            self._backlog.append(bytes(records[sent_bytes:]))
            self._backlog_bytes += len(records) - sent_bytes

    def _send_buffers(self, buffers: Iterable[Buffer]) -> int:
        try:
            return self._socket.sendmsg(buffers)
        except BlockingIOError:
            return 0

    def _send_close_notify(self) -> None:
        self._tls.shutdown()
        self._send_records(self._tls.read_output())
        if not self._backlog:
            self._socket.shutdown(socket.SHUT_WR)

    def _handle_writable(self) -> None:
        backlog = self._backlog
        sent_bytes = self._send_buffers(itertools.islice(backlog, _BUFFERS_PER_SEND))
        self._backlog_bytes -= sent_bytes
        while backlog and sent_bytes >= len(backlog[0]):
            sent_bytes -= len(backlog.popleft())
        if sent_bytes:
            backlog[0] = memoryview(backlog[0])[sent_bytes:]
        if not backlog:
            self._loop.remove_writer(self._descriptor)
            if self._is_closing:
                self._socket.shutdown(socket.SHUT_WR)
        if self._is_protocol_paused and self._backlog_bytes <= self._low_water_bytes:
            self._is_protocol_paused = False
            self._protocol.resume_writing()

    def _schedule_read(self) -> None:
        if not self._is_read_scheduled:
            self._is_read_scheduled = True
            self._loop.call_soon(self._continue_reading)

    def _continue_reading(self) -> None:
        self._is_read_scheduled = False
        self._run_guarded(self._deliver_input)  # The handshake or a pause may have left some.
        self._handle_readable()

    def _handle_readable(self) -> None:
        self._run_guarded(self._read_socket)

    def _read_socket(self) -> None:
        """Read until the socket would block, because uvloop reports a reset connection only once."""
        buffer, remaining_bytes = _thread_buffers.received, _READ_BYTES
        # A scheduled read must first deliver the input that a pause left, which set_input would replace.
        while self._is_reading and not self._is_read_scheduled:
            if remaining_bytes <= 0:
                self._schedule_read()
                return
            try:
                size_bytes = self._socket.recv_into(buffer)
            except BlockingIOError:
                return
            if not size_bytes:
                self._close_socket(None if self._is_closing else ConnectionResetError("no TLS close_notify"))
            remaining_bytes -= max(size_bytes, _MIN_READ_CHARGE_BYTES)
            if not self._is_closing:
                self._tls.set_input(buffer, size_bytes)
                self._deliver_input()  # An error closes the connection, which then reads no more.
                self._tls.copy_unread_input()

    def _deliver_input(self) -> None:
        """Decrypt until the input is used up, or the protocol pauses or closes."""
        while self.is_reading():
            if isinstance(protocol := self._protocol, asyncio.BufferedProtocol):
                if not (size_bytes := self._tls.decrypt_into(memoryview(protocol.get_buffer(-1)))):
                    return
                protocol.buffer_updated(size_bytes)
            else:
                if not (size_bytes := self._tls.decrypt_into(_thread_buffers.decrypted)):
                    return
                cast(asyncio.Protocol, protocol).data_received(bytes(_thread_buffers.decrypted[:size_bytes]))

    def _run_guarded(self, function: Callable[..., None], *arguments: object) -> None:
        """Call `function`, and close the connection if it raises."""
        try:
            function(*arguments)
        except SSL.ZeroReturnError:  # The peer sent close_notify.
            with contextlib.suppress(SSL.Error, OSError):
                self._send_close_notify()
            self.abort()
        except SSL.Error as error:
            self._close_socket(convert_tls_error(error))
        except OSError as error:
            self._close_socket(error)
        except Exception as error:
            self._loop.call_exception_handler({"message": "a protocol callback failed", "exception": error})
            self._close_socket(error)

    def _close_socket(self, error: Exception | None) -> None:
        if self._is_closed:
            return
        self._is_closing = self._is_closed = True
        self._is_reading = False
        self._backlog.clear()
        self._backlog_bytes = 0
        for timer in filter(None, (self._close_timer, self._expiry_timer)):
            timer.cancel()
        self._poller.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._loop.call_soon(self._protocol.connection_lost, error)
        self._protocol = asyncio.BaseProtocol()  # Breaks the reference cycle with the protocol.
