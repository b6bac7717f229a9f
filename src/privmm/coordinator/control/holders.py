"""The durable record of the identities that may hold a sharing set's shares. T counts all of them."""

from collections.abc import Collection

from msgspec.structs import replace

from privmm.coordinator.messages import HOLDER_ID_BYTES, split_holder_ids
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import SharingSetRecord
from privmm.metadata.transactions import Transaction, run_transaction


def count_holders(record: SharingSetRecord) -> int:
    return len(record.holder_ids) // HOLDER_ID_BYTES


def count_eligible_workers(record: SharingSetRecord, holder_ids: set[bytes]) -> int:
    """Return how many of `holder_ids` are holders, or could all become holders."""
    recorded_ids = split_holder_ids(record)
    return min(len(holder_ids), len(holder_ids & recorded_ids) + record.holder_limit - len(recorded_ids))


async def add_holders(catalog: Catalog, set_id: str, holder_ids: Collection[bytes]) -> None:
    """Record as many of `holder_ids` as the limit allows. A holder is never removed."""

    def build(transaction: Transaction) -> None:
        if record := transaction.get(SharingSetRecord, set_id):
            recorded_ids = split_holder_ids(record)
            new_ids = sorted(set(holder_ids) - recorded_ids)[
                : max(0, record.holder_limit - len(recorded_ids))
            ]
            if new_ids:
                transaction.put(set_id, replace(record, holder_ids=record.holder_ids + b"".join(new_ids)))

    await run_transaction(catalog, build)
