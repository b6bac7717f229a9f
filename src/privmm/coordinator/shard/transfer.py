"""A transfer: one segment, the tiles that each recipient awaits, and the steps that send them."""

import enum
import math
from collections import deque
from dataclasses import dataclass, field
from typing import Any, NamedTuple, Protocol

from privmm.coding.geometry import SharingGeometry
from privmm.coordinator.shard.privacy_gate import CertifiedSession, PrivacyGate
from privmm.protocol.commands import SendSegment
from privmm.protocol.messages import Tile
from privmm.protocol.specs import ShareSpec


class Recipient(CertifiedSession, Protocol):
    """A worker's data connection, real or simulated."""

    key: str
    is_writable: bool

    def get_write_buffer_size(self) -> int: ...

    def get_bytes_in_transit(self) -> int: ...

    def get_min_round_trip_s(self) -> float: ...

    def send_payload(self, message: Tile, payload: Any) -> None: ...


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


Step = LoadSegment | OpenSource | CloseSource | RecordHolders | BuildTile | EncodeTile
"""An instruction that takes time. A transfer has at most one in progress."""


class Wait(enum.Enum):
    """What a transfer without a step in progress waits for."""

    WRITABLE_RECIPIENT = enum.auto()
    FULL_WAVE = enum.auto()
    ENCODER = enum.auto()
    SEND_WINDOW = enum.auto()


@dataclass(eq=False, repr=False)
class Transfer:
    command: SendSegment
    priority: tuple[int, int]
    """The size class and a sequence number. The lowest gets an encoder first."""
    phase: Step | Wait | None = None
    """None once it has ended."""
    awaited_tiles: dict[Recipient, int] = field(default_factory=dict)
    """Bit n is set if the recipient awaits the segment's tile n."""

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
    def tiles(self) -> range:
        return range(self.command.segment.first_tile, self.command.segment.stop_tile)

    @property
    def tile_index(self) -> int:
        return self.command.segment.first_tile + self.cursor - 1

    def list_writable_sessions(self) -> list[Recipient]:
        return [session for session in self.awaited_tiles if session.is_writable]

    def take_tile(
        self, writable_sessions: list[Recipient], backpressured_sessions: list[Recipient]
    ) -> list[Recipient]:
        """Advance to the next tile that a writable session awaits. Return all of both lists that await it."""
        mask = 0
        for session in writable_sessions:
            mask |= self.awaited_tiles[session]
        mask = mask >> self.cursor << self.cursor or mask
        bit = mask & -mask
        recipients = [s for s in writable_sessions + backpressured_sessions if self.awaited_tiles[s] & bit]
        for session in recipients:
            self.awaited_tiles[session] ^= bit
            if not self.awaited_tiles[session]:
                del self.awaited_tiles[session]
        self.cursor = bit.bit_length()
        return recipients
