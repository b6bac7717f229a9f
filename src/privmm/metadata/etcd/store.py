"""The metadata store of several coordinators. It uses the whole key space of an etcd cluster."""

import asyncio
import contextlib
import re
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Mapping, Sequence
from typing import Any

import msgspec

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.confirmation import WriteConfirmer
from privmm.metadata.etcd.gateway import (
    NOT_FOUND_CODE,
    OUT_OF_RANGE_CODE,
    EtcdError,
    KeepAliveReply,
    KeyValue,
    Lease,
    Member,
    MembersReply,
    RangeReply,
    Reply,
    StatusReply,
    TransactionReply,
    decode_reply,
)
from privmm.metadata.etcd.history import (
    LAST_WRITE_READ,
    ROLLBACK_MESSAGE,
    HistoryGuard,
    Position,
    generate_history_key,
)
from privmm.metadata.etcd.processes import read_start_times
from privmm.metadata.etcd.router import PROBE_READ, RETRY_DELAY_S, EtcdRouter, Route
from privmm.metadata.store import Checkpoint, Entry, Write

PAGE_ENTRY_COUNT = 2000
WATCH_LAG_TIMEOUT_S = 2.0
MAX_CONCURRENT_TRANSACTIONS = 8
"""Each needs its own TLS connection. More handshakes at once make a busy member miss the router's probes."""
EPOCH_KEY = b"etcd/epoch"
ALL_KEYS = {"key": b"\0", "range_end": b"\0"}


class _Event(msgspec.Struct):
    kv: KeyValue
    type: str = "PUT"


class _WatchResult(msgspec.Struct):
    events: list[_Event] = []
    canceled: bool = False
    compact_revision: int = 0


class _WatchMessage(msgspec.Struct):
    result: _WatchResult


class _CompactedError(ClusterUnavailableError):
    pass


class EtcdStore:
    """A MetadataStore.

    An abandoned attempt can wait in a paused member and be applied long after its retry. To prevent that,
    every transaction compares the revision of EPOCH_KEY, and a retry first writes that key.
    """

    def __init__(self, router: EtcdRouter, on_change: Callable[[str], None]) -> None:
        """`on_change` gets each key that a watch delivers."""
        self._on_change = on_change
        self._router = router
        self._confirmer = WriteConfirmer(router.gateway)
        self.history = HistoryGuard()
        self.ended_watch_count = 0
        """A restart of etcd ends the watch, and so does a failover or a lag."""
        self._idle_history_keys: list[KeyValue] = []
        """This process's keys with no write in flight. One whose write has an unknown outcome is dropped."""
        self._epoch = 0
        self._epoch_lock = asyncio.Lock()
        self._transaction_slots = asyncio.Semaphore(MAX_CONCURRENT_TRANSACTIONS)

    def get_checkpoint(self) -> Checkpoint:
        last_write = self.history.position.last_write
        return Checkpoint(last_write.key.decode(), last_write.mod_revision)

    async def includes_checkpoint(self, checkpoint: Checkpoint) -> bool:
        request = {"key": checkpoint.writer_id.encode()}
        reply = await self._router.post_with_retries("kv/range", request, RangeReply)
        return sum(item.mod_revision for item in reply.kvs) >= checkpoint.revision

    async def get_revision(self) -> int:
        position = self.history.position
        reply = await self._router.post_with_retries("kv/range", {"key": position.last_write.key}, RangeReply)
        self.history.check_reply(position, reply.header.revision, reply)
        return reply.header.revision

    @property
    def replied_at(self) -> float:
        return self._router.replied_at

    async def list_members(self) -> list[Member]:
        await self.get_revision()  # A member list is current only after a linearizable read.
        return (await self._router.post_with_retries("cluster/member/list", {}, MembersReply)).members

    async def read_start_times(self) -> dict[str, bytes]:
        return await read_start_times(self._router.gateway, self._router.member_urls)

    async def list_alarms(self) -> list[str]:
        """Return the names of etcd's alarms, such as NOSPACE. It refuses writes while it has one."""
        route = await self._router.get_route()  # A refusal of this request must not end the route.
        reply = await self._router.gateway.post(route.url, "maintenance/status", {}, StatusReply)
        return sorted(set(re.findall(r"alarm:\s*(\w+)", " ".join(reply.errors))))

    async def probe_members(self, get_timeout: Callable[[str], float]) -> dict[str, bool]:
        """Return, by name, whether each member votes and answers a linearizable read within its timeout."""

        async def probe_member(member: Member) -> bool:
            urls = [] if member.is_learner else member.client_urls
            return (
                await self._router.gateway.find_quorum(urls, PROBE_READ, get_timeout(member.name)) is not None
            )

        members = {member.name: member for member in await self.list_members() if member.name}
        return dict(zip(members, await asyncio.gather(*map(probe_member, members.values())), strict=True))

    async def read_all(self) -> tuple[list[Entry], int]:
        revision = await self._verify_history()
        request = {**ALL_KEYS, "limit": PAGE_ENTRY_COUNT, "revision": revision}
        entries: list[Entry] = []
        while True:
            page = await self._router.post_with_retries("kv/range", request, RangeReply)
            entries += [Entry(decode_key(item.key), item.value, item.mod_revision) for item in page.kvs]
            if not page.more:
                self.history.observe_entries(entries, 0, revision)
                return entries, revision
            request["key"] = page.kvs[-1].key + b"\0"

    async def transact(self, expected_revisions: Mapping[str, int], writes: Sequence[Write]) -> int | None:
        comparisons = [
            _create_comparison(key.encode(), revision) for key, revision in expected_revisions.items()
        ]
        operations = [_create_operation(write) for write in writes]
        has_puts = any(write.value is not None for write in writes)  # Past its quota, etcd only deletes.
        async with self._router.limit_operation(), self._transaction_slots:
            while True:
                epoch, position, idle_keys = self._epoch, self.history.position, self._idle_history_keys
                own_write = idle_keys.pop() if idle_keys else KeyValue(generate_history_key())
                last_write = position.last_write
                request = {
                    "compare": [
                        _create_comparison(EPOCH_KEY, epoch),
                        _create_comparison(last_write.key, last_write.mod_revision - 1, "GREATER"),
                        _create_comparison(own_write.key, own_write.mod_revision),
                        *comparisons,
                    ],
                    "success": operations + [{"request_put": {"key": own_write.key}}] * has_puts,
                    "failure": [
                        {"request_range": {"key": key}} for key in (EPOCH_KEY, last_write.key, own_write.key)
                    ],
                }
                try:
                    reply = await self._router.post_once("kv/txn", request, TransactionReply)
                except EtcdError as error:
                    if error.is_permanent:
                        raise
                    await self._advance_epoch(epoch)
                    continue
                revision = reply.header.revision
                if reply.succeeded:
                    if has_puts:
                        own_write = KeyValue(own_write.key, b"", revision)
                        if await self._confirmer.is_write_disputed(own_write, self._router.other_hosted_urls):
                            self.history.has_diverged.set()  # The mirror would confirm the write to a retry.
                            raise ClusterUnavailableError(ROLLBACK_MESSAGE)
                    idle_keys.append(own_write)
                    return revision
                idle_keys.append(own_write)
                epoch_reply, last_reply, own_reply = (item.response_range for item in reply.responses)
                self.history.check_reply(position, revision, last_reply)
                if own_write.mod_revision:
                    self.history.check_reply(Position(own_write.mod_revision, own_write), revision, own_reply)
                stored_epoch = sum(item.mod_revision for item in epoch_reply.kvs)
                if stored_epoch == epoch:
                    return None
                self._epoch = stored_epoch

    async def watch(self, revision: int) -> AsyncIterator[list[Entry]]:
        while True:
            route = await self._router.get_route()
            try:
                async with contextlib.aclosing(self._stream_changes(route, revision)) as changes:
                    async for entries in changes:
                        revision = entries[-1].revision
                        for entry in entries:
                            self._on_change(entry.key)
                        yield entries
            except EtcdError:
                pass
            finally:
                self.ended_watch_count += 1
            await asyncio.sleep(RETRY_DELAY_S)

    async def grant_lease(self, ttl_s: int) -> int:
        return (await self._router.post_with_retries("lease/grant", {"TTL": ttl_s}, Lease)).id

    async def renew_lease(self, lease_id: int) -> bool:
        reply = await self._router.post_with_retries("lease/keepalive", {"ID": lease_id}, KeepAliveReply)
        return reply.result.ttl_s > 0

    async def revoke_lease(self, lease_id: int) -> None:
        try:
            await self._router.post_with_retries("lease/revoke", {"ID": lease_id}, Reply)
        except EtcdError as error:
            if error.code != NOT_FOUND_CODE:
                raise

    async def close(self) -> None:
        await self._confirmer.close()
        await self._router.close()

    async def _advance_epoch(self, abandoned_epoch: int) -> None:
        """Concurrent retries share one write, because each further write would fail the others' attempts."""
        await asyncio.sleep(RETRY_DELAY_S)
        async with self._epoch_lock:
            if self._epoch <= abandoned_epoch:
                reply = await self._router.post_with_retries("kv/put", {"key": EPOCH_KEY}, Reply)
                self._epoch = reply.header.revision

    async def _verify_history(self) -> int:
        """Return the revision. A rollback ends the watch, so each new watch or snapshot calls this first."""
        position = self.history.position
        revision = await self.get_revision()
        request = {**LAST_WRITE_READ, "revision": position.revision}
        try:
            reply = await self._router.post_with_retries("kv/range", request, RangeReply)
        except EtcdError as error:
            if error.code != OUT_OF_RANGE_CODE:  # If it is compacted, a new snapshot follows.
                raise
        else:
            self.history.check_reply(position, position.revision, reply)
        return revision

    async def _stream_changes(self, route: Route, revision: int) -> AsyncGenerator[list[Entry], None]:
        # The stream starts at `revision` itself: a compaction at exactly the start revision removes that
        # revision's deletions, and etcd reports no error for it.
        request = {"create_request": {**ALL_KEYS, "start_revision": revision}}
        async with self._router.guard_route(route):
            response = await self._router.gateway.open_response(route.url, "watch", request)
        with contextlib.closing(response):
            await self._verify_history()
            buffer = bytearray()
            while True:
                is_behind = self._router.revision > revision
                async with self._router.guard_route(route):
                    try:
                        async with asyncio.timeout(WATCH_LAG_TIMEOUT_S):
                            data = await response.content.readany()
                    except TimeoutError:
                        if is_behind:
                            raise
                        data = None
                    if data == b"":
                        raise EtcdError(f"{route.url}: the watch was closed")
                if data is None:
                    if self._router.revision < revision:  # A replaced machine closes no connection.
                        await self.get_revision()
                    continue
                buffer += data
                if b"\n" not in data:
                    continue
                *lines, buffer = buffer.split(b"\n")
                entries = [entry for line in lines for entry in _parse_changes(bytes(line), revision)]
                if entries:
                    _check_continuity(entries, revision)
                    self.history.observe_entries(entries, revision, entries[-1].revision)
                    revision = entries[-1].revision
                    yield entries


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


def _check_continuity(entries: Sequence[Entry], revision: int) -> None:
    """Every revision changes a key. At a compaction, etcd can silently skip those of a slow watch."""
    if len({entry.revision for entry in entries}) != entries[-1].revision - revision:
        raise _CompactedError(f"the watch has skipped changes after revision {revision}")


def decode_key(key: bytes) -> str:
    return key.decode(errors="replace")


def _create_comparison(key: bytes, revision: int, relation: str = "EQUAL") -> dict[str, Any]:
    return {"key": key, "target": "MOD", "result": relation, "mod_revision": revision}


def _create_operation(write: Write) -> dict[str, Any]:
    if write.value is None:
        return {"request_delete_range": {"key": write.key.encode()}}
    return {"request_put": {"key": write.key.encode(), "value": write.value, "lease": write.lease_id}}
