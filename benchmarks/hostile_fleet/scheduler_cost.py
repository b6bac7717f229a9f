"""Print the scheduler's CPU use in the simulated full-size night, by the length of the queue.

Usage: python -m benchmarks.hostile_fleet.scheduler_cost --help
"""

import argparse

from benchmarks.hostile_fleet.scenarios import CASES, build_jobs, build_profile
from privmm.testing.simulator.cluster import Settings, SimulatedCluster


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=3000, help="T is a tenth of this")
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--tasks", type=int, default=200_000, help="to skip, and then as many to measure")
    parser.add_argument("--nights", type=int, nargs="+", default=[1, 20], help="queued at once")
    options = parser.parse_args()
    for night_count in options.nights:
        case = CASES["full/100/cold"]._replace(a_count=10, b_count=40)
        settings = Settings(options.workers // 10, options.shards)
        cluster = SimulatedCluster(settings, [build_profile(case, 1)] * options.workers)
        for night in range(night_count):
            jobs = build_jobs(case)
            cluster.submit_jobs([job._replace(a_id=f"{job.a_id}.{night}") for job in jobs])
        samples = []
        for stop in options.tasks, 2 * options.tasks:
            while cluster.task_count < stop:
                cluster.run_for(0.1)
            samples.append((cluster.clock.now, cluster.scheduler_cpu_s, cluster.task_count))
        duration_s, cpu_s, task_count = (last - first for first, last in zip(*samples, strict=True))
        layout, estimate, *_ = cluster.choices["0"]
        print(
            f"{400 * night_count} jobs, {layout.code.splits} x {layout.block_count}, {estimate.limit}: "
            f"{task_count / duration_s:.0f} tasks/s, {cpu_s / duration_s:.2f} cores, "
            f"{1e6 * cpu_s / task_count:.0f} us a task",
            flush=True,
        )


if __name__ == "__main__":
    main()
