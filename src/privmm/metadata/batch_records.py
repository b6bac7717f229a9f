"""Records of batches. They outlive the batch's jobs and matrices."""

from privmm.metadata.records import Record
from privmm.protocol.batch_api import PartProgress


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
