"""Faults that need several steps in a fixed order, on more than one coordinator."""

import contextlib
import http.client
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from types import SimpleNamespace
from typing import Any

from audit import disks
from audit.faults import Fault
from audit.raw_requests import connect_to_node, send_request
from audit.session import LONG_DEADLINE_S, Session, describe_job
from privmm import Job, Matrix
from privmm.deploy.local.nodes import CoordinatorNode

_ELECTION_COUNT = 4
"""More terms than a recovery and two joins consume."""
_REPLICATION_DELAY_S = 1.0


class CompoundFault(Fault):
    def delay_retry(self) -> None:
        """A request's first attempt wins and is undone, while its retry waits in a paused coordinator."""
        session, client, history = self._create_session(), self._monitor.client, self._load.history
        a, b = session.upload_matrix((7, 61)), session.upload_matrix((61, 13))
        job_id, liar = session.create_job_id(), self._random.choice(self._workers.liars).name
        self._monitor.wait_for_exclusions([liar])
        other = self._random.choice([node for node in self._cluster.coordinators if node is not self._node])
        submission = {"jobs": [{"a": a.id, "b": b.id, "id": job_id}], "deadline_s": LONG_DEADLINE_S}
        calls = [("/v1/jobs", submission), (f"/v1/workers/{liar}/reinstate", {})]
        request_ids = [secrets.token_hex(16) for _ in calls]
        retries = [self._connect_to_api(self._node) for _ in calls]

        def send_first_attempt(index: int) -> Any:
            with contextlib.closing(self._connect_to_api(other)) as connection:
                send_request(connection, *calls[index], {"Privmm-Request-Id": request_ids[index]})
                return _read_reply(connection)

        os.kill(self._node.pid, signal.SIGSTOP)
        try:
            for connection, call, request_id in zip(retries, calls, request_ids, strict=True):
                send_request(connection, *call, {"Privmm-Request-Id": request_id})
            request = {"id": job_id, "a": a.name, "b": b.name, "deadline_s": LONG_DEADLINE_S}
            with history.record_call("submit", **request) as event:
                event.reply = describe_job(SimpleNamespace(**send_first_attempt(0)[0]))
            with history.record_call("reinstate", name=liar):
                send_first_attempt(1)
            client.exclude_worker(liar)
            session.read_result(job_id)
            session.delete_job(client.get_job(job_id))
        finally:
            os.kill(self._node.pid, signal.SIGCONT)
        for connection in retries:
            with contextlib.closing(connection):
                connection.getresponse().read()
        session.list_records()

    def wipe_during_upload(self) -> None:
        """Keep an upload open, and wipe each coordinator in turn, with healthy replication in between."""
        session = self._create_session()
        nodes = self._random.sample(self._cluster.coordinators, len(self._cluster.coordinators))
        shape = (211, 97)  # No other matrix has as many entries, so the file's size identifies the chunk.

        def has_stored_chunk() -> bool:
            sizes = Counter(size for node in nodes for size in disks.list_chunk_sizes(node).values())
            return any(sizes[24 + item_size * shape[0] * shape[1]] >= 2 for item_size in (1, 2))

        def wipe_coordinators(*_: object) -> None:
            if nodes:
                self._monitor.wait_until(has_stored_chunk, "both copies of the upload's chunk")
            while nodes:
                nodes.pop().restart(wipe=True)
                self._monitor.wait_for_recovery()

        a = session.upload_matrix(shape, progress=wipe_coordinators)
        self.details["acknowledged_copy_count"] = disks.count_copies(self._cluster.coordinators)[a.id]
        if self.details["acknowledged_copy_count"]:
            session.delete_job(self._multiply_matrix(session, a))
        session.delete_matrix(a)

    def abandon_etcd_log(self) -> None:
        """Recover without the member whose log has the latest term, and include it in a later cold start."""
        nodes, missing = self._cluster.coordinators, self._node
        survivor, emptied = self._random.sample([node for node in nodes if node is not missing], 2)
        for node in nodes:
            os.kill(
                node.pid, signal.SIGSTOP
            )  # Nothing more is acknowledged, so the recovery may lose nothing.
        time.sleep(_REPLICATION_DELAY_S)
        survivor.kill()
        for index in range(_ELECTION_COUNT + 1):
            target, other = (missing, emptied) if index % 2 else (emptied, missing)
            self._monitor.elect_etcd_member(target, [other])
        for node in (missing, emptied):
            node.kill()
        shutil.rmtree(emptied.directory / "data" / "etcd")
        for node in (survivor, emptied):
            node.start()
        command = ["privmm", "coordinator", "recover", "--yes", "-c", str(survivor.directory)]
        subprocess.run([sys.executable, "-m", *command], check=True, stdout=subprocess.DEVNULL)
        session = self._create_session()
        job = self._multiply_matrix(session, a := session.upload_matrix((7, 61)))
        for node in (survivor, emptied):
            node.kill()
        for node in nodes:
            node.start()
        self._monitor.wait_until(lambda: self._monitor.client.list_jobs() is not None, "the cold start")
        session.list_records()
        session.read_result(job.id)
        session.delete_job(job)
        session.delete_matrix(a)

    def _create_session(self) -> Session:
        return self._load.create_session(self._monitor.client, f"fault{self._index}")

    @staticmethod
    def _multiply_matrix(session: Session, a: Matrix) -> Job:
        b = session.upload_matrix((a.shape[1], 13))
        job = session.submit_job(a, b, LONG_DEADLINE_S, session.create_job_id())
        session.read_result(job.id)
        session.delete_matrix(b)
        return job

    def _connect_to_api(self, node: CoordinatorNode) -> http.client.HTTPSConnection:
        credential = self._monitor.client.config.credential_directory
        return connect_to_node(node, node.config.endpoint.port, credential, self._load.options.timeout_s)


def _read_reply(connection: http.client.HTTPSConnection) -> Any:
    response = connection.getresponse()
    reply = json.loads(response.read())
    if response.status != http.HTTPStatus.OK:
        raise RuntimeError(f"a valid request got status {response.status}: {reply}")
    return reply
