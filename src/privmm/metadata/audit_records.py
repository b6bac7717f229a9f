"""The audit trail of reads and deletions. It has its own limit, so it displaces no AuditRecord."""

from privmm.metadata.records import Record


class DataAuditRecord(Record, frozen=True, kw_only=True):
    """The first such access in one hour, named "<hours since 1970>-<hash of actor, action and object_id>"."""

    PREFIX = "data-audit/"
    recorded_at: float
    action: str
    subject: str
    actor: str
    detail: str
    object_id: str
    """The matrix's ID, the job's run ID or the batch's ID. Unlike `subject`, it holds no file name."""
