"""Repeats a full-size write, because heartbeats and reads pass where writes are slow or never complete.

The write deletes an absent key. It passes through the Raft log and every member's fsync, and changes nothing.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import EtcdError, Reply, StatusReply
from privmm.metadata.etcd.processes import MemberMetrics, read_member_metrics
from privmm.metadata.etcd.router import PROBE_READ, EtcdRouter
from privmm.runtime import cancel_tasks, wait_until_set

PROBE_INTERVAL_S = 2.0
HEDGE_DELAY_S = 0.4
"""A pending write is repeated, so that one lost packet or proposal is no stall. The delay doubles up to
PROBE_INTERVAL_S, because the repetitions add to the load of a slow link."""
MAX_LEADER_STALL_S = 4.5
MIN_SLOW_DELAY_S = 0.15
SLOW_DELAY_FACTOR = 4.0
MIN_SLOW_SAMPLE_COUNT = 3
MINIMUM_TRANSFER_INTERVAL_S = 60.0
"""Between repeated transfers of etcd's leadership. Each renews all leases, so this exceeds their TTLs."""
_WRITE_REQUEST = {"key": b"etcd/probe/".ljust(2048, b"0")}
"""It exceeds an MTU of 1,500 bytes. Each member keeps up to 15,000 log entries in memory."""

_logger = logging.getLogger(__name__)


class WriteProbe:
    def __init__(self, router: EtcdRouter) -> None:
        self._router = router
        self.is_stalled = asyncio.Event()
        """Set from HEDGE_DELAY_S after the start of a write until any write completes."""
        self._started_at, self._was_write_slow = 0.0, False
        self._metrics: dict[str, MemberMetrics] = {}
        self._fsync_times_s: dict[str, float] = {}
        """By member ID: the mean of its last sample that had any."""
        self._slow_counts = Counter[str]()
        """By member ID: the consecutive samples in which it was slow."""
        self._transfer_allowed_at: dict[str, float] = {}
        """By the leader's member ID. The coordinators at both ends of a slow link find each other slow."""
        self._tasks = [
            asyncio.create_task(self._repeat_writes()),
            asyncio.create_task(self._repeat_samples()),
        ]

    @property
    def stall_s(self) -> float:
        return time.monotonic() - self._started_at if self.is_stalled.is_set() else 0.0

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def send_write(self) -> None:
        await self._router.post_with_retries("kv/deleterange", _WRITE_REQUEST, Reply)

    async def wait_for_stalled_leader(self, url: str) -> None:
        """Return once the member at `url` leads, so that its heartbeats pass, but no write completes.

        A stall counts twice while its linearizable reads are fast, which rules out congestion. None
        counts while the other voters could elect no leader, as during the joins of a cold start.
        """
        gateway, stall_s = self._router.gateway, 0.0
        while stall_s < MAX_LEADER_STALL_S:
            await self.is_stalled.wait()
            started_at, is_leader = self._started_at, False
            read = gateway.find_quorum([url], PROBE_READ, HEDGE_DELAY_S)
            quorum, _ = await asyncio.gather(read, asyncio.sleep(HEDGE_DELAY_S))
            with contextlib.suppress(EtcdError):
                status = await gateway.post(url, "maintenance/status", {}, StatusReply)
                voter_count = sum(not member.is_learner for member in await gateway.list_members(url))
                is_leader = status.leader == status.header.member_id and voter_count > 2
            is_same_stall = self.is_stalled.is_set() and self._started_at == started_at
            stall_s = stall_s + HEDGE_DELAY_S * (2 if quorum else 1) if is_leader and is_same_stall else 0.0

    async def _repeat_writes(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            self._started_at = time.monotonic()
            await self._complete_write()
            self._was_write_slow = time.monotonic() > self._started_at + MIN_SLOW_DELAY_S

    async def _repeat_samples(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S / 2)
            if self._was_write_slow or self.is_stalled.is_set() or self._slow_counts:
                await self._avoid_slow_members()

    async def _complete_write(self) -> None:
        has_completed, attempts = asyncio.Event(), set[asyncio.Task[None]]()

        async def attempt_write() -> None:
            with contextlib.suppress(ClusterUnavailableError):
                await self.send_write()
                has_completed.set()

        delay_s = HEDGE_DELAY_S
        try:
            while not has_completed.is_set():
                attempts.add(attempt := asyncio.create_task(attempt_write()))
                attempt.add_done_callback(attempts.discard)
                if not await wait_until_set(has_completed, delay_s):
                    self.is_stalled.set()
                    delay_s = min(2 * delay_s, PROBE_INTERVAL_S)
        finally:
            self.is_stalled.clear()
            await cancel_tasks(attempts)

    async def _measure_delays(self) -> dict[str, float]:
        """Return, by voter, its recent fsync time plus the time of its link."""
        router, delays_s = self._router, {}
        for member_id, current in (await read_member_metrics(router.gateway, router.member_urls)).items():
            previous, self._metrics[member_id] = self._metrics.get(member_id, current), current
            if member_id in router.voter_ids:
                if (count := current.fsync_count - previous.fsync_count) > 0:
                    self._fsync_times_s[member_id] = (current.total_fsync_s - previous.total_fsync_s) / count
                delays_s[member_id] = current.fetch_s + self._fsync_times_s.get(member_id, 0.0)
        return delays_s

    async def _avoid_slow_members(self) -> None:
        """Send no writes to a member that stays far slower than a majority, and let another one lead."""
        router, delays_s = self._router, await self._measure_delays()
        majority_s = min(sorted(delays_s.values())[len(router.voter_ids) // 2 :], default=math.inf)
        limit_s = max(MIN_SLOW_DELAY_S, SLOW_DELAY_FACTOR * majority_s)
        self._slow_counts = Counter(
            {key: self._slow_counts[key] + 1 for key, delay_s in delays_s.items() if delay_s > limit_s}
        )
        slow_ids = {key for key, count in self._slow_counts.items() if count >= MIN_SLOW_SAMPLE_COUNT}
        for member_id in slow_ids - router.slow_ids:
            details = {"url": self._metrics[member_id].url, "delay_s": round(delays_s[member_id], 3)}
            _logger.warning("etcd_member_slow", extra=details)
            router.request_probe()
        router.slow_ids = slow_ids
        for member_id in slow_ids:
            member = self._metrics[member_id]
            if member.is_leader and time.monotonic() >= self._transfer_allowed_at.get(member_id, 0.0):
                request = {"targetID": min(delays_s.keys() - router.diverged_ids, key=delays_s.__getitem__)}
                with contextlib.suppress(EtcdError):
                    await router.gateway.post(member.url, "maintenance/transfer-leadership", request, Reply)
                    self._transfer_allowed_at[member_id] = time.monotonic() + MINIMUM_TRANSFER_INTERVAL_S
