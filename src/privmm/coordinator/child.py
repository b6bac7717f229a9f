"""The entry point of a main process's children. Their arguments are INDEX SOCKET_DESCRIPTOR CONFIG_JSON."""

import asyncio
import gc
import signal
import socket
import sys
from collections.abc import Awaitable, Callable
from pathlib import Path

import msgspec
import uvloop

from privmm.config import CoordinatorConfig
from privmm.runtime import configure_logging, die_with_parent, log_loop_exception


def run_child(serve: Callable[[CoordinatorConfig, int, socket.socket], Awaitable[None]]) -> None:
    async def run(index: str, descriptor: str, config_json: str) -> None:
        asyncio.get_running_loop().set_exception_handler(log_loop_exception)
        config = msgspec.json.decode(
            config_json, type=CoordinatorConfig, dec_hook=lambda _, value: Path(value)
        )
        await serve(config, int(index), socket.socket(fileno=int(descriptor)))

    die_with_parent()
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The main process ends its children.
    configure_logging()
    gc.freeze()  # No collection scans the imported modules again.
    uvloop.run(run(*sys.argv[1:]))
