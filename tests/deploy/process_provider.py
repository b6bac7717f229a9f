"""A provider for `privmm fleet run` whose machines are local processes."""

import contextlib
import os
import signal
import sys

import psutil

from tests.deploy.helpers import is_alive


class ProcessProvider:
    """A machine exists while its file in `machines/` does, which holds its worker's process ID."""

    def __init__(self, directory):
        self.directory = directory
        (directory / "machines").mkdir(parents=True)
        prefix = f'cd "{directory}"; name=$PRIVMM_WORKER_NAME'
        worker = f'"{sys.executable}" -m privmm worker run --data-directory "disks/$name" --threads 1'
        self.commands = {
            "launch": f"{prefix}; echo $name >> launch.log; "
            f"{worker} --memory 64MiB --disk 0 2>> workers.log & echo $! > machines/$name",
            "terminate": f"{prefix}; echo $name >> terminate.log; "
            'if grep -qs "disks/$name" /proc/$(cat machines/$name)/cmdline; '
            "then kill -9 $(cat machines/$name); fi; rm -f machines/$name",
            "list": f"{prefix}; ls machines",
        }

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in self.list_names():
            self.reclaim_machine(name)

    def list_names(self):
        return sorted(os.listdir(self.directory / "machines"))

    def read_log(self, command):
        path = self.directory / f"{command}.log"
        return path.read_text().split() if path.exists() else []

    def reclaim_machine(self, name):
        path = self.directory / "machines" / name
        with contextlib.suppress(FileNotFoundError, ValueError, psutil.Error):
            process = psutil.Process(int(path.read_text()))
            if is_alive(process) and f"disks/{name}" in process.cmdline():
                process.send_signal(signal.SIGKILL)
        path.unlink(missing_ok=True)
