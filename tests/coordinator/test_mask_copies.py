"""The copies of stored masks, before and after their sharing set is committed."""

import pytest

from privmm.chunks import copies
from privmm.config import Policy
from privmm.metadata.access_records import POLICY_KEY, PolicyRecord
from privmm.metadata.records import RetirementRecord
from tests.chunks.chunk_cluster import ChunkCluster
from tests.coordinator.test_maintenance import write_chunks, write_job


@pytest.fixture
def unresponsive_names():
    return set()


@pytest.fixture
async def cluster(tmp_path, monkeypatch, unresponsive_names):
    async def query_peer(survey, peer, query):
        if peer.name not in unresponsive_names:
            store = cluster.get_node(peer.name).replicator.store
            survey._add_answer(peer.name, await copies.list_local_copies(store, query))

    monkeypatch.setattr(copies._Survey, "_query_peer", query_peer)  # These nodes have no API port.
    async with ChunkCluster(tmp_path) as cluster:
        yield cluster


async def test_uncommitted_masks_regain_their_second_copy(cluster, monkeypatch):
    monkeypatch.setattr(copies, "MAX_UPLOAD_COUNT", 2)  # The three owners need two queries.
    policy = Policy(collusion_threshold=1, entropy_device="/dev/urandom")
    await cluster.write_record(*POLICY_KEY, PolicyRecord(policy=policy))
    node, chunks = cluster.nodes[0], []
    for run_id in ("r0", "r1", "r2"):
        await write_job(cluster, run_id, "queued")
        chunks += await write_chunks(cluster, f"{run_id}-masks")
        (node.chunk_directory / chunks[-1].id).unlink()
    await node.context.catalog.synchronize()
    await copies.restore_open_uploads(node.context, includes_peers=True)
    assert [sum(chunk.id in item.list_files() for item in cluster.nodes) for chunk in chunks] == [2, 2, 2]


async def test_chunk_is_lost_only_if_each_holder_lacks_it_or_is_retired(cluster, unresponsive_names):
    chunks = await write_chunks(cluster, "intact") + await write_chunks(cluster, "lost")
    node, chunk = cluster.nodes[0], chunks[-1]
    [peer_name] = set(chunk.holders) - {node.name}
    (node.chunk_directory / chunk.id).unlink()
    assert not await copies.has_lost_chunk(node.context, chunks)
    (cluster.get_node(peer_name).chunk_directory / chunk.id).unlink()
    assert await copies.has_lost_chunk(node.context, chunks)
    unresponsive_names.add(peer_name)
    assert not await copies.has_lost_chunk(node.context, chunks)
    await cluster.write_record(RetirementRecord, peer_name, RetirementRecord())
    await node.context.catalog.synchronize()
    assert await copies.has_lost_chunk(node.context, chunks)
