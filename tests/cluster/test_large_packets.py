"""The leader sends small requests to etcd and no large ones, as behind a link with a wrong MTU."""

import numpy as np
import pytest

from privmm import ClusterUnavailableError
from tests.cluster.support import (
    draw_inputs,
    list_events,
    list_worker_names,
    patch_nodes,
    start_cluster,
)
from tests.waiting import wait_until

FAILOVER_TIMEOUT_S = 20
TRIAL_COUNT = 10
"""A busy machine can cause a failover, which ends the fault, so one trial could pass without the fix."""
DROP_LARGE_REQUESTS = """
import asyncio, os
from pathlib import Path
import msgspec
from privmm.metadata.etcd.gateway import EtcdGateway

async def open_response_if_small(gateway, url, path, body, open_response=EtcdGateway.open_response):
    while len(msgspec.json.encode(body)) > 1400 and Path(__file__).with_name(f"mtu-{os.getpid()}").exists():
        await asyncio.sleep(0.1)
    return await open_response(gateway, url, path, body)

EtcdGateway.open_response = open_response_if_small
"""


def find_leader_pid(cluster):
    leaderships = [
        (event["epoch"], node.pid)
        for node in cluster.coordinators
        for event in list_events(node, "leadership_started")
    ]
    return max(leaderships)[1]


def test_jobs_end_if_the_leader_cannot_send_large_requests(tmp_path, monkeypatch):
    patch_nodes(monkeypatch, tmp_path, DROP_LARGE_REQUESTS)
    with start_cluster(3, 1, coordinators=3) as cluster:
        client, (*inputs, expected) = cluster.connect(), draw_inputs(0, 30, 20, 10)
        pair = tuple(map(client.upload, inputs))
        for _ in range(TRIAL_COUNT):
            cluster.workers[0].kill()  # The jobs are stored before the fault, and can start only after it.
            wait_until(lambda: cluster.workers[0].name not in list_worker_names(client, "active"))
            jobs = client.submit_pairs([pair] * 8)
            (fault_path := tmp_path / f"mtu-{find_leader_pid(cluster)}").touch()
            cluster.workers[0].start()
            try:
                assert all(np.array_equal(job.result(FAILOVER_TIMEOUT_S), expected) for job in jobs)
            except (TimeoutError, ClusterUnavailableError) as error:
                pytest.fail(f"a job has no result after {FAILOVER_TIMEOUT_S} s: {error}")
            fault_path.unlink()
