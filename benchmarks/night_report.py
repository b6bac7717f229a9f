"""Summarize a night on separate machines from the files that it left, and plot its progress.

Usage: python -m benchmarks.night_report --help
"""

import argparse
from collections import Counter
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

from benchmarks.common.json_lines import read_lines

RATE_WINDOW_S = 60
PROCESS_KINDS = ("shard", "scheduler", "coordinator run", "benchmarks.night", "etcd")


def integrate_traffic(samples, interface, times):
    """Return a machine's received and sent bytes from times[0] to each of `times`."""
    counters = np.array([sample["network_bytes"][interface] for sample in samples])
    sample_times = [sample["time"] for sample in samples]
    totals = np.array([np.interp(times, sample_times, column) for column in counters.T])
    return totals - totals[:, :1]


def sum_cpu(samples, start, stop):
    """Return a machine's CPU-seconds by kind. Each listed process is counted up to its last sample."""
    first, last = {}, {}
    for sample in (sample for sample in samples if sample["time"] <= stop):
        for pid, (command, _, user_s, system_s) in sample["processes"].items():
            last[pid, command] = user_s + system_s
            if sample["time"] <= start:
                first[pid, command] = user_s + system_s
    totals, times = Counter(), [sample["time"] for sample in samples]
    for (pid, command), seconds in last.items():
        kind = next((kind for kind in PROCESS_KINDS if kind in command), "other listed processes")
        totals[kind] += seconds - first.get((pid, command), 0)
    states = {
        state: np.ptp(np.interp([start, stop], times, [sample["cpu_s"][state] for sample in samples]))
        for state in ("user", "nice", "system", "irq", "softirq", "steal", "idle", "iowait")
    }
    idle_s, stolen_s = states.pop("idle") + states.pop("iowait"), states.pop("steal")
    unlisted_s = sum(states.values()) - totals.total()
    return totals + Counter({"kernel and unlisted processes": unlisted_s, "stolen": stolen_s, "idle": idle_s})


def plot_progress(path, finish_times_s, times_s, traffic, marks):
    figure, (jobs_axes, links_axes) = plt.subplots(2, sharex=True, figsize=(9, 6), layout="constrained")
    jobs_axes.step(finish_times_s / 60, np.arange(len(finish_times_s)) + 1, where="post")
    jobs_axes.set_ylabel("Finished jobs")
    rates = np.diff(traffic) / np.diff(times_s) / 1e9
    links_axes.stackplot(times_s[1:] / 60, rates, labels=["Inbound", "Outbound"], step="pre", alpha=0.7)
    links_axes.set(xlabel="Minutes from the first upload", ylabel="All coordinators, GB/s")
    links_axes.legend(loc="lower center")
    for time_s, label in marks:
        for axes in jobs_axes, links_axes:
            axes.axvline(float(time_s) / 60, color="black", linestyle=":")
        jobs_axes.text(
            float(time_s) / 60, len(finish_times_s), f"{label} ", ha="right", va="top", rotation=90
        )
    figure.savefig(path, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--events", type=Path, nargs="+", required=True, help="from benchmarks.night, one for each client")
    add("--machines", type=Path, nargs="+", required=True, help="from each coordinator's machine_monitor")
    add("--interface", default="eth0")
    add("--mark", nargs=2, action="append", default=[], metavar=("SECONDS", "LABEL"))
    add("--plot", type=Path)
    arguments = parser.parse_args()
    parts = [read_lines(path) for path in arguments.events]
    started_at = min(part[0]["started_at"] for part in parts)
    events = {tuple(event["names"]): event for part in parts for event in part[1:]}.values()
    finish_times_s = np.sort([event["downloaded_s"] for event in events])
    elapsed_s, job_count = finish_times_s[-1], len(events)
    times_s = np.linspace(0, elapsed_s, round(elapsed_s / RATE_WINDOW_S) + 1)
    machines = [read_lines(path) for path in arguments.machines]
    times = started_at + times_s
    traffic = sum(integrate_traffic(samples, arguments.interface, times) for samples in machines)
    cpu_s = sum((sum_cpu(samples, times[0], times[-1]) for samples in machines), Counter())
    processes = (item for samples in machines for sample in samples for item in sample["processes"].values())
    print(f"{job_count} jobs in {elapsed_s:.0f} s ({elapsed_s / 60:.1f} minutes)")
    print(
        "GB a job on the coordinators' links: {:.2f} in, {:.2f} out".format(*traffic[:, -1] / job_count / 1e9)
    )
    print(f"mean rate: {traffic[:, -1].sum() / elapsed_s / 1e9:.2f} GB/s")
    for key, label in ("sent_bytes", "shares"), ("received_bytes", "pieces"), ("peer_bytes", "peer traffic"):
        print(f"GB of {label} a job: {sum(event[key] for event in events) / job_count / 1e9:.2f}")
    for kind, seconds in cpu_s.most_common():
        print(f"CPU a job, {kind}: {seconds / job_count:.1f} s")
    print(f"largest process: {max(item[1] for item in processes) / 2**30:.2f} GiB")
    print(f"longest gap between two finished jobs: {np.diff(finish_times_s).max():.0f} s")
    if arguments.plot:
        plot_progress(arguments.plot, finish_times_s, times_s, traffic, arguments.mark)


if __name__ == "__main__":
    main()
