"""Print this machine's processor, network, disk and memory counters as JSON lines, until it is ended.

Usage: python -m benchmarks.machine_monitor [--period-s 5] > machine.jsonl
"""

import argparse
import contextlib
import json
import os
import re
import time

import psutil


def list_processes(pattern):
    """Return the command, resident bytes and CPU-seconds of each process that matches `pattern`."""
    processes = {}
    for process in psutil.process_iter():
        with contextlib.suppress(psutil.Error):
            if re.search(pattern, command := " ".join(process.cmdline())) and process.pid != os.getpid():
                times = process.cpu_times()
                processes[process.pid] = [command[:120], process.memory_info().rss, times.user, times.system]
    return processes


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--period-s", type=float, default=5)
    parser.add_argument("--pattern", default="privmm", help="a regular expression for the commands to list")
    parser.add_argument("--directory", default=".", help="on the disk to report")
    arguments = parser.parse_args()
    while True:
        disk = psutil.disk_io_counters()
        sample = {
            "time": time.time(),
            "cpu_s": psutil.cpu_times()._asdict(),
            "network_bytes": {
                name: [counters.bytes_recv, counters.bytes_sent]
                for name, counters in psutil.net_io_counters(pernic=True).items()
            },
            "disk_bytes": [disk.read_bytes, disk.write_bytes, psutil.disk_usage(arguments.directory).free],
            "available_bytes": psutil.virtual_memory().available,
            "processes": list_processes(arguments.pattern),
        }
        print(json.dumps(sample), flush=True)
        time.sleep(arguments.period_s - time.time() % arguments.period_s)


if __name__ == "__main__":
    main()
