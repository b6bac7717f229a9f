"""A damaged leader sends its database to a second member, and no coordinator serves that majority."""

import asyncio
import contextlib
import mmap
import signal

import pytest

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import EtcdError, RangeReply, Reply, StatusReply
from privmm.metadata.etcd.router import PROBE_READ
from privmm.metadata.records import ExclusionRecord
from privmm.metadata.store import Write
from tests.metadata.etcd_cluster import TIMEOUT_S, flip_database_bits
from tests.metadata.external_etcd import create_members, open_external_store
from tests.metadata.test_etcd_damage import hide_last_entries
from tests.metadata.test_etcd_majority import FLIPPED_KEY, RECORD, Cluster
from tests.waiting import wait_until_async


@pytest.fixture
async def cluster(tmp_path):
    members = create_members(tmp_path, 3)
    async with contextlib.AsyncExitStack() as stack:
        for member in members:
            member.options["snapshot-count"] = 100
            stack.enter_context(member)
        started = Cluster(members, stack)
        await wait_for_members(started)
        yield started


async def wait_for_members(cluster):
    for member in cluster.members:
        await wait_until_async(lambda url=member.url: cluster.gateway.find_quorum([url], PROBE_READ, 1))


async def copy_damaged_database(cluster, damage=lambda: None):
    """The last member falls over 5,000 log entries behind, so the leader sends it its database."""
    gateway, url = cluster.gateway, cluster.damaged.url

    async def append_log_entries():
        for _ in range(85):
            with contextlib.suppress(EtcdError):
                await gateway.post(url, "kv/deleterange", {"key": b"x"}, Reply, TIMEOUT_S)

    async def is_damaged_member_leader():
        status = await gateway.post(url, "maintenance/status", {}, StatusReply, TIMEOUT_S)
        with contextlib.suppress(EtcdError):
            request = {"targetID": status.header.member_id}
            await gateway.post(cluster.members[1].url, "maintenance/transfer-leadership", request, Reply)
        return status.leader == status.header.member_id

    with cluster.members[2].stop_temporarily():
        await wait_until_async(is_damaged_member_leader)
        await asyncio.gather(*(append_log_entries() for _ in range(64)))
        await wait_until_async(is_damaged_member_leader)
        await gateway.post(url, "maintenance/hash", {}, Reply, TIMEOUT_S)  # It commits the database.
        damage()
    await wait_for_members(cluster)


async def count_holders(cluster, key):
    request = {"key": key.encode()}
    posts = [cluster.gateway.post(item.url, "kv/range", request, RangeReply, 60) for item in cluster.members]
    return [len(reply.kvs) for reply in await asyncio.gather(*posts)]


async def test_write_that_the_leader_missed_is_not_lost(cluster, monkeypatch):
    intact = cluster.members[1]
    async with open_external_store(intact) as store:
        assert await store.transact({FLIPPED_KEY: await cluster.flip_revision()}, [Write("data/kept", b"x")])
    await copy_damaged_database(cluster)
    assert await count_holders(cluster, "data/kept") == [0, 1, 0]
    with pytest.raises(ClusterUnavailableError, match=f"{intact.url} holds a write"):
        await cluster.open_catalog()

    # Without the intact member nothing shows the loss. Its return stops the coordinator.
    monkeypatch.setattr("privmm.metadata.etcd.lost_writes.LOST_WRITE_TIMEOUT_S", 0.0)
    intact.send_signal(signal.SIGSTOP)
    catalog = await cluster.open_catalog()
    assert await catalog.transact({}, {(ExclusionRecord, "worker"): RECORD})
    intact.send_signal(signal.SIGCONT)
    await asyncio.wait_for(catalog.store.history.has_diverged.wait(), TIMEOUT_S)
    with pytest.raises(ClusterUnavailableError, match=f"{intact.url} holds a write"):
        await catalog.synchronize()

    # The step in the error message recovers the write.
    for member in cluster.members:
        member.kill()
    intact.options["force-new-cluster"] = True
    intact.start()
    assert "data/kept" in {
        entry.key for entry in (await (await cluster.open_store([intact.url])).read_all())[0]
    }


async def test_record_that_the_leader_hides_is_not_lost(cluster):
    def hide_record():
        with cluster.damaged.database_path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = hide_last_entries(mapping[:])

    values = [bytes(100)] * 60 + [b"original evidence"] + [bytes(100)] * 60
    async with open_external_store(cluster.damaged) as store:
        await store.transact({}, [Write(f"data/{index}", value) for index, value in enumerate(values)])
    await copy_damaged_database(cluster, hide_record)
    with cluster.damaged.stop_temporarily():  # Its index in memory still lists the record.
        pass
    await wait_for_members(cluster)
    assert await count_holders(cluster, "data/60") == [0, 1, 0]
    with pytest.raises(ClusterUnavailableError, match=f"{cluster.members[1].url} holds a write of 'data/"):
        await cluster.open_catalog()


async def test_refused_write_that_one_member_applied_stops_no_coordinator(cluster):
    store = (await cluster.open_catalog()).store
    assert await store.transact({}, [Write("data/first", b"x")])
    assert (
        await store.transact({FLIPPED_KEY: await cluster.flip_revision() ^ 1}, [Write("data/a", b"")]) is None
    )
    assert await count_holders(cluster, "data/a") == [1, 0, 0]

    async def open_catalog():
        with contextlib.suppress(ClusterUnavailableError):
            return await cluster.open_catalog()

    await wait_until_async(open_catalog)
    assert await store.transact({"data/a": 0}, [Write("data/a", b"x")])


@pytest.mark.xfail(strict=True, raises=ClusterUnavailableError, reason="only the writer knows its outcome")
async def test_refused_write_whose_writer_has_stopped_stops_no_coordinator(cluster):
    """K95."""
    revision = await cluster.flip_revision()
    async with open_external_store(cluster.members[1]) as store:
        assert await store.transact({FLIPPED_KEY: revision ^ 1}, [Write("data/a", b"")]) is None
    assert await count_holders(cluster, "data/a") == [1, 0, 0]
    await cluster.open_catalog()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one member may have lost the record instead")
async def test_deletion_that_two_members_lack_is_not_undone(cluster):
    """K21. Once it is compacted, a hidden deletion leaves the same records as this refused one."""
    revision = await cluster.flip_revision()
    await cluster.apply_conditionally(revision ^ 1, {"request_delete_range": {"key": FLIPPED_KEY.encode()}})
    if await count_holders(cluster, FLIPPED_KEY) != [0, 1, 1]:
        pytest.fail("the members do not differ")
    assert FLIPPED_KEY not in {entry.key for entry in (await (await cluster.open_store()).read_all())[0]}


async def test_flipped_key_on_one_member_stops_no_coordinator(cluster):
    async with open_external_store(cluster.damaged) as store:
        await store.transact({}, [Write("data/filler", bytes(2000))])
    await count_holders(cluster, "data/filler")
    await flip_database_bits(cluster.gateway, cluster.damaged.url, cluster.damaged.database_path, b"history/")
    assert await (await cluster.open_catalog()).transact({}, {(ExclusionRecord, "worker"): RECORD})


async def test_member_that_holds_a_lost_write_is_not_replaceable(cluster):
    """A hosted member that is replaceable deletes its database."""
    intact = cluster.members[1]
    async with open_external_store(intact) as store:
        assert await store.transact({FLIPPED_KEY: await cluster.flip_revision()}, [Write("data/kept", b"x")])
    store = await cluster.open_store()

    async def is_replaceable(member):
        status = await cluster.gateway.post(member.url, "maintenance/status", {}, StatusReply, TIMEOUT_S)
        store._router.report_diverged_members({status.header.member_id})
        return await store.lost_writes.is_replaceable(member.url, status.header.member_id)

    await wait_until_async(lambda: is_replaceable(cluster.damaged))
    await copy_damaged_database(cluster)
    assert not await is_replaceable(intact)
