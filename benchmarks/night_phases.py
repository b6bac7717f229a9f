"""Show where the time of a night on separate machines went: each phase's tail, and what machines did.

Usage: python -m benchmarks.night_phases DIRECTORY...
Each directory is one machine's. It has `machine.jsonl` from `benchmarks.machine_monitor`, and either
`events.jsonl` from `benchmarks.night` or the `worker-*.jsonl` of `benchmarks.remote_worker`.
"""

import argparse
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.common.json_lines import read_lines

LAST_COUNT = 4


def select_lines(lines, start, stop):
    return [line for line in lines if start < line["time"] <= stop]


def format_fractions(totals):
    return ", ".join(f"{key} {value / totals.total():.0%}" for key, value in totals.most_common() if value)


def split_cpu(machines, start, stop):
    """Return the machines' core-seconds by kind. The time in system calls counts as the network's."""
    totals = Counter()
    for samples in machines:
        times = [sample["time"] for sample in samples]
        states = {
            state: np.ptp(np.interp([start, stop], times, [sample["cpu_s"][state] for sample in samples]))
            for state in ("user", "nice", "system", "irq", "softirq", "steal", "idle", "iowait")
        }
        user_s = {}
        for sample in samples:
            for pid, (command, _, seconds, _) in sample["processes"].items():
                user_s.setdefault((pid, command), []).append((sample["time"], seconds))
        listed_s = sum(np.ptp(np.interp([start, stop], *zip(*rows, strict=True))) for rows in user_s.values())
        totals.update(idle=states.pop("idle"), disk=states.pop("iowait"), stolen=states.pop("steal"))
        totals.update({"computing": listed_s, "network and kernel": sum(states.values()) - listed_s})
    return totals


def find_model_times(workers, size_bytes):
    """Return when each worker had received `size_bytes` of shares of B, if it ever had."""
    totals = {
        name: np.cumsum([line["counts"].get("b_bytes", 0) for line in lines])
        for name, lines in workers.items()
    }
    return {
        name: workers[name][np.searchsorted(values, size_bytes)]["time"]
        for name, values in totals.items()
        if values[-1] >= size_bytes
    }


def print_activity(coordinators, worker_machines, workers, start, stop):
    print(f"  coordinators' cores: {format_fractions(split_cpu(coordinators.values(), start, stop))}")
    print(f"  workers' cores: {format_fractions(split_cpu(worker_machines, start, stop))}")
    lines = [line for trace in workers.values() for line in select_lines(trace, start, stop)]
    seconds = sum((Counter(line["seconds"]) for line in lines), Counter())
    print(f"  workers' task slots: {format_fractions(seconds)}")
    task_count = sum(len(line["task_ms"]) for line in lines)
    cancelled_count = sum(line["counts"].get("cancelled_tasks", 0) for line in lines)
    print(f"  {task_count} tasks, of which {cancelled_count} were cancelled while they ran")


def describe_machine(samples, trace, start, stop):
    text = format_fractions(split_cpu([samples], start, stop))
    if durations_ms := [value for line in trace or [] for value in line["task_ms"]]:
        text += f"; joined at {trace[0]['time'] - start:.0f} s"
        text += f"; p10 of its tasks {np.percentile(durations_ms, 10):.0f} ms"
    return text


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--liars", type=int, default=30, help="workers of a lower index are left out")
    parser.add_argument("--model-bytes", type=float, default=9.6e9, help="of a worker's shares of all models")
    arguments = parser.parse_args()
    parts, workers, machines = {}, {}, {}
    for directory in arguments.directories:
        samples = read_lines(directory / "machine.jsonl")
        if (path := directory / "events.jsonl").exists():
            parts[directory.name], machines[directory.name] = read_lines(path), samples
        for path in directory.glob("worker-*.jsonl"):
            if int(path.stem.removeprefix("worker-")) >= arguments.liars:
                workers[path.stem], machines[path.stem] = read_lines(path), samples
    coordinators = {name: machines[name] for name in parts}
    worker_machines = list({id(machines[name]): machines[name] for name in workers}.values())
    started_at = min(lines[0]["started_at"] for lines in parts.values())

    def get_part_times(select, key):
        return {name: started_at + select(job[key] for job in lines[1:]) for name, lines in parts.items()}

    phases = {
        "parts submit their first job": get_part_times(min, "submitted_s"),
        "workers hold every model": find_model_times(workers, arguments.model_bytes),
        "workers end their last task": {
            name: max(line["time"] for line in lines if line["task_ms"]) for name, lines in workers.items()
        },
        "parts have their last product": get_part_times(max, "downloaded_s"),
    }
    start = started_at
    for label, times in phases.items():
        half, most, last = np.percentile(list(times.values()), [50, 90, 100], method="inverted_cdf")
        offsets_s = np.array([half, most, last]) - started_at
        print("{}, of {}: half {:.0f} s, 90% {:.0f} s, last {:.0f} s".format(label, len(times), *offsets_s))
        if most > start:
            print_activity(coordinators, worker_machines, workers, start, most)
        for name in sorted(times, key=times.get)[-LAST_COUNT:]:
            text = describe_machine(machines[name], workers.get(name), started_at, times[name])
            print(f"  {name} at {times[name] - started_at:.0f} s: {text}")
        start = max(start, most)
    jobs = [job for lines in parts.values() for job in lines[1:]]
    for label, values in {
        "a task, ms": [value for lines in workers.values() for line in lines for value in line["task_ms"]],
        "a job from its submission, s": [job["downloaded_s"] - job["submitted_s"] for job in jobs],
        "a product's download, s": [job["downloaded_s"] - job["finished_s"] for job in jobs],
    }.items():
        print(
            f"{label}: " + "p10 {:.0f}, p50 {:.0f}, p99 {:.0f}".format(*np.percentile(values, [10, 50, 99]))
        )


if __name__ == "__main__":
    main()
