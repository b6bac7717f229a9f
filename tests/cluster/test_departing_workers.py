"""A worker that no scheduler serves any more gets no Forget, and deletes its share files itself."""

import pytest

from privmm.deploy.worker import run_worker
from privmm.errors import InvalidInputError
from privmm.protocol.identity import load_identity
from tests.cluster.support import run_job, start_cluster
from tests.waiting import wait_until


@pytest.fixture
def cluster():
    """Every worker has share files."""
    with start_cluster(3, 1, worker_memory_bytes=2 << 20, worker_disk_bytes=64 << 20) as started:
        run_job(started.connect(), 0, (3000, 500, 100))
        wait_until(lambda: all(map(list_share_files, started.workers)))
        yield started


def list_share_files(worker):
    return list(worker.config.cache_directory.glob("*.share"))


def test_excluded_and_revoked_workers_delete_their_shares(cluster):
    client, (excluded, offline, revoked) = cluster.connect(), cluster.workers
    offline.kill()
    for worker in excluded, offline:
        client.exclude_worker(worker.name)
    wait_until(lambda: not list_share_files(excluded))
    assert list_share_files(offline) and list_share_files(revoked)
    offline.start()
    wait_until(lambda: not list_share_files(offline))
    for worker in excluded, offline:
        client.reinstate_worker(worker.name)
    run_job(client, 1, (300, 50, 10))
    client.revoke_certificate(load_identity(revoked.config.credential_directory).serial)
    wait_until(lambda: not list_share_files(revoked))


def test_a_worker_whose_certificate_expires_deletes_its_shares(cluster, monkeypatch):
    stopped, running, _ = cluster.workers
    for worker in stopped, running:
        worker.kill()
    cluster._deployment.authority.renew(stopped.config.credential_directory, -0.5)
    with pytest.raises(InvalidInputError, match="expired"):
        run_worker(stopped.config)
    assert not list_share_files(stopped)

    signals = []
    monkeypatch.setattr("privmm.deploy.worker.fetch_renewals", lambda *_: InvalidInputError("expired"))
    monkeypatch.setattr("privmm.deploy.worker.configure_logging", lambda: None)
    monkeypatch.setattr("privmm.worker.node.run_worker", lambda *_: wait_until(lambda: signals))
    with monkeypatch.context() as patch, pytest.raises(InvalidInputError, match="expired"):
        patch.setattr("os.kill", lambda *arguments: signals.append(arguments))
        run_worker(running.config)
    assert not list_share_files(running)
