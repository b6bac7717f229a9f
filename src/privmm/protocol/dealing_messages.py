"""The messages of dealing. None names a point: a worker takes each from its shard's directory."""

from typing import Annotated

import msgspec

from privmm.coding.geometry import Slicing
from privmm.protocol.commands import Message
from privmm.protocol.specs import ShareSpec

DEALING_ID_BYTES = 16
MAX_PULLED_DEALING_COUNT = 32
"""The dealings that a recipient pulls at once."""

DealingId = Annotated[bytes, msgspec.Meta(max_length=DEALING_ID_BYTES)]


# From a shard to a dealer.


class OpenDealing(Message, frozen=True):
    """A DealerTile follows for each tile of `slicing`."""

    dealing_id: DealingId
    slicing: Slicing
    recipient_indexes: list[int]
    """The only peers that the dealer may serve."""


class DealerTile(Message, frozen=True):
    dealing_id: DealingId
    is_rate_lower_bound: bool = False
    """As in a Tile."""


class CloseDealing(Message, frozen=True):
    dealing_id: DealingId


# Between a shard and a recipient.


class DealingSealed(Message, frozen=True):
    """The shard has sent the dealers all their tiles."""

    dealing_id: DealingId
    slicing: Slicing
    share: ShareSpec
    first_tile: int
    dealer_indexes: list[int]
    stall_timeout_s: float
    """Without a subshare for this long, a recipient asks all dealers. After twice that, it gives up."""
    mac_key: bytes
    """No other worker knows it."""
    macs: list[bytes]
    """Of each of the recipient's packed tiles."""


class CancelDealing(Message, frozen=True):
    """The recipient's tiles are no longer needed, or will come on the direct path."""

    dealing_id: DealingId


class DealingDone(Message, frozen=True):
    dealing_id: DealingId


class DealingFailed(Message, frozen=True):
    """Asks for the tiles on the direct path."""

    dealing_id: DealingId


# Between a recipient and a dealer.


class PullSubshares(Message, frozen=True):
    dealing_id: DealingId


class Subshares(Message, frozen=True):
    """Without a payload, the dealer refuses."""

    dealing_id: DealingId


DealingCommand = OpenDealing | DealerTile | CloseDealing | DealingSealed | CancelDealing
DealingReport = DealingDone | DealingFailed
DealingPeerMessage = PullSubshares | Subshares
