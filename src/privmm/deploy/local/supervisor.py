"""The parent's handle on the fork server, and the requests between the two."""

import contextlib
import os
import socket
import subprocess
import sys
import threading
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

from privmm.errors import ClusterUnavailableError

_LOG_TAIL_BYTES = 2000
# A worker keeps its shares in one heap of transparent huge pages, which saves most of its page faults.
_MALLOC_SETTINGS = ("hugetlb=1", "arena_max=1", f"mmap_threshold={32 << 20}", f"trim_threshold={64 << 20}")

ReplyT = TypeVar("ReplyT")


class StartNode(msgspec.Struct, tag=True):
    """The reply is the node's process ID."""

    name: str
    role: Literal["coordinator", "worker"]
    config_path: str
    log_path: str
    profile_path: str


class SignalNode(msgspec.Struct, tag=True):
    """Ignored once the node has ended, so it never reaches a process that reuses the ID."""

    name: str
    signal_number: int
    includes_descendants: bool


class GetExitCodes(msgspec.Struct, tag=True):
    """The reply maps the name of each node whose processes have all ended to its exit code."""


Request = StartNode | SignalNode | GetExitCodes


def read_log_tail(path: Path) -> str:
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - _LOG_TAIL_BYTES))
        return file.read().decode(errors="replace").strip()


class Supervisor:
    """Thread-safe. The fork server ends every node when this process closes the handle or dies."""

    def __init__(self, log_path: Path, lock_descriptor: int, temporary_directory: Path | None) -> None:
        self._log_path = log_path
        self._lock = threading.Lock()
        self._is_reply_pending = False
        self._socket, server_socket = socket.socketpair()
        self._connection = Connection(os.dup(self._socket.fileno()))
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join(filter(None, sys.path)),
            "PYTHONSAFEPATH": "1",
            "OPENBLAS_NUM_THREADS": "1",
            "OMP_NUM_THREADS": "1",
            "GLIBC_TUNABLES": ":".join(f"glibc.malloc.{setting}" for setting in _MALLOC_SETTINGS),
        }
        arguments = [server_socket.fileno(), os.getpid(), temporary_directory or ""]
        with server_socket, log_path.open("ab") as log_file:
            # A new session keeps terminal signals from the nodes. It also puts all of them in one scheduler
            # autogroup, and nice values count only within a group.
            self._process = subprocess.Popen(
                [sys.executable, "-m", "privmm.deploy.local.fork_server", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
                pass_fds=[server_socket.fileno(), lock_descriptor],
                start_new_session=True,
            )

    def start_node(self, request: StartNode) -> int:
        return self._send_request(request, int)

    def signal_node(self, name: str, signal_number: int, *, includes_descendants: bool) -> None:
        self._send_request(SignalNode(name, signal_number, includes_descendants), type(None))

    def get_exit_codes(self) -> dict[str, int]:
        return self._send_request(GetExitCodes(), dict[str, int])

    def close(self) -> None:
        """Return once every node has ended."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_RDWR)  # Unlike close, it covers copies in forked children.
        self._process.wait()
        with self._lock:
            self._socket.close()
            self._connection.close()

    def _send_request(self, request: Request, reply_type: type[ReplyT]) -> ReplyT:
        with self._lock:
            if self._connection.closed:
                raise ClusterUnavailableError("the local cluster is closed")
            try:
                if self._is_reply_pending:  # KeyboardInterrupt ended the previous call.
                    self._connection.recv_bytes()
                self._connection.send_bytes(msgspec.msgpack.encode(request))
                self._is_reply_pending = True
                reply = self._connection.recv_bytes()
                self._is_reply_pending = False
            except (EOFError, OSError) as error:
                raise ClusterUnavailableError(
                    "the local cluster's fork server has ended. "
                    f"Its log ends with:\n{read_log_tail(self._log_path)}"
                ) from error
        return msgspec.msgpack.decode(reply, type=reply_type)
