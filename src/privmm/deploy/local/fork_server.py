"""The parent process of a local cluster's nodes.

It imports the worker and loads the kernels once. Each node is a fork, so it starts in milliseconds and
shares those pages. When its own parent closes the connection or dies, it kills every node, reaps all their
processes and removes a temporary cluster directory.
"""

import contextlib
import ctypes
import gc
import os
import resource
import select
import shutil
import signal
import sys
import time
import traceback
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NoReturn

import msgspec

from privmm.config import CoordinatorConfig, WorkerConfig, load_config
from privmm.deploy.local.supervisor import GetExitCodes, Request, SignalNode, StartNode
from privmm.errors import PrivmmError
from privmm.field.compilation import compile_kernels
from privmm.machine import raise_file_limit
from privmm.runtime import die_with_parent
from privmm.testing.worker import run_profiled_worker

_PR_SET_CHILD_SUBREAPER = 36
_WORKER_NICENESS = 19
_POLL_INTERVAL_S = 0.05
_REAP_INTERVAL_S = 0.005


def _run_node(request: StartNode, server_pid: int) -> NoReturn:
    exit_code = 1
    try:
        os.setpgid(0, 0)
        die_with_parent()
        if os.getppid() != server_pid:
            os._exit(1)
        log_descriptor = os.open(request.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.dup2(log_descriptor, 1)
        os.dup2(log_descriptor, 2)
        os.closerange(3, resource.getrlimit(resource.RLIMIT_NOFILE)[0])
        Path("/proc/self/comm").write_text(request.name)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
        gc.enable()
        if request.role == "worker":
            # Workers stand in for other machines, so they must not take the CPU from shards and etcd.
            os.nice(_WORKER_NICENESS)
            run_profiled_worker(
                load_config(Path(request.config_path), WorkerConfig), Path(request.profile_path)
            )
        else:
            from privmm.deploy.coordinator import run_coordinator

            run_coordinator(load_config(Path(request.config_path), CoordinatorConfig))
        exit_code = 0
    except PrivmmError as error:
        print(f"Error: {error}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


class ForkServer:
    """A node's process ID is also the ID of its process group, which holds its shards and etcd member."""

    def __init__(self) -> None:
        self._pids: dict[str, int] = {}
        """Nodes whose root process is not yet reaped, so that its ID cannot have been reused."""
        self._ending: dict[str, tuple[int, int]] = {}
        """Group ID and exit code of nodes whose root is reaped, and whose other processes are killed."""
        self._exit_codes: dict[str, int] = {}

    def serve_requests(self, connection: Connection, parent_pid: int) -> None:
        # End of file is not enough: a forked child of the parent may hold a copy of the connection.
        while os.getppid() == parent_pid:
            is_readable = select.select([connection], [], [], _POLL_INTERVAL_S)[0]
            self._reap_processes()
            if is_readable:
                request = msgspec.msgpack.decode(connection.recv_bytes(), type=Request)
                connection.send_bytes(msgspec.msgpack.encode(self._handle_request(request)))

    def kill_nodes(self) -> None:
        for pid in self._pids.values():
            os.killpg(pid, signal.SIGKILL)
        while self._pids or self._ending:
            time.sleep(_REAP_INTERVAL_S)
            self._reap_processes()

    def _handle_request(self, request: Request) -> object:
        match request:
            case StartNode(name):
                if name not in self._pids:
                    self._start_node(request)
                return self._pids[name]
            case SignalNode(name, signal_number, includes_descendants) if name in self._pids:
                (os.killpg if includes_descendants else os.kill)(self._pids[name], signal_number)
            case GetExitCodes():
                return self._exit_codes
        return None

    def _start_node(self, request: StartNode) -> None:
        server_pid = os.getpid()
        # The child unblocks SIGTERM once it has dropped this process's handler.
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
        pid = os.fork()
        if pid == 0:
            _run_node(request, server_pid)
        os.setpgid(pid, pid)  # Both sides set the group, so it exists before any signal.
        self._pids[request.name] = pid
        self._ending.pop(request.name, None)
        self._exit_codes.pop(request.name, None)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])

    def _reap_processes(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                name = next((name for name, pid in self._pids.items() if pid == ended.si_pid), None)
                if name is not None:
                    os.killpg(self._pids.pop(name), signal.SIGKILL)
                exit_code = os.waitstatus_to_exitcode(os.waitpid(ended.si_pid, 0)[1])
                if name is not None:
                    self._ending[name] = (ended.si_pid, exit_code)
        for name, (group_id, exit_code) in list(self._ending.items()):
            try:
                os.killpg(group_id, 0)
            except (ProcessLookupError, PermissionError):
                del self._ending[name]
                self._exit_codes[name] = exit_code


def main() -> None:
    descriptor, parent_pid, temporary_directory = sys.argv[1:]
    server = ForkServer()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)  # Until a worker installs its handler for a new profile.
    try:
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1)
        raise_file_limit()
        compile_kernels()
        # A collection in a child would write to, and so copy, every page that holds an object.
        gc.disable()
        gc.freeze()
        with contextlib.suppress(EOFError, ConnectionError):
            server.serve_requests(Connection(int(descriptor)), int(parent_pid))
    finally:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        server.kill_nodes()
    if temporary_directory:  # Not after an exception: the parent then reports the log, and removes it.
        shutil.rmtree(temporary_directory, ignore_errors=True)


if __name__ == "__main__":
    main()
    os._exit(0)  # Finalization of Numba's modules takes longer than the rest of the shutdown.
