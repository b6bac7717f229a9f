"""The proof that an owner of chunks was deleted. The absence of its record proves nothing."""

from collections.abc import Mapping

from privmm.metadata.records import JobRecord, MatrixRecord, Record, UploadRecord


class DeletionRecord(Record, frozen=True, kw_only=True):
    """The chunks of these matrices, uploads and runs are obsolete once no record references them.

    The catalog adds one, with a random name, to each transaction that deletes such an owner.
    """

    PREFIX = "deletions/"
    owner_ids: tuple[str, ...]
    is_provisional: bool = False
    """A restore stores it before the owners' chunks, in case it is abandoned. It frees no preserved file."""


def list_deleted_owners(
    writes: Mapping[tuple[type[Record], str], Record | None], jobs: Mapping[str, JobRecord]
) -> list[str]:
    """Return the owner IDs whose record `writes` deletes. `jobs` are those from before the writes."""
    owner_ids = []
    for (record_type, name), record in writes.items():
        if record is not None:
            continue
        if record_type is JobRecord and name in jobs:
            owner_ids.append(jobs[name].run_id)
        elif record_type in (MatrixRecord, UploadRecord) and writes.get((MatrixRecord, name)) is None:
            owner_ids.append(name)
    return owner_ids
