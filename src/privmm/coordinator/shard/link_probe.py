"""Measures what a shard's link to the workers carries. The leader runs it on all shards at once.

A sample of the workers echo filler, which is unrelated to any matrix. Workers that do not answer can only
lower the result.
"""

import asyncio
import random
import time

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler
from numpy.typing import NDArray

from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.planning.cost_model import LinkRates
from privmm.protocol.authorization import IDENTITY_KEY
from privmm.protocol.counters import Counters
from privmm.protocol.messages import ECHO_FILLER, Echo

LINK_PROBE_ROUTE = "/link-probe"
_SAMPLE_WORKER_COUNT = 24
"""Their payloads in transit amount to about a send window, so the probe delays etcd no more than a job."""
_WARM_UP_S, _SAMPLE_S = 0.25, 0.75
LINK_PROBE_DURATION_S = 3 * (_WARM_UP_S + _SAMPLE_S)


class LinkProber:
    def __init__(self, sessions: SessionTable, totals: Counters) -> None:
        """`totals` counts the shard's shares and pieces, which share the link with the probe."""
        self._sessions, self._totals = sessions, totals
        self._other_bytes = np.zeros(2)
        """Inbound and outbound: filler, and the bodies of the data port's requests."""

    @web.middleware
    async def count_request_bytes(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A batch's uploads are in progress when its first job is planned."""
        response = await handler(request)
        sizes = request.content_length or 0, response.content_length or 0
        self._other_bytes += sizes
        if request[IDENTITY_KEY].role == "coordinator":  # The requester does not count its end.
            self._other_bytes += sizes[::-1]
        return response

    async def measure_rates(self, request: web.Request) -> web.Response:
        inbound = await self._run_phase(is_inbound=True, is_outbound=False)
        outbound = await self._run_phase(is_inbound=False, is_outbound=True)
        total = await self._run_phase(is_inbound=True, is_outbound=True)
        rates = LinkRates(inbound, outbound, total)
        return web.Response(body=msgspec.json.encode(rates), content_type="application/json")

    async def _run_phase(self, is_inbound: bool, is_outbound: bool) -> float:
        """Return the bytes per second in the given directions."""
        directions = np.array([is_inbound, is_outbound])

        def send_echo(session: WorkerSession) -> None:
            session.send_payload(Echo(is_inbound), ECHO_FILLER[: is_outbound * len(ECHO_FILLER)])

        def receive_echo(session: WorkerSession, size_bytes: int) -> None:
            self._other_bytes[0] += size_bytes
            if session.is_writable:  # A worker may answer without reading.
                self._other_bytes[1] += is_outbound * len(ECHO_FILLER)
                send_echo(session)

        sessions = list(self._sessions.active.values())
        sessions = random.sample(sessions, min(len(sessions), _SAMPLE_WORKER_COUNT))
        try:
            for session in sessions:
                session.on_echo = receive_echo
                send_echo(session)
            await asyncio.sleep(_WARM_UP_S)
            started_at, initial_bytes = time.monotonic(), self._count_bytes()
            await asyncio.sleep(_SAMPLE_S)
            return float((self._count_bytes() - initial_bytes) @ directions / (time.monotonic() - started_at))
        finally:
            for session in sessions:
                session.on_echo = None

    def _count_bytes(self) -> NDArray[np.float64]:
        return np.array(np.add(self._other_bytes, (self._totals.received_bytes, self._totals.sent_bytes)))
