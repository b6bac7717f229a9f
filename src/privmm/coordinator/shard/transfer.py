"""A transfer: one segment, the tiles that each recipient awaits, and the steps that send them."""

import enum
import functools
import math
import operator
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

import msgspec

from privmm.coding.geometry import SharingGeometry, Slicing
from privmm.coordinator.shard.privacy_gate import CertifiedSession, PrivacyGate
from privmm.protocol.commands import Message, SendSegment
from privmm.protocol.specs import ShareSpec


class Recipient(CertifiedSession, Protocol):
    """A worker's data connection, real or simulated."""

    key: str
    is_writable: bool

    def get_write_buffer_size(self) -> int: ...

    def get_bytes_in_transit(self) -> int: ...

    def get_min_round_trip_s(self) -> float: ...

    def get_max_round_trip_s(self) -> float: ...

    def send_message(self, message: msgspec.Struct) -> None: ...

    def send_payload(self, message: msgspec.Struct, payload: Any) -> None: ...


class LoadSegment(NamedTuple):
    """Get the sharing set from the main process. The result is the SharingGeometry and the PrivacyGate."""


class OpenSource(NamedTuple):
    """Reserve memory for the segment's plaintext, and read it."""

    is_resumed: bool


class CloseSource(NamedTuple):
    """Free the plaintext."""


class RecordHolders(NamedTuple):
    """Store as many of `holder_ids` as the holder limit allows, and update the PrivacyGate."""

    holder_ids: set[bytes]


class BuildTile(NamedTuple):
    """Mask and project a tile's coefficients."""

    tile_index: int


class EncodeTile(NamedTuple):
    """Evaluate the last built tile. The result has a payload, with `nbytes`, for each of `points`."""

    points: list[int]


class DealTile(NamedTuple):
    """Draw z for the last built tile. The result is a payload for each dealer and a MAC for each recipient.

    It is None if the sharing needs an entropy device that this shard cannot read.
    """

    slicing: Slicing
    position: int
    """Of the tile, in its dealing."""
    dealer_points: list[int]
    recipient_points: list[int]
    mac_keys: list[bytes]


Step = LoadSegment | OpenSource | CloseSource | RecordHolders | BuildTile | EncodeTile | DealTile
"""An instruction that takes time. A transfer has at most one in progress."""


class Wait(enum.Enum):
    """What a transfer without a step in progress waits for."""

    WRITABLE_RECIPIENT = enum.auto()
    FULL_WAVE = enum.auto()
    ENCODER = enum.auto()
    SEND_WINDOW = enum.auto()


@dataclass(eq=False, repr=False)
class Dealing:
    """Consecutive tiles of a dealt transfer, for one set of recipients."""

    id: bytes
    transfer: "Transfer"
    positions: range
    """Of its tiles, in the transfer's segment."""
    slicing: Slicing
    dealers: dict[Recipient, int]
    """The peer index of each that has got every tile so far."""
    writable_since: float
    """Since when it has been open with at least half of its dealers writable."""
    mac_keys: dict[Recipient, bytes] = field(default_factory=dict)
    """Of the recipients that the dealers may serve."""
    macs: list[list[bytes]] = field(default_factory=list)
    """By tile, and in the order of `mac_keys`."""
    waiting_recipients: dict[Recipient, None] = field(default_factory=dict)
    """Those that pull from the dealers, once it is sealed."""
    failed_count: int = 0
    timeout_count: int = 0
    """The recipients that have reported a failure, and those that have waited in vain until a timeout."""
    quorum: int = 0
    """The writable dealers that a tile waits for."""
    tile_deadline: float = math.inf
    backlog_s: float = 0.0
    """The `direct_s` of all the shard's dealings when this one opened, and the time that it has stalled."""
    connecting_at: float = 0.0
    """When the median recipient got its first dealing, and began to connect to the dealers."""
    sealed_at: float = math.inf
    majority_s: float | None = None
    """From the seal until at most half of the recipients waited."""
    unreported_bytes: int = 0
    unreported_peer_bytes: int = 0
    """Sent to the dealers and by them, and not yet known to the scheduler."""

    def __post_init__(self) -> None:
        self.mask = (1 << self.positions.stop) - (1 << self.positions.start)
        self.dealer_size_bytes = self.slicing.dealer_size_bytes
        self.tile_size_bytes = self.dealer_size_bytes / len(self.positions)
        """Of one dealer."""
        self.subshare_size_bytes = self.slicing.subshare_size_bytes
        self.recipient_size_bytes = self.slicing.slice_count * self.subshare_size_bytes
        self.recipient_s = self.recipient_size_bytes / self.transfer.command.shard_bytes_per_second

    @property
    def direct_s(self) -> float:
        """The shard's time to send its tiles directly to the recipients that lack them."""
        return len(self.waiting_recipients or self.mac_keys) * self.recipient_s

    def count_writable_dealers(self) -> int:
        return sum(dealer.is_writable for dealer in self.dealers)

    def is_mostly_writable(self) -> bool:
        return 2 * self.count_writable_dealers() >= len(self.dealers)

    def has_writable_quorum(self) -> bool:
        return self.count_writable_dealers() >= min(self.quorum, len(self.dealers))

    def create_step(self, dealer_points: list[int]) -> DealTile:
        points = list(map(self.transfer.gate.get_point, self.mac_keys))
        return DealTile(self.slicing, len(self.macs), dealer_points, points, list(self.mac_keys.values()))


@dataclass(eq=False, repr=False)
class Transfer:
    command: SendSegment
    priority: tuple[int, int]
    """The size class and a sequence number. The lowest gets an encoder first."""
    phase: Step | Wait | None = None
    """None once it has ended."""
    awaited_tiles: dict[Recipient, int] = field(default_factory=dict)
    """Bit n is set if the recipient awaits the segment's tile n."""
    dealing: Dealing | None = None
    """The one that a dealt transfer is filling."""

    # Set after LoadSegment.
    geometry: SharingGeometry = field(init=False)
    share: ShareSpec = field(init=False)
    gate: PrivacyGate = field(init=False)
    tile_size_bytes: int = 0
    is_small: bool = False
    """A small segment waits neither for an encoder nor for the send window."""

    has_source: bool = False
    is_resumed: bool = False
    idle_s: float = 0.0
    """The time that it has waited for recipients since OpenSource, up to `idle_since`."""
    idle_since: float = 0.0
    wave_deadline: float = 0.0
    timer_at: float = math.inf

    # The tile in progress.
    cursor: int = 0
    """One more than its index in the segment."""
    groups: deque[list[Recipient]] = field(default_factory=deque)
    """Its recipients that are not yet encoded for, by EncodeTile step."""
    payloads: deque[tuple[Recipient, Any]] = field(default_factory=deque)
    """Encoded, and not yet sent."""

    @property
    def is_dealt(self) -> bool:
        return bool(self.command.dealer_keys)

    @property
    def tiles(self) -> range:
        return range(self.command.segment.first_tile, self.command.segment.stop_tile)

    @property
    def tile_index(self) -> int:
        return self.command.segment.first_tile + self.cursor - 1

    def count_queued_bytes(self) -> int:
        """The tiles of backpressured recipients do not count, unless they are dealt."""
        if not (self.is_dealt and self.tile_size_bytes):
            masks = (mask for session, mask in self.awaited_tiles.items() if session.is_writable)
            return self.tile_size_bytes * sum(mask.bit_count() for mask in masks)
        dealt_count = len(self.dealing.macs) if self.dealing else 0
        tile_count = self._merge_masks(self.awaited_tiles).bit_count() - dealt_count
        slice_count = tile_count * self.geometry.coefficient_count * len(self.command.dealer_keys)
        return max(0, slice_count) * self.tile_size_bytes // self.command.slice_count

    def find_next_tile(self, sessions: Iterable[Recipient]) -> int:
        """Return the position of the next tile in the cycle that one of `sessions` awaits."""
        mask = self._merge_masks(sessions)
        mask = mask >> self.cursor << self.cursor or mask
        return (mask & -mask).bit_length() - 1

    def take_tile(
        self, writable_sessions: list[Recipient], backpressured_sessions: list[Recipient]
    ) -> list[Recipient]:
        """Advance to the next tile that a writable session awaits. Return all of both lists that await it."""
        bit = 1 << self.find_next_tile(writable_sessions)
        recipients = [s for s in writable_sessions + backpressured_sessions if self.awaited_tiles[s] & bit]
        for session in recipients:
            self.remove_tiles(session, bit)
        self.cursor = bit.bit_length()
        return recipients

    def remove_tiles(self, session: Recipient, mask: int) -> None:
        self.awaited_tiles[session] &= ~mask
        if not self.awaited_tiles[session]:
            del self.awaited_tiles[session]

    def _merge_masks(self, sessions: Iterable[Recipient]) -> int:
        return functools.reduce(operator.or_, map(self.awaited_tiles.__getitem__, sessions), 0)


class DistributorActions(Protocol):
    """No method may call the DistributorState before it returns."""

    def get_time(self) -> float: ...

    def get_wall_time(self) -> float: ...

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> None: ...

    def send_event(self, message: Message) -> None:
        """Send to the scheduler."""

    def start_step(self, transfer: Transfer, step: Step) -> None:
        """`finish_step` or `fail_step` follows."""

    def end_transfer(self, transfer: Transfer) -> None:
        """Free all that its steps have acquired."""

    def count_excluded_workers(self) -> int:
        """Of those that are still connected."""

    def has_source_waiters(self, transfer: Transfer) -> bool:
        """Whether another OpenSource waits for the memory of this transfer's plaintext."""
