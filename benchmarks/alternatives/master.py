"""The trusted side of an alternative scheme: one process that gives tasks to the production workers.

It stores nothing durably and runs no metadata store, which favors the alternatives.
"""

import asyncio
import contextlib
import itertools
from typing import NamedTuple

import numpy as np
from privmm.coordinator.shard.sessions import WorkerSession

from privmm.field.packing import unpack_residues
from privmm.protocol import messages
from privmm.protocol.identity import create_server_context
from privmm.scheduling.specs import SegmentSpec, ShareSpec, StripeSpec

_TILE_S = 0.5


class Shares(NamedTuple):
    spec: ShareSpec
    tiles: dict[int, list[np.ndarray]]
    """The packed tiles of each point."""


class _Task(NamedTuple):
    a: ShareSpec
    b: ShareSpec
    piece: asyncio.Future


def get_tile_size(case, prime_count):
    """Return residues a prime. A throttled link takes its new rate at the start of a tile."""
    return int(_TILE_S * (case.link_bytes_per_second or 1e7) / (1.5 * prime_count))


class Master:
    def __init__(self):
        self.sessions = {}
        """By point."""
        self.accounts = {}
        """WorkerSession keeps each worker's message budget here."""
        self.traffic_bytes = 0
        self._tasks, self._offers, self._task_ids = {}, {}, itertools.count()

    @contextlib.asynccontextmanager
    async def replace_coordinator(self, cluster):
        """Stop the coordinator of a LocalCluster, and serve its workers at its address."""
        [coordinator] = cluster.coordinators
        coordinator.kill()
        config = coordinator.config
        server = await asyncio.get_running_loop().create_server(
            lambda: WorkerSession(self),
            config.endpoint.host,
            config.endpoint.get_worker_port(0),
            ssl=create_server_context(config.credential_directory),
            backlog=1024,
        )
        heartbeats = asyncio.create_task(self._send_heartbeats())
        try:
            async with asyncio.timeout(60):
                while len(self.sessions) < len(cluster.workers):
                    await asyncio.sleep(0.1)
            yield
        finally:
            heartbeats.cancel()
            server.close()
            for session in list(self.sessions.values()):
                session.abort()

    def start_task(self, point, a, b):
        """Return a future of the piece. Cancelling it withdraws the task. A worker keeps its shares."""
        session, task_id = self.sessions[point], next(self._task_ids)
        for shares in a, b:
            if (point, shares.spec.sharing_id) not in self._offers:
                self._offers[point, shares.spec.sharing_id] = shares.tiles[point]
                session.send_message(
                    messages.Offer(SegmentSpec(shares.spec.sharing_id, 0, shares.spec.tile_count))
                )
        session.send_message(
            messages.Open(StripeSpec(task_id, (0.0, task_id), False, a.spec, b.spec, True, True))
        )
        piece = asyncio.get_running_loop().create_future()
        self._tasks[task_id] = _Task(a.spec, b.spec, piece)

        def withdraw_task(_):
            if self._tasks.pop(task_id, None):
                session.send_message(messages.Close(task_id))

        piece.add_done_callback(withdraw_task)
        return piece

    def forget_shares(self, point, *all_shares):
        for shares in all_shares:
            del self._offers[point, shares.spec.sharing_id]
            self.sessions[point].send_message(messages.Forget(shares.spec.sharing_id), is_urgent=False)

    def admit_session(self, session):
        session.is_active = True
        self.sessions[session.identity.point] = session

    def remove_session(self, session):
        del self.sessions[session.identity.point]

    def begin_piece(self, session, stripe_id, size_bytes):
        self.traffic_bytes += size_bytes
        return np.empty(size_bytes, np.uint8).data

    def receive_message(self, session, message, payload):
        match message:
            case messages.Request(task_ids):
                session.send_message(messages.Grant(next((i for i in task_ids if i in self._tasks), None)))
            case messages.Fetch(segment, indexes):
                tiles = self._offers.get((session.identity.point, segment.sharing_id))
                for index in indexes if tiles else ():
                    session.send_payload(messages.Tile(segment.sharing_id, index), tiles[index].data)
                    self.traffic_bytes += tiles[index].nbytes
            case messages.Piece(task_id) if task_id in self._tasks:
                task = self._tasks.pop(task_id)
                residues = np.empty((task.a.prime_count, task.a.width * task.b.width), np.int16)
                if unpack_residues(payload, residues) and not task.piece.done():
                    task.piece.set_result(residues)

    async def _send_heartbeats(self):
        while True:
            await asyncio.sleep(messages.HEARTBEAT_INTERVAL_S)
            for session in self.sessions.values():
                session.send_message(messages.Heartbeat())
