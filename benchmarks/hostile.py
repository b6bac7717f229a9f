"""Measure privmm on hostile and swinging fleets of real, throttled worker processes.

Usage: python -m benchmarks.hostile {ratios,swings,plot} --help
"""

import argparse

from threadpoolctl import threadpool_limits

from benchmarks.hostile_fleet.plot import plot_schedules
from benchmarks.hostile_fleet.ratios import measure_ratios
from benchmarks.hostile_fleet.scenarios import CASES, NIGHTS, PROCESS_BEHAVIORS, SWING_PERIOD_S
from benchmarks.hostile_fleet.swings import SCHEMES, measure_swings
from privmm.machine import raise_file_limit


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, description, speed=1.0):
        command = commands.add_parser(name, help=description)
        command.set_defaults(function=function)
        command.add_argument("--workers", type=int, default=300, help="T is a tenth of this")
        command.add_argument("--shards", type=int, default=4, help="of each of three coordinators")
        command.add_argument("--repeats", type=int, default=3)
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--speed", type=float, default=speed, help="multiplies the throttled rates")
        command.add_argument("--period", type=float, default=SWING_PERIOD_S, help="seconds between redraws")
        return command

    ratios = add_command("ratios", measure_ratios, "time on a hostile fleet over time on a healthy one", 0.6)
    ratios.add_argument("case", choices=sorted({name.rpartition("/")[0] for name in CASES}))
    ratios.add_argument("--behaviors", nargs="*", choices=PROCESS_BEHAVIORS, default=PROCESS_BEHAVIORS)
    ratios.add_argument(
        "--cold-only", dest="caches", action="store_const", const=["cold"], default=["cold", "cached"]
    )
    ratios.add_argument("--verbose", action="store_true", help="print every run")
    swings = add_command("swings", measure_swings, "a night on a swinging fleet, against the alternatives")
    swings.add_argument("limit", choices=NIGHTS)
    swings.add_argument("--schemes", nargs="+", choices=SCHEMES, default=SCHEMES)
    add_command("plot", plot_schedules, "plot each worker's tasks over time").add_argument("output")
    return parser.parse_args()


if __name__ == "__main__":
    raise_file_limit()
    threadpool_limits(1)  # Idle BLAS threads spin, and would take cores from the cluster.
    options = parse_options()
    options.function(options)
