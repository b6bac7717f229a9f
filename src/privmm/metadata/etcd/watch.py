"""Watches every member, and delivers a revision once a majority of the voters report equal changes for it."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Awaitable, Callable

import aiohttp
import msgspec

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import (
    ALL_KEYS,
    EtcdError,
    KeyValue,
    Reply,
    decode_key,
    decode_reply,
    translate_errors,
)
from privmm.metadata.etcd.majority import find_majority
from privmm.metadata.etcd.router import ATTEMPT_TIMEOUT_S, RETRY_DELAY_S, EtcdRouter
from privmm.metadata.store import Entry
from privmm.runtime import cancel_tasks, wait_until_set

LAG_TIMEOUT_S = 2.0
SPARE_RETRY_DELAY_S = 1.0
"""Before a stream is opened again, while those of a majority are open."""

_Changes = dict[int, list[Entry]]
"""By revision, in ascending order."""


class _Event(msgspec.Struct):
    kv: KeyValue
    type: str = "PUT"


class _WatchResult(Reply, frozen=True):
    events: tuple[_Event, ...] = ()
    canceled: bool = False
    compact_revision: int = 0


class _WatchMessage(msgspec.Struct):
    result: _WatchResult


class _CompactedError(ClusterUnavailableError):
    pass


class MajorityWatch:
    def __init__(
        self,
        router: EtcdRouter,
        revision: int,
        verify_member: Callable[[str], Awaitable[None]],
        on_stream_open: Callable[[str], None],
        on_stream_end: Callable[[], None],
    ) -> None:
        """`verify_member` gets the URL of each new stream, and raises if that stream must not vote."""
        self._router = router
        self._revision = revision
        """The last that was delivered."""
        self._verify_member = verify_member
        self._on_stream_open = on_stream_open
        self._on_stream_end = on_stream_end
        self._member_ids: dict[str, str] = {}
        """Of the open streams, by URL."""
        self._undelivered: dict[str, _Changes] = {}
        """By URL. A stream reads no further until these are delivered, which bounds the memory."""
        self._compaction_error: _CompactedError | None = None
        self._stream_changed = asyncio.Event()
        self._revision_changed = asyncio.Event()
        self._lacks_majority = asyncio.Event()

    async def stream_changes(self) -> AsyncGenerator[list[Entry], None]:
        tasks: dict[str, asyncio.Task[None]] = {}
        self._router.membership_events.add(self._stream_changed)
        try:
            while True:
                self._stream_changed.clear()
                for url in [url for url, task in tasks.items() if task.done()]:
                    tasks.pop(url).result()
                for url in self._router.member_urls - tasks.keys():
                    tasks[url] = asyncio.create_task(self._follow_member(url))
                    tasks[url].add_done_callback(lambda _: self._stream_changed.set())
                if entries := self._take_agreed_entries():
                    yield entries
                elif self._compaction_error:
                    raise self._compaction_error
                else:
                    await self._stream_changed.wait()
        finally:
            self._router.membership_events.discard(self._stream_changed)
            await cancel_tasks(tasks.values())

    def _take_agreed_entries(self) -> list[Entry]:
        entries: list[Entry] = []
        while True:
            votes = {
                self._member_ids[url]: changes[self._revision + 1]
                for url, changes in self._undelivered.items()
                if self._revision + 1 in changes
            }
            if not (majority_ids := find_majority(votes, self._router.voter_ids)):
                return entries
            entries += votes[majority_ids[0]]
            self._revision += 1
            self._revision_changed.set()
            self._revision_changed.clear()

    def _count_open_streams(self) -> None:
        voter_ids = self._router.voter_ids
        if find_majority(dict.fromkeys(self._member_ids.values()), voter_ids):
            self._lacks_majority.clear()
        else:
            self._lacks_majority.set()

    async def _follow_member(self, url: str) -> None:
        while url in self._router.member_urls:
            try:
                await self._run_stream(url)
            except ClusterUnavailableError as error:
                self._count_open_streams()
                if isinstance(error, _CompactedError) and self._lacks_majority.is_set():
                    self._compaction_error = error
                    return
            await asyncio.sleep(RETRY_DELAY_S)
            await wait_until_set(self._lacks_majority, SPARE_RETRY_DELAY_S)

    async def _run_stream(self, url: str) -> None:
        # The stream starts at `revision` itself: a compaction at exactly the start revision removes that
        # revision's deletions, and etcd reports no error for it.
        revision = self._revision
        request = {"create_request": {**ALL_KEYS, "start_revision": revision}}
        with translate_errors(url), contextlib.ExitStack() as stack:
            async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
                response = await self._router.gateway.open_response(url, "watch", request)
                stack.callback(response.close)
                created = decode_reply(await response.content.readline(), _WatchMessage).result
            self._on_stream_open(url)
            await self._verify_member(url)
            stack.callback(self._router.request_probe)  # The voters may have changed.
            if created.header.member_id not in self._router.voter_ids:
                raise EtcdError(f"{url}: not a known voter")
            self._member_ids[url] = created.header.member_id
            stack.callback(self._member_ids.pop, url)
            stack.callback(self._undelivered.pop, url, None)
            stack.callback(self._on_stream_end)
            self._count_open_streams()
            await self._read_stream(url, response.content, revision)

    async def _read_stream(self, url: str, stream: aiohttp.StreamReader, revision: int) -> None:
        buffer = bytearray()
        while True:
            is_behind = max(self._router.revision, self._revision) > revision
            try:
                async with asyncio.timeout(LAG_TIMEOUT_S):
                    data = await stream.readany()
            except TimeoutError:
                if is_behind:
                    raise
                if self._router.revision < revision:  # A replaced machine closes no connection.
                    await self._verify_member(url)
                continue
            if not data:
                raise EtcdError(f"{url}: the watch was closed")
            buffer += data
            if b"\n" not in data:
                continue
            *lines, buffer = buffer.split(b"\n")
            if entries := [entry for line in lines for entry in _parse_changes(bytes(line), revision)]:
                await self._router.confirm_single_voter()
                self._undelivered[url], revision = _group_entries(entries, revision), entries[-1].revision
            if revision > self._revision:
                self._stream_changed.set()
                async with asyncio.timeout(ATTEMPT_TIMEOUT_S):
                    while revision > self._revision:
                        await self._revision_changed.wait()


def _parse_changes(line: bytes, revision: int) -> list[Entry]:
    result = decode_reply(line, _WatchMessage).result
    if result.compact_revision:
        raise _CompactedError(f"the changes after revision {revision} have been compacted")
    if result.canceled:
        raise EtcdError("etcd cancelled the watch")
    return [
        Entry(
            decode_key(event.kv.key), event.kv.value if event.type == "PUT" else None, event.kv.mod_revision
        )
        for event in result.events
        if event.kv.mod_revision > revision
    ]


def _group_entries(entries: list[Entry], revision: int) -> _Changes:
    """Every revision changes a key. At a compaction, etcd can silently skip those of a slow watch."""
    changes = {key: list(group) for key, group in itertools.groupby(entries, lambda entry: entry.revision)}
    if len(changes) != entries[-1].revision - revision:
        raise _CompactedError(f"the watch has skipped changes after revision {revision}")
    return changes
