"""A commit that has to restore second copies waits for them while they make progress."""

import asyncio
import time
from types import SimpleNamespace

import numpy as np
import pytest

import privmm
from privmm.chunks import copies
from privmm.chunks.labels import Labels
from privmm.client.upload import Upload
from privmm.coordinator.api import matrices
from privmm.metadata.records import InventoryRecord
from tests.waiting import wait_until

CHUNK_COUNT = 12

pytestmark = pytest.mark.usefixtures("disable_hedging")


def commit_after_loss(harness, client, lost_files):
    wait_until(lambda: len(harness.get_records(InventoryRecord)) == len(harness.nodes))
    with Upload(client._connection, 8, None, False) as upload:
        for row in range(CHUNK_COUNT):
            upload.send_chunk(np.full((1, 1), row), row, 0)
        for receipt in upload.wait_for_receipts():
            for path in list(harness.directory.glob(f"*/chunks/{receipt.chunk.id}"))[1:]:
                lost_files[path] = path.read_bytes()
                path.unlink()
        return upload.commit((CHUNK_COUNT, 1), Labels())


@pytest.mark.parametrize("makes_progress", [True, False])
def test_timeout_of_a_commit_starts_again_with_each_copy(replicated_harness, monkeypatch, makes_progress):
    """At most one copy returns in each attempt, which takes a sixth of the client's timeout."""
    client, confirm_copies = replicated_harness.connect(), matrices.confirm_copies
    transport, attempt_times_s, lost_files = client._connection.transport, [], {}

    async def start_attempt(*arguments):
        if makes_progress and lost_files:
            path, content = lost_files.popitem()
            path.write_bytes(content)
        attempt_times_s.append(transport.retry_timeout_s / 6)
        return await confirm_copies(*arguments)

    transport.clock = SimpleNamespace(get_time=lambda: time.monotonic() + sum(attempt_times_s))
    monkeypatch.setattr(matrices, "COPYING_TIMEOUT_S", 0.05)
    monkeypatch.setattr(matrices, "confirm_copies", start_attempt)
    monkeypatch.setattr(copies, "request_repair", lambda *_: asyncio.Future())
    if makes_progress:
        assert commit_after_loss(replicated_harness, client, lost_files).shape == (CHUNK_COUNT, 1)
    else:
        with pytest.raises(privmm.ClusterUnavailableError, match=f"need a second copy is {CHUNK_COUNT}"):
            commit_after_loss(replicated_harness, client, lost_files)
