"""The leader's encrypted access state, which a worker keeps across its own restarts."""

import contextlib
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from privmm.private_files import write_private_file
from privmm.protocol.messages import MAX_ACCESS_REPLICA_BYTES, AccessReplica

_logger = logging.getLogger(__name__)


class ReplicaFile:
    """The leader ignores a damaged replica, and one of another cluster."""

    def __init__(self, directory: Path) -> None:
        self.replica: AccessReplica | None = None
        self._path = directory / "access-replica"
        self._executor = ThreadPoolExecutor(1)
        """One thread keeps the writes in order. The interpreter waits for them at its exit."""
        with contextlib.suppress(OSError), self._path.open("rb") as file:
            self.replica = AccessReplica(file.read(MAX_ACCESS_REPLICA_BYTES))

    def save_replica(self, replica: AccessReplica) -> None:
        if replica != self.replica:
            self.replica = replica
            self._executor.submit(self._write_file, replica)

    def _write_file(self, replica: AccessReplica) -> None:
        try:
            if replica is self.replica:
                write_private_file(self._path, replica.data)
        except OSError as error:
            _logger.warning("access_replica_not_saved", extra={"error": str(error)})
