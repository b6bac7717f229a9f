"""Each fault is an event that makes the controller act, and a disturbance while it does."""

import contextlib
import functools
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from audit.cluster import AuditCluster
from audit.fleet.provider import BEHAVIORS, COMMANDS, Provider
from audit.load import Load
from audit.outages import OUTAGES
from audit.recovery import RecoveryMonitor

EVENTS = ("reclaim", "crash", "exclude", "reinstate", "idle")
_OUTAGES = ("kill_coordinator", "pause_coordinator", "isolate_from_peers", "kill_scheduler")
DISTURBANCES = (
    *(f"{command}:{behavior}" for command in COMMANDS for behavior in BEHAVIORS if command != "list"),
    *(f"list:{behavior}" for behavior in ("fail", "hang", "lie")),
    *(f"{command}:kill_controller" for command in COMMANDS),
    *(f"leader:{outage}" for outage in _OUTAGES),
    "controller:kill",
    "controller:replace",
    "controller:pause_and_replace",
)
_DISTURBANCE_DURATION_S = 10.0


class FleetFaults:
    def __init__(
        self, cluster: AuditCluster, provider: Provider, monitor: RecoveryMonitor, arguments: Sequence[object]
    ) -> None:
        """`arguments` are those of `privmm fleet run`."""
        self._cluster, self._provider, self._monitor = cluster, provider, monitor
        self._start_controller = lambda: provider.start_privmm("controller", "fleet", "run", *arguments)
        self._controller, self._controller_lock = self._start_controller(), threading.Lock()

    def wait_for_fleet(self) -> None:
        """Wait until the cluster's maximum of workers is usable, and the provider has no other machine."""

        def is_complete() -> bool:
            if (exit_code := self._controller.poll()) is not None:
                raise RuntimeError(f"the controller exited with code {exit_code}")
            names = sorted(info.name for info in self._monitor.client.list_workers() if info.is_usable)
            machines = list(self._provider.machines)
            return (
                len(names) == self._cluster.fleet.worker_count
                and names == sorted(machine.name for machine in machines)
                and all((item.directory / "credential/certificate.pem").exists() for item in machines)
                and all(item.process.poll() is None for item in machines)
            )

        self._monitor.wait_until(is_complete, "a whole fleet")

    def inject_fault(self, event: str, disturbance: str, load: Load, generator: random.Random) -> None:
        provider, client = self._provider, self._monitor.client
        machines = generator.sample(provider.machines, generator.randint(1, len(provider.machines) // 2))
        name, disturb = machines[0].name, functools.partial(self._disturb, disturbance, generator)
        if event == "idle":
            with load.gate.suspend_cycles():
                disturb()
                self._monitor.wait_until(lambda: not provider.machines, "the release of all machines")
        elif event == "reclaim":
            for machine in machines:
                provider.reclaim_machine(machine.name)
        elif event == "crash":  # The provider still lists the machine.
            machines[0].process.kill()
            self._monitor.wait_until(lambda: machines[0] not in provider.machines, f"the release of {name}")
        else:
            self._exclude_worker(load, name)
        disturb()
        self.wait_for_fleet()
        if event == "reinstate":
            with load.history.record_call("reinstate", name=name):
                client.reinstate_worker(name)
            provider.reclaim_machine(generator.choice(provider.machines).name)
            self.wait_for_fleet()
            self._exclude_worker(load, name)  # The checker requires that a liar is excluded at the end.
            self.wait_for_fleet()

    def _exclude_worker(self, load: Load, name: str) -> None:
        load.history.record_fact("liars", names=[name])
        with load.history.record_call("exclude", name=name):
            self._monitor.client.exclude_worker(name)

    def _disturb(self, disturbance: str, generator: random.Random) -> None:
        target, action = disturbance.split(":")
        with contextlib.ExitStack() as stack:
            if target == "leader":
                stack.callback(self._wait_for_replication)
                stack.enter_context(OUTAGES[action](self._cluster, self._monitor.find_leader()))
            elif action == "kill_controller":
                stack.enter_context(
                    self._provider.set_behavior(target, self._kill_controller_once(generator))
                )
            elif target in COMMANDS:
                stack.enter_context(self._provider.set_behavior(target, lambda: action))
            else:
                time.sleep(generator.uniform(0, 3))
                if action == "kill":
                    self._restart_controller()
                else:
                    stack.enter_context(self._replace_controller(is_paused=action == "pause_and_replace"))
            time.sleep(_DISTURBANCE_DURATION_S)

    def _wait_for_replication(self) -> None:
        """An idle cluster has no worker, so the caller checks the workers' connections after the fault."""
        self._monitor.wait_until(
            lambda: self._monitor.client.get_cluster_status().replication.is_healthy, "healthy replication"
        )

    def _restart_controller(self) -> None:
        with self._controller_lock:
            self._controller.kill()
            self._controller = self._start_controller()

    def _kill_controller_once(self, generator: random.Random) -> Callable[[], str]:
        """The command outlives its controller. It fails, or takes effect after the next one has started."""
        behavior, delay_s = generator.choice(["succeed", "fail"]), generator.choice([0, 4])
        has_killed = threading.Lock()

        def choose_behavior() -> str:
            if not has_killed.acquire(blocking=False):
                return "succeed"
            self._restart_controller()
            time.sleep(delay_s)
            return behavior

        return choose_behavior

    @contextlib.contextmanager
    def _replace_controller(self, is_paused: bool) -> Iterator[None]:
        first = self._controller
        if is_paused:
            first.send_signal(signal.SIGSTOP)
        self._controller = self._start_controller()
        yield
        first.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            first.wait(self._monitor.timeout_s)
        if first.returncode != 1:
            raise RuntimeError(f"a replaced controller has the exit code {first.returncode}, not 1")
