"""Checks the logged shares, with arithmetic of its own.

A share of a zero matrix is x^e (R_0 + R_1 x + ... + R_(T-1) x^(T-1)) at the worker's point x. So a
missing or reused mask makes the shares of T workers linearly dependent, and those of T + 1 always are.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from audit.checks.report import Report
from audit.history import Event
from audit.shares import SAMPLE_LENGTH, ShareSummary

_RANK_MARGIN = 8
"""Uniform vectors, this many fewer than their length, are dependent with probability below 2^-100."""
_LOGGING_DELAY_S = 2.0
"""For a share that was in a socket's buffer. No cold start is as short."""
_MIN_COMPARED_LENGTH = 16
_MAX_UNIFORMITY_DEVIATION = 8.0
"""In standard deviations of the chi-squared statistic."""

Tile = dict[int, ShareSummary]
"""One prime of one tile of one sharing, by point."""


def compute_rank(vectors: NDArray[np.int32], prime: int) -> int:
    rows, rank = vectors % prime, 0
    while len(rows):
        pivot, rows = rows[0], rows[1:]
        if len(columns := np.flatnonzero(pivot)):
            factors = rows[:, columns[0]] * pow(int(pivot[columns[0]]), -1, prime) % prime
            rows, rank = (rows - np.outer(factors, pivot)) % prime, rank + 1
    return rank


def _stack_samples(shares: Iterable[ShareSummary]) -> NDArray[np.int32]:
    return np.stack([np.frombuffer(share.sample, "<i2") for share in shares]).astype(np.int32)


def _describe_share(share: ShareSummary) -> str:
    return f"sharing {share.sharing_id} tile {share.tile_index} prime {share.prime} point {share.point}"


def check_shares(messages: Iterable[tuple[str, ShareSummary]], threshold: int, report: Report) -> None:
    points: dict[str, set[int]] = defaultdict(set)
    tiles: dict[tuple[str, int, int], Tile] = defaultdict(dict)
    repeated_count = 0
    for worker, share in messages:
        points[worker].add(share.point)
        description = _describe_share(share)
        report.require("masked", share.max_magnitude <= share.prime // 2, f"not canonical: {description}")
        first = tiles[share.sharing_id, share.tile_index, share.prime].setdefault(share.point, share)
        if first is not share:
            repeated_count += 1
            report.require("one_point", first.digest == share.digest, f"two contents of {description}")
    report.require("masked", len(points) >= threshold, f"only {len(points)} workers logged shares")
    for worker, worker_points in points.items():
        report.require("one_point", len(worker_points) == 1, f"{worker} has the points {worker_points}")
    coalition_shares: dict[int, list[ShareSummary]] = defaultdict(list)
    control_count = 0
    for (_, _, prime), tile in tiles.items():
        shares = [tile[point] for point in sorted(tile)]
        coalition_shares[prime] += shares[:threshold]
        control_count += _check_tile(shares, threshold, report)
    for prime, shares in coalition_shares.items():
        _check_independence(shares, prime, report)
        _check_uniformity(shares, prime, report)
    report.figures["shares"] = {
        "worker_count": len(points),
        "sharing_count": len({key[0] for key in tiles}),
        "message_count": sum(map(len, tiles.values())) + repeated_count,
        "repeated_message_count": repeated_count,
        "dependent_tile_count_of_t_plus_1": control_count,
    }


def check_peer_secrets(lines: Iterable[str], report: Report) -> None:
    counts = Counter(lines)
    for line, count in counts.items():
        report.require("masked", count == 1, f"the {line} was sent {count} times")
    report.figures["logged secrets of the peer paths"] = dict(
        sorted(Counter(line.split()[0] for line in counts).items())
    )


def check_holders(
    messages: Iterable[tuple[str, ShareSummary]], max_holder_count: int, report: Report
) -> None:
    holders: dict[str, set[str]] = defaultdict(set)
    for worker, share in messages:
        holders[share.sharing_id].add(worker)
    for sharing_id, workers in holders.items():
        message = f"sharing {sharing_id} has {len(workers)} holders, above {max_holder_count}"
        report.require("holders", len(workers) <= max_holder_count, message)
    report.figures["most logged holders of a sharing"] = max(map(len, holders.values()), default=0)


def check_rollbacks(
    messages: Iterable[tuple[str, ShareSummary]],
    rollback_times: Sequence[float],
    report: Report,
    pauses: Sequence[Event] = (),
) -> None:
    """A store that went back may lack holders. `rollback_times` are from while no etcd member ran."""
    arrivals: dict[str, list[tuple[float, str]]] = defaultdict(list)
    for worker, share in messages:
        arrivals[share.sharing_id].append((share.received_at, Path(worker).name))
    for time_s in rollback_times:
        # A paused worker reads its socket's buffer only when it resumes.
        resumed_at = {
            name: pause.end
            for pause in pauses
            if pause.start < time_s + _LOGGING_DELAY_S and time_s < pause.end
            for name in pause.request.get("names", ())
        }
        for sharing_id, items in arrivals.items():
            spans_rollback = min(items)[0] < time_s and any(
                received_at > resumed_at.get(name, time_s) + _LOGGING_DELAY_S for received_at, name in items
            )
            report.require(
                "holders", not spans_rollback, f"sharing {sharing_id} outlived the rollback at {time_s:.3f}"
            )


def _check_tile(shares: Sequence[ShareSummary], threshold: int, report: Report) -> bool:
    """Return whether T + 1 shares are dependent. They must then be evaluations at their workers' points."""
    vectors, prime = _stack_samples(shares[: threshold + 1]), shares[0].prime
    if vectors.shape[1] < len(vectors) + _RANK_MARGIN or compute_rank(vectors, prime) == len(vectors):
        return False
    description = _describe_share(shares[0])
    has_full_rank = compute_rank(vectors[:threshold], prime) == len(vectors[:threshold])
    report.require("masked", has_full_rank, f"T shares are dependent: {description}")
    if not has_full_rank:
        return False
    (k, p, columns), points = shares[0].splits, [share.point for share in shares[: threshold + 1]]
    exponent = k * p + (0 if shares[0].side == "a" else (k * p + threshold) * (columns - 1))
    weights = [
        pow(pow(x, exponent, prime) * math.prod(x - y for y in points if y != x), -1, prime) for x in points
    ]
    is_consistent = not (np.array(weights, np.int64) @ vectors % prime).any()
    report.require(
        "one_point", is_consistent, f"T + 1 shares are not at their workers' points: {description}"
    )
    return True


def _check_independence(shares: list[ShareSummary], prime: int, report: Report) -> None:
    """Compare all pairs up to a factor, and compute the rank of each window of consecutive shares."""
    seen: dict[bytes, ShareSummary] = {}
    for share in shares:
        vector = _stack_samples([share])[0, :_MIN_COMPARED_LENGTH]
        if len(vector) == _MIN_COMPARED_LENGTH:
            leading = int(vector[np.argmax(vector != 0)]) or 1
            other = seen.setdefault((vector * pow(leading, -1, prime) % prime).tobytes(), share)
            message = f"proportional shares: {_describe_share(share)} and {_describe_share(other)}"
            report.require("masked", other is share, message)
    shares = [share for share in shares if len(share.sample) == 2 * SAMPLE_LENGTH]
    shares.sort(key=lambda share: share.received_at)
    for start in range(0, len(shares), SAMPLE_LENGTH - _RANK_MARGIN):
        window = shares[start : start + SAMPLE_LENGTH - _RANK_MARGIN]
        rank = compute_rank(_stack_samples(window), prime)
        message = f"{len(window)} shares from {window[0].received_at:.3f} have rank {rank} modulo {prime}"
        report.require("masked", rank == len(window), message)


def _check_uniformity(shares: list[ShareSummary], prime: int, report: Report) -> None:
    residues = np.frombuffer(b"".join(share.sample for share in shares), "<i2") % prime
    expected_count = len(residues) / prime
    if expected_count >= 5:
        statistic = ((np.bincount(residues, minlength=prime) - expected_count) ** 2).sum() / expected_count
        deviation = (statistic - (prime - 1)) / math.sqrt(2 * (prime - 1))
        message = f"residues modulo {prime} are {deviation:.1f} standard deviations from uniform"
        report.require("masked", abs(deviation) < _MAX_UNIFORMITY_DEVIATION, message)
