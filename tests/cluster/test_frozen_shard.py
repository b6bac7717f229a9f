import psutil

from tests.cluster.support import run_job, start_cluster
from tests.waiting import wait_until


def test_frozen_shard_is_a_problem_until_it_resumes():
    with start_cluster(3, 1, shards_per_coordinator=1) as cluster:
        client, children = cluster.connect(), psutil.Process(cluster.coordinators[0].pid).children()
        [shard] = [child for child in children if "privmm.coordinator.shard" in child.cmdline()]
        shard.suspend()
        expected = "shard coordinator-0/0 cannot work: it does not answer the leader's scheduler"
        wait_until(lambda: expected in client.get_cluster_status().problems)
        shard.resume()
        wait_until(lambda: not client.get_cluster_status().problems)
        run_job(client, 0, (60, 30, 10))
