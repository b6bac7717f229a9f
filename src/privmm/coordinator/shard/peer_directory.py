"""A shard's list of its active workers, which it sends only to those that take part in a peer path."""

import itertools
from typing import Protocol

import msgspec

from privmm.protocol.identity import Identity
from privmm.protocol.peer_messages import DirectoryUpdate, Lease, Peer, PeerEndpoint, PeerEntry


class ListedSession(Protocol):
    identity: Identity
    """From the connection's certificate."""

    def send_message(self, message: msgspec.Struct) -> None: ...


class PeerDirectory:
    def __init__(self) -> None:
        self._entries: dict[ListedSession, PeerEntry] = {}
        self._indexes = itertools.count()
        self._snapshot: dict[int, PeerEntry] | None = None
        """The entries by index. It is never modified, and is None after a change."""
        self._sent_snapshots: dict[ListedSession, dict[int, PeerEntry]] = {}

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
        if self._snapshot is None:
            self._snapshot = {entry.peer_index: entry for entry in self._entries.values()}
        current, sent = self._snapshot, self._sent_snapshots.get(session, {})
        if sent is not current and session in self._entries:
            self._sent_snapshots[session] = current
            added_entries = [current[index] for index in current.keys() - sent.keys()]
            session.send_message(DirectoryUpdate(added_entries, list(sent.keys() - current.keys())))

    def send_updates(self) -> None:
        """Call periodically, so that the workers with a directory stop serving an excluded peer."""
        for session in list(self._sent_snapshots):
            self.send_update(session)

    def renew_lease(self, session: ListedSession) -> None:
        self.send_update(session)
        session.send_message(Lease())
