"""Encrypts the mask keys that an external etcd stores. No coordinator can know who else reads that etcd.

The key comes from the worker issuer's, which all coordinators share. Sets of earlier versions are never
decrypted: an upgrade stops all coordinators, and the next start deletes every set.
"""

import functools
import secrets
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.kdf.hkdf import HKDF
from msgspec.structs import replace

from privmm.config import CoordinatorConfig
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.records import SharingSetRecord
from privmm.protocol.identity import ISSUER_KEY_FILE_NAME

_NONCE_BYTES = 12


def load_mask_key_cipher(config: CoordinatorConfig) -> AESGCM | None:
    """Return None unless the store is an external etcd."""
    return _derive_cipher(config.credential_directory) if config.etcd and config.etcd.external_urls else None


def encrypt_mask_keys(config: CoordinatorConfig, record: SharingSetRecord) -> SharingSetRecord:
    if (cipher := load_mask_key_cipher(config)) is None:
        return record
    nonce = secrets.token_bytes(_NONCE_BYTES)
    return replace(record, keys=nonce + cipher.encrypt(nonce, record.keys, _encode_associated_data(record)))


def decrypt_mask_keys(config: CoordinatorConfig, record: SharingSetRecord) -> SharingSetRecord:
    if (cipher := load_mask_key_cipher(config)) is None:
        return record
    nonce, ciphertext = record.keys[:_NONCE_BYTES], record.keys[_NONCE_BYTES:]
    try:
        return replace(record, keys=cipher.decrypt(nonce, ciphertext, _encode_associated_data(record)))
    except (InvalidTag, ValueError) as error:
        raise ClusterUnavailableError(
            f"{config.name} cannot decrypt the mask keys of sharing set {record.id}: its record was changed "
            f"in etcd, or the coordinators' {ISSUER_KEY_FILE_NAME} files differ"
        ) from error


def _encode_associated_data(record: SharingSetRecord) -> bytes:
    """Keys that were copied to another set would mask two matrices with the same values."""
    return msgspec.msgpack.encode((record.id, record.matrix_id, record.partition))


@functools.cache
def _derive_cipher(credential_directory: Path) -> AESGCM:
    try:
        secret = (credential_directory / ISSUER_KEY_FILE_NAME).read_bytes()
    except FileNotFoundError as error:
        raise InvalidInputError(
            f"{credential_directory} lacks {ISSUER_KEY_FILE_NAME}, which encrypts the mask keys in an "
            "external etcd: renew it with `privmm credential renew`, and copy it to this machine"
        ) from error
    return AESGCM(HKDF(SHA256(), 32, None, b"privmm mask keys 1").derive(secret))
