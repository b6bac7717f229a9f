"""One user's calls through the public Client. Every call is recorded, and none is judged here."""

import itertools
import random
import time
from collections.abc import Callable
from typing import Any

import msgspec

from audit.history import Event, History
from audit.matrices import MatrixSpec, compute_digest
from privmm import Client, Job, Matrix

LONG_DEADLINE_S = 6 * 3600.0
_RETRYABLE_ERRORS = ("ClusterUnavailableError", "TimeoutError")
_RETRY_DELAY_S = 0.1
_WAIT_TIMEOUT_S = 5.0


class SessionTimeoutError(Exception):
    """A call had no definite answer for `timeout_s`."""


def describe_job(job: Any) -> dict[str, Any]:
    return {field: getattr(job, field) for field in ("id", "run_id", "state", "a_name", "b_name")}


class Session:
    """Not thread-safe. `name` prefixes the session's matrix names and job IDs."""

    def __init__(self, client: Client, history: History, name: str, seed: str, timeout_s: float) -> None:
        self.random = random.Random(seed)
        self.client, self._history, self.timeout_s = client, history, timeout_s
        self._names = (f"{name}-{index}" for index in itertools.count())

    def upload_matrix(self, shape: tuple[int, int], is_zero: bool = False, progress: Any = False) -> Matrix:
        spec = MatrixSpec(self.random.getrandbits(63), shape, self.random.choice(["int8", "int16"]), is_zero)
        values, matrices = spec.generate_values(), list[Matrix]()
        name = next(self._names)
        attempt_indexes = itertools.count()

        def upload(event: Event) -> None:
            # An attempt without an answer may have taken its name.
            event.request["name"] = f"{name}.{next(attempt_indexes)}"
            matrices.append(self.client.upload(values, name=event.request["name"], progress=progress))
            event.reply = {"id": matrices[0].id}

        self._require_success(self.repeat_call("upload", upload, spec=msgspec.to_builtins(spec)))
        return matrices[0]

    def submit_job(self, a: Matrix, b: Matrix, deadline_s: float, job_id: str | None) -> Job:
        """With `job_id` None the client draws an ID, so each unanswered attempt may leave a job."""
        jobs: list[Job] = []

        def submit(event: Event) -> None:
            jobs.append(self.client.submit(a, b, deadline_s=deadline_s, job_id=job_id))
            event.reply = describe_job(jobs[0].info)

        request = {"id": job_id, "a": a.name, "b": b.name, "deadline_s": deadline_s}
        self._require_success(self.repeat_call("submit", submit, **request))
        return jobs[0]

    def create_job_id(self) -> str:
        return next(self._names)

    def read_status(self, job: Job) -> None:
        with self._history.record_call("status", id=job.id) as event:
            status = job.get_status()
            event.reply = describe_job(status) | {"peer_bytes": status.peer_bytes}

    def cancel_job(self, job: Job) -> None:
        with self._history.record_call("cancel", id=job.id) as event:
            job.cancel()
            event.reply = describe_job(job.info)

    def read_result(self, job_id: str) -> None:
        """Wait for the job through a new handle, which has no cached state."""

        def read(event: Event) -> None:
            job = self.client.get_job(job_id)
            try:
                digest = compute_digest(job.result(timeout=_WAIT_TIMEOUT_S))
                event.reply = {"digest": digest}
            finally:
                event.reply = (event.reply or {}) | describe_job(job.info)

        self.repeat_call("result", read, id=job_id)

    def list_records(self) -> None:
        with self._history.record_call("list_jobs") as event:
            event.reply = [describe_job(job.info) for job in self.client.list_jobs()]
        with self._history.record_call("list_matrices") as event:
            event.reply = {matrix.name: matrix.id for matrix in self.client.list_matrices()}

    def delete_job(self, job: Job) -> None:
        self.repeat_call("delete_job", lambda _: self.client.delete(job), id=job.id)

    def delete_matrix(self, matrix: Matrix) -> None:
        self.repeat_call("delete_matrix", lambda _: self.client.delete(matrix), name=matrix.name)

    def repeat_call(self, kind: str, call: Callable[[Event], None], **request: Any) -> Event:
        deadline = time.monotonic() + self.timeout_s
        while True:
            with self._history.record_call(kind, **request) as event:
                call(event)
            if event.error not in _RETRYABLE_ERRORS:
                return event
            if time.monotonic() > deadline:
                self._history.record_fact("timeout", call=kind, cause=event.message, **event.request)
                raise SessionTimeoutError(f"{kind} had no answer for timeout_s={self.timeout_s:g}")
            time.sleep(_RETRY_DELAY_S)

    @staticmethod
    def _require_success(event: Event) -> None:
        if event.error:
            raise RuntimeError(f"a valid {event.kind} raised {event.error}: {event.message}")
