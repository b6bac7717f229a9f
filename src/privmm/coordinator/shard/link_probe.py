"""Measures what a shard's link to the workers carries. The leader runs it on all shards at once.

A sample of the workers echo filler, which is unrelated to any matrix. Workers that do not answer can only
lower the result.
"""

import asyncio
import random
import statistics
import time

import msgspec
import numpy as np
from aiohttp import web
from aiohttp.typedefs import Handler

from privmm.coordinator.sessions import SessionTable, WorkerSession
from privmm.planning.cost_model import PROBED_WORKER_COUNT, LinkRates
from privmm.protocol.authorization import IDENTITY_KEY
from privmm.protocol.connection import is_local_connection
from privmm.protocol.messages import ECHO_FILLER, Echo

LINK_PROBE_ROUTE = "/link-probe"
LINK_PROBE_BYTES_PER_SHARD = 2 * PROBED_WORKER_COUNT * len(ECHO_FILLER)
"""What even the shortest probe moves."""
_WARM_UP_FRACTION = 0.25
_SINGLE_WORKER_COUNT, _SINGLE_WORKER_TIMEOUT_S = 3, 0.4


class LinkProber:
    def __init__(self, sessions: SessionTable) -> None:
        self._sessions = sessions
        self._request_bytes = np.zeros(2)
        """Inbound and outbound: the bodies of the data port's requests from other machines."""

    @web.middleware
    async def count_request_bytes(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A batch's uploads are in progress when its first job is planned."""
        is_remote = request.transport is not None and not is_local_connection(request.transport)
        response = await handler(request)
        sizes = is_remote * np.array([request.content_length or 0, response.content_length or 0])
        self._request_bytes += sizes
        if request[IDENTITY_KEY].role == "coordinator":  # The requester does not count its end.
            self._request_bytes += sizes[::-1]
        return response

    async def measure_rates(self, request: web.Request) -> web.Response:
        phase_s = float(request.query["duration_s"]) / 3
        single_rates = [
            await self._measure_single_rate(session) for session in self._draw_sessions(_SINGLE_WORKER_COUNT)
        ]
        inbound = await self._run_phase(phase_s, is_inbound=True, is_outbound=False)
        outbound = await self._run_phase(phase_s, is_inbound=False, is_outbound=True)
        total = await self._run_phase(phase_s, is_inbound=True, is_outbound=True)
        result = LinkRates(inbound, outbound, total), statistics.median(single_rates or [0.0])
        return web.Response(body=msgspec.json.encode(result), content_type="application/json")

    def _draw_sessions(self, max_count: int) -> list[WorkerSession]:
        sessions = list(self._sessions.active.values())
        return random.sample(sessions, min(len(sessions), max_count))

    async def _measure_single_rate(self, session: WorkerSession) -> float:
        """Return the bytes per second that one worker receives while no other is probed, or 0 on a timeout.

        Only the second echo counts, since a rate limiter may pass the first as a burst.
        """
        has_answered = asyncio.Event()
        session.on_echo = lambda *_: has_answered.set()
        try:
            async with asyncio.timeout(_SINGLE_WORKER_TIMEOUT_S):
                for _ in range(2):
                    has_answered.clear()
                    sent_at = time.monotonic()
                    session.send_payload(Echo(False), ECHO_FILLER)
                    await has_answered.wait()
        except TimeoutError:
            return 0.0
        finally:
            session.on_echo = None
        return len(ECHO_FILLER) / (time.monotonic() - sent_at)

    async def _run_phase(self, duration_s: float, is_inbound: bool, is_outbound: bool) -> float:
        """Return the bytes per second in the given directions."""

        def send_echo(session: WorkerSession) -> None:
            session.send_payload(Echo(is_inbound), ECHO_FILLER[: is_outbound * len(ECHO_FILLER)])

        def receive_echo(session: WorkerSession, size_bytes: int) -> None:
            if session.is_writable:  # A worker may answer without reading.
                send_echo(session)

        sessions = self._draw_sessions(PROBED_WORKER_COUNT)
        try:
            for session in sessions:
                session.on_echo = receive_echo
                send_echo(session)
            await asyncio.sleep(_WARM_UP_FRACTION * duration_s)
            return await self._sample_rate((1 - _WARM_UP_FRACTION) * duration_s, (is_inbound, is_outbound))
        finally:
            for session in sessions:
                session.on_echo = None

    async def _sample_rate(self, duration_s: float, directions: tuple[bool, bool]) -> float:
        """The kernel's counts include shares and pieces, and echoes that are still incomplete."""
        sessions, started_at = list(self._sessions.active.values()), time.monotonic()
        initial_bytes = [session.get_transferred_bytes() for session in sessions]
        initial_request_bytes = self._request_bytes.copy()
        await asyncio.sleep(duration_s)
        sizes = np.subtract([session.get_transferred_bytes() for session in sessions], initial_bytes)
        worker_bytes = sizes.reshape(-1, 2).clip(0).sum(axis=0) @ directions
        # Requests share the machine's link with the workers, but may not share an uplink in front of it.
        request_bytes = min(worker_bytes, (self._request_bytes - initial_request_bytes) @ directions)
        return float(worker_bytes + request_bytes) / (time.monotonic() - started_at)
