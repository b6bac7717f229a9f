"""The simulated metadata store's sharing sets, and a check of every tile against them."""

import math
from collections.abc import Collection

from privmm.coding.geometry import SharingGeometry, get_set_id
from privmm.coding.parameters import Partition
from privmm.config import DEFAULT_MAX_HOLDER_RATIO
from privmm.coordinator.control.jobs.holders import extend_holders
from privmm.coordinator.messages import get_holder_id, split_holder_ids
from privmm.metadata.records import SharingSetRecord
from privmm.protocol.identity import Identity


class SharingSetStore:
    def __init__(self) -> None:
        self.records: dict[str, SharingSetRecord] = {}

    def create_set(self, matrix_id: str, partition: Partition, holder_ids: Collection[bytes]) -> str:
        set_id = f"{matrix_id}.{len(self.records)}"
        self.records[set_id] = SharingSetRecord(
            id=set_id,
            matrix_id=matrix_id,
            partition=partition,
            expires_at=math.inf,
            keys=b"",
            holder_ids=b"".join(holder_ids),
            holder_limit=int(DEFAULT_MAX_HOLDER_RATIO * len(holder_ids)),
        )
        return set_id

    def add_holders(self, set_id: str, holder_ids: Collection[bytes]) -> SharingSetRecord:
        self.records[set_id] = extend_holders(self.records[set_id], holder_ids)
        return self.records[set_id]

    def get_geometry(self, sharing_id: str) -> SharingGeometry:
        set_id, _, index = sharing_id.rpartition("-")
        return SharingGeometry(set_id, self.records[set_id].partition, int(index))


class PrivacyViolationError(Exception):
    pass


class PrivacyChecker:
    """Sees what is written to the workers' connections. It shares no code or state with a PrivacyGate."""

    def __init__(self, store: SharingSetStore) -> None:
        self._store = store
        self.excluded_at: dict[str, float] = {}
        """By worker name."""
        self.points: dict[tuple[str, str], int] = {}
        """By set ID and worker name: the point that the worker has been sent."""
        self._pad_keys: set[bytes] = set()

    def check_pad_key(self, key: bytes, sharing_ids: Collection[str], author: Identity, now: float) -> None:
        """Raise unless `key` is new, and `author` may hold both shares of the piece that it covers."""
        for sharing_id in sharing_ids:
            self.check_tile(sharing_id, author, author.point, now)
        if key in self._pad_keys:
            raise PrivacyViolationError(f"worker {author.name} got a pad key that is already in use")
        self._pad_keys.add(key)

    def check_tile(self, sharing_id: str, recipient: Identity, point: int, now: float) -> None:
        """Raise unless `recipient` may be sent a tile, a dealer's input or a subshare for `point`.

        For a subshare, `now` is the earliest start of the dealer's lease.
        """
        record, name = self._store.records[get_set_id(sharing_id)], recipient.name
        if (record.id, name) not in self.points:  # A holder is never removed.
            holder_ids = split_holder_ids(record)
            if get_holder_id(name, recipient.point, recipient.serial) not in holder_ids:
                raise PrivacyViolationError(f"worker {name} is not a recorded holder of {sharing_id}")
            if len(holder_ids) > record.holder_limit:
                raise PrivacyViolationError(f"{sharing_id} exceeds its holder limit of {record.holder_limit}")
        if self.points.setdefault((record.id, name), point) != point:
            raise PrivacyViolationError(f"worker {name} got a second point, {point}, of set {record.id}")
        if now >= self.excluded_at.get(name, math.inf):
            raise PrivacyViolationError(f"the excluded worker {name} got a tile of {sharing_id}")
        if now >= record.expires_at:
            raise PrivacyViolationError(f"worker {name} got a tile of the expired sharing {sharing_id}")
