import pytest

from privmm import LocalCluster, PrivmmError
from privmm.deploy.coordinator import open_store
from privmm.deploy.etcd import versions
from tests.metadata.etcd_cluster import EtcdCluster


@pytest.fixture
def install_version(tmp_path, monkeypatch):
    def install_program(version):
        (tmp_path / "etcd").write_text(
            f"#!/bin/sh\necho 'etcd Version: {version}'\necho 'Go Version: go3.5.20'\n"
        )
        (tmp_path / "etcd").chmod(0o700)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")

    monkeypatch.delenv(versions.OVERRIDE_VARIABLE, raising=False)
    return install_program


@pytest.mark.parametrize(
    ("version", "cause"),
    [
        ("3.3.25", "4 MiB"),
        ("3.4.16", "4 MiB"),
        ("3.5.0", "lose writes"),
        ("3.5.2", "lose writes"),
        ("3.4.20", "lose writes"),
        ("3.5.5", "lose writes"),
        ("3.7.0-rc.1", "cannot host"),
        ("4.0.0", "cannot host"),
        ("unknown", "no etcd version"),
    ],
)
def test_unusable_version_is_always_refused(install_version, monkeypatch, version, cause):
    install_version(version)
    monkeypatch.setenv(versions.OVERRIDE_VARIABLE, version)
    with pytest.raises(PrivmmError, match=f"{cause}.*install etcd"):
        LocalCluster(3, 1, 3)


@pytest.mark.parametrize("version", ["3.4.22", "3.5.15", "3.6.4"])
def test_untested_version_must_be_named(install_version, monkeypatch, version):
    install_version(version)
    monkeypatch.setenv(versions.OVERRIDE_VARIABLE, "3.6.0")
    with pytest.raises(PrivmmError, match="untested"):
        versions.find_etcd()
    monkeypatch.setenv(versions.OVERRIDE_VARIABLE, version)
    assert versions.find_etcd().name == "etcd"


@pytest.mark.parametrize("version", ["3.4.23", "3.4.37", "3.5.16", "3.5.30"])
def test_tested_version_is_accepted(install_version, tmp_path, version):
    install_version(version)
    assert versions.find_etcd() == tmp_path / "etcd"


async def test_external_member_with_a_defect_is_refused(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, member_count=1) as cluster:
        await cluster.start_nodes()
        monkeypatch.setattr(versions, "DEFECTS", [((3,), (4,), "has a defect")])
        with pytest.raises(PrivmmError, match="has a defect"):
            await cluster.stack.enter_async_context(
                open_store(cluster.create_config("observer", {}, [cluster.nodes[0].client_url]))
            )
