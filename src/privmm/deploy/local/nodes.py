"""Handles of a local cluster's node processes."""

import shutil
import signal
import threading
import time
from pathlib import Path
from typing import Literal

from privmm.config import CoordinatorConfig, WorkerConfig, load_config
from privmm.deploy.deployment import (
    CREDENTIAL_DIRECTORY,
    ETCD_CREDENTIAL_DIRECTORY,
    Deployment,
    get_config_path,
    get_node_directory,
)
from privmm.deploy.local.supervisor import StartNode, Supervisor
from privmm.errors import InvalidInputError
from privmm.protocol.identity import CERTIFICATE_FILE_NAME
from privmm.testing.profile import WorkerProfile, save_profile

LOG_DIRECTORY = Path("logs")
_POLL_INTERVAL_S = 0.005


def check_profile(profile: object) -> WorkerProfile:
    if not isinstance(profile, WorkerProfile):
        raise InvalidInputError(
            f"a profile must be a privmm.testing.WorkerProfile, not {type(profile).__name__}"
        )
    return profile


class Node:
    role: Literal["coordinator", "worker"]

    def __init__(self, supervisor: Supervisor, cluster_directory: Path, name: str) -> None:
        self.name = name
        self.directory = get_node_directory(cluster_directory, self.role, name)
        self.config_path = get_config_path(self.directory, self.role)
        self.log_path = cluster_directory / LOG_DIRECTORY / f"{name}.log"
        self.pid = 0
        """The root of the node's process tree, and the ID of its process group."""
        self.should_serve = False
        """False once this handle has stopped or paused the node, or the cluster has found it revoked."""
        self._profile_path = self.log_path.with_suffix(".profile")
        self._supervisor = supervisor
        self._lock = threading.RLock()

    def __repr__(self) -> str:
        return f"{type(self).__name__}(name={self.name!r}, pid={self.pid})"

    @property
    def is_enrolled(self) -> bool:
        return (self.directory / CREDENTIAL_DIRECTORY / CERTIFICATE_FILE_NAME).exists()

    def get_exit_code(self) -> int | None:
        """Return None while any process of the node exists. A negative code is the number of a signal."""
        return self._supervisor.get_exit_codes().get(self.name)

    def start(self) -> None:
        """Start the node unless it runs. `LocalCluster.wait_until_ready` waits until it serves."""
        paths = map(str, (self.config_path, self.log_path, self._profile_path))
        self.pid = self._supervisor.start_node(StartNode(self.name, self.role, *paths))
        self.should_serve = True

    def kill(self, *, wait: bool = True) -> None:
        """Send SIGKILL to all of the node's processes. With `wait`, return once they have ended."""
        with self._lock:
            self._stop(signal.SIGKILL, includes_descendants=True)
            if wait:
                self.wait_for_exit()

    def terminate(self) -> None:
        """Send SIGTERM, on which the node drains and exits. `wait_for_exit` waits for that."""
        self._stop(signal.SIGTERM, includes_descendants=False)

    def pause(self) -> None:
        self._stop(signal.SIGSTOP, includes_descendants=True)

    def resume(self) -> None:
        self._supervisor.signal_node(self.name, signal.SIGCONT, includes_descendants=True)
        self.should_serve = self.get_exit_code() is None

    def restart(self, wipe: bool = False) -> None:
        """Kill the node if it runs, and start it. `wipe` keeps only its credential and settings."""
        with self._lock:
            self.kill()
            if wipe:
                self._delete_data()
            self.start()

    def wait_for_exit(self, timeout_s: float = float("inf")) -> int:
        deadline = time.monotonic() + timeout_s
        while (exit_code := self.get_exit_code()) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{self.name} still runs after timeout_s={timeout_s:g}")
            time.sleep(_POLL_INTERVAL_S)
        return exit_code

    def _stop(self, signal_number: int, *, includes_descendants: bool) -> None:
        self.should_serve = False
        self._supervisor.signal_node(self.name, signal_number, includes_descendants=includes_descendants)

    def _delete_data(self) -> None:
        kept_names = {self.config_path.name, CREDENTIAL_DIRECTORY.name, ETCD_CREDENTIAL_DIRECTORY.name}
        for path in self.directory.iterdir():
            if path.name not in kept_names:
                shutil.rmtree(path) if path.is_dir() else path.unlink()


class CoordinatorNode(Node):
    role = "coordinator"

    def start(self) -> None:
        Deployment.load(self.directory.parents[1]).write_revocations([self.name])
        super().start()

    @property
    def config(self) -> CoordinatorConfig:
        return load_config(self.config_path, CoordinatorConfig)


class WorkerNode(Node):
    role = "worker"
    profile = WorkerProfile()

    @property
    def config(self) -> WorkerConfig:
        return load_config(self.config_path, WorkerConfig)

    def set_profile(self, profile: WorkerProfile) -> None:
        """Change the worker's behavior and speed, now and after restarts."""
        with self._lock:
            save_profile(self._profile_path, check_profile(profile))
            self.profile = profile
            self._supervisor.signal_node(self.name, signal.SIGUSR1, includes_descendants=False)
