"""A shard's copies of sharing sets, which it gets from its own main process and never from the scheduler."""

import asyncio
import itertools
import time
from collections import OrderedDict
from collections.abc import Callable, Collection
from weakref import WeakValueDictionary

from privmm.coding.sharing import Sharing
from privmm.coordinator import messages
from privmm.coordinator.shard.privacy_gate import PrivacyGate
from privmm.errors import PrivmmError
from privmm.protocol.commands import Message

_MAX_CACHED_SET_COUNT = 512


class SharingRetiredError(PrivmmError):
    """The sharing has expired or been deleted. The leader plans its jobs again."""


class LiveOperand:
    def __init__(self, operand: messages.Operand) -> None:
        self.chunks, self.sharing_set = operand.chunks, operand.sharing_set
        self.entropy_device = operand.entropy_device
        self.gate = PrivacyGate(operand.sharing_set)

    def get_sharing(self, sharing_id: str) -> Sharing:
        record = self.sharing_set
        return Sharing(record.id, record.partition, int(sharing_id.rpartition("-")[2]), record.keys)

    def check_is_live(self) -> None:
        if not self.gate.is_live(time.time()):
            raise SharingRetiredError(f"sharing set {self.sharing_set.id} is retired")


class OperandStore:
    def __init__(self, send_to_main: Callable[[Message], None]) -> None:
        self._send_to_main = send_to_main
        self._request_ids = itertools.count()
        self._requests: dict[int, asyncio.Future[messages.Operand | None]] = {}
        self._loads = OrderedDict[str, asyncio.Task[LiveOperand]]()
        self._operands = WeakValueDictionary[str, LiveOperand]()
        """Also those that have left `_loads`, and that a transfer or a cell still uses."""

    def receive_reply(self, reply: messages.OperandReply) -> None:
        if not (future := self._requests.pop(reply.request_id)).done():
            future.set_result(reply.operand)

    def forget_sets(self, set_ids: Collection[str]) -> None:
        for load in filter(None, (self._loads.pop(set_id, None) for set_id in set_ids)):
            load.add_done_callback(_retire_operand)
        for operand in filter(None, map(self._operands.get, set_ids)):
            operand.gate.retire()

    async def get_operand(self, set_id: str) -> LiveOperand:
        async def load_operand() -> LiveOperand:
            operand = LiveOperand(await self._request_operand(set_id, []))
            return self._operands.setdefault(set_id, operand)

        if set_id not in self._loads:
            self._loads[set_id] = asyncio.create_task(load_operand())
            if len(self._loads) > _MAX_CACHED_SET_COUNT:
                self._loads.popitem(last=False)
        self._loads.move_to_end(set_id)
        operand = await asyncio.shield(self._loads[set_id])
        operand.check_is_live()
        return operand

    async def add_holders(self, operand: LiveOperand, holder_ids: Collection[bytes]) -> None:
        """Record the identities in the metadata store, as far as the set's holder limit allows."""
        reply = await self._request_operand(operand.sharing_set.id, list(holder_ids))
        operand.gate.update_holders(reply.sharing_set)

    async def _request_operand(self, set_id: str, holder_ids: list[bytes]) -> messages.Operand:
        request_id = next(self._request_ids)
        future = self._requests[request_id] = asyncio.Future[messages.Operand | None]()
        self._send_to_main(messages.OperandRequest(request_id, set_id, holder_ids))
        if (operand := await future) is None:
            raise SharingRetiredError(f"sharing set {set_id} is deleted")
        return operand


def _retire_operand(load: asyncio.Task[LiveOperand]) -> None:
    if not load.cancelled() and not load.exception():
        load.result().gate.retire()
