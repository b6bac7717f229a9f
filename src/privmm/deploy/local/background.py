"""A local cluster in a process of its own, which outlives the command that started it."""

import contextlib
import fcntl
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import msgspec

from privmm.deploy.local.settings import LocalOptions
from privmm.errors import ClusterUnavailableError, FailureKind, PrivmmError
from privmm.private_files import is_locked

_PID_FILE_NAME = "cluster.pid"
_READY_LINE = "ready\n"
_STARTING_LINE = "starting\n"
"""Follows the process ID in the PID file until the cluster is ready."""
_SLEEP_S = 1.0
_POLL_INTERVAL_S = 0.05
PID_FILE_TIMEOUT_S = 10.0
"""For the time between the lock of a cluster's directory and that of its PID file."""


def serve_cluster(directory: Path, options: LocalOptions, report_ready: Callable[[], None]) -> None:
    """Run a cluster until SIGTERM or SIGINT. The PID file is valid only while it is locked."""
    from privmm.deploy.local.cluster import LocalCluster

    pid_path, pid_line = directory / _PID_FILE_NAME, f"{os.getpid()}\n"

    class StoppableCluster(LocalCluster):
        def _announce_start(self) -> None:
            # Only the kernel closes this descriptor, so the lock outlasts every node and this process.
            descriptor = os.open(pid_path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
            os.write(descriptor, (pid_line + _STARTING_LINE).encode())
            fcntl.flock(descriptor, fcntl.LOCK_EX)

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with (
        contextlib.suppress(KeyboardInterrupt),
        StoppableCluster(data_directory=directory, **msgspec.structs.asdict(options)),
    ):
        os.truncate(pid_path, len(pid_line))
        report_ready()
        while True:
            time.sleep(_SLEEP_S)


def start_background_cluster(directory: Path, options: LocalOptions) -> None:
    """Return once the cluster is ready."""
    command = [sys.executable, "-P", "-m", __name__, str(directory), msgspec.json.encode(options).decode()]
    process = subprocess.Popen(
        command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    )
    try:
        assert process.stdout is not None
        output = process.stdout.read()
    except KeyboardInterrupt:
        process.terminate()
        raise
    if not output.endswith(_READY_LINE):
        raise ClusterUnavailableError(
            output.strip() or f"the cluster ended before it was ready, with status {process.wait()}",
            kind=FailureKind.OTHER,
        )


def is_cluster_running(directory: Path) -> bool:
    return _has_process(directory) and _STARTING_LINE not in (directory / _PID_FILE_NAME).read_text()


def _has_process(directory: Path) -> bool:
    path = directory / _PID_FILE_NAME
    return path.exists() and is_locked(path)


def stop_background_cluster(directory: Path) -> bool:
    """Return once every process has ended, or return False if no cluster ran."""
    deadline = time.monotonic() + PID_FILE_TIMEOUT_S
    while not _has_process(directory):
        if not (directory.is_dir() and is_locked(directory)):
            return False
        if time.monotonic() > deadline:
            raise ClusterUnavailableError(
                f"a process that `privmm cluster up` did not start uses {directory}, such as a LocalCluster: "
                "end that process",
                kind=FailureKind.OTHER,
            )
        time.sleep(_POLL_INTERVAL_S)
    with (directory / _PID_FILE_NAME).open() as pid_file:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid_file.readline()), signal.SIGTERM)
        fcntl.flock(pid_file, fcntl.LOCK_SH)
    return True


def _detach_output() -> None:
    print(_READY_LINE, end="", flush=True)
    with open(os.devnull, "w") as null_file:
        for stream in (sys.stdout, sys.stderr):
            os.dup2(null_file.fileno(), stream.fileno())


if __name__ == "__main__":
    try:
        serve_cluster(Path(sys.argv[1]), LocalOptions(**msgspec.json.decode(sys.argv[2])), _detach_output)
    except PrivmmError as error:
        sys.exit(str(error))
