"""A leader that is cut off from the metadata store cannot learn that another has replaced it."""

import pytest

from privmm.chunks.streams import StreamPoll, StreamReply


@pytest.fixture
def harness(replicated_harness):
    return replicated_harness


@pytest.mark.usefixtures("disable_hedging")
def test_consumer_leaves_a_leader_without_a_quorum(harness):
    stale, successor, _ = harness.nodes
    connection = harness.connect([stale, successor])._connection

    def poll_blocks(version):
        poll = StreamPoll(
            session_id="session", delivered_rows={}, reading_run_ids=(), version=version, wait_s=0.01
        )
        return connection.request("POST", "/v1/consumers/consumer", StreamReply, poll).version

    version = poll_blocks(-1)
    assert "/v1/consumers/consumer" not in successor.paths
    stale.store.has_quorum = False
    poll_blocks(version)
    assert "/v1/consumers/consumer" in successor.paths
