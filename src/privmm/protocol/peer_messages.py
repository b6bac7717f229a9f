"""How workers learn of each other. Each shard keeps a directory of its workers, and leases it to them."""

from typing import Annotated

import msgspec

from privmm.protocol.commands import Message

LEASE_S = 5.0
MAX_PEER_MESSAGE_BYTES = 1 << 16
MAX_PEER_PAYLOAD_BYTES = 1 << 24

Fingerprint = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
"""The SHA-256 of a worker process's self-signed certificate."""
PeerHost = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f.:]{2,45}\Z")]
"""An IP address."""
PeerPort = Annotated[int, msgspec.Meta(ge=1, le=65535)]


class PeerEndpoint(msgspec.Struct, frozen=True, array_like=True):
    """What a worker says of itself in its Hello."""

    fingerprint: Fingerprint
    port: PeerPort | None = None
    host: PeerHost | None = None
    """None is the address from which it reaches the shard."""


class Peer(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """A worker process. It is equal in the directories of all shards."""

    name: str
    point: int
    """This and `name` come from the certificate that the cluster issued."""
    fingerprint: bytes


class PeerEntry(msgspec.Struct, frozen=True, array_like=True):
    peer_index: int
    """Names the worker in the shard's other messages. A shard's process never reuses one."""
    peer: Peer
    address: tuple[str, int] | None


class DirectoryUpdate(Message, frozen=True):
    """The changes since the last one on this connection."""

    added_entries: list[PeerEntry]
    removed_indexes: list[int]


class LeaseRequest(Message, frozen=True):
    pass


class Lease(Message, frozen=True):
    """The directory is current. That holds for LEASE_S from when the worker sent its LeaseRequest."""
