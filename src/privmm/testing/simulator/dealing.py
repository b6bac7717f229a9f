"""The production Dealer and Recipient, with modelled arithmetic. A subshare is only right or wrong."""

from typing import TYPE_CHECKING, Any, NamedTuple, cast

import numpy as np

from privmm.coding.dealing import RebuiltTiles
from privmm.coding.geometry import Slicing
from privmm.protocol.commands import Message
from privmm.protocol.dealing_messages import DealingSealed, Subshares
from privmm.protocol.messages import Tile
from privmm.protocol.peer_messages import LEASE_S, Peer
from privmm.protocol.specs import ShareSpec
from privmm.testing.simulator.peers import SimulatedPayload, create_payload
from privmm.worker.peers.dealer import Dealer
from privmm.worker.peers.recipient import Recipient

if TYPE_CHECKING:
    from privmm.testing.simulator.cluster import SimulatedCluster
    from privmm.testing.simulator.worker import SimulatedWorker

_S_PER_MAC = 1e-11
_S_PER_UNPACKED_BYTE = 3e-10
_RESIDUES_PER_BYTE = 2 / 3
_TILE = np.empty(0, np.uint8)


class SubshareContent(NamedTuple):
    sharing_id: str
    point: int
    is_right: bool


class SimulatedDealer(Dealer):
    """The content of its tiles is their sharing's ID."""

    def __init__(self, worker: "SimulatedWorker") -> None:
        super().__init__(worker.network, worker.profile.memory_bytes)
        self._worker = worker

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        if self._worker.profile.behavior not in ("silent_peer", "paused"):
            super().receive_from_peer(peer, message, payload)

    def evaluate_subshares(
        self, slicing: Slicing, tiles: list[memoryview], points: list[int]
    ) -> list[memoryview]:
        input_bytes, size_bytes = sum(tile.nbytes for tile in tiles), slicing.subshare_size_bytes
        s_per_byte = _S_PER_UNPACKED_BYTE + len(points) * _RESIDUES_PER_BYTE * _S_PER_MAC
        self._worker.network.thread.reserve_time(input_bytes * s_per_byte)
        sharing_id, is_right = (
            str(cast(SimulatedPayload, tiles[0]).content),
            self._worker.profile.behavior != "bad_dealer",
        )
        return [create_payload(size_bytes, SubshareContent(sharing_id, point, is_right)) for point in points]


class SimulatedRecipient(Recipient):
    def __init__(self, cluster: "SimulatedCluster", worker: "SimulatedWorker") -> None:
        super().__init__(worker.network, self, worker.profile.memory_bytes, cluster.clock.random)
        self._cluster, self._worker = cluster, worker

    def send_report(self, message: Message) -> None:
        self._worker.send_report(message)

    def needs_tiles(self, spec: ShareSpec, tiles: range) -> bool:
        return self._worker.cache.begin_tiles(spec, tiles) is not None

    def store_tile(self, spec: ShareSpec, tile_index: int, payload: memoryview) -> None:
        self._worker.receive_tile(Tile(spec, tile_index), 0)

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        if self._worker.profile.behavior != "paused":
            super().receive_from_shard(shard, message, payload)

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        if payload is not None and isinstance(message, Subshares):
            sharing_id, point, is_right = cast(SubshareContent, cast(SimulatedPayload, payload).content)
            self._cluster.privacy_checker.check_tile(
                sharing_id, self._worker.identity, point, self._cluster.clock.now - LEASE_S
            )
            dealing = self.dealings[message.dealing_id]
            dealing.subshares[dealing.awaited_rows[peer]] = is_right
        super().receive_from_peer(peer, message, payload)

    def allocate_subshares(self, row_count: int, size_bytes: int) -> Any:
        return np.empty((row_count, 1), bool)

    def rebuild_tiles(self, sealed: DealingSealed, subshares: Any, points: dict[int, int]) -> RebuiltTiles:
        slicing, rows = sealed.slicing, np.array(list(points))
        s_per_byte = _S_PER_UNPACKED_BYTE + slicing.slice_count * _RESIDUES_PER_BYTE * _S_PER_MAC
        is_right = subshares[rows, 0]
        wrong_rows = set() if is_right[: slicing.threshold].all() else set(rows[~is_right].tolist())
        is_rebuilt = 2 * len(wrong_rows) <= len(rows) - slicing.threshold
        tile_count = len(sealed.macs) if is_rebuilt else 1
        size_bytes = slicing.threshold * slicing.subshare_size_bytes * tile_count / len(sealed.macs)
        self._worker.network.thread.reserve_time(size_bytes * s_per_byte)
        return RebuiltTiles([_TILE] * tile_count if is_rebuilt else None, wrong_rows)
