"""Reads an entropy device without blocking for ever."""

import os
import select
import stat
import threading
import time
from pathlib import Path

import numpy as np

from privmm.errors import PrivmmError
from privmm.field.primes import Bytes

SILENCE_TIMEOUT_S = 10.0
_POLL_INTERVAL_S = 0.01
# Every read has at least this many bytes. Uniform ones have too few values with probability below 2**-400.
_HEALTH_SAMPLE_BYTES = 192
_MIN_DISTINCT_BYTE_COUNT = 32
_open_devices: dict[tuple[int, int], "EntropyDevice"] = {}
"""By file system and inode. They stay open, because closing a FIFO ends its writer with SIGPIPE."""


class EntropyDevice:
    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        self._has_timed_out = False

    def read_uniform(self, size_bytes: int, is_cancelled: threading.Event) -> Bytes:
        data = self.read_bytes(size_bytes, is_cancelled)
        if len(set(data[:_HEALTH_SAMPLE_BYTES])) < _MIN_DISTINCT_BYTE_COUNT:
            raise PrivmmError(f"entropy_device {self.path} gave bytes that are not uniformly random")
        return np.frombuffer(data, np.uint8)

    def read_bytes(self, size_bytes: int, is_cancelled: threading.Event) -> bytearray:
        """After one timeout, a device that is still silent fails at once, so a queue waits only once."""
        data, poller, received_at = bytearray(), select.poll(), time.monotonic()
        poller.register(self._descriptor, select.POLLIN)
        while len(data) < size_bytes:
            has_event = poller.poll(1000 * _POLL_INTERVAL_S)
            try:
                part = os.read(self._descriptor, size_bytes - len(data))
            except BlockingIOError:
                part = b""
            if part:
                data += part
                received_at, self._has_timed_out = time.monotonic(), False
            elif self._has_timed_out or time.monotonic() > received_at + SILENCE_TIMEOUT_S:
                self._has_timed_out = True
                raise PrivmmError(
                    f"entropy_device {self.path} gave {len(data)} of {size_bytes} bytes, and then none for "
                    f"{SILENCE_TIMEOUT_S:g} s: check that it works, or that the FIFO has a writer"
                )
            elif has_event:  # A FIFO whose writer has left, or a device that cannot be polled.
                time.sleep(_POLL_INTERVAL_S)
            if is_cancelled.is_set():
                raise PrivmmError(f"the read of entropy_device {self.path} was cancelled")
        return data


def open_device(path: Path) -> EntropyDevice:
    status = path.stat()
    if not (stat.S_ISCHR(status.st_mode) or stat.S_ISFIFO(status.st_mode)):
        # A regular file would repeat its bytes.
        raise PrivmmError(f"entropy_device {path} must be a character device or a FIFO")
    if (key := (status.st_dev, status.st_ino)) not in _open_devices:
        _open_devices[key] = EntropyDevice(path)
    return _open_devices[key]
