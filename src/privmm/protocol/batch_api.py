"""JSON requests and replies about batches. The clients that run a batch report on it."""

from typing import Annotated, Literal

import msgspec

from privmm.protocol.api import MAX_NAME_LENGTH, Reply, Request

MAX_PART_COUNT = 64
MAX_BATCH_COUNT = 1000
MAX_CAUSE_COUNT = 20
MAX_CAUSE_LENGTH = 1000
MAX_EXAMPLE_COUNT = 10
PART_LEASE_S = 15.0

Count = Annotated[int, msgspec.Meta(ge=0, le=2**62)]
Key = Annotated[str, msgspec.Meta(max_length=32)]
Keys = Annotated[list[Key], msgspec.Meta(max_length=1000)]
Name = Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)]
PartState = Literal["running", "finished", "interrupted"]
BatchState = Literal["running", "succeeded", "failed", "incomplete"]


class FailureCause(msgspec.Struct, frozen=True):
    cause: Annotated[str, msgspec.Meta(max_length=MAX_CAUSE_LENGTH)]
    count: Count
    names: Annotated[list[Name], msgspec.Meta(max_length=MAX_EXAMPLE_COUNT)]
    """The first outputs or inputs that failed for this cause."""


class PartProgress(msgspec.Struct, frozen=True, kw_only=True):
    ledger_id: Key
    """Stays the same when the part is resumed."""
    run_id: Key
    sequence_number: Count
    """Orders the reports of one run."""
    state: PartState
    succeeded_count: Count = 0
    failed_count: Count = 0
    failures: Annotated[list[FailureCause], msgspec.Meta(max_length=MAX_CAUSE_COUNT)] = []
    group_index: Count = 0
    """The first group of left factors that the part has not finished."""
    claimed_keys: Keys = []
    """The shared left factors that the part is uploading. A claim of another running part is not granted."""


class PartReport(Request, frozen=True, kw_only=True):
    """Creates the batch if necessary, and renews the part's lease for PART_LEASE_S."""

    name: Name
    part_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_PART_COUNT)]
    part_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_PART_COUNT)]
    product_count: Count
    """Of all parts."""
    progress: PartProgress


class PartStatus(Reply, frozen=True, kw_only=True):
    index: int
    started_at: float
    updated_at: float
    progress: PartProgress


class BatchInfo(Reply, frozen=True, kw_only=True):
    """Counts the latest run of each part. "incomplete" means that a part is interrupted or unstarted."""

    id: str
    name: str
    state: BatchState
    part_count: int
    product_count: int
    succeeded_count: int
    failed_count: int
    failures: list[FailureCause]
    started_at: float
    updated_at: float


class BatchStatus(BatchInfo, frozen=True, kw_only=True):
    parts: list[PartStatus]
    """Those that have started."""
