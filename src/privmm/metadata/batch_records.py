"""Records of batches. They outlive the batch's jobs and matrices."""

from msgspec.structs import replace

from privmm.metadata.records import Record
from privmm.protocol.batch_api import PartProgress
from privmm.protocol.failure_kinds import redact_cause


class BatchRecord(Record, frozen=True, kw_only=True):
    """Named by `id`, which is the `batch_id` of its jobs."""

    PREFIX = "batches/"
    id: str
    name: str
    part_count: int
    product_count: int


class BatchPartRecord(Record, frozen=True, kw_only=True):
    """The last report of one client, named "<batch ID>/<index>"."""

    PREFIX = "batch-parts/"
    index: int
    started_at: float
    updated_at: float
    """A running part holds its lease until PART_LEASE_S after this time."""
    progress: PartProgress
    is_redacted: bool = False
    """False in a record of version 0.1.0, whose causes of failure may quote row IDs and values."""

    def redact_causes(self) -> "BatchPartRecord":
        failures = [replace(item, cause=redact_cause(item.cause)) for item in self.progress.failures]
        return replace(self, progress=replace(self.progress, failures=failures), is_redacted=True)
