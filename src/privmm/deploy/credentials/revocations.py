"""The registries' revocations, in the form that coordinators take them."""

import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
from cryptography.x509.oid import NameOID
from msgspec.structs import replace

from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.credentials.registry import IssuedCertificate
from privmm.metadata.access_state import AUTHORITY_FILE_NAME, AccessState, save_access_state
from privmm.protocol.identity import NAME_REVOKED_ROLES, derive_name_serial
from privmm.protocol.operations_api import Revocation


def list_revocations(authorities: Iterable[CertificateAuthority]) -> list[Revocation]:
    """Return those that have not lapsed."""
    revocations: list[Revocation] = []
    for authority in authorities:
        certificates = authority.list_certificates()
        revocations += [_create_revocation(item) for item in certificates if item.is_revoked]
        revocations += _create_name_revocations(authority, certificates)
    return [item for item in revocations if not item.has_lapsed(time.time())]


def write_revocations(state: AccessState, credential_directories: Iterable[Path]) -> None:
    """A coordinator that is set up again from such a directory then knows `state` before it serves."""
    for directory in credential_directories:
        try:
            if state != AccessState() and directory.exists():
                save_access_state(directory / AUTHORITY_FILE_NAME, state)
        except OSError:  # A local cluster must start on a full disk, and its first client sends the versions.
            if state.revocations:
                raise


def _create_name_revocations(
    authority: CertificateAuthority, certificates: list[IssuedCertificate]
) -> list[Revocation]:
    """A restored registry lacks later renewals, so a name with only revoked serials is revoked itself."""
    named = [item for item in certificates if item.role in NAME_REVOKED_ROLES]
    identities = {(item.role, item.name) for item in named}
    identities -= {(item.role, item.name) for item in named if not item.is_revoked}
    [issuer] = authority.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    fields = [
        {"serial": derive_name_serial(str(issuer.value), role, name), "role": role, "name": name}
        for role, name in sorted(identities)
    ]
    return msgspec.convert(fields, list[Revocation])


def _create_revocation(item: IssuedCertificate) -> Revocation:
    fields = {"serial": item.serial, "role": item.role, "name": item.name}
    revocation = msgspec.convert(fields, Revocation)
    if item.role != "worker":
        return revocation
    return replace(revocation, lapses_at=item.lapses_at, tokens_before=item.revoked_at or 0.0)
