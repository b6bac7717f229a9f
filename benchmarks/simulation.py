"""Print the promised ratios in simulated time: the slowest hostile run over the fastest healthy one.

Usage: python -m benchmarks.simulation --help
"""

import argparse
import itertools
import re
from concurrent.futures import ProcessPoolExecutor

from benchmarks.hostile_fleet.scenarios import CASES, SIMULATED_BEHAVIORS, simulate_case
from privmm.coding.parameters import Code
from privmm.planning import planner
from privmm.testing.simulator.cluster import PRIME_COUNT, Settings


def get_case(options, name):
    """The rates of a case are for 300 workers. Other fleets get the same total."""
    return CASES[name].scale_rates(300 / options.workers)


def measure_run(options, key):
    name, behavior, seed = key
    settings = Settings(options.workers // 10, options.shards)
    if options.splits:
        code = Code(*options.splits, settings.collusion_threshold, settings.collusion_threshold, PRIME_COUNT)
        planner._iterate_codes = lambda transposed, *_: [] if transposed else [code]
    duration_s, cluster = simulate_case(settings, options.workers, get_case(options, name), behavior, seed)
    layout, estimate, *_ = list(cluster.choices.values())[-1]
    return (
        duration_s,
        cluster.totals.sent_bytes + cluster.totals.received_bytes,
        f"{layout.code.splits} x {layout.block_count}, {estimate.limit}",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", default="", help=f"a regular expression that selects from {list(CASES)}")
    parser.add_argument("--behaviors", nargs="+", choices=SIMULATED_BEHAVIORS, default=SIMULATED_BEHAVIORS)
    parser.add_argument("--repeats", type=int, default=10)
    parser.add_argument("--workers", type=int, default=300, help="T is a tenth of this")
    parser.add_argument("--shards", type=int, default=12)
    parser.add_argument("--splits", type=int, nargs=3, help="K, P and L, in place of the planner's choice")
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    names, seeds = [name for name in CASES if re.search(options.cases, name)], range(options.repeats)
    keys = list(itertools.product(names, ("honest", *options.behaviors), seeds))
    with ProcessPoolExecutor(options.processes) as pool:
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


if __name__ == "__main__":
    main()
