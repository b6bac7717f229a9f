"""Runs a worker on a machine of its own, with the enrollment that it needs."""

import concurrent.futures
import os
import signal
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from privmm.config import Endpoint, WorkerConfig
from privmm.deploy.credentials.tokens import decode_token
from privmm.deploy.enrollment import fetch_renewals, join_cluster
from privmm.errors import InvalidInputError
from privmm.machine import raise_file_limit
from privmm.private_files import lock_directory
from privmm.protocol.identity import create_client_context, load_identity
from privmm.protocol.messages import Peers
from privmm.runtime import configure_logging


def join_worker(
    token_text: str, directory: Path | None, state_directory: Path, addresses: Sequence[Endpoint]
) -> Path:
    """Join unless that is done, and return the node directory, which stays locked while this process runs.

    Without a `directory`, it is workers/<name> in `state_directory`.
    """
    configure_logging()
    token = decode_token(token_text)
    directory = directory or state_directory / "workers" / token.identity.name
    if directory.name == "worker.toml":
        directory = directory.parent
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    try:
        lock_directory(directory)
    except InvalidInputError:
        raise InvalidInputError(
            f"{directory} is already used by a running worker: a machine runs one worker, on one join token"
        ) from None
    join_cluster(token, directory, addresses)
    return directory


def run_worker(config: WorkerConfig, locked_directory: Path | None = None) -> None:
    """Serve until SIGTERM. Raise InvalidInputError once the certificate has expired.

    No scheduler reaches a worker whose certificate has expired, so it deletes its share files itself.
    `locked_directory` is the result of `join_worker`, if any.
    """
    from privmm.worker import node  # A refused join does not wait for the import of Numba.
    from privmm.worker.share_files import delete_share_files

    expires_at = load_identity(config.credential_directory).expires_at
    config.cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (locked_directory and config.cache_directory.samefile(locked_directory)):
        lock_directory(config.cache_directory)  # Two workers would delete each other's shares.
    if expires_at <= time.time():
        delete_share_files(config.cache_directory)
    create_client_context(config.credential_directory)  # Reports an expired or unreadable credential.
    expiry: concurrent.futures.Future[InvalidInputError] = concurrent.futures.Future()

    learned_endpoints: list[Endpoint] = []

    def learn_endpoints(peers: Peers) -> None:
        if peers.api_addresses:
            learned_endpoints[:] = [Endpoint(*address) for address in peers.api_addresses]

    def stop_at_expiry() -> None:
        expiry.set_result(fetch_renewals(config, learned_endpoints))
        os.kill(os.getpid(), signal.SIGTERM)

    configure_logging()
    raise_file_limit()
    threading.Thread(target=stop_at_expiry, name="privmm-renewal", daemon=True).start()
    try:
        node.run_worker(config, learn_endpoints)
    finally:
        if expiry.done():
            delete_share_files(config.cache_directory)
            raise expiry.result()
