"""Finds a write that one member holds and a majority lacks.

etcd sends its leader's database to a voter that is far behind, and to a new one. Damage in that database
then has two votes, so equal answers of a majority do not prove that the remaining member is the damaged one.
"""

import asyncio
import contextlib
import logging
import os
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import Any

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import (
    ALL_KEYS,
    REQUEST_TIMEOUT_S,
    EtcdError,
    KeyValue,
    RangeReply,
    decode_key,
    ignore_missing_revision,
)
from privmm.metadata.etcd.history import HISTORY_KEYS, HistoryGuard
from privmm.metadata.etcd.router import ATTEMPT_TIMEOUT_S, EtcdRouter
from privmm.runtime import cancel_tasks

PAGE_ENTRY_COUNT = 2000
MAX_TERM_DIFFERENCE = 1 << 19
"""Between two members' Raft terms, unless a recovery separates them."""
COMPARISON_INTERVAL_S = 1.0
MAX_COMPARISON_DUTY_CYCLE = 0.1
LOST_WRITE_TIMEOUT_S = 20.0
"""Time for the writer of a transaction that only a damaged member applied to overwrite its history key."""

_logger = logging.getLogger(__name__)

PageReader = Callable[[Mapping[str, Any]], Awaitable[RangeReply]]
"""Sends one range request."""


class LostWriteMonitor:
    def __init__(
        self,
        router: EtcdRouter,
        history: HistoryGuard,
        read_majority: PageReader,
        overwrite_history_key: Callable[[bytes], Awaitable[bool]],
    ) -> None:
        """Only a history key's writer knows that it confirmed no such write. It shows that by a later one."""
        self._router = router
        self._history = history
        self._read_majority = read_majority
        self._overwrite_history_key = overwrite_history_key
        self._pending_urls: set[str] = set()
        self._comparison_requested = asyncio.Event()
        self._found_at: dict[str, float] = {}
        """By URL, since when the member holds a write that the majority lacks."""
        self._task = asyncio.create_task(self._compare_pending_members())

    async def close(self) -> None:
        await cancel_tasks([self._task])

    async def check_members(self) -> None:
        """Raise ClusterUnavailableError if a member that answers holds a write which the majority lacks."""

        async def find_error(url: str) -> str | None:
            with contextlib.suppress(EtcdError):
                if key := await self._compare_member(url, REQUEST_TIMEOUT_S):
                    return _describe_lost_write(url, key)
            return None

        for error in filter(None, await asyncio.gather(*map(find_error, self._router.member_urls))):
            raise ClusterUnavailableError(error)

    async def is_replaceable(self, url: str, member_id: str) -> bool:
        """Return whether a member has diverged, and holds no write that the majority lacks."""
        with contextlib.suppress(ClusterUnavailableError):
            return member_id in self._router.diverged_ids and not await self._compare_member(url)
        return False

    def request_comparison(self, url: str) -> None:
        """Call this when a watch stream opens: its member is new, has lagged, or was outvoted."""
        self._pending_urls.add(url)
        self._comparison_requested.set()

    async def _compare_member(self, url: str, timeout_s: float = ATTEMPT_TIMEOUT_S) -> bytes | None:
        async def read_member(request: Mapping[str, Any]) -> RangeReply:
            reply = await self._router.gateway.read_range(url, timeout_s, request)
            # A recovery beside this cluster keeps its member's ID, and raises its term.
            is_recovered = reply.header.raft_term > self._router.raft_term + MAX_TERM_DIFFERENCE
            if is_recovered or reply.header.member_id not in self._router.voter_ids:
                raise EtcdError(f"{url}: not a known voter")
            return reply

        return await find_lost_write(read_member, self._read_majority)

    async def _compare_pending_members(self) -> None:
        delay_s = 0.0
        while await self._comparison_requested.wait() and not self._history.has_diverged.is_set():
            await asyncio.sleep(max(COMPARISON_INTERVAL_S, delay_s))
            self._comparison_requested.clear()
            urls, self._pending_urls = self._pending_urls & self._router.member_urls, set()
            started_at = time.monotonic()
            for url in urls:
                with contextlib.suppress(ClusterUnavailableError):
                    if (key := await self._compare_member(url)) is None:
                        self._found_at.pop(url, None)
                        continue
                    await self._handle_lost_write(url, key)
                self.request_comparison(url)
            delay_s = min(
                (time.monotonic() - started_at) / MAX_COMPARISON_DUTY_CYCLE, LOST_WRITE_TIMEOUT_S / 4
            )

    async def _handle_lost_write(self, url: str, key: bytes) -> None:
        message = _describe_lost_write(url, key)
        _logger.error("etcd_majority_lacks_write", extra={"error": message})
        stop_at = self._found_at.setdefault(url, time.monotonic()) + LOST_WRITE_TIMEOUT_S
        if not await self._overwrite_history_key(key) and time.monotonic() > stop_at:
            self._history.error_message = message
            self._history.raise_rollback()


def _describe_lost_write(url: str, key: bytes) -> str:
    return (
        f"the etcd member at {url} holds a write of {decode_key(key)!r} that most members lack, "
        "so they may have copied a damaged database: to keep the write, stop the other members and recover "
        "the cluster from that one; to give it up, stop that member and delete its data directory"
    )


async def read_items(read_page: PageReader, **options: object) -> AsyncIterator[KeyValue]:
    """Yield all keys in order. etcd counts a request's whole range, so each range is kept near a page's size.

    A range ends with the prefix that the last full page's keys share, and then with ever shorter ones.
    """
    start_key, prefix = ALL_KEYS["key"], b""
    while True:
        prefix = prefix.rstrip(b"\xff")
        end_key = prefix[:-1] + bytes([prefix[-1] + 1]) if prefix else ALL_KEYS["range_end"]
        page = await read_page({"key": start_key, "range_end": end_key, "limit": PAGE_ENTRY_COUNT, **options})
        for item in page.kvs:
            yield item
        if page.more:
            start_key = page.kvs[-1].key + b"\0"
            prefix = os.path.commonprefix([page.kvs[0].key, page.kvs[-1].key]) or b""  # noqa: RUF071
        elif prefix:
            start_key, prefix = end_key, prefix[:-1]
        else:
            return


async def find_lost_write(read_member: PageReader, read_reference: PageReader) -> bytes | None:
    """Return a key of which the member holds a write that the reference lacks.

    The history keys show a missed transaction. Only after the same transactions do the other keys show a
    hidden record, because a member that has missed a deletion also holds more keys.
    """
    history = await read_member(HISTORY_KEYS)
    # The later linearizable read includes the earlier one.
    if key := find_newer_key(history.kvs, (await read_reference(HISTORY_KEYS)).kvs):
        return key
    revision = history.header.revision
    with ignore_missing_revision():
        if (await read_reference({**HISTORY_KEYS, "revision": revision})).kvs == history.kvs:
            items = [item async for item in read_items(read_member, revision=revision, keys_only=True)]
            reference = [item async for item in read_items(read_reference, revision=revision, keys_only=True)]
            return find_newer_key(items, reference)
    return None


def find_newer_key(items: Sequence[KeyValue], reference_items: Sequence[KeyValue]) -> bytes | None:
    """A write raises both `version` and `mod_revision`. Damage changes only one of them, or the key."""
    unmatched = {item.key: item for item in reference_items}
    pairs = [(item, unmatched.pop(item.key, None)) for item in items]
    renamed_rows = {(item.value, item.version, item.mod_revision) for item in unmatched.values()}
    for item, reference in pairs:
        if reference is None:
            if (item.value, item.version, item.mod_revision) not in renamed_rows:
                return item.key
        elif item.version > reference.version and item.mod_revision > reference.mod_revision:
            return item.key
    return None
