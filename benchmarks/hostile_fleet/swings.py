"""A night on a fleet whose speeds are redrawn throughout, under privmm and under each alternative."""

import contextlib
import threading
import time

import numpy as np
import uvloop

from benchmarks.alternatives import fixed_split, srpm3
from benchmarks.alternatives.master import Master
from benchmarks.hostile_fleet.runs import (
    Run,
    build_profile,
    check_product,
    draw_inputs,
    run_grid,
    start_cluster,
)
from benchmarks.hostile_fleet.scenarios import NIGHTS, Swings

ALTERNATIVES = {"fixed_split": fixed_split, "srpm3": srpm3}
SCHEMES = ("privmm", *ALTERNATIVES)


def build_swings(options, seed):
    return Swings(options.workers, seed, options.period / options.speed)


@contextlib.contextmanager
def apply_swings(cluster, case, swings, trace_directory):
    stop = threading.Event()

    def set_profiles(slowdowns, indexes):
        for index in indexes:
            cluster.workers[index].set_profile(
                build_profile(case, slowdowns[index], "honest", trace_directory)
            )

    def follow_swings(slowdowns):
        started_at = time.monotonic()
        while not stop.wait(0.05):
            previous, slowdowns = slowdowns, swings.get_slowdowns(time.monotonic() - started_at)
            set_profiles(slowdowns, np.flatnonzero(slowdowns != previous))

    set_profiles(swings.get_slowdowns(0.0), range(len(cluster.workers)))
    thread = threading.Thread(target=follow_swings, args=[swings.get_slowdowns(0.0)])
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def run_privmm(options, case, swings, inputs, trace_directory):
    with start_cluster(options, case) as cluster:
        client = cluster.connect()
        matrices = [[client.upload(values) for values in side] for side in inputs]
        with apply_swings(cluster, case, swings, trace_directory):
            return run_grid(client, inputs, matrices)


async def run_alternative(scheme, options, case, swings, inputs, trace_directory):
    parameters = scheme.tune_parameters(case, swings, options.workers, options.workers // 10)
    with start_cluster(options, case, coordinator_count=1) as cluster:
        master = Master()
        async with master.replace_coordinator(cluster):
            with apply_swings(cluster, case, swings, trace_directory):
                started_at, cpu_s = time.monotonic(), time.thread_time()
                products = await scheme.run_night(master, case, swings, parameters, *inputs)
                duration_s, cpu_s = time.monotonic() - started_at, time.thread_time() - cpu_s
    for a, b in np.ndindex(case.a_count, case.b_count):
        check_product(inputs[0][a], inputs[1][b], products[a, b])
    values = [getattr(value, "splits", value) for value in parameters]
    return Run(
        started_at, duration_s, master.traffic_bytes, f"{values}, event loop {cpu_s / duration_s:.0%} busy"
    )


def run_night(options, scheme, case, seed, trace_directory=None):
    """All schemes get the same inputs and the same swings for one `seed`."""
    arguments = options, case, build_swings(options, seed), draw_inputs(case, seed), trace_directory
    return (
        run_privmm(*arguments)
        if scheme == "privmm"
        else uvloop.run(run_alternative(ALTERNATIVES[scheme], *arguments))
    )


def measure_swings(options):
    case = NIGHTS[options.limit].scale_rates(options.speed)
    for seed in range(options.seed, options.seed + options.repeats):
        for scheme in options.schemes:
            run = run_night(options, scheme, case, seed)
            line = f"{scheme}, seed {seed}: {run.duration_s:.1f} s, {run.traffic_bytes / 1e6:.0f} MB"
            if run.used_mac_count and case.macs_per_second:
                capacity = build_swings(options, seed).integrate_speed(run.duration_s) * case.macs_per_second
                line += f", {run.used_mac_count / capacity:.1%} of capacity used"
            print(f"{line}; {run.description}", flush=True)
