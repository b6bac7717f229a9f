"""A shard's list of its active workers, which it sends only to those that take part in a peer path."""

import itertools
from collections.abc import Iterable
from typing import Protocol
from weakref import WeakKeyDictionary

import msgspec

from privmm.protocol.identity import Identity
from privmm.protocol.peer_messages import DirectoryUpdate, Lease, Peer, PeerEndpoint, PeerEntry


class ListedSession(Protocol):
    identity: Identity
    """From the connection's certificate."""

    def send_message(self, message: msgspec.Struct) -> None: ...


class _Snapshot:
    """The entries at one time, by index."""

    def __init__(self, entries: Iterable[PeerEntry]) -> None:
        self._entries = {entry.peer_index: entry for entry in entries}
        self._updates = WeakKeyDictionary[_Snapshot, DirectoryUpdate]()

    def get_update(self, earlier: "_Snapshot") -> DirectoryUpdate:
        """Most workers have the same `earlier`, so a change costs a shard linear time."""
        if earlier not in self._updates:
            indexes, earlier_indexes = self._entries.keys(), earlier._entries.keys()
            added_entries = [self._entries[index] for index in indexes - earlier_indexes]
            self._updates[earlier] = DirectoryUpdate(added_entries, list(earlier_indexes - indexes))
        return self._updates[earlier]


_EMPTY_SNAPSHOT = _Snapshot([])


class PeerDirectory:
    def __init__(self) -> None:
        self._entries: dict[ListedSession, PeerEntry] = {}
        self._indexes = itertools.count()
        self._snapshot: _Snapshot | None = None
        """None after a change."""
        self._sent_snapshots: dict[ListedSession, _Snapshot] = {}

    def add_session(self, session: ListedSession, endpoint: PeerEndpoint, source_host: str) -> None:
        peer = Peer(session.identity.name, session.identity.point, endpoint.fingerprint)
        address = (endpoint.host or source_host, endpoint.port) if endpoint.port else None
        self._entries[session] = PeerEntry(next(self._indexes), peer, address)
        self._snapshot = None

    def remove_session(self, session: ListedSession) -> None:
        self._entries.pop(session, None)
        self._sent_snapshots.pop(session, None)
        self._snapshot = None

    def get_entry(self, session: ListedSession) -> PeerEntry | None:
        """Return None for an inactive session. Only a worker with an `address` can deal or collect."""
        return self._entries.get(session)

    def send_update(self, session: ListedSession) -> None:
        """Call before sending `session` a peer index. It costs nothing if its directory is current."""
        self._snapshot = self._snapshot or _Snapshot(self._entries.values())
        sent = self._sent_snapshots.get(session, _EMPTY_SNAPSHOT)
        if sent is not self._snapshot and session in self._entries:
            self._sent_snapshots[session] = self._snapshot
            session.send_message(self._snapshot.get_update(sent))

    def send_updates(self) -> None:
        """Call periodically, so that the workers with a directory stop serving an excluded peer."""
        for session in list(self._sent_snapshots):
            self.send_update(session)

    def renew_lease(self, session: ListedSession) -> None:
        self.send_update(session)
        session.send_message(Lease())
