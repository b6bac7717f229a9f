"""Finds whether a shard reaches enough other coordinators to read and store chunks."""

import asyncio
import contextlib
import time

import aiohttp

from privmm.chunks.format import MAX_FRAME_BYTES
from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.routing import SUSPICION_DURATION_S, Peer
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, SilenceLimit


class PeerMonitor:
    """Probes the other coordinators' data ports, from a failed chunk request until all answer again."""

    def __init__(self, chunks: ChunkReplicator, silence: SilenceLimit) -> None:
        self._chunks, self._silence = chunks, silence
        self._missed_counts: dict[str, int] = {}
        """By coordinator: the heartbeat intervals since the first unanswered probe."""
        self._checked_suspicion = 0.0
        self._probes: set[asyncio.Task[None]] = set()
        self._leader: str | None = None
        self._former_leader: tuple[str, float] | None = None
        """The last leader that lost its registration, and when its suspicion ends."""

    def suspect_former_leader(self, leader: str | None) -> None:
        """Call after each view. Make a leader that lost its registration the last choice for chunks.

        It registers again at once if it is cut off from its peers alone, and requests to it wait for a hedge.
        """
        peers = self._chunks.router.peers
        if self._leader and self._leader not in peers:
            self._former_leader = self._leader, time.monotonic() + SUSPICION_DURATION_S
        self._leader = leader
        if self._former_leader and (peer := peers.get(self._former_leader[0])):
            peer.suspected_until, self._former_leader = self._former_leader[1], None

    def check_peers(self) -> list[str]:
        """Call once an interval. Return the unreachable peers, if they could hold all copies of a chunk."""
        peers = {name: peer for name, peer in self._chunks.router.peers.items() if name != self._chunks.name}
        suspicion = max((peer.suspected_until for peer in peers.values()), default=0.0)
        has_new_failure = suspicion > self._checked_suspicion
        self._checked_suspicion = max(suspicion, self._checked_suspicion)
        since = time.monotonic() - HEARTBEAT_INTERVAL_S
        self._missed_counts = {
            name: self._missed_counts.get(name, -1) + 1
            for name in peers
            # On a congested link, a request makes progress while a probe cannot even connect.
            if (has_new_failure or name in self._missed_counts) and peers[name].answered_at < since
        }
        for name in self._missed_counts:
            self._probes.add(probe := asyncio.create_task(self._probe_peer(peers[name])))
            probe.add_done_callback(self._probes.discard)
        names = sorted(name for name, n in self._missed_counts.items() if n >= self._silence.interval_count)
        return names if len(names) >= min(self._chunks.copy_count, len(peers)) else []

    async def _probe_peer(self, peer: Peer) -> None:
        """Any response counts. Successive probes go to different shards."""
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with (
                asyncio.timeout(2 * self._silence.timeout_s),
                self._chunks.session.get(peer.choose_url("/ping", MAX_FRAME_BYTES)),
            ):
                self._missed_counts.pop(peer.record.name, None)
