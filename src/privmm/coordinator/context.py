"""What the services of a coordinator's main process share."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.streams import StreamDirectory
from privmm.config import CoordinatorConfig
from privmm.coordinator.control.membership.registration import Membership
from privmm.coordinator.telemetry import Telemetry
from privmm.metadata.catalog import Catalog


@dataclass(frozen=True)
class Context:
    config: CoordinatorConfig
    catalog: Catalog
    membership: Membership
    chunks: ChunkReplicator
    get_telemetry: Callable[[], Telemetry]
    get_streams: Callable[[], StreamDirectory | None] = lambda: None
    """Returns None unless this coordinator leads."""
    check_witness: Callable[[], None] = lambda: None
    """Raises ClusterUnavailableError while this coordinator may have missed a rollback of the store."""
    check_continuity: Callable[[], Awaitable[None]] = lambda: asyncio.sleep(0)
    """The same, after requests to the store."""
    save_checkpoint: Callable[[int], Awaitable[None]] = lambda revision: asyncio.sleep(0)
    """Returns once the chunk directory's checkpoint includes a revision."""
