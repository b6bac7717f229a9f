"""Reuse of shares across jobs. With N = 2T + 1 every worker needs every share, so byte counts are exact."""

import pytest

from tests.cluster.support import check_result, draw_inputs, list_children, start_cluster
from tests.waiting import wait_until

SHAPE = (300, 500, 100)
A_SHARE_BYTES, B_SHARE_BYTES = 6 * 300 * 500, 6 * 500 * 100


@pytest.fixture(scope="module")
def small_cluster():
    with start_cluster(3, 1, worker_memory_bytes=8 << 20, worker_disk_bytes=1 << 30) as cluster:
        yield cluster


class Product:
    def __init__(self, client, seed):
        *inputs, self.expected = draw_inputs(seed, *SHAPE)
        self.client, self.matrices = client, [client.upload(values) for values in inputs]

    def count_sent_bytes(self):
        status = check_result(self.client.submit(*self.matrices), self.expected)
        assert status.rejected_piece_count == 0
        return status.sent_bytes


def list_cache_files(cluster):
    return {
        path
        for worker in cluster.workers
        for path in worker.config.cache_directory.iterdir()
        if "access-replica" not in path.name
    }


def spill_shares(client):
    """Run jobs whose shares fill the workers' memory twice over."""
    for seed in range(100, 110):
        Product(client, seed).count_sent_bytes()


def restart_nodes(cluster, nodes):
    for node in nodes:
        node.restart()
    cluster.wait_until_ready()


def test_cached_shares_are_not_sent_again(small_cluster):
    client = small_cluster.connect()
    product = Product(client, 0)
    assert product.count_sent_bytes() == 3 * (A_SHARE_BYTES + B_SHARE_BYTES)
    assert product.count_sent_bytes() == 0
    a, b = draw_inputs(0, *SHAPE)[0], draw_inputs(1, *SHAPE)[1]
    status = check_result(client.submit(product.matrices[0], client.upload(b)), a.astype(int) @ b)
    assert status.sent_bytes == 3 * B_SHARE_BYTES
    [coordinator] = small_cluster.coordinators
    children = [*list_children(coordinator, "scheduler"), *list_children(coordinator, "shard")]
    for child in children:
        child.kill()
    wait_until(lambda: not any(child.is_running() for child in children))
    small_cluster.wait_until_ready()
    assert product.count_sent_bytes() == 0
    restart_nodes(small_cluster, [coordinator])  # Its data directory could now be an old copy.
    assert product.count_sent_bytes() == 3 * (A_SHARE_BYTES + B_SHARE_BYTES)


def test_spilled_shares_survive_a_restart_and_torn_files_are_fetched_again(small_cluster):
    client = small_cluster.connect()
    product = Product(client, 2)
    first_sent_bytes = product.count_sent_bytes()
    spill_shares(client)
    assert product.count_sent_bytes() == 0
    restart_nodes(small_cluster, small_cluster.workers)
    assert product.count_sent_bytes() == 0

    for index, path in enumerate(sorted(list_cache_files(small_cluster))):
        data = path.read_bytes()
        path.write_bytes(data[: len(data) // 2].ljust(len(data) * (index % 2), b"\1"))
    restart_nodes(small_cluster, small_cluster.workers)
    assert product.count_sent_bytes() == first_sent_bytes


def test_shares_of_deleted_matrices_leave_the_workers_disks(small_cluster):
    client = small_cluster.connect()
    spill_shares(client)
    paths = list_cache_files(small_cluster)
    assert paths
    for matrix in client.list_matrices():
        client.delete(matrix)
    wait_until(lambda: not paths & list_cache_files(small_cluster))


def test_a_worker_that_was_down_during_a_deletion_drops_those_shares_only(small_cluster):
    client = small_cluster.connect()
    spill_shares(client)
    matrices, paths = client.list_matrices(), list_cache_files(small_cluster)
    kept = Product(client, 3)
    kept.count_sent_bytes()
    spill_shares(client)
    for worker in small_cluster.workers:
        worker.kill()
    for matrix in matrices:
        client.delete(matrix)
    assert paths & list_cache_files(small_cluster)
    restart_nodes(small_cluster, small_cluster.workers)
    wait_until(lambda: not paths & list_cache_files(small_cluster))
    assert kept.count_sent_bytes() == 0
