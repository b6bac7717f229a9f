"""After drawn damage and a cold start, every confirmed write is served, at once or after `recover`."""

import asyncio
import contextlib
import itertools
import os
import random
import re
import shutil
import signal
import subprocess

import psutil
import pytest
import pytest_asyncio

from privmm.deploy.coordinator import open_store
from privmm.deploy.etcd import process
from privmm.deploy.etcd.directory import DATABASE_PATH
from privmm.deploy.etcd.log import read_log
from privmm.deploy.etcd.recovery import force_recovery
from privmm.metadata.checksums import encode_record
from privmm.metadata.etcd.gateway import EtcdError, RangeReply, Reply
from privmm.metadata.records import RevocationRecord
from privmm.metadata.store import Write
from privmm.runtime import start_tasks
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster
from tests.waiting import wait_until_async

SECTOR_BYTES = 512
pytestmark = pytest.mark.asyncio(loop_scope="module")


@contextlib.asynccontextmanager
async def start_members(cluster):
    """Host every member in this process, and yield the tasks that open their stores."""
    async with contextlib.AsyncExitStack() as stack:
        starts = [stack.enter_async_context(open_store(node.config)) for node in cluster.nodes]
        async with start_tasks(*starts) as tasks:
            yield tasks


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


async def write_records(store, records, indexes):
    """Each write compares the revision of the last, so a shifted revision refuses all later ones."""
    revision = await store.transact({}, [Write("data/last", b"")])
    for index in indexes:
        key = f"revocations/{index}"
        records[key] = encode_record(key, RevocationRecord(revoked_at=index))
        revision = await store.transact(
            {"data/last": revision}, [Write(key, records[key]), Write("data/last", b"")]
        )
        assert revision


async def save_disks(cluster):
    """Save three equal logs that end with writes which no database holds yet. Return the records."""
    records, urls = {}, [node.client_url for node in cluster.nodes]

    async def post_request(url, path, body):
        return await cluster.gateway.post(url, path, body, Reply, TIMEOUT_S)

    async with start_members(cluster) as tasks:
        store, *_ = await asyncio.gather(*tasks)
        await wait_until_async(lambda: len(list(cluster.directory.glob("node-*/etcd/data-*/voter"))) == 3)
        await write_records(store, records, range(20))
        await post_request(
            urls[0], "kv/compaction", {"revision": await store.get_revision(), "physical": True}
        )
        await write_records(store, records, range(20, 40))
        await post_request(urls[0], "kv/put", {"key": b"data/unconditional"})  # A second replay repeats it.
        for url in urls:
            await cluster.gateway.post(url, "kv/range", {"key": b"x"}, RangeReply, TIMEOUT_S)
            await post_request(url, "maintenance/hash", {})  # It commits the database.
        await write_records(store, records, range(40, 60))
        for url in urls:
            await cluster.gateway.post(url, "kv/range", {"key": b"x"}, RangeReply, TIMEOUT_S)
        members = [
            item for item in psutil.Process().children() if str(cluster.directory) in str(item.cmdline())
        ]
        for member in members:
            member.send_signal(signal.SIGSTOP)
        for node in cluster.nodes:
            copy_directory(node.config.data_directory, cluster.directory / f"saved-{node.name}")
        for member in members:
            member.send_signal(signal.SIGCONT)
    return records


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def saved_cluster(tmp_path_factory):
    options = (*process._FIXED_OPTIONS, "--backend-batch-interval=1h")
    async with EtcdCluster(tmp_path_factory.mktemp("cluster")) as cluster:
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(process, "_FIXED_OPTIONS", options)
            records = await save_disks(cluster)
        yield cluster, records
        shutil.rmtree(cluster.directory)


def change_field(path, name, change):
    """Free pages hold old copies of the field, which nothing reads."""
    content = bytearray((path / DATABASE_PATH).read_bytes())
    offsets = [match.end() for match in re.finditer(name, content)]
    assert offsets
    for offset in offsets:
        content[offset : offset + 8] = max(0, change(int.from_bytes(content[offset : offset + 8]))).to_bytes(
            8
        )
    (path / DATABASE_PATH).write_bytes(content)


def raise_compacted_revision(path, generator):
    bit = 1 << generator.randrange(8, 40)
    change_field(path, b"finishedCompactRev", lambda value: value | bit)


def raise_applied_index(path, generator):
    increment = 1 << generator.randrange(1, 5)
    change_field(path, b"consistent_index", lambda value: value + increment)


def raise_applied_index_beyond_log(path, generator):
    bit = 1 << generator.randrange(14, 63)
    change_field(path, b"consistent_index", lambda value: value | bit)


def lower_applied_index(path, generator):
    decrement = 1 << generator.randrange(5, 7)
    change_field(path, b"consistent_index", lambda value: value - decrement)


def flip_record_bit(path, generator):
    """Flip one bit in or before a record's row."""
    content, key = (
        bytearray((path / DATABASE_PATH).read_bytes()),
        b"revocations/%d\x10" % generator.randrange(40),
    )
    distance, mask = generator.randrange(-40, 60), 1 << generator.randrange(8)
    for match in re.finditer(key, bytes(content)):
        content[match.start() + distance] ^= mask
    (path / DATABASE_PATH).write_bytes(content)


def find_log_entry(path, record_index):
    """Return the file and offset of the entry that writes a record. The databases hold the first 40."""
    log_path = read_log(path).last_file
    return log_path, log_path.read_bytes().index(b"revocations/%d\x12" % record_index)


def flip_log_bit(path, generator):
    log_path, offset = find_log_entry(path, generator.randrange(60))
    with log_path.open("r+b") as file:
        offset = file.seek(offset + generator.randrange(-100, 100))
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1 << generator.randrange(8)]))


def zero_log_sector(path, generator, record_indexes=range(20, 35)):
    log_path, offset = find_log_entry(path, generator.choice(record_indexes))
    with log_path.open("r+b") as file:
        file.seek(offset - offset % SECTOR_BYTES)
        file.write(bytes(SECTOR_BYTES))


def zero_unapplied_log_sector(path, generator):
    zero_log_sector(path, generator, range(54, 58))


DAMAGES = [
    raise_compacted_revision,
    raise_applied_index,
    raise_applied_index_beyond_log,
    lower_applied_index,
    flip_record_bit,
    flip_log_bit,
    zero_log_sector,
]


def restore_disks(cluster):
    """Return the nodes in the order of their rank in an election, and the directory of each."""
    paths = {}
    for node in cluster.nodes:
        copy_directory(cluster.directory / f"saved-{node.name}", node.config.data_directory)
        [paths[node]] = node.config.data_directory.glob("etcd/data-*")
    return sorted(paths, key=lambda node: (read_log(paths[node]).position, node.name), reverse=True), paths


async def check_records(cluster, tasks, records):
    async with asyncio.timeout(TIMEOUT_S):
        store, *_ = await asyncio.gather(*tasks)

    async def has_all_voters():
        with contextlib.suppress(EtcdError):
            return len(await cluster.get_voter_ids(cluster.nodes[0])) == len(cluster.nodes)

    await wait_until_async(has_all_voters)
    assert records.items() <= {entry.key: entry.value for entry in (await store.read_all())[0]}.items()


async def test_cold_start_without_damage_keeps_no_directory(saved_cluster):
    cluster, records = saved_cluster
    restore_disks(cluster)
    async with start_members(cluster) as tasks:
        await check_records(cluster, tasks, records)
        await wait_until_async(lambda: len(list(cluster.directory.glob("node-*/etcd/*-*"))) == 3)


@pytest.mark.parametrize("damage", DAMAGES)
async def test_one_damaged_member_loses_no_write(saved_cluster, damage):
    cluster, records = saved_cluster
    (damaged, *_), paths = restore_disks(cluster)
    damage(paths[damaged], random.Random(damage.__name__))
    async with start_members(cluster) as tasks:
        await check_records(cluster, tasks, records)


def is_awaited(node, caplog):
    """Return whether a check has found damage, and the election has then reported `node` as missing."""
    records = itertools.dropwhile(lambda record: record.message != "etcd_database_damaged", caplog.records)
    return any(getattr(record, "missing_members", None) == [node.name] for record in records)


@pytest.mark.parametrize("damage", [raise_applied_index, flip_record_bit, zero_log_sector])
async def test_damaged_member_and_lost_disk_lose_no_write(saved_cluster, damage, caplog):
    cluster, records = saved_cluster
    (damaged, intact, wiped), paths = restore_disks(cluster)
    damage(paths[damaged], random.Random(damage.__name__))
    wiped.wipe_disk()
    async with start_members(cluster) as tasks:
        await wait_until_async(lambda: is_awaited(damaged, caplog) or all(task.done() for task in tasks))
        if is_awaited(damaged, caplog) and not all(task.done() for task in tasks):
            await asyncio.to_thread(force_recovery, intact.config)
        await check_records(cluster, tasks, records)


TORN_WRITE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="an interrupted write looks the same"
)


@pytest.mark.parametrize(
    "damage",
    [raise_applied_index, zero_log_sector, pytest.param(zero_unapplied_log_sector, marks=TORN_WRITE)],
)
async def test_start_waits_if_only_a_damaged_member_holds_the_last_writes(saved_cluster, damage, caplog):
    """K103 and K5. The other holder has lost its disk."""
    cluster, records = saved_cluster
    (damaged, lagging, wiped), paths = restore_disks(cluster)
    damage(paths[damaged], random.Random(damage.__name__))
    os.truncate(*find_log_entry(paths[lagging], 50))
    wiped.wipe_disk()
    async with start_members(cluster) as tasks:
        await wait_until_async(lambda: is_awaited(damaged, caplog) or any(task.done() for task in tasks))
        assert is_awaited(damaged, caplog)
        await asyncio.to_thread(force_recovery, lagging.config)
        await check_records(cluster, tasks, dict(list(records.items())[:40]))
        await wait_until_async(lambda: list(damaged.config.data_directory.glob("etcd/foreign-*")))
    [kept_path] = damaged.config.data_directory.glob("etcd/foreign-*")
    kept_log = read_log(kept_path).last_file.read_bytes()
    assert all(value in kept_log for value in list(records.values())[40:])
