"""Faults that lose acknowledged writes: of the whole metadata store, or of a batch's output directory.

While the store can go back, other users replace those of the load. They and the fault delete what they
create, so the checks of durability still apply to all the rest.
"""

import contextlib
import http.client
import shutil
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from audit import disks
from audit.compound_faults import CompoundFault
from audit.gate import Gate
from audit.observer import fetch_path
from audit.rollback_load import run_rollback_users
from audit.session import LONG_DEADLINE_S, Session
from privmm import Job, Matrix
from privmm.deploy import fleet
from privmm.deploy.local.nodes import CoordinatorNode
from privmm.protocol.identity import create_client_context

_JOB_COUNT = 6
_REVOCATION_LIMIT_S = 1.0
_DRAIN_S_PER_WORKER = 0.03
"""Workers that share cores still rebuild and log dealt tiles after their shards have died. The store goes
back only after this wait, so that the checker does not attribute those tiles to the restored store."""


class RollbackFault(CompoundFault):
    _saved_at = 0.0
    """A rollback must keep each write that was acknowledged before this time."""

    def restore_old_disks(self) -> None:
        """All disks go back to before a liar was caught, and before newcomers became holders."""
        nodes, session = self._cluster.coordinators, self._create_session()
        with (
            self._replace_users(),
            self._workers.log_all_shares(),
            self._reuse_inputs(session) as inputs,
        ):
            with self._workers.pause_liar(self._monitor, self._random) as liar:
                self._run_jobs(session, inputs)
                jobs = self._submit_jobs(session, inputs)
                self._save_disks(nodes)
            with self._workers.admit_newcomers(self._monitor, wave_index=0):
                self._run_jobs(session, inputs)
                self._run_jobs_until_excluded(session, inputs, liar)
            self._replace_disks(nodes, is_empty=False)
            self._monitor.wait_for_recovery()
            with self._workers.admit_newcomers(self._monitor, wave_index=1):
                self._finish_jobs(session, jobs)
                self._run_jobs(session, inputs)

    def roll_back_store(self) -> None:
        """etcd's revision goes back under a fourth, running coordinator. Then a client is revoked."""
        members, session = list(self._cluster.coordinators), self._create_session()
        running = self._cluster.add_coordinator(hosts_etcd=False)
        self._monitor.wait_for_recovery()
        name = session.create_job_id()
        credential = self._cluster.deployment.enroll_nodes("client", {name: None})[name] / "credential"
        with self._replace_users(), self._reuse_inputs(session) as inputs:
            jobs = self._submit_jobs(session, inputs)
            self._save_disks(members)
            for _ in range(self._random.choice([1, 4])):  # The recovery's own writes may outnumber these.
                self._run_jobs(session, inputs)
            if not self._list_serving_ports(running, credential):
                raise RuntimeError(f"{running.name} does not serve {name} before the fault")
            self._replace_disks(members, is_empty=False)
            self._monitor.wait_until(
                lambda: bool(
                    fleet.revoke_identities(self._cluster.deployment, self._monitor.client, "client", [name])
                ),
                f"the revocation of {name}",
            )
            time.sleep(_REVOCATION_LIMIT_S)
            self.details["ports_serving_revoked_client"] = self._list_serving_ports(running, credential)
            running.restart()
            self._monitor.wait_for_recovery()
            self._finish_jobs(session, jobs)
        self._release_preserved_chunks(running)
        self._retire_node(running)

    def restore_backup(self) -> None:
        """Restore a backup from the middle of a batch that has since ended. Lose an output, and rerun."""
        with self._replace_users() as upload_gate, tempfile.TemporaryDirectory() as backup_directory:

            def create_backup(output_directory: Path) -> None:
                self._saved_at = time.time()
                self._monitor.client.create_backup(backup_directory)

            def restore_cluster(output_directory: Path) -> set[str]:
                # An empty cluster rightly refuses a worker's name, and one with a matrix refuses the restore.
                with (
                    self._workers.reinstatement_lock,
                    upload_gate.suspend_cycles(),
                    self._load.history.record_call("empty_cluster"),
                ):
                    self._replace_disks(self._cluster.coordinators, is_empty=True)
                    self._monitor.wait_for_recovery()
                    self._monitor.client.restore_backup(backup_directory)
                    self._cluster.is_restored = True
                paths = sorted(output_directory.glob("*.npy"))
                for path in self._random.sample(paths, self._random.randint(1, len(paths))):
                    path.unlink()
                return {path.name for path in paths if path.exists()}

            self._load.create_batch_user(self._create_session()).run_rolled_back_batch(
                create_backup,
                restore_cluster,
                is_killed=False,
            )

    def restore_client_disk(self) -> None:
        """A batch ends or is killed. Its output directory goes back to the middle of that run."""
        is_killed = self.details["is_killed"] = self._random.random() < 0.7
        with tempfile.TemporaryDirectory() as copy_directory:
            copy = Path(copy_directory, "output")

            def restore_directory(output_directory: Path) -> set[str]:
                shutil.rmtree(output_directory)
                disks.copy_directory(copy, output_directory)
                return set()  # The old ledger may lack any of the files beside it.

            self._load.create_batch_user(self._create_session()).run_rolled_back_batch(
                lambda output_directory: disks.copy_directory(output_directory, copy),
                restore_directory,
                is_killed,
            )

    def _replace_users(self) -> contextlib.AbstractContextManager[Gate]:
        return run_rollback_users(self._load, self._cluster.profile_path, self._random)

    @contextlib.contextmanager
    def _reuse_inputs(self, session: Session) -> Iterator[tuple[Matrix, Matrix]]:
        inputs = session.upload_matrix((601, 512), is_zero=True), session.upload_matrix((512, 97))
        yield inputs
        for matrix in inputs:
            session.delete_matrix(matrix)

    @staticmethod
    def _submit_jobs(session: Session, inputs: tuple[Matrix, Matrix]) -> list[Job]:
        return [
            session.submit_job(*inputs, LONG_DEADLINE_S, session.create_job_id()) for _ in range(_JOB_COUNT)
        ]

    @staticmethod
    def _finish_jobs(session: Session, jobs: Sequence[Job]) -> None:
        for job in jobs:
            session.read_result(job.id)
            session.delete_job(job)

    def _run_jobs(self, session: Session, inputs: tuple[Matrix, Matrix]) -> None:
        self._finish_jobs(session, self._submit_jobs(session, inputs))

    def _run_jobs_until_excluded(self, session: Session, inputs: tuple[Matrix, Matrix], name: str) -> None:
        def is_excluded() -> bool:
            self._run_jobs(session, inputs)
            return any(info.name == name and info.excluded_at for info in self._monitor.client.list_workers())

        self._monitor.wait_until(is_excluded, f"the exclusion of {name}")

    def _release_preserved_chunks(self, node: CoordinatorNode) -> None:
        """The operator's step after an intended rollback. A retirement is refused without it."""

        def are_released() -> bool:
            (node.directory / "data/chunks/state/preserved.txt").unlink(missing_ok=True)
            problems = self._monitor.client.get_cluster_status().problems
            return not any(problem.startswith(f"{node.name} keeps ") for problem in problems)

        self._monitor.wait_until(are_released, f"the release of the preserved chunks of {node.name}")

    def _save_disks(self, nodes: Sequence[CoordinatorNode]) -> None:
        self._saved_at = time.time()
        for node in nodes:
            node.pause()
        for node in nodes:
            disks.copy_directory(node.directory / "data", disks.get_snapshot_path(node))
        for node in nodes:
            node.resume()
        self._monitor.wait_for_recovery()

    def _replace_disks(self, nodes: Sequence[CoordinatorNode], *, is_empty: bool) -> None:
        for node in nodes:
            node.kill()
        time.sleep(_DRAIN_S_PER_WORKER * len(self._cluster.workers))
        self._load.history.record_fact("rollback", saved_at=self._saved_at)
        for node in nodes:
            if not is_empty:
                disks.copy_directory(disks.get_snapshot_path(node), node.directory / "data")
            node.restart(wipe=is_empty)

    def _list_serving_ports(self, node: CoordinatorNode, credential: Path) -> list[int]:
        context, endpoint, ports = create_client_context(credential), node.config.endpoint, []
        for port, path in ((endpoint.port, "/health"), (endpoint.get_data_port(0), "/ping")):
            with contextlib.suppress(OSError, http.client.HTTPException):
                if fetch_path(context, endpoint.host, port, path, self._monitor.timeout_s) is not None:
                    ports.append(port)
        return ports
