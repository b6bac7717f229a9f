"""A metadata store that goes back forgets no holder, exclusion or revocation."""

import http.client
import shutil
import subprocess
import time
from pathlib import Path

import msgspec
import pytest

from privmm.deploy.deployment import Deployment
from privmm.deploy.local.settings import LocalOptions
from privmm.protocol.identity import load_identity
from privmm.protocol.operations_api import Revocation
from privmm.testing import WorkerProfile
from tests.cluster.support import check_result, draw_inputs, list_events, list_worker_names, start_cluster
from tests.cluster.test_holders import create_profile, list_holders, replace_worker
from tests.deploy.helpers import check_product, enroll_node, get_worker_states, send_request
from tests.metadata.external_etcd import ExternalEtcd
from tests.waiting import wait_until

HOLDER_RATIO = 1.4
MAX_CONTACT_GAP_S = 10


def stop_nodes(nodes):
    for node in nodes:
        node.kill()


def start_nodes(cluster, nodes):
    for node in nodes:
        node.start()
    cluster.wait_until_ready()


def save_disks(nodes):
    for node in nodes:
        Path("old").mkdir(exist_ok=True)
        subprocess.run(["cp", "--archive", "--sparse=always", node.directory, "old"], check=True)


def restore_disks(nodes, path="data"):
    for node in nodes:
        shutil.rmtree(node.directory / path)
        Path("old", node.name, path).rename(node.directory / path)


def get_statuses(node, directory):
    """Return those of the API and of a data port, or None for a port that does not answer."""

    def get_status(port, path):
        try:
            return send_request(directory / "credential", port, "GET", path)[0]
        except (OSError, http.client.HTTPException):
            return None

    endpoint = node.config.endpoint
    return get_status(endpoint.port, "/health"), get_status(endpoint.get_data_port(0), "/ping")


class ReusedProduct:
    """Each of three workers is needed. With HOLDER_RATIO, its sharings admit a fourth holder."""

    def __init__(self, cluster, log_directory):
        self._cluster, self._log_directory, self.client = cluster, log_directory, cluster.connect()
        *inputs, self._expected = draw_inputs(0, 30, 20, 10)
        self._matrices = [self.client.upload(values) for values in inputs]

    def compute(self):
        return check_result(self.client.submit(*self._matrices), self._expected)

    def compute_with_newcomer(self, replaced_index):
        replace_worker(self._cluster, self._cluster.workers[replaced_index], self._log_directory)
        return self.compute()


def create_profiles(log_directory):
    return [create_profile(log_directory, index) for index in range(3)]


def count_most_holders(log_directory):
    return max(map(len, list_holders(log_directory).values()))


@pytest.mark.parametrize(("coordinator_count", "restored_path"), [(1, "data"), (1, "."), (3, ".")])
def test_old_disks_give_no_sharing_more_holders_than_its_limit(tmp_path, coordinator_count, restored_path):
    with start_cluster(
        3, 1, create_profiles(tmp_path), coordinators=coordinator_count, max_holder_ratio=HOLDER_RATIO
    ) as cluster:
        product, nodes = ReusedProduct(cluster, tmp_path), cluster.coordinators
        product.compute()
        for node in nodes:
            node.pause()
        save_disks(nodes)
        for node in nodes:
            node.resume()
        assert product.compute_with_newcomer(0).plan.holder_count == 4
        stop_nodes([*nodes, cluster.workers[3]])
        restore_disks(nodes, restored_path)
        start_nodes(cluster, nodes)
        product.compute_with_newcomer(3)
    assert count_most_holders(tmp_path) == 4


@pytest.mark.parametrize("loss", ["empty disk", "old disk", "restore"])
def test_exclusions_and_reinstatements_survive(loss):
    """worker-0 is reinstated later, worker-1 reinstated and excluded again, and worker-2 caught later."""
    with start_cluster(3, 1) as cluster:
        client, nodes = cluster.connect(), cluster.coordinators
        for name in ("worker-0", "worker-1"):
            client.exclude_worker(name, "the first reason")
        client.create_backup("backup")
        stop_nodes(nodes)
        save_disks(nodes)
        start_nodes(cluster, nodes)
        for name in ("worker-0", "worker-1"):
            client.reinstate_worker(name)
        cluster.workers[2].set_profile(WorkerProfile(behavior="random"))
        cluster.workers[2].restart()
        client.submit(client.upload([[1]]), client.upload([[1]]))
        wait_until(lambda: list_worker_names(client, "excluded") == {"worker-2"})
        client.exclude_worker("worker-1", "the second reason")
        stop_nodes(nodes)
        if loss == "old disk":
            restore_disks(nodes)
        nodes[0].restart(wipe=loss != "old disk")
        cluster.wait_until_ready()
        if loss == "restore":
            client.restore_backup("backup")
        workers = client.list_workers()
        assert [worker.name for worker in workers if worker.state == "excluded"] == ["worker-1", "worker-2"]
        assert "the second reason" in {worker.evidence for worker in workers}


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_workers_return_what_images_of_all_coordinators_lack(run_cli, tmp_path, coordinator_count):
    with start_cluster(7, 1, coordinators=coordinator_count) as cluster:
        product, nodes = ReusedProduct(cluster, tmp_path), cluster.coordinators
        client, alice = product.client, enroll_node(run_cli, cluster, "client", "alice")
        stop_nodes(nodes)
        save_disks(nodes)
        start_nodes(cluster, nodes)
        client.exclude_worker("worker-1", "after the image")
        client.set_policy(collusion_threshold=2)
        client.revoke_certificates([Revocation(load_identity(alice / "credential").serial)])
        wait_until(
            lambda: any(
                item["revocation_count"] for node in nodes for item in list_events(node, "access_replicated")
            )
        )
        product.compute()  # Its tasks follow the replica on each worker's connection.
        stop_nodes(nodes)
        restore_disks(nodes, ".")
        for node in nodes:
            node.start()
        assert product.compute().collusion_threshold == 2
        [excluded] = [worker for worker in client.list_workers() if worker.state == "excluded"]
        assert (excluded.name, excluded.evidence) == ("worker-1", "after the image")
        wait_until(lambda: [get_statuses(node, alice) for node in nodes] == [(403, 403)] * len(nodes))


def test_restart_of_one_coordinator_keeps_the_sharings_and_repeats_no_ended_exclusion(tmp_path):
    with start_cluster(4, 1, coordinators=3) as cluster:
        product, node = ReusedProduct(cluster, tmp_path), cluster.coordinators[0]
        product.compute()
        product.client.exclude_worker("worker-0")
        wait_until(lambda: "worker-0" in (node.config.credential_directory / "access-state.json").read_text())
        node.kill()
        product.client.reinstate_worker("worker-0")
        start_nodes(cluster, [node])
        assert get_worker_states(product.client)["worker-0"] == "active"
        assert "cached sharings: ab" in product.compute().plan.reason


def check_stopped(node, client_directory):
    wait_until(lambda: get_statuses(node, client_directory) == (None, None))
    wait_until(lambda: list_events(node, "metadata_rolled_back"))
    assert node.get_exit_code() is None


def test_coordinator_that_runs_through_a_recovery_stops_serving(run_cli):
    with start_cluster(4, 1, coordinators=4) as cluster:
        client, (survivor, emptied, lost, fourth) = cluster.connect(), cluster.coordinators
        alice = enroll_node(run_cli, cluster, "client", "alice")
        survivor.kill()
        client.exclude_worker("worker-3")
        for _ in range(30):
            client.upload([[1]])
        stop_nodes([emptied, lost])
        (emptied.config.credential_directory / "access-state.json").unlink()
        emptied.restart(wipe=True)
        survivor.start()
        run_cli("coordinator", "recover", "-c", survivor.directory, "--yes")
        wait_until(lambda: get_statuses(survivor, alice)[1] == 204)
        run_cli("credential", "revoke", "client", "alice", "-d", cluster.data_directory)
        check_stopped(fourth, alice)
        check_product(client)
        fourth.restart()
        cluster.wait_until_ready()
        assert get_statuses(fourth, alice) == (403, 403)
        assert list_worker_names(client, "excluded") == {"worker-3"}


@pytest.fixture
def external_etcd(tmp_path):
    with ExternalEtcd(tmp_path / "etcd") as etcd:
        yield etcd


@pytest.fixture
def external_cluster(external_etcd, tmp_path, request):
    directory, coordinator_count = tmp_path / "cluster", getattr(request, "param", 2)
    settings = LocalOptions(
        workers=3, coordinators=coordinator_count, max_holder_ratio=HOLDER_RATIO, shards_per_coordinator=1
    ).resolve_settings(directory)
    settings = msgspec.structs.replace(settings, etcd_members=[], etcd_urls=[external_etcd.url])
    Deployment.create(directory, settings, external_etcd.credential_directory)
    with start_cluster(3, 1, create_profiles(tmp_path), data_directory=directory) as cluster:
        yield cluster


@pytest.mark.parametrize("is_running", [True, False])
def test_restored_external_etcd_forgets_no_holder_or_revocation(
    external_etcd, external_cluster, run_cli, tmp_path, is_running
):
    cluster, nodes = external_cluster, external_cluster.coordinators
    product, alice = ReusedProduct(cluster, tmp_path), enroll_node(run_cli, cluster, "client", "alice")
    product.compute()
    external_etcd.save_snapshot()
    nodes[0].restart()
    cluster.wait_until_ready()
    assert product.compute_with_newcomer(0).plan.holder_count == 4  # The restart has kept the sharings.
    product.client.revoke_certificates([Revocation(load_identity(alice / "credential").serial)])
    product.client.set_policy(max_holder_ratio=1.35)
    stop_nodes([cluster.workers[3], *([] if is_running else nodes)])
    external_etcd.restore_disk()
    for node in nodes if is_running else ():
        check_stopped(node, alice)
    stop_nodes(nodes)
    start_nodes(cluster, nodes)
    assert [get_statuses(node, alice) for node in nodes] == [(403, 403)] * 2
    assert product.client.get_policy().max_holder_ratio == 1.35
    product.compute_with_newcomer(3)
    assert count_most_holders(tmp_path) == 4


@pytest.mark.parametrize("external_cluster", [3], indirect=True)
def test_coordinator_that_was_cut_off_across_a_restore_keeps_no_sharing(
    external_etcd, external_cluster, tmp_path
):
    cluster, (*others, cut_off) = external_cluster, external_cluster.coordinators
    product = ReusedProduct(cluster, tmp_path)
    product.compute()
    cut_off.pause()
    paused_at = time.monotonic()
    external_etcd.save_snapshot()
    assert product.compute_with_newcomer(0).plan.holder_count == 4
    stop_nodes([cluster.workers[3], *others])
    wait_until(lambda: time.monotonic() > paused_at + MAX_CONTACT_GAP_S)
    external_etcd.restore_disk()
    cut_off.resume()
    wait_until(
        lambda: (
            get_statuses(cut_off, cluster.profile_path.parent)[0] == 200
            or list_events(cut_off, "metadata_rolled_back")
        )
    )
    if list_events(cut_off, "metadata_rolled_back"):  # It has read a lost write from its socket's buffer.
        cut_off.restart()
    start_nodes(cluster, others)
    product.compute_with_newcomer(3)
    assert count_most_holders(tmp_path) == 4


def test_etcd_that_is_empty_by_accident_costs_no_matrix(external_etcd, external_cluster, tmp_path):
    cluster, nodes = external_cluster, external_cluster.coordinators
    product, data_directory = ReusedProduct(cluster, tmp_path), external_etcd.directory / "data"
    with external_etcd.stop_temporarily():
        data_directory.rename(tmp_path / "unmounted")
    for node in nodes:
        check_stopped(node, cluster.profile_path.parent)
    (tmp_path / "unmounted").rename(external_etcd.directory / "copy")
    external_etcd.restore_disk()
    stop_nodes(nodes)
    start_nodes(cluster, nodes)
    product.compute()
