"""A small sharing and fake sessions, for the tests of the distributor."""

import math
from unittest.mock import Mock

from privmm.coding.parameters import Code, Partition
from privmm.coding.sharing import Sharing
from privmm.coordinator.messages import get_holder_id
from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.protocol.commands import SendSegment
from privmm.protocol.identity import Identity
from privmm.protocol.specs import SegmentSpec

SHARING = Sharing("set", Partition(Code(2, 1, 1, 2, 2, 2), "a", False, (0, 8), (0, 128), 128), 0, bytes(32))
TILES = list(range(SHARING.tile_count))
LINK_BYTES_PER_SECOND = 1e8


class Session:
    """A worker's connection. While it is not writable, its tiles stay in its write buffer."""

    def __init__(self, point, is_writable=True, buffered_bytes=0):
        self.key, self.identity = str(point), Identity("worker", str(point), point, "")
        self.holder_id = get_holder_id(self.key, point, "")
        self.is_active, self.is_writable, self.buffered_bytes = True, is_writable, buffered_bytes
        self.tiles, self.payloads = [], []

    def get_write_buffer_size(self):
        return self.buffered_bytes

    def get_bytes_in_transit(self):
        return self.buffered_bytes

    def get_min_round_trip_s(self):
        return 0.0

    get_max_round_trip_s = get_min_round_trip_s

    def send_payload(self, message, payload):
        self.tiles.append(message.tile_index)
        self.payloads.append(payload)
        self.buffered_bytes += 0 if self.is_writable else payload.nbytes


def create_record(holders, expires_at=math.inf):
    return Mock(holder_ids=b"".join(session.holder_id for session in holders), expires_at=expires_at)


def create_gate(holders, expires_at=math.inf):
    return PrivacyGate(create_record(holders, expires_at))


def create_order(sessions, geometry=SHARING, size_class=1):
    spec = SegmentSpec("shard", geometry.id, 0, geometry.tile_count)
    return SendSegment(Mock(), spec, [item.key for item in sessions], size_class, LINK_BYTES_PER_SECOND, 5e8)
