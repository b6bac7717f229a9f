"""A registry that differs from the credentials in use."""

import contextlib

import pytest

import privmm
from privmm.deploy.credentials import authority
from privmm.protocol.identity import CERTIFICATE_FILE_NAME, load_identity
from tests.cluster.support import start_cluster
from tests.waiting import wait_until


def renew_and_restore_registries(run_cli, cluster, node_directory):
    contents = {path: path.read_bytes() for path in cluster.data_directory.glob("*/registry.sqlite")}
    run_cli("credential", "renew", node_directory, "-d", cluster.data_directory)
    for path, content in contents.items():
        path.write_bytes(content)


def test_restored_registry_revokes_a_renewed_client(run_cli, tmp_path):
    with start_cluster(0, 1, data_directory=tmp_path / "cluster") as cluster:
        options, directory = ("-d", cluster.data_directory), tmp_path / "users/alice"
        run_cli("client", "enroll", "alice", "--output", directory.parent, *options)
        renew_and_restore_registries(run_cli, cluster, directory)
        with privmm.Client.from_file(directory, retry_timeout_s=30) as client:
            client.upload([[1]])
            run_cli("credential", "revoke", "client", "alice", *options)
            with pytest.raises(privmm.PrivmmError, match="is revoked"):
                client.upload([[1]])
            assert "all 1 revoked" in run_cli("credential", "sync", *options).stdout
            cluster.coordinators[0].restart(wipe=True)
            cluster.wait_until_ready()
            with pytest.raises(privmm.PrivmmError, match="is revoked"):
                client.list_matrices()


def test_backup_does_not_revoke_a_client_of_the_same_name_in_another_cluster(run_cli, tmp_path):
    with start_cluster(0, 1, data_directory="old") as old, start_cluster(0, 1, data_directory="new") as new:
        for cluster in (old, new):
            run_cli("client", "enroll", "alice", "-d", cluster.data_directory)
        run_cli("credential", "revoke", "client", "alice", "-d", old.data_directory)
        old.connect().create_backup(tmp_path / "backup")
        new.connect().restore_backup(tmp_path / "backup")
        with privmm.Client.from_file(new.data_directory / "clients/alice") as client:
            assert client.upload([[1]]) in client.list_matrices()


def test_restored_registry_revokes_a_renewed_worker(run_cli):
    with start_cluster(1, 1, data_directory="cluster") as cluster:
        client, [worker] = cluster.connect(), cluster.workers
        renew_and_restore_registries(run_cli, cluster, worker.directory)
        serial = load_identity(worker.config.credential_directory).serial
        worker.restart()
        wait_until(lambda: [info.serial for info in client.list_workers()] == [serial])
        assert serial in run_cli("credential", "revoke", "worker", worker.name, "-d", "cluster").stdout
        wait_until(
            lambda: [(info.is_revoked, info.state) for info in client.list_workers()] == [(True, "offline")]
        )


def test_restored_registry_revokes_a_renewed_coordinator_and_reports_its_etcd_certificate(run_cli):
    with start_cluster(0, 1, coordinators=3, data_directory="cluster") as cluster:
        client, node = cluster.connect(), cluster.coordinators[2]
        renew_and_restore_registries(run_cli, cluster, node.directory)
        node.restart()
        cluster.wait_until_ready()
        wait_until(lambda: client.get_cluster_status().replication.is_healthy)
        result = run_cli("credential", "revoke", "coordinator", node.name, "-d", "cluster", exit_code=1)
        assert "etcd certificate" in result.stderr
        assert node.wait_for_exit(60) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the handler deletes a committed certificate")
def test_enrollment_that_is_interrupted_after_its_commit_leaves_a_credential(run_cli, tmp_path, monkeypatch):
    lock_registry, output_directory = authority.lock_registry, tmp_path / "workers"

    @contextlib.contextmanager
    def interrupt_after_commit(path):
        with lock_registry(path) as registry:
            yield registry
        if list(output_directory.rglob(f".{CERTIFICATE_FILE_NAME}.*")):
            raise KeyboardInterrupt

    with start_cluster(0, 1, data_directory=tmp_path / "cluster") as cluster:
        monkeypatch.setattr(authority, "lock_registry", interrupt_after_commit)
        options = "--output", output_directory, "-d", cluster.data_directory
        run_cli("worker", "enroll", "spot", *options, exit_code=130)
    assert list(output_directory.rglob(CERTIFICATE_FILE_NAME))
