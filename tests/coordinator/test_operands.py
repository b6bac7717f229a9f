"""A shard's own checks that a sharing may still be sent."""

import asyncio
import time
from unittest.mock import Mock

import pytest

from privmm.coordinator.messages import OperandReply
from privmm.coordinator.shard.operands import OperandStore, SharingRetiredError


async def test_deleted_set_is_retired_in_a_transfer_that_outlived_its_cache_entry():
    def send_reply(request):
        operand = Mock(sharing_set=Mock(expires_at=time.time() + 3600))
        asyncio.get_running_loop().call_soon(store.receive_reply, OperandReply(request.request_id, operand))

    store = OperandStore(send_reply)
    operands = [await store.get_operand(str(index)) for index in range(1000)]
    store.forget_sets(["0", "999"])
    operands[1].check_is_live()
    for operand in (operands[0], operands[999]):
        with pytest.raises(SharingRetiredError):
            operand.check_is_live()
