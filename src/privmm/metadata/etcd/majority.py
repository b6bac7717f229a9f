"""Reads that count only when a majority of etcd's voters give the same answer.

Raft replicates requests, not their results: each member evaluates a transaction on its own database. After
damage to that database, one member can apply other transactions than the rest, and etcd reports no error.
Votes are counted by the member ID in each reply, so two URLs of one member, or a load balancer, add none.
"""

import asyncio
import math
import time
from collections.abc import Callable, Mapping, Sequence, Set
from typing import Any, TypeVar

from privmm.metadata.etcd.gateway import EtcdError, RangeReply, TransactionReply
from privmm.metadata.etcd.router import ATTEMPT_TIMEOUT_S, PROBE_INTERVAL_S, RETRY_DELAY_S, EtcdRouter
from privmm.runtime import cancel_tasks

HEDGE_DELAY_S = 0.02
"""A read goes to the fastest majority first, and after this delay to every member."""
MAX_CONCURRENT_READS = 8
"""For each URL. It bounds the connections to a frozen member."""

VoteT = TypeVar("VoteT")
Ranges = Sequence[Mapping[str, Any]]


def find_majority(votes: Mapping[str, VoteT], voter_ids: Set[str]) -> list[str]:
    """Return the IDs of over half of `voter_ids` whose votes are equal, or an empty list."""
    for candidate in votes.values():
        member_ids = [key for key, vote in votes.items() if key in voter_ids and vote == candidate]
        if 2 * len(member_ids) > len(voter_ids):
            return member_ids
    return []


class MajorityReader:
    """Its methods retry until cancelled, so callers use `EtcdRouter.limit_operation`."""

    def __init__(self, router: EtcdRouter) -> None:
        self._router = router
        self._member_ids: dict[str, str] = {}
        """By URL, the member that last answered there."""
        self._latencies_s: dict[str, float] = {}
        self._read_slots: dict[str, asyncio.Semaphore] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        """A late read runs to its end, because its cancellation would close its connection."""

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def read_ranges(self, ranges: Ranges, revision: int) -> list[RangeReply]:
        """Return what a majority holds at `revision`, and report the members that hold something else."""

        ranges = [{**item, "revision": revision} for item in ranges]
        replies, minority_ids = await self.collect_votes(
            ranges, lambda reply: [(item.kvs, item.more) for item in reply.ranges]
        )
        self._router.report_diverged_members(minority_ids)
        return replies[0].ranges

    async def collect_votes(
        self,
        ranges: Ranges,
        get_vote: Callable[[TransactionReply], object],
        known_replies: Sequence[TransactionReply] = (),
    ) -> tuple[list[TransactionReply], set[str]]:
        """Read `ranges` linearizably until `get_vote` is equal for a majority.

        Return that majority's replies, and the IDs of the members that voted otherwise. Raise a permanent
        EtcdError that a majority has returned. The members of `known_replies` are not asked.
        """
        router, request = self._router, {"success": [{"request_range": item} for item in ranges]}
        replies = {reply.header.member_id: reply for reply in known_replies}
        votes = {member_id: get_vote(reply) for member_id, reply in replies.items()}
        refusals: dict[str, EtcdError] = {}
        tasks: dict[tuple[str, int], asyncio.Task[None]] = {}

        async def request_vote(url: str) -> None:
            try:
                async with self._read_slots.setdefault(url, asyncio.Semaphore(MAX_CONCURRENT_READS)):
                    if tasks:  # Otherwise the call has ended.
                        reply = await self._post_read(url, request)
                        replies[reply.header.member_id] = reply
                        votes[reply.header.member_id] = get_vote(reply)
            except EtcdError as error:
                router.errors[url] = str(error)
                if error.is_permanent and (member_id := self._member_ids.get(url)):
                    refusals[member_id], votes[member_id] = error, EtcdError
                else:
                    await asyncio.sleep(RETRY_DELAY_S)

        if not router.voter_ids:
            await router.get_route()
        await router.confirm_single_voter()
        urls, timeout_s = self._select_fastest_urls(), HEDGE_DELAY_S
        probe_at = time.monotonic() + PROBE_INTERVAL_S
        try:
            while not (majority_ids := find_majority(votes, router.voter_ids)):
                for url in urls:
                    key = url, router.raft_term  # A read that waits for a former leader may get no reply.
                    if self._member_ids.get(url) not in votes and (key not in tasks or tasks[key].done()):
                        tasks[key] = asyncio.create_task(request_vote(url))
                        self._tasks.add(tasks[key])
                        tasks[key].add_done_callback(self._tasks.discard)
                if not await _wait_for_any_task(tasks, timeout_s) or all(
                    map(asyncio.Task.done, tasks.values())
                ):
                    urls, timeout_s = list(router.member_urls), RETRY_DELAY_S
                if time.monotonic() > probe_at:  # The voters or the term may have changed.
                    probe_at = time.monotonic() + PROBE_INTERVAL_S
                    router.request_probe()
        finally:
            tasks.clear()
        if votes[majority_ids[0]] is EtcdError:
            raise refusals[majority_ids[0]]
        return [replies[member_id] for member_id in majority_ids], replies.keys() - majority_ids

    def _select_fastest_urls(self) -> list[str]:
        """Return one URL for each member of a majority. An unmeasured URL comes first."""
        urls: dict[str, str] = {}
        for url in sorted(self._router.member_urls, key=lambda url: self._latencies_s.get(url, 0.0)):
            urls.setdefault(self._member_ids.get(url, url), url)
        return list(urls.values())[: len(self._router.voter_ids) // 2 + 1]

    async def _post_read(self, url: str, request: object) -> TransactionReply:
        started_at = time.monotonic()
        # A read that is overdue or fails ranks `url` last.
        timer = asyncio.get_running_loop().call_later(
            HEDGE_DELAY_S, self._latencies_s.update, {url: math.inf}
        )
        reply = await self._router.gateway.post(url, "kv/txn", request, TransactionReply, ATTEMPT_TIMEOUT_S)
        timer.cancel()
        self._member_ids[url], self._latencies_s[url] = reply.header.member_id, time.monotonic() - started_at
        self._router.errors.pop(url, None)
        return reply


async def _wait_for_any_task(tasks: Mapping[Any, asyncio.Task[None]], timeout_s: float) -> bool:
    """Return whether a running task has ended within `timeout_s`."""
    if running := [task for task in tasks.values() if not task.done()]:
        return bool((await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED))[0])
    return await asyncio.sleep(timeout_s, False)
