"""After drawn faults that leave one intact copy, the documented recovery returns every confirmed matrix.

Deleted matrices and aborted uploads leave no chunk, and only a wrong store needs an operator's release.
"""

import asyncio
import contextlib
import random
import shutil
import sqlite3

import msgspec
import numpy as np
import pytest

from privmm.chunks import collection, repair_inventory
from privmm.chunks.format import create_chunk_id, get_owner_id
from privmm.chunks.manifests import CommitRequest
from privmm.coordinator.api import housekeeping
from privmm.coordinator.control import maintenance
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import InventoryRecord, MatrixRecord, UploadRecord, ValueStatistics
from privmm.metadata.sqlite import SqliteStore
from tests.chunks.chunk_cluster import HOST, ChunkCluster, wait_until_async

SHAPE = (3, 4)


class Scenario:
    def __init__(self, cluster, seed):
        self.cluster, self.nodes, self.random = cluster, cluster.nodes, random.Random(seed)
        self.session = cluster.create_session("client")
        self.store_path = cluster.directory / "metadata.sqlite"
        self.matrices = {}
        """The values of each confirmed matrix, by ID."""
        self.store_copies = []

    def create_path(self):
        return self.cluster.directory / f"copy-{self.random.getrandbits(64):x}"

    def list_responsive_nodes(self):
        return [node for node in self.nodes if node.runner and node.is_resumed.is_set()]

    async def send_request(self, method, path, body=None):
        port = self.random.choice(self.list_responsive_nodes()).config.endpoint.port
        data = None if body is None else msgspec.json.encode(body)
        async with self.session.request(method, f"https://{HOST}:{port}/v1/{path}", data=data) as response:
            assert response.ok, await response.text()
            return await response.json(content_type=None)

    async def start_upload(self):
        matrix_id = (await self.send_request("POST", "uploads", {}))["matrix_id"]
        values = np.random.default_rng(self.random.getrandbits(32)).integers(-100, 100, SHAPE)
        upload_chunk = self.cluster.client.upload_chunk
        receipts = await asyncio.gather(
            *(upload_chunk(matrix_id, values[[i]], i, 0, 8) for i in range(SHAPE[0]))
        )
        return matrix_id, values, tuple(receipt.chunk for receipt in receipts)

    async def upload_matrix(self):
        """Copy the store before the upload and before its commit."""
        await self.copy_store()
        matrix_id, values, chunks = await self.start_upload()
        await self.copy_store()
        body = CommitRequest(shape=SHAPE, value_bits=8, chunks=chunks, statistics=ValueStatistics())
        await self.send_request("POST", f"uploads/{matrix_id}/commit", body)
        self.matrices[matrix_id] = values

    async def delete_matrix_and_abort_upload(self):
        await self.send_request("DELETE", f"uploads/{(await self.start_upload())[0]}")
        matrix_id = self.random.choice(list(self.matrices))
        del self.matrices[matrix_id]
        await self.send_request("DELETE", f"matrices/{matrix_id}")

    async def copy_store(self):
        def write_copy():
            with contextlib.closing(sqlite3.connect(path)) as connection:
                self.cluster.store._connection.backup(connection)

        self.store_copies.append(path := self.create_path())
        await self.cluster.store._run_in_thread(write_copy)

    async def kill_nodes(self):
        for task in [task for node in self.nodes for task in node.tasks]:
            task.cancel()
        for node in self.nodes:
            await node.stop()

    async def start_on_store(self, path):
        await self.cluster.catalog.close()
        await self.cluster.store.close()
        self.cluster.store = SqliteStore(path)
        self.cluster.catalog = Catalog(self.cluster.store)
        await self.cluster.catalog.start()
        for node in self.nodes:
            await node.start()

    async def wait_for_sweeps(self):
        """Return once each coordinator has deleted an obsolete file, or reports that its disk has failed."""
        owner_id = (await self.send_request("POST", "uploads", {}))["matrix_id"]
        await self.send_request("DELETE", f"uploads/{owner_id}")
        paths = {node.name: node.chunk_directory / create_chunk_id(owner_id) for node in self.nodes}
        for path in paths.values():
            path.touch()
        inventories = self.cluster.catalog.get_all(InventoryRecord)
        await wait_until_async(
            lambda: all(
                not path.exists() or (name in inventories and inventories[name].disk_error)
                for name, path in paths.items()
            )
        )

    async def return_to_right_store(self):
        await self.wait_for_sweeps()
        await self.kill_nodes()
        await self.start_on_store(self.store_path)
        await self.wait_for_sweeps()
        for node in self.nodes:
            await self.release_chunks(node)

    async def release_chunks(self, node):
        """A release covers only the files that the list holds, which is written shortly after a sweep."""
        path = node.chunk_directory / "state" / "preserved.txt"

        def is_list_complete():
            other_ids = {name for name in node.list_files() if get_owner_id(name) not in self.matrices}
            with contextlib.suppress(FileNotFoundError):
                other_ids -= set(path.read_text().split())
            return not other_ids

        await wait_until_async(is_list_complete)
        path.unlink(missing_ok=True)

    async def roll_store_back(self, copy_count=None):
        """The old store ends the uploads and matrices that it holds, as their expiry would."""
        await self.upload_matrix()
        await self.kill_nodes()
        old_path = self.store_copies[-(copy_count or self.random.randint(1, len(self.store_copies)))]
        await self.start_on_store(shutil.copy(old_path, self.create_path()))
        for path, record_type in (("uploads", UploadRecord), ("matrices", MatrixRecord)):
            for matrix_id in list(self.cluster.catalog.get_all(record_type)):
                await self.send_request("DELETE", f"{path}/{matrix_id}")
        await wait_until_async(lambda: not self.cluster.catalog.get_all(MatrixRecord))
        await self.return_to_right_store()

    async def roll_commit_back(self):
        await self.roll_store_back(1)

    async def hide_record(self):
        await self.kill_nodes()
        await self.copy_store()
        with contextlib.closing(sqlite3.connect(path := self.store_copies.pop())) as connection, connection:
            key = MatrixRecord.PREFIX + self.random.choice(list(self.matrices))
            assert connection.execute("DELETE FROM entries WHERE key = ?", [key]).rowcount
        await self.start_on_store(path)
        await self.return_to_right_store()

    async def mount_disks_late(self):
        await self.kill_nodes()
        disks = [node.config.data_directory.rename(self.create_path()) for node in self.nodes]
        await self.start_on_store(self.create_path())
        for node, disk in zip(self.nodes, disks, strict=True):
            node.config.data_directory.rename(self.create_path())
            disk.rename(node.config.data_directory)
        await self.return_to_right_store()

    async def copy_files_under_empty_store(self):
        await self.kill_nodes()
        disks = [node.chunk_directory.rename(self.create_path()) for node in self.nodes]
        await self.start_on_store(self.create_path())
        for node, disk in zip(self.nodes, disks, strict=True):
            shutil.copytree(disk, node.chunk_directory, dirs_exist_ok=True)
        await self.return_to_right_store()

    async def detach_disk(self):
        node = self.random.choice(self.nodes)
        disk = node.chunk_directory.rename(self.create_path())
        node.chunk_directory.mkdir()
        await self.upload_matrix()
        await self.delete_matrix_and_abort_upload()
        mount_point = node.chunk_directory.rename(self.create_path())
        disk.rename(node.chunk_directory)
        assert not list(mount_point.glob("m-*"))

    async def restart_with_old_or_empty_disk(self):
        node = self.random.choice(self.nodes)
        await node.stop()
        old_disk = shutil.copytree(node.config.data_directory, self.create_path())
        await node.start()
        await self.upload_matrix()
        await self.delete_matrix_and_abort_upload()
        await self.wait_for_sweeps()
        await node.stop(wipe=True)
        if self.random.random() < 0.7:
            old_disk.rename(node.config.data_directory)
        await node.start()

    async def crash_holder(self):
        node, (upload_id, *_) = self.random.choice(self.nodes), await self.start_upload()
        await node.stop()
        await self.upload_matrix()
        await self.delete_matrix_and_abort_upload()
        await self.send_request("DELETE", f"uploads/{upload_id}")
        await self.kill_nodes()
        await self.start_on_store(self.store_path)

    async def pause_holder(self):
        """Its hedged writes arrive after their upload has ended."""
        node = self.random.choice(self.nodes)
        node.is_resumed.clear()
        await self.upload_matrix()
        await self.delete_matrix_and_abort_upload()
        node.is_resumed.set()

    async def check_cluster(self):
        catalog = self.cluster.catalog
        for matrix_id, values in self.matrices.items():
            chunks = catalog.get(MatrixRecord, matrix_id).chunks
            region = await self.cluster.client.read_region(chunks, (0, SHAPE[0]), (0, SHAPE[1]))
            assert np.array_equal(region, values)

        def has_exactly_two_copies():
            owner_ids = [get_owner_id(name) for node in self.nodes for name in node.list_files()]
            return (
                sorted(owner_ids) == sorted(2 * SHAPE[0] * list(self.matrices))
                and not any(node.preserver.chunk_ids for node in self.nodes)
                and all(maintenance.get_replication_status(node.context).is_healthy for node in self.nodes)
            )

        await wait_until_async(has_exactly_two_copies)


FAULTS = [
    Scenario.roll_store_back,
    Scenario.roll_commit_back,
    Scenario.hide_record,
    Scenario.mount_disks_late,
    Scenario.copy_files_under_empty_store,
    Scenario.detach_disk,
    Scenario.restart_with_old_or_empty_disk,
    Scenario.crash_holder,
    Scenario.pause_holder,
]


@pytest.mark.parametrize("seed", range(len(FAULTS)))
async def test_recovery_returns_every_confirmed_matrix_and_leaves_no_other_chunk(tmp_path, monkeypatch, seed):
    """The first fault differs for each seed, and the others are drawn."""
    monkeypatch.setattr(collection, "SWEEP_INTERVAL_S", 0.1)
    monkeypatch.setattr(housekeeping, "MIN_INTERVAL_S", 0.05)
    monkeypatch.setattr(repair_inventory, "PROBE_INTERVAL_S", 0.1)
    monkeypatch.setattr(repair_inventory, "INVENTORY_INTERVAL_S", 0.5)
    async with ChunkCluster(tmp_path, with_maintenance=True, serves_api=True) as cluster:
        scenario = Scenario(cluster, seed)
        for _ in range(2):
            await scenario.upload_matrix()
        for fault in [FAULTS[seed], *scenario.random.choices(FAULTS, k=2)]:
            print(fault.__name__)
            await fault(scenario)
            await scenario.check_cluster()
