"""Score partitioned Parquet cohorts against scikit-learn models with `privmm batch`, on a fleet with liars.

One more cohort has a placeholder column and a feature in the wrong unit, and its name sorts first. The exit
status is 0 only if every other product is delivered, every delivered score is within the default tolerance of
scikit-learn's own, and no honest worker is excluded.
Usage: python -m benchmarks.scoring --help
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import Lasso, LogisticRegression, Ridge
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import privmm
from benchmarks.night import LYING_BEHAVIORS
from privmm.testing import WorkerProfile

BAD_COHORT = "a_bad_site"
TRAINING_ROW_COUNT = 1000


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--rows", type=int, default=20_000, help="of each cohort")
    add("--features", type=int, default=500)
    add("--partitions", type=int, default=4, help="of each cohort")
    add("--cohorts", type=int, default=3, help="clean ones")
    add("--models", type=int, default=10)
    add("--seed", type=int, default=0)
    add("--workers", type=int, default=300)
    add("--collusion-threshold", type=int, default=30)
    add("--liars", type=int, default=30, help="the first workers")
    add("--profile", type=Path, help="the client profile of an existing cluster, in place of a local one")
    add("--directory", type=Path, help="holds a temporary directory for all data")
    return parser.parse_args()


class Population:
    """Units span 1e-3 to 1e5. A third of the features each are sparse codes, far from 0, and heavy-tailed."""

    def __init__(self, generator, feature_count):
        self._generator = generator
        self._sigmas = generator.uniform(0.2, 1.5, feature_count)
        self._sigmas[1::3] = 10 ** generator.uniform(-2.5, -0.5, len(self._sigmas[1::3]))
        self._units = 10 ** generator.uniform(-3, 5, feature_count)
        self._prevalences = 10 ** generator.uniform(-3.5, -1, len(self._units[::3]))

    def draw_patients(self, row_count, id_prefix):
        values = self._generator.lognormal(sigma=self._sigmas, size=(row_count, len(self._units)))
        values *= self._units
        values[:, ::3] = self._generator.random(values[:, ::3].shape) < self._prevalences
        ids = pd.Index([f"{id_prefix}-{index}" for index in range(row_count)], name="patient_id")
        return pd.DataFrame(values, ids, [f"feature_{index}" for index in range(len(self._units))])


def train_model(generator, patients, index):
    """Cycle through binary, multi-class, multi-output, lasso and unstandardised models."""
    signals = StandardScaler().fit_transform(patients) @ generator.normal(size=(patients.shape[1], 3))
    signals /= signals.std(axis=0)
    estimator, targets = [
        (make_pipeline(StandardScaler(), LogisticRegression(max_iter=30)), signals[:, 0] > 0),
        (make_pipeline(StandardScaler(), LogisticRegression(max_iter=30)), signals.argmax(axis=1)),
        (make_pipeline(StandardScaler(), Ridge()), 1e4 * signals),
        (make_pipeline(StandardScaler(), Lasso(alpha=2 / patients.shape[1] ** 0.5)), signals[:, 0]),
        (LogisticRegression(max_iter=30), signals[:, 0] > 0),
    ][index % 5]
    with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
        return estimator.fit(patients, targets)


def write_inputs(arguments, directory):
    """Return the models by name."""
    generator = np.random.default_rng(arguments.seed)
    population = Population(generator, arguments.features)
    for name in [BAD_COHORT, *(f"site_{index}" for index in range(arguments.cohorts))]:
        for year in range(2020, 2020 + arguments.partitions):
            patients = population.draw_patients(arguments.rows // arguments.partitions, f"{name}-{year}")
            if name == BAD_COHORT:
                patients = patients.assign(feature_1=99999999.0, feature_2=patients.feature_2 * 1e9)
            (partition := directory / "cohorts" / name / f"year={year}").mkdir(parents=True)
            patients.to_parquet(partition / "part-0.parquet")
    patients = population.draw_patients(TRAINING_ROW_COUNT, "training")
    models = {f"model_{index}": train_model(generator, patients, index) for index in range(arguments.models)}
    (directory / "models").mkdir()
    for name, model in models.items():
        privmm.export_weights(model, name=name).to_csv(directory / "models" / f"{name}.csv")
    return models


def measure_errors(directory, cohort_name, models):
    """Yield, for each output, the largest error of a score as a fraction of its tolerance."""
    paths = sorted((directory / "cohorts" / cohort_name).glob("*/*.parquet"))
    parts = {name: [] for name in models}
    for patients in map(pd.read_parquet, paths):
        for name, model in models.items():
            values = getattr(model, "decision_function", model.predict)(patients)
            parts[name].append(pd.DataFrame(values, patients.index))
    for name in models:
        if (path := directory / "scores" / f"{cohort_name}__{name}.parquet").exists():
            expected, scores = pd.concat(parts[name]), pd.read_parquet(path).set_index("patient_id")
            assert scores.index.tolist() == expected.index.tolist(), f"{path.name} has other rows"
            sample = expected.iloc[np.linspace(0, len(expected) - 1, min(len(expected), 1024)).round()]
            spreads = (sample - sample.median()).abs().replace(0, np.nan).median().fillna(0).to_numpy()
            limits = 1e-3 * np.maximum(np.abs(expected.to_numpy()), spreads)
            errors = np.abs(scores.to_numpy() - expected.to_numpy())
            yield float(np.divide(errors, limits, out=np.zeros_like(errors), where=errors > 0).max())


@contextlib.contextmanager
def open_profile(arguments, directory):
    """Yield the client profile, and the names of the honest workers if they are known."""
    if arguments.profile:
        yield arguments.profile, set()
        return
    profiles = {
        index: WorkerProfile(behavior=LYING_BEHAVIORS[index % len(LYING_BEHAVIORS)])
        for index in range(arguments.liars)
    }
    with privmm.LocalCluster(
        workers=arguments.workers,
        collusion_threshold=arguments.collusion_threshold,
        data_directory=directory,
        worker_profiles=profiles,
    ) as cluster:
        yield directory / "clients/operator", {worker.name for worker in cluster.workers[arguments.liars :]}


def main():
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as name:
        directory = Path(name)
        models = write_inputs(arguments, directory)
        with open_profile(arguments, directory / "cluster") as (profile, honest_names):
            command = [sys.executable, "-m", "privmm", "batch", "--profile", profile.resolve(), "--json"]
            command += ["--features", "cohorts", "--weights", "models", "--output", "scores"]
            command += ["--as-float", "--intercept", "intercept", "--format", "parquet"]
            summary = json.loads(subprocess.run(command, cwd=directory, stdout=subprocess.PIPE).stdout)
            with privmm.Client.from_file(profile) as client:
                excluded_names = {
                    worker.name for worker in client.list_workers() if worker.state == "excluded"
                }
        errors = {
            path.name: list(measure_errors(directory, path.name, models))
            for path in (directory / "cohorts").iterdir()
        }
    report = {
        "clean_output_count": sum(len(values) for name, values in errors.items() if name != BAD_COHORT),
        "bad_output_count": len(errors[BAD_COHORT]),
        "max_error_per_tolerance": max((value for values in errors.values() for value in values), default=0),
        "excluded_count": len(excluded_names),
        "excluded_honest_count": len(excluded_names & honest_names),
    }
    fields = ("elapsed_s", "sent_bytes", "received_bytes", "trusted_cpu_s", "client_cpu_s")
    print(json.dumps({name: summary[name] for name in fields} | report, indent=2))
    is_complete = report["clean_output_count"] == arguments.cohorts * arguments.models
    is_right = report["max_error_per_tolerance"] <= 1 and not report["excluded_honest_count"]
    sys.exit(0 if is_complete and is_right else 1)


if __name__ == "__main__":
    main()
