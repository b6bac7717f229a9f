"""Commands that use one cluster directory at the same time."""

import errno
import os
import resource
import stat

import pytest

from privmm.config import Endpoint, Policy, update_config
from privmm.deploy import deployment as deployment_module
from privmm.deploy.deployment import Deployment
from privmm.deploy.remote_settings import create_remote_settings
from privmm.errors import InvalidInputError


def create_settings():
    endpoints = [Endpoint("127.0.0.1", port) for port in (7700, 7800, 7900)]
    return create_remote_settings(endpoints, None, [], collusion_threshold=1)


def test_second_initialization_deletes_nothing_of_the_first(tmp_path, monkeypatch):
    directory, create_directory = tmp_path / "cluster", deployment_module.create_private_directory

    def create_after_other_command(path):
        monkeypatch.setattr(deployment_module, "create_private_directory", create_directory)
        Deployment.create(directory, create_settings())
        create_directory(path)

    monkeypatch.setattr(deployment_module, "create_private_directory", create_after_other_command)
    with pytest.raises(InvalidInputError):
        Deployment.create(directory, create_settings())
    assert Deployment.load(directory).authority.has_issued(directory / "clients/operator/credential")


def test_changes_of_the_settings_do_not_overwrite_each_other(tmp_path):
    directory = tmp_path / "cluster"
    Deployment.create(directory, create_settings())
    first, second, third, fourth, fifth = (Deployment.load(directory) for _ in range(5))
    first.add_coordinator("a", Endpoint("127.0.0.1", 8000), hosts_etcd=False)
    second.add_coordinator("b", Endpoint("127.0.0.1", 8100), hosts_etcd=True)
    third.remove_coordinator("coordinator-0")
    fourth.save_policy(Policy(collusion_threshold=5))
    fifth.revoke_identities("client", ["operator"])
    settings = Deployment.load(directory).settings
    assert list(settings.coordinators) == ["coordinator-1", "coordinator-2", "a", "b"]
    assert settings.etcd_members == ["coordinator-1", "coordinator-2", "b"]
    assert "collusion_threshold = 5" in (directory / "coordinators/a/coordinator.toml").read_text()
    assert (directory / "coordinators/b/credential/revocations.json").exists()


def test_failed_update_leaves_a_configuration_whole(tmp_path):
    Deployment.create(tmp_path / "cluster", create_settings())
    path = tmp_path / "cluster/coordinators/coordinator-0/coordinator.toml"
    content, mode, limits = path.read_bytes(), path.stat().st_mode, resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (10, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            update_config(path, {"collusion_threshold": 5})
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert path.read_bytes() == content
    update_config(path, {"collusion_threshold": 5})
    assert path.stat().st_mode == mode


def test_enrollments_fsync_every_file_and_directory_of_a_node(tmp_path, monkeypatch):
    directory, synchronized_versions = tmp_path / "cluster", set()

    def get_version(target):
        status = os.stat(target)
        return status.st_ino, frozenset(os.listdir(target)) if stat.S_ISDIR(
            status.st_mode
        ) else status.st_size

    def list_unsynchronized_paths(root):
        return [path for path in (root, *root.rglob("*")) if get_version(path) not in synchronized_versions]

    monkeypatch.setattr(os, "fsync", lambda descriptor: synchronized_versions.add(get_version(descriptor)))
    deployment = Deployment.create(directory, create_settings())
    deployment.add_coordinator("added", Endpoint("127.0.0.1", 8000), hosts_etcd=False)
    deployment.enroll_nodes("worker", {"a": None, "b": tmp_path / "output/b"})
    for name in ("cluster/coordinators", "cluster/clients", "cluster/workers", "output"):
        assert not list_unsynchronized_paths(tmp_path / name)


@pytest.mark.parametrize(("error_number", "exit_code"), [(errno.EINVAL, 0), (errno.EIO, 75)])
def test_enrollment_ignores_an_unsupported_directory_fsync_but_not_a_failed_one(
    run_cli, tmp_path, monkeypatch, error_number, exit_code
):
    def fail_directory_fsync(descriptor):
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(error_number, os.strerror(error_number))

    Deployment.create(tmp_path / "cluster", create_settings())
    monkeypatch.setattr(os, "fsync", fail_directory_fsync)
    run_cli("client", "enroll", "alice", "-d", tmp_path / "cluster", exit_code=exit_code)
