"""Reduces share logs to small summaries: a digest and the first residues of each message."""

import contextlib
import hashlib
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np

from privmm.protocol.collecting_messages import Forward
from privmm.protocol.dealing_messages import DealerTile
from privmm.testing.peers import PeerRecord

SAMPLE_LENGTH = 128
SUMMARY_FILE_NAME = "summary.jsonl"
PEER_SUMMARY_FILE_NAME = "peer-summary.txt"
_MIN_COMPARED_BYTES = 32


class ShareSummary(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    sharing_id: str
    side: str
    splits: tuple[int, int, int]
    tile_index: int
    prime: int
    point: int
    received_at: float
    max_magnitude: int
    digest: str
    sample: bytes
    """Up to SAMPLE_LENGTH residues, as little-endian int16."""


def summarize_message(path: Path) -> ShareSummary:
    with np.load(path) as message:
        values = np.ascontiguousarray(message["values"], "<i2")
        return ShareSummary(
            sharing_id=str(message["sharing_id"]),
            side=str(message["side"]),
            splits=tuple(message["splits"].tolist()),
            tile_index=int(message["tile_index"]),
            prime=int(message["prime"]),
            point=int(message["point"]),
            received_at=path.stat().st_mtime,
            max_magnitude=max(int(values.max(initial=0)), -int(values.min(initial=0))),
            digest=hashlib.sha256(values.data).hexdigest()[:24],
            sample=values.reshape(-1)[:SAMPLE_LENGTH].tobytes(),
        )


def summarize_peer_log(content: bytes) -> Iterator[str]:
    """Yield the kind and the digest of each pad key and each dealer's slice. None may occur twice."""
    for line in content.splitlines():
        with contextlib.suppress(msgspec.DecodeError):  # A kill or a concurrent write truncates a line.
            record = msgspec.json.decode(line, type=PeerRecord)
            if isinstance(record.message, Forward):
                yield f"pad {hashlib.sha256(record.message.pad_key).hexdigest()[:24]}"
            elif isinstance(record.message, DealerTile) and len(record.payload or b"") >= _MIN_COMPARED_BYTES:
                yield f"slice {hashlib.sha256(record.payload or b'').hexdigest()[:24]}"


def summarize_directory(directory: Path) -> None:
    """Replace each log below `directory` with lines of a summary file beside it."""
    for path in directory.rglob("*.npz"):
        with (path.parent / SUMMARY_FILE_NAME).open("ab") as file:
            file.write(msgspec.json.encode(summarize_message(path)) + b"\n")
        path.unlink()
    for path in directory.rglob("*.peers"):
        claimed_path = path.replace(path.with_suffix(".claimed"))  # The worker opens its log for each frame.
        with (path.parent / PEER_SUMMARY_FILE_NAME).open("a") as summary_file:
            summary_file.writelines(f"{line}\n" for line in summarize_peer_log(claimed_path.read_bytes()))
        claimed_path.unlink()


def read_peer_summaries(directory: Path) -> Iterator[str]:
    for path in directory.rglob(PEER_SUMMARY_FILE_NAME):
        yield from path.read_text().splitlines()
    for path in directory.rglob("*.peers"):
        yield from summarize_peer_log(path.read_bytes())


def read_summaries(directory: Path) -> Iterator[tuple[str, ShareSummary]]:
    """Yield each message below `directory` with its worker, which is the directory that holds it."""
    decoder = msgspec.json.Decoder(ShareSummary)
    for path in directory.rglob(SUMMARY_FILE_NAME):
        yield from ((str(path.parent), summary) for summary in decoder.decode_lines(path.read_bytes()))
    for path in directory.rglob("*.npz"):
        yield str(path.parent), summarize_message(path)
