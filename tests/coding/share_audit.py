"""Checks of the shares of a zero matrix, which consist of masks alone. They import no product code."""

from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np

_RANK_COLUMN_COUNT = 512
_WINDOW_LENGTH = 8
_MAX_DEVIATION = 7.0


class AuditError(AssertionError):
    pass


class LoggedShare(NamedTuple):
    worker_name: str
    sharing_id: str
    side: str
    splits: tuple[int, int, int]
    tile_index: int
    prime: int
    point: int
    values: np.ndarray


def load_shares(root_directory):
    """Read the share logs in `root_directory`, which has one subdirectory for each worker."""
    shares = []
    for path in sorted(Path(root_directory).glob("*/*.npz")):
        with np.load(path) as file:
            fields = [file[name].tolist() for name in LoggedShare._fields[1:-1]]
            shares.append(LoggedShare(path.parent.name, *fields, file["values"]))
    return shares


def reduce_rows(matrix, prime):
    """Return the reduced row echelon form modulo `prime`, and the rank."""
    rows, rank = np.array(matrix, np.int32) % prime, 0
    for column in range(rows.shape[1]):
        if rank == len(rows):
            break
        pivots = rank + np.flatnonzero(rows[rank:, column])
        if pivots.size:
            rows[[rank, pivots[0]]] = rows[[pivots[0], rank]]
            pivot_row = rows[rank] * pow(int(rows[rank, column]), -1, prime) % prime
            rows = (rows - np.outer(rows[:, column], pivot_row)) % prime
            rows[rank] = pivot_row
            rank += 1
    return rows, rank


def get_rank(matrix, prime):
    return reduce_rows(matrix, prime)[1]


def group_tiles(shares):
    """Return {(sharing_id, tile_index, prime): {point: share}}. A repeated share must be identical."""
    tiles = defaultdict(dict)
    for share in shares:
        first = tiles[share.sharing_id, share.tile_index, share.prime].setdefault(share.point, share)
        if not np.array_equal(first.values, share.values):
            raise AuditError(f"point {share.point} got two different tiles of {share.sharing_id}")
    return tiles


def check_points(shares):
    points = defaultdict(set)
    for share in shares:
        points[share.worker_name].add(share.point)
    for name, seen in points.items():
        if len(seen) != 1 or not all(0 < point < min(share.prime for share in shares) for point in seen):
            raise AuditError(f"{name} saw the points {seen}, not one nonzero point")


def check_distribution(shares):
    """Every residue is canonical, and each prime's residues pass a two-sided chi-squared test."""
    for prime in {share.prime for share in shares}:
        tiles = [tile for key, tile in group_tiles(shares).items() if key[2] == prime]
        if any(np.abs(share.values).max() > prime // 2 for tile in tiles for share in tile.values()):
            raise AuditError(f"a residue modulo {prime} is not canonical")
        values = np.concatenate([next(iter(tile.values())).values.ravel() for tile in tiles])
        counts, expected_count = np.bincount(values + prime // 2, minlength=prime), values.size / prime
        statistic = ((counts - expected_count) ** 2).sum() / expected_count
        if abs(statistic - (prime - 1)) > _MAX_DEVIATION * (2 * prime) ** 0.5:
            raise AuditError(f"residues modulo {prime} are not uniform: chi-squared is {statistic:.0f}")


def check_rank(shares, collusion_threshold):
    """T shares of every tile are jointly of full rank, and T + 1 shares of a tile have rank T."""
    rows_by_prime = defaultdict(list)
    for (sharing_id, _, prime), tile in group_tiles(shares).items():
        rows = [share.values.ravel()[:_RANK_COLUMN_COUNT] for share in tile.values()]
        if rows[0].size == _RANK_COLUMN_COUNT:
            rows_by_prime[prime] += rows[:collusion_threshold]
            if (rank := get_rank(rows, prime)) != min(len(rows), collusion_threshold):
                raise AuditError(f"{len(rows)} shares of {sharing_id} have rank {rank}")
    if not rows_by_prime:
        raise ValueError(f"no tile has {_RANK_COLUMN_COUNT} residues")
    for prime, rows in rows_by_prime.items():
        if len(rows) > _RANK_COLUMN_COUNT - 8:
            raise ValueError(f"{len(rows)} rows are too many for {_RANK_COLUMN_COUNT} columns")
        if (rank := get_rank(rows, prime)) < len(rows):
            raise AuditError(f"{len(rows)} shares modulo {prime} have joint rank {rank}")


def list_mask_exponents(share, collusion_threshold):
    row_splits, inner_splits, column_splits = share.splits
    first = row_splits * inner_splits
    if share.side == "b":
        first += (first + collusion_threshold) * (column_splits - 1)
    return range(first, first + collusion_threshold)


def count_repeated_runs(streams):
    """Count the runs of 8 residues that recur, at any offset, in `streams` of (prime, residues)."""
    fingerprints = []
    for prime, values in streams:
        codes = ((values + prime // 2) % prime).astype(np.uint64).ravel()
        fingerprint = np.zeros(max(0, codes.size - _WINDOW_LENGTH + 1), np.uint64)
        for offset in range(_WINDOW_LENGTH):
            fingerprint = fingerprint * np.uint64(0x9E3779B97F4A7C15) + codes[offset:][: fingerprint.size]
        fingerprints.append(fingerprint)
    ordered = np.sort(np.concatenate(fingerprints))
    return np.count_nonzero(ordered[1:] == ordered[:-1])


def check_mask_reuse(shares, collusion_threshold):
    """Solve for the masks. No run of 8 may recur in any mask, tile, prime or sharing."""
    streams = []
    for (_, _, prime), tile in group_tiles(shares).items():
        coalition = list(tile.values())[:collusion_threshold]
        if len(coalition) < collusion_threshold:
            continue
        exponents = list_mask_exponents(coalition[0], collusion_threshold)
        powers = [[pow(share.point, exponent, prime) for exponent in exponents] for share in coalition]
        values = [(s.values if s.side == "a" else s.values.T).ravel() for s in coalition]
        streams.append((prime, reduce_rows(np.hstack([powers, values]), prime)[0][:, collusion_threshold:]))
    if repeat_count := count_repeated_runs(streams):
        raise AuditError(f"{repeat_count} runs of mask values recur")


def audit_zero_shares(shares, collusion_threshold):
    check_points(shares)
    check_distribution(shares)
    check_rank(shares, collusion_threshold)
    check_mask_reuse(shares, collusion_threshold)
