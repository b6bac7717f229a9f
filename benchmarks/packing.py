"""Time `privmm batch` on many one-column models in a file each, against the same models in one file.

The target is at most twice the time of the one file, plus the time to write the outputs one after another.
Every output is compared with the one file's column. Then one model is changed, and the batch is run again.
Usage: python -m benchmarks.packing --help
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd

import privmm
from privmm.client.formats import write_matrix

CASES = ["npy:npy", "parquet:parquet", "csv:npy", "csv:parquet", "csv:csv"]


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--rows", type=int, default=20_000)
    add("--features", type=int, default=500)
    add("--models", type=int, default=1000)
    add("--cases", nargs="+", default=CASES, help="each is the models' format and the outputs'")
    add("--repeats", type=int, default=3)
    add("--workers", type=int, default=12)
    add("--collusion-threshold", type=int, default=2)
    return parser.parse_args()


def save_frame(frame, path, suffix):
    path.parent.mkdir(exist_ok=True)
    if suffix == "npy":
        np.save(path, frame.to_numpy())
    else:
        getattr(frame, f"to_{suffix}")(f"{path}.{suffix}")


def load_scores(path):
    if path.suffix == ".npy":
        return np.load(path)
    return (pd.read_csv if path.suffix == ".csv" else pd.read_parquet)(path).set_index("id").to_numpy()


def run_command(cluster, directory, weights, output_format):
    """Return the wall time, which includes the start of Python, and the count of computed outputs."""
    command = [sys.executable, "-m", "privmm", "batch", "--directory", cluster.data_directory, "--json"]
    command += ["--features", "cohorts", "--weights", weights, "--output", f"{weights}-scores"]
    started_at = time.monotonic()
    result = subprocess.run(
        [*command, "--as-float", "--format", output_format], cwd=directory, capture_output=True, check=False
    )
    if result.returncode:
        raise SystemExit(result.stderr.decode()[-2000:])
    return time.monotonic() - started_at, json.loads(result.stdout)["computed_count"]


def time_writing(directory, scores, row_ids, output_format):
    directory.mkdir()
    columns, started_at = np.ascontiguousarray(scores.T)[:, :, None], time.monotonic()
    for index, column in enumerate(columns):
        path = directory / f"{index}.{output_format}"
        write_matrix(path, column.shape, [column], row_ids=row_ids, column_names=["risk"], as_float=True)
    return time.monotonic() - started_at


def run_case(cluster, directory, case, cohort, models):
    model_format, output_format = case.split(":")
    save_frame(cohort, directory / "cohorts/a", "parquet")
    save_frame(models, directory / "one/all", model_format)
    for name in models:
        save_frame(models[[name]], directory / "many" / name, model_format)
    one_s, _ = run_command(cluster, directory, "one", output_format)
    many_s, _ = run_command(cluster, directory, "many", output_format)
    scores = load_scores(directory / f"one-scores/a__all.{output_format}")
    writing_s = time_writing(directory / "written", scores, list(cohort.index), output_format)
    np.testing.assert_allclose(scores, cohort @ models, atol=1e-3)
    for name, column in zip(models, scores.T, strict=True):
        output = load_scores(directory / f"many-scores/a__{name}.{output_format}")
        np.testing.assert_allclose(output[:, 0], column, rtol=0, atol=1e-12)
    save_frame(2 * models[[name]], directory / "many" / name, model_format)
    rerun_s, computed_count = run_command(cluster, directory, "many", output_format)
    print(
        f"{case}: a file each {many_s:.1f} s, target {2 * one_s + writing_s:.1f} s "
        f"(one file {one_s:.1f} s, writing {writing_s:.1f} s); "
        f"one changed: {computed_count} computed in {rerun_s:.1f} s",
        flush=True,
    )


def main():
    arguments, generator = parse_arguments(), np.random.default_rng(0)
    row_ids = pd.Index([f"P{index}" for index in range(arguments.rows)], name="id")
    cohort = pd.DataFrame(generator.normal(size=(arguments.rows, arguments.features)), row_ids).add_prefix(
        "f"
    )
    weights = generator.normal(size=(arguments.features, arguments.models))
    models = pd.DataFrame(weights, cohort.columns.rename("feature")).add_prefix("model")
    with privmm.LocalCluster(arguments.workers, arguments.collusion_threshold) as cluster:
        for case in arguments.cases * arguments.repeats:
            with tempfile.TemporaryDirectory() as directory:
                run_case(cluster, Path(directory), case, cohort, models)


if __name__ == "__main__":
    main()
