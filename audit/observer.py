"""Records which workers are excluded, and which workers each coordinator's shards still admit."""

import contextlib
import http.client
import ssl
import threading
import time
from pathlib import Path

import msgspec

from audit.history import Event, History
from privmm import Client, PrivmmError
from privmm.config import Endpoint
from privmm.protocol.identity import create_client_context

_LISTING_INTERVAL_S = 0.5
_REPORT_INTERVAL_S = 0.1
_TIMEOUT_S = 2.0


def fetch_path(context: ssl.SSLContext, host: str, port: int, path: str, timeout_s: float) -> bytes | None:
    """Ask one node, without failover. Return None unless the status is that of a success."""
    connection = http.client.HTTPSConnection(host, port, timeout=timeout_s, context=context)
    with contextlib.closing(connection):
        connection.request("GET", path)
        response = connection.getresponse()
        return (
            response.read() if response.status in (http.HTTPStatus.OK, http.HTTPStatus.NO_CONTENT) else None
        )


class _Telemetry(msgspec.Struct):
    workers: dict[str, msgspec.Raw] = {}


class _Report(msgspec.Struct):
    telemetry: _Telemetry


class Observer:
    def __init__(self, profile_path: Path, history: History) -> None:
        self._client = Client.from_file(profile_path, retry_timeout_s=_TIMEOUT_S)
        self._context = create_client_context(self._client.config.credential_directory)
        self._history = history
        self._stop = threading.Event()
        self._lister = threading.Thread(target=self._poll_listings, daemon=True)
        self._pollers: dict[str, threading.Thread] = {}

    def start(self) -> None:
        self._lister.start()

    def close(self) -> None:
        self._stop.set()
        self._lister.join()
        for thread in self._pollers.values():
            thread.join()
        self._record_listing()
        with self._history.record_call("list_audit_events") as event:
            event.reply = self._client.list_audit_events()
        self._client.close()

    def _record_listing(self) -> None:
        with self._history.record_call("list_workers") as event:
            workers = self._client.list_workers()
            event.reply = {worker.name: worker.excluded_at for worker in workers if worker.excluded_at}

    def _poll_listings(self) -> None:
        while not self._stop.is_set():
            self._record_listing()
            with contextlib.suppress(PrivmmError):
                for info in self._client.get_cluster_status().coordinators:
                    if info.name not in self._pollers:
                        self._pollers[info.name] = threading.Thread(
                            target=self._poll_reports, args=(info.name, info.endpoint), daemon=True
                        )
                        self._pollers[info.name].start()
            self._stop.wait(_LISTING_INTERVAL_S)

    def _poll_reports(self, name: str, endpoint: Endpoint) -> None:
        """Record one event for each series of equal reports, from its first request's start to its last's."""
        series: Event | None = None
        connection = http.client.HTTPSConnection(
            endpoint.host, endpoint.port, timeout=_TIMEOUT_S, context=self._context
        )
        while not self._stop.wait(_REPORT_INTERVAL_S):
            started_at = time.time()
            try:
                connection.request("GET", "/v1/report")
                report = msgspec.json.decode(connection.getresponse().read(), type=_Report)
                names = sorted(report.telemetry.workers)
            except (OSError, http.client.HTTPException, msgspec.DecodeError):
                connection.close()
                names = []
            if series is None or names != series.reply:
                if series:
                    self._history.append_event(series)
                series = Event(kind="admitted", start=started_at, request={"coordinator": name}, reply=names)
            # A report describes an instant between its request and its reply.
            series.request.setdefault("first_reply_at", time.time())
            series.end = started_at
        connection.close()
        if series:
            self._history.append_event(series)
