"""A revocation outlasts the metadata store, and ends the requests that are in flight."""

import asyncio
import contextlib
import http.client
import shutil
import socket
import time

import numpy as np
import psutil
import pytest

import privmm
from privmm.coordinator.api.housekeeping import delete_lapsed_records
from privmm.coordinator.control.access.revocations import list_revocations, store_revocations
from privmm.deploy.deployment import Deployment
from privmm.protocol.identity import load_identity
from privmm.protocol.operations_api import Revocation
from tests.cluster.support import freeze_processes, list_children, patch_nodes
from tests.deploy.helpers import enroll_node, open_request, send_request
from tests.deploy.test_policy import catalog
from tests.waiting import wait_until

__all__ = ["catalog"]
DAY_S = 24 * 3600


def get_status(coordinator, directory):
    return send_request(directory / "credential", coordinator.config.endpoint.port, "GET", "/v1/matrices")[0]


@pytest.mark.parametrize(
    ("revoker", "restored_path"),
    [("command", None), ("api", None), ("api", "data"), ("command", ".")],
)
def test_revocation_and_policy_survive_an_empty_or_old_disk(run_cli, revoker, restored_path):
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        [coordinator], client = cluster.coordinators, cluster.connect()
        alice, bob = (enroll_node(run_cli, cluster, "client", name) for name in ("alice", "bob"))
        coordinator.kill()
        shutil.copytree(coordinator.directory, "old")
        coordinator.start()
        client.set_policy(collusion_threshold=2)
        if revoker == "api":
            client.revoke_certificate(load_identity(alice / "credential").serial)
        else:
            run_cli("credential", "revoke", "client", "alice", "-d", cluster.data_directory)
        coordinator.kill()
        if restored_path:
            shutil.rmtree(coordinator.directory / restored_path)
            shutil.copytree(f"old/{restored_path}", coordinator.directory / restored_path)
        coordinator.restart(wipe=restored_path is None)
        cluster.wait_until_ready()
        if restored_path == ".":
            assert [get_status(coordinator, directory) for directory in (alice, bob)] == [403, 503]
            client.confirm_access()
        assert [get_status(coordinator, directory) for directory in (alice, bob)] == [403, 200]
        data_port = coordinator.config.endpoint.get_data_port(0)
        assert send_request(alice / "credential", data_port, "GET", "/ping")[0] == 403
        assert client.get_policy().collusion_threshold == 2


def test_revocation_survives_the_loss_of_every_etcd_disk(run_cli):
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        alice = enroll_node(run_cli, cluster, "client", "alice")
        serial = load_identity(alice / "credential").serial
        cluster.connect().revoke_certificate(serial)
        paths = [node.config.credential_directory / "access-state.json" for node in cluster.coordinators]
        wait_until(lambda: all(serial in path.read_text() for path in paths))
        for coordinator in cluster.coordinators:
            coordinator.kill()
        for coordinator in cluster.coordinators:
            coordinator.restart(wipe=True)
        cluster.wait_until_ready()
        assert {get_status(coordinator, alice) for coordinator in cluster.coordinators} == {403}


def test_revocation_ends_requests_in_flight(run_cli):
    with privmm.LocalCluster(3, 1, shards_per_coordinator=1) as cluster, contextlib.ExitStack() as stack:
        client, endpoint = cluster.connect(), cluster.coordinators[0].config.endpoint
        credential = enroll_node(run_cli, cluster, "client", "alice") / "credential"

        def start_request(port, *request):
            return stack.enter_context(contextlib.closing(open_request(credential, port, *request)))

        column, row = client.upload(np.ones((4096, 1), np.int8)), client.upload(np.ones((1, 2048), np.int8))
        client.submit(column, row, job_id="large").result(120)
        for worker in cluster.workers:
            worker.kill()
        client.submit(row, client.upload(np.ones((2048, 1), np.int8)), job_id="waiting")
        waiting = start_request(endpoint.port, "GET", "/v1/jobs/waiting/result.npy?wait_s=600")
        download = start_request(endpoint.port, "GET", "/v1/jobs/large/result.npy").getresponse()
        assert download.status == 200  # Its 64 MiB do not fit the sockets' buffers.
        upload = start_request(endpoint.get_data_port(0), "GET", "/ping")
        upload.getresponse().read()
        query = "row_start=0&column_start=0&row_count=1&column_count=100&value_bits=8"
        upload.putrequest("PUT", f"/uploads/m-{'0' * 32}?{query}")
        upload.putheader("Content-Length", "124")
        upload.endheaders(b"x")
        assert send_request(credential, endpoint.get_data_port(0), "GET", "/ping")[0] == 204
        run_cli("credential", "revoke", "client", "alice", "-d", cluster.data_directory)
        for connection in (waiting, upload):
            response = connection.getresponse()
            assert response.status == 403 and b"revoked" in response.read()
        with pytest.raises((http.client.IncompleteRead, OSError)) as raised:
            download.read()
        assert not isinstance(raised.value, socket.timeout)
        [event] = client.get_overview().audit_events
        assert (event.action, event.subject) == ("revoke", "alice")


SHORTEN_VIEW_LIFETIME = """
from privmm.coordinator.control import supervisor

supervisor.VIEW_LIFETIME_S = 3.0
"""


def test_a_coordinator_that_cannot_learn_of_revocations_refuses_clients(monkeypatch, tmp_path):
    patch_nodes(monkeypatch, tmp_path, SHORTEN_VIEW_LIFETIME)
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        node, credential = cluster.coordinators[0], cluster.profile_path.parent / "credential"

        def ping_shard(directory):
            return send_request(directory, node.config.endpoint.get_data_port(0), "GET", "/ping")[0]

        members = [item for other in cluster.coordinators for item in list_children(other, "etcd")]
        for processes in (members, [psutil.Process(node.pid)]):
            with freeze_processes(processes):
                wait_until(lambda: ping_shard(credential) == 503, 20)
                assert ping_shard(node.config.credential_directory) == 204
            wait_until(lambda: ping_shard(credential) == 204)


def test_health_reports_revocations_that_cannot_be_saved(run_cli):
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        config, client = cluster.coordinators[0].config, cluster.connect()
        path = config.credential_directory / "access-state.json"
        path.unlink()
        path.mkdir()
        client.revoke_certificate("abc")

        def get_health():
            return send_request(client.config.credential_directory, config.endpoint.port, "GET", "/health")[1]

        assert b"revocations would not survive" in get_health()
        path.rmdir()
        wait_until(lambda: b"revocations" not in get_health())
        assert "abc" in path.read_text()


async def test_only_the_revocations_of_expired_workers_lapse(catalog, run_cli, tmp_path):
    await asyncio.to_thread(run_cli, "cluster", "init", "-d", "cluster", "--workers", 3)
    deployment = Deployment.load(tmp_path / "cluster")
    deployment.enroll_nodes("worker", {"short": None})
    deployment.enroll_nodes("worker", {"long": None}, lifetime_days=365)
    deployment.revoke_identities("worker", ["short", "long"])
    deployment.revoke_identities("client", ["operator"])
    await store_revocations(catalog, [*deployment.list_revocations(), Revocation("abc")], "test")
    for day_count, expected in ((31, {"short", "long"}), (33, {"long"}), (400, set())):
        await delete_lapsed_records(catalog, time.time() + day_count * DAY_S)
        assert {item.name for item in list_revocations(catalog)} == expected | {"operator", ""}


def test_a_revoked_coordinator_leaves_the_cluster(run_cli):
    with privmm.LocalCluster(0, 1, 3, shards_per_coordinator=1) as cluster:
        client, status = cluster.connect(), cluster.connect().get_cluster_status()
        [leader] = [
            node
            for node, info in zip(cluster.coordinators, status.coordinators, strict=True)
            if info.is_leader
        ]
        run_cli("credential", "revoke", "coordinator", leader.name, "-d", cluster.data_directory)
        assert leader.wait_for_exit(60) == 1 and "is revoked" in leader.log_path.read_text()
        cluster.wait_until_ready()
        client.upload([[1]])
        assert f"coordinator {leader.name} is unreachable" in client.get_cluster_status().problems


def test_the_only_coordinator_is_not_revoked(run_cli):
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        arguments = "credential", "revoke", "coordinator", "coordinator-0", "-d", cluster.data_directory
        assert "only coordinator" in run_cli(*arguments, exit_code=1).stderr
