"""Users that work through a rollback. It may lose their writes, so their events have kinds of their own."""

import contextlib
import itertools
import random
import secrets
import threading
from collections.abc import Iterator
from pathlib import Path

import msgspec

from audit.gate import Gate
from audit.history import Event
from audit.load import Load
from audit.matrices import MatrixSpec, compute_digest
from audit.session import LONG_DEADLINE_S, Session
from privmm import Client, Job, Matrix

_USER_COUNT = 2
_UPLOAD_PROBABILITY = 0.25
_WAIT_TIMEOUT_S = 5.0


class _RollbackUser:
    def __init__(self, session: Session, upload_gate: Gate) -> None:
        self._session, self._client, self._upload_gate = session, session.client, upload_gate
        self._prefix = f"rollback-{secrets.token_hex(6)}"
        self._names = (f"{self._prefix}-{index}" for index in itertools.count())

    def run_cycles(self, stop: threading.Event) -> None:
        inputs: list[Matrix] = []
        while not stop.is_set():
            if not inputs or self._session.random.random() < _UPLOAD_PROBABILITY:
                for matrix in inputs:
                    self._delete_record(matrix)
                with self._upload_gate.enter_cycle():
                    inputs = [*self._upload_matrix((200, 512)), *self._upload_matrix((512, 32))]
            if len(inputs) == 2:
                for job in [job for _ in range(3) for job in self._submit_job(*inputs)]:
                    self._finish_job(job)
        self._finish_remaining_records()

    def _finish_remaining_records(self) -> None:
        """A rollback also returns deleted jobs, which must end and be exact like any other."""
        jobs, matrices = list[Job](), list[Matrix]()

        def list_records(event: Event) -> None:
            jobs[:] = [job for job in self._client.list_jobs() if job.id.startswith(self._prefix)]
            matrices[:] = [
                item for item in self._client.list_matrices() if item.name.startswith(self._prefix)
            ]

        self._session.repeat_call("rollback_list", list_records)
        for job in jobs:
            self._finish_job(job)
        for matrix in matrices:
            self._delete_record(matrix)

    def _upload_matrix(self, shape: tuple[int, int]) -> list[Matrix]:
        """Return the matrix, or none after a refusal."""
        spec, matrices = MatrixSpec(self._session.random.getrandbits(63), shape, "int16", False), []

        def upload(event: Event) -> None:
            event.request["name"] = next(self._names)
            matrices.append(self._client.upload(spec.generate_values(), name=event.request["name"]))

        self._session.repeat_call("rollback_upload", upload, spec=msgspec.to_builtins(spec))
        return matrices

    def _submit_job(self, a: Matrix, b: Matrix) -> list[Job]:
        """Return the job, or none after a refusal."""
        job_id, jobs = next(self._names), []

        def submit(event: Event) -> None:
            jobs.append(self._client.submit(a, b, deadline_s=LONG_DEADLINE_S, job_id=job_id))

        self._session.repeat_call("rollback_submit", submit, name=job_id, a=a.name, b=b.name)
        return jobs

    def _finish_job(self, job: Job) -> None:
        def read(event: Event) -> None:
            event.reply = {"digest": compute_digest(job.result(timeout=_WAIT_TIMEOUT_S))}

        self._session.repeat_call("rollback_result", read, name=job.id)
        self._delete_record(job)

    def _delete_record(self, record: Job | Matrix) -> None:
        name = record.id if isinstance(record, Job) else record.name
        self._session.repeat_call("rollback_delete", lambda _: self._client.delete(record), name=name)


@contextlib.contextmanager
def run_rollback_users(load: Load, profile_path: Path, generator: random.Random) -> Iterator[Gate]:
    """Replace the users of `load` during the block. Yield the gate of their uploads."""
    stop, upload_gate = threading.Event(), Gate()
    with load.gate.suspend_cycles(), contextlib.ExitStack() as stack:
        for _ in range(_USER_COUNT):
            client = stack.enter_context(Client.from_file(profile_path))
            user = _RollbackUser(load.create_session(client, str(generator.getrandbits(32))), upload_gate)
            thread = threading.Thread(target=load.run_guarded, args=(user.run_cycles, stop), daemon=True)
            thread.start()
            stack.callback(thread.join)
            stack.callback(stop.set)
        yield upload_gate
