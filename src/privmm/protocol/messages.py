"""The worker protocol. A frame holds one message and, for a Tile or a Piece, packed residues.

A worker has a control connection to each scheduler, and a data connection to each shard. It registers only
with the leader's scheduler. The other control connections are on standby, and carry only heartbeats.
"""

from typing import Annotated

import msgspec

from privmm.protocol.collecting_messages import CollectingCommand, CollectingReport, Part
from privmm.protocol.commands import Message, WorkerCommand
from privmm.protocol.dealing_messages import DealingCommand, DealingPeerMessage, DealingReport
from privmm.protocol.peer_messages import DirectoryUpdate, Lease, LeaseRequest, PeerEndpoint
from privmm.protocol.specs import Rate, ShareSpec, WorkerStatus

PROTOCOL_VERSION = 8
STATUS_INTERVAL_S = 3.0
IDLE_STATUS_INTERVAL_S = 5.0
MAX_SHARE_COUNT = 4096
"""In a worker's memory, and again on its disk."""
MIN_GRANTED_BYTES = 1 << 18
"""A smaller piece is sent without an Offer."""
MAX_REPORTED_PEER_COUNT = 64
LINK_PROBE_BYTES = 1 << 15
MAX_ACCESS_REPLICA_BYTES = 1 << 17
ECHO_FILLER = memoryview(bytes(1 << 18))

Address = tuple[str, int]
SharingId = Annotated[str, msgspec.Meta(max_length=48)]


class Hello(Message, frozen=True):
    """The first message of every connection. It names no point."""

    protocol_version: int
    instance_id: int
    """Random for each process, so that two machines with one credential are told apart."""
    peer_endpoint: PeerEndpoint | None = None


class Heartbeat(Message, frozen=True):
    pass


class Refusal(Message, frozen=True):
    """The peer serves this worker no more. It closes the connection when that changes."""

    reason: str
    is_final: bool = False
    """Whether the worker should exit."""
    deletes_shares: bool = False
    """Whether the worker should delete all its shares, because no Forget will reach it."""


# On the control connection.


class AccessReplica(Message, frozen=True):
    """The coordinators' encrypted access state. A worker returns the last one before each Register."""

    data: Annotated[bytes, msgspec.Meta(max_length=MAX_ACCESS_REPLICA_BYTES)]


class Register(Message, frozen=True):
    status: WorkerStatus
    sharing_ids: Annotated[list[SharingId], msgspec.Meta(max_length=2 * MAX_SHARE_COUNT)]
    """The shares in its memory or on its disk."""


class StatusReport(Message, frozen=True):
    """Sent after a change, and every STATUS_INTERVAL_S, or IDLE_STATUS_INTERVAL_S without a task."""

    status: WorkerStatus


class ShareHeld(Message, frozen=True):
    sharing_id: SharingId


class ShareLost(Message, frozen=True):
    """The worker has evicted the share, or the part of it that had arrived."""

    sharing_id: SharingId


class PieceHeld(Message, frozen=True):
    """The worker claims to have computed a piece, which awaits a shard or a Grant."""

    cell_id: int


class Release(Message, frozen=True):
    """The worker cannot reach the task's shard."""

    cell_id: int


class PeerReport(Message, frozen=True):
    """The worker claims that these dealers or collectors were unreachable, silent or wrong."""

    worker_names: Annotated[list[str], msgspec.Meta(max_length=MAX_REPORTED_PEER_COUNT)]


class Probe(Message, frozen=True):
    """Asks for a Heartbeat on this connection, and on that to `shard`."""

    shard: str | None = None


# On a data connection.


class Peers(Message, frozen=True):
    """A worker obeys only the scheduler of the highest epoch that a connected shard names."""

    name: str
    """Of the sender."""
    epoch: int
    scheduler: Address | None
    shards: list[Address]
    api_addresses: list[Address] = msgspec.field(default_factory=list)
    """Of the registered coordinators, which renew the worker's certificate."""
    standby_schedulers: list[Address] = msgspec.field(default_factory=list)
    address: Address | None = None
    """The sender's entry in `shards`. A worker may have reached it by another name."""


class LinkProbe(Message, frozen=True):
    """The shard replies with LINK_PROBE_BYTES, so that the first job is planned from a measured link."""


class Echo(Message, frozen=True):
    """Part of a shard's measurement of its own link. A worker answers each with an Echo."""

    needs_filler: bool = False
    """Whether the answer's payload is ECHO_FILLER."""


class Tile(Message, frozen=True):
    share: ShareSpec
    tile_index: int
    is_rate_lower_bound: bool = False
    """Whether the worker's link was idle. The tile may then be slow because the shard serves many at once."""


class Offer(Message, frozen=True):
    """A large piece is computed, and awaits a Grant."""

    cell_id: int
    link_bytes_per_second: Rate


class Grant(Message, frozen=True):
    cell_id: int


class Piece(Message, frozen=True):
    cell_id: int


ControlReport = (
    Hello
    | Heartbeat
    | AccessReplica
    | Register
    | StatusReport
    | ShareHeld
    | ShareLost
    | PieceHeld
    | Release
    | PeerReport
)

# Each peer path adds its messages to these three.
RoleReport = LeaseRequest | DealingReport | CollectingReport
"""From a worker to a shard."""
RoleCommand = DirectoryUpdate | Lease | DealingCommand | CollectingCommand
"""From a shard to a worker."""
PeerMessage = Heartbeat | DealingPeerMessage | Part
"""From a worker to a worker."""

DataReport = Hello | Heartbeat | LinkProbe | Echo | Offer | Piece | RoleReport
CoordinatorMessage = (
    WorkerCommand
    | Heartbeat
    | AccessReplica
    | Refusal
    | Probe
    | Peers
    | LinkProbe
    | Echo
    | Tile
    | Grant
    | RoleCommand
)
