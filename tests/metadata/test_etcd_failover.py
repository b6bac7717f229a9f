"""A store client moves away from a member that is dead, paused or partitioned."""

import asyncio
import signal

import pytest

from privmm.deploy.coordinator import open_store
from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd import router as etcd_router
from privmm.metadata.etcd.gateway import EtcdError, Reply
from privmm.metadata.records import RevocationRecord
from privmm.metadata.store import Write
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster


async def open_catalog_on(cluster, node):
    """Return a catalog whose first endpoint is `node`."""
    cluster.members = {node.name: node.config.endpoint} | cluster.members
    return await cluster.open_catalog()


@pytest.mark.parametrize("fault", ["pause", "partition"])
async def test_watch_and_writes_leave_a_silent_leader(tmp_path, fault):
    async with EtcdCluster(tmp_path, is_proxied=True) as cluster:
        await cluster.start_nodes()
        leader, follower, _ = await cluster.sort_by_leadership()
        watcher = await open_catalog_on(cluster, leader)
        writer = await open_catalog_on(cluster, follower)
        if fault == "pause":
            leader.send_signal(signal.SIGSTOP)
        else:
            await cluster.isolate_node(leader)
        record = RevocationRecord(revoked_at=1.0)
        assert await writer.transact({}, {(RevocationRecord, "a"): record})
        assert await watcher.wait_until(lambda: watcher.get(RevocationRecord, "a") == record, TIMEOUT_S)
        assert await watcher.transact({}, {(RevocationRecord, "a"): None})
        # The fault is real: the former leader cannot answer a linearizable read.
        assert await cluster.gateway.find_quorum([leader.client_url], etcd_router.PROBE_READ, 1) is None


async def test_abandoned_attempt_is_never_applied_after_its_retry(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, member_count=1) as cluster:
        await cluster.start_nodes()
        store = await cluster.open_store()
        delayed_requests = []
        post = type(cluster.gateway).post

        async def delay_first_transaction(gateway, url, path, body, *arguments):
            if path == "kv/txn" and not delayed_requests:
                delayed_requests.append((url, path, body))
                raise EtcdError("no answer")
            return await post(gateway, url, path, body, *arguments)

        monkeypatch.setattr(type(cluster.gateway), "post", delay_first_transaction)
        assert await store.transact({"data/a": 0}, [Write("data/a", b"1")])
        assert await store.transact({}, [Write("data/a", None)])
        await cluster.gateway.post(*delayed_requests[0], Reply)
        assert "data/a" not in {entry.key for entry in (await store.read_all())[0]}


async def test_external_client_discovers_members_and_names_a_lost_quorum(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        _, second, known = await cluster.sort_by_leadership()
        async with open_store(cluster.create_config("observer", {}, [known.client_url])) as store:
            await known.kill()
            assert await store.transact({}, [Write("data/a", b"1")])
            await second.kill()
            monkeypatch.setattr(etcd_router, "OPERATION_TIMEOUT_S", 1.5)
            with pytest.raises(ClusterUnavailableError, match=f"no quorum.*{second.client_url}"):
                await store.transact({}, [Write("data/b", b"1")])


async def test_compacted_watch_raises(tmp_path):
    async with EtcdCluster(tmp_path, member_count=1) as cluster:
        await cluster.start_nodes()
        store = await cluster.open_store()
        await store.transact({}, [Write("data/a", b"1")])
        start = await store.get_revision()
        deletion = await store.transact({}, [Write("data/a", None)])
        request = {"revision": deletion, "physical": True}
        await cluster.gateway.post(cluster.nodes[0].client_url, "kv/compaction", request, Reply)
        with pytest.raises(ClusterUnavailableError, match="compacted"):
            await asyncio.wait_for(anext(store.watch(start)), TIMEOUT_S)
