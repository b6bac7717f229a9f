"""A recipient: it pulls subshares from dealers, and stores the tiles that match its shard's MACs.

It does no I/O. It asks as few dealers as can suffice. It asks others in place of those that refuse or are
late, and all of them after a mismatch, since two spare subshares locate each wrong one.
"""

import functools
import math
import random
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Protocol

from privmm.coding.dealing import RebuiltTiles, rebuild_tiles
from privmm.field.jit import allocate_aligned
from privmm.field.primes import Bytes
from privmm.planning.memory import get_dealer_memory_bytes, get_role_memory_bytes
from privmm.protocol import dealing_messages as messages
from privmm.protocol.commands import Message
from privmm.protocol.messages import MAX_REPORTED_PEER_COUNT, PeerReport
from privmm.protocol.peer_messages import Peer
from privmm.protocol.specs import ShareSpec
from privmm.worker.peers.roles import PeerNetwork, PeerRole, Timer

_HEDGE_FRACTION, _MIN_HEDGE_S = 0.5, 0.05
"""Once spare dealers could replace all that are awaited, those get this fraction of the time, and this."""
_MISMATCH_TIMEOUT_S = 6.0
"""After a mismatch a recipient may need every dealer, and waits at least this long for the last."""
_IGNORE_S = 600.0
"""A wrong dealer is not asked for this long."""


class TileStore(Protocol):
    def needs_tiles(self, spec: ShareSpec, tiles: range) -> bool: ...

    def store_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None: ...

    def send_report(self, message: Message) -> None:
        """Send to the scheduler."""


@dataclass(eq=False)
class _Dealing:
    shard: str
    sealed: messages.DealingSealed
    subshare_size_bytes: int
    started_at: float = 0.0
    progressed_at: float = 0.0
    dealers: list[Peer] = field(default_factory=list)
    """In the order in which they are asked. A dealer's index is its row of `subshares`."""
    asked_count: int = 0
    awaited_rows: dict[Peer, int] = field(default_factory=dict)
    points: dict[int, int] = field(default_factory=dict)
    """The dealer's point of each row that has arrived."""
    subshares: Any = None
    tried_count: int = 0
    """The subshares of the last attempt to rebuild the tiles."""
    is_rebuilding: bool = False
    is_hedging: bool = False
    timer: Timer | None = None

    @property
    def size_bytes(self) -> int:
        """Of the subshares that suffice. The tiles of one dealing at a time exist beside them."""
        return self.sealed.slicing.threshold * self.subshare_size_bytes


class Recipient(PeerRole):
    message_types = (messages.DealingSealed, messages.CancelDealing, messages.Subshares)

    def __init__(
        self,
        network: PeerNetwork,
        store: TileStore,
        share_memory_bytes: int,
        generator: random.Random,
        allocate_bytes: Callable[[int], Bytes] = allocate_aligned,
    ) -> None:
        self._network, self._store, self._generator = network, store, generator
        self._allocate_bytes = allocate_bytes
        dealer_bytes = get_dealer_memory_bytes(share_memory_bytes, shard_count=1)
        self._memory_bytes = get_role_memory_bytes(share_memory_bytes) - dealer_bytes
        self._queue = deque[_Dealing]()
        self.dealings: dict[bytes, _Dealing] = {}
        """Those that it pulls."""
        self._late_at: dict[str, float] = {}
        """By name. The dealers that were late most recently are asked last."""
        self._ignored_until: dict[str, float] = {}
        self._unreported_names: set[str] = set()
        self._answered_at: dict[str, float] = {}
        """By name. A dealing stalls only while the dealers that it awaits serve no other dealing either."""
        self._connected_at = 0.0

    def allocate_subshares(self, row_count: int, size_bytes: int) -> Any:
        return self._allocate_bytes(row_count * size_bytes).reshape(row_count, size_bytes)

    def rebuild_tiles(
        self, sealed: messages.DealingSealed, subshares: Any, points: dict[int, int]
    ) -> RebuiltTiles:
        return rebuild_tiles(sealed.slicing, subshares, points, sealed.mac_key, sealed.macs)

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        if isinstance(message, messages.DealingSealed):
            self._queue.append(_Dealing(shard, message, message.slicing.subshare_size_bytes))
            self._start_dealings()
        elif isinstance(message, messages.CancelDealing):
            self._cancel_dealings(lambda dealing: dealing.sealed.dealing_id == message.dealing_id)

    def handle_shard_loss(self, shard: str) -> None:
        self._cancel_dealings(lambda dealing: dealing.shard == shard)

    def begin_peer_payload(self, peer: Peer, message: Message, size_bytes: int) -> memoryview | None:
        assert isinstance(message, messages.Subshares)
        dealing = self.dealings.get(message.dealing_id)
        if dealing and peer in dealing.awaited_rows and size_bytes == dealing.subshare_size_bytes:
            buffer: memoryview = dealing.subshares[dealing.awaited_rows[peer]].data
            return buffer
        self.receive_from_peer(peer, message, None)
        return None

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, messages.Subshares)
        if (dealing := self.dealings.get(message.dealing_id)) and peer in dealing.awaited_rows:
            row, now = dealing.awaited_rows.pop(peer), self._network.get_time()
            if payload is None:
                self._late_at[peer.name] = now
                self._ask_dealers(dealing, 1)
            else:
                dealing.points[row] = peer.point
                dealing.progressed_at = self._answered_at[peer.name] = now
            self._advance_dealing(dealing)

    def handle_first_connection(self, peer: Peer) -> None:
        self._connected_at = self._network.get_time()

    def handle_peer_loss(self, peer: Peer) -> None:
        for dealing in [item for item in self.dealings.values() if peer in item.awaited_rows]:
            self._unreported_names.add(peer.name)
            self.receive_from_peer(peer, messages.Subshares(dealing.sealed.dealing_id), None)

    def _start_dealings(self) -> None:
        while self._queue and len(self.dealings) < messages.MAX_PULLED_DEALING_COUNT:
            size_bytes = sum(dealing.size_bytes for dealing in self.dealings.values())
            if size_bytes and size_bytes + self._queue[0].size_bytes > self._memory_bytes:
                return
            self._start_dealing(self._queue.popleft())

    def _start_dealing(self, dealing: _Dealing) -> None:
        sealed, now = dealing.sealed, self._network.get_time()
        if not self._store.needs_tiles(
            sealed.share, range(sealed.first_tile, sealed.first_tile + len(sealed.macs))
        ):
            return self._network.send_to_shard(dealing.shard, messages.DealingDone(sealed.dealing_id))
        peers = (self._network.get_peer(dealing.shard, index) for index in sealed.dealer_indexes)
        dealing.dealers = [peer for peer in peers if peer and self._ignored_until.get(peer.name, 0.0) <= now]
        if len(dealing.dealers) < sealed.slicing.threshold:
            return self._network.send_to_shard(dealing.shard, messages.DealingFailed(sealed.dealing_id))
        self._generator.shuffle(dealing.dealers)
        dealing.dealers.sort(key=lambda peer: self._late_at.get(peer.name, -math.inf))
        dealing.subshares = self.allocate_subshares(len(dealing.dealers), dealing.subshare_size_bytes)
        self.dealings[sealed.dealing_id], dealing.started_at = dealing, now
        self._network.check_lease(dealing.shard)
        self._ask_dealers(dealing, sealed.slicing.threshold)
        self._set_timer(dealing, sealed.stall_timeout_s)

    def _ask_dealers(self, dealing: _Dealing, count: int) -> None:
        for peer in dealing.dealers[dealing.asked_count : dealing.asked_count + count]:
            dealing.awaited_rows[peer] = dealing.asked_count
            dealing.asked_count += 1
            self._network.send_to_peer(peer, messages.PullSubshares(dealing.sealed.dealing_id))

    def _advance_dealing(self, dealing: _Dealing, is_late: bool = False) -> None:
        """After a mismatch, the next attempt waits for all dealers, unless they are late."""
        count, threshold = len(dealing.points), dealing.sealed.slicing.threshold
        spare_count = max(1, len(dealing.sealed.dealer_indexes) - threshold)
        if dealing.is_rebuilding:
            return
        if (
            count >= threshold
            and count > dealing.tried_count
            and (is_late or not (dealing.tried_count and dealing.awaited_rows))
        ):
            dealing.is_rebuilding, dealing.tried_count = True, count
            self._network.run_in_thread(
                functools.partial(
                    self.rebuild_tiles, dealing.sealed, dealing.subshares, dict(dealing.points)
                ),
                functools.partial(self._finish_rebuild, dealing),
            )
        elif not dealing.awaited_rows:
            self._end_dealing(dealing, messages.DealingFailed(dealing.sealed.dealing_id))
        elif count and len(dealing.awaited_rows) <= spare_count and not dealing.is_hedging:
            dealing.is_hedging = True
            elapsed_s = self._network.get_time() - dealing.started_at
            self._set_timer(dealing, _MIN_HEDGE_S + _HEDGE_FRACTION * elapsed_s)

    def _run_timer(self, dealing: _Dealing) -> None:
        if not self._network.check_lease(dealing.shard):  # Then the dealers may await their leases too.
            return self._set_timer(dealing, _MIN_HEDGE_S)
        now, timeout_s = self._network.get_time(), dealing.sealed.stall_timeout_s
        answer_times = (self._answered_at.get(peer.name, 0.0) for peer in dealing.awaited_rows)
        idle_s = now - max(self._connected_at, dealing.started_at, dealing.progressed_at, *answer_times)
        is_stalled = idle_s >= timeout_s and not dealing.is_rebuilding
        max_idle_s = max(2 * timeout_s, _MISMATCH_TIMEOUT_S if dealing.tried_count else 0.0)
        if is_stalled and idle_s >= max_idle_s and dealing.asked_count == len(dealing.dealers):
            dealing.awaited_rows.clear()
        is_late, dealing.is_hedging = is_stalled or dealing.is_hedging, False
        self._set_timer(dealing, timeout_s)
        if is_late and not dealing.is_rebuilding:
            self._late_at |= dict.fromkeys((peer.name for peer in dealing.awaited_rows), now)
            self._ask_dealers(dealing, 2 * len(dealing.awaited_rows))
            self._advance_dealing(dealing, is_late=True)

    def _finish_rebuild(self, dealing: _Dealing, result: RebuiltTiles) -> None:
        sealed, dealing.is_rebuilding = dealing.sealed, False
        if self.dealings.get(sealed.dealing_id) is not dealing:
            return
        if result.tiles is None:
            self._ask_dealers(dealing, len(dealing.dealers))
            return self._advance_dealing(dealing)
        for name in (dealing.dealers[row].name for row in result.wrong_rows):
            self._ignored_until[name] = self._network.get_time() + _IGNORE_S
            self._unreported_names.add(name)
        for tile_index, tile in enumerate(result.tiles, sealed.first_tile):
            self._store.store_tile(sealed.share, tile_index, tile.data)
        self._end_dealing(dealing, messages.DealingDone(sealed.dealing_id))

    def _cancel_dealings(self, is_cancelled: Callable[[_Dealing], bool]) -> None:
        self._queue = deque(dealing for dealing in self._queue if not is_cancelled(dealing))
        for dealing in list(filter(is_cancelled, self.dealings.values())):
            self._end_dealing(dealing, None)

    def _end_dealing(self, dealing: _Dealing, report: messages.DealingReport | None) -> None:
        del self.dealings[dealing.sealed.dealing_id]
        if dealing.timer:
            dealing.timer.cancel()
        if report:
            self._network.send_to_shard(dealing.shard, report)
        if self._unreported_names:
            self._store.send_report(PeerReport(sorted(self._unreported_names)[:MAX_REPORTED_PEER_COUNT]))
            self._unreported_names.clear()
        self._start_dealings()

    def _set_timer(self, dealing: _Dealing, delay_s: float) -> None:
        if dealing.timer:
            dealing.timer.cancel()
        dealing.timer = self._network.call_later(delay_s, functools.partial(self._run_timer, dealing))
