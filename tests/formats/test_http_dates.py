"""A read in ranges waits until Last-Modified, which counts whole seconds, would show another write."""

import http.server
import os
import threading
from types import SimpleNamespace

import numpy as np
import pytest
import zarr

from privmm.client.batch.inputs import FileInput
from privmm.client.formats import http_dates, parse_location
from privmm.client.formats.remote_locations import REQUEST_SIZE_BYTES
from tests.formats.http_server import serve_directory
from tests.formats.reading import read_matrix

CURRENT_TIME = 1e9


@pytest.fixture
def delays_s(monkeypatch):
    """The durations of the waits, on a clock that only they advance."""
    delays_s = []
    clock = SimpleNamespace(sleep=delays_s.append, monotonic=lambda: sum(delays_s))
    monkeypatch.setattr(http_dates, "time", clock)
    http_dates.record_date.cache_clear()
    yield delays_s
    http_dates.record_date.cache_clear()


@pytest.mark.parametrize(("allows_head", "file_clock_lag_s"), [(True, 0), (False, 0), (True, 3), (True, -60)])
def test_read_of_a_new_file_waits(delays_s, allows_head, file_clock_lag_s):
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

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            parse_location(f"http://127.0.0.1:{server.server_port}/a.npy").open_input().close()
        finally:
            server.shutdown()
    assert sum(delays_s) > 1


def test_inputs_of_a_batch_share_one_wait(delays_s, tmp_path):
    for index in range(5):
        np.save(path := tmp_path / f"{index}.npy", [[1]])
        os.utime(path, (0, CURRENT_TIME + index))
    with serve_directory(tmp_path) as url:
        inputs = [FileInput("a", parse_location(f"{url}/{index}.npy"), "features", {}) for index in range(5)]
        for item in inputs:
            item.get_keys()
    assert 1 < sum(delays_s) < 2


def test_zarr_array_waits_once_for_each_version(delays_s, tmp_path):
    zarr.create_array(tmp_path / "a.zarr", data=np.array([[1, 2]]))
    with serve_directory(tmp_path) as url:
        for version in (1, 1, 2, 2):
            os.utime(tmp_path / "a.zarr/c/0/0", (0, CURRENT_TIME + version))
            assert read_matrix(f"{url}/a.zarr")[0] == [[1, 2]]
            assert version < sum(delays_s) < version + 1
