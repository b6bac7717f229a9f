"""The PeerNetwork of a worker process. It connects the roles to the shards, and to peers by pinned TLS."""

import asyncio
import contextlib
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor

from privmm.config import WorkerConfig
from privmm.errors import PrivmmError
from privmm.protocol.commands import Message
from privmm.protocol.identity import load_identity
from privmm.protocol.peer_identity import PeerCredential, read_peer
from privmm.protocol.peer_messages import Peer, PeerEndpoint
from privmm.protocol.read_poller import ReadPoller
from privmm.protocol.tls_connection import TlsConnection
from privmm.protocol.tls_sockets import accept_tls_connections, connect_to_any, start_transport
from privmm.scheduling.message_budget import MessageBudget
from privmm.worker.connector import CoordinatorConnection
from privmm.worker.meters import TrafficCostMeter
from privmm.worker.peers import addresses
from privmm.worker.peers.connection import PeerConnection
from privmm.worker.peers.link import PeerLink
from privmm.worker.peers.roles import ResultT, Timer
from privmm.worker.peers.router import RoleRouter

CONNECT_TIMEOUT_S = 20.0
LISTING_TIMEOUT_S = 5.0
"""A peer may get its directory first. Its connection then waits, unread, until this worker lists it."""
_LARGE_PAYLOAD_BYTES, _COALESCING_S = 48 << 10, 1.0
"""After such a payload of a role, reads from peers are coalesced for this long."""
_CONNECT_INTERVAL_S = 0.002
"""Between the starts of handshakes, so that hundreds of them do not stall the event loop."""


class WorkerNetwork(RoleRouter):
    def __init__(
        self,
        config: WorkerConfig,
        shards: Mapping[str, CoordinatorConnection],
        traffic_cost: TrafficCostMeter,
    ) -> None:
        super().__init__()
        self._loop, self._shards, self._traffic_cost = asyncio.get_running_loop(), shards, traffic_cost
        identity = load_identity(config.credential_directory)
        self._credential = PeerCredential(identity.name, identity.point)
        self.peer = self._credential.peer
        self._listener: socket.socket | None = None
        self.endpoint = PeerEndpoint(self.peer.fingerprint)
        if config.peer_port is not None:
            host = addresses.resolve_own_host(config.peer_host) if config.peer_host else None
            self._listener = addresses.create_listener(host, config.peer_port)
            self.endpoint = PeerEndpoint(self.peer.fingerprint, self._listener.getsockname()[1], host)
        self.has_accepted_peer = False
        self._directory_changed = asyncio.Event()
        self._links: dict[Peer, PeerLink] = {}
        self._budgets = defaultdict[str, MessageBudget](MessageBudget)
        """By name, since a worker may announce any number of certificates."""
        self._connect_lock = asyncio.Lock()
        self._executor = ThreadPoolExecutor(1)
        self._coalescing_until = 0.0
        self.read_poller = ReadPoller(lambda: self._loop.time() < self._coalescing_until)

    @contextlib.asynccontextmanager
    async def serve(self) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            stack.callback(lambda: self.handle_directory_change(list(self._links)))
            if self._listener:
                context = self._credential.context
                server = accept_tls_connections(
                    self.create_connection, self._listener, context, self._admit_peer
                )
                await stack.enter_async_context(server)
            yield

    # The PeerNetwork.

    def send_to_shard(self, shard: str, message: Message, payload: memoryview | None = None) -> None:
        if connection := self._shards.get(shard):
            self._count_payload(payload, is_sent=True)
            connection.send_message(message) if payload is None else connection.send_payload(message, payload)

    def is_shard_writable(self, shard: str) -> bool:
        return shard in self._shards and self._shards[shard].is_writable

    def send_to_peer(self, peer: Peer, message: Message, payload: memoryview | None = None) -> None:
        if not self._directories.is_listed(peer):
            self._loop.call_soon(self.handle_peer_loss, peer)
        elif peer == self.peer:
            self._loop.call_soon(self.receive_frame, peer, message, payload)
        else:
            self._count_payload(payload, is_sent=True)
            self._get_link(peer).send_message(message, payload)

    def connect_peers(self, peers: Iterable[Peer]) -> None:
        for peer in peers:
            if peer.fingerprint > self.peer.fingerprint and self._directories.get_addresses(peer):
                self._get_link(peer).connect()

    def is_writable(self, peer: Peer) -> bool:
        return peer not in self._links or self._links[peer].is_writable

    def get_time(self) -> float:
        """Unlike time.monotonic, it advances while the machine is suspended, as a lease needs."""
        return time.clock_gettime(time.CLOCK_BOOTTIME)

    def call_later(self, delay_s: float, callback: Callable[[], None]) -> Timer:
        return self._loop.call_later(delay_s, callback)

    def run_in_thread(self, function: Callable[[], ResultT], callback: Callable[[ResultT], None]) -> None:
        future = self._loop.run_in_executor(self._executor, function)
        future.add_done_callback(lambda _: callback(future.result()))

    # Events from shards and links.

    def handle_directory_change(self, unlisted_peers: list[Peer]) -> None:
        for peer in unlisted_peers:
            if link := self._links.pop(peer, None):
                link.reset()
        self._directory_changed.set()
        self._directory_changed.clear()

    def receive_from_shard(self, shard: str, message: Message, payload: memoryview | None) -> None:
        self._count_payload(payload)
        super().receive_from_shard(shard, message, payload)

    def receive_from_peer(self, peer: Peer, message: Message, payload: memoryview | None) -> None:
        self._count_payload(payload)
        super().receive_from_peer(peer, message, payload)

    async def connect_to_peer(self, link: PeerLink) -> None:
        async def get_link(tls: TlsConnection) -> PeerLink:
            tls.limit_key_updates()
            return link

        listed_addresses, is_local = self._directories.get_addresses(link.peer), self.permits_loopback()
        permitted_addresses = [item for item in listed_addresses if addresses.is_permitted(item[0], is_local)]
        if not permitted_addresses:
            raise PrivmmError(f"none of the addresses {listed_addresses} is permitted")
        async with self._connect_lock:
            await asyncio.sleep(_CONNECT_INTERVAL_S)
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            tls = self._credential.create_client(link.peer)
            connected = await connect_to_any(permitted_addresses)
            await start_transport(self.create_connection, connected, tls, self._credential.context, get_link)

    def permits_loopback(self) -> bool:
        """Only a worker that reaches a shard by loopback shares a machine with the peers that do."""
        own_hosts = {shard.transport.get_extra_info("sockname")[0] for shard in self._shards.values()}
        return any(map(addresses.is_loopback, own_hosts))

    def create_connection(self) -> PeerConnection:
        return PeerConnection()

    async def _admit_peer(self, tls: TlsConnection) -> PeerLink:
        peer = read_peer(tls.get_peer_certificate())
        async with asyncio.timeout(LISTING_TIMEOUT_S):
            while not self._directories.is_listed(peer):
                await self._directory_changed.wait()
        self.has_accepted_peer = True
        return self._get_link(peer)

    def _get_link(self, peer: Peer) -> PeerLink:
        if peer not in self._links:
            self._links[peer] = PeerLink(peer, self, self._budgets[peer.name])
        return self._links[peer]

    def _count_payload(self, payload: memoryview | None, is_sent: bool = False) -> None:
        if payload is not None:
            self._traffic_cost.add_payload(payload.nbytes, is_sent)
            if payload.nbytes >= _LARGE_PAYLOAD_BYTES:
                self._coalescing_until = self._loop.time() + _COALESCING_S
