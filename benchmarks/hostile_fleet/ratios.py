"""Time on a fleet with a tenth malicious and half slowed 3x, over time on the healthy fleet."""

import collections
import itertools
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from benchmarks.hostile_fleet.runs import Run, build_profile, draw_inputs, run_grid, start_cluster
from benchmarks.hostile_fleet.scenarios import CASES, list_fleet
from privmm.testing.profile import load_trace

_SETTLE_S = 0.7
_HONEST_ANSWER_BEHAVIORS = ("honest", "stall", "misreport")


class HostileRun(NamedTuple):
    run: Run
    trace: dict
    fleet: list

    @property
    def exclusion_delay_s(self):
        """The longest time from a worker's first wrong piece to the last task that it was granted."""
        delays_s = [0.0]
        for events in self.trace.values():
            if lie_times := [event.started_at for event in events if event.kind == "lie"]:
                delays_s += [event.started_at - min(lie_times) for event in events if event.kind == "grant"]
        return max(delays_s)

    def describe_run(self):
        run = self.run
        tasks = [event for events in self.trace.values() for event in events if event.kind == "task"]
        grants = (event for events in self.trace.values() for event in events if event.kind == "grant")
        starts_s = sorted(grant.started_at - run.started_at for grant in grants)
        busy_s = sum(task.finished_at - task.started_at for task in tasks) / len(self.fleet)
        return (
            f"{run.duration_s:.2f} s (grants from {starts_s[len(self.fleet) // 2]:.2f} to "
            f"{starts_s[-1]:.2f}, busy {busy_s:.2f}), {run.traffic_bytes / 1e6:.0f} MB, {run.description}, "
            f"machine {run.core_count:.0f} cores, exclusion {self.exclusion_delay_s:.2f} s"
        )


class HostileCluster:
    def __init__(self, cluster, case):
        self._cluster, self._client, self._case = cluster, cluster.connect(), case
        self._run_count, self._matrices = 0, []

    def run_twice(self, behavior, seed):
        """Yield a run on new matrices, and one on their cached shares. Liars are reinstated before each."""
        inputs = draw_inputs(self._case, seed)
        matrices = [[self._client.upload(values) for values in side] for side in inputs]
        for matrix in self._matrices:
            self._client.delete(matrix)
        self._matrices = matrices[0] + matrices[1]
        # Other workers misbehave each time, so that shards do not know them from the previous behavior.
        fleet, half = list_fleet(len(self._cluster.workers), behavior), len(self._cluster.workers) // 2
        shift = self._run_count * (half // 5) % half
        self._run_count += 1
        fleet = fleet[half - shift : half] + fleet[: half - shift] + fleet[half:]
        for _ in range(2):
            with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
                self._set_fleet(fleet, directory)
                run = run_grid(self._client, inputs, matrices)
                trace = load_trace(Path(directory))
                self._set_fleet([(slowdown, "honest") for slowdown, _ in fleet], None)
            self._reinstate_liars(fleet)
            yield HostileRun(run, trace, fleet)

    def _set_fleet(self, fleet, trace_directory):
        for worker, (slowdown, behavior) in zip(self._cluster.workers, fleet, strict=True):
            worker.set_profile(build_profile(self._case, slowdown, behavior, trace_directory))
        time.sleep(_SETTLE_S if trace_directory else 0.1)
        self._cluster.wait_until_ready()

    def _reinstate_liars(self, fleet):
        behaviors = {w.name: behavior for w, (_, behavior) in zip(self._cluster.workers, fleet, strict=True)}
        for worker in self._client.list_workers():
            if worker.state == "excluded":
                if behaviors[worker.name] in _HONEST_ANSWER_BEHAVIORS:
                    raise SystemExit(f"{worker.name} gave only right answers, and was excluded")
                self._client.reinstate_worker(worker.name)


def measure_ratios(options):
    """Print the worst ratio of each behavior: its slowest run over the fastest healthy run."""
    case, runs = CASES[f"{options.case}/cold"].scale_rates(options.speed), collections.defaultdict(list)
    with start_cluster(options, case) as cluster:
        hostile = HostileCluster(cluster, case)
        for repeat, behavior in itertools.product(range(options.repeats), ("honest", *options.behaviors)):
            for cache, item in zip(
                options.caches, hostile.run_twice(behavior, options.seed + repeat), strict=False
            ):
                runs[behavior, cache].append(item)
                if options.verbose:
                    print(behavior, cache, item.describe_run(), flush=True)
    for behavior in ("honest", *options.behaviors):
        line = f"{options.case} {behavior}"
        for cache in options.caches:
            times_s = [item.run.duration_s for item in runs[behavior, cache]]
            line += f" | {cache} " + " ".join(f"{time_s:.2f}" for time_s in times_s)
            if behavior != "honest":
                healthy_s = min(item.run.duration_s for item in runs["honest", cache])
                line += f" ratio {max(times_s) / healthy_s:.2f}"
            elif case.macs_per_second:
                capacity = max(times_s) * options.workers * case.macs_per_second
                line += f" useful {case.mac_count / capacity:.3f}"
        print(line)
    all_runs = [item for items in runs.values() for item in items]
    print(
        f"last task after a wrong piece: {max(item.exclusion_delay_s for item in all_runs):.2f} s; "
        f"{sum(item.run.accepted_piece_count for item in all_runs)} pieces; no honest worker excluded"
    )
