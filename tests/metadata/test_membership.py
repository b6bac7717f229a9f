import asyncio
import contextlib
import signal

import pytest

from privmm.config import CoordinatorConfig, Endpoint
from privmm.coordinator.control.membership.registration import Membership
from privmm.deploy.coordinator import open_store
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import CoordinatorRecord, RetirementRecord
from privmm.runtime import cancel_tasks
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster
from tests.waiting import wait_until_async


def create_config(directory, name):
    return CoordinatorConfig(
        name=name,
        endpoint=Endpoint("127.0.0.1", 1),
        credential_directory=directory,
        data_directory=directory,
        collusion_threshold=1,
    )


@pytest.fixture
async def catalog(tmp_path):
    async with open_store(create_config(tmp_path, "a")) as store:
        catalog = Catalog(store)
        await catalog.start()
        yield catalog
        await catalog.close()


@contextlib.asynccontextmanager
async def run_membership(config, catalog):
    membership = Membership(config, catalog)
    assert not await catalog.transact(membership.fence, {})
    task = asyncio.create_task(membership.run())
    try:
        await wait_until_async(lambda: membership.is_registered)
        yield membership
    finally:
        await cancel_tasks([task])


async def test_oldest_registration_leads_until_it_retires_or_stops(tmp_path, catalog):
    async with run_membership(create_config(tmp_path, "b"), catalog) as first:
        async with run_membership(create_config(tmp_path, "a"), catalog) as second:
            assert (first.is_leader, second.is_leader) == (True, False)
            await catalog.transact({}, {(RetirementRecord, "b"): RetirementRecord()})
            await wait_until_async(lambda: second.is_leader)
            assert catalog.get(CoordinatorRecord, "b").is_retiring
            assert not first.is_leader
            fence = second.fence
            assert await catalog.transact(fence, {})
        assert not await catalog.transact(fence, {})
        assert list(catalog.get_all(CoordinatorRecord)) == ["b"]


async def test_restart_replaces_the_old_registration(tmp_path, catalog):
    config, key = create_config(tmp_path, "a"), (CoordinatorRecord, "a")
    lease_id = await catalog.store.grant_lease(3600)
    record = CoordinatorRecord(name="a", endpoint=config.endpoint, shard_count=1)
    old_revision = await catalog.commit_writes({}, {key: record}, lease_id)
    async with run_membership(config, catalog) as membership:
        await catalog.store.revoke_lease(lease_id)
        assert not await catalog.transact({key: old_revision}, {})
        assert await catalog.transact(membership.fence, {})


async def test_eviction_ends_the_fence_and_leads_to_a_new_registration(tmp_path, catalog):
    async with run_membership(create_config(tmp_path, "a"), catalog) as membership:
        old_fence = membership.fence
        assert await catalog.transact(old_fence, {(CoordinatorRecord, "a"): None})
        await wait_until_async(lambda: membership.is_leader)
        assert not await catalog.transact(old_fence, {})
        assert await catalog.transact(membership.fence, {})


async def test_paused_coordinator_loses_its_fence_and_a_crashed_one_is_evicted(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        catalog = await cluster.open_catalog()
        await wait_until_async(lambda: len(catalog.get_all(CoordinatorRecord)) == 3)
        paused = (await cluster.sort_by_leadership())[-1]
        key = (CoordinatorRecord, paused.name)
        old_fence = {key: catalog.get_revision(*key)}
        paused.send_signal(signal.SIGSTOP)
        assert await catalog.wait_until(lambda: catalog.get(*key) is None, TIMEOUT_S)
        paused.send_signal(signal.SIGCONT)
        assert await catalog.wait_until(lambda: catalog.get(*key), TIMEOUT_S)
        assert not await catalog.transact(old_fence, {})

        # With no lease, only eviction can delete this registration.
        key, endpoint = (CoordinatorRecord, "crashed"), cluster.allocate_endpoint()
        connections = []
        server = await asyncio.start_server(
            lambda _, writer: connections.append(writer), "127.0.0.1", endpoint.port
        )
        await catalog.transact({}, {key: CoordinatorRecord(name="crashed", endpoint=endpoint, shard_count=1)})
        await wait_until_async(lambda: len(connections) >= 3)
        assert catalog.get(*key)
        for connection in (server, *connections):
            connection.close()
        assert await catalog.wait_until(lambda: catalog.get(*key) is None, TIMEOUT_S)
