"""Flow control of a shard's inbound pieces.

TCP bounds each connection alone. Hundreds of them together queue seconds of data on a coordinator's link,
ahead of etcd's heartbeats. So a worker offers a large piece, and sends it once the shard grants it.
"""

import heapq
import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from privmm.planning.quorums import get_worker_name

_WINDOW_BYTES = 16 << 20
_ROUND_S = 0.1
"""A transfer takes up no more of the window than its link carries in this time."""
_TIMEOUT_FACTOR = 15

Transfer = tuple[int, str]
"""A cell's ID and a worker's key."""


def _get_name(transfer: Transfer) -> str:
    return get_worker_name(transfer[1])


@dataclass(slots=True)
class _Grant:
    weight: float
    expires_at: float
    counted_until: float
    """It takes up the window for one round, and until it expires once its first bytes have arrived."""


class GrantWindow:
    def __init__(self) -> None:
        self._queue: list[tuple[int, Transfer]] = []
        self._offers: dict[Transfer, tuple[float, float]] = {}
        """The weight and the timeout of each."""
        self._grants: dict[Transfer, _Grant] = {}
        self._workers_with_unused_grants: set[str] = set()
        """By name: the workers that left their last grant unused. They take up none of the window."""
        self.waiting_counts = Counter[int]()
        """Offers by cell."""
        self.next_expiry = math.inf
        """When `iterate_grants` may yield more, if no event comes first."""

    def add_offer(
        self, transfer: Transfer, size_class: int, size_bytes: int, link_bytes_per_second: float
    ) -> None:
        if self._grants.pop(transfer, None):  # The task was revoked as its grant came, and then given again.
            self._workers_with_unused_grants.add(_get_name(transfer))
        if transfer not in self._offers:
            weight = min(size_bytes, max(1.0, link_bytes_per_second * _ROUND_S))
            timeout_s = _TIMEOUT_FACTOR * _ROUND_S * size_bytes / weight
            has_unused_grant = _get_name(transfer) in self._workers_with_unused_grants
            self._offers[transfer] = 0 if has_unused_grant else weight, timeout_s
            self.waiting_counts[transfer[0]] += 1
            heapq.heappush(self._queue, (size_class, transfer))

    def begin_transfer(self, transfer: Transfer) -> None:
        if grant := self._grants.get(transfer):
            grant.counted_until = grant.expires_at

    def finish_transfer(self, transfer: Transfer, is_tested: bool = True) -> None:
        """A piece that `is_tested` is valid, or excludes its worker. Any other proves nothing."""
        if self._grants.pop(transfer, None) and is_tested:
            self._workers_with_unused_grants.discard(_get_name(transfer))

    def remove_worker(self, worker_key: str) -> set[int]:
        """End the grants and offers of a closed connection. Return the cells that lose an offer."""
        offered = [transfer for transfer in self._offers if transfer[1] == worker_key]
        for transfer in offered:
            del self._offers[transfer]
            self.waiting_counts[transfer[0]] -= 1
        self._revoke_grants([transfer for transfer in self._grants if transfer[1] == worker_key])
        return {cell_id for cell_id, _ in offered}

    def close_cell(self, cell_id: int) -> None:
        self.waiting_counts.pop(cell_id, None)
        self._offers = {key: value for key, value in self._offers.items() if key[0] != cell_id}
        self._revoke_grants([transfer for transfer in self._grants if transfer[0] == cell_id])

    def iterate_grants(self, now: float) -> Iterator[Transfer]:
        """Yield the offers to grant now, most urgent first."""
        self._revoke_grants([transfer for transfer, grant in self._grants.items() if grant.expires_at <= now])
        counted = [grant for grant in self._grants.values() if grant.counted_until > now]
        used_bytes = sum(grant.weight for grant in counted)
        while self._queue and used_bytes < _WINDOW_BYTES:
            if (transfer := heapq.heappop(self._queue)[1]) in self._offers:
                weight, timeout_s = self._offers.pop(transfer)
                self._grants[transfer] = _Grant(weight, now + timeout_s, now + _ROUND_S)
                counted.append(self._grants[transfer])
                self.waiting_counts[transfer[0]] -= 1
                used_bytes += weight
                yield transfer
        self.next_expiry = min(grant.counted_until for grant in counted) if self._offers else math.inf

    def _revoke_grants(self, transfers: list[Transfer]) -> None:
        for transfer in transfers:
            del self._grants[transfer]
            self._workers_with_unused_grants.add(_get_name(transfer))
