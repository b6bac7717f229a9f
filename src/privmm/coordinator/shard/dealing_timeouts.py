"""How long a dealing waits for dealers and for recipients.

A wait is limited by its alternative: the time that the direct path needs for the recipients that still wait.
See journal/dealing-deadlines.md.
"""

from privmm.coordinator.shard.transfer import Dealing, Transfer

STALL_TIMEOUT_S = 3.0
"""A recipient's wait for a subshare."""
TILE_TIMEOUT_S = 2.0
"""A tile's longest wait for dealers."""
_DEALER_GRACE_S = 0.1
"""A minority of the dealers may make the filling this much longer than the direct path."""
_MAJORITY_GRACE_S = 1.0
"""Most recipients may take this much longer than the direct path, as for their first handshakes."""
_FORCED_TIMEOUT_S = 300.0
"""A forced dealing may be slower than the direct path. An honest recipient reports its own failure."""
_STRAGGLER_FACTOR, _STRAGGLER_TIMEOUT_S = 3, 2.0
"""The slower half of the recipients gets this multiple of the faster half's time. It also gets this long,
unless another transfer awaits the dealers' memory."""
_LINK_TIME_FACTOR = 10
"""Of a typical link's time: a worker may be slowed, and busy with other shards."""


def add_share_time(transfer: Transfer, timeout_s: float) -> float:
    return timeout_s + _get_link_time(transfer, transfer.share.packed_bytes)


def is_filling_late(dealing: Dealing, now: float) -> bool:
    """While most dealers are backpressured, the cause may be the shard's own link."""
    return now >= dealing.tile_deadline or (
        now >= dealing.opened_at + dealing.backlog_s + _get_dealing_time(dealing) + _DEALER_GRACE_S
        and 2 * dealing.count_writable_dealers() >= len(dealing.dealers)
    )


def get_sealed_timeout(dealing: Dealing, is_memory_awaited: bool, is_mostly_honest: bool) -> float:
    """Return the time from the seal until the recipients that still wait get the tiles directly.

    `is_mostly_honest` is about those recipients.
    """
    straggler_s = add_share_time(dealing.transfer, _STRAGGLER_TIMEOUT_S)
    if dealing.majority_s is not None:
        spare_s = _get_dealing_time(dealing) if is_memory_awaited else straggler_s
        return _STRAGGLER_FACTOR * dealing.majority_s + dealing.direct_s + spare_s
    if not dealing.transfer.command.is_forced:
        return dealing.backlog_s + _MAJORITY_GRACE_S
    if is_memory_awaited and not is_mostly_honest:
        return dealing.backlog_s + straggler_s
    return add_share_time(dealing.transfer, _FORCED_TIMEOUT_S)


def _get_dealing_time(dealing: Dealing) -> float:
    return _get_link_time(dealing.transfer, dealing.dealer_size_bytes + dealing.recipient_size_bytes)


def _get_link_time(transfer: Transfer, size_bytes: int) -> float:
    return _LINK_TIME_FACTOR * size_bytes / transfer.command.link_bytes_per_second
