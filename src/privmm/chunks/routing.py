"""Chooses the coordinators for a chunk request, and hedges against those that stop responding.

A request is hedged when its shard stops answering probes, not when it is slow: behind a saturated disk or
link, a second request would only add to the load. The exception is a transfer that a later one to another
coordinator has overtaken by far.
"""

import asyncio
import contextlib
import math
import random
import time
from collections import Counter, deque
from collections.abc import Callable, Collection, Coroutine, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import aiohttp
from yarl import URL

from privmm.chunks.concurrency import SMALL_FRAME_BYTES
from privmm.errors import ClusterUnavailableError, InvalidInputError, PrivmmError
from privmm.metadata.records import CoordinatorRecord

T = TypeVar("T")

HEDGE_DELAY_S = 1.0
BUSY_HEDGE_DELAY_S = 8.0
"""Applies to a request without progress whose shard still answers probes."""
REQUEST_IDLE_TIMEOUT_S = 60.0
"""Without progress of the request, or of those that it waits behind at its shard."""
SUSPICION_DURATION_S = 10.0
MIN_SLOW_LATENCY_S, SLOW_LATENCY_FACTOR = 0.25, 4.0
LATENCY_LIFETIME_S = 30.0
"""A peer that was slow then gets one request, which shows whether it has been repaired."""
SLOW_BYTES_PER_SECOND, SLOW_TRANSFER_FACTOR = 30e6 / 8, 10.0
"""A large transfer is slow below this rate, if a later one to another peer was this many times as fast."""
_NO_LATENCIES = (0.0, 0.0, 0.0)
_CHECK_INTERVAL_S = 0.2
_generator = random.SystemRandom()


class ChunkNotFoundError(PrivmmError):
    """One coordinator has no intact copy of a chunk."""


class NoCopyError(ClusterUnavailableError):
    """Every candidate has answered that it has no intact copy."""


class SilentPeersError(ClusterUnavailableError):
    """Every candidate gave no sign of life for the router's `silence_timeout_s`."""


@dataclass
class Peer:
    record: CoordinatorRecord
    chosen_at: float = field(default_factory=lambda: -_generator.random())
    suspected_until: float = 0.0
    """Until then, the peer is the last choice."""
    slow_until: float = 0.0
    """Until then, the peer counts as one of the router's `slow_peers`."""
    answered_at: float = 0.0
    """When any request to the peer last made progress, or a probe was answered."""
    request_count: int = field(default_factory=lambda: _generator.randrange(1 << 16))
    small_frame_shard: int = field(default_factory=lambda: _generator.randrange(1 << 16))

    def choose_url(self, path: str, size_bytes: int) -> URL:
        """Spread large frames over the shards. Small frames stay on one, to reuse its connection."""
        self.request_count += size_bytes > SMALL_FRAME_BYTES
        index = self.request_count if size_bytes > SMALL_FRAME_BYTES else self.small_frame_shard
        return self.build_url(path, index)

    def build_url(self, path: str, index: int) -> URL:
        port = self.record.endpoint.get_data_port(index % self.record.shard_count)
        return URL.build(scheme="https", host=self.record.endpoint.host, port=port, path=path)

    def record_failure(self) -> None:
        self.suspected_until = time.monotonic() + SUSPICION_DURATION_S
        self.small_frame_shard += 1


@dataclass
class Attempt:
    peer: Peer
    started_at: float = field(default_factory=time.monotonic)
    progressed_at: float = field(default_factory=time.monotonic)
    probed_at: float = 0.0
    """When the shard last answered a probe."""
    queue_progressed_at: float = 0.0
    """When a probe last showed that the shard's other transfers make progress."""
    checked_at: float = field(default_factory=time.monotonic)
    silent_s: float = 0.0
    """How long the peer has given no sign of life, without the time in which this process was suspended."""
    is_hedged: bool = False
    shard_index: int | None = None
    """Set if the attempt replaces one at a silent shard of the same peer."""
    answering_shard_index: int | None = None
    """Another shard of the peer, which has answered a probe while the attempt's own was silent."""

    @property
    def is_silent(self) -> bool:
        return time.monotonic() - max(self.progressed_at, self.probed_at) > HEDGE_DELAY_S

    def record_progress(self) -> None:
        self.progressed_at = self.peer.answered_at = time.monotonic()


class ChunkRouter:
    def __init__(self, local: CoordinatorRecord | None = None) -> None:
        """`local` is the calling coordinator, whose disk is usable whether or not it is registered."""
        self._local = local
        self.silence_timeout_s = math.inf
        self.peers: dict[str, Peer] = {}
        self.slow_peers: Collection[str] = ()
        """Those whose own link is the limit. They are the last choice, and their requests are hedged."""
        self._latencies: dict[tuple[str, str], tuple[float, float, float]] = {}
        """By method and coordinator: the durations of its last two small requests, and when they expire."""
        self._transfers = deque[tuple[Peer, float, float]](maxlen=64)
        """The last large transfers that succeeded: the peer, the start time and the bytes per second."""
        self.blocked_requests: set[object] = set()
        """Those that have no candidate left, and cannot succeed without an overdue attempt."""
        self.set_coordinators([])

    def set_coordinators(self, coordinators: Sequence[CoordinatorRecord]) -> None:
        records = {record.name: record for record in (self._local, *coordinators) if record is not None}
        self.peers = {name: self.peers.get(name) or Peer(record) for name, record in records.items()}
        for name, peer in self.peers.items():
            peer.record = records[name]

    def order_peers(self, preferred: Collection[str] = ()) -> list[Peer]:
        """Return every peer: `preferred` first, suspected last, and otherwise least recently used first."""
        now = time.monotonic()
        return sorted(
            self.peers.values(),
            key=lambda peer: (
                self._is_slow(peer),
                peer.suspected_until > now,
                peer.record.name not in preferred,
                peer.chosen_at,
            ),
        )

    def demote_slow_peers(self, method: str, peers: Sequence[Peer], required_count: int = 1) -> list[Peer]:
        """Move those to the end whose last small requests took far longer than `required_count` others'."""
        samples = (self._latencies.get((method, peer.record.name), _NO_LATENCIES) for peer in peers)
        times_s = [min(durations_s) * (time.monotonic() < expires_at) for *durations_s, expires_at in samples]
        usual_s = max(sorted(times_s)[:required_count], default=0.0)
        limit_s = max(MIN_SLOW_LATENCY_S, SLOW_LATENCY_FACTOR * usual_s)
        return [peers[index] for index in sorted(range(len(peers)), key=lambda i: times_s[i] > limit_s)]

    @contextlib.contextmanager
    def time_request(self, method: str, peer: Peer, size_bytes: int) -> Iterator[None]:
        """A request that fails or loses to its hedge counts too, with the time that it has taken."""
        key, started_at = (method, peer.record.name), time.monotonic()
        try:
            yield
        finally:
            if size_bytes <= SMALL_FRAME_BYTES:
                previous_s, now = self._latencies.get(key, _NO_LATENCIES)[1], time.monotonic()
                self._latencies[key] = previous_s, now - started_at, now + LATENCY_LIFETIME_S

    async def run_hedged(
        self,
        description: str,
        candidates: Sequence[Peer],
        request: Callable[[Attempt], Coroutine[Any, Any, T]],
        required_count: int = 1,
        size_bytes: int = 0,
    ) -> dict[str, T]:
        """Return the results of `request` on `required_count` distinct candidates, by coordinator name."""
        if len(candidates) < required_count:
            raise ClusterUnavailableError(
                f"cannot {description}: too few coordinators "
                f"({required_count} required, {len(candidates)} available)"
            )
        queue = list(candidates)
        running: dict[asyncio.Task[T], Attempt] = {}
        results: dict[str, T] = {}
        causes: dict[str, Exception] = {}
        failure_counts, token = Counter[str](), object()
        try:
            while len(results) < required_count:
                active_count = sum(not attempt.is_hedged for attempt in running.values())
                for _ in range(min(len(queue), required_count - len(results) - active_count)):
                    attempt = Attempt(queue.pop(0))
                    attempt.peer.chosen_at = attempt.progressed_at
                    running[asyncio.create_task(request(attempt))] = attempt
                if len(results) + len(running) < required_count:
                    details = "; ".join(
                        f"{name}: {str(causes[name]) or type(causes[name]).__name__}"
                        for name in sorted(causes)
                    )
                    error_type = ClusterUnavailableError
                    if all(isinstance(cause, SilentPeersError) for cause in causes.values()):
                        error_type = SilentPeersError
                    elif all(isinstance(cause, ChunkNotFoundError) for cause in causes.values()):
                        error_type = NoCopyError
                    raise error_type(f"cannot {description} ({details})")
                if len(results) + sum(not attempt.is_hedged for attempt in running.values()) < required_count:
                    self.blocked_requests.add(token)
                await asyncio.wait(running, timeout=_CHECK_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED)
                for task, attempt in list(running.items()):
                    peer, name = attempt.peer, attempt.peer.record.name
                    try:
                        if not task.done():
                            self._check_progress(attempt)
                            self._check_rate(attempt, size_bytes)
                            attempt.is_hedged |= self._is_slow(peer) and bool(queue)
                            if attempt.answering_shard_index is not None and attempt.is_silent:
                                task.cancel()
                                del running[task]
                                attempt = Attempt(peer, shard_index=attempt.answering_shard_index)
                                running[asyncio.create_task(request(attempt))] = attempt
                            continue
                        results[name] = task.result()
                        peer.suspected_until = 0.0
                        if size_bytes > SMALL_FRAME_BYTES and not (self._local and name == self._local.name):
                            rate = size_bytes / (time.monotonic() - attempt.started_at)
                            self._transfers.append((peer, attempt.started_at, rate))
                    except InvalidInputError:
                        raise
                    except (PrivmmError, OSError, aiohttp.ClientError) as error:
                        causes[name] = error.with_traceback(None)
                        failure_counts[name] += 1
                        if not isinstance(error, ChunkNotFoundError):
                            peer.record_failure()
                        # The retry uses another shard, or a new connection.
                        if isinstance(error, aiohttp.ClientError) and failure_counts[name] == 1:
                            queue.append(peer)
                    task.cancel()
                    del running[task]
        finally:
            self.blocked_requests.discard(token)
            for task in running:
                if not task.cancel() and not task.cancelled():
                    task.exception()
        return dict(list(results.items())[:required_count])

    def _is_slow(self, peer: Peer) -> bool:
        return peer.record.name in self.slow_peers or peer.slow_until > time.monotonic()

    def _check_rate(self, attempt: Attempt, size_bytes: int) -> None:
        """Mark the peer of an overtaken transfer as slow. A shared bottleneck delays the later ones too."""
        now = time.monotonic()
        elapsed_s = now - attempt.started_at
        if size_bytes > SMALL_FRAME_BYTES and elapsed_s > max(
            HEDGE_DELAY_S, size_bytes / SLOW_BYTES_PER_SECOND
        ):
            min_rate = SLOW_TRANSFER_FACTOR * size_bytes / elapsed_s
            for peer, started_at, rate in self._transfers:
                if peer is not attempt.peer and started_at > attempt.started_at and rate > min_rate:
                    attempt.peer.slow_until, peer.slow_until = now + LATENCY_LIFETIME_S, 0.0

    def _check_progress(self, attempt: Attempt) -> None:
        """Mark `attempt` as hedged if it is overdue, or raise ClusterUnavailableError to abandon it."""
        now = time.monotonic()
        idle_s = now - attempt.progressed_at
        if attempt.peer.record.name not in self.peers:
            raise ClusterUnavailableError("the coordinator left the cluster")
        has_answered = attempt.peer.answered_at > attempt.checked_at
        attempt.silent_s = (
            0.0 if has_answered else attempt.silent_s + min(now - attempt.checked_at, HEDGE_DELAY_S)
        )
        attempt.checked_at = now
        if attempt.silent_s > self.silence_timeout_s:
            raise SilentPeersError(f"no response for {self.silence_timeout_s:g} s")
        if min(idle_s, now - attempt.queue_progressed_at) > REQUEST_IDLE_TIMEOUT_S:
            raise ClusterUnavailableError(f"no response for {REQUEST_IDLE_TIMEOUT_S:g} s")
        if not attempt.is_hedged and (attempt.is_silent or idle_s > BUSY_HEDGE_DELAY_S):
            attempt.is_hedged = True
            attempt.peer.record_failure()
