"""Rollbacks and losses of which no running node has a record."""

import asyncio
import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec.structs import replace

from privmm import InvalidInputError
from privmm.coding.parameters import Code, Partition
from privmm.config import EtcdConfig
from privmm.coordinator.control.access.policy import FOUNDER_TIMEOUT_S, wait_for_founders
from privmm.coordinator.control.access.versions import VersionChecker
from privmm.coordinator.control.jobs import holders
from privmm.coordinator.control.supervisor import retry_until_available
from privmm.coordinator.messages import HOLDER_ID_BYTES
from privmm.deploy.coordinator import open_store
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.enrollment import join_cluster
from privmm.errors import ClusterUnavailableError
from privmm.metadata.access_records import get_policy
from privmm.metadata.access_state import COORDINATOR_FILE_NAME, load_access_state
from privmm.metadata.catalog import Catalog
from privmm.metadata.etcd.gateway import EtcdGateway
from privmm.metadata.records import SharingSetRecord
from privmm.protocol.enrollment_api import JOIN_PATH, CertificateRequest
from privmm.protocol.identity import ISSUER_KEY_FILE_NAME, load_identity
from tests.cluster.support import list_worker_names, start_cluster
from tests.deploy.helpers import enroll_node, send_request
from tests.deploy.test_access_merges import start_coordinator, write_policy_file
from tests.deploy.test_join import create_tokens
from tests.deploy.test_policy import catalog, create_config
from tests.deploy.test_rollback import (
    external_etcd,
    restore_disks,
    save_disks,
    start_nodes,
    stop_nodes,
)
from tests.metadata.etcd_cluster import EtcdCluster
from tests.metadata.test_etcd_operations import has_all_voters
from tests.waiting import wait_until, wait_until_async

__all__ = ["catalog", "external_etcd"]


@contextlib.contextmanager
def restore_images_afterwards(cluster):
    nodes = cluster.coordinators
    stop_nodes(nodes)
    save_disks(nodes)
    start_nodes(cluster, nodes)
    yield
    stop_nodes(nodes)
    restore_disks(nodes, ".")
    start_nodes(cluster, nodes)


@contextlib.asynccontextmanager
async def open_catalog(config):
    async with open_store(config) as store, contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((opened := Catalog(store)).close)
        await retry_until_available(opened.start)
        yield opened


def is_token_accepted(token, directory):
    try:
        join_cluster(decode_token(token), Path(directory))
    except InvalidInputError as error:
        if "already used" not in str(error):
            raise
        return False
    return True


def test_token_of_a_running_worker_stays_used_after_an_image_restore(run_cli, start_cli):
    with start_cluster(0, 1) as cluster:
        client, [token] = cluster.connect(), create_tokens(run_cli, "night", "-d", cluster.data_directory)
        with restore_images_afterwards(cluster):
            start_cli("worker", "run", "--join", token, "--memory", "64MiB", "--disk", 0)
            wait_until(lambda: list_worker_names(client, "active") == {"night"})
        wait_until(lambda: list_worker_names(client, "active") == {"night"})
        assert not is_token_accepted(token, "second")


def test_image_restore_without_running_workers_serves_no_revoked_client_or_used_token(run_cli):
    with start_cluster(1, 1) as cluster:
        client, [node] = cluster.connect(), cluster.coordinators
        alice = enroll_node(run_cli, cluster, "client", "alice")
        [token] = create_tokens(run_cli, "-d", cluster.data_directory)
        stop_nodes(cluster.workers)
        with restore_images_afterwards(cluster):
            join_cluster(decode_token(token), Path("first"))
            client.revoke_certificate(load_identity(alice / "credential").serial)
            client.exclude_worker("worker-0")
            client.set_policy(collusion_threshold=2)
        assert client.get_policy().collusion_threshold == 2
        port, decoded = node.config.endpoint.port, decode_token(token)
        decoded.write_credential(Path())
        public_key = decoded.key.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
        assert send_request(alice / "credential", port, "GET", "/v1/matrices")[0] == 403
        request = msgspec.json.encode(CertificateRequest(public_key))
        status, body = send_request(Path(), port, "POST", JOIN_PATH, request)
        assert status == 503 and b"privmm cluster confirm-access" in body


@pytest.mark.parametrize("timeout_s", [FOUNDER_TIMEOUT_S, 0])
async def test_two_stale_coordinators_do_not_serve_an_empty_external_etcd(
    catalog, tmp_path, monkeypatch, timeout_s
):
    monkeypatch.setattr("privmm.coordinator.control.access.policy.FOUNDER_TIMEOUT_S", timeout_s)
    etcd = EtcdConfig(credential_directory="credential", external_urls=["https://127.0.0.1:1"])
    *stale_configs, current_config = (
        write_policy_file(replace(create_config(name, 2), etcd=etcd), tmp_path / name, threshold, changed_at)
        for name, threshold, changed_at in (("a", 2, 1.0), ("b", 2, 1.0), ("c", 30, 2.0))
    )
    for config in stale_configs:
        await start_coordinator(config, catalog)
    wait = asyncio.create_task(wait_for_founders(stale_configs[0], catalog))
    if timeout_s == 0:  # c stays down. A client that saw its policy precedes each request with that version.
        stale_configs[0].credential_directory.joinpath(ISSUER_KEY_FILE_NAME).write_text("key")
        lost_store = Mock(get_all=lambda _: {})
        record = load_access_state(current_config.credential_directory / COORDINATOR_FILE_NAME).policy_record
        lost_store.get = lambda record_type, _: record if isinstance(record, record_type) else None
        version = VersionChecker(stale_configs[0], lost_store).encode_current_version()
        await VersionChecker(stale_configs[0], catalog).check_versions([version], "alice")
    is_serving = bool((await asyncio.wait([wait], timeout=2))[0])
    serves_stale_policy = is_serving and get_policy(catalog).collusion_threshold != 30
    await start_coordinator(current_config, catalog)
    await wait
    assert (serves_stale_policy, get_policy(catalog).collusion_threshold) == (False, 30)


def create_sharing_set():
    partition = Partition(Code(1, 1, 1, 1, 1, 1), "a", False, (0, 1), (0, 1), 1)
    return SharingSetRecord(
        id="s",
        matrix_id="m",
        partition=partition,
        expires_at=time.time() + 3600,
        keys=bytes(32),
        holder_limit=1,
    )


async def test_restore_within_a_short_outage_loses_no_holder(external_etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(holders, "MAX_CONTACT_GAP_S", 3600.0)  # The outage is shorter on any machine.
    etcd = EtcdConfig(
        credential_directory=external_etcd.credential_directory, external_urls=[external_etcd.url]
    )
    config = replace(create_config("a", 1), etcd=etcd, data_directory=tmp_path / "a")

    async def add_holder():
        async with open_catalog(replace(config, name="b")) as other:
            await holders.add_holders(other, "s", [bytes(HOLDER_ID_BYTES)])
            if not holders.count_holders(other.get(SharingSetRecord, "s")):
                pytest.fail("add_holders stored no holder")

    async with open_catalog(config) as cut_off:
        witness = holders.HistoryWitness(config, cut_off, None)
        await witness.confirm_history()
        await cut_off.transact({}, {(SharingSetRecord, "s"): create_sharing_set()})
        # These calls block the event loop, so `cut_off` receives nothing.
        external_etcd.save_disk()
        with ThreadPoolExecutor() as executor:
            executor.submit(asyncio.run, add_holder()).result()
        external_etcd.restore_disk()
        has_diverged = cut_off.store.history.has_diverged
        while not has_diverged.is_set():
            with contextlib.suppress(ClusterUnavailableError):
                await witness.confirm_history()
                break
        assert has_diverged.is_set() or cut_off.get(SharingSetRecord, "s") is None


@pytest.mark.parametrize("lists_all_members", [True, False])
async def test_failover_within_an_external_etcd_keeps_the_sharings(tmp_path, monkeypatch, lists_all_members):
    monkeypatch.setattr(holders, "MAX_CONTACT_GAP_S", 3600.0)
    monkeypatch.setattr("privmm.metadata.etcd.gateway.REQUEST_TIMEOUT_S", 60.0)
    monkeypatch.setattr("privmm.metadata.etcd.processes.REQUEST_TIMEOUT_S", 60.0)
    async with EtcdCluster(tmp_path) as etcd:
        await etcd.start_nodes()
        await wait_until_async(lambda: has_all_voters(etcd))
        leader, *_ = await etcd.sort_by_leadership()
        listed_nodes = etcd.nodes if lists_all_members else [leader]  # The other members are discovered.
        config = etcd.create_config("a", {}, [node.client_url for node in listed_nodes])
        async with open_catalog(config) as mirror:
            witness = holders.HistoryWitness(config, mirror, None)
            await retry_until_available(witness.confirm_history)
            await mirror.transact({}, {(SharingSetRecord, "s"): create_sharing_set()})
            await ((await etcd.sort_by_leadership())[0] if lists_all_members else leader).kill()
            while not mirror.store.ended_watch_count:
                await retry_until_available(mirror.synchronize)
            with pytest.raises(ClusterUnavailableError):
                witness.check_contact()
            await asyncio.wait_for(retry_until_available(witness.confirm_history), 120)
            assert mirror.get(SharingSetRecord, "s")


async def test_load_balancer_before_an_external_etcd_keeps_the_sharings(external_etcd, tmp_path, monkeypatch):
    monkeypatch.setattr(holders, "MAX_CONTACT_GAP_S", 3600.0)
    monkeypatch.setattr(holders, "_START_TIME_INTERVAL_S", -1.0)
    monkeypatch.setattr(holders.HistoryWitness, "_has_watch_ended", lambda _: False)
    page = b'\netcd_server_id{server_id="%d"} 1\nprocess_start_time_seconds %d\n'
    pages = itertools.cycle(page % (index, index) for index in range(3))
    monkeypatch.setattr(EtcdGateway, "fetch_page", AsyncMock(side_effect=pages))
    etcd = EtcdConfig(
        credential_directory=external_etcd.credential_directory, external_urls=[external_etcd.url]
    )
    config = replace(create_config("a", 1), etcd=etcd, data_directory=tmp_path / "a")
    async with open_catalog(config) as mirror:
        witness = holders.HistoryWitness(config, mirror, None)
        await witness.confirm_history()
        await mirror.transact({}, {(SharingSetRecord, "s"): create_sharing_set()})
        for _ in range(4):
            await witness.confirm_history()
        assert mirror.get(SharingSetRecord, "s")
