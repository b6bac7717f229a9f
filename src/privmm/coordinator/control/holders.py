"""The durable record of the identities that may hold a sharing set's shares. T counts all of them."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Collection

import aiohttp
from msgspec.structs import replace
from yarl import URL

from privmm.config import CoordinatorConfig, Endpoint
from privmm.coordinator.messages import HOLDER_ID_BYTES, split_holder_ids
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import CoordinatorRecord, SharingSetRecord
from privmm.metadata.store import MAX_TRANSACTION_OPERATIONS
from privmm.metadata.transactions import Transaction, run_transaction

_PEER_TIMEOUT_S = 5.0
_logger = logging.getLogger(__name__)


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


async def delete_sharings(catalog: Catalog, is_selected: Callable[[SharingSetRecord], bool]) -> None:
    """Delete the selected sharing sets. Their running jobs are planned again."""
    while set_ids := [item.id for item in catalog.get_all(SharingSetRecord).values() if is_selected(item)]:
        await catalog.transact(
            {}, {(SharingSetRecord, set_id): None for set_id in set_ids[:MAX_TRANSACTION_OPERATIONS]}
        )


async def delete_sharings_after_cold_start(
    config: CoordinatorConfig, catalog: Catalog, session: aiohttp.ClientSession
) -> None:
    """Delete all sharing sets, unless another coordinator serves from this store.

    Only a running coordinator can notice that the store was replaced by an old copy, which lacks holders.
    Hosted etcd needs no such test: it can go back only in a recovery, which deletes the sets itself.
    """

    async def is_serving(endpoint: Endpoint) -> bool:
        """The peer answers this route after a linearizable read, which checks the store's history."""
        url = URL.build(scheme="https", host=endpoint.host, port=endpoint.port, path="/v1/policy")
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(_PEER_TIMEOUT_S), session.get(url) as response:
                return response.ok
        return False

    set_ids = set(catalog.get_all(SharingSetRecord))
    if not set_ids or (config.etcd is not None and config.etcd.members):
        return
    for peer in list(catalog.get_all(CoordinatorRecord).values()):
        if peer.name != config.name and await is_serving(peer.endpoint):
            return
    await delete_sharings(catalog, lambda record: record.id in set_ids)
    _logger.info("sharings_deleted", extra={"set_count": len(set_ids)})
