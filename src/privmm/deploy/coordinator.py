"""Runs a coordinator on its configured metadata store: SQLite, a hosted etcd member, or an external etcd."""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import AsyncIterator

from privmm.config import CoordinatorConfig
from privmm.coordinator.control.membership.erasure import check_etcd_certificate
from privmm.coordinator.node import serve_coordinator
from privmm.deploy.etcd.member import JoinGate, open_etcd_store
from privmm.errors import PrivmmError
from privmm.field.compilation import compile_kernels
from privmm.metadata.etcd.store import EtcdStore
from privmm.metadata.sqlite import SqliteStore
from privmm.metadata.store import MetadataStore
from privmm.private_files import lock_directory
from privmm.runtime import configure_logging, run_service, run_until_stopped

_MOUNT_CHECK_INTERVAL_S = 0.1
_ROLLBACK_LOG_INTERVAL_S = 60.0
_logger = logging.getLogger(__name__)


def run_coordinator(config: CoordinatorConfig) -> None:
    """Serve until SIGTERM."""
    configure_logging()
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = lock_directory(config.data_directory)
    check_etcd_certificate(config)
    compile_kernels()
    run_service(lambda stop: run_until_stopped(stop, _serve(config), _monitor_mount(config, descriptor)))


async def _monitor_mount(config: CoordinatorConfig, descriptor: int) -> None:
    """A hosted member resolves its paths again, so it would apply one disk's state to another's logs."""
    if config.etcd is None or config.name not in config.etcd.members:
        await asyncio.Event().wait()
    locked_status, stop = os.fstat(descriptor), threading.Event()

    def wait_for_change() -> None:
        status = locked_status
        while os.path.samestat(status, locked_status) and not stop.wait(_MOUNT_CHECK_INTERVAL_S):
            with contextlib.suppress(OSError):  # No other disk is at the path.
                status = os.stat(config.data_directory)

    try:
        await asyncio.to_thread(wait_for_change)  # Waking the loop for each check costs far more.
    finally:
        stop.set()
    message = f"the mount of {config.data_directory} has changed: mount the right disk, and restart"
    _logger.error("disk_failed", extra={"error": message})
    raise PrivmmError(message)


async def _serve(config: CoordinatorConfig) -> None:
    gate = JoinGate()
    async with open_store(config, gate) as store:
        has_diverged = store.history.has_diverged if isinstance(store, EtcdStore) else asyncio.Event()
        await run_until_stopped(has_diverged, serve_coordinator(config, store, gate.admit_member))
        # After an exit, a service manager would restart the coordinator, which would then serve the old or
        # empty store. An operator must decide that.
        while isinstance(store, EtcdStore) and has_diverged.is_set():
            _logger.error("metadata_rolled_back", extra={"error": store.history.error_message})
            await asyncio.sleep(_ROLLBACK_LOG_INTERVAL_S)


@contextlib.asynccontextmanager
async def open_store(config: CoordinatorConfig, gate: JoinGate | None = None) -> AsyncIterator[MetadataStore]:
    """Yield a ready store. With etcd this waits, without a timeout, until the members have a quorum."""
    config.data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if config.etcd is not None:
        async with open_etcd_store(config, config.etcd, gate) as etcd_store:
            yield etcd_store
        return
    store = SqliteStore(config.data_directory / "metadata.sqlite")
    try:
        yield store
    finally:
        await store.close()
