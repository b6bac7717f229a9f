"""Checks the records in one member's database. A join copies one database, and deletes another."""

from privmm.metadata.checksums import verify_record
from privmm.metadata.etcd.gateway import EtcdGateway, RangeReply
from privmm.metadata.etcd.store import ALL_KEYS, PAGE_ENTRY_COUNT, decode_key

PAGE_TIMEOUT_S = 60.0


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
