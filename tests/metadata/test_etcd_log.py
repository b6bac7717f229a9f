"""A torn tail of etcd's write-ahead log is dropped, and a corrupt record is an error."""

import google_crc32c
import pytest

from privmm.deploy.etcd.log import _encode_integer_fields, _encode_varint, read_log
from privmm.errors import PrivmmError

ENTRY_COUNT = 4
SECTOR_BYTES = 512


def encode_frames(payload_bytes):
    crc = 0
    for index in range(1, ENTRY_COUNT + 1):
        entry = _encode_integer_fields(0, 2, index) + b"\x22" + _encode_varint(payload_bytes)
        entry += b"x" * payload_bytes
        crc = google_crc32c.extend(crc, entry)
        record = _encode_integer_fields(2, crc) + b"\x1a" + _encode_varint(len(entry)) + entry
        padding_bytes = -len(record) % 8
        header = len(record) | ((0x80 | padding_bytes) << 56 if padding_bytes else 0)
        yield header.to_bytes(8, "little") + record + bytes(padding_bytes)


def read_last_index(directory, content):
    path = directory / "member" / "wal" / "0-0.wal"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return read_log(directory).position.entry_index


@pytest.mark.parametrize("frame_index", [1, ENTRY_COUNT - 1])
def test_no_flipped_bit_shortens_the_log_silently(tmp_path, frame_index):
    frames = list(encode_frames(20))
    start = sum(map(len, frames[:frame_index]))
    type_offset = start + 9  # No CRC covers it. In the last entry, another valid type is undetectable.
    for bit in range(8 * start, 8 * (start + len(frames[frame_index]))):
        content = bytearray(b"".join(frames) + bytes(4 * SECTOR_BYTES))
        content[bit // 8] ^= 1 << bit % 8
        try:
            assert read_last_index(tmp_path, content) == ENTRY_COUNT or bit == 8 * type_offset, bit
        except PrivmmError as error:
            assert "is corrupt at offset" in str(error)


def test_unsynced_sectors_of_the_last_write_end_the_log(tmp_path):
    """The last write has two entries. A power cut can lose any of its sectors, or cut the file."""
    frames = list(encode_frames(3 * SECTOR_BYTES))
    content, synced_bytes = b"".join(frames), len(b"".join(frames[:2]))
    for sector_start in range(synced_bytes - synced_bytes % SECTOR_BYTES, len(content), SECTOR_BYTES):
        start, stop = max(synced_bytes, sector_start), sector_start + SECTOR_BYTES
        expected_index = 2 + (start >= len(b"".join(frames[:3])))
        torn_content = content[:start] + bytes(stop - start) + content[stop:] + bytes(SECTOR_BYTES)
        assert read_last_index(tmp_path, torn_content) == expected_index
        assert read_last_index(tmp_path, content[:start]) == expected_index
