"""A worker's copies of the shards' directories, and their leases. It does no I/O."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

from privmm.protocol.messages import Address
from privmm.protocol.peer_messages import LEASE_S, DirectoryUpdate, Peer

_MAX_ADDRESS_COUNT = 4


@dataclass(slots=True)
class _Listing:
    peer: Peer
    addresses: list[Address] = field(default_factory=list)
    """Shards on different networks see a worker at different addresses."""
    entry_count: int = 0


@dataclass
class _ShardDirectory:
    listings: dict[int, _Listing] = field(default_factory=dict)
    lease_started_at: float = -math.inf
    lease_requested_at: float | None = None
    """Of the one request that awaits its answer."""


class Directories:
    def __init__(self) -> None:
        self._shards: dict[str, _ShardDirectory] = {}
        self._listings: dict[Peer, _Listing] = {}

    def get_peer(self, shard: str, peer_index: int) -> Peer | None:
        listing = self._shards[shard].listings.get(peer_index) if shard in self._shards else None
        return listing.peer if listing else None

    def list_peers(self) -> list[Peer]:
        return list(self._listings)

    def is_listed(self, peer: Peer) -> bool:
        return peer in self._listings

    def get_addresses(self, peer: Peer) -> list[Address]:
        return self._listings[peer].addresses if peer in self._listings else []

    def apply_update(self, shard: str, update: DirectoryUpdate) -> list[Peer]:
        """Return the peers that no shard lists any more."""
        listings = self._shards.setdefault(shard, _ShardDirectory()).listings
        for entry in update.added_entries:
            listing = self._listings.setdefault(entry.peer, _Listing(entry.peer))
            listings[entry.peer_index] = listing
            listing.entry_count += 1
            if entry.address and entry.address not in listing.addresses:
                listing.addresses = [entry.address, *listing.addresses][:_MAX_ADDRESS_COUNT]
        return self._remove_entries(map(listings.pop, update.removed_indexes))

    def remove_shard(self, shard: str) -> list[Peer]:
        """Return the peers that no shard lists any more."""
        return self._remove_entries(self._shards.pop(shard, _ShardDirectory()).listings.values())

    def has_lease(self, shard: str, now: float) -> bool:
        return shard in self._shards and now < self._shards[shard].lease_started_at + LEASE_S

    def begin_renewal(self, shard: str, now: float) -> bool:
        """Return whether to send a LeaseRequest. Without a directory, there is nothing to lease."""
        directory = self._shards.get(shard)
        if directory is None or directory.lease_requested_at is not None:
            return False
        if now < directory.lease_started_at + LEASE_S / 2:
            return False
        directory.lease_requested_at = now
        return True

    def finish_renewal(self, shard: str) -> None:
        """The lease counts from the request, so that a delayed answer cannot extend it."""
        directory = self._shards.get(shard)
        if directory and directory.lease_requested_at is not None:
            directory.lease_started_at, directory.lease_requested_at = directory.lease_requested_at, None

    def _remove_entries(self, listings: Iterable[_Listing]) -> list[Peer]:
        unlisted_peers = []
        for listing in listings:
            listing.entry_count -= 1
            if not listing.entry_count:
                unlisted_peers.append(self._listings.pop(listing.peer).peer)
        return unlisted_peers
