"""The certificate authority (CA), which issues one credential to each identity.

A credential is a directory with ca.pem, certificate.pem and key.pem. There is no join secret: only the
holder of the CA's key creates identities.
"""

import datetime
import ipaddress
import re
import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from privmm.deploy.credentials.registry import IssuedCertificate, Registry, create_registry, lock_registry
from privmm.errors import InvalidInputError
from privmm.private_files import create_private_directory, write_private_file
from privmm.protocol.identity import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    create_subject,
    load_certificate,
)

DEFAULT_LIFETIME_DAYS = 365.0
_CA_LIFETIME_DAYS = 7300.0
_CLOCK_SKEW = datetime.timedelta(days=1)
_CA_KEY_FILE_NAME = "ca-key.pem"
_REGISTRY_FILE_NAME = "registry.sqlite"
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}")
_PEM = serialization.Encoding.PEM
_KEY_USAGES = {
    "coordinator": [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH],
    "etcd": [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH],
    "worker": [ExtendedKeyUsageOID.CLIENT_AUTH],
    "client": [ExtendedKeyUsageOID.CLIENT_AUTH],
}


def validate_name(name: str) -> None:
    if not _NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"name={name!r} is invalid: use 1 to 63 ASCII letters, digits, '.', '_' or '-', "
            "starting with a letter or digit"
        )


class CertificateAuthority:
    def __init__(
        self, directory: Path, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey
    ) -> None:
        self.directory = directory
        self._certificate = certificate
        self._key = key
        self._registry_path = directory / _REGISTRY_FILE_NAME

    @classmethod
    def create(cls, directory: Path) -> Self:
        directory = Path(directory)
        if (directory / _REGISTRY_FILE_NAME).exists():
            raise InvalidInputError(
                f"{directory} already holds a certificate authority; choose another directory"
            )
        create_private_directory(directory)
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"privmm CA {secrets.token_hex(4)}")])
        certificate = (
            _create_builder(subject, key.public_key(), _CA_LIFETIME_DAYS, is_authority=True)
            .issuer_name(subject)
            .sign(key, hashes.SHA256())
        )
        create_registry(directory / _REGISTRY_FILE_NAME)
        write_private_file(directory / _CA_KEY_FILE_NAME, _serialize_key(key))
        write_private_file(directory / CA_FILE_NAME, certificate.public_bytes(_PEM))
        return cls(directory, certificate, key)

    @classmethod
    def load(cls, directory: Path) -> Self:
        directory = Path(directory)
        try:
            certificate = x509.load_pem_x509_certificate((directory / CA_FILE_NAME).read_bytes())
            key = serialization.load_pem_private_key((directory / _CA_KEY_FILE_NAME).read_bytes(), None)
        except (OSError, ValueError) as error:
            raise InvalidInputError(
                f"cannot read the certificate authority in {directory}: {error}"
            ) from error
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError(f"{directory / _CA_KEY_FILE_NAME} is not an elliptic curve key")
        return cls(directory, certificate, key)

    def issue(
        self,
        output_directory: Path,
        role: str,
        name: str,
        hosts: Sequence[str] = (),
        point: int = 0,
        lifetime_days: float = DEFAULT_LIFETIME_DAYS,
    ) -> IssuedCertificate:
        """Write a credential with a new key. A known worker keeps its point, and 0 allocates one."""
        with lock_registry(self._registry_path) as registry:
            issued, files = self._create_credential(registry, role, name, hosts, point, lifetime_days)
        _write_credential(Path(output_directory), files, synchronize=True)
        return issued

    def generate_name(self, role: str) -> str:
        with lock_registry(self._registry_path) as registry:
            return registry.generate_name(role, role)

    def register_identities(self, role: str, names: Sequence[str | None], prefix: str = "") -> list[str]:
        """Record new identities, generating a name for each None, and return their names."""
        registered = []
        with lock_registry(self._registry_path) as registry:
            for requested_name in names:
                name = (
                    registry.generate_name(role, prefix or role) if requested_name is None else requested_name
                )
                validate_name(name)
                if registry.get_point(role, name) is not None:
                    raise InvalidInputError(f"{role} {name!r} is already enrolled; choose another name")
                registry.register_identity(role, name, 0)
                registered.append(name)
        return registered

    def issue_batch(
        self, output_directories: Mapping[str, Path], role: str, lifetime_days: float = DEFAULT_LIFETIME_DAYS
    ) -> list[IssuedCertificate]:
        """Write a credential for each name. Only the registry is fsynced: a lost credential loses no data."""
        with lock_registry(self._registry_path) as registry:
            created = [
                self._create_credential(registry, role, name, (), 0, lifetime_days)
                for name in output_directories
            ]
        for directory, (_, files) in zip(output_directories.values(), created, strict=True):
            _write_credential(directory, files, synchronize=False)
        return [issued for issued, _ in created]

    def has_issued(self, credential_directory: Path) -> bool:
        return self._has_signed(load_certificate(credential_directory))

    def renew(
        self, credential_directory: Path, lifetime_days: float = DEFAULT_LIFETIME_DAYS
    ) -> IssuedCertificate:
        """Replace certificate.pem with one for the same key, name, point and hosts. key.pem is not read."""
        old = load_certificate(credential_directory)
        with lock_registry(self._registry_path) as registry:
            record = {item.serial: item for item in registry.list_certificates()}.get(
                f"{old.serial_number:x}"
            )
            if record is None or not self._has_signed(old):
                raise InvalidInputError(
                    f"the authority in {self.directory} did not issue {credential_directory}"
                )
            if record.is_revoked:
                raise InvalidInputError(
                    f"certificate {record.serial} is revoked; enroll a new {record.role} instead"
                )
            hosts = [
                str(host.value)
                for extension in old.extensions
                if isinstance(extension.value, x509.SubjectAlternativeName)
                for host in extension.value
            ]
            issued, certificate = self._sign_certificate(
                registry, record.role, record.name, hosts, record.point, old.public_key(), lifetime_days
            )
        write_private_file(credential_directory / CERTIFICATE_FILE_NAME, certificate)
        return issued

    def list_certificates(self) -> list[IssuedCertificate]:
        with lock_registry(self._registry_path) as registry:
            return registry.list_certificates()

    def revoke_identity(self, role: str, name: str) -> list[str]:
        """Prevent renewal of an identity's certificates, and return their serials."""
        with lock_registry(self._registry_path) as registry:
            serials = [
                item.serial for item in registry.list_certificates() if (item.role, item.name) == (role, name)
            ]
            if not serials:
                raise InvalidInputError(f"no {role} is named {name!r}; see `privmm credential list`")
            for serial in serials:
                registry.mark_revoked(serial)
        return serials

    def _has_signed(self, certificate: x509.Certificate) -> bool:
        try:
            certificate.verify_directly_issued_by(self._certificate)
        except (ValueError, TypeError, InvalidSignature):
            return False
        return True

    def _create_credential(
        self, registry: Registry, role: str, name: str, hosts: Sequence[str], point: int, lifetime_days: float
    ) -> tuple[IssuedCertificate, dict[str, bytes]]:
        key = ec.generate_private_key(ec.SECP256R1())
        issued, certificate = self._sign_certificate(
            registry, role, name, hosts, point, key.public_key(), lifetime_days
        )
        return issued, {
            CA_FILE_NAME: self._certificate.public_bytes(_PEM),
            KEY_FILE_NAME: _serialize_key(key),
            CERTIFICATE_FILE_NAME: certificate,
        }

    def _sign_certificate(
        self,
        registry: Registry,
        role: str,
        name: str,
        hosts: Sequence[str],
        point: int,
        public_key: CertificatePublicKeyTypes,
        lifetime_days: float,
    ) -> tuple[IssuedCertificate, bytes]:
        if role not in _KEY_USAGES:
            raise InvalidInputError(f"role={role!r} is invalid: use one of {', '.join(_KEY_USAGES)}")
        validate_name(name)
        point = registry.register_identity(role, name, point)
        builder = (
            _create_builder(create_subject(role, name, point), public_key, lifetime_days, is_authority=False)
            .issuer_name(self._certificate.subject)
            .add_extension(x509.ExtendedKeyUsage(_KEY_USAGES[role]), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False
            )
        )
        if hosts:
            names = [_create_host_name(host) for host in dict.fromkeys(hosts)]
            builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
        certificate = builder.sign(self._key, hashes.SHA256())
        serial, expires_at = f"{certificate.serial_number:x}", certificate.not_valid_after_utc.timestamp()
        registry.add_certificate(role, name, serial, expires_at)
        return IssuedCertificate(role, name, point, serial, expires_at, False), certificate.public_bytes(_PEM)


def _create_builder(
    subject: x509.Name, public_key: CertificatePublicKeyTypes, lifetime_days: float, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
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
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW)
        .not_valid_after(now + datetime.timedelta(days=lifetime_days))
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _create_host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _serialize_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _write_credential(directory: Path, files: Mapping[str, bytes], *, synchronize: bool) -> None:
    create_private_directory(directory)
    for file_name, content in files.items():
        write_private_file(directory / file_name, content, synchronize=synchronize)
