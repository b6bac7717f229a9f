"""Gives callers the current access version, and detects a rollback by the versions that they return."""

import base64
import time
from collections.abc import Iterable
from functools import partial

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from privmm.config import CoordinatorConfig
from privmm.coordinator.control.access.exclusions import append_audit_record
from privmm.coordinator.control.access.history import add_version, read_history
from privmm.coordinator.control.access.policy import tighten_policy
from privmm.metadata.access_records import (
    HISTORY_NAME,
    POLICY_NAME,
    AccessHistoryRecord,
    PolicyRecord,
    RevokedIdentityRecord,
    get_access_history,
)
from privmm.metadata.catalog import Catalog
from privmm.metadata.records import RevocationRecord
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.access_versions import format_version, get_authenticated_text
from privmm.protocol.identity import derive_coordinator_key

MAX_CARRIED_SERIAL_COUNT = 32
"""Each adds up to 30 characters to every token, and to a header line that may have 8 KiB."""


class AccessVersion(msgspec.Struct, frozen=True, array_like=True):
    writer_id: str
    number: int
    policy_record: PolicyRecord | None
    """The policy at that time, so that no rollback weakens it, whatever an operator confirms."""
    revoked_serials: tuple[bytes, ...] = ()
    """The latest revocations of clients, so that a revoked operator cannot confirm the loss of its own."""


class VersionChecker:
    def __init__(self, config: CoordinatorConfig, catalog: Catalog) -> None:
        self._catalog = catalog
        self._cipher = AESSIV(derive_coordinator_key(config.credential_directory, b"privmm access version 1"))
        """Deterministic, so that callers rewrite their files only after a change."""
        self._encoded_revisions: tuple[int, int] | None = None
        self._encoded_version = ""

    def encode_current_version(self) -> str | None:
        """Return None while a version is lost, so that its holders keep it."""
        history = get_access_history(self._catalog)
        if history.lost_numbers:
            return None
        revisions = (
            self._catalog.get_revision(AccessHistoryRecord, HISTORY_NAME),
            self._catalog.get_revision(PolicyRecord, POLICY_NAME),
        )
        if revisions != self._encoded_revisions:
            writer_id, number = max(history.numbers.items(), key=lambda item: item[1], default=("", 0))
            policy_record = self._catalog.get(PolicyRecord, POLICY_NAME)
            version = AccessVersion(writer_id, number, policy_record, _list_client_serials(self._catalog))
            content = self._cipher.encrypt(msgspec.msgpack.encode(version), None)
            self._encoded_revisions, self._encoded_version = (
                revisions,
                format_version(writer_id, number, base64.urlsafe_b64encode(content).decode()),
            )
        return self._encoded_version

    async def check_versions(self, texts: Iterable[str], actor: str) -> None:
        """Record each authentic version among the untrusted `texts` that the store lacks.

        A mirror that merely lags records nothing: its transaction conflicts, and is built again.
        """
        current_text = self.encode_current_version()
        for version in filter(None, (self._decode_version(text) for text in texts if text != current_text)):
            build, trial = partial(_record_loss, version, actor), Transaction(self._catalog)
            build(trial)
            if trial.writes:
                await run_transaction(self._catalog, build)

    def _decode_version(self, text: str) -> AccessVersion | None:
        try:
            content = self._cipher.decrypt(base64.urlsafe_b64decode(get_authenticated_text(text)), None)
            return msgspec.msgpack.decode(content, type=AccessVersion)
        except (InvalidTag, ValueError, msgspec.DecodeError):
            return None


def _list_client_serials(catalog: Catalog) -> tuple[bytes, ...]:
    """Return the latest revoked serials that are a client's, or whose role is unknown."""
    identities = catalog.get_all(RevokedIdentityRecord)
    revocations = sorted(
        (record.revoked_at, serial)
        for serial, record in catalog.get_all(RevocationRecord).items()
        if serial not in identities or identities[serial].revocation.role in ("", "client")
    )
    return tuple(
        bytes.fromhex(serial.zfill(40)).lstrip(b"\0") for _, serial in revocations[-MAX_CARRIED_SERIAL_COUNT:]
    )


def _record_loss(version: AccessVersion, actor: str, transaction: Transaction) -> None:
    history, numbers = read_history(transaction), {version.writer_id: version.number}
    tighten_policy(transaction, version.policy_record, actor, is_lost=not history.includes_versions(numbers))
    merged = history.merge(AccessHistoryRecord(lost_numbers=numbers))
    if merged == history:
        return
    append_audit_record(transaction, "report_rollback", HISTORY_NAME, actor, f"version {version.number}")
    for serial in (item.hex().lstrip("0") for item in version.revoked_serials):
        if transaction.get(RevocationRecord, serial) is None:
            transaction.put(serial, RevocationRecord(revoked_at=time.time()))
            append_audit_record(transaction, "revoke", serial, actor)
    if merged.lost_numbers:
        transaction.put(HISTORY_NAME, merged)
    else:  # An earlier confirmation covers this loss, so the cluster goes on.
        add_version(transaction, merged)
