"""A step of the client's clock between two requests."""

import time
from types import SimpleNamespace

from privmm.client import transport
from privmm.metadata.attempts import parse_deadline


def test_request_deadline_ignores_a_backward_step(client, monkeypatch):
    step_s = 0
    clock = SimpleNamespace(time=lambda: time.time() + step_s, monotonic=time.monotonic)
    monkeypatch.setattr(transport, "time", clock)
    started_at = time.time()
    client.list_jobs()
    step_s = -3600
    headers = client._connection.transport._create_headers(30)
    assert parse_deadline(headers[transport.REQUEST_ID_HEADER]) > started_at
