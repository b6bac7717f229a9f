"""The main process's connection to a scheduler or shard process."""

import asyncio
import os
from unittest.mock import Mock

from privmm.coordinator.control import children
from privmm.protocol.connection import encode_frame
from privmm.protocol.messages import Heartbeat


async def test_messages_of_a_killed_child_are_not_delivered(monkeypatch):
    descriptors = []

    def start_process(_, pass_fds, **options):
        descriptors.append(os.dup(pass_fds[0]))
        return Mock()

    monkeypatch.setattr(children.subprocess, "Popen", start_process)
    child = children.Child({}, "shard")
    task = asyncio.create_task(child.run())
    child.on_message = Mock(side_effect=lambda _: child.get_reply_channel())

    def cancel_with_unread_message():
        os.write(descriptors[0], encode_frame(Heartbeat()))
        os.close(descriptors[0])
        raise asyncio.CancelledError

    child.on_start = cancel_with_unread_message
    await asyncio.wait([task])
    for _ in range(10):  # Each iteration of the event loop polls the socket.
        await asyncio.sleep(0)
    assert task.cancelled()
    assert not child.on_message.called
    assert not child.is_ready.is_set()
