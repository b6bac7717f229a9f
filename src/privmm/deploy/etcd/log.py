"""Reads the end of a stopped member's write-ahead log (WAL), and commits the whole log before a recovery.

etcd serves no request without a quorum, so only the files tell how advanced a log is. A WAL file is a
sequence of frames: a 64-bit length, a protobuf record, and padding. Each record holds a running CRC-32C.
"""

import contextlib
import os
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from privmm.errors import PrivmmError

_RECORD_TYPES = range(1, 6)
_METADATA_RECORD, _ENTRY_RECORD, _STATE_RECORD, _CRC_RECORD, _SNAPSHOT_RECORD = _RECORD_TYPES
_CONFIGURATION_ENTRY = 1
_ADD_VOTER_CHANGE, _UPDATE_CHANGE = 0, 2
_VARINT_FIELD, _BYTES_FIELD = 0, 2
_ALIGNMENT_BYTES = 8
_SECTOR_BYTES = 512
_MIN_TERM_INCREMENT = 1 << 20
"""More elections than the members that a recovery leaves out can have held."""


class LogPosition(NamedTuple):
    """Ordered as Raft orders logs in an election."""

    term: int = 0
    entry_index: int = 0

    def has_same_recovery(self, other: "LogPosition") -> bool:
        """Whether no recovery separates two logs of one cluster, so that their committed entries agree."""
        return abs(self.term - other.term) < _MIN_TERM_INCREMENT // 2


@dataclass
class LogSummary:
    last_file: Path
    end_offset: int = 0
    crc: int = 0
    member_id: int = 0
    last_entry: LogPosition = LogPosition()  # noqa: RUF009
    last_snapshot: LogPosition = LogPosition()  # noqa: RUF009
    term: int = 0
    commit_index: int = 0
    is_voter: bool | None = None
    """From the last membership change that names this member; None if the files hold no such change."""

    @property
    def position(self) -> LogPosition:
        is_snapshot_valid = self.last_snapshot.entry_index <= self.commit_index
        return max(self.last_entry, self.last_snapshot) if is_snapshot_valid else self.last_entry


def read_log(data_directory: Path) -> LogSummary:
    """Summarize the records up to a torn tail. Raise PrivmmError at a corrupt record."""
    paths = sorted((data_directory / "member" / "wal").glob("*.wal"))
    if not paths:
        raise PrivmmError(f"{data_directory} holds no etcd log")
    summary = LogSummary(paths[-1])
    for path in paths:
        data = path.read_bytes()
        summary.end_offset = 0
        for record_type, crc, payload, end_offset in _split_records(data):
            expected_crc = google_crc32c.extend(summary.crc, payload)
            if crc != expected_crc and (record_type != _CRC_RECORD or payload):
                break
            summary.crc, summary.end_offset = crc, end_offset
            _apply_record(summary, record_type, parse_fields(payload))
        has_tail = any(data[summary.end_offset : summary.end_offset + _SECTOR_BYTES])
        if has_tail and not (path == paths[-1] and _is_torn(data, summary.end_offset)):
            raise PrivmmError(f"the etcd log {path} is corrupt at offset {summary.end_offset}")
    return summary


def read_cluster_id(data_directory: Path) -> int:
    """Return the ID at the start of the log, which a recovery keeps, or 0 if there is no readable one."""
    for path in (data_directory / "member" / "wal").glob("*.wal"):
        with contextlib.suppress(OSError, IndexError, ValueError), path.open("rb") as file:
            for record_type, _, payload, _ in _split_records(file.read(_SECTOR_BYTES)):
                if record_type == _METADATA_RECORD:
                    return int(parse_fields(payload).get(2, 0))
    return 0


def commit_log(data_directory: Path) -> None:
    """Append a record that marks every entry as committed, as this member would do after winning an election.

    `etcd --force-new-cluster` discards the entries after the recorded commit index. That index lags behind
    the acknowledged writes on a follower, and is not fsynced on a leader.

    The record also raises the term above that of any log which this recovery abandons, so such a log loses
    every later comparison. The time in microseconds orders two recoveries that share no member.
    """
    append_commit_record(read_log(data_directory))


def append_commit_record(summary: LogSummary) -> None:
    term, entry_index = summary.position
    new_term = max(max(term, summary.term) + _MIN_TERM_INCREMENT, time.time_ns() // 1000)
    state = _encode_integer_fields(new_term, 0, entry_index)
    record = _encode_integer_fields(_STATE_RECORD, google_crc32c.extend(summary.crc, state))
    record += _encode_varint(3 << 3 | _BYTES_FIELD) + _encode_varint(len(state)) + state
    padding_size = -len(record) % _ALIGNMENT_BYTES
    header = len(record) | ((0x80 | padding_size) << 56 if padding_size else 0)
    with summary.last_file.open("r+b") as file:
        file.truncate(summary.end_offset)
        file.seek(summary.end_offset)
        file.write(header.to_bytes(8, "little") + record + bytes(padding_size))
        file.flush()
        os.fsync(file.fileno())


def _is_torn(data: bytes, offset: int) -> bool:
    """Whether an interrupted write explains the invalid frame at `offset`, which was then not acknowledged.

    Such a write ends with the file, or leaves a whole sector as it was allocated: zeroed. A corrupt length
    could reach one too, so the frame ends at the shorter of its own length and that of its record.
    """
    end_offset = offset + 8 + (int.from_bytes(data[offset : offset + 8], "little") & (1 << 56) - 1)
    with contextlib.suppress(IndexError, ValueError):
        position = offset + 8
        for number in (1, 2, 3):
            tag, position = _parse_varint(data, position)
            value, position = _parse_varint(data, position)
            if tag >> 3 != number:
                end_offset = min(end_offset, position)
                break
        else:
            end_offset = min(end_offset, position + value)
    return end_offset + -end_offset % _ALIGNMENT_BYTES > len(data) or any(
        not any(data[max(start, offset) : start + _SECTOR_BYTES])
        for start in range(offset - offset % _SECTOR_BYTES, end_offset, _SECTOR_BYTES)
    )


def _split_records(data: bytes) -> Iterator[tuple[int, int, bytes, int]]:
    """Yield each record's type, CRC, payload and end offset."""
    offset = 0
    while header := int.from_bytes(data[offset : offset + 8], "little"):
        record_end = offset + 8 + (header & (1 << 56) - 1)
        frame_end = record_end + (header >> 56 & 7)
        if frame_end > len(data):
            return
        try:
            fields = parse_fields(data[offset + 8 : record_end])
        except (IndexError, ValueError):
            return
        if not isinstance(fields.get(3, b""), bytes) or fields.get(1) not in _RECORD_TYPES:
            return
        offset = frame_end
        yield fields.get(1, 0), fields.get(2, 0), fields.get(3, b""), offset


def _apply_record(summary: LogSummary, record_type: int, fields: dict[int, Any]) -> None:
    first, second, third = (fields.get(number, 0) for number in (1, 2, 3))
    if record_type == _METADATA_RECORD:
        summary.member_id = first
    elif record_type == _STATE_RECORD:
        summary.term, summary.commit_index = first, third
    elif record_type == _SNAPSHOT_RECORD:
        summary.last_snapshot = LogPosition(second, first)
    elif record_type == _ENTRY_RECORD:
        summary.last_entry = LogPosition(second, third)
        if first == _CONFIGURATION_ENTRY:
            change = parse_fields(fields.get(4, b""))
            if change.get(3) == summary.member_id and change.get(2) != _UPDATE_CHANGE:
                summary.is_voter = change.get(2, 0) == _ADD_VOTER_CHANGE


def parse_fields(message: bytes) -> dict[int, Any]:
    """Return a protobuf message's integer and bytes fields by number."""
    fields: dict[int, Any] = {}
    offset = 0
    while offset < len(message):
        tag, offset = _parse_varint(message, offset)
        value, offset = _parse_varint(message, offset)
        if tag & 7 == _VARINT_FIELD:
            fields[tag >> 3] = value
        elif tag & 7 == _BYTES_FIELD:
            fields[tag >> 3] = message[offset : offset + value]
            offset += value
        else:
            raise ValueError(f"unexpected protobuf wire type {tag & 7}")
    return fields


def _parse_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for byte_index in range(10):
        byte = message[offset + byte_index]
        value |= (byte & 0x7F) << 7 * byte_index
        if byte < 0x80:
            return value, offset + byte_index + 1
    raise ValueError("a protobuf integer exceeds 10 bytes")


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)


def _encode_integer_fields(*values: int) -> bytes:
    return b"".join(
        _encode_varint(number << 3 | _VARINT_FIELD) + _encode_varint(value)
        for number, value in enumerate(values, 1)
    )
