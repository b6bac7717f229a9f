"""A worker that is given the check vectors, which a test reads from its own coordinator's disk."""

import asyncio
import contextlib
import functools
import shutil
import sqlite3
import tempfile
import threading
from pathlib import Path

import msgspec
import numpy as np

from privmm.coding.sharing import Sharing
from privmm.field.packing import pack_residues, unpack_residues
from privmm.metadata.records import SharingSetRecord
from privmm.worker.node import Worker
from tests.coding.forgery import forge_piece


@functools.cache  # A copy for each stripe delays the forger so much that it gets no task.
def load_sharing_set(data_directory, set_id):
    with tempfile.TemporaryDirectory() as directory:
        for path in data_directory.glob("metadata.sqlite*"):  # The coordinator locks the original.
            shutil.copy(path, directory)
        with contextlib.closing(sqlite3.connect(Path(directory) / "metadata.sqlite")) as database:
            query = "SELECT value FROM entries WHERE key LIKE ?"
            [value] = database.execute(query, [f"%{SharingSetRecord.PREFIX}{set_id}"]).fetchone()
    return msgspec.msgpack.decode(value, type=SharingSetRecord)


def load_sharing(data_directory, sharing_id):
    set_id, _, index = sharing_id.rpartition("-")
    record = load_sharing_set(data_directory, set_id)
    return Sharing(set_id, record.partition, int(index), record.keys)


@contextlib.contextmanager
def run_forger(worker_config, data_directory):
    class Forger(Worker):
        def send_piece(self, shard, task, packed):
            piece = np.empty((task.a.prime_count, task.a.width, task.b.width), np.int16)
            assert unpack_residues(packed, piece.reshape(len(piece), -1))
            forged = forge_piece(load_sharing(data_directory, task.a.sharing_id), piece)
            super().send_piece(shard, task, pack_residues(forged.reshape(len(piece), -1)))

    async def serve():
        await Forger(worker_config).run(stop)

    with asyncio.Runner() as runner:
        stop, loop = asyncio.Event(), runner.get_loop()
        thread = threading.Thread(target=runner.run, args=[serve()])
        thread.start()
        try:
            yield
        finally:
            loop.call_soon_threadsafe(stop.set)
            thread.join()
