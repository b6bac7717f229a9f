"""A ReadPoller on socket pairs. Its timer runs only when a test calls it."""

import asyncio
import socket
from unittest.mock import Mock

import pytest

from privmm.protocol.read_poller import ReadPoller
from tests.waiting import wait_until_async


@pytest.fixture
def pairs():
    pairs = [socket.socketpair() for _ in range(3)]
    yield pairs
    for pair in pairs:
        for end in pair:
            end.close()


def create_poller(pairs, is_coalescing):
    """Return the poller, the bytes that it has read, and the callbacks of its timers."""
    poller, received, timers = ReadPoller(is_coalescing), bytearray(), []
    poller._loop = Mock(wraps=poller._loop, call_later=lambda _, callback: timers.append(callback))
    for reader, _ in pairs:
        poller.add_reader(reader.fileno(), lambda reader=reader: received.extend(reader.recv(10)))
    return poller, received, timers


async def test_only_input_that_follows_other_input_waits_for_the_timer(pairs):
    _, received, timers = create_poller(pairs, lambda: True)
    for count in (3, 6):
        pairs[0][1].send(b"a")
        await wait_until_async(lambda count=count: len(received) == count - 2)
        for _, writer in pairs[1:]:
            writer.send(b"b")
        await asyncio.sleep(0.01)
        assert len(received) == count - 2
        timers.pop()()
        assert len(received) == count
        timers.pop()()
        assert not timers


async def test_no_input_waits_once_coalescing_has_ended(pairs):
    _, received, timers = create_poller(pairs, Mock(side_effect=[True, False, False]))
    pairs[0][1].send(b"a")
    await wait_until_async(lambda: timers)
    pairs[0][1].send(b"b")
    timers.pop()()
    pairs[0][1].send(b"c")
    await wait_until_async(lambda: received == b"abc")
    assert not timers


async def test_a_reader_that_another_callback_removes_is_not_called(pairs):
    poller, calls = ReadPoller(lambda: False), []

    def remove_readers():
        calls.append(None)
        for reader, _ in pairs:
            poller.remove_reader(reader.fileno())

    for reader, writer in pairs:
        poller.add_reader(reader.fileno(), remove_readers)
        writer.send(b"a")
    await wait_until_async(lambda: calls)
    await asyncio.sleep(0.01)
    assert len(calls) == 1
