"""Faults of dealers and collectors, and of the network among workers."""

import contextlib
import itertools
import time
from collections.abc import Iterable
from typing import Any

from audit.compound_faults import CompoundFault
from audit.outages import cut_links
from audit.session import LONG_DEADLINE_S
from audit.worker_faults import PEER_BEHAVIORS
from privmm.planning.paths import DataPath

PARTITION_KINDS = ("partition_workers", "isolate_peers")
_SHAPE = (4001, 1024, 301)
_MAX_START_DELAY_S = 0.3
_DATA_PATHS: tuple[DataPath, ...] = ("direct", "auto", "peers", "dealt", "collected")


class PeerFault(CompoundFault):
    """A fault here starts during jobs with new sharings, and lasts until they have ended."""

    def kill_peers(self) -> None:
        self._hold_worker_fault("vanish")

    def wipe_peers(self) -> None:
        self._hold_worker_fault("wipe")

    def pause_peers(self) -> None:
        self._hold_worker_fault("pause")

    def corrupt_peers(self) -> None:
        self._hold_worker_fault(self.details.setdefault("behavior", self._random.choice(PEER_BEHAVIORS)))

    def corrupt_collectors(self) -> None:
        self._run_jobs_under_fault(self._workers.corrupt_collectors(self._monitor.client, self._random))

    def isolate_peers(self) -> None:
        """One host of workers loses its packets with all other workers, and with one or all coordinators."""
        host, *others = self._shuffle_hosts()
        coordinators = self._random.choice([[self._node], self._cluster.coordinators])
        others += [node.name for node in coordinators]
        self._hold_partition(link for other in others for link in ((host, other), (other, host)))

    def partition_workers(self) -> None:
        """Every worker still reaches every coordinator."""
        hosts = self._shuffle_hosts()
        halves = hosts[: len(hosts) // 2], hosts[len(hosts) // 2 :]
        topologies: list[list[Any]] = [
            [*itertools.permutations(hosts, 2)],
            [*itertools.product(*halves), *itertools.product(*reversed(halves))],
            [*itertools.product(*halves)],
            [*itertools.product(hosts[:1], hosts[1:])],
            [*itertools.permutations(hosts[:2])],
        ]
        self._hold_partition(self._random.choice(topologies))

    def switch_data_path(self) -> None:
        for data_path in self._random.sample(_DATA_PATHS, len(_DATA_PATHS)):
            self._monitor.set_data_path(data_path)
            time.sleep(self._duration_s / len(_DATA_PATHS))
        self._monitor.set_data_path(self._cluster.fleet.data_path)

    def _shuffle_hosts(self) -> list[str]:
        return self._random.sample(self._cluster.worker_hosts, len(self._cluster.worker_hosts))

    def _hold_partition(self, links: Iterable[tuple[str, str]]) -> None:
        self.details["links"] = list(links)
        self._run_jobs_under_fault(cut_links(self._cluster, self.details["links"]))

    def _hold_worker_fault(self, name: str) -> None:
        nodes = self._workers.choose_honest_workers(self._random)
        self.details["workers"] = [node.name for node in nodes]
        self._run_jobs_under_fault(self._workers.hold_fault(nodes, name))

    def _run_jobs_under_fault(self, fault: contextlib.AbstractContextManager[None]) -> None:
        del self.details["coordinator"]
        session = self._create_session()
        rows, inner, columns = (max(1, round(length * self._load.options.scale)) for length in _SHAPE)
        b = session.upload_matrix((inner, columns))
        inputs = [session.upload_matrix((rows, inner), is_zero) for is_zero in (False, True)]
        with self._workers.suspend_faults():
            jobs = [session.submit_job(a, b, LONG_DEADLINE_S, session.create_job_id()) for a in inputs]
            self._monitor.wait_until(lambda: jobs[0].get_status().state != "queued", "the start of a job")
            time.sleep(self._random.uniform(0, _MAX_START_DELAY_S))
            with fault:
                self.details["running_job_count"] = sum(not job.done() for job in jobs)
                time.sleep(self._duration_s)
                for job in jobs:
                    session.read_result(job.id)
                self._monitor.wait_for_progress(self._load)
        for job in jobs:
            session.read_status(job)
            session.delete_job(job)
        for matrix in (*inputs, b):
            session.delete_matrix(matrix)
