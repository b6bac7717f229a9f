"""The last step of a retirement: the drained coordinator deletes its data and keys, and revokes itself."""

import asyncio
import logging
import shutil

from privmm.config import CoordinatorConfig
from privmm.coordinator.control.revocations import add_revocations
from privmm.metadata.access_records import ErasureRecord
from privmm.metadata.catalog import Catalog
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.identity import ISSUER_KEY_FILE_NAME, KEY_FILE_NAME, load_certificate
from privmm.protocol.operations_api import Revocation

_DATA_DIRECTORY_NAMES = ("chunks", "etcd")
_logger = logging.getLogger(__name__)


async def wait_for_erasure_request(config: CoordinatorConfig, catalog: Catalog) -> None:
    await catalog.wait_until(lambda: catalog.get(ErasureRecord, config.name), None)


async def erase_coordinator(config: CoordinatorConfig, catalog: Catalog) -> None:
    """Call this once the shards and services have stopped."""
    revocations = _list_own_certificates(config)

    async def store_record(record: ErasureRecord) -> None:
        def build(transaction: Transaction) -> None:
            if transaction.get(ErasureRecord, config.name) != record:
                transaction.put(config.name, record)
            if record.state != "started":  # Afterwards, this process can open no connection to etcd.
                add_revocations(revocations, config.name, transaction)

        await run_transaction(catalog, build)

    await store_record(ErasureRecord(state="started"))
    try:
        await asyncio.to_thread(_delete_files, config)
    except OSError as error:
        _logger.error("erasure_failed", extra={"error": str(error)})
        await store_record(ErasureRecord(state="failed", error=str(error)))
    else:
        _logger.info("coordinator_erased", extra={"coordinator": config.name})
        await store_record(ErasureRecord(state="finished"))


def _list_own_certificates(config: CoordinatorConfig) -> list[Revocation]:
    """The credential for an external etcd is shared by all coordinators, and stays valid."""
    revocations = [
        Revocation(
            f"{load_certificate(config.credential_directory).serial_number:x}", "coordinator", config.name
        )
    ]
    if config.etcd is not None and config.etcd.members:
        serial_number = load_certificate(config.etcd.credential_directory).serial_number
        revocations.append(Revocation(f"{serial_number:x}", "etcd", config.name))
    return revocations


def _delete_files(config: CoordinatorConfig) -> None:
    for name in _DATA_DIRECTORY_NAMES:
        directory = config.data_directory / name
        # Errors are checked below: the etcd supervisor may delete the same files, and either may be a mount.
        shutil.rmtree(directory.resolve(), ignore_errors=True)
        if any(path.is_file() for path in directory.rglob("*")):
            raise OSError(f"cannot delete the files in {directory}")
    key_paths = [config.credential_directory / name for name in (KEY_FILE_NAME, ISSUER_KEY_FILE_NAME)]
    for path in key_paths + ([config.etcd.credential_directory / KEY_FILE_NAME] if config.etcd else []):
        path.unlink(missing_ok=True)
