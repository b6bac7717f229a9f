"""One shard deals segments of the night's A and B over TLS to 270 connections, whose process discards them.

It prints the shard's seconds for one full-size job. The plaintext is in memory, and nobody pulls.
Usage: python -m benchmarks.dealing_shard, with the variables of privmm.runtime.HEAP_ENVIRONMENT set.
"""

import asyncio
import math
import multiprocessing
import os
import resource
import socket
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import uvloop

from privmm.coding.parameters import Code, Partition
from privmm.coordinator import messages as shard_messages
from privmm.coordinator.shard.distributor import Distributor
from privmm.coordinator.shard.operands import LiveOperand
from privmm.coordinator.shard.peer_directory import PeerDirectory
from privmm.coordinator.shard.segments import SegmentStore
from privmm.deploy.credentials.authority import CertificateAuthority
from privmm.metadata.records import Chunk, SharingSetRecord
from privmm.protocol import dealing_messages, messages
from privmm.protocol.commands import SendSegment
from privmm.protocol.connection import Connection
from privmm.protocol.counters import Counters
from privmm.protocol.identity import Identity, create_transport_context
from privmm.protocol.peer_messages import PeerEndpoint
from privmm.protocol.specs import SegmentSpec
from privmm.protocol.tls_sockets import accept_tls_connections, open_tls_connection

CODE = Code(36, 1, 2, 30, 30, 4)
WORKER_COUNT, SLICE_COUNT, MEMORY_BYTES, DEALER_MEMORY_BYTES = 270, 213, 3328 << 20, 11 << 20
TILE_SIZES = {"a": (1 << 22) // CODE.stride, "b": 1 << 16}
SEGMENTS = {"a": (4167, 37, 48 / 40), "b": (4000, 39, 8 / 10)}
"""The width, the tiles, and the number of such segments for each job."""


class Sink(Connection):
    def __init__(self):
        super().__init__(msgspec.msgpack.Decoder(messages.CoordinatorMessage))

    def begin_payload(self, message, size_bytes):
        return None

    def receive_message(self, message, payload):
        if isinstance(message, dealing_messages.DealingSealed):
            self.send_message(dealing_messages.DealingDone(message.dealing_id))


class Session(Connection):
    is_active = True

    def __init__(self, shard):
        super().__init__(msgspec.msgpack.Decoder(messages.DataReport))
        self._shard = shard

    def connection_made(self, transport):
        super().connection_made(transport)
        point = len(self._shard.active) + 1
        self.key, self.identity = str(point), Identity("worker", str(point), point, "")
        self.holder_id = shard_messages.get_holder_id(self.key, point, "")
        self._shard.active[self.key] = self
        self._shard.directory.add_session(self, PeerEndpoint(os.urandom(32), 9), "127.0.0.1")

    def resume_writing(self):
        super().resume_writing()
        self._shard.state.resume_session(self)

    def receive_message(self, message, payload):
        self._shard.state.dealing_state.receive_report(self, message)


class Shard:
    """Stands in for the session table, the chunks and the main process."""

    def __init__(self):
        self.active, self.directory, self.totals = {}, PeerDirectory(), Counters()
        self.accounts = {}
        segments = SegmentStore(self, self, MEMORY_BYTES)
        arguments = MEMORY_BYTES, self.totals, lambda _: None, print
        self.state = Distributor(self, self.directory, self, segments, *arguments).state
        self._values = np.random.default_rng(0).integers(-(2**15), 2**15, (4167, 20_000), np.int16)

    async def read_region(self, chunks, rows, columns):
        return self._values[: rows[1] - rows[0], : columns[1] - columns[0]].copy()

    async def get_operand(self, set_id):
        side = set_id[0]
        record = SharingSetRecord(
            id=set_id,
            matrix_id=side,
            partition=Partition(CODE, side, False, (0, SEGMENTS[side][0]), (0, 20_000), TILE_SIZES[side]),
            expires_at=math.inf,
            keys=os.urandom(32),
            holder_ids=b"".join(session.holder_id for session in self.active.values()),
            holder_limit=WORKER_COUNT,
        )
        chunks = [Chunk("", (0, 0), (0, 0), 2, ())]
        return LiveOperand(SimpleNamespace(chunks=chunks, sharing_set=record, entropy_device=None))

    async def deal_segment(self, set_id):
        segment, keys = SegmentSpec("", f"{set_id}-0", 0, SEGMENTS[set_id[0]][1]), list(self.active)
        fields = 1, 2e8, 5e8, keys, SLICE_COUNT, DEALER_MEMORY_BYTES
        self.state.send_segment(SendSegment(SimpleNamespace(run_id=""), segment, keys, *fields))
        while self.state.transfers or self.state.dealing_state.dealings:
            await asyncio.sleep(0.05)


async def run_sinks(port, directory):
    for _ in range(WORKER_COUNT):
        await open_tls_connection(Sink, "127.0.0.1", port, create_transport_context(directory))
    await asyncio.Event().wait()


def get_usage(shard):
    usage = resource.getrusage(resource.RUSAGE_SELF)
    return np.array([time.monotonic(), usage.ru_utime, usage.ru_stime, shard.totals.sent_bytes / 1e9])


async def measure_shard(listener, directory):
    shard = Shard()
    async with accept_tls_connections(lambda: Session(shard), listener, create_transport_context(directory)):
        while len(shard.active) < WORKER_COUNT:
            await asyncio.sleep(0.1)
        await shard.deal_segment("a")
        for side, (_, _, count) in SEGMENTS.items():
            usage = get_usage(shard)
            await shard.deal_segment(f"{side}1")
            usage = count * (get_usage(shard) - usage)
            print(side, "{:.1f} s elapsed, {:.1f} s user, {:.1f} s system, {:.2f} GB".format(*usage))


def main():
    with tempfile.TemporaryDirectory() as name, socket.create_server(("127.0.0.1", 0)) as listener:
        directory = Path(name) / "node"
        CertificateAuthority.create(Path(name) / "authority").issue(
            directory, "coordinator", "node", hosts=["127.0.0.1"]
        )
        port = listener.getsockname()[1]
        sinks = multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(run_sinks(port, directory)), daemon=True
        )
        sinks.start()
        listener.setblocking(False)
        uvloop.run(measure_shard(listener, directory))


if __name__ == "__main__":
    main()
