"""A worker's part in a collected cell: it pads its piece, and pushes one part to each collector."""

import functools
import hashlib
from collections.abc import Callable
from typing import Any

import numpy as np

from privmm.coding.pads import add_pad
from privmm.protocol import collecting_messages as messages
from privmm.protocol.commands import Message, Task
from privmm.protocol.peer_messages import Peer
from privmm.worker.peers.roles import PeerNetwork, PeerRole
from privmm.worker.state import WorkerState, WorkerTask

HashedParts = list[tuple[Any, bytes]]


def pad_piece(task: Task, piece: Any, pad_key: bytes) -> HashedParts:
    """Return each prime's padded part with its hash, or nothing if `piece` is malformed."""
    parts = []
    for prime_index, part in enumerate(np.array_split(piece, task.a.prime_count)):
        if (padded := add_pad(part, pad_key, prime_index, task.a.width * task.b.width)) is None:
            return []
        parts.append((padded.data, hashlib.sha256(padded.data).digest()))
    return parts


class Author(PeerRole):
    message_types = (messages.Forward,)

    def __init__(
        self,
        network: PeerNetwork,
        state: WorkerState,
        pad: Callable[[Task, Any, bytes], HashedParts] = pad_piece,
    ) -> None:
        self._network, self._state, self._pad = network, state, pad
        self._queues: dict[Peer, list[tuple[WorkerTask, messages.Part, Any]]] = {}
        """The parts that wait until their collector is writable."""

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        assert isinstance(message, messages.Forward)
        task = self._state.tasks.get(message.cell_id)
        if task and task.piece is not None and task.command.shard == shard:
            self._network.run_in_thread(
                functools.partial(self._pad, task.command, task.piece, message.pad_key),
                functools.partial(self._push_parts, shard, task, message),
            )

    def resume_peer(self, peer: Peer) -> None:
        tasks = self._state.tasks
        queue = [item for item in self._queues.pop(peer, ()) if tasks.get(item[0].command.cell_id) is item[0]]
        while queue and self._network.is_writable(peer):
            self._network.send_to_peer(peer, *queue.pop(0)[1:])
        if queue:
            self._queues[peer] = queue

    def handle_peer_loss(self, peer: Peer) -> None:
        """The shard ignores the report of a part that has arrived."""
        self._queues.pop(peer, None)
        for task in self._state.tasks.values():
            if (collection_id := task.collection_ids.pop(peer, None)) is not None and task.command.shard:
                self._network.send_to_shard(task.command.shard, messages.PushFailed(collection_id))

    def _push_parts(
        self, shard: str, task: WorkerTask, forward: messages.Forward, parts: HashedParts
    ) -> None:
        ids = forward.collection_ids
        peers = [peer for index in forward.peer_indexes if (peer := self._network.get_peer(shard, index))]
        if not len(parts) == len(peers) == len(ids):
            self._network.send_to_shard(shard, messages.PushFailed(ids[0]))
            return
        self._network.send_to_shard(
            shard, messages.PartsPushed(ids[0], [part_hash for _, part_hash in parts])
        )
        task.collection_ids = dict(zip(peers, ids, strict=True))
        for peer, collection_id, ticket, (part, _) in zip(peers, ids, forward.tickets, parts, strict=True):
            self._queues.setdefault(peer, []).append((task, messages.Part(collection_id, ticket), part))
            self.resume_peer(peer)
