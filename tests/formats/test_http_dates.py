"""A read in ranges waits until Last-Modified, which counts whole seconds, would show another write."""

import http.server
import threading
from types import SimpleNamespace

import pytest

from privmm.client.formats import http_dates, parse_location
from privmm.client.formats.remote_locations import REQUEST_SIZE_BYTES

CURRENT_TIME = 1e9


@pytest.mark.parametrize(
    ("allows_head", "file_clock_lag_s"),
    [
        (True, 0),
        (False, 0),
        pytest.param(
            True, 3, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks 3 s old.")
        ),
    ],
)
def test_read_of_a_new_file_waits(monkeypatch, allows_head, file_clock_lag_s):
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Last-Modified", self.date_time_string(CURRENT_TIME - file_clock_lag_s))
            self.send_header("Content-Length", str(3 * REQUEST_SIZE_BYTES))
            self.end_headers()

        def do_HEAD(self):
            self.do_GET() if allows_head else self.send_error(405)

        def date_time_string(self, timestamp=None):
            return super().date_time_string(timestamp or CURRENT_TIME)

    async def record_delay(delay_s):
        delays_s.append(delay_s)

    delays_s = []
    monkeypatch.setattr(http_dates, "asyncio", SimpleNamespace(sleep=record_delay))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            parse_location(f"http://127.0.0.1:{server.server_port}/a.npy").open_input().close()
        finally:
            server.shutdown()
    assert sum(delays_s) > 1
