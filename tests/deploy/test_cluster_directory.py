"""Commands that use one cluster directory at the same time."""

import resource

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
