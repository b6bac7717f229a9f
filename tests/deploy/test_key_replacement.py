"""A worker's name has one live key, and keeps its point and its exclusion."""

import contextlib
import sqlite3
import time
from pathlib import Path

import pytest

from privmm import InvalidInputError
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.deployment import Deployment
from privmm.deploy.enrollment import join_cluster
from privmm.field.primes import MAX_POINT
from privmm.protocol.certificates import DAY_S
from privmm.protocol.identity import load_identity
from tests.cluster.support import start_cluster
from tests.deploy.helpers import get_worker_states, send_request
from tests.deploy.test_join import create_tokens
from tests.waiting import wait_until


@pytest.fixture
def cluster(monkeypatch):
    with start_cluster(0, 1) as cluster:
        monkeypatch.setenv("PRIVMM_DIRECTORY", str(cluster.data_directory))
        monkeypatch.setattr("privmm.cli.fleet._REVOCATION_TIMEOUT_S", 120.0)
        yield cluster


def create_offline_token(cluster, name):
    return Deployment.load(cluster.data_directory).create_tokens([name], 3600)[0]


def is_key_accepted(cluster, directory):
    port = cluster.coordinators[0].config.endpoint.port
    return send_request(Path(directory, "credential"), port, "POST", "/enrollment/renew")[0] != 403


def test_token_join_and_reconcile_each_revoke_the_earlier_key(cluster, run_cli):
    join_cluster(create_offline_token(cluster, "spot"), Path("first"))
    [text] = create_tokens(run_cli, "spot")
    assert not is_key_accepted(cluster, "first")
    join_cluster(decode_token(text), Path("second"))
    join_cluster(create_offline_token(cluster, "spot"), Path("third"))
    assert [is_key_accepted(cluster, name) for name in ("second", "third")] == [False, True]
    token = create_offline_token(cluster, "spot")
    Path("names").write_text("spot")
    run_cli("worker", "reconcile", "names")
    assert not is_key_accepted(cluster, "third")
    join_cluster(token, Path("fourth"))
    assert is_key_accepted(cluster, "fourth")


def test_replacement_keeps_the_point_and_the_exclusion(cluster, run_cli, start_cli):
    client, worker = cluster.connect(), cluster.add_worker()
    client.exclude_worker(worker.name)
    join_cluster(create_offline_token(cluster, worker.name), Path("second"))
    assert worker.wait_for_exit(120) == 1
    run_cli("credential", "revoke", "worker", worker.name)
    join_cluster(create_offline_token(cluster, worker.name), Path("third"))
    assert (
        load_identity(Path("third/credential")).point == load_identity(worker.directory / "credential").point
    )
    assert get_worker_states(client) == {worker.name: "excluded"}
    start_cli("worker", "run", "-c", "third", "--memory", "64MiB", "--disk", 0)
    client.reinstate_worker(worker.name)
    wait_until(lambda: get_worker_states(client) == {worker.name: "active"})


def test_replaced_token_does_not_replace_its_successor(cluster):
    first, second = (create_offline_token(cluster, "spot") for _ in range(2))
    join_cluster(second, Path("second"))
    with pytest.raises(InvalidInputError, match="replaced by a later one"):
        join_cluster(first, Path("first"))
    assert is_key_accepted(cluster, "second")


@pytest.mark.parametrize("has_joined", [False, True])
def test_restored_registry_revokes_a_later_token(cluster, run_cli, has_joined):
    create_offline_token(cluster, "spot")
    path = cluster.data_directory / "authority/registry.sqlite"
    content, token = path.read_bytes(), create_offline_token(cluster, "spot")
    if has_joined:
        join_cluster(token, Path("later"))
    path.write_bytes(content)
    run_cli("credential", "revoke", "worker", "spot")
    with pytest.raises(InvalidInputError, match="is revoked"):
        join_cluster(token, Path("other"))
    assert not has_joined or not is_key_accepted(cluster, "later")


def test_nightly_replacement_keeps_the_registry_bounded(tmp_path, monkeypatch):
    authority, now = CertificateAuthority.create(tmp_path / "authority"), time.time()
    for day in range(100):
        monkeypatch.setattr(time, "time", lambda day=day: now + day * DAY_S)
        authority.issue_join_certificates(["spot"], 3600)
    assert [item.is_revoked for item in authority.list_certificates()] == [True] * 31 + [False]


def test_upgrade_revokes_keys_that_a_token_had_replaced(tmp_path):
    authority = CertificateAuthority.create(tmp_path / "authority")
    for names in (["a", "b"], ["a"]):
        authority.issue_join_certificates(names, 3600)
    with contextlib.closing(sqlite3.connect(authority.directory / "registry.sqlite")) as registry:
        registry.executescript(
            "UPDATE certificates SET is_revoked = 0, revoked_at = NULL; PRAGMA user_version = 3"
        )
    assert [item.is_revoked for item in authority.list_certificates()] == [True, False, False]


def test_new_name_gets_a_point_without_a_valid_identity(tmp_path):
    authority, names = CertificateAuthority.create(tmp_path / "authority"), list(map(str, range(MAX_POINT)))
    authority.issue_join_certificates(names, 3600)
    authority.revoke_identities("worker", names[150:])
    new_names = [name for _ in range(2) for name in authority.register_identities("worker", [None] * 75)]
    authority.issue_join_certificates(new_names, 3600)
    assert len({item.point for item in authority.list_certificates() if not item.is_revoked}) == 300
