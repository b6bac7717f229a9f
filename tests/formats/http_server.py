import http.server
import threading
import time
from contextlib import contextmanager
from functools import partial


@contextmanager
def serve_directory(directory, get_error_status=lambda request: None, clock_offset_s=0):
    """Yield the URL of `directory`. A request for which `get_error_status` returns a status fails with it."""

    class Handler(http.server.SimpleHTTPRequestHandler):
        def send_head(self):
            status = get_error_status(self)
            return self.send_error(status) if status else super().send_head()

        def date_time_string(self, timestamp=None):
            return super().date_time_string((timestamp or time.time()) + clock_offset_s)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), partial(Handler, directory=directory)) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
