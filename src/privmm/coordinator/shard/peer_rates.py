"""Measures a coordinator's downloads from the others. The scheduler runs it on all coordinators at once."""

import asyncio
import contextlib
import time
from collections.abc import Callable

import aiohttp
import psutil
from aiohttp import web

from privmm.chunks.replication import ChunkReplicator
from privmm.coordinator.messages import Download, MeasurePeerRates, PeerRates

FILLER_ROUTE = "/internal/filler"
_FILLER_BYTES = 2 << 20


async def send_filler(request: web.Request) -> web.Response:
    return web.Response(body=bytes(_FILLER_BYTES))


def _count_host_bytes() -> tuple[int, int]:
    """Return the bytes that all processes of this host have sent and received, without the loopback's."""
    counters = [item for name, item in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return sum(item.bytes_sent for item in counters), sum(item.bytes_recv for item in counters)


class PeerRateMeter:
    def __init__(self, chunks: ChunkReplicator, send_event: Callable[[PeerRates], None]) -> None:
        self._chunks, self._send_event = chunks, send_event
        self._task: asyncio.Task[None] | None = None

    def start_measurement(self, command: MeasurePeerRates) -> None:
        if self._task:
            self._task.cancel()
        self._task = asyncio.create_task(self._measure_rates(command))

    async def _measure_rates(self, command: MeasurePeerRates) -> None:
        started_at, initial_counts = time.monotonic(), _count_host_bytes()
        downloads = await asyncio.gather(
            *(self._download_filler(name, command.timeout_s) for name in command.peers)
        )
        sent_rate, received_rate = (
            (count - initial_count) / (time.monotonic() - started_at)
            for count, initial_count in zip(_count_host_bytes(), initial_counts, strict=True)
        )
        self._send_event(PeerRates(downloads, sent_rate, received_rate))

    async def _download_filler(self, source: str, timeout_s: float) -> Download:
        started_at, size_bytes = time.monotonic(), 0
        with contextlib.suppress(aiohttp.ClientError, OSError):
            if peer := self._chunks.router.peers.get(source):
                async with (
                    asyncio.timeout(timeout_s),
                    self._chunks.session.get(peer.choose_url(FILLER_ROUTE, _FILLER_BYTES)) as response,
                ):
                    async for data in response.content.iter_any():
                        size_bytes += len(data)
        rate = size_bytes / (time.monotonic() - started_at)
        return Download(source, self._chunks.name, rate, size_bytes == _FILLER_BYTES)
