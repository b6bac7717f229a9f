"""Certifies the keys of workers. These routes are no part of the client API.

The name, point and serial always come from the caller's own certificate, so no request creates an identity,
and a revocation of that serial covers every certificate that is signed here.
"""

import time

import msgspec
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from privmm.coordinator.api.routing import Call, RouteTable
from privmm.coordinator.control.access.exclusions import append_audit_record
from privmm.coordinator.control.access.history import commit_join
from privmm.coordinator.control.access.revocations import add_revocations
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.access_records import (
    LOST_ACCESS_MESSAGE,
    JoinRecord,
    RenewalRecord,
    RevokedIdentityRecord,
    has_lost_access_changes,
)
from privmm.metadata.records import ExclusionRecord, RevocationRecord, WorkerRecord
from privmm.metadata.transactions import ConflictError, Transaction, run_transaction
from privmm.protocol.authorization import IDENTITY_KEY
from privmm.protocol.certificates import PEM, Signer
from privmm.protocol.enrollment_api import (
    JOIN_PATH,
    MAX_RENEWAL_S,
    RENEWAL_PATH,
    WORKER_LIFETIME_S,
    CertificateReply,
    CertificateRequest,
)
from privmm.protocol.identity import ISSUER_FILE_NAME, ISSUER_KEY_FILE_NAME, Identity, create_subject
from privmm.protocol.operations_api import Revocation

routes = RouteTable()


class _Signing:
    """Checks the key and the issuer first, so that a request which cannot succeed uses up no token."""

    def __init__(self, call: Call, body: CertificateRequest) -> None:
        self._identity, config = call.request[IDENTITY_KEY], call.api.context.config
        try:
            key = serialization.load_der_public_key(body.public_key)
        except (ValueError, UnsupportedAlgorithm):
            key = None
        if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
            raise InvalidInputError("public_key must be a P-256 key, as a DER SubjectPublicKeyInfo")
        self._key, directory = key, config.credential_directory
        if not (directory / ISSUER_KEY_FILE_NAME).exists():
            raise ClusterUnavailableError(
                f"{config.name} has no worker issuer: renew its credential with `privmm credential renew`, "
                "and copy the credential directory to it"
            )
        self._issuer = Signer.load(directory / ISSUER_FILE_NAME, directory / ISSUER_KEY_FILE_NAME)

    def create_reply(self, expires_at: float) -> CertificateReply:
        subject = create_subject("worker", self._identity.name, self._identity.point)
        certificate = self._issuer.sign_certificate(
            subject, self._key, expires_at, serial=self._identity.serial
        )
        return CertificateReply(certificate.public_bytes(PEM).decode())


def _replace_earlier_keys(transaction: Transaction, token: Identity) -> None:
    """Revoke the other keys of the token's worker, or refuse the token if something later replaces it.

    Every join and revocation writes the access history, so a concurrent one makes `transaction` conflict.
    """
    catalog, name = transaction.catalog, token.name
    joins = {serial: item for serial, item in catalog.get_all(JoinRecord).items() if item.worker_name == name}
    revocations = (record.revocation for record in catalog.get_all(RevokedIdentityRecord).values())
    if any(item.issued_at > token.issued_at for item in joins.values()) or any(
        item.name == name and item.tokens_before > token.issued_at > 0 for item in revocations
    ):
        raise ConflictError(
            f"the join token of {name} is revoked, or replaced by a later one: "
            f"create another with `privmm worker token {name}`"
        )
    expiry_times: dict[str, float | None] = dict.fromkeys(joins, time.time())
    if worker := transaction.get(WorkerRecord, name):
        expiry_times.setdefault(worker.serial, worker.certificate_expires_at)
    if transaction.get(ExclusionRecord, name):  # No scheduler reports the serial of an excluded worker.
        now = time.time()
        record = WorkerRecord(
            point=token.point,
            seen_at=now,
            serial=token.serial,
            certificate_expires_at=now + WORKER_LIFETIME_S,
        )
        transaction.put(name, record)
    earlier_keys = [
        Revocation(serial, "worker", name, expires_at and max(expires_at, time.time()) + MAX_RENEWAL_S)
        for serial, expires_at in expiry_times.items()
        if serial and not catalog.get(RevocationRecord, serial)
    ]
    add_revocations(earlier_keys, name, transaction)


@routes.add("POST", JOIN_PATH, role="token")
async def join_worker(call: Call, body: CertificateRequest) -> CertificateReply:
    """Exchange a token for a worker's certificate. Only the first key succeeds, and it may retry."""
    token, signing = call.request[IDENTITY_KEY], _Signing(call, body)

    def build(transaction: Transaction) -> JoinRecord:
        record = transaction.get(JoinRecord, token.serial)
        worker = call.api.catalog.get(WorkerRecord, token.name)
        # A restored store may lack the join. A worker's certificate has the serial of its token.
        if record is None and (worker is None or worker.serial != token.serial):
            if has_lost_access_changes(transaction.catalog):
                raise ClusterUnavailableError(LOST_ACCESS_MESSAGE)
            _replace_earlier_keys(transaction, token)
            record = JoinRecord(
                public_key=body.public_key,
                joined_at=time.time(),
                expires_at=token.expires_at,
                worker_name=token.name,
                issued_at=token.issued_at,
            )
            transaction.put(token.serial, record)
            append_audit_record(transaction, "join", token.name, token.name, f"from {call.request.remote}")
        elif record is None or record.public_key != body.public_key:
            raise ConflictError(
                f"the join token of {token.name} is already used: each machine needs a token of its own, "
                "from `privmm worker token`"
            )
        return record

    join = await commit_join(call.api.catalog, build)
    await call.api.access_state.save_state()  # The token stays used after the loss of the metadata store.
    return signing.create_reply(join.joined_at + WORKER_LIFETIME_S)


@routes.add("POST", RENEWAL_PATH, role="worker")
async def fetch_renewal(call: Call, body: CertificateRequest) -> CertificateReply:
    """Return a later certificate, if an operator has renewed the calling worker."""
    worker = call.request[IDENTITY_KEY]

    def build(transaction: Transaction) -> CertificateReply:
        record = transaction.get(RenewalRecord, worker.name)
        if record is None or record.expires_at <= worker.expires_at:
            return CertificateReply(None)
        if record.certified_until != record.expires_at:
            transaction.put(worker.name, msgspec.structs.replace(record, certified_until=record.expires_at))
        return _Signing(call, body).create_reply(record.expires_at)

    return await run_transaction(call.api.catalog, build)
