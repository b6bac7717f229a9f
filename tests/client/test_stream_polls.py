"""The polls of a consumer. Each costs the cluster reads of an etcd majority."""

import asyncio
import types

import pytest

from privmm.chunks.streams import MAX_POLL_WAIT_S, HeldBlock, StreamReply
from privmm.client.batch.stream import BlockStream


@pytest.mark.parametrize(("row_count", "waits_longer"), [(10, False), (4000, True)])
async def test_polls_wait_longer_only_between_large_blocks(row_count, waits_longer):
    replies = [StreamReply(1, {"run": [HeldBlock(1, (0, row_count), (0, 4000), ())]}), StreamReply(2, {})]
    waits_s = []

    async def answer_poll(method, path, reply_type, poll, wait_s):
        waits_s.append(poll.wait_s)
        if not replies:
            raise asyncio.CancelledError
        return replies.pop(0)

    transport = types.SimpleNamespace(request=answer_poll, list_local_hosts=tuple)
    with pytest.raises(asyncio.CancelledError):
        await BlockStream(types.SimpleNamespace(transport=transport), "consumer", 0)._follow_blocks()
    assert (waits_s[2] > waits_s[0]) == waits_longer and max(waits_s) <= MAX_POLL_WAIT_S
