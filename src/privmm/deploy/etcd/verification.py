"""Checks the records in one member's database. A join copies one database, and replaces another."""

import asyncio
import contextlib
import functools
from collections.abc import Callable, Coroutine
from pathlib import Path

import msgspec

from privmm.deploy.etcd.database import DatabaseDigest, compute_digest, hash_record
from privmm.deploy.etcd.directory import Inclusion
from privmm.deploy.etcd.log import LogPosition, LogSummary
from privmm.deploy.etcd.replay import ReplayError, replay_log
from privmm.metadata.catalog import get_record_types
from privmm.metadata.checksums import CorruptRecordError, has_checksum, verify_record
from privmm.metadata.etcd.gateway import (
    ALL_KEYS,
    EtcdError,
    EtcdGateway,
    KeyValue,
    decode_key,
    ignore_missing_revision,
)
from privmm.metadata.etcd.history import HISTORY_KEYS
from privmm.metadata.etcd.lost_writes import PageReader, find_lost_write, find_newer_key, read_items
from privmm.metadata.etcd.router import PROBE_READ
from privmm.metadata.records import Record
from privmm.runtime import start_tasks

PAGE_TIMEOUT_S = 60.0


async def verify_copy(gateway: EtcdGateway, url: str, voter_url: str) -> None:
    """Raise CorruptRecordError if the learner at `url` holds a corrupt record, or lacks one.

    A running voter counts keys in its memory, so its count includes those that damage has hidden on its disk.
    A hidden overwrite changes only a key's revision. A voter with that damage exits when it reads the key.
    """
    read_copy, read_voter = _create_reader(gateway, url), _create_reader(gateway, voter_url)
    revision = (await read_copy({**PROBE_READ, "serializable": True})).header.revision
    copied_keys = await verify_database(gateway, url, revision)
    count = (await read_voter({**ALL_KEYS, "count_only": True, "revision": revision})).count
    if len(copied_keys) < count:
        raise CorruptRecordError(f"the copied etcd database has {len(copied_keys)} of {count} records")
    if copied_keys != [item async for item in read_items(read_voter, revision=revision, keys_only=True)]:
        raise CorruptRecordError(f"the copied etcd database differs from that of {voter_url}")
    await _verify_confirmed_writes(gateway, voter_url)


async def compare_directory(
    gateway: EtcdGateway, voter_url: str, data_directory: Path, log: LogSummary | None
) -> Inclusion:
    """Return what a majority of the voters at `voter_url` holds of `data_directory`, after its replay."""
    if log is None or (data_directory / "damaged").exists():  # Its replay may skip writes.
        return Inclusion.UNKNOWN
    if log.is_voter is False:  # The log ends with this member's removal, at which etcd exits.
        return Inclusion.RECORDS
    term = (await _create_reader(gateway, voter_url)(PROBE_READ)).header.raft_term
    # Without a recovery, Raft has kept each acknowledged entry of the tail.
    includes_tail = not log.position.has_same_recovery(LogPosition(term))
    digest = None
    with contextlib.suppress(CorruptRecordError, ReplayError):
        async with replay_log(data_directory, log, includes_tail) as path:
            digest = await asyncio.to_thread(compute_digest, path)
    if digest is None:
        return Inclusion.UNKNOWN
    inclusions: list[Inclusion] = []

    async def compare_voter(url: str) -> None:
        inclusions.append(inclusion := await _compare_digest(digest, _create_reader(gateway, url)))
        if inclusion in (Inclusion.UNKNOWN, Inclusion.LOST_WRITE):
            raise CorruptRecordError(f"{url}: {inclusion.value}")

    try:
        await _check_majority(gateway, voter_url, compare_voter)
    except CorruptRecordError:
        return Inclusion.LOST_WRITE if Inclusion.LOST_WRITE in inclusions else Inclusion.UNKNOWN
    return Inclusion.TRANSACTIONS if Inclusion.TRANSACTIONS in inclusions else Inclusion.RECORDS


async def _compare_digest(digest: DatabaseDigest, read_voter: PageReader) -> Inclusion:
    history = await read_voter(HISTORY_KEYS)
    if find_newer_key(digest.history, history.kvs):
        return Inclusion.LOST_WRITE
    if history.header.revision < digest.revision:
        return Inclusion.UNKNOWN
    with ignore_missing_revision():
        record_hash = 0
        async for item in read_items(read_voter, revision=digest.revision):
            record_hash ^= hash_record(item.key, item.value, item.mod_revision)
        return Inclusion.RECORDS if record_hash == digest.record_hash else Inclusion.UNKNOWN
    return Inclusion.TRANSACTIONS


async def verify_database(gateway: EtcdGateway, url: str, revision: int = 0) -> list[KeyValue]:
    """Return the keys of the member at `url`, which may be a learner, or raise CorruptRecordError."""
    types, keys = get_record_types(), []
    async for item in read_items(_create_reader(gateway, url), serializable=True, revision=revision):
        keys.append(msgspec.structs.replace(item, value=b""))
        key = decode_key(item.key)
        verify_record(key, item.value)
        if not has_checksum(item.value) and (record_type := types.get(key.partition("/")[0] + "/")):
            _verify_encoding(key, item.value, record_type)
    return keys


async def _verify_confirmed_writes(gateway: EtcdGateway, voter_url: str) -> None:
    """Raise unless the voter at `voter_url` holds every write of each voter in some majority.

    One of those has each confirmed write. A voter that lacks it would, with its copy, outvote that one.
    """

    async def compare_history(url: str) -> None:
        readers = _create_reader(gateway, url), _create_reader(gateway, voter_url)
        if url != voter_url and (key := await find_lost_write(*readers)):
            raise CorruptRecordError(f"the etcd database of {voter_url} lacks a write of {key!r} at {url}")

    await _check_majority(gateway, voter_url, compare_history)


async def _check_majority(
    gateway: EtcdGateway, voter_url: str, check_voter: Callable[[str], Coroutine[None, None, None]]
) -> None:
    """Return once `check_voter` passes for a majority's URLs, or raise its error, a mismatch first."""
    voters = [member for member in await gateway.list_members(voter_url) if not member.is_learner]
    urls = [url for voter in voters for url in voter.client_urls[:1]]
    failure: Exception = EtcdError(f"{voter_url}: no majority of the voters has a client URL")
    included_count = 0
    async with start_tasks(*map(check_voter, urls)) as tasks:
        for task in asyncio.as_completed(tasks):
            try:
                await task
                included_count += 1
            except (CorruptRecordError, EtcdError) as error:
                failure = failure if isinstance(failure, CorruptRecordError) else error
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
