"""How long a dealing waits for dealers and for recipients.

A wait is limited by its alternative: the time that the direct path needs for the recipients that still wait.
See journal/dealing-deadlines.md.
"""

from privmm.coordinator.shard.transfer import Dealing

_MIN_STALL_TIMEOUT_S, _STALL_FRACTION = 0.5, 0.1
"""A recipient waits this long for any sign of its dealers, and this fraction of the direct path's time."""
_FORCED_STALL_TIMEOUT_S = 3.0
_TILE_TIMEOUT_S = 2.0
_DEALER_GRACE_S = 0.1
"""A minority of the dealers may make the filling this much longer than the direct path."""
_MAJORITY_GRACE_S = 1.0
"""Most recipients may take this much longer than the direct path, from the shard's last dealt tile on.
Until then its link is busy, and their messages and the dealers' leases queue behind the tiles."""
_HANDSHAKE_TIMEOUT_S = 30.0
"""For a fleet's first connections. A recipient that completes none reports that much sooner."""
_FORCED_TIMEOUT_S = 300.0
"""A forced dealing may be slower than the direct path. An honest recipient reports its own failure."""
_STRAGGLER_FACTOR, _STRAGGLER_TIMEOUT_S = 3, 2.0
"""The slower half of the recipients gets this multiple of the faster half's time. It also gets this long,
unless another transfer awaits the dealers' memory."""
_LINK_TIME_FACTOR = 10
"""Of a typical link's time: a worker may be slowed, and busy with other shards."""


def get_tile_timeout(dealing: Dealing) -> float:
    """Return a tile's longest wait for dealers."""
    return _TILE_TIMEOUT_S + _get_share_time(dealing)


def get_stall_timeout(dealing: Dealing) -> float:
    forced_s = _FORCED_STALL_TIMEOUT_S + _get_share_time(dealing)
    if dealing.transfer.command.is_forced:
        return forced_s
    return min(forced_s, _MIN_STALL_TIMEOUT_S + _STALL_FRACTION * len(dealing.mac_keys) * dealing.recipient_s)


def is_filling_late(dealing: Dealing, now: float) -> bool:
    timeout_s = dealing.backlog_s + _get_dealing_time(dealing) + _DEALER_GRACE_S
    is_minority_late = now >= dealing.writable_since + timeout_s and dealing.is_mostly_writable()
    return is_minority_late or now >= dealing.tile_deadline


def get_sealed_timeout(
    dealing: Dealing, filled_at: float, is_memory_awaited: bool, is_mostly_honest: bool
) -> float:
    """Return the time from the seal until the recipients that still wait get the tiles directly.

    `filled_at` is when the shard last dealt a tile. `is_mostly_honest` is about those recipients.
    """
    command, straggler_s = dealing.transfer.command, _STRAGGLER_TIMEOUT_S + _get_share_time(dealing)
    if dealing.majority_s is not None:
        spare_s = _get_dealing_time(dealing) if is_memory_awaited else straggler_s
        return _STRAGGLER_FACTOR * dealing.majority_s + dealing.direct_s + spare_s
    if not command.is_forced and is_mostly_honest:
        due_at = filled_at + max(dealing.backlog_s, command.backlog_s) + _MAJORITY_GRACE_S
        return max(due_at, dealing.connecting_at + _HANDSHAKE_TIMEOUT_S) - dealing.sealed_at
    if not command.is_forced:
        return dealing.backlog_s + _MAJORITY_GRACE_S
    if is_memory_awaited and not is_mostly_honest:
        return dealing.backlog_s + straggler_s
    return _FORCED_TIMEOUT_S + _get_share_time(dealing)


def _get_share_time(dealing: Dealing) -> float:
    return _get_link_time(dealing, dealing.transfer.share.packed_bytes)


def _get_dealing_time(dealing: Dealing) -> float:
    return _get_link_time(dealing, dealing.dealer_size_bytes + dealing.recipient_size_bytes)


def _get_link_time(dealing: Dealing, size_bytes: int) -> float:
    return _LINK_TIME_FACTOR * size_bytes / dealing.transfer.command.link_bytes_per_second
