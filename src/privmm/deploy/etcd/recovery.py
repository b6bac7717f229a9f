"""Decides how a stopped member starts: by joining a quorum, or as the seed of a recovered cluster.

No member ever resumes under its old identity, because it cannot tell whether its disk is old. While it
waits, it serves its log position on its etcd client port. Once all members wait, the most advanced log
holds every acknowledged write, and its owner becomes the seed. A first start is the case of all logs empty.
"""

import asyncio
import contextlib
import logging
import secrets
import time
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import aiohttp
import msgspec
from aiohttp import web

from privmm.config import CoordinatorConfig, EtcdConfig
from privmm.deploy.etcd.directory import UNREADABLE_POSITION, MemberDirectory
from privmm.deploy.etcd.log import LogPosition
from privmm.errors import ClusterUnavailableError, InvalidInputError
from privmm.metadata.etcd.gateway import EtcdError, EtcdGateway, Quorum, cancel_tasks, create_prefix_range
from privmm.metadata.records import RetirementRecord
from privmm.protocol.identity import create_server_context

POLL_INTERVAL_S = 0.05
POLL_TIMEOUT_S = 1.0
QUORUM_TIMEOUT_S = 2.0
DEFERRAL_S = 3.0
"""How long a member declines to be the seed after it heard of a more advanced log."""
FORCED_SETTLING_S = 3.0
"""How long the reachable members must stay the same before a forced recovery."""
WARNING_INTERVAL_S = 5.0
RETIREMENTS_READ = create_prefix_range(RetirementRecord.PREFIX.encode())
_STATE_PATH = "privmm/waiting"

logger = logging.getLogger(__name__)


class WaitingState(msgspec.Struct, frozen=True):
    name: str
    position: LogPosition
    is_forced: bool
    nonce: str
    """Identifies one uninterrupted wait."""
    format_version: Literal[1] = 1

    @property
    def rank(self) -> tuple[LogPosition, str]:
        return self.position, self.name


PeerState = WaitingState | Literal["running", "unreachable"]


class Seed(NamedTuple):
    data_directory: Path | None
    """None starts a new, empty cluster."""


async def poll_peers(
    gateway: EtcdGateway, urls: Mapping[str, str], own_state: WaitingState | None = None
) -> dict[str, PeerState]:
    """A peer that accepts a connection and reports no state counts as running, a paused one too."""

    async def poll_peer(name: str, url: str) -> PeerState:
        try:
            state = await gateway.post(url, _STATE_PATH, own_state, WaitingState, POLL_TIMEOUT_S)
        except EtcdError as error:
            if isinstance(error.__cause__, TimeoutError):
                return "running" if await _accepts_connection(url) else "unreachable"
            return "unreachable" if isinstance(error.__cause__, aiohttp.ClientConnectorError) else "running"
        return state if state.name == name else "running"

    return dict(zip(urls, await asyncio.gather(*map(poll_peer, urls, urls.values())), strict=True))


async def _accepts_connection(url: str) -> bool:
    host, _, port = url.removeprefix("https://").rpartition(":")
    try:
        async with asyncio.timeout(POLL_TIMEOUT_S):
            _, writer = await asyncio.open_connection(host.strip("[]"), port)
    except OSError:
        return False
    writer.close()
    return True


class StartElection:
    """One wait of a stopped member."""

    def __init__(
        self, config: CoordinatorConfig, etcd: EtcdConfig, gateway: EtcdGateway, directory: MemberDirectory
    ) -> None:
        self._config = config
        self._etcd = etcd
        self._gateway = gateway
        self._directory = directory
        self._state = WaitingState(config.name, LogPosition(), False, secrets.token_hex(8))
        self._deferred_until = 0.0
        self._missing_names = list(directory.other_client_urls)

    async def decide_start(self) -> Quorum | Seed:
        tasks = [asyncio.create_task(self._wait_for_quorum()), asyncio.create_task(self._wait_for_seed())]
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return (tasks[0] if tasks[0] in done else tasks[1]).result()
        finally:
            await cancel_tasks(tasks)

    async def _wait_for_quorum(self) -> Quorum | Seed:
        async def poll_member(url: str) -> Quorum:
            while not (quorum := await self._gateway.find_quorum([url], RETIREMENTS_READ, QUORUM_TIMEOUT_S)):
                await asyncio.sleep(POLL_INTERVAL_S)
            return quorum

        urls = self._directory.other_client_urls.values()
        tasks = [asyncio.create_task(poll_member(url)) for url in urls]
        try:
            return await (next(asyncio.as_completed(tasks)) if tasks else asyncio.Future())
        finally:
            await cancel_tasks(tasks)

    async def _wait_for_seed(self) -> Quorum | Seed:
        position, data_directory = await asyncio.to_thread(self._directory.find_best_log)
        self._state = msgspec.structs.replace(self._state, position=position)
        async with self._serve_state():
            await self._wait_until_elected()
        if position == UNREADABLE_POSITION:
            raise ClusterUnavailableError(f"no member has a readable etcd log; see {self._directory.path}")
        return Seed(data_directory)

    async def _wait_until_elected(self) -> None:
        previous_peers: dict[str, PeerState] | None = None
        changed_at = warned_at = time.monotonic()
        while True:
            started_at = time.monotonic()
            self._state = msgspec.structs.replace(self._state, is_forced=self._directory.is_recovery_forced())
            peers = await poll_peers(self._gateway, self._directory.other_client_urls, self._state)
            waiting = [state for state in peers.values() if isinstance(state, WaitingState)]
            for state in waiting:
                self._defer_to(state)
            self._missing_names = [name for name, state in peers.items() if isinstance(state, str)]
            now = time.monotonic()
            # Two equal polls prove that at one instant between them all of these members were waiting.
            if peers != previous_peers:
                previous_peers, changed_at = peers, now
            elif now > self._deferred_until and now < started_at + DEFERRAL_S:
                is_forced = any(state.is_forced for state in [self._state, *waiting])
                is_settled = "running" not in peers.values() and now > changed_at + FORCED_SETTLING_S
                if not self._missing_names or (is_forced and is_settled and any(self._state.position)):
                    return
            if now > warned_at + WARNING_INTERVAL_S:
                warned_at = now
                logger.warning("etcd_quorum_lost", extra={"missing_members": self._missing_names})
            await asyncio.sleep(POLL_INTERVAL_S)

    def _defer_to(self, state: WaitingState) -> None:
        if state.rank > self._state.rank:
            self._deferred_until = time.monotonic() + DEFERRAL_S

    @contextlib.asynccontextmanager
    async def _serve_state(self) -> AsyncIterator[None]:
        async def exchange_states(request: web.Request) -> web.Response:
            try:
                state = msgspec.json.decode(await request.read(), type=WaitingState | None)
            except msgspec.DecodeError as error:
                return web.json_response({"message": str(error)}, status=400)
            # The caller may be a new member that is not in this member's list yet.
            if state is not None:
                self._defer_to(state)
            if has_ended:
                return await report_wait(request)
            return web.Response(body=msgspec.json.encode(self._state))

        async def report_wait(_: web.Request) -> web.Response:
            names = ", ".join(self._missing_names) or "the most advanced member"
            response = web.json_response({"message": f"waiting for {names} to start"}, status=503)
            if has_ended:
                # A connection that was in its TLS handshake survives the server. If a client kept it in its
                # pool, that client would never reach the etcd that now owns the port.
                response.force_close()
            return response

        has_ended = False
        application = web.Application()
        application.router.add_post(f"/v3/{_STATE_PATH}", exchange_states)
        application.router.add_post("/{path:.*}", report_wait)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=POLL_INTERVAL_S)
        await runner.setup()
        try:
            port = self._etcd.members[self._config.name].etcd_client_port
            context = create_server_context(self._etcd.credential_directory)
            await web.TCPSite(runner, self._config.bind_host, port, ssl_context=context).start()
            yield
        finally:
            has_ended = True
            await runner.cleanup()


def force_recovery(config: CoordinatorConfig) -> None:
    """Let the reachable members recover without the others, from the most advanced log among them.

    Writes that only unreachable members hold are lost, and those members must be stopped for good or until
    the recovery ends. The coordinator of `config` acts if it is running, or starts within 10 minutes.
    """
    etcd = config.etcd
    if etcd is None or config.name not in etcd.members:
        raise InvalidInputError(f"coordinator {config.name!r} hosts no etcd member: use one in etcd.members")
    directory = MemberDirectory(config, etcd.members)
    if not any(directory.find_best_log()[0]):
        raise InvalidInputError(f"{directory.path} holds no etcd log: use a coordinator that has its disk")

    async def find_quorum() -> Quorum | None:
        gateway = EtcdGateway(etcd.credential_directory)
        try:
            urls = directory.other_client_urls.values()
            return await gateway.find_quorum(urls, RETIREMENTS_READ, QUORUM_TIMEOUT_S)
        finally:
            await gateway.close()

    if quorum := asyncio.run(find_quorum()):
        raise InvalidInputError(f"etcd has a quorum at {quorum.url}, so no recovery is needed")
    directory.request_forced_recovery()
