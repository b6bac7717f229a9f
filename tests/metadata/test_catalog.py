import asyncio
import contextlib
import resource
import signal
from unittest.mock import AsyncMock

import msgspec
import pytest

from privmm.errors import ClusterUnavailableError, PrivmmError
from privmm.metadata import sqlite as sqlite_store
from privmm.metadata.catalog import Catalog
from privmm.metadata.checksums import has_checksum
from privmm.metadata.migration import add_checksums
from privmm.metadata.records import Record
from privmm.metadata.sqlite import SqliteStore
from privmm.metadata.store import Write


class CountRecord(Record, frozen=True, kw_only=True):
    PREFIX = "counts/"
    count: int


def create_write(name, count):
    return Write(
        f"counts/{name}", None if count is None else msgspec.msgpack.encode(CountRecord(count=count))
    )


@pytest.fixture
async def store(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_store, "HISTORY_TRANSACTION_COUNT", 4)
    store = SqliteStore(tmp_path / "metadata.sqlite")
    yield store
    await store.close()


@pytest.fixture
async def catalog(store):
    catalog = Catalog(store)
    await catalog.start()
    yield catalog
    await catalog.close()


async def test_mirror_reflects_each_outcome(catalog):
    key, view = (CountRecord, "run/a"), catalog.get_all(CountRecord)
    assert await catalog.transact({key: 0}, {key: CountRecord(count=1)})
    assert view == catalog.get_group(CountRecord, "run") == {"run/a": CountRecord(count=1)}
    stale_revision = catalog.get_revision(*key)
    await catalog.store.transact({}, [create_write("run/a", 2), Write("unknown/a", b"ignored")])
    assert not await catalog.transact({key: stale_revision}, {key: None})
    assert catalog.get(*key).count == 2
    assert await catalog.transact({key: catalog.get_revision(*key)}, {key: None})
    assert view == catalog.get_group(CountRecord, "run") == {}
    assert catalog.get_revision(*key) == 0


async def test_subscribers_see_whole_transactions_and_survive_each_other(catalog):
    observed = []
    catalog.subscribe(lambda *_: 1 / 0)
    catalog.subscribe(lambda kind, name, _: observed.append((name, len(catalog.get_all(kind)))))
    await catalog.transact({}, {(CountRecord, name): CountRecord(count=1) for name in "ab"})
    assert observed == [("a", 2), ("b", 2)]
    assert await catalog.wait_until(lambda: observed, 0)
    assert not await catalog.wait_until(lambda: len(observed) > 2, 0.01)


async def test_concurrent_increments_are_all_counted(catalog):
    key = (CountRecord, "a")

    async def increment_count():
        while True:
            record = CountRecord(count=getattr(catalog.get(*key), "count", 0) + 1)
            if await catalog.transact({key: catalog.get_revision(*key)}, {key: record}):
                return

    await asyncio.gather(*(increment_count() for _ in range(20)))
    assert catalog.get(*key).count == 20


@pytest.mark.parametrize("offset", [-1, 0, 1])
async def test_one_member_confirms_only_the_mirrors_own_revision(catalog, store, monkeypatch, offset):
    await catalog.transact({}, {(CountRecord, "a"): CountRecord(count=1)})
    revision = await store.get_revision()
    monkeypatch.setattr(store, "get_member_revision", AsyncMock(return_value=revision + offset))
    monkeypatch.setattr(store, "get_revision", AsyncMock(return_value=revision))
    await catalog.confirm_mirror()
    assert store.get_revision.await_count == (offset != 0)


async def test_synchronize_batches_callers_and_never_shares_an_earlier_read(catalog, store, monkeypatch):
    get_revision, revisions, release = store.get_revision, [], asyncio.Event()

    async def get_revision_slowly():
        revisions.append(revision := await get_revision())
        await release.wait()
        return revision

    monkeypatch.setattr(store, "get_revision", get_revision_slowly)
    first = asyncio.create_task(catalog.synchronize())
    while not revisions:
        await asyncio.sleep(0)
    revision = await store.transact({}, [create_write("a", 2)])
    later = [asyncio.create_task(catalog.synchronize()) for _ in range(10)]
    await asyncio.sleep(0)
    later.pop().cancel()
    release.set()
    await asyncio.gather(first, *later)
    assert revisions[1:] == [revision]


async def test_compaction_reloads_only_the_differences(store, monkeypatch):
    await store.transact({}, [create_write("kept", 1), create_write("deleted", 1)])
    watch, release, changes = store.watch, asyncio.Event(), []

    async def watch_late(revision):
        await release.wait()
        async for entries in watch(revision):
            yield entries

    monkeypatch.setattr(store, "watch", watch_late)
    catalog = Catalog(store)
    await catalog.start()
    catalog.subscribe(lambda _, name, record: changes.append((name, record)))
    for count in range(6):
        await store.transact({}, [create_write("changed", count), create_write("deleted", None)])
    release.set()
    await catalog.synchronize()
    await catalog.close()
    assert changes == [("deleted", None), ("changed", CountRecord(count=5))]


async def test_record_of_a_newer_format_is_an_error(store):
    await store.transact({}, [Write("counts/a", msgspec.msgpack.encode({"format_version": 2, "count": 1}))])
    with pytest.raises(PrivmmError, match="counts/a"):
        await Catalog(store).start()


async def test_no_flipped_bit_changes_or_hides_a_record(catalog):
    await catalog.transact({}, {(CountRecord, "a"): CountRecord(count=4)})
    [entry], _ = await catalog.store.read_all()
    stored, key_bytes = entry.key.encode() + entry.value, len(entry.key)
    for bit in range(8 * len(stored)):
        data = bytearray(stored)
        data[bit // 8] ^= 1 << bit % 8
        damaged = entry._replace(key=data[:key_bytes].decode(errors="replace"), value=bytes(data[key_bytes:]))
        with contextlib.suppress(PrivmmError):
            assert [item[2:] for item in catalog._decode_entries([damaged])] == [("a", CountRecord(count=4))]


async def test_old_records_get_checksums_and_keep_their_values(store):
    counts = {str(index): CountRecord(count=index) for index in range(300)}
    for name, record in counts.items():
        await store.transact({}, [create_write(name, record.count)])
    catalogs = [Catalog(store), Catalog(store)]
    for catalog in catalogs:
        await catalog.start()
    await asyncio.gather(*map(add_checksums, catalogs))
    assert all(has_checksum(entry.value) for entry in (await store.read_all())[0])
    for catalog in catalogs:
        assert catalog.get_all(CountRecord) == counts
        await catalog.close()


async def test_sqlite_file_with_a_corrupt_index_is_refused(tmp_path):
    store = SqliteStore(path := tmp_path / "metadata.sqlite")
    await store.transact({}, [Write("matrices/a", b"1")])
    await store.close()
    path.write_bytes(path.read_bytes().replace(b"matrices/a", b"matricer/a", 1))
    with pytest.raises(PrivmmError, match="is corrupt"):
        SqliteStore(path)


async def test_sqlite_loses_no_commit_with_a_damaged_write_ahead_log(tmp_path):
    store = SqliteStore(tmp_path / "running")
    for index in range(30):
        await store.transact({}, [Write(f"key-{index}", b"value")])
    log = (tmp_path / "running-wal").read_bytes()
    for offset in (16, 100, len(log.rstrip(b"\0")) // 2, log.rindex(b"key-29")):
        (tmp_path / f"crashed-{offset}").write_bytes((tmp_path / "running").read_bytes())
        damaged_log = log[:offset] + bytes([log[offset] ^ 1]) + log[offset + 1 :]
        (tmp_path / f"crashed-{offset}-wal").write_bytes(damaged_log)
        restarted = SqliteStore(tmp_path / f"crashed-{offset}")
        assert await restarted.read_all() == await store.read_all()
        await restarted.close()
    await store.close()


async def test_sqlite_allocates_its_write_ahead_log_before_the_disk_is_full(tmp_path):
    store = SqliteStore(tmp_path / "store")
    for index in range(3):
        await store.transact({}, [Write(f"key-{index}", b"value")])
        assert (tmp_path / "store-wal").stat().st_blocks * 512 >= 4 << 20
    await store.close()


async def test_sqlite_keeps_part_of_its_log_for_deletions(tmp_path):
    store, limits = SqliteStore(tmp_path / "store"), resource.getrlimit(resource.RLIMIT_FSIZE)
    await store.transact({}, [Write("large", bytes(sqlite_store.LOG_RESERVE_BYTES))])
    resource.setrlimit(resource.RLIMIT_FSIZE, ((tmp_path / "store").stat().st_size, limits[1]))
    try:
        for _ in range(3):
            with pytest.raises(ClusterUnavailableError, match="disk"):
                for index in range(10_000):
                    await store.transact({}, [Write(f"key-{index}", bytes(300)), Write(f"id-{index}", b"1")])
            await store.close()
            store = SqliteStore(tmp_path / "store")
        for index in range(50):
            assert await store.transact({}, [Write(f"key-{index}", None), Write(f"audit-{index}", b"1")])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert await store.transact({}, [Write("later", b"1")])
    await store.close()


async def test_sqlite_keeps_records_and_revisions_but_no_lease_across_a_restart(tmp_path):
    path = tmp_path / "metadata.sqlite"
    store = SqliteStore(path)
    revision = await store.transact({}, [Write("a", b"1"), Write("b", b"1", await store.grant_lease(60))])
    with pytest.raises(PrivmmError, match="locked"):
        SqliteStore(path)
    await store.close()
    store = SqliteStore(path)
    assert await store.read_all() == ([("a", b"1", revision)], revision)
    assert await store.transact({}, [Write("b", b"2")]) > revision
    assert {file.stat().st_mode & 0o777 for file in tmp_path.iterdir()} == {0o600}
    await store.close()


async def test_sqlite_acknowledges_nothing_when_it_cannot_write(catalog):
    key, limits = (CountRecord, "a"), resource.getrlimit(resource.RLIMIT_FSIZE)
    assert signal.getsignal(signal.SIGXFSZ) == signal.SIG_IGN
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    try:
        with pytest.raises(ClusterUnavailableError, match="disk"):
            await catalog.store.transact({}, [create_write("a", 1), Write("large", bytes(2 << 20))])
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert await catalog.transact({key: 0}, {key: CountRecord(count=2)})
