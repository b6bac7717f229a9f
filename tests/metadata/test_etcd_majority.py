"""One member of an external etcd is damaged, frozen or unreachable, and every result is the majority's."""

import contextlib
import signal
from unittest.mock import Mock

import pytest

from privmm.coordinator.reports import find_metadata_error
from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.checksums import encode_record
from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, RangeReply, Reply
from privmm.metadata.etcd.router import PROBE_READ
from privmm.metadata.records import ExclusionRecord
from privmm.metadata.store import Write
from tests.metadata.etcd_cluster import TIMEOUT_S, flip_database_bits, flip_revision_bit
from tests.metadata.external_etcd import ExternalEtcd, create_members, open_external_store
from tests.waiting import wait_until_async

RECORD = ExclusionRecord(worker_name="worker", excluded_at=1.0, evidence="original evidence")
FLIPPED_KEY = "data/flipped"


class Cluster:
    """Stores send their writes to `damaged` first."""

    def __init__(self, members, stack):
        self.members, self.damaged, self.stack = members, members[0], stack
        self.gateway = EtcdGateway(self.damaged.credential_directory)
        stack.push_async_callback(self.gateway.close)

    async def open_store(self, urls=None):
        return await self.stack.enter_async_context(open_external_store(self.damaged, urls))

    async def open_catalog(self):
        catalog = Catalog(await self.open_store())
        await catalog.start()
        self.stack.push_async_callback(catalog.close)
        return catalog

    async def flip_revision(self, key=FLIPPED_KEY):
        return await flip_revision_bit(
            self.gateway, self.damaged.url, self.damaged.database_path, key.encode()
        )

    async def apply_conditionally(self, revision, operation):
        """Only the members on which FLIPPED_KEY has `revision` apply `operation`."""
        comparison = {"key": FLIPPED_KEY.encode(), "target": "MOD", "mod_revision": revision}
        request = {"compare": [comparison], "success": [operation]}
        return (
            await self.gateway.post(self.members[1].url, "kv/txn", request, Reply, TIMEOUT_S)
        ).header.revision

    async def read_intact_revisions(self, key):
        request = {"key": key.encode()}
        reply = await self.gateway.post(self.members[1].url, "kv/range", request, RangeReply, TIMEOUT_S)
        return [item.mod_revision for item in reply.kvs]


@pytest.fixture
async def cluster(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        started = Cluster([stack.enter_context(member) for member in create_members(tmp_path, 3)], stack)
        for member in started.members:
            await wait_until_async(lambda url=member.url: started.gateway.find_quorum([url], PROBE_READ, 1))
        yield started


@pytest.mark.parametrize("has_watch", [True, False])
async def test_confirmed_writes_are_on_the_intact_members(cluster, has_watch):
    store = (await cluster.open_catalog()).store if has_watch else await cluster.open_store()
    await cluster.flip_revision("etcd/epoch")
    for key in ("data/a", "data/b", "data/c"):
        revision = await store.transact({key: 0}, [Write(key, b"x")])
        assert await cluster.read_intact_revisions(key) == [revision]


@pytest.mark.parametrize("value", [b"x", None], ids=["put", "delete"])
async def test_comparison_has_the_result_of_the_majority(cluster, value):
    stores = [await cluster.open_store() for _ in range(2)]
    revision, writes = await cluster.flip_revision(), [Write(FLIPPED_KEY, value)]
    assert await stores[0].transact({FLIPPED_KEY: revision ^ 1}, writes) is None
    assert await cluster.read_intact_revisions(FLIPPED_KEY) == [revision]
    new_revision = await stores[1].transact({FLIPPED_KEY: revision}, writes)
    assert new_revision > revision
    assert await cluster.read_intact_revisions(FLIPPED_KEY) == ([new_revision] if value else [])


async def test_member_that_missed_a_write_answers_no_read(cluster):
    catalog, key = await cluster.open_catalog(), "exclusions/worker"
    put = {"request_put": {"key": key.encode(), "value": encode_record(key, RECORD)}}
    revision = await cluster.apply_conditionally(await cluster.flip_revision(), put)
    assert await (await cluster.open_store()).get_revision() >= revision
    await catalog.synchronize()
    assert catalog.get(ExclusionRecord, "worker") == RECORD


async def test_deletion_on_one_member_reaches_no_mirror(cluster):
    catalog, changes = await cluster.open_catalog(), []
    await catalog.transact({}, {(ExclusionRecord, "worker"): RECORD})
    catalog.subscribe(lambda _, name, record: changes.append(name))
    deletion = {"request_delete_range": {"key": b"exclusions/worker"}}
    await cluster.apply_conditionally(await cluster.flip_revision() ^ 1, deletion)
    await catalog.synchronize()
    assert (await cluster.open_catalog()).get(ExclusionRecord, "worker") == RECORD
    assert await catalog.transact({}, {(ExclusionRecord, "later"): RECORD})
    assert changes == ["later"]
    header = (
        await cluster.gateway.post(cluster.damaged.url, "kv/range", PROBE_READ, Reply, TIMEOUT_S)
    ).header
    await wait_until_async(lambda: catalog.store.diverged_member_ids == [f"{int(header.member_id):x}"])
    assert f"etcd member {int(header.member_id):x} differs" in await find_metadata_error(
        Mock(catalog=catalog)
    )


async def test_corrupt_value_is_outvoted_and_is_never_read_without_a_majority(cluster, monkeypatch):
    # bbolt can serve a bucket of under 1 KiB from a copy in memory, which a flip in the file misses.
    key = "exclusions/worker"
    writes = [Write("data/filler", bytes(2000)), Write(key, encode_record(key, RECORD))]
    await (await cluster.open_store()).transact({}, writes)
    await cluster.gateway.post(cluster.damaged.url, "kv/range", PROBE_READ, Reply, TIMEOUT_S)
    await flip_database_bits(
        cluster.gateway, cluster.damaged.url, cluster.damaged.database_path, b"original "
    )
    catalog = await cluster.open_catalog()
    assert catalog.get(ExclusionRecord, "worker") == RECORD
    cluster.members[2].kill()
    monkeypatch.setattr("privmm.metadata.etcd.router.OPERATION_TIMEOUT_S", 2.0)
    with pytest.raises(ClusterUnavailableError):
        await catalog.store.read_all()
    assert not catalog.store.history.has_diverged.is_set()


async def test_two_urls_of_one_member_are_one_vote(cluster, monkeypatch):
    url = cluster.damaged.url
    store, open_response = await cluster.open_store([url, f"{url}/."]), EtcdGateway.open_response

    async def refuse_other_members(gateway, target_url, *arguments):
        if not target_url.startswith(url):
            raise EtcdError(f"{target_url}: refused")
        return await open_response(gateway, url, *arguments)

    monkeypatch.setattr(EtcdGateway, "open_response", refuse_other_members)
    monkeypatch.setattr("privmm.metadata.etcd.router.OPERATION_TIMEOUT_S", 1.0)
    for operation in (store.get_revision, lambda: store.transact({}, [Write("data/a", b"x")])):
        with pytest.raises(ClusterUnavailableError, match="no quorum"):
            await operation()


async def test_frozen_member_stops_no_operation(cluster):
    catalog = await cluster.open_catalog()
    cluster.members[1].send_signal(signal.SIGSTOP)
    for index in range(20):
        assert await catalog.transact({}, {(ExclusionRecord, str(index)): RECORD})
        await catalog.synchronize()
    assert len((await cluster.open_catalog()).get_all(ExclusionRecord)) == 20


async def test_write_is_repeated_after_too_many_requests(tmp_path, monkeypatch):
    post, errors = EtcdGateway.post, [EtcdError("etcdserver: too many requests", 8)]

    async def refuse_first_write(gateway, url, path, body, *arguments):
        if "compare" in body and errors:
            raise errors.pop()
        return await post(gateway, url, path, body, *arguments)

    monkeypatch.setattr(EtcdGateway, "post", refuse_first_write)
    with ExternalEtcd(tmp_path) as etcd:
        async with open_external_store(etcd) as store:
            assert await store.transact({"data/a": 0}, [Write("data/a", b"x")])
    assert not errors


@pytest.mark.parametrize("has_watch", [True, False])
async def test_member_decides_alone_only_while_it_is_the_only_voter(cluster, monkeypatch, has_watch):
    """K21. The list of voters is from before the other two were added."""
    monkeypatch.setattr("privmm.metadata.etcd.router.MEMBER_LIST_INTERVAL_S", 3600.0)
    store = (await cluster.open_catalog()).store if has_watch else await cluster.open_store()
    revision = await cluster.flip_revision()
    reply = await cluster.gateway.post(cluster.damaged.url, "kv/range", PROBE_READ, RangeReply, TIMEOUT_S)
    store._router.voter_ids = {reply.header.member_id}
    assert await store.transact({FLIPPED_KEY: revision ^ 1}, [Write("data/refused", b"x")]) is None
