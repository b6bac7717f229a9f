"""The registries' revocations, in the form that coordinators take them."""

import time
from collections.abc import Iterable
from pathlib import Path

import msgspec
from cryptography.x509.oid import NameOID

from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.deploy.credentials.registry import IssuedCertificate
from privmm.metadata.access_state import AUTHORITY_FILE_NAME, AccessState, save_access_state
from privmm.protocol.enrollment_api import MAX_RENEWAL_S
from privmm.protocol.identity import derive_name_serial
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
    """A restored registry lacks later renewals, so a client with only revoked serials is revoked by name."""
    clients = [item for item in certificates if item.role == "client"]
    names = {item.name for item in clients} - {item.name for item in clients if not item.is_revoked}
    [issuer] = authority.certificate.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    return [Revocation(derive_name_serial(str(issuer.value), name), "client", name) for name in sorted(names)]


def _create_revocation(item: IssuedCertificate) -> Revocation:
    """A coordinator may have renewed a worker just before its revocation, for at most MAX_RENEWAL_S."""
    lapses_at = max(item.expires_at, item.revoked_at or 0) + MAX_RENEWAL_S if item.role == "worker" else None
    fields = {"serial": item.serial, "role": item.role, "name": item.name, "lapses_at": lapses_at}
    return msgspec.convert(fields, Revocation)
