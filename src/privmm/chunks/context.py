"""What repair and collection need from the coordinator that runs them."""

from collections.abc import Mapping
from typing import Protocol

from privmm.chunks.replication import ChunkReplicator
from privmm.config import CoordinatorConfig
from privmm.metadata.catalog import Catalog, RecordKey


class Registration(Protocol):
    @property
    def fence(self) -> Mapping[RecordKey, int]: ...
    @property
    def is_registered(self) -> bool: ...
    @property
    def is_leader(self) -> bool: ...


class MaintenanceContext(Protocol):
    @property
    def config(self) -> CoordinatorConfig: ...
    @property
    def catalog(self) -> Catalog: ...
    @property
    def membership(self) -> Registration: ...
    @property
    def chunks(self) -> ChunkReplicator: ...
