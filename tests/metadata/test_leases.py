"""A registration outlasts a silence under a large load, and ends soon under a light one."""

import asyncio
import contextlib
import signal
import time
from types import SimpleNamespace

from msgspec.structs import replace

from privmm.coordinator.control.membership import leases
from privmm.errors import ClusterUnavailableError
from privmm.metadata.records import CoordinatorRecord, JobRecord, LivenessRecord
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster
from tests.metadata.test_membership import catalog, create_config, run_membership  # noqa: F401
from tests.waiting import wait_until_async

NIGHT_JOB = JobRecord(
    id="job",
    run_id="run",
    a_id="a",
    b_id="b",
    shape=(200_000, 20_000, 4_000),
    magnitude_bits=48,
    submitted_at=0.0,
    deadline_at=1.0,
)


async def test_short_lease_ends_a_registration_only_under_a_light_load(tmp_path):
    """The revocation of the short lease stands for a silence of over 4 s, and needs no timing."""
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        mirror = await cluster.open_catalog()
        node = (await cluster.sort_by_leadership())[-1]
        key = (CoordinatorRecord, node.name)
        await wait_until_async(lambda: len(mirror.get_all(CoordinatorRecord)) == 3)
        short_lease_id, fence = (
            mirror.get(LivenessRecord, node.name).lease_id,
            {key: mirror.get_revision(*key)},
        )

        await mirror.transact({}, {(JobRecord, "job"): NIGHT_JOB})
        await wait_until_async(lambda: mirror.get(LivenessRecord, node.name).lease_id != short_lease_id)
        long_lease_id = mirror.get(LivenessRecord, node.name).lease_id
        await mirror.store.revoke_lease(short_lease_id)
        assert await mirror.transact(fence, {(JobRecord, "job"): None})
        await wait_until_async(lambda: mirror.get(LivenessRecord, node.name).lease_id != long_lease_id)
        assert await mirror.transact(fence, {})

        node.send_signal(signal.SIGSTOP)

        async def is_evicted():
            assert await mirror.store.renew_lease(long_lease_id)
            return mirror.get(*key) is None

        await wait_until_async(is_evicted)
        node.send_signal(signal.SIGCONT)
        assert await mirror.wait_until(lambda: mirror.get(*key), TIMEOUT_S)
        assert not await mirror.transact(fence, {})


async def test_registration_of_an_earlier_version_needs_no_liveness_record(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        mirror, endpoint, connections = await cluster.open_catalog(), cluster.allocate_endpoint(), []
        server = await asyncio.start_server(
            lambda _, writer: connections.append(writer), endpoint.host, endpoint.port
        )
        with contextlib.closing(server):
            key = (CoordinatorRecord, "earlier")
            await mirror.transact(
                {}, {key: CoordinatorRecord(name="earlier", endpoint=endpoint, shard_count=1)}
            )
            await wait_until_async(lambda: len(connections) >= 3)
            await mirror.synchronize()
            assert mirror.get(*key)
            for connection in connections:
                connection.close()


async def test_load_counts_jobs_from_before_the_start_until_they_end(tmp_path, catalog):  # noqa: F811
    await catalog.transact({}, {(JobRecord, "job"): NIGHT_JOB})
    async with run_membership(create_config(tmp_path, "a"), catalog) as membership:
        assert membership.leases.select_lease().ttl_s == leases.LONG_TTL_S
        await catalog.transact({}, {(JobRecord, "job"): replace(NIGHT_JOB, state="failed")})
        assert membership.leases.select_lease().ttl_s == leases.SHORT_TTL_S


async def test_leadership_ends_within_5_s_of_losing_the_store(tmp_path, catalog, monkeypatch):  # noqa: F811
    async def fail_request(*_):
        raise ClusterUnavailableError("the metadata store does not answer")

    clock = SimpleNamespace(now=time.monotonic())
    monkeypatch.setattr(leases, "time", SimpleNamespace(monotonic=lambda: clock.now))
    async with run_membership(create_config(tmp_path, "a"), catalog) as membership:
        await wait_until_async(lambda: membership.is_leader)
        for name in ("renew_lease", "grant_lease"):
            monkeypatch.setattr(catalog.store, name, fail_request)
        clock.now += 5.0
        assert not membership.is_leader
