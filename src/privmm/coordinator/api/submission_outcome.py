"""Makes a submission of several transactions all or nothing.

Its jobs carry the name of its RequestRecord, which is written last: after every job, or at the first refusal.
That record stops all attempts of the request. If it is a refusal, the request's jobs are deleted.
"""

import time
from collections.abc import Sequence
from functools import partial

from privmm.metadata.attempts import MAX_REQUEST_LIFETIME_S, Attempt
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import JobRecord, RequestRecord
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS
from privmm.metadata.transactions import Transaction, claim_outcome, run_transaction


def adopt_job(transaction: Transaction, job: JobRecord, attempt: Attempt | None) -> None:
    """Keep another request from deleting `job`, which this one acknowledges too."""
    if not job.request_id or (attempt and attempt.request_id == job.request_id):
        return
    catalog, name = transaction.catalog, _get_adoption_name(job.request_id)
    outcome = catalog.get(RequestRecord, job.request_id)
    if (outcome is None or outcome.is_refused) and catalog.get(RequestRecord, name) is None:
        transaction.put(name, RequestRecord(expires_at=time.time() + MAX_REQUEST_LIFETIME_S))


async def record_outcome(
    catalog: Catalog, attempt: Attempt, job_ids: Sequence[str], *, is_refused: bool
) -> bool:
    """Store the outcome unless another attempt has, and apply the stored one. Return if it is a refusal."""

    def store_outcome(transaction: Transaction) -> bool:
        outcome = claim_outcome(transaction, attempt, is_refused)
        return outcome.is_refused if outcome else is_refused

    def is_own_job(job: JobRecord | None) -> bool:
        return job is not None and job.request_id == attempt.request_id

    def delete_jobs(names: Sequence[str], transaction: Transaction) -> None:
        if transaction.get(RequestRecord, _get_adoption_name(attempt.request_id)) is None:
            for name in names:
                if is_own_job(transaction.get(JobRecord, name)):
                    transaction.delete(JobRecord, name)

    if not await run_transaction(catalog, store_outcome):
        return False
    # The newest go first, because the leader rewrites the oldest as it starts them.
    names = [name for name in reversed(job_ids) if is_own_job(catalog.get(JobRecord, name))]
    step = MAX_TRANSACTION_OPERATIONS - 1
    for start in range(0, len(names), step):
        await run_transaction(catalog, partial(delete_jobs, names[start : start + step]))
    return True


def _get_adoption_name(request_id: str) -> str:
    return f"adopted-{request_id}"
