"""A fixed split: the same code as privmm, with every stripe's workers chosen before the night starts.

Each stripe goes to `holder_count` workers, in proportion to their starting speeds raised to `exponent`,
and is decoded from the first R. Shares are cached and reused, and 48 stripes are open at once, as in
privmm. Pieces are not checked. The parameters are tuned in hindsight, on the run's own speed swings.
"""

import asyncio
import itertools
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.master import Shares, get_tile_size
from benchmarks.hostile_fleet.scenarios import build_profile
from privmm.coding.decoding import decode_stripe
from privmm.coding.masks import draw_keys
from privmm.coding.parameters import Code, Partition, divide_up
from privmm.coding.sharing import Sharing, Source
from privmm.field.packing import pack_residues
from privmm.field.primes import count_primes
from privmm.protocol.specs import ShareSpec

_WINDOW_STRIPE_COUNT = 48


class Parameters(NamedTuple):
    code: Code
    holder_count: int
    exponent: float


def assign_workers(slowdowns, parameters, a_count):
    """Return the worker indexes of each A. An A is one stripe, so its shares serve all its jobs."""
    weights = (1.0 / slowdowns) ** parameters.exponent
    scales = np.geomspace(0.1, 10, 500)
    scale = scales[np.abs(np.minimum(1, np.outer(scales, weights)).sum(1) - parameters.holder_count).argmin()]
    credits, assignments = np.zeros(len(weights)), []
    for _ in range(a_count):
        credits += np.minimum(1, scale * weights)
        assignments.append(np.argsort(-credits, kind="stable")[: parameters.holder_count])
        credits[assignments[-1]] -= 1
    return assignments


def list_jobs(case):
    """Neighbors have different A, which spreads the open stripes over all workers."""
    return [(a, b) for b in range(case.b_count) for a in range(case.a_count)]


def predict_time(case, swings, parameters):
    code, (macs_per_second, link_rate, *_) = parameters.code, build_profile(case, 1)
    height, inner, width = map(divide_up, case.shape, code.splits)
    assignments = assign_workers(swings.get_slowdowns(0.0), parameters, case.a_count)
    free_at = np.zeros(len(swings.get_slowdowns(0.0)))
    b_use_count = case.a_count * parameters.holder_count / len(free_at)
    residue_count = max(height * width, inner * (height / case.b_count + width / b_use_count))
    task_s = code.prime_count * max(height * inner * width / macs_per_second, 1.5 * residue_count / link_rate)
    closed_at = [0.0] * _WINDOW_STRIPE_COUNT
    for a, _ in list_jobs(case):
        indexes = assignments[a]
        starts = np.maximum(free_at[indexes], sorted(closed_at)[-_WINDOW_STRIPE_COUNT])
        ends = starts + task_s * swings.get_slowdowns(starts, indexes)
        closed_at.append(np.partition(ends, code.recovery_threshold - 1)[code.recovery_threshold - 1])
        free_at[indexes] = np.maximum(free_at[indexes], np.minimum(ends, closed_at[-1]))
    return max(closed_at)


def tune_parameters(case, swings, worker_count, collusion_threshold):
    candidates = set()
    for fraction, columns in itertools.product((0.4, 0.45, 0.5, 0.57, 0.67, 0.8, 0.9, 1.0), (1, 2, 3)):
        rows = (int(fraction * worker_count) + 1) // (columns + 1) - collusion_threshold
        code = Code(rows, 1, columns, *[collusion_threshold] * 2, count_primes(case.shape[1] << 30))
        for slack, exponent in itertools.product((0, 0.1, 0.3, 0.6, 1), (0, 0.5, 1)) if rows > 0 else ():
            recovery = code.recovery_threshold
            candidates.add(Parameters(code, recovery + int(slack * (worker_count - recovery)), exponent))
    return min(candidates, key=lambda parameters: (predict_time(case, swings, parameters), repr(parameters)))


async def run_night(master, case, swings, parameters, a_list, b_list):
    """Return the product of each (A index, B index)."""
    code, points = parameters.code, sorted(master.workers)
    assignments = assign_workers(swings.get_slowdowns(0.0), parameters, case.a_count)
    encoded, window = {}, asyncio.Semaphore(_WINDOW_STRIPE_COUNT)
    prefix = draw_keys(1).hex()[:8]

    def encode_matrix(side, index, values):
        if (side, index) not in encoded:
            bounds = ((0, length) for length in values.shape)
            partition = Partition(code, side, False, *bounds, get_tile_size(case, code.prime_count))
            sharing = Sharing(f"{prefix}{side}{index}", partition, 0, draw_keys(1))
            tiles = [
                sharing.encode_tile(sharing.build_coefficients(Source(0, values), tile), points)
                for tile in range(sharing.tile_count)
            ]
            by_point = {point: [tile[row] for tile in tiles] for row, point in enumerate(points)}
            encoded[side, index] = sharing, Shares(ShareSpec.from_geometry(sharing), by_point)
        return encoded[side, index]

    async def run_job(a_index, b_index):
        async with window:
            a, a_shares = encode_matrix("a", a_index, a_list[a_index])
            b, b_shares = encode_matrix("b", b_index, b_list[b_index].T)
            finished = asyncio.Queue()
            tasks = {
                master.start_task(points[i], a_shares, b_shares): points[i] for i in assignments[a_index]
            }
            for task in tasks:
                task.add_done_callback(finished.put_nowait)
            first = [await finished.get() for _ in range(code.recovery_threshold)]
            for task in tasks:
                task.cancel()
        pieces, product = (
            [pack_residues(task.result()) for task in first],
            np.empty((a.width, b.width), np.int64),
        )
        decode_stripe(a, b, [tasks[task] for task in first], pieces, [product[:, :, None].view(np.uint8)])
        return product

    jobs = list_jobs(case)
    return dict(zip(jobs, await asyncio.gather(*itertools.starmap(run_job, jobs)), strict=True))
