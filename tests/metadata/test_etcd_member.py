"""Restarts of hosted members lose no acknowledged write."""

import asyncio
import contextlib
import itertools
import os
import signal

import msgspec
import pytest

from privmm.deploy.etcd import directory as etcd_directory
from privmm.deploy.etcd.log import read_log
from privmm.deploy.etcd.recovery import force_recovery
from privmm.deploy.etcd.versions import find_etcd
from privmm.errors import ClusterUnavailableError, InvalidInputError, PrivmmError
from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, Reply
from privmm.metadata.etcd.router import PROBE_READ
from privmm.metadata.records import CoordinatorRecord, RetirementRecord
from privmm.metadata.store import Write
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster, Node, is_running
from tests.waiting import wait_until_async


@pytest.fixture
async def cluster(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        yield cluster


async def write_key(store, key):
    """Return the key's revision once the write is acknowledged."""
    while not (revision := await store.transact({}, [Write(key, b"x")])):
        pass
    return revision


async def assert_stored(store, acknowledged):
    entries, _ = await store.read_all()
    assert acknowledged
    assert acknowledged.items() <= {entry.key: entry.revision for entry in entries}.items()


@contextlib.asynccontextmanager
async def check_concurrent_writes(store):
    """Write throughout the block, and then check every acknowledged write."""
    acknowledged = {"data/first": await write_key(store, "data/first")}

    async def write_keys():
        for index in itertools.count():
            with contextlib.suppress(ClusterUnavailableError):
                acknowledged[f"data/{index}"] = await write_key(store, f"data/{index}")
            await asyncio.sleep(0.005)

    writer = asyncio.create_task(write_keys())
    try:
        yield
        count = len(acknowledged)
        await wait_until_async(lambda: len(acknowledged) > count)
    finally:
        writer.cancel()
    await assert_stored(store, acknowledged)


async def has_voters(cluster, nodes, replaced_ids=()):
    """The member's first answer decides. A timeout is no answer."""
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(EtcdError):
                voter_ids = await cluster.get_voter_ids(nodes[0])
                break
            await asyncio.sleep(0.05)
    return voter_ids.keys() == {node.name for node in nodes} and not {*voter_ids.values()} & {*replaced_ids}


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_stale_disk_and_lagging_member_lose_no_acknowledged_write(cluster, disk):
    stale, holder, lagging = await cluster.sort_by_leadership()
    store = await cluster.open_store()
    stale.save_disk()
    lagging.send_signal(signal.SIGSTOP)
    # Several megabytes, so that the paused member's socket buffers cannot hold the last write.
    for _ in range(12):
        await store.transact({}, [Write("data/filler", bytes(1 << 20))])
    acknowledged = {"data/last": await write_key(store, "data/last")}
    await asyncio.gather(stale.kill(), holder.kill())
    stale.restore_disk() if disk == "old" else stale.wipe_disk()
    lagging.send_signal(signal.SIGCONT)
    await stale.start()
    await cluster.wait_until_waiting(stale)
    # Plain etcd elects the lagging member here, with the stale member's vote.
    assert await cluster.gateway.find_quorum([lagging.client_url, stale.client_url], PROBE_READ, 4) is None
    await cluster.start_nodes([holder])
    await stale.wait_until_ready()
    await assert_stored(store, acknowledged)
    assert "etcd_recovery_started" in holder.log_path.read_text()


async def test_recovery_keeps_a_write_beyond_the_recorded_commit_index(cluster):
    catalog = await cluster.open_catalog()
    await wait_until_async(lambda: len(catalog.get_all(CoordinatorRecord)) == 3)
    store, nodes = catalog.store, await cluster.sort_by_leadership()
    acknowledged = {"data/last": await write_key(store, "data/last")}
    # Pausing first keeps evictions out of the log, so that the write is its last entry.
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    await asyncio.gather(*(node.kill() for node in nodes))
    nodes[0].wipe_disk()
    for node in nodes[1:]:
        # A power loss drops the records after the last entry, because only entries are fsynced.
        [path] = (node.config.data_directory / "etcd").glob("data-*")
        while (summary := read_log(path)).commit_index == summary.last_entry.entry_index:
            os.truncate(summary.last_file, summary.end_offset - 1)
    await cluster.start_nodes()
    await assert_stored(store, acknowledged)


async def test_restarts_under_load(cluster):
    first, second, third = cluster.nodes
    async with check_concurrent_writes(await cluster.open_store()):
        first.save_disk()
        old_ids = await cluster.get_voter_ids(first)
        await first.kill()
        first.wipe_disk()
        await cluster.start_nodes([first])
        assert await has_voters(cluster, cluster.nodes, [old_ids[first.name]])

        await asyncio.gather(second.kill(), third.kill())
        third.wipe_disk()
        await cluster.start_nodes([second, third])
        await wait_until_async(lambda: has_voters(cluster, cluster.nodes))

        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        first.restore_disk()
        await cluster.start_nodes()
        assert await has_voters(cluster, cluster.nodes)


async def test_crash_in_the_middle_of_a_rejoin(cluster):
    leader, other, joining = await cluster.sort_by_leadership()

    async def has_learner():
        return any(member.is_learner for member in await cluster.gateway.list_members(leader.client_url))

    async with check_concurrent_writes(await cluster.open_store()):
        for is_second_fault in (False, True):
            await joining.kill()
            await joining.start()
            await wait_until_async(has_learner)
            await joining.kill()
            if is_second_fault:
                await other.kill()
                await other.start()
            await cluster.start_nodes([joining])
            await wait_until_async(lambda: has_voters(cluster, cluster.nodes))


async def test_etcd_child_is_restarted_and_ends_with_its_parent(cluster):
    node = cluster.nodes[0]
    async with check_concurrent_writes(await cluster.open_store()):
        old_ids = await cluster.get_voter_ids(node)
        node.get_etcd_processes()[0].kill()
        await wait_until_async(lambda: has_voters(cluster, cluster.nodes, [old_ids[node.name]]))
        [child] = node.get_etcd_processes()
        assert os.getpgid(child.pid) == node.process.pid
        node.process.kill()
        await node.process.wait()
        await wait_until_async(lambda: not is_running(child))


async def test_lone_survivor_recovers_only_on_command(cluster):
    survivor, wiped, destroyed = cluster.nodes
    store = await cluster.open_store()
    acknowledged = {"data/a": await write_key(store, "data/a")}
    with pytest.raises(InvalidInputError, match="has a quorum"):
        await asyncio.to_thread(force_recovery, survivor.config)
    await asyncio.gather(wiped.kill(), destroyed.kill())
    wiped.wipe_disk()
    await wiped.start()
    await cluster.wait_until_waiting(wiped)
    assert await cluster.gateway.find_quorum([survivor.client_url], PROBE_READ, 3) is None
    with pytest.raises(EtcdError, match=f"waiting for .*{destroyed.name}"):
        await cluster.gateway.post(wiped.client_url, "kv/range", PROBE_READ, Reply)
    with pytest.raises(InvalidInputError, match="holds no etcd log"):
        await asyncio.to_thread(force_recovery, wiped.config)
    await asyncio.to_thread(force_recovery, survivor.config)
    await wiped.wait_until_ready()
    await assert_stored(store, acknowledged)
    destroyed.wipe_disk()
    await cluster.start_nodes([destroyed])
    assert await has_voters(cluster, cluster.nodes)


async def test_log_that_a_recovery_abandoned_never_wins_again(cluster):
    missing, emptied, survivor = await cluster.sort_by_leadership()
    store, member_ids = await cluster.open_store(), await cluster.get_voter_ids(missing)
    await survivor.kill()
    for leader, target in [(missing, emptied), (emptied, missing)] * 2:
        request = {"targetID": member_ids[target.name]}
        await cluster.gateway.post(leader.client_url, "maintenance/transfer-leadership", request, Reply, 30)
    await asyncio.gather(missing.kill(), emptied.kill())
    emptied.wipe_disk()
    await asyncio.to_thread(force_recovery, survivor.config)
    await cluster.start_nodes([survivor, emptied])
    acknowledged = {"data/after": await write_key(store, "data/after")}
    await asyncio.gather(survivor.kill(), emptied.kill())
    await cluster.start_nodes()
    await assert_stored(store, acknowledged)


async def test_idle_store_sends_no_probes(cluster, monkeypatch):
    catalog, paths, post = await cluster.open_catalog(), [], EtcdGateway.post

    def record_request(gateway, url, path, *arguments):
        paths.append(path)
        return post(gateway, url, path, *arguments)

    async def is_quiet_for_3_s():
        paths.clear()
        await catalog.wait_until(lambda: False, 3)
        return "kv/range" not in paths

    # The watch reads twice as it starts, and a slow reply to either is rightly probed. That is not idle time.
    monkeypatch.setattr(EtcdGateway, "post", record_request)
    await wait_until_async(is_quiet_for_3_s, 30)


async def test_retired_member_is_removed_once_its_replacement_votes(cluster):
    retired, *remaining = await cluster.sort_by_leadership()
    catalog = await cluster.open_catalog()
    async with check_concurrent_writes(catalog.store):
        await catalog.transact({}, {(RetirementRecord, retired.name): RetirementRecord()})
        await wait_until_async(
            lambda: getattr(catalog.get(CoordinatorRecord, retired.name), "is_retiring", False)
        )
        await asyncio.sleep(1)
        assert await has_voters(cluster, cluster.nodes)
        members = {node.name: node.config.endpoint for node in remaining} | {
            "new": cluster.allocate_endpoint()
        }
        remaining.append(Node(cluster.create_config("new", members)))
        cluster.nodes.append(remaining[-1])
        await cluster.start_nodes(remaining[-1:])
        await wait_until_async(lambda: has_voters(cluster, remaining))
        await wait_until_async(lambda: "etcd_member_removed" in retired.log_path.read_text())
        # A cold start now needs the replacement and not the retired member, with unchanged configurations.
        paths = [node.config.data_directory / "etcd" / "members.json" for node in remaining]
        await wait_until_async(
            lambda: all(path.exists() and retired.name not in path.read_text() for path in paths)
        )
        await asyncio.gather(*(node.kill() for node in cluster.nodes))
        await cluster.start_nodes(remaining)


async def test_full_disk_leaves_the_membership_alone_until_space_returns(cluster, monkeypatch, caplog):
    leader, _, node = await cluster.sort_by_leadership()
    old_ids = await cluster.get_voter_ids(leader)
    await node.kill()
    monkeypatch.setattr(etcd_directory, "REQUIRED_FREE_BYTES", 1 << 62)
    monkeypatch.setattr("privmm.deploy.etcd.member.JOIN_WAIT_S", 0.1)
    async with check_concurrent_writes(await cluster.open_store(node.name)):
        await wait_until_async(
            lambda: any("is full" in getattr(record, "error", "") for record in caplog.records)
        )
        assert await cluster.get_voter_ids(leader) == old_ids
        monkeypatch.undo()
        await wait_until_async(lambda: has_voters(cluster, cluster.nodes, [old_ids[node.name]]))


async def test_single_member_restarts_after_a_snapshot_and_a_change_of_address(tmp_path):
    async with EtcdCluster(tmp_path, member_count=1) as cluster:
        await cluster.start_nodes()
        [node] = cluster.nodes
        store = await cluster.open_store()
        keys = [f"data/{index}" for index in range(10500)]
        acknowledged = {}
        for start in range(0, len(keys), 500):
            batch = keys[start : start + 500]
            revisions = await asyncio.gather(*(write_key(store, key) for key in batch))
            acknowledged.update(zip(batch, revisions, strict=True))
        await wait_until_async(lambda: list(node.config.data_directory.rglob("*.snap")))
        await node.kill()
        cluster.members = {node.name: cluster.allocate_endpoint(), "second": cluster.allocate_endpoint()}
        cluster.nodes = [Node(cluster.create_config(name, cluster.members)) for name in cluster.members]
        await cluster.start_nodes()
        await assert_stored(await cluster.open_store(), acknowledged)


async def test_invalid_settings_are_reported(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        with pytest.raises(InvalidInputError, match="hosts no etcd member"):
            force_recovery(msgspec.structs.replace(cluster.nodes[0].config, name="other"))
        monkeypatch.setenv("PATH", str(tmp_path))
        with pytest.raises(PrivmmError, match="apt-get install etcd-server"):
            find_etcd()
        with pytest.raises(PrivmmError, match="apt-get install etcd-server"):
            await cluster.open_store("node-0")
        cluster.members = {}
        with pytest.raises(InvalidInputError, match="exactly one"):
            await cluster.open_store()
