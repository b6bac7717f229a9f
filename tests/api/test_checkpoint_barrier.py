"""Which replies wait for checkpoints, and which holders are asked for one."""

import asyncio
from unittest.mock import Mock

import pytest

from privmm.coordinator.api import checkpoint_barrier
from privmm.coordinator.api.checkpoint_barrier import CheckpointBarrier
from privmm.metadata.records import JobRecord, MatrixRecord


def test_inputs_of_multiply_share_the_checkpoint_of_their_submission(harness, monkeypatch):
    catalog, requests = harness.nodes[0].catalog, []

    async def record_request(_, revision):
        revisions = [catalog.get_revision(MatrixRecord, name) for name in catalog.get_all(MatrixRecord)]
        requests.append((len(catalog.get_all(JobRecord)), len(revisions), revision >= max(revisions)))

    monkeypatch.setattr(CheckpointBarrier, "_request_checkpoints", record_request)
    harness.finishes_jobs = True
    assert harness.connect().multiply([[2]], [[3]]).item() == 6
    assert requests[0] == (1, 2, True)


@pytest.mark.parametrize(
    ("silent_name", "expected_names"), [(None, {"a", "c"}), ("a", {"b", "c"}), ("c", {"a", "b"})]
)
async def test_spare_holder_is_asked_only_if_another_is_silent(monkeypatch, silent_name, expected_names):
    saved_names, context = set(), Mock()

    async def save_checkpoint(name):
        await asyncio.sleep(3600 if name == silent_name else 0)
        saved_names.add(name)

    context.config.name, context.chunks.copy_count = "a", 2
    context.catalog.get, context.save_checkpoint = lambda _, name: name, lambda _: save_checkpoint("a")
    index = Mock(chunk_ids_by_holder=dict.fromkeys("abc"))
    monkeypatch.setattr(checkpoint_barrier, "get_chunk_index", lambda _: index)
    monkeypatch.setattr(checkpoint_barrier, "query_copies", lambda _, name, query: save_checkpoint(name))
    monkeypatch.setattr(checkpoint_barrier, "HEDGE_DELAY_S", 3600)
    monkeypatch.setattr(checkpoint_barrier, "_SPARE_DELAY_S", 0.01 if silent_name else 3600)
    await CheckpointBarrier(context)._request_checkpoints(1)
    assert saved_names == expected_names
