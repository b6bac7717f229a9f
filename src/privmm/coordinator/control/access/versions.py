"""Gives callers the current access version, and detects a rollback by the versions that they return."""

import base64
from collections.abc import Iterable
from functools import partial

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from privmm.config import CoordinatorConfig
from privmm.coordinator.control.access.exclusions import append_audit_record
from privmm.coordinator.control.access.history import read_history
from privmm.coordinator.control.access.policy import tighten_policy
from privmm.metadata.access_records import (
    HISTORY_NAME,
    POLICY_NAME,
    AccessHistoryRecord,
    PolicyRecord,
    get_access_history,
)
from privmm.metadata.catalog import Catalog
from privmm.metadata.transactions import Transaction, run_transaction
from privmm.protocol.identity import derive_coordinator_key


class AccessVersion(msgspec.Struct, frozen=True, array_like=True):
    writer_id: str
    number: int
    policy_record: PolicyRecord | None
    """The policy at that time, so that no rollback weakens it, whatever an operator confirms."""


class VersionChecker:
    def __init__(self, config: CoordinatorConfig, catalog: Catalog) -> None:
        self._catalog = catalog
        self._cipher = AESSIV(derive_coordinator_key(config.credential_directory, b"privmm access version 1"))
        """Deterministic, so that callers rewrite their files only after a change."""

    def encode_current_version(self) -> str | None:
        """Return None while a version is lost, so that its holders keep it."""
        history = get_access_history(self._catalog)
        if history.lost_numbers:
            return None
        writer_id, number = max(history.numbers.items(), key=lambda item: item[1], default=("", 0))
        version = AccessVersion(writer_id, number, self._catalog.get(PolicyRecord, POLICY_NAME))
        return base64.urlsafe_b64encode(self._cipher.encrypt(msgspec.msgpack.encode(version), None)).decode()

    async def check_versions(self, texts: Iterable[str], actor: str) -> None:
        """Record each authentic version among the untrusted `texts` that the store lacks.

        A mirror that merely lags records nothing: its transaction conflicts, and is built again.
        """
        for version in filter(None, map(self._decode_version, texts)):
            build, trial = partial(_record_loss, version, actor), Transaction(self._catalog)
            build(trial)
            if trial.writes:
                await run_transaction(self._catalog, build)

    def _decode_version(self, text: str) -> AccessVersion | None:
        try:
            content = self._cipher.decrypt(base64.urlsafe_b64decode(text), None)
            return msgspec.msgpack.decode(content, type=AccessVersion)
        except (InvalidTag, ValueError, msgspec.DecodeError):
            return None


def _record_loss(version: AccessVersion, actor: str, transaction: Transaction) -> None:
    tighten_policy(transaction, version.policy_record, actor)
    history = read_history(transaction)
    merged = history.merge(AccessHistoryRecord(lost_numbers={version.writer_id: version.number}))
    if merged != history:
        transaction.put(HISTORY_NAME, merged)
        append_audit_record(transaction, "report_rollback", HISTORY_NAME, actor, f"version {version.number}")
