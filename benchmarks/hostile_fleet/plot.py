"""Each worker's tasks over time: one job on a hostile fleet, and the night under the three schemes."""

import tempfile
from pathlib import Path

import numpy as np
from matplotlib.colors import ListedColormap
from matplotlib.figure import Figure
from matplotlib.patches import Patch

from benchmarks.hostile_fleet.ratios import HostileCluster
from benchmarks.hostile_fleet.runs import start_cluster
from benchmarks.hostile_fleet.scenarios import CASES, NIGHTS
from benchmarks.hostile_fleet.swings import SCHEMES, build_swings, run_night
from privmm.testing.profile import load_trace

_COLORS = {
    "idle": "white",
    "task at full speed": "#2166ac",
    "task, slowed 3x": "#f4a582",
    "task of a malicious worker": "#b2182b",
}
_COLUMN_COUNT = 1500


def draw_tasks(axes, run, trace, worker_count, duration_s, get_category):
    image = np.zeros((worker_count, _COLUMN_COUNT), int)
    for point, events in trace.items():
        for kind, *times in events:
            start, stop = (max(0, round((t - run.started_at) / duration_s * _COLUMN_COUNT)) for t in times)
            if kind == "task":
                image[point - 1, start:stop] = get_category(point - 1, times[0] - run.started_at)
    colors = ListedColormap(_COLORS.values())
    axes.imshow(
        image,
        colors,
        aspect="auto",
        interpolation="nearest",
        vmin=0,
        vmax=3,
        extent=(0, duration_s, worker_count, 0),
    )
    axes.axvline(run.duration_s, color="black")
    axes.set(xlabel="seconds", ylabel="worker")


def plot_schedules(options):
    figure = Figure((15, 9), layout="constrained")
    panels = figure.subplot_mosaic(
        [["honest"] * 3 + ["mix"] * 3, [name for name in SCHEMES for _ in range(2)]]
    )
    job, night = (
        CASES["cpu/job/cold"].scale_rates(0.6 * options.speed),
        NIGHTS["cpu"].scale_rates(options.speed),
    )
    with start_cluster(options, job) as cluster:
        hostile = HostileCluster(cluster, job)
        runs = {name: next(hostile.run_twice(name, options.seed)) for name in ("honest", "mix")}
    for (name, (run, trace, fleet)), title in zip(
        runs.items(), ("healthy fleet", "a tenth malicious, half slowed"), strict=True
    ):
        categories = [3 if behavior != "honest" else 1 + (slowdown > 1) for slowdown, behavior in fleet]
        duration_s = 1.03 * runs["mix"].run.duration_s
        draw_tasks(
            panels[name], run, trace, options.workers, duration_s, lambda index, _, c=categories: c[index]
        )
        panels[name].set_title(f"One job, {title}: {run.duration_s:.1f} s")

    nights, swings = {}, build_swings(options, options.seed)
    for scheme in SCHEMES:
        with tempfile.TemporaryDirectory() as directory:
            run = run_night(options, scheme, night, options.seed, directory)
            nights[scheme] = run, load_trace(Path(directory))
    duration_s = 1.03 * max(run.duration_s for run, _ in nights.values())
    for scheme, (run, trace) in nights.items():
        draw_tasks(
            panels[scheme],
            run,
            trace,
            options.workers,
            duration_s,
            lambda index, time_s: 1 + (swings.get_slowdowns(time_s, index) > 1),
        )
        panels[scheme].set_title(
            f"Swinging night, {scheme}: {run.duration_s:.1f} s, {run.traffic_bytes / 1e9:.2f} GB"
        )
    handles = [Patch(facecolor=color, edgecolor="gray", label=label) for label, color in _COLORS.items()]
    figure.legend(handles=handles, loc="outside lower center", ncols=len(handles))
    figure.savefig(options.output, dpi=90)
