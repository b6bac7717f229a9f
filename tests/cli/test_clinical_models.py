"""The example of docs/cli.md: scikit-learn models on raw clinical features."""

import json
import re
import shlex
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from sklearn.exceptions import ConvergenceWarning
from sklearn.linear_model import LogisticRegression
from threadpoolctl import threadpool_limits

from privmm import LocalCluster
from privmm.testing import WorkerProfile

PAGE = (Path(__file__).parents[2] / "docs/cli.md").read_text()


def create_cohort(generator, row_count, feature_count):
    """Return features of scales from 1e-3 to 1e5.

    A third are sparse codes. A third stay within 0.3% to 30% of their mean, as pH and sodium do. The others
    are log-normal, with tails up to those of troponin.
    """
    sigmas = generator.uniform(0.2, 1.5, feature_count)
    sigmas[1::3] = 10 ** generator.uniform(-2.5, -0.5, len(sigmas[1::3]))
    values = generator.lognormal(sigma=sigmas, size=(row_count, feature_count))
    values *= 10 ** generator.uniform(-3, 5, feature_count)
    codes = values[:, ::3]
    codes[:] = generator.random(codes.shape) < 10 ** generator.uniform(-3.5, -1, codes.shape[1])
    ids = pd.Index([f"P{index:05}" for index in range(row_count)], name="patient_id")
    return pd.DataFrame(values, ids, [f"feature_{index}" for index in range(feature_count)])


def train_model(generator, cohort, index):
    """Every third model is fitted on raw units. The others are standardized, and some use 200 features."""
    sample = cohort.iloc[:2000, generator.permutation(cohort.shape[1])[: 200 if index % 3 == 2 else None]]
    means, deviations = sample.mean(), sample.std().where(sample.std() > 0, 1)
    standardized = (sample - means) / deviations
    outcomes = (
        standardized @ generator.normal(size=sample.shape[1]) + generator.logistic(size=len(sample)) > 0
    )
    with warnings.catch_warnings(action="ignore", category=ConvergenceWarning):
        model = LogisticRegression(max_iter=30).fit(standardized if index % 3 else sample, outcomes)
    if index % 3:
        model.coef_ = model.coef_ / deviations.to_numpy()
        model.intercept_ = model.intercept_ - model.coef_ @ means.to_numpy()
    return model


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    directory, generator = tmp_path_factory.mktemp("study"), np.random.default_rng(0)
    cohort = create_cohort(generator, 20_000, 1500)
    with threadpool_limits(1), pytest.MonkeyPatch.context() as patch:
        models = {f"model{index}": train_model(generator, cohort, index) for index in range(12)}
        patch.chdir(directory)
        exec(re.search(r"^```python\n(.*?)^```", PAGE, re.S | re.M)[1], {"cohort": cohort, "models": models})
        scores = {
            name: model.decision_function(cohort[model.feature_names_in_]) for name, model in models.items()
        }
    return directory, pd.DataFrame(scores, cohort.index)


@pytest.mark.parametrize(
    ("options", "prime_count"), [([], 5), (["--precision-bits", 16, "--tolerance", 0.05], 4)]
)
def test_one_command_scores_every_model(study, run_cli, client, monkeypatch, options, prime_count):
    directory, expected = study
    monkeypatch.chdir(directory)
    prime_counts, delete = set(), type(client).delete

    def record_plan(self, record):
        if hasattr(record, "get_status"):
            prime_counts.add(record.get_status().plan.prime_count)
        delete(self, record)

    monkeypatch.setattr(type(client), "delete", record_plan)
    command = shlex.split(
        re.search(r"^privmm (batch .*--intercept.*\n.*)", PAGE, re.M)[1].replace("\\\n", "")
    )
    summary = json.loads(run_cli(*command, *options, "--json").stdout)
    assert summary["computed_count"] == 12 and prime_counts == {prime_count}
    scores = pd.concat([pd.read_parquet(f"scores/north__{name}.parquet") for name in expected], axis=1)
    assert scores["patient_id"].iloc[:, 0].tolist() == expected.index.tolist()
    error = np.abs(scores[expected.columns].to_numpy() - expected.to_numpy()).max()
    print(f"largest error {error:.3g}, bound {summary['error_bound']:.3g}, {summary['elapsed_s']:.1f} s")
    assert error <= summary["error_bound"]
    assert options or error <= 1e-4


def test_workers_see_the_same_messages_for_other_values(tmp_path):
    generator = np.random.default_rng(1)
    cohort = create_cohort(generator, 300, 40)
    weights = pd.Series(generator.normal(size=40), cohort.columns) / cohort.max().clip(lower=1)

    def record_messages(name, values, weights):
        profiles = {
            index: WorkerProfile(share_log_directory=tmp_path / name / str(index)) for index in range(3)
        }
        with LocalCluster(3, 1, shards_per_coordinator=1, worker_profiles=profiles) as cluster:
            cluster.connect().multiply(values, weights, as_float=True, precision_bits=16)
        shares = map(np.load, (tmp_path / name).rglob("*.npz"))
        fields = ("side", "splits", "tile_index", "prime", "point")
        return sorted((*(str(share[field]) for field in fields), share["values"].shape) for share in shares)

    messages = record_messages("first", cohort, weights)
    assert len({message[3] for message in messages}) == 4
    assert record_messages("whole", (cohort * 1e6).round(), weights * 1e-9) == messages
    assert record_messages("zero", cohort * 0, weights) == messages
