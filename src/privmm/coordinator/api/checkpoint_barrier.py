"""Delays replies until the chunk directories have saved a checkpoint that includes what the replies confirm.

A store that goes back to before a commit shows an open upload or an unfinished job, exactly as after a crash.
It then ends that owner, and so proves its chunks obsolete. Only a later checkpoint tells the two apart.
"""

import asyncio
import contextlib
from collections.abc import Iterator

import aiohttp

from privmm.chunks.copies import CopyQuery, query_copies
from privmm.chunks.index import get_chunk_index
from privmm.chunks.routing import HEDGE_DELAY_S
from privmm.coordinator.context import Context
from privmm.errors import PrivmmError
from privmm.metadata.records import CoordinatorRecord, JobRecord, MatrixRecord, Record

_SPARE_DELAY_S = 0.025
"""All holders but one suffice, so that one is asked only if another takes this long."""


class CheckpointBarrier:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._required_revision = self._saved_revision = 0
        self._lock = asyncio.Lock()
        self._ignored_ids: set[str] = set()
        context.catalog.subscribe(self._observe_record)

    @contextlib.contextmanager
    def ignore_matrix(self, matrix_id: str) -> Iterator[None]:
        """No reply waits for a commit of `matrix_id` within the block. The next checkpoint includes it."""
        self._ignored_ids.add(matrix_id)
        try:
            yield
        finally:
            self._ignored_ids.discard(matrix_id)

    async def wait_for_checkpoints(self) -> None:
        """Return once a holder of each committed chunk has saved one, or after HEDGE_DELAY_S of silence."""
        if (revision := self._required_revision) > self._saved_revision:
            async with self._lock:
                if revision > self._saved_revision:
                    revision = self._required_revision
                    await self._request_checkpoints(revision)
                    self._saved_revision = revision

    async def _request_checkpoints(self, revision: int) -> None:
        context, loop = self._context, asyncio.get_running_loop()
        names = set(get_chunk_index(context.catalog).chunk_ids_by_holder)
        spare_names = sorted(names - {context.config.name})[: context.chunks.copy_count - 1]

        async def request_checkpoint(name: str) -> None:
            if name in spare_names:
                await asyncio.sleep(_SPARE_DELAY_S)
                if len(names) < context.chunks.copy_count:
                    return
            with contextlib.suppress(PrivmmError, OSError, aiohttp.ClientError):
                if name == context.config.name:
                    await context.save_checkpoint(revision)
                elif peer := context.catalog.get(CoordinatorRecord, name):
                    await query_copies(context.chunks, peer, CopyQuery(checkpoint_revision=revision))
                else:
                    return
                names.remove(name)

        tasks, deadline = (
            {loop.create_task(request_checkpoint(name)) for name in names},
            loop.time() + HEDGE_DELAY_S,
        )
        while tasks and len(names) >= context.chunks.copy_count and (timeout_s := deadline - loop.time()) > 0:
            _, tasks = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:  # A cancelled request closes its connection.
            loop.call_later(HEDGE_DELAY_S, task.cancel)

    def _observe_record(self, record_type: type[Record], name: str, record: Record | None) -> None:
        is_product = isinstance(record, JobRecord) and record.state == "succeeded" and not record.is_delivered
        is_matrix = isinstance(record, MatrixRecord) and not record.is_deleted
        if is_product or (is_matrix and name not in self._ignored_ids):
            revision = self._context.catalog.get_revision(record_type, name)
            self._required_revision = max(self._required_revision, revision)
