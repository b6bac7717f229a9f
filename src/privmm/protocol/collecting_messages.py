"""The messages of collecting. A collection is one prime of one cell, on one collector.

An author answers a Forward with PartsPushed to the shard, and a Part to each collector. The shard uses a part
only if its author and its collector report the same hash, so it can later prove whose fault a wrong one is.
"""

import hashlib
from typing import Annotated

import msgspec

from privmm.field.primes import PRIMES
from privmm.protocol.commands import Message

_RESULT_FRAME_RESIDUE_COUNT = 750_000
"""About 1 MB, and at least half of that."""
_MIN_RANGE_LENGTH = 512

PartHash = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
"""The SHA-256 of a padded part."""


def compute_ticket(ticket_key: bytes, author_name: str) -> bytes:
    """Return what admits one author's part, so that unsolicited parts cannot fill a collection."""
    return hashlib.blake2s(author_name.encode(), key=ticket_key, digest_size=16).digest()


def get_result_range_length(block_count: int) -> int:
    """Return how many residues of each block one Result carries: a power of two, as a pad's range is."""
    return 1 << max(_MIN_RANGE_LENGTH, _RESULT_FRAME_RESIDUE_COUNT // block_count).bit_length() - 1


# From a shard to a collector.


class OpenCollection(Message, frozen=True):
    collection_id: int
    """Random, and so distinct among shards."""
    prime_index: int
    residue_count: int
    recovery_threshold: int
    ticket_key: bytes


class Interpolate(Message, frozen=True):
    """Asks for Results. It replaces the collection's earlier request, as FetchParts does."""

    collection_id: int
    request_id: int
    author_names: list[str]
    points: list[int]
    """Those of `author_names`, and then those of the pieces that the shard has itself."""
    exponents: list[int]


class FetchParts(Message, frozen=True):
    """Asks for a FetchedPart of each author, in order."""

    collection_id: int
    request_id: int
    author_names: list[str]


class CloseCollection(Message, frozen=True):
    collection_id: int


# From a collector to a shard.


class CollectionOpened(Message, frozen=True):
    collection_id: int
    has_memory: bool


class PartsHeld(Message, frozen=True):
    collection_id: int
    part_hashes: dict[str, PartHash]
    """By the author's name."""


class Result(Message, frozen=True):
    """The payload is the next range of each interpolated block."""

    collection_id: int
    request_id: int


class FetchedPart(Message, frozen=True):
    collection_id: int
    request_id: int


# To and from an author.


class Forward(Message, frozen=True):
    """Answers an Offer in place of a Grant. The lists have an item for each prime."""

    cell_id: int
    pad_key: bytes
    collection_ids: list[int]
    peer_indexes: list[int]
    tickets: list[bytes]


class PartsPushed(Message, frozen=True):
    collection_id: int
    """The first of the Forward."""
    part_hashes: Annotated[list[PartHash], msgspec.Meta(max_length=len(PRIMES))]


class PushFailed(Message, frozen=True):
    """The author cannot reach the collector, and asks for a Grant."""

    collection_id: int


class Part(Message, frozen=True):
    collection_id: int
    ticket: bytes


CollectorCommand = OpenCollection | Interpolate | FetchParts | CloseCollection
CollectingCommand = CollectorCommand | Forward
CollectingReport = CollectionOpened | PartsHeld | Result | FetchedPart | PartsPushed | PushFailed
