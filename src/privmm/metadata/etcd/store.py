"""The metadata store of several coordinators. It uses the whole key space of an etcd cluster."""

import asyncio
import contextlib
import re
import secrets
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Any

from privmm.metadata.etcd.gateway import (
    NOT_FOUND_CODE,
    RESOURCE_EXHAUSTED_CODE,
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
    create_comparison,
    decode_key,
    ignore_missing_revision,
)
from privmm.metadata.etcd.history import LAST_WRITE_READ, HistoryGuard, generate_history_key, is_same_write
from privmm.metadata.etcd.lost_writes import LostWriteMonitor, read_items
from privmm.metadata.etcd.majority import MajorityReader
from privmm.metadata.etcd.processes import read_start_times
from privmm.metadata.etcd.router import ATTEMPT_TIMEOUT_S, PROBE_READ, RETRY_DELAY_S, EtcdRouter
from privmm.metadata.etcd.watch import MajorityWatch
from privmm.metadata.etcd.write_probe import WriteProbe
from privmm.metadata.store import Checkpoint, Entry, Write

DELIVERY_TIMEOUT_S = 0.15
"""How long a transaction waits for the watch to deliver its history key, before it reads that key."""
MAX_CONCURRENT_TRANSACTIONS = 8
"""Each needs its own TLS connection. More handshakes at once make a busy member miss the router's probes."""
EPOCH_KEY = b"etcd/epoch"


class EtcdStore:
    """A MetadataStore whose every result is that of a majority of etcd's voters.

    One member proposes a transaction, and its reply is only one vote. The transaction has been applied if a
    majority holds its write of a history key.

    An abandoned attempt can wait in a paused member and be applied long after its retry. To prevent that,
    every transaction compares the revision of EPOCH_KEY, and a retry first writes that key.
    """

    def __init__(self, router: EtcdRouter, on_change: Callable[[str], None]) -> None:
        """`on_change` gets each key that a watch delivers."""
        self._on_change = on_change
        self._router = router
        self._reader = MajorityReader(router)
        self.history = HistoryGuard()
        self.ended_watch_count = 0
        """Counts the members' streams. A member's restart ends its stream, and so does a lag."""
        self._open_watch_count = 0
        self._deliveries: dict[str, tuple[int, asyncio.Future[int]]] = {}
        """By history key with a write in flight: its revision before that write, and the one after it."""
        self._idle_history_keys: list[KeyValue] = []
        """This process's keys with no write in flight. One whose write has an unknown outcome is dropped."""
        self._epoch = 0
        self._epoch_lock = asyncio.Lock()
        self._transaction_slots = asyncio.Semaphore(MAX_CONCURRENT_TRANSACTIONS)
        self.write_probe = WriteProbe(router)
        self.lost_writes = LostWriteMonitor(
            router, self.history, self._read_majority_page, self._overwrite_history_key
        )

    def get_checkpoint(self) -> Checkpoint:
        last_write = self.history.position.last_write
        return Checkpoint(last_write.key.decode(), last_write.mod_revision)

    async def includes_checkpoint(self, checkpoint: Checkpoint) -> bool:
        async with self._router.limit_operation():
            [revision] = await self._read_key_revisions([checkpoint.writer_id.encode()])
        return revision >= checkpoint.revision

    async def get_revision(self) -> int:
        async with self._router.limit_operation():
            return await self._read_revision()

    async def get_member_revision(self) -> int:
        return (await self._router.post_with_retries("kv/range", PROBE_READ, RangeReply)).header.revision

    @property
    def write_stall_s(self) -> float:
        return self.write_probe.stall_s

    async def probe_write(self) -> None:
        await self.write_probe.send_write()

    @property
    def diverged_member_ids(self) -> list[str]:
        """In hexadecimal, as `etcdctl` takes them."""
        return sorted(f"{int(member_id):x}" for member_id in self._router.diverged_ids)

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
        while True:
            revision = await self._verify_history()
            await self.lost_writes.check_members()
            with ignore_missing_revision():  # etcd may compact `revision` before its last page is read.
                items = read_items(self._read_majority_page, revision=revision)
                entries = [Entry(decode_key(item.key), item.value, item.mod_revision) async for item in items]
                self.history.observe_entries(entries, 0, revision)
                return entries, revision

    async def transact(self, expected_revisions: Mapping[str, int], writes: Sequence[Write]) -> int | None:
        comparisons = [
            create_comparison(key.encode(), revision) for key, revision in expected_revisions.items()
        ]
        async with self._router.limit_operation(), self._transaction_slots:
            try:
                return await self._commit_writes(comparisons, writes)
            except EtcdError as error:
                if error.code != RESOURCE_EXHAUSTED_CODE or any(write.value is not None for write in writes):
                    raise
            return await self._delete_past_quota(comparisons, writes)

    async def watch(self, revision: int) -> AsyncIterator[list[Entry]]:
        def count_ended_stream() -> None:
            self.ended_watch_count += 1

        watch = MajorityWatch(
            self._router,
            revision,
            self._verify_member,
            self.lost_writes.request_comparison,
            count_ended_stream,
        )
        self._open_watch_count += 1
        try:
            async with contextlib.aclosing(watch.stream_changes()) as changes:
                async for entries in changes:
                    self.history.observe_entries(entries, revision, entries[-1].revision)
                    revision = entries[-1].revision
                    for entry in entries:
                        self._on_change(entry.key)
                        if entry.key in self._deliveries and entry.revision > self._deliveries[entry.key][0]:
                            self._deliveries.pop(entry.key)[1].set_result(entry.revision)
                    yield entries
        finally:
            self._open_watch_count -= 1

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
        await self.write_probe.close()
        await self.lost_writes.close()
        await self._reader.close()
        await self._router.close()

    async def _commit_writes(self, comparisons: list[dict[str, Any]], writes: Sequence[Write]) -> int | None:
        idle_keys = self._idle_history_keys
        own_write = idle_keys.pop() if idle_keys else KeyValue(generate_history_key())
        key, previous_revision = own_write.key, own_write.mod_revision
        comparisons = [create_comparison(key, previous_revision), *comparisons]
        if previous_revision:  # A damaged member can hold a refused write at the same revision.
            comparisons.append({"key": key, "target": "VALUE", "value": own_write.value})
        value = secrets.token_hex(4).encode()
        delivery: asyncio.Future[int] = asyncio.Future()
        self._deliveries[key.decode()] = previous_revision, delivery
        try:
            while True:
                epoch = self._epoch
                reply = await self._propose_writes(epoch, comparisons, [*writes, Write(key.decode(), value)])
                if reply and reply.succeeded and self._open_watch_count and not delivery.done():
                    await asyncio.wait([delivery], timeout=DELIVERY_TIMEOUT_S)
                if delivery.done():
                    revision = delivery.result()
                elif reply and reply.succeeded and await self._is_write_confirmed(key, value, reply):
                    revision = reply.header.revision
                else:
                    revision, self._epoch = await self._read_key_revisions([key, EPOCH_KEY])
                if revision < previous_revision:
                    self.history.raise_rollback()
                is_applied = revision > previous_revision
                if reply and reply.succeeded != is_applied:
                    self._router.report_diverged_members({reply.header.member_id})
                if is_applied or (reply and not reply.succeeded and self._epoch == epoch):
                    idle_keys.append(KeyValue(key, value, revision) if is_applied else own_write)
                    return revision if is_applied else None
        finally:
            self._deliveries.pop(key.decode(), None)

    async def _is_write_confirmed(self, key: bytes, value: bytes, proposer_reply: TransactionReply) -> bool:
        """Return whether a majority, which may include the proposer, wrote `key` at the reply's revision."""
        expected = KeyValue(key, value, proposer_reply.header.revision)

        def has_write(reply: TransactionReply) -> bool:
            return reply is proposer_reply or any(
                is_same_write(item, expected) for item in reply.ranges[0].kvs
            )

        replies, _ = await self._reader.collect_votes([{"key": key}], has_write, [proposer_reply])
        return has_write(replies[0])

    async def _delete_past_quota(
        self, comparisons: list[dict[str, Any]], deletions: Sequence[Write]
    ) -> int | None:
        """etcd then refuses the write of a history key, so the keys' absence confirms the transaction."""
        keys = [EPOCH_KEY, *(write.key.encode() for write in deletions)]
        while True:
            epoch = self._epoch
            reply = await self._propose_writes(epoch, comparisons, deletions)
            self._epoch, *revisions = await self._read_key_revisions(keys)
            if reply and reply.succeeded and not any(revisions):
                return await self._read_revision()
            if reply and self._epoch == epoch:
                return None

    async def _propose_writes(
        self, epoch: int, comparisons: list[dict[str, Any]], writes: Sequence[Write]
    ) -> TransactionReply | None:
        """Return one member's reply, or None without one. Either way, the attempt's outcome is final."""
        last_write = self.history.position.last_write
        request = {
            "compare": [
                create_comparison(EPOCH_KEY, epoch),
                create_comparison(last_write.key, last_write.mod_revision - 1, "GREATER"),
                *comparisons,
            ],
            "success": [_create_operation(write) for write in writes],
        }
        try:
            return await self._router.post_once("kv/txn", request, TransactionReply)
        except EtcdError as error:
            if error.is_permanent:
                raise
        await self._advance_epoch(epoch)
        return None

    async def _advance_epoch(self, abandoned_epoch: int) -> None:
        """Concurrent retries share one write, because each further write would fail the others' attempts."""
        await asyncio.sleep(RETRY_DELAY_S)
        async with self._epoch_lock:
            if self._epoch <= abandoned_epoch:
                await self._router.post_with_retries("kv/put", {"key": EPOCH_KEY}, Reply)
                [self._epoch] = await self._read_key_revisions([EPOCH_KEY])

    async def _read_key_revisions(self, keys: Sequence[bytes]) -> list[int]:
        """Return the revision of each key's last write, or 0 if it is absent."""
        replies = await self._reader.read_ranges([{"key": key} for key in keys], await self._read_revision())
        return [sum(item.mod_revision for item in reply.kvs) for reply in replies]

    async def _read_revision(self) -> int:
        """Return the highest revision of a majority, which has an intact member and so misses no write.

        A diverged member's revision can be one that the others never reach. That member is then left out.
        """
        position, ignored_ids = self.history.position, set[str]()

        def includes_position(reply: TransactionReply) -> bool | None:
            is_ignored = reply.header.member_id in ignored_ids
            return None if is_ignored else position.is_included(reply.header.revision, reply.ranges[0])

        while True:
            ranges = [{"key": position.last_write.key}]
            replies, minority_ids = await self._reader.collect_votes(ranges, includes_position)
            if not includes_position(replies[0]) or self.history.has_diverged.is_set():
                self.history.raise_rollback()
            self._router.report_diverged_members(minority_ids | ignored_ids)
            lowest, *_ = headers = sorted((reply.header for reply in replies), key=lambda item: item.revision)
            revision = headers[-1].revision
            agreed_revision = max(lowest.revision, self.history.position.revision)
            if revision <= agreed_revision or await self._is_revision_reached(revision):
                self._router.revision = revision
                return revision
            ignored_ids.add(headers[-1].member_id)

    async def _is_revision_reached(self, revision: int) -> bool:
        replies, _ = await self._reader.collect_votes(
            [PROBE_READ], lambda reply: reply.header.revision >= revision
        )
        return replies[0].header.revision >= revision

    async def _verify_history(self) -> int:
        """Return the revision. Raise if the majority's history lacks a write that this process has seen."""
        position = self.history.position
        async with self._router.limit_operation():
            revision = await self._read_revision()
            with ignore_missing_revision():  # A new snapshot follows a compaction.
                if position.revision:
                    [reply] = await self._reader.read_ranges([LAST_WRITE_READ], position.revision)
                    if not position.is_included(position.revision, reply):
                        self.history.raise_rollback()
        return revision

    async def _verify_member(self, url: str) -> None:
        """Raise if the member at `url` lacks a write that this process has seen."""
        position, gateway = self.history.position, self._router.gateway
        for request in ({"key": position.last_write.key}, {**LAST_WRITE_READ, "revision": position.revision}):
            with ignore_missing_revision():
                reply = await gateway.post(url, "kv/range", request, RangeReply, ATTEMPT_TIMEOUT_S)
                if self.history.has_diverged.is_set() or not position.is_included(
                    reply.header.revision, reply
                ):
                    await self._verify_history()
                    self._router.report_diverged_members({reply.header.member_id})
                    raise EtcdError(f"{url}: its database differs from the majority's")

    async def _read_majority_page(self, request: Mapping[str, Any]) -> RangeReply:
        async with self._router.limit_operation():
            revision = request.get("revision") or await self._read_revision()
            return (await self._reader.read_ranges([request], revision))[0]

    async def _overwrite_history_key(self, key: bytes) -> bool:
        """Write `key` in an empty transaction, and return True, if it is an idle key of this process."""
        async with self._router.limit_operation(), self._transaction_slots:
            if all(item.key != key for item in self._idle_history_keys):
                return False
            self._idle_history_keys.sort(key=lambda item: item.key == key)
            await self._commit_writes([], [])
            return True


def _create_operation(write: Write) -> dict[str, Any]:
    if write.value is None:
        return {"request_delete_range": {"key": write.key.encode()}}
    return {"request_put": {"key": write.key.encode(), "value": write.value, "lease": write.lease_id}}
