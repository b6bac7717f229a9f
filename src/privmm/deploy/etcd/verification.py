"""Checks the records in one member's database. A join copies one database, and deletes another."""

import asyncio
import functools

import msgspec

from privmm.metadata.catalog import get_record_types
from privmm.metadata.checksums import CorruptRecordError, has_checksum, verify_record
from privmm.metadata.etcd.gateway import ALL_KEYS, EtcdError, EtcdGateway, RangeReply, decode_key
from privmm.metadata.etcd.lost_writes import PageReader, find_lost_write, read_items
from privmm.metadata.records import Record
from privmm.runtime import start_tasks

PAGE_TIMEOUT_S = 60.0


async def verify_copy(gateway: EtcdGateway, url: str, voter_url: str) -> None:
    """Raise CorruptRecordError if the learner at `url` holds a corrupt record, or lacks one.

    A running voter counts keys in its memory, so its count includes those that damage has hidden on its disk.
    A hidden overwrite changes only a key's revision. A voter with that damage exits when it reads the key.
    """
    await verify_database(gateway, url)
    request = {**ALL_KEYS, "count_only": True}
    copy = await gateway.post(url, "kv/range", request | {"serializable": True}, RangeReply)
    request["revision"] = copy.header.revision
    original = await gateway.post(voter_url, "kv/range", request, RangeReply)
    if copy.count < original.count:
        raise CorruptRecordError(f"the copied etcd database has {copy.count} of {original.count} records")
    options = {"revision": copy.header.revision, "keys_only": True}
    copied_keys = [
        item async for item in read_items(_create_reader(gateway, url), serializable=True, **options)
    ]
    if copied_keys != [item async for item in read_items(_create_reader(gateway, voter_url), **options)]:
        raise CorruptRecordError(f"the copied etcd database differs from that of {voter_url}")
    await _verify_confirmed_writes(gateway, voter_url)


async def verify_database(gateway: EtcdGateway, url: str) -> None:
    """Raise CorruptRecordError if the member at `url`, which may be a learner, holds a corrupt record."""
    types = get_record_types()
    async for item in read_items(_create_reader(gateway, url), serializable=True):
        key = decode_key(item.key)
        verify_record(key, item.value)
        if not has_checksum(item.value) and (record_type := types.get(key.partition("/")[0] + "/")):
            _verify_encoding(key, item.value, record_type)


async def _verify_confirmed_writes(gateway: EtcdGateway, voter_url: str) -> None:
    """Raise unless the voter at `voter_url` holds every write of each voter in some majority.

    One of those has each confirmed write. A voter that lacks it would, with its copy, outvote that one.
    """

    async def compare_history(url: str) -> None:
        if key := await find_lost_write(_create_reader(gateway, url), _create_reader(gateway, voter_url)):
            raise CorruptRecordError(f"the etcd database of {voter_url} lacks a write of {key!r} at {url}")

    voters = [member for member in await gateway.list_members(voter_url) if not member.is_learner]
    urls = [url for voter in voters for url in voter.client_urls[:1]]
    failure: Exception = EtcdError(f"{voter_url}: no majority of the voters has a client URL")
    included_count = 0
    async with start_tasks(*map(compare_history, urls)) as tasks:
        for task in asyncio.as_completed(tasks):
            try:
                await task
                included_count += 1
            except (CorruptRecordError, EtcdError) as error:
                failure = error
            if 2 * included_count > len(voters):
                return
    raise failure


def _create_reader(gateway: EtcdGateway, url: str) -> PageReader:
    return functools.partial(gateway.read_range, url, PAGE_TIMEOUT_S)


def _verify_encoding(key: str, value: bytes, record_type: type[Record]) -> None:
    """A record with a damaged end seems to have no checksum, like one of version 0.2.0."""
    try:
        msgspec.msgpack.decode(value, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise CorruptRecordError(f"the metadata store is corrupt: cannot decode {key!r}: {error}") from error
