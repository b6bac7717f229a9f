"""A dealer: it keeps the tiles that shards send it, and serves each listed recipient one subshare.

It does no I/O. A subshare at one further point would leak, so the point is always that of the recipient's
certificate, and a recipient is served only while the shard's leased directory lists it.
"""

import functools
from dataclasses import dataclass, field

from privmm.coding.dealing import evaluate_subshares
from privmm.coding.geometry import Slicing
from privmm.planning.memory import get_dealer_memory_bytes
from privmm.protocol import dealing_messages as messages
from privmm.protocol.commands import Message
from privmm.protocol.peer_messages import Peer
from privmm.worker.peers.roles import PeerNetwork, PeerRole

_GATHER_S_PER_BYTE = 1e-8
"""Pulls wait this long for each byte of the dealing, because each evaluation reads all of it."""
_MAX_EVALUATED_BYTES = 16 << 20
"""Of one evaluation. It includes recipients that have not pulled yet, while all unsent subshares fit this
or the memory that is free of tiles. Otherwise each late recipient would cost an evaluation."""


@dataclass(eq=False)
class _Dealing:
    id: bytes
    shard: str
    slicing: Slicing
    unserved_indexes: dict[Peer, int]
    subshares: dict[Peer, memoryview] = field(default_factory=dict)
    """Evaluated, and not yet sent."""
    tiles: list[memoryview] = field(default_factory=list)
    pulls: dict[Peer, None] = field(default_factory=dict)
    is_busy: bool = False
    """Whether it gathers pulls or evaluates them."""


class Dealer(PeerRole):
    message_types = (messages.OpenDealing, messages.DealerTile, messages.CloseDealing, messages.PullSubshares)

    def __init__(self, network: PeerNetwork, share_memory_bytes: int) -> None:
        self._network, self._free_bytes = network, get_dealer_memory_bytes(share_memory_bytes, shard_count=1)
        self.dealings: dict[bytes, _Dealing] = {}
        self._early_pulls: dict[Peer, dict[bytes, None]] = {}
        """The latest pulls of unknown dealings, since a pull may overtake the OpenDealing."""

    def evaluate_subshares(
        self, slicing: Slicing, tiles: list[memoryview], points: list[int]
    ) -> list[memoryview]:
        """Each is a copy, so that a recipient that does not read keeps only its own in memory."""
        return [row.copy().data for row in evaluate_subshares(slicing, tiles, points)]

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        match message:
            case messages.OpenDealing(dealing_id, slicing, indexes):
                peers = {peer: index for index in indexes if (peer := self._network.get_peer(shard, index))}
                dealing = self.dealings[dealing_id] = _Dealing(dealing_id, shard, slicing, peers)
                self._network.connect_peers(peers)
                for peer in [peer for peer, pulls in self._early_pulls.items() if dealing_id in pulls]:
                    del self._early_pulls[peer][dealing_id]
                    self._add_pull(dealing, peer)
            case messages.DealerTile(dealing_id) if payload:
                self._add_tile(self.dealings[dealing_id], payload)
            case messages.CloseDealing(dealing_id):
                self._clear_dealing(self.dealings.pop(dealing_id))

    def handle_shard_loss(self, shard: str) -> None:
        for dealing in [item for item in self.dealings.values() if item.shard == shard]:
            self._clear_dealing(self.dealings.pop(dealing.id))

    def handle_lease(self, shard: str) -> None:
        for dealing in self.dealings.values():
            self._serve_pulls(dealing, list(dealing.pulls))

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, messages.PullSubshares)
        if dealing := self.dealings.get(message.dealing_id):
            return self._add_pull(dealing, peer)
        pulls = self._early_pulls.setdefault(peer, {})
        pulls[message.dealing_id] = None
        if len(pulls) > messages.MAX_PULLED_DEALING_COUNT:
            del pulls[next(iter(pulls))]

    def resume_peer(self, peer: Peer) -> None:
        for dealing in self.dealings.values():
            if peer in dealing.pulls:
                self._serve_pulls(dealing, [peer])

    def handle_peer_loss(self, peer: Peer) -> None:
        self._early_pulls.pop(peer, None)
        for dealing in self.dealings.values():
            dealing.pulls.pop(peer, None)

    def _add_tile(self, dealing: _Dealing, payload: memoryview) -> None:
        if payload.nbytes > self._free_bytes:
            self._clear_dealing(dealing)
        elif dealing.unserved_indexes:
            self._free_bytes -= payload.nbytes
            dealing.tiles.append(payload)
            if len(dealing.tiles) == len(dealing.slicing.tile_sizes):  # No earlier pull needs the lease.
                self._network.check_lease(dealing.shard)
            self._serve_pulls(dealing, list(dealing.pulls))

    def _clear_dealing(self, dealing: _Dealing) -> None:
        """Free its tiles, and refuse its present and future pulls."""
        self._free_bytes += sum(tile.nbytes for tile in dealing.tiles)
        for peer in dealing.pulls:
            self._network.send_to_peer(peer, messages.Subshares(dealing.id))
        dealing.tiles, dealing.unserved_indexes, dealing.subshares, dealing.pulls = [], {}, {}, {}

    def _add_pull(self, dealing: _Dealing, peer: Peer) -> None:
        if peer in dealing.unserved_indexes:
            dealing.pulls[peer] = None
            self._serve_pulls(dealing, [peer])
        else:
            self._network.send_to_peer(peer, messages.Subshares(dealing.id))

    def _serve_pulls(self, dealing: _Dealing, peers: list[Peer]) -> None:
        """No other code sends a subshare."""
        if len(dealing.tiles) < len(dealing.slicing.tile_sizes):
            return
        for peer in filter(self._network.is_writable, peers):
            if peer in dealing.subshares and self._network.check_lease(dealing.shard):
                del dealing.pulls[peer]
                subshare = dealing.subshares.pop(peer)
                if self._network.get_peer(dealing.shard, dealing.unserved_indexes.pop(peer)) == peer:
                    self._network.send_to_peer(peer, messages.Subshares(dealing.id), subshare)
            elif peer not in dealing.subshares and not dealing.is_busy:
                dealing.is_busy = True
                delay_s = _GATHER_S_PER_BYTE * dealing.slicing.dealer_size_bytes
                self._network.call_later(delay_s, functools.partial(self._evaluate_pulls, dealing))

    def _evaluate_pulls(self, dealing: _Dealing) -> None:
        size_bytes = dealing.slicing.subshare_size_bytes
        unsent_bytes = sum(
            len(item.subshares) * item.slicing.subshare_size_bytes for item in self.dealings.values()
        )
        unevaluated = [peer for peer in dealing.unserved_indexes if peer not in dealing.subshares]
        pulled = [peer for peer in unevaluated if peer in dealing.pulls and self._network.is_writable(peer)]
        others = [peer for peer in unevaluated if peer not in dealing.pulls]
        peers = pulled[: 1 + _MAX_EVALUATED_BYTES // size_bytes]
        room_bytes = max(_MAX_EVALUATED_BYTES, self._free_bytes) - unsent_bytes
        max_count = min(_MAX_EVALUATED_BYTES, room_bytes) // size_bytes
        peers += others[: max(0, max_count - len(peers))]
        dealing.is_busy = bool(pulled)
        if pulled:
            points = [peer.point for peer in peers]
            self._network.run_in_thread(
                functools.partial(self.evaluate_subshares, dealing.slicing, dealing.tiles, points),
                functools.partial(self._finish_evaluation, dealing, peers),
            )

    def _finish_evaluation(self, dealing: _Dealing, peers: list[Peer], subshares: list[memoryview]) -> None:
        if dealing.unserved_indexes:  # Otherwise it has closed.
            dealing.subshares.update(zip(peers, subshares, strict=True))
            self._serve_pulls(dealing, list(dealing.pulls))
            self._evaluate_pulls(dealing)
