"""A collector: it holds the padded parts of a collection, and sends the shard their interpolation."""

import functools
import hashlib
import hmac
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from privmm.coding.pads import split_residues
from privmm.field.jit import allocate_aligned
from privmm.field.packed_rows import RowCombiner
from privmm.field.polynomial import build_interpolation_matrix
from privmm.field.primes import Bytes, get_packed_size
from privmm.planning.memory import get_collection_bytes
from privmm.protocol import collecting_messages as messages
from privmm.protocol.commands import Message
from privmm.protocol.peer_messages import Peer
from privmm.worker.peers.roles import PeerNetwork, PeerRole

_REPORT_DELAY_S, _URGENT_REPORT_DELAY_S = 0.25, 0.02
"""Hashes are gathered for this long, because each message costs the shard a packet and a wake-up."""
_URGENT_FRACTION = 7 / 8
"""Of R. With this many parts, the next one may complete the cell."""

_Reply = tuple[Message, Callable[[], Any]]
"""A message, and the function that computes its payload."""


class PartStore:
    """The parts of one collection, by row. The simulator replaces it."""

    def __init__(
        self, command: messages.OpenCollection, allocate_bytes: Callable[[int], Bytes] = allocate_aligned
    ) -> None:
        self._prime_index = command.prime_index
        part_bytes = get_packed_size(command.residue_count)
        size_bytes = get_collection_bytes(command.recovery_threshold, part_bytes)
        self._parts = allocate_bytes(size_bytes).reshape(-1, part_bytes)

    def get_part(self, row: int) -> memoryview:
        part: memoryview = self._parts[row].data
        return part

    def hash_parts(self, rows: dict[str, int]) -> dict[str, bytes]:
        return {name: hashlib.sha256(self.get_part(row)).digest() for name, row in rows.items()}

    def prepare_results(self, request: messages.Interpolate, rows: list[int]) -> Callable[[slice, int], Any]:
        """Return a function from a range, as `split_residues` gives it, to the payload of its Result."""
        matrix = build_interpolation_matrix(request.points, request.exponents, self._prime_index + 1)[-1]
        combiner = RowCombiner(matrix[:, : len(rows)], self._prime_index, rows)

        def interpolate_range(byte_range: slice, count: int) -> memoryview:
            out = np.empty((len(matrix), get_packed_size(count)), np.uint8)
            if not combiner.combine_rows(self._parts[:, byte_range], count, out):
                out.fill(0xFF)  # The shard's audit then finds the author of the invalid part.
            return out.reshape(-1).data

        return interpolate_range


@dataclass(eq=False)
class _Collection:
    shard: str
    command: messages.OpenCollection
    store: PartStore
    size_bytes: int
    rows: dict[str, int] = field(default_factory=dict)
    """By the author's name. A row is written once, so a reported hash stays true."""
    unreported_rows: dict[str, int] = field(default_factory=dict)
    replies: deque[_Reply] = field(default_factory=deque)
    """Those that the current request still needs."""
    is_computing: bool = False
    report_at: float = math.inf

    def list_replies(self, request: Message) -> list[_Reply]:
        if not isinstance(request, messages.Interpolate | messages.FetchParts):
            return []
        rows = [self.rows[name] for name in request.author_names]
        if isinstance(request, messages.FetchParts):
            part = messages.FetchedPart(request.collection_id, request.request_id)
            return [(part, functools.partial(self.store.get_part, row)) for row in rows]
        result = messages.Result(request.collection_id, request.request_id)
        interpolate_range = self.store.prepare_results(request, rows)
        range_length = messages.get_result_range_length(len(request.exponents))
        ranges = split_residues(self.command.residue_count, range_length)
        return [(result, functools.partial(interpolate_range, *item)) for item in ranges]


class Collector(PeerRole):
    message_types = (*messages.CollectorCommand.__args__, messages.Part)

    def __init__(
        self,
        network: PeerNetwork,
        memory_bytes: int,
        create_store: Callable[[messages.OpenCollection], PartStore] = PartStore,
    ) -> None:
        self._network, self._memory_bytes, self._create_store = network, memory_bytes, create_store
        self.collections: dict[int, _Collection] = {}

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, messages.CollectorCommand)
        if isinstance(message, messages.OpenCollection):
            self._open_collection(shard, message)
        elif collection := self.collections.get(message.collection_id):
            collection.replies = deque(collection.list_replies(message))
            self._send_reply(collection)
            if isinstance(message, messages.CloseCollection):
                del self.collections[message.collection_id]

    def resume_shard(self, shard: str) -> None:
        for collection in self.collections.values():
            self._send_reply(collection)

    def handle_shard_loss(self, shard: str) -> None:
        for collection_id in [key for key, item in self.collections.items() if item.shard == shard]:
            self.receive_from_shard(shard, messages.CloseCollection(collection_id), None)

    def begin_peer_payload(self, peer: Peer, message: Message, size_bytes: int) -> memoryview | None:
        assert isinstance(message, messages.Part)
        collection = self.collections.get(message.collection_id)
        if (
            collection is None
            or not hmac.compare_digest(
                message.ticket, messages.compute_ticket(collection.command.ticket_key, peer.name)
            )
            or peer.name in collection.rows
            or size_bytes != get_packed_size(collection.command.residue_count)
            or len(collection.rows) * size_bytes >= collection.size_bytes
        ):
            return None
        return collection.store.get_part(collection.rows.setdefault(peer.name, len(collection.rows)))

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, messages.Part)
        if payload is not None and (collection := self.collections.get(message.collection_id)):
            is_urgent = len(collection.rows) >= _URGENT_FRACTION * collection.command.recovery_threshold
            delay_s = _URGENT_REPORT_DELAY_S if is_urgent else _REPORT_DELAY_S
            if (report_at := self._network.get_time() + delay_s) < collection.report_at:
                collection.report_at = report_at
                self._network.call_later(delay_s, functools.partial(self._report_parts, collection))
            collection.unreported_rows[peer.name] = collection.rows[peer.name]

    def _open_collection(self, shard: str, command: messages.OpenCollection) -> None:
        size_bytes = get_collection_bytes(command.recovery_threshold, get_packed_size(command.residue_count))
        used_bytes = sum(collection.size_bytes for collection in self.collections.values())
        if has_memory := used_bytes + size_bytes <= self._memory_bytes:
            store = self._create_store(command)
            self.collections[command.collection_id] = _Collection(shard, command, store, size_bytes)
        self._network.send_to_shard(shard, messages.CollectionOpened(command.collection_id, has_memory))

    def _report_parts(self, collection: _Collection) -> None:
        def send_hashes(part_hashes: dict[str, bytes]) -> None:
            report = messages.PartsHeld(collection.command.collection_id, part_hashes)
            self._network.send_to_shard(collection.shard, report)

        rows, collection.unreported_rows, collection.report_at = collection.unreported_rows, {}, math.inf
        if rows:
            self._network.run_in_thread(functools.partial(collection.store.hash_parts, rows), send_hashes)

    def _send_reply(self, collection: _Collection) -> None:
        """One payload is computed at a time, while the last one leaves. So a result takes no memory."""
        replies = collection.replies
        if not replies or collection.is_computing or not self._network.is_shard_writable(collection.shard):
            return
        message, compute_payload = replies.popleft()

        def send_payload(payload: Any) -> None:
            collection.is_computing = False
            if collection.replies is replies:
                self._network.send_to_shard(collection.shard, message, payload)
            self._send_reply(collection)

        collection.is_computing = True
        self._network.run_in_thread(compute_payload, send_payload)
