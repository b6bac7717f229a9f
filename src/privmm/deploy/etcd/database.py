"""Checks a stopped member's database for damage that hides records, which leaves no checksum to fail.

The file is a bbolt B+tree. Its bucket `key` has one row for each write that is not compacted, named by the
write's revision. Two members that applied the same log hold the same records at any revision that both have.
"""

import functools
import operator
import os
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import xxhash

from privmm.deploy.etcd.directory import DATABASE_PATH
from privmm.deploy.etcd.log import parse_fields
from privmm.metadata.checksums import CorruptRecordError, has_checksum, verify_record
from privmm.metadata.etcd.gateway import KeyValue, decode_key
from privmm.metadata.etcd.history import HISTORY_PREFIX
from privmm.metadata.etcd.lost_writes import find_newer_key

_PAGE_HEADER = struct.Struct("=QHHI")
"""Page ID, type, element count, and count of overflow pages."""
_BRANCH_ELEMENT = struct.Struct("=IIQ")
"""Offset of the key from this element, key size, and child page ID."""
_LEAF_ELEMENT = struct.Struct("=IIII")
"""Flags, offset of the key from this element, key size, and value size."""
_META = struct.Struct("=III4xQ24xQQ")
"""Magic number, format version, page size, root page ID, transaction ID, and FNV-1a checksum."""
_BUCKET_HEADER = struct.Struct("=Q8x")
"""Root page ID, or 0 if the bucket's only page follows."""
_MAGIC_NUMBER, _FORMAT_VERSION = 0xED0CDAED, 2
_BRANCH_PAGE, _LEAF_PAGE = 1, 2
_ROW_NAME = struct.Struct(">QcQ")
"""Revision, `_`, and the write's index in its transaction. A deletion has the suffix `t`."""


class DatabaseDigest(msgspec.Struct, frozen=True, kw_only=True):
    applied_index: int
    """Of the last log entry that the database includes."""
    compacted_revision: int
    revision: int
    """The remaining fields describe the records at this revision, unless it is compacted."""
    record_hash: int
    revision_sum: int
    """Over the records that have a checksum. It falls if a record, or its latest write, is hidden."""
    history: list[KeyValue]
    """The history keys, which count every transaction."""


class _Tree(NamedTuple):
    descriptor: int
    page_size: int

    def read_page(self, page_id: int) -> bytes:
        page_count = os.fstat(self.descriptor).st_size // self.page_size
        _check_invariant(page_id < page_count, f"page {page_id} is beyond the end of the file")
        offset = page_id * self.page_size
        page = os.pread(self.descriptor, self.page_size, offset)
        stored_id, _, _, overflow_count = _PAGE_HEADER.unpack_from(page)
        is_valid = stored_id == page_id and page_id + overflow_count < page_count
        _check_invariant(is_valid, f"page {page_id} has an invalid header")
        return page + os.pread(self.descriptor, overflow_count * self.page_size, offset + self.page_size)

    def read_bucket(self, header: bytes) -> Iterator[tuple[bytes, bytes]]:
        [root_id] = _BUCKET_HEADER.unpack_from(header)
        return self.read_rows(self.read_page(root_id) if root_id else header[_BUCKET_HEADER.size :])

    def read_rows(
        self, page: bytes, first_key: bytes | None = None, holds_buckets: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        """bbolt packs a page's elements, keys and values without gaps, so each offset confirms the sizes."""
        page_id, page_type, element_count, _ = _PAGE_HEADER.unpack_from(page)
        message = f"page {page_id} has an invalid layout"
        _check_invariant(page_type in (_BRANCH_PAGE, _LEAF_PAGE), message)
        _check_invariant(element_count > 0 or page_id == 0, message)
        elements_end = value_end = _PAGE_HEADER.size + element_count * _LEAF_ELEMENT.size
        for offset in range(_PAGE_HEADER.size, elements_end, _LEAF_ELEMENT.size):
            flags, value_size, child_id = holds_buckets, 0, None
            if page_type == _LEAF_PAGE:
                flags, key_offset, key_size, value_size = _LEAF_ELEMENT.unpack_from(page, offset)
            else:
                key_offset, key_size, child_id = _BRANCH_ELEMENT.unpack_from(page, offset)
            _check_invariant(offset + key_offset == value_end and flags == holds_buckets, message)
            key = page[value_end : value_end + key_size]
            value_end += key_size + value_size
            _check_invariant(value_end <= len(page) and first_key in (None, key), message)
            first_key = None
            if child_id is None:
                yield key, page[value_end - value_size : value_end]
            else:
                yield from self.read_rows(self.read_page(child_id), key, holds_buckets)


def compute_digest(data_directory: Path, max_revision: int | None = None) -> DatabaseDigest | None:
    """Return the digest at the last revision up to `max_revision`, or raise CorruptRecordError.

    Return None for a file without a valid header of the known format, which etcd checks itself.
    """
    path = data_directory / DATABASE_PATH
    try:
        with path.open("rb") as file:
            if (root := _find_root(file.fileno())) is None:
                return None
            tree, root_id = root
            buckets = dict(tree.read_rows(tree.read_page(root_id), holds_buckets=True))
            settings = dict(tree.read_bucket(buckets[b"meta"]))
            return _digest_rows(tree.read_bucket(buckets[b"key"]), settings, max_revision)
    except (OSError, LookupError, TypeError, ValueError, RecursionError, struct.error) as error:
        raise CorruptRecordError(f"the etcd database {path} is corrupt: {error!r}") from error


def hash_record(key: bytes, value: bytes, revision: int) -> int:
    """A digest's `record_hash` is the exclusive or of its records' hashes."""
    return xxhash.xxh3_64_intdigest(key + value, revision)


def check_database(data_directory: Path, peer_digests: Sequence[DatabaseDigest]) -> None:
    """Raise CorruptRecordError if this database is inconsistent, or its peers show that it is damaged.

    Each peer has replayed a prefix of the log that this database has replayed.
    """
    if (latest := compute_digest(data_directory)) is None:
        return
    own_digests = {}
    for revision in {peer.revision for peer in peer_digests}:
        earlier = compute_digest(data_directory, revision) if revision < latest.revision else None
        own_digests[revision] = earlier or latest
    pairs = [(own_digests[peer.revision], peer) for peer in peer_digests]
    pairs = [(own, peer) for own, peer in pairs if own.compacted_revision <= own.revision]
    confirmed_revision = max(
        (own.revision for own, peer in pairs if own.record_hash == peer.record_hash), default=0
    )
    for peer in peer_digests:
        if peer.revision > confirmed_revision and (key := find_newer_key(peer.history, latest.history)):
            raise CorruptRecordError(f"the etcd database lacks a peer's write of {decode_key(key)!r}")
    mismatches = [
        (own, peer)
        for own, peer in pairs
        if peer.revision > confirmed_revision and own.record_hash != peer.record_hash
    ]
    for own, peer in mismatches:
        if len(mismatches) > 1 or (own.history == peer.history and own.revision_sum < peer.revision_sum):
            raise CorruptRecordError(f"the etcd database differs from its peers' at revision {own.revision}")


def _find_root(descriptor: int) -> tuple[_Tree, int] | None:
    """Pages 0 and 1 each describe a tree. Like bbolt, use the later of those that pass their checksum."""
    roots, page_size = {}, os.sysconf("SC_PAGE_SIZE")
    for page_id in (0, 1):
        data = os.pread(descriptor, _META.size, page_id * page_size + _PAGE_HEADER.size)
        magic_number, version, stored_page_size, root_id, transaction_id, checksum = _META.unpack(data)
        expected_checksum = 0xCBF29CE484222325
        for byte in data[:-8]:
            expected_checksum = (expected_checksum ^ byte) * 0x100000001B3 % (1 << 64)
        if (magic_number, version, checksum) == (_MAGIC_NUMBER, _FORMAT_VERSION, expected_checksum):
            page_size = stored_page_size
            roots[transaction_id] = _Tree(descriptor, page_size), root_id
    return roots[max(roots)] if roots else None


def _digest_rows(
    rows: Iterator[tuple[bytes, bytes]], settings: dict[bytes, bytes], max_revision: int | None
) -> DatabaseDigest:
    compacted_revision = int.from_bytes(settings.get(b"scheduledCompactRev", b"")[:8])
    records: dict[bytes, tuple[int, int]] = {}
    versions: dict[bytes, int] = {}
    history: dict[bytes, KeyValue] = {}
    last_revision, last_index = 1, 0  # An empty store has revision 1.
    for name, row in rows:
        revision, _, index = _ROW_NAME.unpack_from(name)
        fields, is_deletion = parse_fields(row), name[_ROW_NAME.size :] == b"t"
        key, value = fields[1], fields.get(5, b"")
        if revision <= compacted_revision:
            is_in_sequence = (revision, index) > (last_revision, last_index)
        else:
            next_revision = max(last_revision, compacted_revision) + 1
            is_in_sequence = (revision, index) in ((last_revision, last_index + 1), (next_revision, 0))
        _check_invariant(is_in_sequence, f"a write after revision {last_revision} is missing")
        is_valid = type(key) is type(value) is bytes and (is_deletion or fields[3] == revision)
        _check_invariant(is_valid, f"a row of revision {revision} is invalid")
        verify_record(decode_key(key), value)
        previous_version, versions[key] = versions.get(key, 0), 0 if is_deletion else fields[4]
        is_next_version = previous_version > 0 if is_deletion else versions[key] == previous_version + 1
        _check_invariant(
            is_next_version or revision <= compacted_revision,
            f"a write before revision {revision} is missing",
        )
        last_revision, last_index = revision, index
        if max_revision is None or revision <= max_revision:
            if is_deletion:
                records.pop(key, None)
            else:
                records[key] = hash_record(key, value, revision), revision * has_checksum(value)
                if key.startswith(HISTORY_PREFIX):
                    history[key] = KeyValue(key, value, revision, versions[key])
    last_revision = max(last_revision, compacted_revision)
    return DatabaseDigest(
        applied_index=int.from_bytes(settings.get(b"consistent_index", b"")),
        compacted_revision=compacted_revision,
        revision=min(last_revision, max_revision or last_revision),
        record_hash=functools.reduce(operator.xor, (record_hash for record_hash, _ in records.values()), 0),
        revision_sum=sum(revision for _, revision in records.values()),
        history=[history[key] for key in sorted(history) if key in records],
    )


def _check_invariant(is_satisfied: bool, message: str) -> None:
    if not is_satisfied:
        raise ValueError(message)
