"""`privmm demo`: a small night on a local cluster with dishonest and slow workers."""

import itertools
import time
from typing import TYPE_CHECKING

import click

from privmm.cli.connection import check_fleet_size
from privmm.cli.options import add_option, fleet_options
from privmm.cli.output import format_shape, format_size, print_line
from privmm.errors import PrivmmError

if TYPE_CHECKING:
    from numpy.random import Generator

    from privmm.client import Client
    from privmm.testing.profile import Behavior, WorkerProfile

_LIAR_BEHAVIORS: "tuple[Behavior, ...]" = ("single_entry", "late", "random", "malformed", "replay")
_COHORT_COUNT, _MODEL_COUNT = 3, 4
_SHAPE = (4000, 1000, 100)
_FLEET_MACS_PER_SECOND = 6e9
"""Throttles the fleet below the machine's speed, so that slowed workers differ from the others."""
_SLOWDOWN = 3
_DEADLINE_S = 600.0
_MAX_NIGHT_COUNT = 5


def _create_profiles(worker_count: int, liar_count: int) -> "dict[int, WorkerProfile]":
    """The first workers lie at full speed, and the last half are slowed."""
    from privmm.testing import WorkerProfile

    speed = _FLEET_MACS_PER_SECOND / worker_count
    return {
        index: WorkerProfile(
            macs_per_second=speed / _SLOWDOWN if index >= worker_count - worker_count // 2 else speed,
            behavior=_LIAR_BEHAVIORS[index % len(_LIAR_BEHAVIORS)] if index < liar_count else "honest",
        )
        for index in range(worker_count)
    }


def _run_night(client: "Client", generator: "Generator", cohort_count: int, model_count: int) -> None:
    import numpy as np

    started_at = time.monotonic()
    cohorts = [generator.integers(-(2**15), 2**15, _SHAPE[:2], np.int16) for _ in range(cohort_count)]
    models = [generator.integers(-(2**15), 2**15, _SHAPE[1:], np.int16) for _ in range(model_count)]
    jobs = client.submit_grid(map(client.upload, cohorts), map(client.upload, models), deadline_s=_DEADLINE_S)
    for job, (cohort, model) in zip(jobs, itertools.product(cohorts, models), strict=True):
        # Every partial sum is below 2**53, so the float64 product is exact.
        expected = (cohort.astype(np.float64) @ model.astype(np.float64)).astype(np.int64)
        if not np.array_equal(job.result(), expected):
            raise PrivmmError(f"the product of job {job.id} differs from NumPy's")
    statuses = [job.get_status() for job in jobs]
    peer_bytes = sum(status.peer_bytes for status in statuses)
    print_line(
        f"{len(jobs)} int16 products of {format_shape(_SHAPE)} took {time.monotonic() - started_at:.1f} s, "
        "and each equals NumPy's exactly."
    )
    print_line(
        f"Pieces: {sum(status.accepted_piece_count for status in statuses)} accepted, "
        f"{sum(status.rejected_piece_count for status in statuses)} rejected. Traffic with workers: "
        f"{format_size(sum(status.sent_bytes + status.received_bytes for status in statuses))}"
        + (f", and {format_size(peer_bytes)} between them." if peer_bytes else ".")
    )


def _get_excluded_names(client: "Client") -> set[str]:
    return {worker.name for worker in client.list_workers() if worker.state == "excluded"}


@click.command("demo")
@fleet_options
@add_option("--seed", type=click.IntRange(min=0), default=0, help="Seed of the inputs. Masks have no seed.")
def run_demo(
    workers: int | None, collusion_threshold: int | None, coordinators: int | None, seed: int
) -> None:
    """Run and check a small night on a local cluster.

    A tenth of the workers lie and half are slowed. The last products take the peer paths. The exit
    status is 0 only if every product equals NumPy's, and the excluded workers are exactly the liars.
    """
    import numpy as np

    from privmm.deploy.local.cluster import LocalCluster
    from privmm.machine import count_cores

    if workers is None:
        workers = 10 * collusion_threshold if collusion_threshold else min(60, max(20, 2 * count_cores()))
    collusion_threshold = collusion_threshold or max(1, workers // 10)
    check_fleet_size(workers, collusion_threshold)
    liar_count = min(max(1, workers // 10), workers - 2 * collusion_threshold - 1)
    print_line(
        f"Starting {workers} workers: {liar_count} lie, {workers // 2} are slowed {_SLOWDOWN}x, "
        f"and any {collusion_threshold} may collude."
    )
    started_at = time.monotonic()
    profiles = _create_profiles(workers, liar_count)
    with LocalCluster(workers, collusion_threshold, coordinators, worker_profiles=profiles) as cluster:
        print_line(f"The cluster is ready after {time.monotonic() - started_at:.1f} s.")
        client, generator = cluster.connect(), np.random.default_rng(seed)
        liar_names = {worker.name for worker in cluster.workers[:liar_count]}
        # A liar can be caught only once one of its bad pieces is among the first to arrive.
        for _ in range(_MAX_NIGHT_COUNT):
            _run_night(client, generator, _COHORT_COUNT, _MODEL_COUNT)
            if liar_names <= _get_excluded_names(client):
                break
        print_line(
            "Now the workers deal the shares and collect the pieces, as they would behind a thin uplink."
        )
        client.set_policy(data_path="peers")
        _run_night(client, generator, 1, 2)
        excluded_names = _get_excluded_names(client)
    if excluded_names != liar_names:
        raise PrivmmError(
            f"liars that were not excluded: {sorted(liar_names - excluded_names)}; "
            f"honest workers that were excluded: {sorted(excluded_names - liar_names)}"
        )
    print_line(f"Excluded: all {liar_count} liars, and none of the {workers - liar_count} honest workers.")
    print_line("The demo passed.")
