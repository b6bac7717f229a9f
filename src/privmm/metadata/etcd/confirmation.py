"""Confirms a write with a second member.

Each member evaluates a transaction's comparisons on its own database. After damage to a row's revision, one
member can therefore apply transactions that the others refuse, and etcd reports no error.
"""

import asyncio
import contextlib
from collections.abc import Iterable

from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, KeyValue, RangeReply, cancel_tasks

HEDGE_DELAY_S = 0.15
READ_TIMEOUT_S = 1.0


class WriteConfirmer:
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._preferred_url = ""
        self._tasks: set[asyncio.Task[bool | None]] = set()
        """A late read runs to its end, because its cancellation would close its connection."""

    async def is_write_disputed(self, write: KeyValue, urls: Iterable[str]) -> bool:
        """Return whether a member at `urls` lacks `write`, and none has it.

        A member that does not answer is ignored, because a quorum needs only the peer ports.
        """
        remaining_urls = sorted(urls, key=lambda url: url == self._preferred_url)
        tasks: list[asyncio.Task[bool | None]] = []
        while remaining_urls or not all(task.done() for task in tasks):
            if remaining_urls:
                tasks.append(asyncio.create_task(self._has_write(remaining_urls.pop(), write)))
                self._tasks.add(tasks[-1])
                tasks[-1].add_done_callback(self._tasks.discard)
            await asyncio.wait(
                [task for task in tasks if not task.done()],
                timeout=HEDGE_DELAY_S if remaining_urls else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            if any(task.done() and task.result() for task in tasks):
                return False
        return any(task.result() is False for task in tasks)

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def _has_write(self, url: str, write: KeyValue) -> bool | None:
        """Return None if the member does not answer."""
        with contextlib.suppress(EtcdError):
            reply = await self._gateway.post(url, "kv/range", {"key": write.key}, RangeReply, READ_TIMEOUT_S)
            if reply.kvs == [write]:
                self._preferred_url = url
            return reply.kvs == [write]
        return None
