"""The frame parser, on a transport without a socket, and the count of a socket's bytes in transit."""

import contextlib
import random
import socket
import struct
from unittest import mock

import msgspec
import pytest

from privmm.protocol import messages
from privmm.protocol.connection import Connection, encode_frame
from privmm.protocol.messages import MAX_SHARE_COUNT
from privmm.protocol.specs import WorkerStatus
from tests.waiting import wait_until_async

STATUS = WorkerStatus(1 << 30, 0, 1, 1e9, 1e8)
DISCARDED_CELL_ID = 13


class RecordingConnection(Connection):
    max_payload_bytes = 1 << 20

    def __init__(self):
        super().__init__(msgspec.msgpack.Decoder(messages.ControlReport | messages.DataReport))
        self.received = []
        transport = mock.Mock()
        transport.get_extra_info.return_value.family = socket.AF_UNIX
        transport.is_closing.return_value = False
        self.connection_made(transport)

    def begin_payload(self, message, size_bytes):
        if not isinstance(message, messages.Piece):
            return super().begin_payload(message, size_bytes)
        assert size_bytes <= self.max_payload_bytes
        return None if message.cell_id == DISCARDED_CELL_ID else memoryview(bytearray(size_bytes))

    def receive_message(self, message, payload):
        self.received.append((message, bytes(payload or b"")))

    def feed(self, data, rng=None):
        """Deliver `data` in reads of random sizes. TLS may deliver buffered data even after an abort."""
        data = memoryview(data)
        while data:
            buffer = self.get_buffer(-1)
            assert 0 < len(buffer) <= max(self.max_payload_bytes, self.max_message_bytes + 8)
            size_bytes = min(
                len(buffer), len(data), rng.choice([1, 3, 8, 100, 5000, 1 << 20]) if rng else 1 << 20
            )
            buffer[:size_bytes], data = data[:size_bytes], data[size_bytes:]
            self.buffer_updated(size_bytes)
        return self


def draw_frames(rng, count, max_size_bytes):
    frames = []
    for _ in range(count):
        size_bytes = rng.choice([1, 2, 50, rng.randint(1, max_size_bytes)])
        choices = [
            (messages.Hello(1, 2), b""),
            (messages.StatusReport(STATUS), b""),
            (messages.Release(rng.getrandbits(40)), b""),
            (messages.Register(STATUS, ["set-0-30"] * (size_bytes // 12)), b""),
            (messages.Piece(rng.choice([1, 2, DISCARDED_CELL_ID])), rng.randbytes(size_bytes)),
        ]
        frames.append(rng.choice(choices))
    return frames


def serialize_frames(frames):
    return b"".join(encode_frame(message, len(payload)) + payload for message, payload in frames)


def list_delivered(frames):
    return [(m, payload) for m, payload in frames if not payload or m.cell_id != DISCARDED_CELL_ID]


def wrap_message(data, payload_size_bytes=0):
    return struct.pack("<II", len(data), payload_size_bytes) + data


@pytest.mark.parametrize("seed", range(30))
async def test_frames_survive_any_fragmentation(seed):
    rng = random.Random(seed)
    frames = draw_frames(rng, 60, 80_000)
    connection = RecordingConnection().feed(serialize_frames(frames), rng)
    assert connection.is_open
    assert connection.received == list_delivered(frames)


async def test_truncated_frame_is_never_delivered():
    data = serialize_frames([(messages.Piece(1), bytes(40))])
    for size_bytes in range(len(data)):
        connection = RecordingConnection().feed(data[:size_bytes])
        connection.connection_lost(None)
        assert connection.received == []


INVALID_FRAMES = {
    "oversized message": struct.pack("<II", Connection.max_message_bytes + 1, 0),
    "oversized payload": encode_frame(messages.Piece(1), (1 << 20) + 1),
    "maximum sizes": b"\xff" * 8,
    "empty message": wrap_message(b""),
    "reserved type byte": wrap_message(b"\xc1"),
    "unknown tag": wrap_message(msgspec.msgpack.encode(["Steal", 1])),
    "message of a shard": encode_frame(messages.Grant(1)),
    "wrong field type": wrap_message(msgspec.msgpack.encode(["Release", "1"])),
    "invalid UTF-8": wrap_message(b"\x92\xa9ShareHeld\xa1\xff"),
    "deep nesting": wrap_message(b"\x93\xa7Release\x01" + b"\x91" * 60_000 + b"\x00"),
    "array of 2**32 - 1 items": wrap_message(b"\x93\xa8Register\x92\x00\x00\xdd\xff\xff\xff\xff"),
    "NaN speed": encode_frame(messages.Offer(1, float("nan"))),
    "infinite speed": encode_frame(messages.StatusReport(WorkerStatus(0, 0, 1, float("inf")))),
    "negative memory": encode_frame(messages.Register(WorkerStatus(-1, 0), [])),
    "no threads": encode_frame(messages.Register(WorkerStatus(0, 0, 0), [])),
    "long sharing ID": encode_frame(messages.ShareHeld("x" * 49)),
    "too many shares": encode_frame(messages.Register(STATUS, ["x"] * (2 * MAX_SHARE_COUNT + 1))),
    "unexpected payload": encode_frame(messages.Release(1), 4) + b"abcd",
}


@pytest.mark.parametrize("name", INVALID_FRAMES)
async def test_invalid_frame_aborts_the_connection(name):
    valid_frame = encode_frame(messages.Release(1))
    connection = RecordingConnection().feed(valid_frame + INVALID_FRAMES[name] + valid_frame)
    connection.transport.abort.assert_called()
    assert connection.received == [(messages.Release(1), b"")]


@pytest.mark.parametrize("seed", range(10))
async def test_mutated_stream_raises_nothing_and_keeps_the_intact_prefix(seed):
    rng, abort_count = random.Random(seed), 0
    for _ in range(400):
        prefix = draw_frames(rng, 2, 200)
        suffix = bytearray(serialize_frames(draw_frames(rng, 4, 60)))
        for _ in range(rng.randint(1, 4)):
            index = rng.randrange(len(suffix))
            suffix[index : index + rng.choice([0, 1, 1, 1, 4])] = rng.randbytes(rng.choice([1, 1, 1, 5]))
        connection = RecordingConnection().feed(serialize_frames(prefix) + suffix, rng)
        expected = list_delivered(prefix)
        assert connection.received[: len(expected)] == expected
        abort_count += not connection.is_open
    assert 0 < abort_count < 400


async def test_payload_follows_queued_messages():
    sender = RecordingConnection()
    sender.send_message(messages.Release(1), is_urgent=False)
    sender.send_payload(messages.Piece(2), memoryview(b"abc"))
    data = b"".join(part for call in sender.transport.writelines.call_args_list for part in call.args[0])
    expected = [(messages.Release(1), b""), (messages.Piece(2), b"abc")]
    assert RecordingConnection().feed(data).received == expected


async def test_peer_that_never_reads_is_disconnected():
    sender = RecordingConnection()
    sender.pause_writing()
    sender.transport.get_write_buffer_size.return_value = sender.max_write_buffer_bytes + 1
    sender.send_payload(messages.Piece(2), memoryview(b"abc"))
    assert not sender.is_open


async def test_unsent_bytes_are_in_transit_unless_the_receive_window_is_closed():
    """TCP_CORK leaves bytes unsent while the window is open, as a drop in the local interface queue does."""
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
    ):
        connection = RecordingConnection()
        connection._tcp_socket, connection.transport.get_write_buffer_size.return_value = sender, 0
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        sender.sendall(bytes(100))
        byte_count = connection.get_bytes_in_transit()
        assert byte_count == 100 or connection.get_segment_counts()[1], "a cork lasts only 200 ms"
        sender.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                sender.send(bytes(1 << 20))
        await wait_until_async(lambda: connection.get_bytes_in_transit() == 0)


@pytest.mark.parametrize(("size_bytes", "expected_modes"), [(1000, []), (116_000, [True, False])])
async def test_a_large_payload_is_acknowledged_at_once_and_delays_later_acknowledgements(
    size_bytes, expected_modes
):
    connection = RecordingConnection()
    connection._tcp_socket = tcp_socket = mock.Mock()
    connection.feed(encode_frame(messages.Piece(1), size_bytes) + bytes(size_bytes))
    options = [call.args for call in tcp_socket.setsockopt.call_args_list]
    modes = [value for *option, value in options if option == [socket.IPPROTO_TCP, socket.TCP_QUICKACK]]
    assert modes == expected_modes and len(connection.received) == 1
