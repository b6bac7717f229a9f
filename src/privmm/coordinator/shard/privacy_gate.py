"""Who may be sent data of a sharing set, at which point, and until when. It does no I/O.

Nothing here comes from the scheduler or from a worker's message.
"""

from functools import cached_property
from typing import Protocol

from privmm.coordinator.messages import split_holder_ids
from privmm.metadata.records import SharingSetRecord
from privmm.protocol.identity import Identity


class CertifiedSession(Protocol):
    identity: Identity
    """From the connection's certificate."""
    holder_id: bytes
    is_active: bool
    """False once the worker is excluded, revoked or disconnected."""


class PrivacyGate:
    """Each `wall_time` is in seconds since the epoch."""

    def __init__(self, record: SharingSetRecord) -> None:
        self._record, self._is_retired = record, False

    @cached_property
    def holder_ids(self) -> set[bytes]:
        """The holders that the metadata store has recorded, within the set's holder limit."""
        return split_holder_ids(self._record)

    def update_holders(self, stored_record: SharingSetRecord) -> None:
        self.holder_ids |= split_holder_ids(stored_record)

    def retire(self) -> None:
        self._is_retired = True

    def is_live(self, wall_time: float) -> bool:
        return not self._is_retired and wall_time < self._record.expires_at

    def get_point(self, session: CertifiedSession) -> int:
        return session.identity.point

    def admits_session(self, session: CertifiedSession, wall_time: float) -> bool:
        """Call this just before each write, since an exclusion or the expiry may follow the encoding."""
        return session.is_active and session.holder_id in self.holder_ids and self.is_live(wall_time)
