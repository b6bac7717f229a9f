"""Sends and receives frames as HTTP bodies, with one copy on receipt and none on sending."""

import asyncio
import contextlib
import secrets
import socket
import struct
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from http import HTTPStatus

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.client_proto import ResponseHandler
from OpenSSL import SSL
from yarl import URL

from privmm.chunks.format import CorruptChunkError, Frame, allocate_frame
from privmm.chunks.routing import BUSY_HEDGE_DELAY_S, HEDGE_DELAY_S, Attempt, ChunkNotFoundError
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.protocol.tls_sockets import open_tls_connection

SLICE_BYTES = 256 << 10
PROBE_INTERVAL_S = HEDGE_DELAY_S / 4
_COMPARISON_PROBE_COUNT = 4
"""Another shard must answer this many before a request's own answers any. A congested link delays both."""
ATTEMPT_HEADER = "Privmm-Attempt"
"""A random ID of a request, by which a probe asks about it."""
PROGRESS_HEADER = "Privmm-Progress"
"""In a probe's response, if the shard has that request. It changes while frames of its kind move."""
_NO_TIMEOUT = aiohttp.ClientTimeout(total=None)
_TCP_INFO_FIELDS = struct.Struct("=24xI28xI60xQ")
"""tcpi_unacked, tcpi_last_ack_recv (ms) and tcpi_bytes_acked of `struct tcp_info`."""


class TlsConnector(aiohttp.TCPConnector):
    """Makes every connection a TlsTransport, without a limit on their number."""

    def __init__(self, context: SSL.Context, keepalive_timeout_s: float) -> None:
        super().__init__(limit=0, keepalive_timeout=keepalive_timeout_s)
        self._context = context

    async def _create_connection(self, req: aiohttp.ClientRequest, *_: object) -> ResponseHandler:
        try:
            return await open_tls_connection(self._factory, req.host, req.port or 0, self._context)
        except OSError as error:
            raise aiohttp.ClientConnectorError(req.connection_key, error) from error


async def send_frame(
    write: Callable[[memoryview], Awaitable[None]], frame: Frame, on_progress: Callable[[], None]
) -> None:
    view = frame.data
    for start in range(0, frame.size, SLICE_BYTES):
        await write(view[start : start + SLICE_BYTES])
        on_progress()


async def receive_frame(
    stream: aiohttp.StreamReader, size_bytes: int, on_progress: Callable[[], None]
) -> Frame:
    frame = allocate_frame(size_bytes)
    view = frame.data
    offset = 0
    # Unlike read() and readany(), iter_chunks() does not join the buffered segments.
    async for segment, _ in stream.iter_chunks():
        if offset + len(segment) > size_bytes:
            raise CorruptChunkError(f"the body is longer than the expected {size_bytes} bytes")
        view[offset : offset + len(segment)] = segment
        offset += len(segment)
        on_progress()
    if offset != size_bytes:
        raise CorruptChunkError(f"the body has {offset} of the expected {size_bytes} bytes")
    return frame


class FramePayload(aiohttp.Payload):
    def __init__(self, frame: Frame, on_progress: Callable[[], None]) -> None:
        super().__init__(frame)
        self._size = frame.size
        self._on_progress = on_progress
        self._writer: AbstractStreamWriter | None = None
        self._initial_acknowledged_bytes = 0

    async def write(self, writer: AbstractStreamWriter) -> None:
        self._writer = writer
        self._initial_acknowledged_bytes = self._read_tcp_info()[2]
        await send_frame(writer.write, self._value, self._on_progress)

    def is_in_transit(self) -> bool:
        """Return whether the peer still acknowledges this frame. A lost packet can delay that for seconds."""
        packet_count, age_ms, acknowledged_bytes = self._read_tcp_info()
        timeout_s = BUSY_HEDGE_DELAY_S if packet_count else HEDGE_DELAY_S
        return acknowledged_bytes > self._initial_acknowledged_bytes and age_ms / 1e3 < timeout_s

    def _read_tcp_info(self) -> tuple[int, ...]:
        """Every field is 0 without an open connection."""
        transport, info, size = getattr(self._writer, "transport", None), b"", _TCP_INFO_FIELDS.size
        if transport and not transport.is_closing() and (connected := transport.get_extra_info("socket")):
            info = connected.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, size)
        return _TCP_INFO_FIELDS.unpack(info.ljust(size, b"\0"))

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("a frame is not text")


@contextlib.asynccontextmanager
async def send_request(
    session: aiohttp.ClientSession,
    attempt: Attempt,
    method: str,
    path: str,
    size_bytes: int,
    query: Mapping[str, int] | None = None,
    frame: Frame | None = None,
    needs_peers: bool = False,
) -> AsyncIterator[aiohttp.ClientResponse]:
    """Yield the successful response of a data port, or raise the error that it reports."""
    peer, index = attempt.peer, attempt.shard_index
    url = peer.choose_url(path, size_bytes) if index is None else peer.build_url(path, index)
    body = None if frame is None else FramePayload(frame, attempt.record_progress)
    attempt_id = secrets.token_hex(8)
    probe = asyncio.create_task(
        _probe_shard(session, attempt, url.with_path("/ping").with_query(attempt=attempt_id), needs_peers)
    )
    search = asyncio.create_task(_find_answering_shard(session, attempt, url, body))
    try:
        async with session.request(
            method, url, params=query, data=body, headers={ATTEMPT_HEADER: attempt_id}, timeout=_NO_TIMEOUT
        ) as response:
            await check_response(response)
            yield response
    finally:
        probe.cancel()
        search.cancel()


async def _find_answering_shard(
    session: aiohttp.ClientSession, attempt: Attempt, own_url: URL, body: FramePayload | None
) -> None:
    """Once the attempt's shard is silent, probe the peer's others. A firewall may block only one port."""

    async def probe_shard(index: int, url: URL, probed_at: float) -> None:
        """Choose shard `index` if it answers, while the attempt's own answers no probe after `probed_at`."""
        progressed_at = attempt.progressed_at
        with contextlib.suppress(OSError, aiohttp.ClientError):
            for _ in range(_COMPARISON_PROBE_COUNT):
                await asyncio.sleep(PROBE_INTERVAL_S)
                if attempt.probed_at != probed_at:
                    return
                async with session.get(url, timeout=_NO_TIMEOUT) as response:
                    if probed_at and not response.ok:  # The attempt's shard may also answer with status 503.
                        return
            while body and body.is_in_transit():
                await asyncio.sleep(PROBE_INTERVAL_S)
            if attempt.probed_at == probed_at and attempt.progressed_at == progressed_at:
                attempt.answering_shard_index = index

    async def watch_shard(index: int) -> None:
        if (url := attempt.peer.build_url("/ping", index)).port != own_url.port:
            await probe_shard(index, url, probed_at=0.0)
            # A shard that has responded gets the longer timeout, since congestion also delays its responses.
            while attempt.answering_shard_index is None:
                await asyncio.sleep(HEDGE_DELAY_S)
                if time.monotonic() - max(attempt.progressed_at, attempt.probed_at) > BUSY_HEDGE_DELAY_S:
                    await probe_shard(index, url, attempt.probed_at)

    while not attempt.is_silent:
        await asyncio.sleep(PROBE_INTERVAL_S)
    if (
        attempt.shard_index is None
    ):  # On a congested link, repeated restarts could keep a frame from arriving.
        await asyncio.gather(*map(watch_shard, range(attempt.peer.record.shard_count)))


async def _probe_shard(session: aiohttp.ClientSession, attempt: Attempt, url: URL, needs_peers: bool) -> None:
    """While the attempt makes no progress, record whether its shard is alive.

    Any response proves that. If the request `needs_peers`, the shard must also reach them.
    """
    last_progress = None
    while True:
        await asyncio.sleep(HEDGE_DELAY_S if attempt.is_hedged else PROBE_INTERVAL_S)
        if time.monotonic() - attempt.progressed_at > PROBE_INTERVAL_S / 2:
            with contextlib.suppress(OSError, aiohttp.ClientError):
                async with session.get(url, timeout=_NO_TIMEOUT) as response:
                    now = attempt.peer.answered_at = time.monotonic()
                    if response.ok or not needs_peers:
                        attempt.probed_at = now
                    if (progress := response.headers.get(PROGRESS_HEADER)) not in (None, last_progress):
                        last_progress, attempt.queue_progressed_at = progress, now


async def check_response(response: aiohttp.ClientResponse) -> None:
    if response.ok:
        return
    message = (await response.json())["error"]
    if response.status == HTTPStatus.BAD_REQUEST:
        raise InvalidInputError(message)
    if response.status == HTTPStatus.NOT_FOUND:
        raise ChunkNotFoundError(message)
    raise ClusterUnavailableError(message)
