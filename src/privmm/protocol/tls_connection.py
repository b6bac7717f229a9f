"""pyOpenSSL's connection, with bulk methods that encrypt and decrypt between the caller's buffers.

Its public methods allocate and copy twice for each 16 KB record, which costs as much as the cipher. These
call the same OpenSSL functions through the bindings that pyOpenSSL uses. See journal/transport.md.

OpenSSL sees memory BIOs only. On a socket, a peer's endless key updates would never return from one read.

Every `from_buffer` of a memoryview is in a `with` statement, because a traceback can keep its frame, and
Python 3.11 crashes if it collects a memoryview that is still exported.
"""

from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

_SLICE_BYTES = 1 << 16
"""OpenSSL encrypts this much at a time, into an output BIO that grows to about this size."""
_KEPT_OUTPUT_BYTES = 1 << 10
_MAX_POST_HANDSHAKE_STEP_COUNT = 64
"""A key update takes one to three steps of OpenSSL's state machine."""
_ffi: Any = Binding.ffi
_lib: Any = Binding().lib


def _check_allocation(pointer: Any) -> Any:
    if pointer == _ffi.NULL:
        raise MemoryError
    return pointer


class TlsConnection(SSL.Connection):
    def __init__(self, context: SSL.Context) -> None:
        super().__init__(context)
        self._into_ssl = None  # set_input frees this BIO, so bio_write must not use it.
        self._error: SSL.Error | None = None
        self._post_handshake_step_count = 0
        self._has_output_grown = True  # By the handshake.
        self.set_input(b"")

    def limit_key_updates(self) -> None:
        """Call after the handshake. A peer that sends many key updates then reads as closed."""

        def count_step(connection: Any, where: int, _: int) -> None:
            connection._post_handshake_step_count += bool(where & SSL.SSL_CB_LOOP)
            if connection._post_handshake_step_count > _MAX_POST_HANDSHAKE_STEP_COUNT:
                connection.set_shutdown(connection.get_shutdown() | SSL.RECEIVED_SHUTDOWN)

        self.set_info_callback(count_step)

    def set_input(self, ciphertext: bytes | bytearray, size_bytes: int | None = None) -> None:
        """Have OpenSSL read the first `size_bytes` in place. They replace any input that is still unread."""
        self._input, self._is_input_used_up = _ffi.from_buffer(ciphertext), False
        self._input_bytes = len(ciphertext) if size_bytes is None else size_bytes
        self._input_bio = _check_allocation(_lib.BIO_new_mem_buf(self._input, self._input_bytes))
        _lib.BIO_set_mem_eof_return(self._input_bio, -1)  # An empty BIO means "retry", and not "closed".
        _lib.SSL_set_bio(self._ssl, self._input_bio, self._from_ssl)

    def copy_unread_input(self) -> None:
        """After this, the caller may overwrite the buffer of `set_input`."""
        if unread_bytes := _lib.BIO_get_mem_data(self._input_bio, _ffi.NULL):
            self.set_input(_ffi.buffer(self._input)[self._input_bytes - unread_bytes : self._input_bytes])

    def decrypt_into(self, buffer: memoryview) -> int:
        """Return the number of bytes written to `buffer`, or 0 once the input is used up.

        An error is raised only after the data that precedes it has been returned.
        """
        if self._is_input_used_up:
            return 0
        offset, result, read = 0, 1, _lib.SSL_read
        if self._error is None:
            with _ffi.from_buffer(buffer, require_writable=True) as target:
                size_bytes = len(target)
                while (
                    offset < size_bytes
                    and (result := read(self._ssl, target + offset, size_bytes - offset)) > 0
                ):
                    offset += result
        if result <= 0 and _lib.SSL_get_error(self._ssl, result) == _lib.SSL_ERROR_WANT_READ:
            self._is_input_used_up = True
        elif result <= 0:
            try:
                self._raise_ssl_error(self._ssl, result)
            except SSL.Error as error:
                self._error = error
        if self._error and not offset:
            raise self._error
        return offset

    def encrypt_into(self, plaintext: memoryview, buffer: memoryview) -> int:
        """Write the records of the bytes `plaintext` to `buffer`, which must hold them. Return their size."""
        offset = 0
        self._has_output_grown |= len(plaintext) > _KEPT_OUTPUT_BYTES
        with _ffi.from_buffer(plaintext) as source, _ffi.from_buffer(buffer, require_writable=True) as target:
            for start in range(0, len(plaintext), _SLICE_BYTES):
                result = _lib.SSL_write(self._ssl, source + start, min(_SLICE_BYTES, len(plaintext) - start))
                if result <= 0:
                    self._raise_ssl_error(self._ssl, result)
                offset += _lib.BIO_read(self._from_ssl, target + offset, len(buffer) - offset)
        return offset

    def release_output(self) -> None:
        """Replace the output BIO, which must be empty, if it has grown. A memory BIO never shrinks."""
        if self._has_output_grown:
            self._from_ssl, self._has_output_grown = _check_allocation(_lib.BIO_new(_lib.BIO_s_mem())), False
            _lib.SSL_set_bio(self._ssl, self._input_bio, self._from_ssl)

    def read_output(self) -> bytes:
        """Return the records of a handshake or an alert."""
        try:
            return self.bio_read(_SLICE_BYTES)
        except SSL.WantReadError:
            return b""
