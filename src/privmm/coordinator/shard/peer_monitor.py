"""Finds whether a shard reaches enough other coordinators to read and store chunks."""

import asyncio
import contextlib
import time

import aiohttp

from privmm.chunks.format import MAX_FRAME_BYTES
from privmm.chunks.replication import ChunkReplicator
from privmm.chunks.routing import Peer
from privmm.coordinator.silence import HEARTBEAT_INTERVAL_S, SilenceLimit


class PeerMonitor:
    """Probes the other coordinators' data ports, from a failed chunk request until all answer again."""

    def __init__(self, chunks: ChunkReplicator, silence: SilenceLimit) -> None:
        self._chunks, self._silence = chunks, silence
        self._missed_counts: dict[str, int] = {}
        """By coordinator: the heartbeat intervals since the first unanswered probe."""
        self._checked_suspicion = 0.0
        self._probes: set[asyncio.Task[None]] = set()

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
