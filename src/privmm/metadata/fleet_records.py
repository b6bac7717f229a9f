"""Records of the workers that provisioners admit, and of fleet controllers."""

import time
from typing import Self

import msgspec
from msgspec.structs import replace

from privmm.metadata.catalog import Catalog
from privmm.metadata.fleet_clocks import FleetClocks
from privmm.metadata.records import Record, RevocationRecord
from privmm.protocol.enrollment_api import MAX_RENEWAL_S


class ProvisionedWorkerRecord(Record, frozen=True, kw_only=True):
    """The point and the last token of a name that has had a token from the API. Named by the worker."""

    PREFIX = "provisioned-workers/"
    point: int
    serial: str
    """Of the token, and so of the certificate for which it is exchanged."""
    issued_at: float
    token_expires_at: float
    changed_at: float
    """Orders the copies of this record."""
    provisioner: str = ""
    """The client that created the token. Empty for a token from the cluster directory."""
    provisioner_serial: str = ""
    """Its `Identity.name_serial`, whose revocation ends an unused token."""
    is_managed: bool = False
    """Whether a fleet controller created the token."""
    has_joined: bool = False
    certified_until: float = 0.0
    """The latest expiry of any certificate of this name. Only an operator's revocation lowers it."""

    @property
    def expires_at(self) -> float:
        return max(self.token_expires_at, self.certified_until)

    @property
    def lapses_at(self) -> float:
        return self.expires_at + MAX_RENEWAL_S

    def update(self, **changes: object) -> Self:
        """Return a copy that is later than this one, also if the coordinators' clocks differ."""
        return replace(self, changed_at=max(time.time(), self.changed_at + 1e-3), **changes)

    def has_live_key(self, catalog: Catalog, now: float) -> bool:
        expires_at = self.certified_until if self.has_joined else self.token_expires_at
        return now < expires_at and catalog.get(RevocationRecord, self.serial) is None

    def is_certified(self, catalog: Catalog) -> bool:
        return self.has_joined and self.has_live_key(catalog, time.time())


class ControllerRecord(Record, frozen=True, kw_only=True):
    """The one fleet controller that may act with a credential. Named by that client."""

    PREFIX = "fleet-controllers/"
    controller_id: str
    max_worker_count: int
    expires_at: float
    clocks: FleetClocks = msgspec.field(default_factory=FleetClocks)


def count_launchable_workers(catalog: Catalog) -> int:
    """Return how many workers the running fleet controllers keep while jobs are queued."""
    records = catalog.get_all(ControllerRecord).values()
    return sum(record.max_worker_count for record in records if record.expires_at > time.time())
