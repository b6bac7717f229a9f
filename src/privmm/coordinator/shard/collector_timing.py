"""How long a shard waits for collectors. It does no I/O.

A timeout only ends a stall. It is a multiple of what the shard's other collectors need, and so follows a
congested link. A shorter delay is charged to its collector, which the scheduler then chooses less often.
"""

import math
import statistics
from collections import deque
from dataclasses import dataclass, field

from privmm.planning.quorums import has_honest_majority

_MIN_TIMEOUT_S, _TIMEOUT_FACTOR = 0.5, 4
_MAX_SLACK_S, _SLACK_RECOVERY_FACTOR = 2.5, 24
"""A collector may pass its timeouts by this much in all. Used slack returns in this multiple of its time."""
_SAMPLE_COUNT = 15
"""Collectors are drawn at random from an honest majority, which a sample this large rarely lacks."""
_MAX_REPLY_COUNT = 512
_MAX_S_PER_BYTE = 1e-5
"""Bounds what a malicious majority can cause. The bound is lower with few samples, where one is likelier."""
_FRAME_BYTES = 1 << 20
"""Of a Result. A worker's other messages may wait behind one, and a much smaller reply is mostly latency."""
_INITIAL_PUSH_LATENCY_S, _MAX_PUSH_LATENCY_S = 0.5, 4.0
"""The collectors of one cell report most authors' samples, so without a bound they could compound them."""
_OUTCOME_LIFETIME_S, _MIN_FAILURE_COUNT = 60.0, 4


@dataclass(eq=False)
class Reply:
    """The payloads that answer one request to a collector."""

    started_at: float = 0.0
    expected_sizes: deque[int] = field(default_factory=deque)
    weight: float = 1.0
    """Of each byte. A collector's replies take turns by payload, so small payloads are slower."""
    received_bytes: int = 0
    ended_at: float = math.inf
    """When it was complete or abandoned."""
    slack_s: float = _MAX_SLACK_S
    """What its collector had left at the request."""

    def __post_init__(self) -> None:
        self.size_bytes = self.weight * sum(self.expected_sizes)

    @property
    def due_bytes(self) -> float:
        """Those that have arrived, and those of the next payload."""
        return self.weight * (self.received_bytes + (self.expected_sizes[0] if self.expected_sizes else 0))


class CollectorTiming:
    """Every statistic has one sample for each worker's name, so that no tenth of the workers can set it."""

    def __init__(self) -> None:
        self.malicious_count = 0
        """Of the fleet."""
        self._replies = deque[tuple[str, Reply]](maxlen=_MAX_REPLY_COUNT)
        """With their collectors' names, newest request first. That order does not depend on the answers."""
        self._slack_restored_at: dict[str, float] = {}
        self.push_latencies_s: dict[str, float] = {}
        """By author: the time until a collector first reported the author's own hash."""
        self._outcomes: dict[str, tuple[float, bool]] = {}
        """When each collector's last collection ended, and whether it failed."""

    def add_reply(self, name: str, reply: Reply) -> None:
        reply.slack_s = self._get_slack_s(name, reply.started_at)
        self._replies.appendleft((name, reply))

    def finish_reply(self, name: str, reply: Reply, now: float) -> float:
        """Return by how much `reply` took longer than usual. Overlapping replies use their slack once."""
        reply.ended_at, elapsed_s = now, now - reply.started_at
        usual_s = self.get_usual_s(reply.size_bytes, reply.started_at, now)
        if (overrun_s := elapsed_s - _MIN_TIMEOUT_S - _TIMEOUT_FACTOR * usual_s) > 0:
            restored_at = now + _SLACK_RECOVERY_FACTOR * (_MAX_SLACK_S - max(0.0, reply.slack_s - overrun_s))
            self._slack_restored_at[name] = max(restored_at, self._slack_restored_at.get(name, now))
        return max(0.0, elapsed_s - usual_s)

    def is_replying(self, name: str, requested_before: float, now: float) -> bool:
        """The payloads of an abandoned reply may still be in transit."""
        replies = (reply for item, reply in self._replies if item == name and reply.expected_sizes)
        return any(r.started_at < requested_before and now < r.ended_at + _MAX_SLACK_S for r in replies)

    def _get_slack_s(self, name: str, now: float) -> float:
        return _MAX_SLACK_S - max(0.0, self._slack_restored_at.get(name, now) - now) / _SLACK_RECOVERY_FACTOR

    def get_usual_s(self, size_bytes: float, started_at: float, now: float) -> float:
        """Return the time of `size_bytes` at the median rate of replies, for a wait since `started_at`.

        The time of an unfinished or abandoned reply is only a lower bound, so the samples are at least half
        as old as the wait. Otherwise a burst of new requests would make all older replies late.
        """
        samples: dict[str, float] = {}
        for name, reply in self._replies:
            elapsed_s = min(now, reply.ended_at) - reply.started_at
            age_s = elapsed_s if reply.expected_sizes else now - reply.started_at
            if 2 * age_s >= now - started_at and 4 * reply.size_bytes >= min(size_bytes, _FRAME_BYTES):
                samples.setdefault(name, elapsed_s / reply.due_bytes)
            if len(samples) == _SAMPLE_COUNT:
                break
        values = sorted(samples.values())
        # Without as many of the slowest as may be malicious, no sample exceeds every honest one.
        honest_s_per_byte = max(values[: max(0, len(values) - self.malicious_count)], default=0.0)
        max_s_per_byte = max(honest_s_per_byte, _MAX_S_PER_BYTE * (len(values) / _SAMPLE_COUNT) ** 2)
        return size_bytes * min(statistics.median_low(values or [0.0]), max_s_per_byte, _MAX_S_PER_BYTE)

    def get_reply_deadline(self, reply: Reply, now: float) -> float:
        """Return when the next payload of `reply` is due."""
        if not reply.expected_sizes:
            return math.inf
        usual_s = self.get_usual_s(reply.due_bytes, reply.started_at, now)
        return reply.started_at + _MIN_TIMEOUT_S + reply.slack_s + _TIMEOUT_FACTOR * usual_s

    def get_push_timeout_s(self, transfer_s: float, started_at: float, now: float) -> float:
        """All authors may push at once. `transfer_s` is the time of R parts on a collector's link."""
        samples = self.push_latencies_s.values()
        is_measured = has_honest_majority(len(samples), self.malicious_count)
        latency_s = statistics.median_low(samples) if is_measured else _INITIAL_PUSH_LATENCY_S
        frame_s = self.get_usual_s(_FRAME_BYTES, started_at, now)
        return _MIN_TIMEOUT_S + _TIMEOUT_FACTOR * (transfer_s + min(latency_s, _MAX_PUSH_LATENCY_S) + frame_s)

    def get_open_deadline(self, transfer_s: float, first_offer_at: float, now: float) -> float:
        """An OpenCollection waits in the same queues as a Forward."""
        timeout_s = self.get_push_timeout_s(transfer_s, first_offer_at, now)
        return first_offer_at + max(_MIN_TIMEOUT_S + _MAX_SLACK_S, timeout_s)

    def record_outcome(self, name: str, has_failed: bool, now: float) -> None:
        self._outcomes[name] = now, has_failed

    def is_collecting_failing(self, now: float) -> bool:
        """Whether most collectors have just failed, as when workers cannot reach each other."""
        outcomes = self._outcomes.items()
        self._outcomes = {name: item for name, item in outcomes if now < item[0] + _OUTCOME_LIFETIME_S}
        failure_count = sum(has_failed for _, has_failed in self._outcomes.values())
        min_count = max(_MIN_FAILURE_COUNT, self.malicious_count + 1)
        return failure_count >= min_count and 2 * failure_count > len(self._outcomes)
