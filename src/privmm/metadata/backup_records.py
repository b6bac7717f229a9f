"""What a backup holds, and the records that keep the cluster still for a backup or a restore."""

import importlib
import pkgutil
import time

import msgspec

from privmm import metadata
from privmm.errors import InvalidInputError
from privmm.metadata import access_records, attempts, deletion_records, fleet_records, link_records, records
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import Record
from privmm.protocol.operations_api import BackupEntry

RESTORE_NAME = "cluster"


class HoldRecord(Record, frozen=True, kw_only=True):
    """No coordinator deletes a chunk file until `expires_at`. Named by a random ID."""

    PREFIX = "holds/"
    expires_at: float


class RestoreRecord(Record, frozen=True, kw_only=True):
    """A backup's records are partly stored. No coordinator leads or serves data. Named RESTORE_NAME."""

    PREFIX = "restores/"
    backup_id: str
    is_tentative: bool = False
    """Whether the cluster has yet to be found empty after this record stopped its uploads."""


EXCLUDED_TYPES: tuple[type[Record], ...] = (
    # Mask keys. An old copy would also forget who has held their shares since.
    records.SharingSetRecord,
    # The coordinators, which a restore replaces.
    records.CoordinatorRecord,
    records.LivenessRecord,
    records.SeenCoordinatorRecord,
    records.InventoryRecord,
    deletion_records.DeletionRecord,
    records.RetirementRecord,
    access_records.AdmissionRecord,
    access_records.AuthorityRecord,
    access_records.ErasureRecord,
    access_records.DeferredRevocationRecord,
    fleet_records.ControllerRecord,
    link_records.LinkRatesRecord,
    # Requests in progress.
    records.UploadRecord,
    records.RequestRecord,
    attempts.HorizonRecord,
    access_records.RenewalRecord,
    HoldRecord,
    RestoreRecord,
)
"""A backup holds every other record. A type that is stored under a lease must be listed here."""


def get_backup_types() -> dict[str, type[Record]]:
    """Return the record types that a backup holds, by prefix."""
    for module in pkgutil.iter_modules(metadata.__path__):  # A client imports only some of them by itself.
        if module.name.endswith("records"):
            importlib.import_module(f"{metadata.__name__}.{module.name}")
    return {item.PREFIX: item for item in Record.__subclasses__() if item not in EXCLUDED_TYPES}


def decode_entry(entry: BackupEntry, types: dict[str, type[Record]]) -> Record:
    try:
        return msgspec.msgpack.decode(entry.value, type=types[entry.prefix])
    except (KeyError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"cannot read a record of {entry.prefix!r}, which a newer privmm may have written: {error}"
        ) from error


def is_restoring(catalog: Catalog) -> bool:
    return catalog.get(RestoreRecord, RESTORE_NAME) is not None


def is_collection_suspended(catalog: Catalog) -> bool:
    holds = catalog.get_all(HoldRecord).values()
    return is_restoring(catalog) or any(hold.expires_at > time.time() for hold in holds)
