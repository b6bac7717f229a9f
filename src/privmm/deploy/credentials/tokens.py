"""Join tokens.

A token is a short-lived credential for one worker's name and point, which the root authority or the worker
issuer signed. It holds the root's certificate, so the worker trusts no other cluster. It opens only the join.
"""

import base64
import time
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from privmm.config import Endpoint, NonNegative, Positive
from privmm.errors import InvalidInputError, PrivmmError
from privmm.private_files import write_private_file
from privmm.protocol.certificates import PEM, format_expiry, is_signed_by, serialize_key
from privmm.protocol.identity import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    Identity,
    get_certificate_identity,
)

PREFIX = "privmm1."
"""Holds the format version."""
_DER = serialization.Encoding.DER


class _Payload(msgspec.Struct, frozen=True, array_like=True):
    authority: bytes
    certificate: bytes
    private_value: bytes
    coordinators: list[Endpoint]
    memory_bytes: Positive | None
    disk_bytes: NonNegative | None
    access_versions: list[str] = []
    issuer: bytes | None = None


class JoinToken(msgspec.Struct, frozen=True):
    authority: x509.Certificate
    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    coordinators: list[Endpoint]
    memory_bytes: int | None = None
    disk_bytes: int | None = None
    access_versions: list[str] = []
    """Those that its creator has seen. A cluster that lacks one refuses the join."""
    issuer: x509.Certificate | None = None
    """Set if it is not `authority`."""

    @property
    def identity(self) -> Identity:
        return get_certificate_identity(self.certificate)

    def encode(self) -> str:
        payload = _Payload(
            self.authority.public_bytes(_DER),
            self.certificate.public_bytes(_DER),
            self.key.private_numbers().private_value.to_bytes(32),
            self.coordinators,
            self.memory_bytes,
            self.disk_bytes,
            self.access_versions,
            self.issuer.public_bytes(_DER) if self.issuer else None,
        )
        return PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(payload)).decode().rstrip("=")

    def check_expiry(self) -> None:
        if self.identity.expires_at <= time.time():
            raise InvalidInputError(
                f"the join token of {self.identity.name} expired on "
                f"{format_expiry(self.identity.expires_at)} by this machine's clock, which reads "
                f"{format_expiry(time.time())}: correct the clock if it is wrong, or else create another "
                f"token with `privmm worker token {self.identity.name}`"
            )

    def write_credential(self, directory: Path) -> None:
        for file_name, content in (
            (CA_FILE_NAME, self.authority.public_bytes(PEM)),
            (CERTIFICATE_FILE_NAME, self.certificate.public_bytes(PEM)),
            (KEY_FILE_NAME, serialize_key(self.key)),
        ):
            write_private_file(directory / file_name, content, synchronize=False)


def decode_token(text: str) -> JoinToken:
    """No message repeats any of `text`, which is a secret."""
    text = "".join(text.split())  # Consoles and user data wrap long lines.
    if not text.startswith(PREFIX):
        raise InvalidInputError(f"a join token starts with {PREFIX!r}: create one with `privmm worker token`")
    try:
        payload = msgspec.msgpack.decode(base64.urlsafe_b64decode(text[len(PREFIX) :] + "=="), type=_Payload)
        token = JoinToken(
            x509.load_der_x509_certificate(payload.authority),
            x509.load_der_x509_certificate(payload.certificate),
            ec.derive_private_key(int.from_bytes(payload.private_value), ec.SECP256R1()),
            payload.coordinators,
            payload.memory_bytes,
            payload.disk_bytes,
            payload.access_versions,
            x509.load_der_x509_certificate(payload.issuer) if payload.issuer else None,
        )
        if (
            is_signed_by(token.certificate, token.issuer or token.authority)
            and is_signed_by(token.authority, token.authority)
            and token.identity.role == "token"
            and token.key.public_key() == token.certificate.public_key()
        ):
            return token
    except (ValueError, msgspec.DecodeError, x509.InvalidVersion, UnsupportedAlgorithm, PrivmmError):
        pass
    raise InvalidInputError("the join token is truncated or damaged: copy the whole of it")
