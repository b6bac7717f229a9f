"""From Parquet cohorts and logistic models to float32 probabilities in Parquet, by each of several systems.

  probabilities  privmm batch --link logistic --output-dtype float32
  top            the same with --top-k 100
  logits         privmm batch --as-float, which writes float64 logits
  baseline       the same command in the environment of --baseline-python, such as an earlier release
  link           the pandas pass that turns the logits into probabilities
  pandas         a plain script that needs no cluster

The systems run alternately, each in its own process. Every output is checked against the pandas script.
Usage: python -m benchmarks.probabilities --help
"""

import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
import psutil

TOP_COUNT = 100
FLAGS = {
    "probabilities": ["--link=logistic", "--output-dtype=float32"],
    "top": ["--link=logistic", "--output-dtype=float32", f"--top-k={TOP_COUNT}"],
    "logits": ["--as-float"],
    "baseline": ["--as-float"],
}
CLUSTER_PROGRAM = """
import json, sys, privmm
with privmm.LocalCluster(**json.loads(sys.argv[1])):
    print("ready", flush=True)
    sys.stdin.read()
"""
PANDAS_PROGRAM = """
import pathlib, numpy as np, pandas as pd, threadpoolctl
threadpoolctl.threadpool_limits(1)  # On busy cores, BLAS threads spin for several times the useful CPU time.
pathlib.Path("pandas").mkdir()
for cohort in pathlib.Path("cohorts").iterdir():
    features = pd.read_parquet(cohort)
    values = features.to_numpy(np.float64)
    for model in pathlib.Path("models").iterdir():
        weights = pd.read_parquet(model)
        logits = values @ weights.loc[features.columns].to_numpy() + weights.loc["intercept"].to_numpy()
        table = pd.DataFrame((1 / (1 + np.exp(-logits))).astype(np.float32), features.index, weights.columns)
        table.to_parquet(f"pandas/{cohort.stem}__{model.name}", compression=None, use_dictionary=False)
"""
LINK_PROGRAM = """
import pathlib, sys, numpy as np, pandas as pd
for path in pathlib.Path(sys.argv[1]).glob("*.parquet"):
    logits = pd.read_parquet(path).set_index("patient_id")
    probabilities = (1 / (1 + np.exp(-logits.to_numpy()))).astype(np.float32)
    table = pd.DataFrame(probabilities, logits.index, logits.columns)
    table.to_parquet(path, compression=None, use_dictionary=False)
"""


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--rows", type=int, default=20_000, help="of each cohort")
    add("--features", type=int, default=20_000)
    add("--outcomes", type=int, default=4000, help="the columns of each model file")
    add("--cohorts", type=int, default=1)
    add("--models", type=int, default=3)
    add("--systems", nargs="+", choices=FLAGS, default=["probabilities", "top"])
    add("--baseline-python", type=Path, help="the interpreter for the system 'baseline'")
    add("--repeats", type=int, default=3)
    add("--workers", type=int, default=20)
    add("--collusion-threshold", type=int, default=2)
    add("--client-cores", type=int, default=0, help="keep this many cores free of the cluster's processes")
    add("--directory", type=Path, help="holds a temporary directory for all data")
    return parser.parse_args()


def write_inputs(arguments, directory):
    """A tenth of the features are skewed measurements. The rest are codes of 1.5% prevalence."""
    generator = np.random.default_rng(0)
    names = [f"feature_{index}" for index in range(arguments.features)]
    units = 10 ** generator.uniform(-2, 4, len(names[::10]))
    for name in ("cohorts", "models"):
        (directory / name).mkdir()
    for index in range(arguments.cohorts):
        values = (generator.random((len(names), arguments.rows), np.float32) < 0.015).astype(np.float32)
        values[::10] = generator.lognormal(0, 0.5, values[::10].shape) * units[:, None]
        ids = pd.Index([f"patient-{index}-{row}" for row in range(arguments.rows)], name="patient_id")
        pd.DataFrame(values.T, ids, names).to_parquet(directory / f"cohorts/site{index}.parquet")
    for index in range(arguments.models):
        weights = generator.normal(0, 4 / len(names) ** 0.5, (len(names) + 1, arguments.outcomes))
        weights[:-1:10] /= 2 * units[:, None]
        weights[-1] -= 2
        table = pd.DataFrame(weights, pd.Index([*names, "intercept"], name="feature")).add_prefix("outcome_")
        table.to_parquet(directory / f"models/risk{index}.parquet", use_dictionary=False)


def run_process(command, directory):
    """Return the output, and the costs of the process with its children."""
    started_at, max_memory_bytes = time.monotonic(), 0
    with tempfile.TemporaryFile() as output:
        process = psutil.Popen(command, cwd=directory, stdout=output)
        # ru_maxrss would include this process's own memory, from before the exec.
        while not (status := os.wait4(process.pid, os.WNOHANG))[0]:
            max_memory_bytes = max(max_memory_bytes, process.memory_info().rss)
            time.sleep(0.02)
        if status[1]:
            raise SystemExit(f"{command} failed")
        costs = {
            "elapsed_s": time.monotonic() - started_at,
            "process_cpu_s": status[2].ru_utime + status[2].ru_stime,
        }
        output.seek(0)
        return output.read(), costs | {"memory_gb": max_memory_bytes / 1e9}


@contextlib.contextmanager
def start_cluster(python, arguments, directory):
    """Each run gets a new cluster, whose workers hold no shares."""
    options = {"workers": arguments.workers, "collusion_threshold": arguments.collusion_threshold}
    command = [python, "-P", "-c", CLUSTER_PROGRAM, json.dumps(options | {"data_directory": str(directory)})]
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[arguments.client_cores :])
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        os.sched_setaffinity(0, cores[: arguments.client_cores] or cores)
        yield directory / "clients/operator"
    os.sched_setaffinity(0, cores)
    shutil.rmtree(directory)


def measure_error(system, directory):
    """Return the largest difference from the probabilities of the pandas script."""
    errors = []
    for path in (directory / "pandas").iterdir():
        expected, table = pd.read_parquet(path), pd.read_parquet(directory / system / path.name)
        if system == "top":
            highest = np.sort(expected.to_numpy(), axis=0)[::-1][:TOP_COUNT].T.ravel()
            cells = expected.index.get_indexer(table.patient_id), expected.columns.get_indexer(table.outcome)
            errors.append(np.abs(table.score.to_numpy() - [highest, expected.to_numpy()[cells]]).max())
        else:
            table = table.set_index("patient_id") if "patient_id" in table else table
            assert table.index.equals(expected.index) and table.columns.equals(expected.columns)
            errors.append(np.abs(table.to_numpy() - expected.to_numpy()).max())
    return float(max(errors))


def print_costs(system, costs):
    print(
        json.dumps({"system": system} | {name: float(f"{value:.3g}") for name, value in costs.items()}),
        flush=True,
    )


def run_batch(system, arguments, directory):
    python = arguments.baseline_python.absolute() if system == "baseline" else sys.executable
    with start_cluster(str(python), arguments, directory / "cluster") as profile:
        command = [python, "-m", "privmm", "batch", "--profile", profile, "--json", "--output", system]
        command += ["--features=cohorts", "--weights=models", "--intercept=intercept", "--format=parquet"]
        output, costs = run_process(command + FLAGS[system], directory)
    summary = json.loads(output)
    costs |= {name: summary[name] for name in ("client_cpu_s", "trusted_cpu_s", "error_bound")}
    costs["output_gb"] = sum(path.stat().st_size for path in (directory / system).glob("*.parquet")) / 1e9
    if "--as-float" in FLAGS[system]:
        print_costs("link", run_process([sys.executable, "-c", LINK_PROGRAM, system], directory)[1])
    error = measure_error(system, directory)
    print_costs(system, costs | {"max_error": error})
    if error > summary["error_bound"] + 2.0**-23:  # The reference is rounded to float32 too.
        raise SystemExit(f"an output of {system} is wrong")
    shutil.rmtree(directory / system)


def main():
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name).absolute()
        write_inputs(arguments, directory)
        for _ in range(arguments.repeats):
            print_costs("pandas", run_process([sys.executable, "-c", PANDAS_PROGRAM], directory)[1])
            for system in arguments.systems:
                run_batch(system, arguments, directory)
            shutil.rmtree(directory / "pandas")


if __name__ == "__main__":
    main()
