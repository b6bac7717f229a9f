"""The resignation of a coordinator that has lost only etcd, before its long lease expires.

Congestion delays all of its requests, and a lost quorum silences etcd for every coordinator. So only
a cut link leaves it without any reply while a peer's linearizable reads return quickly.
"""

import asyncio
import logging
import time

from yarl import URL

from privmm.coordinator.context import Context
from privmm.coordinator.reports import fetch_reply
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.metadata.etcd.store import EtcdStore
from privmm.metadata.records import CoordinatorRecord

EPOCH_PATH = "/v1/epoch"
MIN_STORE_SILENCE_S = 1.0
"""Two intervals of the lease's renewals."""
MIN_PEER_REPLY_COUNT = 5

_logger = logging.getLogger(__name__)


async def resign_without_store(context: Context) -> None:
    catalog, membership, store = context.catalog, context.membership, context.catalog.store
    reply_count = ended_epoch = 0
    while True:
        await catalog.wait_until(lambda: membership.leases.has_large_load, None)
        is_silent = isinstance(store, EtcdStore) and time.monotonic() > store.replied_at + MIN_STORE_SILENCE_S
        epoch = catalog.get_revision(CoordinatorRecord, context.config.name)
        peers = [
            record
            for name, record in catalog.get_all(CoordinatorRecord).items()
            if is_silent and epoch != ended_epoch and name != context.config.name and not record.is_retiring
        ]
        method, path = "GET", URL(EPOCH_PATH)
        if peers and reply_count >= MIN_PEER_REPLY_COUNT:
            event = "leader_deposed" if membership.is_leader else "coordinator_resigned"
            _logger.warning(event, extra={"epoch": epoch, "cause": "it does not reach etcd"})
            method, path = "DELETE", path.with_query(epoch=epoch)
        requests = (fetch_reply(context, peer, path, int, HEARTBEAT_INTERVAL_S, method) for peer in peers)
        epochs, _ = await asyncio.gather(asyncio.gather(*requests), asyncio.sleep(HEARTBEAT_INTERVAL_S))
        reply_count = reply_count + 1 if any(epochs) else 0
        if reply_count and method == "DELETE":
            ended_epoch = epoch
