"""Chooses the etcd member that receives writes, and fails over when it stops answering.

A paused or partitioned member refuses nothing, and a proposal that was forwarded to a dead leader gets no
reply. A request's own timeout cannot tell either from a slow disk. So a monitor probes with linearizable
reads, and a request is abandoned as soon as the monitor selects another member or sees a new Raft term.
It probes while a request is overdue. Lease renewals are requests too, so idle probes can be rare.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Sequence, Set
from typing import NamedTuple, TypeVar

from privmm.errors import ClusterUnavailableError
from privmm.metadata.etcd.gateway import (
    REQUEST_TIMEOUT_S,
    EtcdError,
    EtcdGateway,
    KeepAliveReply,
    RangeReply,
    Reply,
    translate_errors,
)
from privmm.runtime import cancel_tasks, start_tasks, wait_until_set

PROBE_INTERVAL_S = 0.15
IDLE_PROBE_INTERVAL_S = 10.0
FAILOVER_DELAY_S = 0.5
RETRY_DELAY_S = 0.05
MEMBER_LIST_INTERVAL_S = 1.0
LOCAL_PROBE_TIMEOUT_S = 0.25
ATTEMPT_TIMEOUT_S = 5.0
OPERATION_TIMEOUT_S = 10.0
DIVERGENCE_EXPIRY_S = 30.0
"""A member that still differs from the majority is reported again within this time."""
PROBE_READ = {"key": b"\0", "count_only": True}

ReplyT = TypeVar("ReplyT", bound=Reply | KeepAliveReply)

_logger = logging.getLogger(__name__)


class Route(NamedTuple):
    url: str
    raft_term: int


class EtcdRouter:
    """Prefers `local_url` while it is healthy. Sends nothing to fewer than `minimum_voter_count` voters."""

    def __init__(
        self,
        gateway: EtcdGateway,
        urls: Sequence[str],
        local_url: str | None,
        minimum_voter_count: int,
        on_failover: Callable[[], None],
    ) -> None:
        self._on_failover = on_failover
        self.gateway = gateway
        self.revision = 0
        """The store's revision in the latest reply. That of a lease request may lag."""
        self.voter_ids: set[str] = set()
        self.slow_ids: set[str] = set()
        """A minority, whose disks or links are far slower than a majority's. They get no writes."""
        self.membership_events: set[asyncio.Event] = set()
        """Each is set when `voter_ids` and `member_urls` have been read again."""
        self._diverged_ids: set[str] = set()
        self._diverged_at = 0.0
        self._initial_urls = list(urls)
        self._discovered_urls: list[str] = []
        self._members_listed_at = 0.0
        self._local_url = local_url
        self._minimum_voter_count = minimum_voter_count
        self._route = Route(local_url or urls[0], 0)
        self.errors: dict[str, str] = {}
        """By URL, why the last request failed."""
        self._is_healthy = asyncio.Event()
        self._probe_requested = asyncio.Event()
        self._request_timeouts: set[asyncio.Timeout] = set()
        self._tasks = [asyncio.create_task(self._monitor_route())]
        if local_url is not None:
            self._tasks.append(asyncio.create_task(self._monitor_local_member()))

    @property
    def member_urls(self) -> set[str]:
        return {*self._initial_urls, *self._discovered_urls}

    @property
    def raft_term(self) -> int:
        return self._route.raft_term

    @property
    def diverged_ids(self) -> set[str]:
        """The voters that a majority has contradicted. They get no writes, but their votes still count."""
        return self._diverged_ids if time.monotonic() < self._diverged_at + DIVERGENCE_EXPIRY_S else set()

    def report_diverged_members(self, member_ids: Set[str]) -> None:
        """`member_ids` replace the earlier ones, so every majority has a member that can be the route."""
        voter_ids = self.voter_ids & member_ids
        if 0 < 2 * len(voter_ids) < len(self.voter_ids):
            for member_id in voter_ids - self.diverged_ids:
                _logger.error("etcd_member_diverged", extra={"member_id": f"{int(member_id):x}"})
            self._diverged_ids, self._diverged_at = voter_ids, time.monotonic()
            self.request_probe()

    def request_probe(self) -> None:
        self._probe_requested.set()

    async def close(self) -> None:
        await cancel_tasks(self._tasks)

    async def get_route(self) -> Route:
        await self._is_healthy.wait()
        return self._route

    async def confirm_single_voter(self) -> None:
        """Call this before votes are counted. Only an outdated list of one lets one member decide alone."""
        while len(self.voter_ids) == 1:
            with contextlib.suppress(EtcdError):
                route = await self.get_route()
                async with self.guard_route(route):
                    return await self._update_voters(route.url)
            await asyncio.sleep(RETRY_DELAY_S)

    async def restore_local_route(self) -> None:
        """Select the local member if it answers within LOCAL_PROBE_TIMEOUT_S."""
        if self._local_url is not None and self._route.url != self._local_url:
            with contextlib.suppress(EtcdError, TimeoutError):
                async with asyncio.timeout(LOCAL_PROBE_TIMEOUT_S):
                    self._set_route(await self._probe_member(self._local_url))

    @contextlib.asynccontextmanager
    async def limit_operation(self) -> AsyncIterator[None]:
        """Give all attempts of one operation one deadline."""
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_S):
                yield
        except TimeoutError:
            causes = "; ".join(self.errors.values()) or "no majority of its members gave equal answers"
            raise ClusterUnavailableError(
                f"the metadata store had no quorum for {OPERATION_TIMEOUT_S:g} s ({causes})"
            ) from None

    @contextlib.asynccontextmanager
    async def guard_route(self, route: Route) -> AsyncIterator[None]:
        """Raise EtcdError if `route` is replaced during the block. Any failure triggers a probe."""
        try:
            with translate_errors(route.url):
                if route != self._route:
                    raise TimeoutError
                async with asyncio.timeout(ATTEMPT_TIMEOUT_S) as timeout:
                    self._request_timeouts.add(timeout)
                    try:
                        yield
                    finally:
                        self._request_timeouts.discard(timeout)
        except EtcdError as error:
            if not error.is_permanent and route == self._route:
                self.errors[route.url] = str(error)
                self._is_healthy.clear()
                self._probe_requested.set()
            raise

    async def post_once(self, path: str, body: object, reply_type: type[ReplyT]) -> ReplyT:
        route = await self.get_route()
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def request_probe() -> None:
            nonlocal timer
            self._probe_requested.set()
            timer = loop.call_later(PROBE_INTERVAL_S, request_probe)

        async with self.guard_route(route):
            timer = loop.call_later(PROBE_INTERVAL_S, request_probe)
            try:
                reply = await self.gateway.post(route.url, path, body, reply_type, None)
            finally:
                timer.cancel()
            # Voters were counted for the route's term only, and a recovery starts a term with one voter.
            if reply.header.raft_term != route.raft_term:
                raise EtcdError(f"{route.url}: the leader changed")
            self.revision = reply.header.revision
            return reply

    async def post_with_retries(self, path: str, body: object, reply_type: type[ReplyT]) -> ReplyT:
        """Send an idempotent request until a member answers, within OPERATION_TIMEOUT_S."""
        async with self.limit_operation():
            while True:
                try:
                    return await self.post_once(path, body, reply_type)
                except EtcdError as error:
                    if error.is_permanent:
                        raise
                await asyncio.sleep(RETRY_DELAY_S)

    async def _monitor_route(self) -> None:
        while True:
            self._probe_requested.clear()
            self._set_route(await self._select_route())
            await wait_until_set(self._probe_requested, IDLE_PROBE_INTERVAL_S)

    async def _monitor_local_member(self) -> None:
        while True:
            await asyncio.sleep(MEMBER_LIST_INTERVAL_S)
            await self.restore_local_route()

    def _set_route(self, route: Route) -> None:
        if route != self._route:
            self._route = route
            for timeout in self._request_timeouts:
                if not timeout.expired():
                    timeout.reschedule(0)
        self._is_healthy.set()

    async def _select_route(self) -> Route:
        """Probe the current member, and race all members once it fails or takes FAILOVER_DELAY_S."""
        current_url = self._route.url
        async with start_tasks(self._probe_member(current_url)) as [probe]:
            await asyncio.wait([probe], timeout=FAILOVER_DELAY_S)
            if probe.done() and probe.exception() is None:
                return probe.result() if current_url == self._route.url else self._route
            self._on_failover()
            self.errors = {url: self.errors.get(url, f"{url}: no answer") for url in sorted(self.member_urls)}
            async with start_tasks(*map(self._probe_until_healthy, self.member_urls)) as tasks:
                for task in asyncio.as_completed([probe, *tasks]):
                    with contextlib.suppress(EtcdError):
                        return await task
        raise AssertionError("_probe_until_healthy raises no EtcdError")

    async def _probe_until_healthy(self, url: str) -> Route:
        while True:
            try:
                return await self._probe_member(url)
            except EtcdError as error:
                self.errors[url] = str(error)
            await asyncio.sleep(RETRY_DELAY_S)

    async def _probe_member(self, url: str) -> Route:
        header = (await self.gateway.post(url, "kv/range", PROBE_READ, RangeReply)).header
        route = Route(url, header.raft_term)
        if route != self._route or time.monotonic() > self._members_listed_at + MEMBER_LIST_INTERVAL_S:
            await self._update_voters(url)
        if header.member_id in self.diverged_ids:
            raise EtcdError(f"{url}: its database differs from the majority's")
        if header.member_id in self.slow_ids:
            raise EtcdError(f"{url}: it is far slower than a majority")
        self.revision = header.revision
        self.errors.pop(url, None)
        return route

    async def _update_voters(self, url: str) -> None:
        voters = [member for member in await self.gateway.list_members(url) if not member.is_learner]
        if len(voters) < self._minimum_voter_count:
            raise EtcdError(f"{url}: the only voting member, waiting for a second")
        voter_ids = {member.id for member in voters}
        voter_urls = [url for member in voters for url in member.client_urls]
        if 2 * len(voter_ids & self.voter_ids) <= len(self.voter_ids):  # It may be a second cluster.
            known_urls = set(self._discovered_urls).difference(voter_urls)
            quorum = await self.gateway.find_quorum(known_urls, PROBE_READ, REQUEST_TIMEOUT_S)
            if quorum and quorum.reply.header.member_id in self.voter_ids:
                raise EtcdError(f"{url}: not a member of the cluster at {quorum.url}")
        self._discovered_urls = voter_urls
        self._members_listed_at = time.monotonic()
        if self.voter_ids != voter_ids:
            self.voter_ids, self._diverged_ids = voter_ids, set()
        for event in self.membership_events:
            event.set()
