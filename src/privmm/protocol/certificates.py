"""Signs X.509 certificates. The root authority and the coordinators' worker issuer both use it."""

import datetime
import ipaddress
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple, Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes, PublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from privmm.errors import InvalidInputError

PEM = serialization.Encoding.PEM
DAY_S = 24 * 3600.0
_AUTHORITY_LIFETIME_S = 7300 * DAY_S
_CLOCK_SKEW = datetime.timedelta(days=1)


class Signer(NamedTuple):
    """A self-signed authority."""

    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey

    @classmethod
    def create(cls, label: str, *, only_role: str | None = None) -> Self:
        """With `only_role`, verifiers accept its certificates only for that role, and never for a server."""
        key = generate_key()
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"{label} {secrets.token_hex(4)}")])
        expires_at = datetime.datetime.now(datetime.UTC).timestamp() + _AUTHORITY_LIFETIME_S
        builder = _create_builder(subject, key.public_key(), expires_at, None, is_authority=True)
        if only_role is not None:
            prefix = x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, only_role)])
            builder = builder.add_extension(
                x509.NameConstraints([x509.DirectoryName(prefix)], None), critical=True
            ).add_extension(x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH]), critical=False)
        return cls(builder.issuer_name(subject).sign(key, hashes.SHA256()), key)

    @classmethod
    def load(cls, certificate_path: Path, key_path: Path) -> Self:
        try:
            certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
            key = serialization.load_pem_private_key(key_path.read_bytes(), None)
        except (OSError, ValueError) as error:
            raise InvalidInputError(
                f"cannot read the certificate authority in {key_path.parent}: {error}"
            ) from error
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError(f"{key_path} is not an elliptic curve key")
        return cls(certificate, key)

    def sign_certificate(
        self,
        subject: x509.Name,
        public_key: CertificatePublicKeyTypes,
        expires_at: float,
        *,
        serial: str | None = None,
        is_server: bool = False,
        hosts: Sequence[str] = (),
    ) -> x509.Certificate:
        """`serial` is that of a certificate which this one continues, so one revocation ends both."""
        usages = [ExtendedKeyUsageOID.SERVER_AUTH] * is_server + [ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = (
            _create_builder(subject, public_key, expires_at, serial, is_authority=False)
            .issuer_name(self.certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False
            )
        )
        if hosts:
            names = [_create_host_name(host) for host in dict.fromkeys(hosts)]
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        return builder.sign(self.key, hashes.SHA256())


def is_signed_by(certificate: x509.Certificate, issuer: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(issuer)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True


def format_expiry(expires_at: float) -> str:
    return f"{datetime.datetime.fromtimestamp(expires_at, datetime.UTC):%Y-%m-%d %H:%M} UTC"


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def serialize_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def serialize_public_key(key: PublicKeyTypes) -> bytes:
    return key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)


def _create_builder(
    subject: x509.Name,
    public_key: CertificatePublicKeyTypes,
    expires_at: float,
    serial: str | None,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(public_key)
        .serial_number(x509.random_serial_number() if serial is None else int(serial, 16))
        .not_valid_before(datetime.datetime.now(datetime.UTC) - _CLOCK_SKEW)
        .not_valid_after(datetime.datetime.fromtimestamp(expires_at, datetime.UTC))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
