"""The record through which concurrent submissions share the limits on the number of jobs."""

import msgspec

from privmm.metadata.records import Record

QUEUE_NAME = "jobs"


class Reservation(msgspec.Struct, frozen=True):
    job_count: int
    submitted_at: float
    """That of the submission's jobs. Those that are already stored count only once."""
    expires_at: float
    request_id: str = ""
    """If set, it identifies the stored jobs in place of `submitted_at`, and covers those of all attempts."""


class QueueRecord(Record, frozen=True, kw_only=True):
    """Named QUEUE_NAME."""

    PREFIX = "queues/"
    reservations: dict[str, Reservation]
    """The large submissions in progress, by the ID of their first job."""
