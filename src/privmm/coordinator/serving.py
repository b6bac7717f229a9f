"""Serves an aiohttp application over mutual TLS."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from http import HTTPStatus
from typing import cast

from aiohttp import web

from privmm.config import CoordinatorConfig
from privmm.protocol.identity import create_transport_context
from privmm.protocol.tls_sockets import serve_tls


class _JsonErrorHandler(web.RequestHandler):
    """Answers a request that cannot be parsed, or whose handler has a defect, like any other error."""

    __slots__ = ()

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        super().handle_error(request, status, exc, message)
        error = f"malformed HTTP request: {message}" if message else HTTPStatus(status).phrase
        response = web.json_response({"error": error}, status=status)
        response.force_close()
        return response


@contextlib.asynccontextmanager
async def serve_application(
    application: web.Application, config: CoordinatorConfig, port: int
) -> AsyncIterator[None]:
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.2, handler_cancellation=False)
    await runner.setup()
    try:
        context = create_transport_context(config.credential_directory)
        server = cast(web.Server, runner.server)
        create_handler = partial(_JsonErrorHandler, server, loop=asyncio.get_running_loop(), **server._kwargs)
        async with serve_tls(create_handler, config.bind_host, port, context):
            yield
    finally:
        await runner.cleanup()
