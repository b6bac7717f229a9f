"""Records of batches. They outlive the batch's jobs and matrices."""

import zlib
from collections import Counter

import msgspec
from msgspec.structs import replace

from privmm.metadata.records import Record
from privmm.protocol.batch_api import PartIdentity, PartProgress, ProductOutcome, ProductPage, ProductState
from privmm.protocol.failure_kinds import redact_message


class BatchRecord(Record, frozen=True, kw_only=True):
    """Named by `id`, which is the `batch_id` of its jobs."""

    PREFIX = "batches/"
    id: str
    name: str
    part_count: int
    product_count: int
    shared_id: str | None = None
    """That of its parts' PartIdentity. None stands for `id`."""
    is_resolved: bool = False
    """Since this batch's last run started, another batch has taken over its missing products."""


class BatchPartRecord(Record, frozen=True, kw_only=True):
    """The last report of one client, named "<batch ID>/<index>"."""

    PREFIX = "batch-parts/"
    index: int
    started_at: float
    updated_at: float
    """A running part holds its lease until PART_LEASE_S after this time."""
    progress: PartProgress
    actor: str = ""
    """The client that sent the report."""
    is_redacted: bool = False
    """False in a record of version 0.1.0, whose causes of failure may quote row IDs and values."""
    identity: PartIdentity | None = None
    is_outdated: bool = False
    """The newest part has other inputs, or found outputs lost. Once ended, this run does not count."""

    def redact_causes(self) -> "BatchPartRecord":
        failures = [replace(item, cause=redact_message(item.cause)) for item in self.progress.failures]
        return replace(self, progress=replace(self.progress, failures=failures), is_redacted=True)


class PartAdmissionRecord(Record, frozen=True, kw_only=True):
    """Named "last". Each check for conflicting runs writes it, so two checks cannot miss each other."""

    PREFIX = "batch-admissions/"
    run_id: str


class ProductPageRecord(Record, frozen=True, kw_only=True):
    """A ProductPage, named "<batch ID>/<part index>/<page index>", both indexes with leading zeros."""

    PREFIX = "batch-products/"
    run_id: str
    """The page is obsolete once no part has this run."""
    format: str
    state_counts: dict[ProductState, int]
    products: bytes
    """A MessagePack array of ProductOutcome, compressed with zlib."""

    @classmethod
    def encode_page(cls, run_id: str, page: ProductPage) -> "ProductPageRecord":
        state_counts = dict(Counter(product.state for product in page.products))
        products = zlib.compress(msgspec.msgpack.encode(page.products))
        return cls(run_id=run_id, format=page.format, state_counts=state_counts, products=products)

    def decode_products(self) -> list[ProductOutcome]:
        return msgspec.msgpack.decode(zlib.decompress(self.products), type=list[ProductOutcome])
