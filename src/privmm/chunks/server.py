"""The HTTPS routes of a shard's data port, which carry all chunk bytes."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Callable
from http import HTTPStatus
from typing import Annotated

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from privmm.chunks.concurrency import FrameLimiter, run_computation
from privmm.chunks.format import (
    HEADER,
    MAX_FRAME_BYTES,
    Frame,
    create_chunk_id,
    get_frame_size,
    get_item_size,
    verify_frame,
)
from privmm.chunks.http import ATTEMPT_HEADER, PROGRESS_HEADER, receive_frame, send_frame
from privmm.chunks.parts import extract_part
from privmm.chunks.replication import READ_BUFFER_BYTES, ChunkReplicator
from privmm.chunks.routing import ChunkNotFoundError
from privmm.chunks.statistics import accept_frame
from privmm.config import CoordinatorConfig, NonNegative, Positive
from privmm.errors import InvalidInputError, PrivmmError
from privmm.metadata.records import Chunk
from privmm.protocol.authorization import IDENTITY_KEY, AccessGuard, RequiredRole

FRAME_COUNT = 12
SOURCE_FRAME_COUNT = 4
MAX_REQUEST_COUNT = 512
BODY_IDLE_TIMEOUT_S = 15.0
_ROLES_BY_ROUTE_NAME: dict[str | None, RequiredRole] = {
    "upload": "analyst",
    "download": "analyst",
    "held": "analyst",
    "ping": "analyst",
    "restore": "operator",
}
_PROGRESS_KEY = web.AppKey("progress", Counter[tuple[str, str]])
"""How often frames have made progress, by the role of their requester and the HTTP method."""

Index = Annotated[NonNegative, msgspec.Meta(le=1 << 60)]


class UploadQuery(msgspec.Struct, forbid_unknown_fields=True):
    row_start: Index
    column_start: Index
    row_count: Positive
    column_count: Positive
    value_bits: Annotated[int, msgspec.Meta(ge=1, le=64)]


class RepairRequest(msgspec.Struct):
    chunk: Chunk
    retained_holders: tuple[str, ...]


def _create_response(body: object, status: int = HTTPStatus.OK) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _get_source(request: web.Request) -> tuple[str, str | None]:
    return request[IDENTITY_KEY].name, request.remote


def _get_body_size(request: web.Request) -> int:
    if request.content_length is None or not HEADER.size < request.content_length <= MAX_FRAME_BYTES:
        raise InvalidInputError(f"Content-Length must be from {HEADER.size + 1} to {MAX_FRAME_BYTES}")
    return request.content_length


@contextlib.asynccontextmanager
async def _abort_when_idle(request: web.Request) -> AsyncIterator[Callable[[], None]]:
    """Yield a progress callback. Without a call for BODY_IDLE_TIMEOUT_S, the connection is aborted."""
    loop = asyncio.get_running_loop()
    progress_counts, kind = request.app[_PROGRESS_KEY], (request[IDENTITY_KEY].role, request.method)
    try:
        async with asyncio.timeout_at(deadline := loop.time() + BODY_IDLE_TIMEOUT_S + 1) as timeout:

            def record_progress() -> None:
                nonlocal deadline
                progress_counts[kind] += 1
                if deadline < loop.time() + BODY_IDLE_TIMEOUT_S and not timeout.expired():
                    timeout.reschedule(deadline := loop.time() + BODY_IDLE_TIMEOUT_S + 1)

            yield record_progress
    except TimeoutError:
        if request.transport is not None:
            request.transport.abort()
        raise


async def _receive_verified_frame(request: web.Request, label: str) -> Frame:
    async with _abort_when_idle(request) as record_progress:
        frame = await receive_frame(request.content, _get_body_size(request), record_progress)
    verify_frame(frame, label)
    return frame


async def respond_with_frame(request: web.Request, frame: Frame) -> web.StreamResponse:
    response = web.StreamResponse()
    response.content_length = frame.size
    with contextlib.suppress(OSError):  # The reader disconnected, or stopped reading.
        async with _abort_when_idle(request) as record_progress:
            await response.prepare(request)
            await send_frame(response.write, frame, record_progress)
    return response


class DataServer:
    def __init__(self, replicator: ChunkReplicator) -> None:
        self._replicator = replicator
        self._request_count = 0
        self._methods: dict[str, str] = {}
        """Of the requests in progress, by their ATTEMPT_HEADER."""
        # An upload or repair waits for a peer's replica route, so a shared limiter could deadlock two shards.
        self._upload_limiter = FrameLimiter(FRAME_COUNT, SOURCE_FRAME_COUNT)
        self._download_limiter = FrameLimiter(FRAME_COUNT, SOURCE_FRAME_COUNT)
        self._replica_limiter = FrameLimiter(FRAME_COUNT, SOURCE_FRAME_COUNT)
        self._repair_limiter = FrameLimiter(SOURCE_FRAME_COUNT)

    @web.middleware
    async def guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Bound the waiting requests, and report errors as JSON."""
        self._request_count += 1
        if attempt_id := request.headers.get(ATTEMPT_HEADER, ""):
            self._methods[attempt_id] = request.method
        try:
            if self._request_count > MAX_REQUEST_COUNT:
                raise PrivmmError(f"the data port already has {MAX_REQUEST_COUNT} requests in progress")
            return await handler(request)
        except (InvalidInputError, msgspec.DecodeError) as error:
            return _create_response({"error": str(error)}, HTTPStatus.BAD_REQUEST)
        except ChunkNotFoundError as error:
            return _create_response({"error": str(error)}, HTTPStatus.NOT_FOUND)
        except (PrivmmError, OSError, web.RequestPayloadError) as error:
            return _create_response({"error": str(error)}, HTTPStatus.SERVICE_UNAVAILABLE)
        except web.HTTPError as error:
            return _create_response({"error": error.reason}, error.status)
        finally:
            self._request_count -= 1
            self._methods.pop(attempt_id, None)

    async def answer_probe(self, request: web.Request) -> web.Response:
        """A shard whose peers are silent can confirm no upload, although it is alive."""
        is_blocked = self._replicator.router.blocked_requests
        response = web.Response(
            status=HTTPStatus.SERVICE_UNAVAILABLE if is_blocked else HTTPStatus.NO_CONTENT
        )
        if method := self._methods.get(request.query.get("attempt", "")):
            response.headers[PROGRESS_HEADER] = str(
                request.app[_PROGRESS_KEY][request[IDENTITY_KEY].role, method]
            )
        return response

    async def upload_chunk(self, request: web.Request) -> web.Response:
        """The server draws the chunk's ID, so a client cannot replace or predefine any chunk."""
        owner_id = request.match_info["owner_id"]
        chunk_id = create_chunk_id(owner_id)
        query = msgspec.convert(dict(request.query), UploadQuery, strict=False)
        rows = (query.row_start, query.row_start + query.row_count)
        columns = (query.column_start, query.column_start + query.column_count)
        chunk = Chunk(chunk_id, rows, columns, get_item_size(query.value_bits), ())
        if _get_body_size(request) != get_frame_size(chunk):
            raise InvalidInputError(
                f"Content-Length must be {get_frame_size(chunk)} for this shape and value_bits"
            )

        async with self._upload_limiter.reserve(get_frame_size(chunk), _get_source(request)):
            frame = await _receive_verified_frame(request, owner_id)
            receipt = await run_computation(frame.size, accept_frame, frame, chunk, query.value_bits)
            holders = await self._replicator.write_frame(receipt.chunk.id, frame)
        chunk = msgspec.structs.replace(receipt.chunk, holders=holders)
        return _create_response(msgspec.structs.replace(receipt, chunk=chunk))

    async def download_chunk(self, request: web.Request) -> web.StreamResponse:
        chunk_id = request.match_info["chunk_id"]
        store = self._replicator.store
        async with self._download_limiter.reserve(await store.get_size(chunk_id), _get_source(request)):
            # A client reads a whole chunk once. Coordinators read an input for each stripe and each sharing.
            is_reread = bool(request.query) or request[IDENTITY_KEY].role == "coordinator"
            frame = await store.read(chunk_id, use_page_cache=is_reread)
            if frame is None:
                raise ChunkNotFoundError("no intact copy")
            if request.query:
                frame = await run_computation(frame.size, extract_part, frame, chunk_id, request.query)
            return await respond_with_frame(request, frame)

    async def store_replica(self, request: web.Request) -> web.Response:
        chunk_id = request.match_info["chunk_id"]
        self._replicator.store.get_path(chunk_id)  # Validates chunk_id before the body is read.
        async with self._replica_limiter.reserve(_get_body_size(request), _get_source(request)):
            await self._replicator.write_local_copy(
                chunk_id, await _receive_verified_frame(request, chunk_id)
            )
        return web.Response(status=HTTPStatus.NO_CONTENT)

    async def restore_chunk(self, request: web.Request) -> web.Response:
        """Store a chunk of a backup under its own ID, and return its holders."""
        chunk_id = request.match_info["chunk_id"]
        self._replicator.store.get_path(chunk_id)  # Validates chunk_id before the body is read.
        async with self._upload_limiter.reserve(_get_body_size(request), _get_source(request)):
            frame = await _receive_verified_frame(request, chunk_id)
            return _create_response(await self._replicator.restore_frame(chunk_id, frame))

    async def repair_chunk(self, request: web.Request) -> web.Response:
        repair = msgspec.json.decode(await request.read(), type=RepairRequest)
        async with self._repair_limiter.reserve(get_frame_size(repair.chunk)):
            return _create_response(
                await self._replicator.repair_chunk(repair.chunk, repair.retained_holders)
            )


def create_data_application(
    config: CoordinatorConfig, replicator: ChunkReplicator, is_revoked: Callable[[str], bool]
) -> web.Application:
    """Return the data port's application. A route added to it later requires the coordinator role."""
    server = DataServer(replicator)
    guard = AccessGuard(
        lambda request: _ROLES_BY_ROUTE_NAME.get(request.match_info.route.name, "coordinator"), is_revoked
    )
    application = web.Application(
        middlewares=[guard.authorize_request, server.guard_request],
        handler_args={"read_bufsize": READ_BUFFER_BYTES // 4, "auto_decompress": False},
    )
    application[_PROGRESS_KEY] = Counter()
    application.router.add_get("/ping", server.answer_probe, name="ping")
    application.router.add_put("/uploads/{owner_id}", server.upload_chunk, name="upload")
    application.router.add_get("/chunks/{chunk_id}", server.download_chunk, name="download", allow_head=False)
    application.router.add_put("/restores/{chunk_id}", server.restore_chunk, name="restore")
    application.router.add_put("/replicas/{chunk_id}", server.store_replica)
    application.router.add_post("/repairs", server.repair_chunk)
    return application
