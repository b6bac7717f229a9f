"""`reconcile`, `forget` and enrollment around a failover, an upgrade, a restore and a failed write."""

import contextlib
import json
import os
import sqlite3
import time
from pathlib import Path
from unittest.mock import Mock

import pytest

import privmm
from privmm.chunks.format import get_owner_id
from privmm.config import Endpoint
from privmm.coordinator.api import operations
from privmm.coordinator.telemetry import WorkerReport
from privmm.deploy import fleet
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.deployment import Deployment
from privmm.deploy.enrollment import join_cluster
from privmm.metadata.records import (
    CoordinatorRecord,
    DataAuditRecord,
    MatrixRecord,
    RetirementRecord,
    WorkerRecord,
)
from privmm.protocol.identity import load_identity
from tests.api.harness import Harness
from tests.cluster.support import start_cluster
from tests.deploy.helpers import enroll_node, get_worker_states, send_request
from tests.waiting import wait_until

DAY_S = 24 * 3600


@pytest.fixture
def deployment(run_cli):
    run_cli("cluster", "init", "-d", "cluster", "--workers", 0)
    return Deployment.load(Path("cluster"))


@pytest.fixture
def harness(tmp_path, monkeypatch):
    monkeypatch.setattr(operations, "RECONNECTION_PERIOD_S", 0, raising=False)
    with Harness(tmp_path / "harness", 3) as started:
        yield started


def enroll_workers(deployment, *names):
    paths = deployment.enroll_nodes("worker", dict.fromkeys(names))
    return {name: load_identity(path / "credential").serial for name, path in paths.items()}


def connect_workers(harness, serials):
    reports = {name: WorkerReport(name, 1, 1, 1, serial=serial) for name, serial in serials.items()}
    harness.nodes[0].telemetry.workers = reports
    wait_until(lambda: serials.keys() <= harness.get_records(WorkerRecord).keys())


def plan_reconciliation(deployment, client, names, grace_s=900):
    plan = fleet.classify_listed_names(deployment, client, names)
    return fleet.plan_revocations(deployment, client, plan, grace_s)[0]


@pytest.mark.parametrize("phase", ["silent leader", "reconnection"])
def test_no_worker_is_revoked_or_forgotten_during_a_failover(deployment, harness, monkeypatch, phase):
    serials = enroll_workers(deployment, "listed", "new")
    connect_workers(harness, serials)
    connect_workers(harness, {"listed": serials["listed"]})
    client = harness.connect([harness.nodes[1]], retry_timeout_s=3)
    with monkeypatch.context() as patch:
        if phase == "silent leader":
            patch.setattr(harness.nodes[0], "mode", "crashed")
        else:
            patch.setattr(operations, "RECONNECTION_PERIOD_S", 3600)
        with pytest.raises(privmm.ClusterUnavailableError):
            client.forget_workers()
        with pytest.raises(privmm.ClusterUnavailableError):
            plan_reconciliation(deployment, client, {"listed"})
    client = harness.connect([harness.nodes[0]])
    assert plan_reconciliation(deployment, client, {"listed"}).revoked == ["new"]
    assert client.forget_workers() == ["new"]


def test_rejoining_worker_is_not_judged_by_its_old_record(deployment, harness):
    serials = enroll_workers(deployment, "listed", "rejoining")
    connect_workers(harness, serials | {"rejoining": "a1"})
    connect_workers(harness, {"listed": serials["listed"]})
    assert plan_reconciliation(deployment, harness.connect(), {"listed"}).pending == ["rejoining"]


def test_reconcile_keeps_new_workers_of_a_registry_without_times_of_issue(deployment, harness):
    connect_workers(harness, enroll_workers(deployment, "listed"))
    enroll_workers(deployment, "enrolled")
    deployment.enroll_nodes("worker", {"long-lived": None}, 365)
    deployment.create_tokens(["starting"], 3600)
    with contextlib.closing(sqlite3.connect("cluster/authority/registry.sqlite")) as registry, registry:
        registry.execute("UPDATE certificates SET issued_at = 0")
    plan = plan_reconciliation(deployment, harness.connect(), {"listed"})
    assert (plan.pending, plan.revoked) == (["enrolled", "starting"], ["long-lived"])


def test_failed_enrollment_leaves_the_name_and_point_free(deployment, run_cli):
    Path("output").mkdir()
    Path("output/night-1").touch()
    run_cli("worker", "enroll", "night-1", "-d", "cluster", "-o", "output", exit_code=1)
    directory = run_cli("worker", "enroll", "night-1", "-d", "cluster").stdout.strip()
    assert load_identity(Path(directory, "credential")).point == 1


def test_operator_lists_chunk_files_only_with_an_audit_event(harness):
    client, coordinator_directory = harness.connect(), harness.nodes[1].config.credential_directory
    matrix, unlisted_matrix = client.upload([[1]]), client.upload([[2]])
    job = client.submit(matrix, matrix)
    harness.finish_job(job.id)
    expected_ids = {matrix.id, job.info.run_id}
    query = {"owner_ids": [*expected_ids, unlisted_matrix.id]}
    # Like those of stored masks and open uploads, its chunks now belong to no matrix or job.
    harness.run(harness.catalog.transact({}, {(MatrixRecord, unlisted_matrix.id): None}))

    def list_owner_ids(credential_directory):
        requests = [
            (node.config.endpoint.port, "POST", "/v1/copies", json.dumps(query)) for node in harness.nodes
        ]
        replies = [json.loads(send_request(credential_directory, *request)[1]) for request in requests]
        return {get_owner_id(chunk_id) for reply in replies for chunk_id in reply}

    assert list_owner_ids(coordinator_directory) >= expected_ids
    assert not harness.get_records(DataAuditRecord)
    assert list_owner_ids(harness.credential_directory) == expected_ids
    assert {record.object_id for record in harness.get_records(DataAuditRecord).values()} == expected_ids


def test_join_makes_the_configuration_durable_before_the_certificate(run_cli, monkeypatch):
    durable_inodes, synchronize = set(), os.fsync

    def record_synchronization(descriptor):
        if not Path("worker/credential/certificate.pem").exists():
            durable_inodes.add(os.fstat(descriptor).st_ino)
        synchronize(descriptor)

    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        token = decode_token(run_cli("worker", "token", "-d", cluster.data_directory).stdout)
        monkeypatch.setattr(os, "fsync", record_synchronization)
        join_cluster(token, Path("worker"))
    assert {Path(path).stat().st_ino for path in ("worker/worker.toml", "worker", ".")} <= durable_inodes


def test_used_token_stays_used_after_the_loss_of_the_store(run_cli):
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        token = decode_token(run_cli("worker", "token", "-d", cluster.data_directory).stdout)
        join_cluster(token, Path("first"))
        cluster.coordinators[0].restart(wipe=True)
        with pytest.raises(privmm.InvalidInputError, match="already used"):
            join_cluster(token, Path("second"))


def test_restore_repeats_a_renewal_that_the_worker_has_not_fetched(run_cli, start_cli):
    with privmm.LocalCluster(0, 1, shards_per_coordinator=1) as cluster:
        options = "-d", cluster.data_directory
        directory = enroll_node(run_cli, cluster, "worker", "night-1")
        run_cli("cluster", "backup", "backup", *options)
        run_cli("worker", "renew", "night-1", "--lifetime-days", 5, *options)
        cluster.coordinators[0].restart(wipe=True)
        cluster.wait_until_ready()
        run_cli("cluster", "restore", "backup", *options)
        start_cli("worker", "run", "-c", directory)
        wait_until(lambda: load_identity(directory / "credential").expires_at > time.time() + 4 * DAY_S, 60)
        [certificate] = json.loads(run_cli("credential", "list", "--json", *options).stdout)[-1:]
        assert load_identity(directory / "credential").expires_at < certificate["expires_at"] + 60


def test_worker_fetches_its_renewal_from_a_coordinator_that_it_has_learned(run_cli, start_cli, monkeypatch):
    with start_cluster(0, 1, coordinators=3) as cluster:
        client, first = cluster.connect(), cluster.coordinators[0]
        directory = enroll_node(run_cli, cluster, "worker", "night-1")
        Path("sitecustomize.py").write_text(
            "from privmm.deploy import enrollment\nenrollment._MAX_POLL_INTERVAL_S = 0.5\n"
        )
        monkeypatch.setenv("PYTHONPATH", os.getcwd(), prepend=os.pathsep)
        start_cli("worker", "run", "-c", directory, "--address", f"127.0.0.1:{first.config.endpoint.port}")
        wait_until(lambda: get_worker_states(client) == {"night-1": "active"})
        first.kill()
        run_cli("worker", "renew", "night-1", "--lifetime-days", 5, "-d", cluster.data_directory)
        wait_until(lambda: load_identity(directory / "credential").expires_at > time.time() + 4 * DAY_S, 60)


def test_one_coordinator_is_too_few_for_two_copies(harness, run_cli):
    etcd_options = "--etcd-url", "https://127.0.0.1:1", "--etcd-credential", harness.credential_directory
    arguments = "cluster", "init", "-T", 1, "--address", "127.0.0.1:7700", *etcd_options
    assert "at least two coordinators" in run_cli(*arguments, exit_code=1).stderr
    connect_workers(harness, {"w0": "a1"})
    harness.run(
        harness.catalog.transact({}, {(RetirementRecord, name): RetirementRecord() for name in ("c1", "c2")})
    )
    wait_until(
        lambda: sum(record.is_retiring for record in harness.get_records(CoordinatorRecord).values()) == 2
    )
    status = harness.connect(harness.nodes[:1]).get_cluster_status()
    assert not status.can_run_jobs and "1 coordinators can store chunks" in status.problems[0]


def test_enrollment_that_cannot_write_its_key_leaves_the_name_free(deployment, run_cli):
    Path("output/alice/credential/key.pem").mkdir(parents=True)
    run_cli("client", "enroll", "alice", "-d", "cluster", "-o", "output", exit_code=1)
    run_cli("client", "enroll", "alice", "-d", "cluster")
    assert [item.name for item in deployment.authority.list_certificates()].count("alice") == 1


@pytest.mark.parametrize(
    "target", ["deployment.Deployment.write_config", "credentials.authority.write_private_file"]
)
def test_enrollment_that_cannot_write_the_registry_leaves_the_name_free(
    deployment, run_cli, monkeypatch, target
):
    def fail_registry(*_, **__):
        patch.setattr(sqlite3, "connect", Mock(side_effect=sqlite3.OperationalError("disk is full")))
        raise OSError("No space left on device")

    with monkeypatch.context() as patch:
        patch.setattr(f"privmm.deploy.{target}", fail_registry)
        run_cli("client", "enroll", "alice", "-d", "cluster", exit_code=1)
    assert deployment.register_identities("client", ["alice"]) == ["alice"]


def test_concurrent_commands_do_not_share_a_name(deployment, run_cli, monkeypatch):
    def register_and_lose_race(_, role, names):
        registered = deployment.authority.register_identities(role, names)
        deployment.create_tokens(deployment.authority.register_identities(role, names), 3600)
        return registered

    monkeypatch.setattr(Deployment, "register_identities", register_and_lose_race)
    assert "already enrolled" in run_cli("worker", "enroll", "night", "-d", "cluster", exit_code=1).stderr
    assert [item.name for item in deployment.authority.list_certificates()].count("night") == 1


@pytest.mark.parametrize("options", [(), ("--name", "coordinator-3")])
def test_failed_addition_of_a_coordinator_leaves_its_address_and_name_free(run_cli, options):
    run_cli("cluster", "init", "-d", "cluster", "--workers", 0, "--coordinators", 3)
    settings = Deployment.load(Path("cluster")).settings
    key_path = Path("cluster/coordinators/coordinator-3/credential/key.pem")
    key_path.mkdir(parents=True)
    arguments = "coordinator", "add", "127.0.0.1:1100", "--hosts-etcd", "-d", "cluster", *options
    assert "key.pem" in run_cli(*arguments, exit_code=1).stderr
    assert Deployment.load(Path("cluster")).settings == settings
    key_path.rmdir()
    run_cli(*arguments)
    assert "coordinator-3" in Deployment.load(Path("cluster")).settings.coordinators
    arguments = "coordinator", "add", "127.0.0.1:1200", "--name", "coordinator-3", "-d", "cluster"
    assert "already enrolled" in run_cli(*arguments, exit_code=1).stderr


def test_failed_addition_of_a_coordinator_frees_its_address_while_the_cause_remains(run_cli):
    run_cli("cluster", "init", "-d", "cluster", "--workers", 0, "--coordinators", 3)
    settings = Deployment.load(Path("cluster")).settings
    Path("cluster/coordinators/coordinator-3/credential/key.pem").mkdir(parents=True)
    arguments = "coordinator", "add", "127.0.0.1:1100", "--hosts-etcd", "-d", "cluster"
    for _ in range(2):  # The retry takes the same name, and thus the same directory.
        assert "key.pem" in run_cli(*arguments, exit_code=1).stderr
        assert Deployment.load(Path("cluster")).settings == settings
    run_cli(*arguments, "--name", "other")
    coordinators = Deployment.load(Path("cluster")).settings.coordinators
    assert coordinators == settings.coordinators | {"other": Endpoint("127.0.0.1", 1100)}
