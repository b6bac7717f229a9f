"""The checksum of a stored record. Neither etcd nor SQLite checks the pages of its database.

It is the last field of the record's MessagePack map, and covers the key and every byte before it. A record of
version 0.2.0 or earlier has none.
"""

import msgspec
import xxhash

from privmm.errors import PrivmmError

_CHECKSUM_BYTES = 8
_FIELD_PREFIX = msgspec.msgpack.encode("checksum") + b"\xc4\x08"
"""The field's name, and the header of 8 binary bytes."""


class CorruptRecordError(PrivmmError):
    """A stored key or value differs from what was written."""


def encode_record(key: str, record: msgspec.Struct) -> bytes:
    fields = msgspec.structs.asdict(record) | {"checksum": bytes(_CHECKSUM_BYTES)}
    content = msgspec.msgpack.encode(fields)[:-_CHECKSUM_BYTES]
    return content + _compute_checksum(key, content)


def has_checksum(value: bytes) -> bool:
    return value.endswith(_FIELD_PREFIX, 0, -_CHECKSUM_BYTES)


def verify_record(key: str, value: bytes) -> None:
    """Call this for keys of unknown types too, because a corrupt key can look like one."""
    if has_checksum(value) and value[-_CHECKSUM_BYTES:] != _compute_checksum(key, value[:-_CHECKSUM_BYTES]):
        raise CorruptRecordError(f"the metadata store is corrupt: the record {key!r} fails its checksum")


def _compute_checksum(key: str, content: bytes) -> bytes:
    return xxhash.xxh3_64_digest(content, seed=xxhash.xxh3_64_intdigest(key.encode()))
