"""Promise 5 on real processes: thin_uplink.py with a slowed half and a malicious tenth, against all honest.

Other options go to thin_uplink.py, whose default is 100 workers on 1 Gbit/s. That needs about 32 idle cores.

Usage: python -m benchmarks.thin_uplink_ratios [--behaviors NAME...] [--repeats COUNT] [OPTION...]
"""

import argparse
import json
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

from benchmarks.hostile_worker import BEHAVIORS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--behaviors", nargs="+", choices=BEHAVIORS, default=BEHAVIORS)
    parser.add_argument("--repeats", type=int, default=3)
    options, arguments = parser.parse_known_args()
    command = [sys.executable, Path(__file__).with_name("thin_uplink.py"), *arguments]
    durations_s = defaultdict(list)
    for behavior in [None, *options.behaviors] * options.repeats:
        flags = ["--behavior", behavior] if behavior else []
        output = subprocess.run([*command, *flags], check=True, stdout=subprocess.PIPE, text=True).stdout
        print(behavior or "all honest", output.strip(), flush=True)
        durations_s[behavior].append(json.loads(output)["elapsed_s"])
    honest_s = statistics.median(durations_s.pop(None))
    for behavior, values_s in durations_s.items():
        print(behavior, *(f"{value_s / honest_s:.2f}x" for value_s in values_s))


if __name__ == "__main__":
    main()
