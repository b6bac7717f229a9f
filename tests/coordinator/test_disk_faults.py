"""Chunks survive a failed or stalled disk, and a start on the wrong metadata store."""

import asyncio
import errno
import json
import os
import shutil
import stat
import threading
from functools import partial
from unittest import mock

import pytest

from privmm.chunks import copies, repair_inventory, replication
from privmm.chunks import store as chunk_store
from privmm.chunks.format import CorruptChunkError
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import InventoryRecord, MatrixRecord, UploadRecord
from privmm.metadata.sqlite import SqliteStore
from tests.chunks.chunk_cluster import ChunkCluster, wait_until_async
from tests.coordinator.test_maintenance import (
    check_matrix,
    create_matrix,
    list_owners,
    start_upload,
    wait_for_copies,
    write_chunks,
    write_obsolete_chunk,
)


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr(repair_inventory, "PROBE_INTERVAL_S", 0.1)
    async with ChunkCluster(tmp_path, with_maintenance=True) as chunk_cluster:
        yield chunk_cluster


@pytest.fixture
def disk_resumed(monkeypatch):
    monkeypatch.setattr(chunk_store, "STALL_DURATION_S", 0.2)
    monkeypatch.setattr(replication, "STALL_DURATION_S", 0.2)
    event = threading.Event()
    yield event
    event.set()


def stall_method(store, name, resumed):
    method = getattr(store, name)
    setattr(store, name, lambda *arguments: resumed.wait() and method(*arguments))


async def test_copies_on_a_detached_disk_are_replaced(cluster, tmp_path):
    await create_matrix(cluster)
    await wait_for_copies(cluster, cluster.nodes)
    cluster.nodes[0].chunk_directory.rename(tmp_path / "detached")
    await wait_for_copies(cluster, cluster.nodes[1:])
    assert "No such file" in cluster.catalog.get(InventoryRecord, "c0").disk_error
    (tmp_path / "detached").rename(cluster.nodes[0].chunk_directory)
    await wait_until_async(lambda: not cluster.catalog.get(InventoryRecord, "c0").disk_error)


async def test_bad_copy_is_reported_if_the_disk_takes_no_report(cluster, monkeypatch):
    chunk = (await create_matrix(cluster))[0]
    node = cluster.get_node(chunk.holders[0])
    path = node.chunk_directory / chunk.id
    expected = path.read_bytes()
    for name in ("corrupt", "quarantine"):
        monkeypatch.setattr(node.replicator.store, f"_{name}_directory", path.parent / "absent" / name)
    node.flip_bit(chunk.id)
    assert await node.replicator.store.read(chunk.id) is None
    await wait_until_async(lambda: path.read_bytes() == expected)


async def test_scrub_continues_after_an_error(tmp_path, monkeypatch):
    monkeypatch.setattr(repair_inventory, "SCRUB_PASS_DELAY_S", 0)
    async with ChunkCluster(tmp_path, 1) as cluster:
        chunks, [node], read_ids = await create_matrix(cluster), cluster.nodes, set()

        async def fail_read(chunk_id):
            read_ids.add(chunk_id)
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

        node.replicator.store.read = fail_read
        node.start_maintenance()
        await wait_until_async(lambda: read_ids == {chunk.id for chunk in chunks})


async def test_last_copy_survives_a_read_that_fails_its_checksum(tmp_path, monkeypatch):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        (chunk, deleted, *_), [node] = await create_matrix(cluster), cluster.nodes

        def fail_checksum(*_):
            raise CorruptChunkError("a bit has flipped in memory")

        with monkeypatch.context() as patch:
            patch.setattr(chunk_store, "verify_frame", fail_checksum)
            assert await node.replicator.store.read(chunk.id) is None
            await wait_until_async(
                lambda: getattr(cluster.catalog.get(InventoryRecord, "c0"), "missing_chunk_count", 0)
            )
        await check_matrix(cluster, node)
        node.flip_bit(deleted.id)
        assert await node.replicator.store.read(deleted.id) is None
        await cluster.write_record(MatrixRecord, "m", None)
        await wait_until_async(lambda: not list(node.chunk_directory.rglob("m.*")))


async def test_stalled_disk_blocks_no_read_and_no_commit(tmp_path, disk_resumed, monkeypatch):
    async def query_peer(survey, peer, query):
        replicator = cluster.get_node(peer.name).replicator
        survey._add_answer(peer.name, await copies.list_local_copies(replicator, query))

    monkeypatch.setattr(copies._Survey, "_query_peer", query_peer)  # These nodes have no API port.
    async with ChunkCluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        chunks = await create_matrix(cluster, writers=[node])
        for name in ("_read_file", "_write_file"):
            stall_method(node.replicator.store, name, disk_resumed)
        node.replicator.store.get_sizes = lambda _: asyncio.Future()
        async with asyncio.timeout(30):
            await check_matrix(cluster, node)
            [confirmed] = await copies.confirm_copies(node.context, chunks[:1])
        assert set(confirmed.holders) == {"c1", "c2"}


async def test_slow_disk_with_the_only_copy_is_awaited(tmp_path, disk_resumed):
    async with ChunkCluster(tmp_path, 2) as cluster:
        await create_matrix(cluster)
        node, other = cluster.nodes
        await other.stop()
        stall_method(node.replicator.store, "_read_file", disk_resumed)
        reading = asyncio.create_task(check_matrix(cluster, node))
        await wait_until_async(lambda: node.replicator.router.peers["c0"].suspected_until)
        disk_resumed.set()
        await reading


async def test_write_is_confirmed_only_after_its_file_and_its_name_are_synced(tmp_path, monkeypatch):
    """A power cut keeps a file's content as of its last fsync, and a directory's names as of its own."""
    synced_sizes, synced_names, fsync = {}, {}, os.fsync

    def record_fsync(descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            synced_names[status.st_ino] = set(os.listdir(descriptor))
        else:
            synced_sizes[status.st_ino] = status.st_size
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_fsync)
    async with ChunkCluster(tmp_path) as cluster:
        [chunk] = await write_chunks(cluster, "owner")
        assert len(chunk.holders) == 2
        for name in chunk.holders:
            path = cluster.get_node(name).chunk_directory / chunk.id
            assert synced_sizes[path.stat().st_ino] == path.stat().st_size
            for entry in (path, *path.parents[:2]):
                assert entry.name in synced_names[entry.parent.stat().st_ino]


def has_saved_checkpoint(cluster, node):
    return node.preserver._saved.current == cluster.store.get_checkpoint()


async def test_checkpoint_is_overwritten_in_place_and_synchronized(tmp_path, monkeypatch):
    async with ChunkCluster(tmp_path, 1) as cluster:
        [node], synced_contents = cluster.nodes, []
        path = node.chunk_directory / "state" / "checkpoint.json"
        monkeypatch.setattr(os, "fdatasync", lambda _: synced_contents.append(path.read_bytes()))
        with path.open("rb") as file:
            await create_matrix(cluster)
            await node.preserver.save_state()
            assert synced_contents[-1:] == [file.read()]
        assert json.loads(synced_contents[-1])["current"] == list(cluster.store.get_checkpoint())


async def restart_on_store(cluster, directory, releases_files=False):
    """Start on the SQLite file in `directory`, and collect a file. Return what the start has preserved."""
    [node] = cluster.nodes
    await wait_until_async(lambda: has_saved_checkpoint(cluster, node))
    await node.stop()
    await cluster.catalog.close()
    await cluster.store.close()
    if releases_files:
        (node.chunk_directory / "state" / "preserved.txt").unlink()
    directory.mkdir(exist_ok=True)
    cluster.store = SqliteStore(directory / "metadata.sqlite")
    cluster.catalog = Catalog(cluster.store)
    await cluster.catalog.start()
    await node.start(with_maintenance=False)
    preserved_ids = set(node.preserver.chunk_ids)
    await write_obsolete_chunk(cluster, "orphan")
    node.start_maintenance()
    await wait_until_async(lambda: "orphan" not in list_owners(cluster))
    return preserved_ids


@pytest.mark.parametrize("store", ["empty", "old", "empty after an upgrade"])
async def test_start_on_another_store_deletes_no_chunk(tmp_path, store):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node], other_directory = cluster.nodes, tmp_path / "other"
        await create_matrix(cluster, "first")
        other_directory.mkdir()
        for path in tmp_path.glob("metadata.sqlite*") if store == "old" else ():
            await cluster.store._run_in_thread(lambda path=path: shutil.copy(path, other_directory))
        await create_matrix(cluster)
        if store == "empty after an upgrade":
            await wait_until_async(lambda: has_saved_checkpoint(cluster, node))
            node.preserver._write_files = lambda state, *_: setattr(node.preserver, "_saved", state)
            shutil.rmtree(node.chunk_directory / "state")
        for _ in range(2):
            assert await restart_on_store(cluster, other_directory) == node.list_files()
            assert list_owners(cluster) == {"first", "m"}
            await cluster.write_record(MatrixRecord, "first", None)  # As the old store's expiry would.
        await restart_on_store(cluster, tmp_path)
        for matrix_id in ("first", "m"):
            await check_matrix(cluster, node, matrix_id)
        if store == "empty after an upgrade":  # No checkpoint identifies the store that has returned.
            (node.chunk_directory / "state" / "preserved.txt").unlink()
            await wait_until_async(lambda: not node.preserver.chunk_ids)
        await cluster.write_record(MatrixRecord, "m", None)
        await wait_until_async(lambda: list_owners(cluster) == {"first"})


async def test_deletion_in_the_former_store_spares_a_matrix_restored_on_the_present_one(tmp_path):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node], present_directory = cluster.nodes, tmp_path / "present"
        for matrix_id in ("m", "later"):
            await create_matrix(cluster, matrix_id)
        await cluster.write_record(MatrixRecord, "m", None)
        await wait_until_async(lambda: list_owners(cluster) == {"later"})
        await restart_on_store(cluster, present_directory)
        await create_matrix(cluster, "m")
        for directory in (tmp_path, tmp_path, present_directory):
            await restart_on_store(cluster, directory)
            assert list_owners(cluster) == {"m", "later"}
        await check_matrix(cluster, node, "m")
        await cluster.write_record(MatrixRecord, "m", None)
        await wait_until_async(lambda: list_owners(cluster) == {"later"})


def track_durable_lists(monkeypatch, directory):
    """Return the chunk lists that a power loss would leave in `directory`. Its fsyncs update them."""
    contents, fsync = {}, os.fsync

    def read_lists():
        contents.clear()
        contents.update({path: path.read_bytes() for path in directory.glob("*.txt")})

    def record_fsync(descriptor):
        fsync(descriptor)
        if os.path.samestat(os.fstat(descriptor), directory.stat()):
            read_lists()

    read_lists()
    monkeypatch.setattr(os, "fsync", record_fsync)
    return contents


async def test_power_loss_restores_no_list_that_releases_a_restored_matrix(tmp_path, monkeypatch):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node], present_directory = cluster.nodes, tmp_path / "present"
        await create_matrix(cluster, "m")
        matrix = cluster.catalog.get(MatrixRecord, "m")
        await restart_on_store(cluster, present_directory)
        durable_lists = track_durable_lists(monkeypatch, node.chunk_directory / "state")
        await cluster.write_record(MatrixRecord, "m", matrix)
        start = node.start

        async def start_after_power_loss(*arguments, **options):
            for path, content in durable_lists.items():
                path.write_bytes(content)
            await start(*arguments, **options)

        with mock.patch.object(node, "start", start_after_power_loss):
            await restart_on_store(cluster, tmp_path)
        await cluster.write_record(MatrixRecord, "m", None)
        await write_obsolete_chunk(cluster, "orphan")
        await wait_until_async(lambda: "orphan" not in list_owners(cluster))
        await restart_on_store(cluster, present_directory)
        await check_matrix(cluster, node, "m")


async def test_power_loss_does_not_undo_an_operators_release(tmp_path, monkeypatch):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node], present_directory = cluster.nodes, tmp_path / "present"
        await create_matrix(cluster, "m")
        await restart_on_store(cluster, present_directory)
        durable_lists = track_durable_lists(monkeypatch, node.chunk_directory / "state")
        (node.chunk_directory / "state" / "preserved.txt").unlink()
        await wait_until_async(lambda: not list_owners(cluster))
        await wait_until_async(lambda: not durable_lists)


@pytest.mark.parametrize("cause", ["upload", "release", "third store"])
async def test_returned_store_deletes_no_file_that_another_store_uses(tmp_path, cause):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node], old_directory = cluster.nodes, tmp_path / "old"
        await create_matrix(cluster, "m")
        old_directory.mkdir()
        for path in tmp_path.glob("metadata.sqlite*"):
            await cluster.store._run_in_thread(lambda path=path: shutil.copy(path, old_directory))
        await create_matrix(cluster, "later")
        await restart_on_store(cluster, old_directory)
        if cause == "third store":
            directories = tmp_path / "empty", tmp_path, old_directory
        else:
            directories = tmp_path, old_directory, tmp_path
        if cause != "release":
            await create_matrix(cluster, "stray")
        await restart_on_store(cluster, directories[0], releases_files=cause == "release")
        await restart_on_store(cluster, directories[1])
        await cluster.write_record(MatrixRecord, "m", None)
        await write_obsolete_chunk(cluster, "orphan")
        await wait_until_async(lambda: "orphan" not in list_owners(cluster))
        await restart_on_store(cluster, directories[2])
        await check_matrix(cluster, node, "m")


async def test_upgrade_preserves_nothing_if_the_store_knows_the_coordinator(tmp_path):
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        [node] = cluster.nodes
        await start_upload(cluster, "abandoned")
        await wait_until_async(lambda: cluster.catalog.get(InventoryRecord, node.name))
        await wait_until_async(lambda: has_saved_checkpoint(cluster, node))
        await node.stop()
        (node.chunk_directory / "state" / "checkpoint.json").unlink()
        await node.start()
        await cluster.write_record(UploadRecord, "abandoned", None)
        await wait_until_async(lambda: not list_owners(cluster))


async def test_empty_mount_point_releases_no_chunk_and_is_a_failed_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(repair_inventory, "PROBE_INTERVAL_S", 0.1)
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        chunks, [node] = await create_matrix(cluster), cluster.nodes
        await restart_on_store(cluster, tmp_path / "empty")
        node.chunk_directory.rename(tmp_path / "unmounted")
        node.chunk_directory.mkdir()
        await wait_until_async(lambda: getattr(cluster.catalog.get(InventoryRecord, "c0"), "disk_error", ""))
        with pytest.raises(OSError, match="has changed"):
            await node.preserver.save_state()
        assert not os.listdir(node.chunk_directory)
        assert node.preserver.chunk_ids == {chunk.id for chunk in chunks}


async def test_operator_releases_preserved_chunks(tmp_path, monkeypatch):
    monkeypatch.setattr("privmm.chunks.collection.SWEEP_INTERVAL_S", 0.1)
    async with ChunkCluster(tmp_path, 1, with_maintenance=True) as cluster:
        chunks = await create_matrix(cluster)
        await restart_on_store(cluster, tmp_path / "empty")
        await wait_until_async(
            lambda: (
                getattr(cluster.catalog.get(InventoryRecord, "c0"), "preserved_chunk_count", 0) == len(chunks)
            )
        )
        path = cluster.nodes[0].chunk_directory / "state" / "preserved.txt"
        await wait_until_async(path.exists)
        path.unlink()
        await wait_until_async(lambda: not list_owners(cluster))


async def test_disk_that_fails_only_reads_loses_its_chunks_and_takes_no_others(cluster, monkeypatch):
    await create_matrix(cluster)
    await wait_for_copies(cluster, cluster.nodes)

    def fail_on_first_disk(read_file, file, *arguments):
        path = os.path.realpath(f"/proc/self/fd/{file}" if isinstance(file, int) else file)
        if os.path.dirname(path) == os.path.realpath(cluster.nodes[0].chunk_directory):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_file(file, *arguments)

    with monkeypatch.context() as patch:
        for module, name in ((os, "read"), (chunk_store, "_read_frame")):
            patch.setattr(module, name, partial(fail_on_first_disk, getattr(module, name)))
        await wait_for_copies(cluster, cluster.nodes[1:])
        assert os.strerror(errno.EIO) in cluster.catalog.get(InventoryRecord, "c0").disk_error
        assert "c0" not in (await write_chunks(cluster, "during"))[0].holders
    await wait_until_async(lambda: not cluster.catalog.get(InventoryRecord, "c0").disk_error)
    await cluster.nodes[1].stop()
    await wait_for_copies(cluster, cluster.nodes[::2])


async def test_file_with_a_bad_inode_blocks_neither_repair_nor_collection(tmp_path, monkeypatch):
    monkeypatch.setattr(repair_inventory, "SCRUB_PASS_DELAY_S", 0.1)
    async with ChunkCluster(tmp_path, with_maintenance=True) as cluster:
        chunk = (await create_matrix(cluster))[0]
        await wait_for_copies(cluster, cluster.nodes)
        node = cluster.get_node(chunk.holders[0])
        bad_path = str(node.chunk_directory / chunk.id)

        def fail_for_bad_path(function, *arguments, **options):
            if bad_path in map(str, arguments):
                raise OSError(errno.EUCLEAN, os.strerror(errno.EUCLEAN))
            return function(*arguments, **options)

        for module, name in ((os, "stat"), (os, "rename"), (chunk_store, "_read_frame")):
            monkeypatch.setattr(module, name, partial(fail_for_bad_path, getattr(module, name)))
        await wait_until_async(
            lambda: node.name not in cluster.catalog.get(MatrixRecord, "m").chunks[0].holders
        )
        await cluster.write_record(MatrixRecord, "m", None)
        await wait_until_async(
            lambda: [name for name in os.listdir(node.chunk_directory) if name.startswith("m.")] == [chunk.id]
        )


async def test_commit_does_not_take_a_stat_error_for_a_loss(tmp_path, monkeypatch):
    async with ChunkCluster(tmp_path, 1) as cluster:
        [chunk], stat_file = await write_chunks(cluster, "m"), os.stat

        def fail_for_chunk(path, **options):
            if str(path).endswith(chunk.id):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return stat_file(path, **options)

        with monkeypatch.context() as patch, pytest.raises(ClusterUnavailableError):
            patch.setattr(os, "stat", fail_for_chunk)
            await copies.confirm_copies(cluster.nodes[0].context, [chunk])
        assert await copies.confirm_copies(cluster.nodes[0].context, [chunk]) == [chunk]
