import asyncio
import contextlib
import socket

import msgspec
import pytest

from privmm.deploy.etcd.directory import MemberDirectory
from privmm.deploy.etcd.log import LogPosition
from privmm.deploy.etcd.recovery import StartElection, WaitingState, poll_peers
from privmm.protocol.identity import create_client_context
from privmm.runtime import cancel_tasks
from tests.metadata.etcd_cluster import HOST, EtcdCluster
from tests.waiting import wait_until_async


async def start_election(cluster, node):
    etcd = node.config.etcd
    election = StartElection(node.config, etcd, cluster.gateway, MemberDirectory(node.config, etcd.members))
    task = asyncio.create_task(election.decide_start())

    async def is_waiting():
        states = await poll_peers(cluster.gateway, {node.name: node.client_url})
        return task.done() or isinstance(states[node.name], WaitingState)

    await wait_until_async(is_waiting)
    return task


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="needs IPv6")
async def test_waiting_member_on_the_ipv6_wildcard_answers_over_ipv4(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        config = msgspec.structs.replace(node.config, bind_host="::")
        election = StartElection(
            config, config.etcd, cluster.gateway, MemberDirectory(config, config.etcd.members)
        )
        async with election._serve_state():
            assert await poll_peers(cluster.gateway, {node.name: node.client_url}) == {node.name: "running"}


async def test_connection_that_outlives_the_wait_is_not_reused(tmp_path):
    """A pooled connection to the finished wait would hide the etcd that now owns the port."""
    async with EtcdCluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        election = await start_election(cluster, node)
        reader, writer = await asyncio.open_connection(HOST, node.config.endpoint.etcd_client_port)
        await asyncio.sleep(0.1)
        await cancel_tasks([election])
        with contextlib.closing(writer):
            await writer.start_tls(create_client_context(cluster.credential_directory))
            writer.write(b"POST /v3/kv/range HTTP/1.1\r\nHost: member\r\nContent-Length: 0\r\n\r\n")
            assert (await asyncio.wait_for(reader.read(), 10)).startswith(b"HTTP/1.1 503")


async def test_damaged_cluster_is_not_mistaken_for_a_new_one(tmp_path):
    async with EtcdCluster(tmp_path, member_count=2) as cluster:
        damaged, empty = cluster.nodes
        damaged.config.data_directory.mkdir()
        directory = MemberDirectory(damaged.config, cluster.members)
        directory.mark_voter(directory.create_data_directory())
        assert directory.find_best_log()[0] > LogPosition()
        elections = [await start_election(cluster, node) for node in (empty, damaged)]
        done, _ = await asyncio.wait(elections, return_when=asyncio.FIRST_COMPLETED)
        assert done == {elections[1]}
        assert "no member has a readable etcd log" in str(elections[1].exception())
        await cancel_tasks(elections)
