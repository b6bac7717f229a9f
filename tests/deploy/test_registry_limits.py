"""A registry that differs from the credentials in use."""

import contextlib
import shutil

import pytest

import privmm
from privmm.deploy.credentials import authority
from privmm.protocol.identity import CERTIFICATE_FILE_NAME
from tests.cluster.support import start_cluster


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the registry lacks the renewed serial")
def test_restored_registry_revokes_a_renewed_client(run_cli, tmp_path):
    with start_cluster(0, 1, data_directory=tmp_path / "cluster") as cluster:
        options = "-d", cluster.data_directory
        run_cli("client", "enroll", "alice", "--output", tmp_path / "users", *options)
        [registry_directory] = {path.parent for path in cluster.data_directory.rglob("registry*")}
        shutil.copytree(registry_directory, tmp_path / "copy")
        run_cli("credential", "renew", tmp_path / "users/alice", *options)
        shutil.copytree(tmp_path / "copy", registry_directory, dirs_exist_ok=True)
        run_cli("credential", "revoke", "client", "alice", *options)
        with (
            pytest.raises(privmm.PrivmmError),
            privmm.Client.from_file(tmp_path / "users/alice", retry_timeout_s=30) as client,
        ):
            client.upload([[1]])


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
