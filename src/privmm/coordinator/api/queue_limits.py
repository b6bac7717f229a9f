"""The limits on the number of jobs. A submission reserves its count before it stores the first job."""

import contextlib
import time
from collections.abc import AsyncIterator, Sequence

from privmm.coordinator.api.routing import ApiState, LimitError
from privmm.errors import ClusterUnavailableError
from privmm.metadata.records import QUEUE_NAME, JobRecord, QueueRecord, Reservation
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.api import MAX_JOB_COUNT, MAX_UNFINISHED_JOB_COUNT, QUEUE_FULL_MESSAGE

_RESERVATION_LIFETIME_S = 120.0
_MAX_LOCAL_JOB_COUNT = 100
"""A submission of at most this many jobs is spared two writes: only its own coordinator knows of it."""


def check_job_limits(api: ApiState, job_ids: Sequence[str]) -> int:
    """Return how many of the jobs are new, or raise LimitError if they do not fit."""
    index = api.jobs
    if not (new_count := sum(api.catalog.get(JobRecord, job_id) is None for job_id in job_ids)):
        return 0
    added_count = new_count + sum(
        max(
            0,
            reservation.job_count
            - index.submission_counts[reservation.request_id or reservation.submitted_at],
        )
        for key, reservation in (_get_stored_reservations(api) | index.reservations).items()
        if key != job_ids[0]  # That is another attempt of this submission.
    )
    if index.unfinished_count + added_count > MAX_UNFINISHED_JOB_COUNT:
        raise LimitError(
            f"{QUEUE_FULL_MESSAGE}: its limit is {MAX_UNFINISHED_JOB_COUNT} unfinished jobs. "
            "Wait for some, or cancel them"
        )
    if len(index.by_run_id) + added_count > MAX_JOB_COUNT:
        raise LimitError(f"the cluster holds at most {MAX_JOB_COUNT} jobs: delete finished ones")
    return new_count


@contextlib.asynccontextmanager
async def reserve_jobs(
    api: ApiState, job_ids: Sequence[str], submitted_at: float, request_id: str
) -> AsyncIterator[None]:
    """Count the jobs toward the limits until each is stored with `submitted_at`, or the context ends."""
    key, is_stored = job_ids[0] if job_ids else "", len(job_ids) > _MAX_LOCAL_JOB_COUNT

    def create_reservation() -> Reservation:
        job_count = check_job_limits(api, job_ids) + api.jobs.submission_counts[request_id]
        return Reservation(job_count, submitted_at, submitted_at + _RESERVATION_LIFETIME_S, request_id)

    def add_reservation(transaction: Transaction) -> None:
        transaction.get(QueueRecord, QUEUE_NAME)
        reservations = _get_stored_reservations(api) | {key: create_reservation()}
        transaction.put(QUEUE_NAME, QueueRecord(reservations=reservations))

    def remove_reservation(transaction: Transaction) -> None:
        transaction.get(QueueRecord, QUEUE_NAME)
        reservations = _get_stored_reservations(api)
        if key in reservations and reservations.pop(key).submitted_at == submitted_at:
            transaction.put(QUEUE_NAME, QueueRecord(reservations=reservations))

    if is_stored:
        await run_transaction(api.catalog, add_reservation)
    else:
        api.jobs.reservations[key] = create_reservation()
    try:
        yield
    finally:
        api.jobs.reservations.pop(key, None)
        if is_stored:
            with contextlib.suppress(ClusterUnavailableError):  # It expires.
                await run_transaction(api.catalog, remove_reservation)


def _get_stored_reservations(api: ApiState) -> dict[str, Reservation]:
    record = api.catalog.get(QueueRecord, QUEUE_NAME) or QueueRecord(reservations={})
    return {key: item for key, item in record.reservations.items() if item.expires_at > time.time()}
