"""Checks the records in one member's database. A join copies one database, and deletes another."""

from privmm.metadata.checksums import CorruptRecordError, verify_record
from privmm.metadata.etcd.gateway import EtcdGateway, RangeReply, Reply
from privmm.metadata.etcd.store import ALL_KEYS, PAGE_ENTRY_COUNT, decode_key

PAGE_TIMEOUT_S = 60.0


class _CountReply(Reply, frozen=True):
    count: int = 0


async def verify_copy(gateway: EtcdGateway, url: str, voter_url: str) -> None:
    """Raise CorruptRecordError if the learner at `url` holds a corrupt record, or lacks one.

    A running voter counts keys in its memory, so its count includes those that damage has hidden on its disk.
    """
    await verify_database(gateway, url)
    request = {**ALL_KEYS, "count_only": True}
    copy = await gateway.post(url, "kv/range", request | {"serializable": True}, _CountReply)
    request["revision"] = copy.header.revision
    original = await gateway.post(voter_url, "kv/range", request, _CountReply)
    if copy.count < original.count:
        raise CorruptRecordError(f"the copied etcd database has {copy.count} of {original.count} records")


async def verify_database(gateway: EtcdGateway, url: str) -> None:
    """Raise CorruptRecordError if the member at `url`, which may be a learner, holds a corrupt record."""
    request = {**ALL_KEYS, "limit": PAGE_ENTRY_COUNT, "serializable": True}
    while True:
        page = await gateway.post(url, "kv/range", request, RangeReply, PAGE_TIMEOUT_S)
        for item in page.kvs:
            verify_record(decode_key(item.key), item.value)
        if not page.more:
            return
        request["key"] = page.kvs[-1].key + b"\0"
