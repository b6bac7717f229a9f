"""Run the scheduler in simulated time.

Usage: python -m benchmarks.simulation {ratios,night} --help
"""

import argparse
import functools
import gc
import logging
import math
import re
from concurrent.futures import ProcessPoolExecutor

from benchmarks.hostile_fleet.night import (
    FLEETS,
    MEASURED_RUN,
    SHARED_CORES,
    THIN_UPLINK,
    Night,
    describe_night,
)
from benchmarks.hostile_fleet.scenarios import (
    CASES,
    HEADROOMS,
    PEER_BEHAVIORS,
    SIMULATED_BEHAVIORS,
    force_splits,
    limit_coordinators,
    simulate_case,
)
from privmm.testing.simulator.cluster import Settings


def get_case(options, name):
    """The rates of a case are for 300 workers. Other fleets get the same total."""
    return CASES[name].scale_rates(300 / options.workers)


def get_settings(options, name, headroom):
    settings = Settings(options.workers // 10, options.shards)
    return limit_coordinators(settings, options.workers, get_case(options, name), headroom)


def measure_run(options, name, settings, behavior, seed):
    with force_splits(options.splits):
        duration_s, cluster = simulate_case(
            settings, options.workers, get_case(options, name), behavior, seed
        )
    layout, estimate, *_ = list(cluster.choices.values())[-1]
    plan = f"{layout.code.splits} x {layout.block_count}, {estimate.limit}"
    return duration_s, cluster.totals.sent_bytes + cluster.totals.received_bytes, plan


def print_ratios(options, pool):
    rows = [
        (name, headroom) for name in CASES if re.search(options.cases, name) for headroom in options.headrooms
    ]
    settings = pool.map(functools.partial(get_settings, options), *zip(*rows, strict=True))
    futures = [
        {
            behavior: [
                pool.submit(measure_run, options, name, row_settings, behavior, seed)
                for seed in range(options.repeats)
            ]
            for behavior in ("honest", *options.behaviors)
        }
        for (name, _), row_settings in zip(rows, settings, strict=True)
    ]
    for (name, headroom), runs in zip(rows, futures, strict=True):
        times_s = {behavior: [future.result()[0] for future in items] for behavior, items in runs.items()}
        case, healthy_s = get_case(options, name), times_s.pop("honest")
        _, size_bytes, plan = runs["honest"][0].result()
        line = f"{name}, headroom {headroom}: {plan}, {max(healthy_s):.2f} s, {size_bytes / 1e6:.0f} MB"
        if case.macs_per_second and not case.large_percent:
            line += f", useful {case.mac_count / max(healthy_s) / options.workers / case.macs_per_second:.3f}"
        ratios = sorted(((max(items) / min(healthy_s), key) for key, items in times_s.items()), reverse=True)
        verdict = "MISS" if ratios[0][0] > 2 else "ok"
        print(f"{line}; {verdict}:", ", ".join(f"{key} {ratio:.2f}" for ratio, key in ratios), flush=True)


def print_nights(options, pool):
    changes = {
        name: value for name, value in vars(options).items() if name in Night._fields and value is not None
    }
    night = options.preset._replace(**changes)
    night = night.scale_down(options.divisor) if options.divisor else night
    nights = [
        night._replace(splits=splits, fleet=fleet, behavior=behavior)
        for splits in options.codes or [night.splits]
        for fleet in options.fleets
        for behavior in (["honest"] if fleet == "healthy" else options.behaviors)
    ]
    for description in pool.map(describe_night, nights):
        print(description, flush=True)


def parse_triple(text):
    return tuple(map(int, text.split(",")))


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int)
    commands = parser.add_subparsers(required=True)

    ratios = commands.add_parser("ratios", help="the slowest hostile run over the fastest healthy one")
    ratios.set_defaults(function=print_ratios)
    add = ratios.add_argument
    add("--cases", default="", help=f"a regular expression that selects from {list(CASES)}")
    add("--behaviors", nargs="+", choices=SIMULATED_BEHAVIORS + PEER_BEHAVIORS, default=SIMULATED_BEHAVIORS)
    add(
        "--headrooms",
        type=float,
        nargs="+",
        default=[math.inf],
        help=f"the coordinators' links over a healthy fleet's unlimited traffic, such as {HEADROOMS}",
    )
    add("--repeats", type=int, default=10)
    add("--workers", type=int, default=300, help="T is a tenth of this")
    add("--shards", type=int, default=12)
    add("--splits", type=parse_triple, help="K,P,L in place of the planner's choice")

    night = commands.add_parser("night", help=f"time and traffic of a night. The defaults are {Night()}")
    add = night.add_argument
    for flag, preset, name in (
        ("--measured", MEASURED_RUN, "the real 706 s run"),
        ("--shared-cores", SHARED_CORES, "the night on six trusted machines of four cores"),
        ("--thin-uplink", THIN_UPLINK, "benchmarks/thin_uplink.py"),
    ):
        add(
            flag, dest="preset", action="store_const", const=preset, help=f"start from the settings of {name}"
        )
    add("--cohorts", dest="cohort_count", type=int)
    add("--models", dest="model_count", type=int)
    add("--shape", type=parse_triple, help="rows,inner,columns")
    add("--splits", dest="codes", type=parse_triple, nargs="+", help="each K,P,L in place of the planner's")
    add("--fleets", nargs="+", choices=FLEETS, default=FLEETS[:1])
    add("--group-size", type=int, help="cohorts that are submitted together")
    add("--window", type=int, help="groups on the cluster at once")
    add("--clients", dest="client_count", type=int)
    add("--client-bytes-per-second", type=float)
    add("--local-clients", dest="has_local_clients", action="store_true", default=None)
    add("--link-factor", type=float, help="multiplies the coordinators' rates")
    add("--workers", dest="worker_count", type=int, help="T is a tenth of this")
    add("--loss-at-s", type=float, help="when a further tenth of the fleet vanishes")
    add("--failover-at-s", type=float, help="when the leader's machine loses power for a minute")
    add("--replacement-at-s", type=float, help="when a thirtieth of the fleet is replaced")
    add("--acknowledgement-delay-s", type=float, help="of a tile, beyond the minimum round trip")
    add("--reported-link-bytes-per-second", type=float, help="by the workers; 0 is the true rate")
    add("--route-bytes-per-second", type=float, help="from one coordinator's machine to another")
    add("--shard-slowdown", type=float, help="a shard's CPU time over that of the cost model")
    add("--disk-bytes", type=int, help="of each worker, counted as int16 shares")
    add("--worker-cpu-s-per-gb", type=float, help="for the bytes that a worker sends or receives")
    add("--threads", dest="thread_count", type=int, help="of each worker")
    add("--collusion-threshold", type=int)
    add("--behaviors", nargs="+", choices=SIMULATED_BEHAVIORS + PEER_BEHAVIORS, default=["random"])
    add("--data-path", choices=["auto", "direct", "peers", "dealt", "collected"])
    add("--replaced-fraction", type=float, help="of the fleet, by new identities, evenly over the jobs")
    add(
        "--simulate-pulls",
        dest="is_dealing_coarse",
        action="store_const",
        const=False,
        help="needed for bad dealers",
    )
    add("--simulated-jobs", dest="simulated_job_count", type=int, help="the rest are extrapolated")
    add("--tile-factor", type=int, help="larger tiles are faster to simulate")
    add("--core-speeds", type=float, nargs=6, help="of each coordinator's machine")
    add("--report-period-s", type=float, help="log the progress and the coordinators' load this often")
    add("--scale-down", dest="divisor", type=int, help="a divisor of K, such as 6 for --shared-cores")
    add("--seed", type=int)
    night.set_defaults(function=print_nights, preset=Night())
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_options()
    logging.basicConfig(format="%(message)s")
    logging.getLogger("benchmarks").setLevel(logging.INFO)
    gc.set_threshold(100_000)
    with ProcessPoolExecutor(options.processes) as pool:
        options.function(options, pool)
