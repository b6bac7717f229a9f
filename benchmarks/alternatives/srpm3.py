"""SRPM3 (arXiv 2108.05742) on the production kernel and workers. See journal/alternatives.md.

A round has T fresh mask pairs. A cluster of n workers evaluates Lagrange polynomials through those
masks and d pairs of blocks, and the product polynomial gives d block products. A round's first cluster
has d = (n - 2T + 1) / 2. Later ones reuse its T mask products, and have d = (n - T + 1) / 2.
The fountain code is systematic, and on an honest fleet needs no repair symbol: its overhead is zero.
"""

import asyncio
import collections
import functools
import heapq
import itertools
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.master import Shares, get_tile_size
from benchmarks.hostile_fleet.scenarios import build_profile
from privmm.coding.masks import Purpose, draw_keys, fill_from_key
from privmm.coding.parameters import divide_up
from privmm.field.crt import reduce_integers
from privmm.field.gemm import multiply, multiply_and_pack
from privmm.field.polynomial import build_interpolation_matrix, build_vandermonde
from privmm.field.primes import PRIMES, count_primes
from privmm.protocol.specs import ShareSpec
from privmm.testing.simulator.cluster import PRIME_COUNT
from tests.field.standalone_kernels import combine_residues

_FIRST_NODE = 2001  # Lagrange nodes are above every worker's point.
_REPETITION_COUNT = 2


class Parameters(NamedTuple):
    row_block_count: int
    cluster_size: int
    queue_depth: int
    collusion_threshold: int


class Cluster(NamedTuple):
    indexes: list[int]
    is_first: bool
    product_count: int


class Clustering:
    """Workers that become free at about the same time, and so have similar speeds, form a cluster."""

    def __init__(self, worker_count, product_count, parameters):
        self.task_counts = np.zeros(worker_count, int)
        self._remaining_count, self._parameters = product_count, parameters
        self._is_in_round = np.ones(worker_count, bool)

    def iterate_clusters(self):
        size, threshold = self._parameters.cluster_size, self._parameters.collusion_threshold
        while (
            self._remaining_count
            and (is_free := self.task_counts < self._parameters.queue_depth).sum() >= size
        ):
            is_first = (is_free & ~self._is_in_round).sum() < size
            if is_first:
                self._is_in_round[:] = False
            indexes = np.flatnonzero(is_free & ~self._is_in_round)
            overhead = (2 if is_first else 1) * threshold - 1
            product_count = min((len(indexes) - overhead) // 2, self._remaining_count)
            indexes = indexes[np.argsort(self.task_counts[indexes], kind="stable")][
                : 2 * product_count + overhead
            ]
            self._remaining_count -= product_count
            self._is_in_round[indexes] = True
            self.task_counts[indexes] += 1
            yield Cluster(indexes.tolist(), is_first, product_count)


def predict_time(case, swings, worker_count, parameters):
    (macs_per_second, link_rate, *_), (rows, inner, width) = build_profile(case, 1), case.shape
    height, bytes_per_entry = divide_up(rows, parameters.row_block_count), 1.5 * count_primes(inner << 30)
    stages_s = (
        bytes_per_entry * inner * (height + width) / link_rate,
        PRIME_COUNT * height * inner * width / macs_per_second,
        bytes_per_entry * height * width / link_rate,
    )
    step_count = divide_up(int(1000 * max(stages_s)), 500)
    task_s = max(stages_s) if parameters.queue_depth > 1 else sum(stages_s)
    clustering = Clustering(
        worker_count, case.a_count * case.b_count * parameters.row_block_count, parameters
    )
    free_at, events, now = np.zeros(worker_count), [], 0.0
    while True:
        for indexes, _, _ in clustering.iterate_clusters():
            ends = np.maximum(free_at[indexes], now)
            for _ in range(step_count):
                ends += task_s / step_count * swings.get_slowdowns(ends, indexes)
            free_at[indexes] = ends
            for event in zip(ends.tolist(), indexes, strict=True):
                heapq.heappush(events, event)
        if not events:
            return now
        now, index = heapq.heappop(events)
        clustering.task_counts[index] -= 1


def tune_parameters(case, swings, worker_count, collusion_threshold):
    """Search in hindsight. B is never split: it is the small factor, and each split resends all of A."""
    sizes = [int(fraction * worker_count) for fraction in (0.4, 0.5, 0.67, 0.83, 1.0)]
    grid = itertools.product((1, 2, 4, 9, 18), sizes, (1, 2, 4), [collusion_threshold])
    return min(
        itertools.starmap(Parameters, grid), key=functools.partial(predict_time, case, swings, worker_count)
    )


def build_lagrange_matrix(nodes, points, prime_count):
    """Return the map from a polynomial's values at `nodes` to its values at `points`."""
    exponents = range(len(nodes))
    return multiply(
        build_vandermonde(points, exponents, prime_count),
        build_interpolation_matrix(nodes, exponents, prime_count),
    )


def draw_residues(shape):
    residues = np.empty(shape, np.int16)
    fill_from_key(draw_keys(1), Purpose.MASK, 0, residues.reshape(shape[0], -1))
    return residues


def encode_blocks(side, masks, blocks, lagrange, points, tile_size):
    """`masks` is (primes, T, width, inner), and `blocks` is (d, width, inner)."""
    prime_count, _, width, inner = masks.shape
    residues = np.empty((prime_count, len(blocks) * width, inner), np.int16)
    reduce_integers(blocks.reshape(-1, inner), residues)
    values = np.concatenate([masks, residues.reshape(prime_count, -1, width, inner)], axis=1)
    spec = ShareSpec(
        f"{draw_keys(1).hex()[:32]}-0",
        side,
        (1, 1, 1),
        prime_count,
        width,
        inner,
        min(inner, divide_up(tile_size, width)),
    )
    tiles = [
        multiply_and_pack(
            lagrange,
            np.ascontiguousarray(values[..., start : start + spec.tile_inner]).reshape(*values.shape[:2], -1),
        )
        for start in range(0, inner, spec.tile_inner)
    ]
    return Shares(spec, {point: [tile[row] for tile in tiles] for row, point in enumerate(points)})


def check_products(a_blocks, b_blocks, products):
    """Freivalds' test of one cluster's decoded products, modulo 2**64."""
    vectors = np.random.default_rng().integers(0, PRIMES[0], (b_blocks.shape[1], _REPETITION_COUNT))
    if not np.array_equal(products @ vectors, a_blocks @ (b_blocks.transpose(0, 2, 1) @ vectors)):
        raise RuntimeError("a cluster's products fail Freivalds' test")


async def run_night(master, case, swings, parameters, a_list, b_list):
    """Return the product of each (A index, B index). Blocks of different jobs share a cluster."""
    (rows, inner, width), threshold, block_count = (
        case.shape,
        parameters.collusion_threshold,
        parameters.row_block_count,
    )
    prime_count, height, all_points = (
        count_primes(inner << 30),
        divide_up(rows, block_count),
        sorted(master.workers),
    )
    a_blocks = [
        np.pad(a, ((0, height * block_count - rows), (0, 0))).reshape(-1, height, inner) for a in a_list
    ]
    pending = collections.deque(itertools.product(range(len(a_list)), range(len(b_list)), range(block_count)))
    products = np.empty((len(a_list), len(b_list), block_count, height, width), np.int64)
    clustering, has_free_worker = Clustering(len(all_points), len(pending), parameters), asyncio.Event()
    mask_nodes = list(range(_FIRST_NODE, _FIRST_NODE + threshold))

    async def run_task(index, a, b):
        piece = await master.start_task(all_points[index], a, b)
        master.forget_shares(all_points[index], a, b)
        clustering.task_counts[index] -= 1
        has_free_worker.set()
        return piece

    async def run_cluster(cluster, keys, masks, first_cluster):
        """Return the round's mask products."""
        points = [all_points[index] for index in cluster.indexes]
        nodes = list(range(_FIRST_NODE, _FIRST_NODE + threshold + len(keys)))
        blocks = (
            np.stack([a_blocks[a][block] for a, _, block in keys]),
            np.stack([b_list[b].T for _, b, _ in keys]),
        )
        lagrange, tile_size = (
            build_lagrange_matrix(nodes, points, prime_count),
            get_tile_size(case, prime_count),
        )
        shares = [
            await asyncio.to_thread(encode_blocks, *arguments, lagrange, points, tile_size)
            for arguments in zip("ab", masks, blocks, strict=True)
        ]
        values = np.stack(
            await asyncio.gather(*(run_task(index, *shares) for index in cluster.indexes)), axis=1
        )
        if first_cluster:
            values, points = np.concatenate([values, await first_cluster], axis=1), points + mask_nodes
        decoded = multiply(build_lagrange_matrix(points, nodes, prime_count), values)
        integers = np.empty((len(keys), height, width), np.int64)
        combine_residues(
            np.ascontiguousarray(decoded[:, threshold:]).reshape(prime_count, -1), integers.reshape(-1)
        )
        await asyncio.to_thread(check_products, *blocks, integers)
        products[tuple(zip(*keys, strict=True))] = integers
        return decoded[:, :threshold].copy()

    async with asyncio.TaskGroup() as group:
        while pending:
            has_free_worker.clear()
            for cluster in clustering.iterate_clusters():
                if cluster.is_first:
                    first_cluster = None
                    masks = [
                        draw_residues((prime_count, threshold, length, inner)) for length in (height, width)
                    ]
                keys = [pending.popleft() for _ in range(cluster.product_count)]
                task = group.create_task(run_cluster(cluster, keys, masks, first_cluster))
                first_cluster = first_cluster or task
            await has_free_worker.wait()
    return {key: products[key].reshape(-1, width)[:rows] for key in np.ndindex(products.shape[:2])}
