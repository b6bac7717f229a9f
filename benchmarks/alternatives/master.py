"""The trusted side of an alternative scheme: one process that gives tasks to the production workers.

It stores nothing durably and runs no metadata store, which favors the alternatives.
"""

import asyncio
import collections
import contextlib
import itertools
from typing import NamedTuple

import msgspec
import numpy as np

from privmm.coding.geometry import get_set_id
from privmm.field.packing import unpack_residues
from privmm.protocol import commands, messages
from privmm.protocol.connection import Connection
from privmm.protocol.identity import create_server_context, get_peer_identity
from privmm.protocol.specs import ShareSpec

_TILE_S = 0.5
_MAX_SHARES_IN_TRANSIT = 2
_SHARD_NAME = "master"
_decoder = msgspec.msgpack.Decoder(messages.ControlReport | messages.DataReport)


class Shares(NamedTuple):
    spec: ShareSpec
    tiles: dict[int, list[np.ndarray]]
    """The packed tiles of each point."""


class _Task(NamedTuple):
    a: ShareSpec
    b: ShareSpec
    piece: asyncio.Future


class _Worker:
    def __init__(self):
        self.control = self.data = None
        self.sent_ids, self.transit_ids = set(), set()
        self.unsent = collections.deque()
        """The task ID and the Shares of each operand, in the order of the tasks."""


class _Session(Connection):
    """A worker's control connection or its data connection. The master is both scheduler and shard."""

    def __init__(self, master):
        super().__init__(_decoder)
        self._master = master

    def begin_payload(self, message, size_bytes):
        self._master.traffic_bytes += size_bytes
        return np.empty(size_bytes, np.uint8).data

    def receive_message(self, message, payload):
        if isinstance(message, messages.Hello):
            self.point = get_peer_identity(self.transport).point
        self._master.receive_message(self, message, payload)


def get_tile_size(case, prime_count):
    """Return residues a prime. A throttled link takes its new rate at the start of a tile."""
    return int(_TILE_S * (case.link_bytes_per_second or 1e7) / (1.5 * prime_count))


class Master:
    def __init__(self):
        self.workers = collections.defaultdict(_Worker)
        """By point."""
        self.traffic_bytes = 0
        self._tasks, self._task_ids, self._peers = {}, itertools.count(), None

    @contextlib.asynccontextmanager
    async def replace_coordinator(self, cluster):
        """Stop the coordinator of a LocalCluster, and serve its workers at its address."""
        [coordinator] = cluster.coordinators
        coordinator.kill()
        config = coordinator.config
        address = config.endpoint.host, config.endpoint.get_worker_port(0)
        self._peers = messages.Peers(_SHARD_NAME, 1 << 60, address, [address])
        server = await asyncio.get_running_loop().create_server(
            lambda: _Session(self),
            *address,
            ssl=create_server_context(config.credential_directory),
            backlog=1024,
        )
        try:
            async with asyncio.timeout(60):
                while sum(bool(worker.control) for worker in self.workers.values()) < len(cluster.workers):
                    await asyncio.sleep(0.1)
            yield
        finally:
            server.close()
            for worker in self.workers.values():
                for session in filter(None, (worker.control, worker.data)):
                    session.abort()

    def start_task(self, point, a, b):
        """Return a future of the piece. Cancelling it withdraws the task. A worker keeps its shares."""
        worker, task_id = self.workers[point], next(self._task_ids)
        piece = asyncio.get_running_loop().create_future()
        self._tasks[task_id] = _Task(a.spec, b.spec, piece)
        worker.control.send_message(commands.Task(task_id, 1, _SHARD_NAME, a.spec, b.spec))
        worker.unsent += (task_id, a), (task_id, b)
        self._send_shares(point)

        def withdraw_task(_):
            if self._tasks.pop(task_id, None):
                worker.control.send_message(commands.Cancel(task_id))

        piece.add_done_callback(withdraw_task)
        return piece

    def forget_shares(self, point, *all_shares):
        set_ids = [get_set_id(shares.spec.sharing_id) for shares in all_shares]
        self.workers[point].control.send_message(commands.Forget(set_ids), is_urgent=False)

    def receive_message(self, session, message, payload):
        worker = self.workers[session.point]
        match message:
            case messages.Hello() if worker.data is None:
                worker.data = session
                session.send_message(self._peers)
            case messages.Register():
                worker.control = session
            case messages.ShareHeld(sharing_id):
                worker.transit_ids.discard(sharing_id)
                self._send_shares(session.point)
            case messages.Offer(task_id):
                session.send_message(messages.Grant(task_id))
            case messages.Piece(task_id) if task_id in self._tasks:
                task = self._tasks.pop(task_id)
                residues = np.empty((task.a.prime_count, task.a.width * task.b.width), np.int16)
                if unpack_residues(payload, residues) and not task.piece.done():
                    task.piece.set_result(residues)

    def _send_shares(self, point):
        """Few shares are in transit at once, so that a withdrawn task costs its link little."""
        worker = self.workers[point]
        while worker.unsent and len(worker.transit_ids) < _MAX_SHARES_IN_TRANSIT:
            task_id, (spec, tiles) = worker.unsent.popleft()
            if task_id in self._tasks and spec.sharing_id not in worker.sent_ids:
                worker.sent_ids.add(spec.sharing_id)
                worker.transit_ids.add(spec.sharing_id)
                for index, tile in enumerate(tiles[point]):
                    worker.data.send_payload(messages.Tile(spec, index), tile.data)
                    self.traffic_bytes += tile.nbytes
