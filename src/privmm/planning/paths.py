"""The routes of a plan's shares and pieces, and the arithmetic of a dealing's size."""

from typing import Literal, NamedTuple

from privmm.planning.quorums import count_malicious_workers

DataPath = Literal["auto", "direct", "peers", "dealt", "collected"]
"""The policy. With `auto` the planner chooses. Each other value names one of FIXED_PATHS.

Force one only to compare paths, or `direct` to avoid traffic between workers. A fixed choice can lose:
over 3x for `direct` behind a thin uplink, and 17x for `peers` on a small job. See journal/path-choice.md.
"""


class Paths(NamedTuple):
    is_dealt: bool = False
    """Whether a share is dealt to any group of recipients for which that sends fewer bytes."""
    is_collected: bool = False
    is_forced: bool = False
    """Whether it is also dealt to its first group, and to any group of a tenth of the fleet."""


DIRECT_PATHS = Paths()
FIXED_PATHS: dict[DataPath, Paths] = {
    "direct": DIRECT_PATHS,
    "peers": Paths(is_dealt=True, is_collected=True, is_forced=True),
    "dealt": Paths(is_dealt=True, is_forced=True),
    "collected": Paths(is_collected=True),
}


def count_slices(dealer_count: int, mask_count: int, worker_count: int) -> int:
    """Return the slices of a dealing, or 0 if `dealer_count` allows none.

    Locating a wrong subshare takes two spare ones, so there are two spare dealers for each malicious worker.
    """
    spare_count = 2 * count_malicious_workers(worker_count)
    return max(1, dealer_count - mask_count - spare_count) if dealer_count > mask_count else 0


def count_dealt_shares(coefficient_count: int, dealer_count: int, slice_count: int) -> float:
    """Return what a shard sends the dealers, in units of one share."""
    return coefficient_count * dealer_count / slice_count
