"""Run the scheduler in simulated time.

Usage: python -m benchmarks.simulation {ratios,night} --help
"""

import argparse
import itertools
import re
from concurrent.futures import ProcessPoolExecutor

from benchmarks.hostile_fleet.night import FLEETS, MEASURED_RUN, Night, describe_night
from benchmarks.hostile_fleet.scenarios import CASES, SIMULATED_BEHAVIORS, force_splits, simulate_case
from privmm.testing.simulator.cluster import Settings


def get_case(options, name):
    """The rates of a case are for 300 workers. Other fleets get the same total."""
    return CASES[name].scale_rates(300 / options.workers)


def measure_run(options, key):
    name, behavior, seed = key
    settings = Settings(options.workers // 10, options.shards)
    with force_splits(options.splits):
        duration_s, cluster = simulate_case(
            settings, options.workers, get_case(options, name), behavior, seed
        )
    layout, estimate, *_ = list(cluster.choices.values())[-1]
    return (
        duration_s,
        cluster.totals.sent_bytes + cluster.totals.received_bytes,
        f"{layout.code.splits} x {layout.block_count}, {estimate.limit}",
    )


def print_ratios(options, pool):
    names, seeds = [name for name in CASES if re.search(options.cases, name)], range(options.repeats)
    keys = list(itertools.product(names, ("honest", *options.behaviors), seeds))
    runs = dict(zip(keys, pool.map(measure_run, itertools.repeat(options), keys), strict=True))
    for name in names:
        case, healthy_s = get_case(options, name), [runs[name, "honest", seed][0] for seed in seeds]
        _, size_bytes, plan = runs[name, "honest", 0]
        line = f"{name}: {plan}, {max(healthy_s):.2f} s, {size_bytes / 1e6:.0f} MB"
        if case.macs_per_second and not case.large_percent:
            line += f", useful {case.mac_count / max(healthy_s) / options.workers / case.macs_per_second:.3f}"
        ratios = {
            item: max(runs[name, item, seed][0] for seed in seeds) / min(healthy_s)
            for item in options.behaviors
        }
        print(
            f"{line}, worst {max(ratios.values()):.2f};", ", ".join(f"{k} {v:.2f}" for k, v in ratios.items())
        )


def print_nights(options, pool):
    changes = {name: value for name, value in vars(options).items() if name in Night._fields and value}
    night = (MEASURED_RUN if options.measured else Night())._replace(**changes)
    nights = [
        night._replace(splits=splits, fleet=fleet)
        for splits in options.codes or [night.splits]
        for fleet in options.fleets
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
    add("--behaviors", nargs="+", choices=SIMULATED_BEHAVIORS, default=SIMULATED_BEHAVIORS)
    add("--repeats", type=int, default=10)
    add("--workers", type=int, default=300, help="T is a tenth of this")
    add("--shards", type=int, default=12)
    add("--splits", type=parse_triple, help="K,P,L in place of the planner's choice")

    night = commands.add_parser("night", help=f"time and traffic of a night. The defaults are {Night()}")
    night.set_defaults(function=print_nights)
    add = night.add_argument
    add("--measured", action="store_true", help="start from the settings of the real 706 s run")
    add("--cohorts", dest="cohort_count", type=int)
    add("--models", dest="model_count", type=int)
    add("--shape", type=parse_triple, help="rows,inner,columns")
    add("--splits", dest="codes", type=parse_triple, nargs="+", help="each K,P,L in place of the planner's")
    add("--fleets", nargs="+", choices=FLEETS, default=FLEETS[:1])
    add("--group-size", type=int, help="cohorts that are submitted together")
    add("--window", type=int, help="groups on the cluster at once")
    add("--clients", dest="client_count", type=int)
    add("--client-bytes-per-second", type=float)
    add("--link-factor", type=float, help="multiplies the coordinators' rates")
    add("--workers", dest="worker_count", type=int, help="T is a tenth of this")
    add("--loss-at-s", type=float, help="when a further tenth of the fleet vanishes")
    add("--seed", type=int)
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_options()
    with ProcessPoolExecutor(options.processes) as pool:
        options.function(options, pool)
