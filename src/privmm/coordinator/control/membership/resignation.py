"""The resignation of a coordinator whose full-size writes do not complete, although its lease may last.

Congestion delays all of its requests, and a fault of etcd stalls the writes of every coordinator. So only a
fault of its own path stalls its writes while a peer's complete quickly.
"""

import asyncio
import logging

from yarl import URL

from privmm.coordinator.context import Context
from privmm.coordinator.reports import fetch_reply
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S
from privmm.metadata.etcd.store import EtcdStore
from privmm.metadata.records import CoordinatorRecord

EPOCH_PATH = "/v1/epoch"
MIN_PEER_REPLY_COUNT = 5

_logger = logging.getLogger(__name__)


async def resign_without_store(context: Context) -> None:
    catalog, membership, store = context.catalog, context.membership, context.catalog.store
    reply_count = ended_epoch = 0
    while isinstance(store, EtcdStore):
        if not store.write_probe.is_stalled.is_set():
            reply_count = 0
            await store.write_probe.is_stalled.wait()
        epoch = catalog.get_revision(CoordinatorRecord, context.config.name)
        peers = [
            record
            for name, record in catalog.get_all(CoordinatorRecord).items()
            if epoch not in (0, ended_epoch) and name != context.config.name and not record.is_retiring
        ]
        method, path = "GET", URL(EPOCH_PATH)
        if peers and reply_count >= MIN_PEER_REPLY_COUNT:
            event = "leader_deposed" if membership.is_leader else "coordinator_resigned"
            _logger.warning(event, extra={"epoch": epoch, "cause": "its writes to etcd do not complete"})
            method, path = "DELETE", path.with_query(epoch=epoch)
        requests = (fetch_reply(context, peer, path, int, HEARTBEAT_INTERVAL_S, method) for peer in peers)
        epochs, _ = await asyncio.gather(asyncio.gather(*requests), asyncio.sleep(HEARTBEAT_INTERVAL_S))
        reply_count = reply_count + 1 if any(epochs) else 0
        if reply_count and method == "DELETE":
            ended_epoch = epoch
    await asyncio.Event().wait()
