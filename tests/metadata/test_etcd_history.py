"""A store client notices every history that lacks a write which it has seen, and no other."""

import asyncio
import contextlib
import signal

import msgspec
import pytest

from privmm.errors import ClusterUnavailableError
from privmm.metadata.catalog import Catalog
from privmm.metadata.etcd import watch as etcd_watch
from privmm.metadata.etcd.gateway import ALL_KEYS, Reply
from privmm.metadata.records import RevocationRecord
from privmm.metadata.store import Write
from tests.metadata.etcd_cluster import TIMEOUT_S, EtcdCluster
from tests.metadata.external_etcd import ExternalEtcd, open_external_store


@pytest.fixture
def etcd(tmp_path):
    with ExternalEtcd(tmp_path) as started:
        yield started


@pytest.fixture
async def open_catalog(etcd):
    async with contextlib.AsyncExitStack() as stack:

        async def open_next_catalog():
            catalog = Catalog(await stack.enter_async_context(open_external_store(etcd)))
            await catalog.start()
            stack.push_async_callback(catalog.close)
            return catalog

        yield open_next_catalog


async def write_records(catalog, names):
    for name in names:
        assert await catalog.transact({}, {(RevocationRecord, name): RevocationRecord(revoked_at=1.0)})


@contextlib.contextmanager
def delay_new_watches(catalog):
    """As in a paused coordinator, which others overtake."""
    open_response, resumed = catalog.store._router.gateway.open_response, asyncio.Event()

    async def open_after_delay(url, path, body):
        if path == "watch":
            await resumed.wait()
        return await open_response(url, path, body)

    catalog.store._router.gateway.open_response = open_after_delay
    yield
    resumed.set()


async def compact_history(catalog):
    request = {"revision": await catalog.store.get_revision(), "physical": True}
    await catalog.store._router.post_with_retries("kv/compaction", request, Reply)


async def check_divergence(catalog):
    await asyncio.wait_for(catalog.store.history.has_diverged.wait(), TIMEOUT_S)
    with pytest.raises(ClusterUnavailableError, match="has lost writes"):
        await catalog.synchronize()


@pytest.mark.parametrize(
    ("later_names", "is_empty"), [("", False), ("bc", False), ("uvwxyz", False), ("", True), ("uvwxyz", True)]
)
async def test_restore_is_noticed_however_many_writes_follow(etcd, open_catalog, later_names, is_empty):
    """Repeating the lost writes, "bc", gives the same records at the same revisions."""
    catalog = await open_catalog()
    await write_records(catalog, "a")
    if not is_empty:
        etcd.save_disk()
    await write_records(catalog, "bc")
    with delay_new_watches(catalog):
        etcd.restore_disk()
        await write_records(await open_catalog(), later_names)
    await check_divergence(catalog)
    assert set(catalog.get_all(RevocationRecord)) == set("abc")


async def test_restore_with_a_raised_and_compacted_revision_is_noticed(etcd, open_catalog):
    """As after `etcdutl snapshot restore --bump-revision --mark-compacted`."""
    catalog = await open_catalog()
    await write_records(catalog, "a")
    etcd.save_disk()
    await write_records(catalog, "b")
    with delay_new_watches(catalog):
        etcd.restore_disk()
        other = await open_catalog()
        for _ in range(10):
            await other.store._router.post_with_retries("kv/put", {"key": b"other"}, Reply)
        await compact_history(other)
    await check_divergence(catalog)


@pytest.mark.parametrize("is_lost_write_own", [True, False])
async def test_restore_is_noticed_after_later_writes_and_a_compaction(etcd, open_catalog, is_lost_write_own):
    catalog = await open_catalog()
    writer = catalog if is_lost_write_own else await open_catalog()
    await write_records(writer, "a")
    etcd.save_disk()
    await write_records(writer, "b")
    await catalog.synchronize()
    checkpoint = catalog.store.get_checkpoint()
    with delay_new_watches(catalog):
        etcd.restore_disk()
        await write_records(other := await open_catalog(), "uvwxyz")
        await compact_history(other)
        with pytest.raises(ClusterUnavailableError, match="has lost writes"):
            await write_records(catalog, "c")
    await check_divergence(catalog)
    assert not await other.store.includes_checkpoint(checkpoint)
    assert await other.store.includes_checkpoint(other.store.get_checkpoint())


async def test_deletion_of_all_keys_does_not_reach_the_mirror(open_catalog):
    catalog = await open_catalog()
    await write_records(catalog, "a")
    await catalog.store._router.post_with_retries("kv/deleterange", ALL_KEYS, Reply)
    await check_divergence(catalog)
    assert set(catalog.get_all(RevocationRecord)) == {"a"}


async def test_mirror_is_loaded_again_if_the_watch_skips_a_revision(open_catalog, monkeypatch):
    catalog, parse_changes = await open_catalog(), etcd_watch._parse_changes

    def drop_revision(line, revision):
        entries = parse_changes(line, revision)
        skipped_revisions = {entry.revision for entry in entries if entry.key == "revocations/a"}
        return [entry for entry in entries if entry.revision not in skipped_revisions]

    monkeypatch.setattr(etcd_watch, "_parse_changes", drop_revision)
    value = msgspec.msgpack.encode(RevocationRecord(revoked_at=1.0))
    await catalog.store.transact({}, [Write("revocations/a", value)])
    await write_records(catalog, "b")
    assert set(catalog.get_all(RevocationRecord)) == set("ab")


async def test_nothing_is_written_to_a_restored_store(etcd, open_catalog):
    catalog = await open_catalog()
    etcd.save_disk()
    await write_records(catalog, "a")
    with delay_new_watches(catalog):
        etcd.restore_disk()
        with pytest.raises(ClusterUnavailableError, match="has lost writes"):
            await write_records(catalog, "b")
    assert not (await open_catalog()).get_all(RevocationRecord)


async def test_restore_is_noticed_if_the_watch_stays_open(etcd, open_catalog):
    """A machine that is replaced closes no connection. Here the watch stays with the former etcd."""
    catalog = await open_catalog()
    await write_records(catalog, "a")
    with ExternalEtcd(etcd.directory / "replacement", etcd.authority) as replacement:
        gateway = catalog.store._router.gateway
        open_response = gateway.open_response
        gateway.open_response = lambda _, *arguments: open_response(replacement.url, *arguments)
        await catalog.store.grant_lease(60)
        await check_divergence(catalog)


@pytest.mark.parametrize("is_compacted", [False, True])
async def test_restart_without_loss_raises_no_alarm(etcd, open_catalog, is_compacted):
    catalog = await open_catalog()
    await write_records(catalog, "a")
    with delay_new_watches(catalog):
        etcd.save_disk()
        etcd.restore_disk()
        await write_records(other := await open_catalog(), "bc")
        if is_compacted:
            await compact_history(other)
    await write_records(catalog, "d")
    assert set(catalog.get_all(RevocationRecord)) == set("abcd")
    assert not catalog.store.history.has_diverged.is_set()


async def test_lagging_members_and_failovers_under_load_raise_no_alarm(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        await cluster.start_nodes()
        catalogs, names = [], set()
        for node in cluster.nodes:
            cluster.members = {node.name: node.config.endpoint} | cluster.members
            catalogs.append(await cluster.open_catalog())

        async def write_batch(prefix):
            batches = [[f"{prefix}-{index}-{step}" for step in range(20)] for index in range(6)]
            await asyncio.gather(*map(write_records, catalogs * 2, batches))
            names.update(*batches)

        for node in await cluster.sort_by_leadership():
            load = asyncio.create_task(write_batch(f"paused-{node.name}"))
            node.send_signal(signal.SIGSTOP)
            await load
            node.send_signal(signal.SIGCONT)
            for catalog in catalogs:  # The next requests go to the member that lags.
                router = catalog.store._router
                router._set_route(router._route._replace(url=node.client_url))
            await write_batch(f"resumed-{node.name}")
        leader = (await cluster.sort_by_leadership())[0]
        await asyncio.gather(write_batch("killed"), leader.kill())
        for catalog in catalogs:
            await catalog.synchronize()
            assert set(catalog.get_all(RevocationRecord)) == names


async def test_first_snapshot_survives_a_compaction_of_its_revision(etcd, monkeypatch):
    async with open_external_store(etcd) as store:
        await store.transact({}, [Write("data/first", b"1")])
        check_members = store.lost_writes.check_members

        async def compact_history():
            monkeypatch.setattr(store.lost_writes, "check_members", check_members)
            revision = await store.transact({}, [Write("data/second", b"2")])
            await store._router.post_once("kv/compaction", {"revision": revision, "physical": True}, Reply)

        monkeypatch.setattr(store.lost_writes, "check_members", compact_history)
        entries, _ = await store.read_all()
        assert {"data/first", "data/second"} <= {entry.key for entry in entries}
