"""An asyncio transport for an established TLS connection, on pyOpenSSL.

The event loop's own TLS transport uses the interpreter's OpenSSL, whose AES-GCM is four times as slow in
version 3.0. pyOpenSSL uses the recent one in the cryptography package. See journal/transport.md.

OpenSSL sees memory BIOs only. On a socket, a peer's endless key updates would never return from one read.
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

CLOSE_TIMEOUT_S = 30.0
_CLOCK_CHECK_INTERVAL_S = 300.0
"""Timers run on the monotonic clock, which ignores a step of the wall clock and a suspension."""
_RECORD_BYTES = 1 << 14
_SLICE_BYTES = 1 << 17
"""OpenSSL gets this much at a time. Each connection keeps two BIOs of about this size."""
_READ_BYTES = 1 << 19
"""A connection reads this much before the others get their turn."""
_SLICES_PER_SEND = 64
_DEFAULT_HIGH_WATER_BYTES = 1 << 16

Buffer = bytes | bytearray | memoryview


class _ThreadBuffers(threading.local):
    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(_READ_BYTES))


_thread_buffers = _ThreadBuffers()


def convert_tls_error(error: SSL.Error) -> ssl.SSLError:
    return ssl.SSLError(ssl.SSL_ERROR_SSL, f"TLS failed: {error!r}")


def read_tls_output(tls: SSL.Connection) -> bytes:
    """Return the records that `tls` has produced from at most one slice, or from its handshake."""
    try:
        return tls.bio_read(_SLICE_BYTES + _RECORD_BYTES)
    except SSL.WantReadError:
        return b""


class TlsTransport(asyncio.Transport):
    """Supports Protocol and BufferedProtocol. The caller may reuse a buffer as soon as `write` returns."""

    def __init__(
        self,
        connected: socket.socket,
        tls: SSL.Connection,
        protocol: asyncio.BaseProtocol,
        extra: dict[str, Any],
    ) -> None:
        super().__init__(extra)
        self._loop = asyncio.get_running_loop()
        self._socket, self._descriptor, self._tls = connected, connected.fileno(), tls
        self._protocol = protocol
        is_buffered = isinstance(protocol, asyncio.BufferedProtocol)
        self._decrypt = TlsTransport._fill_buffers if is_buffered else TlsTransport._deliver_bytes
        self._backlog = collections.deque[Buffer]()
        self._backlog_bytes = 0
        self._high_water_bytes, self._low_water_bytes = _DEFAULT_HIGH_WATER_BYTES, 0
        self._is_protocol_paused = self._is_reading = self._is_closing = self._is_closed = False
        self._has_writer = self._is_read_scheduled = False
        self._close_timer: asyncio.Handle | None = None
        self._expiry_timer: asyncio.Handle | None = None
        self.resume_reading()
        self._run_guarded(protocol.connection_made, self)

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        """Both protocols must be buffered, or neither."""
        self._protocol = protocol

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
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        if not self._is_reading and not self._is_closing:
            self._is_reading = True
            self._loop.add_reader(self._descriptor, self._handle_readable)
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
        for buffer in buffers:
            view = memoryview(buffer)
            for start in range(0, view.nbytes, _SLICE_BYTES):
                self._tls.send(view.cast("B")[start : start + _SLICE_BYTES])
                self._queue_output()
        if not self._has_writer:
            self._send_backlog()
        if not self._is_protocol_paused and self._backlog_bytes > self._high_water_bytes:
            self._is_protocol_paused = True
            self._protocol.pause_writing()

    def _queue_output(self) -> None:
        records = read_tls_output(self._tls)
        self._backlog.append(records)
        self._backlog_bytes += len(records)

    def _send_close_notify(self) -> None:
        self._tls.shutdown()
        self._queue_output()
        self._send_backlog()

    def _send_backlog(self) -> None:
        backlog = self._backlog
        try:
            sent_bytes = self._socket.sendmsg(itertools.islice(backlog, _SLICES_PER_SEND))
        except BlockingIOError:
            sent_bytes = 0
        self._backlog_bytes -= sent_bytes
        while backlog and sent_bytes >= len(backlog[0]):
            sent_bytes -= len(backlog.popleft())
        if sent_bytes:
            backlog[0] = memoryview(backlog[0])[sent_bytes:]
        if backlog and not self._has_writer:
            self._loop.add_writer(self._descriptor, self._run_guarded, self._handle_writable)
        elif self._has_writer and not backlog:
            self._loop.remove_writer(self._descriptor)
        self._has_writer = bool(backlog)
        if self._is_closing and not backlog:
            self._socket.shutdown(socket.SHUT_WR)

    def _handle_writable(self) -> None:
        self._send_backlog()
        if self._is_protocol_paused and self._backlog_bytes <= self._low_water_bytes:
            self._is_protocol_paused = False
            self._protocol.resume_writing()

    def _schedule_read(self) -> None:
        if not self._is_read_scheduled:
            self._is_read_scheduled = True
            self._loop.call_soon(self._continue_reading)

    def _continue_reading(self) -> None:
        self._is_read_scheduled = False
        self._run_guarded(self._decrypt, self)  # The handshake or a pause may have left records in the BIO.
        self._handle_readable()

    def _handle_readable(self) -> None:
        if not self._is_read_scheduled:
            self._run_guarded(self._read_socket)

    def _read_socket(self) -> None:
        """Read until the socket would block, because uvloop reports a reset connection only once."""
        buffer, remaining_bytes = _thread_buffers.ciphertext, _READ_BYTES
        while self._is_reading:
            if remaining_bytes <= 0:
                self._schedule_read()
                return
            try:
                size_bytes = self._socket.recv_into(buffer)
            except BlockingIOError:
                return
            if not size_bytes:
                self._close_socket(None if self._is_closing else ConnectionResetError("no TLS close_notify"))
            remaining_bytes -= max(size_bytes, _SLICE_BYTES)
            for start in range(0, size_bytes, _SLICE_BYTES):
                if not self._is_closing:
                    self._tls.bio_write(buffer[start : min(start + _SLICE_BYTES, size_bytes)])
                    self._decrypt(self)

    def _fill_buffers(self) -> None:
        protocol, receive_into = cast(asyncio.BufferedProtocol, self._protocol), self._tls.recv_into
        while self.is_reading():
            buffer, offset = memoryview(protocol.get_buffer(-1)), 0
            size_bytes = len(buffer)
            try:
                while offset < size_bytes:
                    offset += receive_into(buffer[offset : offset + _RECORD_BYTES])
            except SSL.WantReadError:
                return
            finally:
                if offset:
                    protocol.buffer_updated(offset)

    def _deliver_bytes(self) -> None:
        records = []
        try:
            while self.is_reading():
                records.append(self._tls.recv(_RECORD_BYTES))
        except SSL.WantReadError:
            return
        finally:
            if records:
                cast(asyncio.Protocol, self._protocol).data_received(b"".join(records))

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
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)
        self._socket.close()
        self._loop.call_soon(self._protocol.connection_lost, error)
        self._protocol = asyncio.BaseProtocol()  # Breaks the reference cycle with the protocol.
