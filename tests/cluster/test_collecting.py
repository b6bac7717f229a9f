"""Collected cells on real processes."""

import pytest

from tests.cluster.support import run_job

SHAPE = (1200, 400, 600)


@pytest.fixture
def client(client):
    client.set_policy(data_path="peers")
    yield client
    client.set_policy(data_path="auto")


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 33, 5), SHAPE, (300, 9000, 200)])
def test_collected_products_are_exact(client, shape):
    status = run_job(client, 0, shape)
    print(status)
    assert status.peer_bytes > 0 and status.rejected_piece_count == 0
