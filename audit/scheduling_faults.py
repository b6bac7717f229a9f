"""Faults of the scheduler, the shards, a batch's consumer and the fleet's membership."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Callable

from audit.compound_faults import CompoundFault
from audit.faults import Fault
from audit.observer import fetch_path
from audit.outages import OUTAGES
from audit.peer_faults import PeerFault
from audit.rollback_faults import RollbackFault
from audit.session import LONG_DEADLINE_S
from audit.waiting_consumers import run_waiting_consumers
from privmm import ClusterUnavailableError
from privmm.chunks.streams import CONSUMER_LEASE_S
from privmm.deploy.local.nodes import CoordinatorNode
from privmm.protocol.identity import create_client_context

_LEADER_PROBABILITY = 0.6
_FENCING_TIMEOUT_S = 30.0


class SchedulingFault(RollbackFault, PeerFault):
    """An outage here lasts until the jobs in flight have ended, so its end cannot hide a stall."""

    def isolate_coordinator(self) -> None:
        self._hold_outage("isolate_coordinator", self._choose_node())

    def isolate_from_workers(self) -> None:
        self._hold_outage("isolate_from_workers", self._choose_node())

    def isolate_from_peers(self) -> None:
        self._hold_outage("isolate_from_peers", self._choose_node())

    def pause_shard(self) -> None:
        self._hold_outage("pause_shard", self._node)

    def kill_scheduler(self) -> None:
        self._hold_outage("kill_scheduler", self._choose_node(1.0))

    def pause_scheduler(self) -> None:
        self._hold_outage("pause_scheduler", self._choose_node(1.0))

    def resume_stale_scheduler(self) -> None:
        """Pause the leader until another leads. Resume it without its peers, so that it cannot learn that."""
        node = self._choose_node(1.0)
        with contextlib.ExitStack() as stack:
            with OUTAGES["pause_coordinator"](self._cluster, node):
                # Before the takeover, or its news would wait in the node's socket buffers.
                if self.details.setdefault("is_cut_off", self._random.random() < 0.7):
                    stack.enter_context(OUTAGES["isolate_from_peers"](self._cluster, node))
                self._monitor.wait_until(lambda: self._monitor.find_leader() is not node, "a takeover")
            deadline = time.monotonic() + min(_FENCING_TIMEOUT_S, self._monitor.timeout_s)
            while (names := self._list_scheduled_workers(node)) and time.monotonic() < deadline:
                time.sleep(0.1)
            self.details["stale_worker_names"] = names
            if names:  # This ends the run, whose later waits could only time out.
                raise TimeoutError(f"the replaced scheduler of {node.name} still has the workers {names}")
            self._monitor.wait_for_progress(self._load)

    def kill_consumer(self) -> None:
        """Run the batch again at once, or after its jobs have gone on as stored jobs."""
        self._interrupt_consumer(signal.SIGKILL)

    def pause_consumer(self) -> None:
        self._interrupt_consumer(signal.SIGSTOP)

    def block_consumers(self) -> None:
        run_waiting_consumers(
            self._cluster.profile_path, self._load.history, self._random, self._monitor.timeout_s
        )

    def replace_workers(self) -> None:
        """Replace every honest worker in two waves, under jobs that reuse their inputs."""
        session = self._create_session()
        with self._workers.log_all_shares():
            a, b = session.upload_matrix((601, 512), is_zero=True), session.upload_matrix((512, 97))
            for _ in self._workers.iterate_replacements(self._monitor):
                jobs = [session.submit_job(a, b, LONG_DEADLINE_S, session.create_job_id()) for _ in range(3)]
                for job in jobs:
                    session.read_result(job.id)
                    session.delete_job(job)
        for matrix in (a, b):
            session.delete_matrix(matrix)

    def _choose_node(self, leader_probability: float = _LEADER_PROBABILITY) -> CoordinatorNode:
        leader = self._monitor.find_leader()
        node = leader if self._random.random() < leader_probability else self._node
        self.details |= {"coordinator": node.name, "is_leader": node is leader}
        return node

    def _hold_outage(self, name: str, node: CoordinatorNode) -> None:
        with OUTAGES[name](self._cluster, node):
            time.sleep(self._duration_s)
            self._monitor.wait_for_progress(self._load)

    def _list_scheduled_workers(self, node: CoordinatorNode) -> list[str]:
        """Return the workers that obey the node's scheduler, by its own report."""
        context, endpoint = (
            create_client_context(self._monitor.client.config.credential_directory),
            node.config.endpoint,
        )
        content = fetch_path(context, endpoint.host, endpoint.port, "/v1/report", self._monitor.timeout_s)
        if content is None:
            raise RuntimeError(f"{node.name} refused a request for its report")
        report = json.loads(content)
        is_stale = self.details["is_cut_off"] or not report["coordinator"]["is_leader"]
        names = set(report["telemetry"].get("workers", ())) if is_stale else set()
        if names and names <= {liar.name for liar in self._workers.liars}:
            # The other coordinators refuse an excluded liar, so nothing tells it the new epoch.
            with contextlib.suppress(ClusterUnavailableError):
                names -= {info.name for info in self._monitor.client.list_workers() if info.excluded_at}
        return sorted(names)

    def _interrupt_consumer(self, number: signal.Signals) -> None:
        if self._random.random() < 0.3 and self._max_duration_s > CONSUMER_LEASE_S:
            self._duration_s = self.details["duration_s"] = max(self._duration_s, CONSUMER_LEASE_S + 2)

        def interrupt(process: subprocess.Popen[bytes]) -> None:
            process.send_signal(number)
            time.sleep(self._duration_s)
            process.send_signal(signal.SIGCONT)

        self._load.create_batch_user(self._create_session()).run_interrupted_batch(interrupt)


FAULTS: dict[str, Callable[[SchedulingFault], None]] = {
    name: method
    for name, method in (
        vars(Fault) | vars(CompoundFault) | vars(RollbackFault) | vars(SchedulingFault) | vars(PeerFault)
    ).items()
    if callable(method) and not name.startswith("_")
}
NON_COORDINATOR_KINDS = (
    "catch_liar",
    "kill_consumer",
    "pause_consumer",
    "block_consumers",
    "replace_workers",
    "restore_client_disk",
    *(name for name in vars(PeerFault) if not name.startswith("_")),
)
"""The one-second limit on an exclusion applies during these."""
