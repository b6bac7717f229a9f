"""Repeats a full-size write, because heartbeats and reads pass where writes are slow or never complete.

The write deletes an absent key. It passes through the Raft log and every member's fsync, and changes nothing.
"""

import asyncio
import contextlib
import logging
import math
import time

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import EtcdError, Reply, StatusReply, cancel_tasks
from privmm.metadata.etcd.processes import FsyncTotals, read_fsync_totals
from privmm.metadata.etcd.router import PROBE_READ, EtcdRouter

PROBE_INTERVAL_S = 2.0
HEDGE_DELAY_S = 0.4
"""A pending write is repeated at this interval, so that one lost packet or proposal is no stall."""
MIN_STALLED_INTERVAL_COUNT = 6
MIN_SLOW_FSYNC_S = 0.1
SLOW_FSYNC_FACTOR = 4.0
_WRITE_REQUEST = {"key": b"etcd/probe/".ljust(2048, b"0")}
"""It exceeds an MTU of 1,500 bytes. Each member keeps up to 15,000 log entries in memory."""

_logger = logging.getLogger(__name__)


class WriteProbe:
    def __init__(self, router: EtcdRouter) -> None:
        self._router = router
        self.is_stalled = asyncio.Event()
        """Set from HEDGE_DELAY_S after the start of a write until any write completes."""
        self._started_at = 0.0
        self._fsync_totals: dict[str, FsyncTotals] = {}
        self._suspected_ids: set[str] = set()
        """The members whose fsyncs were slow in the last sample."""
        self._task = asyncio.create_task(self._repeat_writes())

    @property
    def stall_s(self) -> float:
        return time.monotonic() - self._started_at if self.is_stalled.is_set() else 0.0

    async def close(self) -> None:
        await cancel_tasks([self._task])

    async def send_write(self) -> None:
        await self._router.post_with_retries("kv/deleterange", _WRITE_REQUEST, Reply)

    async def wait_for_stalled_leader(self, url: str) -> None:
        """Return once the member at `url` leads and answers linearizable reads, but no write completes.

        Congestion or a slow disk would delay the reads too. So its log entries do not reach the others.
        """
        gateway, interval_count = self._router.gateway, 0
        while interval_count < MIN_STALLED_INTERVAL_COUNT:
            await self.is_stalled.wait()
            read = gateway.find_quorum([url], PROBE_READ, HEDGE_DELAY_S)
            quorum, _ = await asyncio.gather(read, asyncio.sleep(HEDGE_DELAY_S))
            is_suspected = False
            if quorum and self.is_stalled.is_set():
                with contextlib.suppress(EtcdError):
                    status = await gateway.post(url, "maintenance/status", {}, StatusReply)
                    is_suspected = status.leader == status.header.member_id
            interval_count = interval_count + 1 if is_suspected else 0

    async def _repeat_writes(self) -> None:
        while True:
            await asyncio.sleep(PROBE_INTERVAL_S)
            self._started_at = time.monotonic()
            await self._complete_write()
            if time.monotonic() > self._started_at + MIN_SLOW_FSYNC_S or self._suspected_ids:
                await self._avoid_slow_disks()

    async def _complete_write(self) -> None:
        has_completed, attempts = asyncio.Event(), set[asyncio.Task[None]]()

        async def attempt_write() -> None:
            with contextlib.suppress(ClusterUnavailableError):
                await self.send_write()
                has_completed.set()

        try:
            while not has_completed.is_set():
                attempts.add(attempt := asyncio.create_task(attempt_write()))
                attempt.add_done_callback(attempts.discard)
                try:
                    async with asyncio.timeout(HEDGE_DELAY_S):  # wait_for could swallow a cancellation.
                        await has_completed.wait()
                except TimeoutError:
                    self.is_stalled.set()
        finally:
            self.is_stalled.clear()
            await cancel_tasks(attempts)

    async def _avoid_slow_disks(self) -> None:
        """Send no writes to a member that is slow in two consecutive samples, and let another one lead."""
        router, previous = self._router, self._fsync_totals
        totals = self._fsync_totals = await read_fsync_totals(router.gateway, router.member_urls)
        means_s = {
            member_id: (item.duration_s - previous[member_id].duration_s) / fsync_count
            for member_id, item in totals.items()
            if member_id in router.voter_ids & previous.keys()
            and (fsync_count := item.fsync_count - previous[member_id].fsync_count) > 0
        }
        majority_size = len(router.voter_ids) // 2 + 1
        majority_s = (
            sorted(means_s.values())[majority_size - 1] if len(means_s) >= majority_size else math.inf
        )
        limit_s = max(MIN_SLOW_FSYNC_S, SLOW_FSYNC_FACTOR * majority_s)
        suspected_ids = {member_id for member_id, mean_s in means_s.items() if mean_s > limit_s}
        slow_ids, self._suspected_ids = suspected_ids & self._suspected_ids, suspected_ids
        for member_id in slow_ids - router.slow_ids:
            details = {"url": totals[member_id].url, "fsync_s": round(means_s[member_id], 3)}
            _logger.warning("etcd_member_slow", extra=details)
        router.slow_ids = slow_ids
        router.request_probe()
        for leader in (totals[member_id] for member_id in slow_ids if totals[member_id].is_leader):
            request = {"targetID": min(means_s.keys() - router.diverged_ids, key=means_s.__getitem__)}
            with contextlib.suppress(EtcdError):
                await router.gateway.post(leader.url, "maintenance/transfer-leadership", request, Reply)
