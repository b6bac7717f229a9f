"""Workers that lie, slow down and vanish, concurrently with the coordinators' faults."""

import contextlib
import random
import threading
from collections.abc import Iterator
from pathlib import Path

from audit.cluster import AuditCluster
from audit.history import History
from audit.recovery import RecoveryMonitor
from privmm import Client
from privmm.deploy.local.nodes import WorkerNode
from privmm.testing import WorkerProfile
from privmm.testing.profile import Behavior

_LIES: tuple[Behavior, ...] = ("random", "single_entry", "late", "replay", "malformed")
_MAX_HOLDER_RATIO = 1.25
"""The documented default."""
_SLOW_MACS_PER_SECOND = 2e8
_SLOW_LINK_BYTES_PER_SECOND = 10e6


class WorkerFaults:
    """A tenth of the workers lie. T + 1 honest ones log their shares: T colluders, and one as a control."""

    def __init__(
        self,
        cluster: AuditCluster,
        threshold: int,
        share_directory: Path,
        history: History,
        seed: int,
    ) -> None:
        self._random, self._history = random.Random(f"{seed}/workers"), history
        workers, self._spares, self._share_directory = cluster.workers, cluster.spare_workers, share_directory
        self._lock = threading.Lock()
        """Held for each fault."""
        self.reinstatement_lock = threading.Lock()
        history.record_fact("fleet", max_holder_count=int(_MAX_HOLDER_RATIO * len(workers)))
        shuffled = self._random.sample(workers, len(workers))
        liar_count = max(1, len(workers) // 10)
        self.liars, self._honest = shuffled[:liar_count], shuffled[liar_count:]
        self._log_directories = {
            node.name: share_directory / node.name for node in self._honest[: threshold + 1]
        }
        self._max_absent_count = min(len(workers) // 3, len(self._honest) - 2 * threshold - 1)
        history.record_fact("liars", names=[node.name for node in self.liars])
        for node in self._honest:
            self._set_profile(node, "honest")
        for node in self.liars:
            self._set_profile(node, self._random.choice(_LIES))

    def reinstate_liar(self, client: Client, generator: random.Random) -> str:
        """Give a liar a new behavior and reinstate it, so that it must be caught again."""
        node = generator.choice(self.liars)
        self._set_profile(node, behavior := generator.choice(_LIES))
        with (
            self.reinstatement_lock,
            self._history.record_call("reinstate", name=node.name, behavior=behavior),
        ):
            client.reinstate_worker(node.name)
        return node.name

    def inject_faults(self, monitor: RecoveryMonitor, stop: threading.Event) -> None:
        while not stop.wait(self._random.uniform(0.5, 2.0)):
            name = self._random.choice(
                ["slow", "slow", "stall", "silent", "vanish", "vanish", "pause", "lie"]
            )
            max_count = len(self._honest) // 2 if name == "slow" else self._max_absent_count
            nodes = self._random.sample(self._honest, self._random.randint(min(1, max_count), max_count))
            duration_s = self._random.uniform(1, 4)
            with (
                self._lock,
                self._history.record_call("worker_fault", name=name, names=[node.name for node in nodes]),
            ):
                if name == "lie":
                    self.reinstate_liar(monitor.client, self._random)
                    continue
                for node in nodes:
                    self._begin_fault(node, name)
                stop.wait(duration_s)
                for node in nodes:
                    self._end_fault(node, name)

    @contextlib.contextmanager
    def log_all_shares(self) -> Iterator[None]:
        """Suspend the other faults, while all honest and spare workers log their shares."""
        nodes, directories = [*self._honest, *self._spares], self._log_directories
        with self._lock:
            self._log_directories = {node.name: self._share_directory / node.name for node in nodes}
            for node in nodes:
                self._set_profile(node, "honest")
            yield
            self._log_directories = directories
            for node in nodes:
                self._set_profile(node, "honest")

    def iterate_replacements(self, monitor: RecoveryMonitor) -> Iterator[None]:
        """Yield with none, half and all of the honest workers replaced. The fleet never grows."""
        spares, middle = self._spares[: len(self._honest)], len(self._honest) // 2
        monitor.wait_for_worker_state([node.name for node in self._honest], "active")
        yield
        for wave in (slice(middle), slice(middle, None)):
            _swap_workers(monitor, self._honest[wave], spares[wave])
            yield
        _swap_workers(monitor, spares, self._honest)

    @contextlib.contextmanager
    def admit_newcomers(self, monitor: RecoveryMonitor, wave_index: int) -> Iterator[None]:
        """Replace as many workers as a sharing admits newcomers. Each wave has other identities."""
        count = int((_MAX_HOLDER_RATIO - 1) * len(self._spares))
        replaced, newcomers = self._honest[:count], self._spares[wave_index * count :][:count]
        _swap_workers(monitor, replaced, newcomers)
        yield
        _swap_workers(monitor, newcomers, replaced)

    @contextlib.contextmanager
    def pause_liar(self, monitor: RecoveryMonitor, generator: random.Random) -> Iterator[str]:
        """Yield the name of a reinstated liar, which returns no piece until the block has ended."""
        node = generator.choice(self.liars)
        node.kill()
        with self._history.record_call("reinstate", name=node.name):
            monitor.client.reinstate_worker(node.name)
        yield node.name
        self._set_profile(node, "random")
        node.start()

    def _begin_fault(self, node: WorkerNode, name: str) -> None:
        match name:
            case "slow":
                self._set_profile(node, "honest", is_slow=True)
            case "stall" | "silent":
                self._set_profile(node, name)
            case "vanish":
                node.kill(wait=False)
            case "pause":
                node.pause()

    def _end_fault(self, node: WorkerNode, name: str) -> None:
        if name == "vanish":
            node.restart(wipe=self._random.random() < 0.5)
        elif name == "pause":
            node.resume()
        else:
            self._set_profile(node, "honest")

    def _set_profile(self, node: WorkerNode, behavior: Behavior, is_slow: bool = False) -> None:
        node.set_profile(
            WorkerProfile(
                macs_per_second=_SLOW_MACS_PER_SECOND if is_slow else None,
                link_bytes_per_second=_SLOW_LINK_BYTES_PER_SECOND if is_slow else None,
                behavior=behavior,
                share_log_directory=self._log_directories.get(node.name),
            )
        )


def _swap_workers(monitor: RecoveryMonitor, old_nodes: list[WorkerNode], new_nodes: list[WorkerNode]) -> None:
    for node in old_nodes:
        node.kill(wait=False)
    for node in old_nodes:
        node.wait_for_exit()
    monitor.wait_for_worker_state([node.name for node in old_nodes], "offline")
    for node in new_nodes:
        node.start()
    monitor.wait_for_worker_state([node.name for node in new_nodes], "active")
