"""The same inputs give the same scores, or the same refusal, alone, in packs, in parts and in a resumed run.

The resumed run follows an interrupted one with other inputs or options, whose jobs and matrices remain.
"""

import contextlib
import dataclasses
import itertools
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

from privmm import Job
from privmm.client.batch import packs
from privmm.client.scoring import modes

NAMES, MEANS = ["sbp", "ldl", "age", "bmi"], np.array([135.0, 120.0, 60.0, 27.0])
SEED = 0
ROW_COUNT = 1200
"""The centres come from a sample of 1,024 rows."""


@dataclasses.dataclass
class Call:
    cohorts: dict
    models: dict
    options: dict
    is_unordered: bool = False
    """Whether each read of a cohort has another row order, as a query without ORDER BY has."""


def create_cohort(generator):
    values = generator.normal(MEANS, MEANS / 5, (ROW_COUNT, len(NAMES)))
    return pd.DataFrame(values, pd.Index([f"p{row}" for row in range(ROW_COUNT)], name="id"), NAMES)


def create_model(generator, is_named):
    weights = generator.normal(size=(len(NAMES), 1))
    return (
        pd.DataFrame(weights, NAMES, ["risk"]).sample(frac=1, random_state=generator) if is_named else weights
    )


def add_cohort(call, cohort):
    """It sorts first, so it sets the order of the shared columns."""
    return dataclasses.replace(call, cohorts={"east": cohort} | call.cohorts)


def add_options(call, **options):
    return dataclasses.replace(call, options=call.options | options)


CHANGES = {
    "none": lambda call, generator: call,
    "column order": lambda call, generator: add_cohort(call, create_cohort(generator)[sorted(NAMES)]),
    "units": lambda call, generator: add_cohort(call, create_cohort(generator) * [1, 300, 0.01, 7]),
    "model": lambda call, generator: dataclasses.replace(
        call, models=call.models | {"added": 50 * create_model(generator, True)}
    ),
    "tolerance": lambda call, generator: add_options(call, tolerance=3e-4),
    "missed tolerance": lambda call, generator: add_options(call, tolerance=1e-9),
    "precision": lambda call, generator: add_options(call, precision_bits=24),
    "missing names": lambda call, generator: add_options(
        add_cohort(call, create_cohort(generator)[NAMES[:1:-1]]), missing_features="zero"
    ),
}


def draw_calls(change_name, is_reversed):
    change_index = list(CHANGES).index(change_name)
    generator = np.random.default_rng([SEED, change_index, is_reversed])
    model_count = 2 if (change_index + is_reversed) % 2 else packs.MIN_MODEL_COUNT
    models = {f"m{index}": create_model(generator, index % 3) for index in range(model_count)}
    call = Call({"north": create_cohort(generator)}, models, {"as_float": True, "format": "parquet"})
    call.is_unordered = change_name == "none" or generator.random() < 0.3
    return [call, CHANGES[change_name](call, generator)][:: -1 if is_reversed else 1]


def create_unordered_source(cohort, generator):
    def query_cohort():
        return cohort.sample(frac=1, random_state=generator)

    query_cohort.privmm_version = "1"
    return query_cohort


def run_call(client, call, directory, **options):
    """Return the names of the refused outputs, after checking every other one against its error bound."""
    cohorts, generator = call.cohorts, np.random.default_rng(list(f"{directory}{options}".encode()))
    if call.is_unordered:
        cohorts = cohorts | {"north": create_unordered_source(cohorts["north"], generator)}
    summary = client.run_batch(cohorts, call.models, directory, **call.options, **options)
    index, count = options.get("part", (0, 1))
    for cohort_name, model_name in itertools.product(cohorts, sorted(call.models)[index::count]):
        if (name := f"{cohort_name}__{model_name}.parquet") not in summary.failures:
            cohort, model = call.cohorts[cohort_name], call.models[model_name]
            weights = model.loc[cohort.columns].to_numpy() if isinstance(model, pd.DataFrame) else model
            scores = pd.read_parquet(Path(directory, name)).set_index("id").loc[cohort.index].to_numpy()
            assert np.abs(scores - cohort.to_numpy() @ weights).max() <= summary.error_bound + 1e-11, name
    return set(summary.failures), summary.error_bound


def interrupt_call(client, call):
    def raise_error(*arguments, **options):
        raise OSError("planted failure")

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(OSError):
        patch.setattr(Job, "save", raise_error)
        run_call(client, call, "resumed", name="interrupted")


@pytest.mark.parametrize("is_reversed", [False, True], ids=["applied", "undone"])
@pytest.mark.parametrize("change_name", CHANGES)
def test_outcome_is_the_same_on_every_path(client, monkeypatch, change_name, is_reversed):
    # With 4 features, the default precision then differs from a declared one, as it does with 20,000.
    monkeypatch.setattr(modes, "_DEFAULT_MAX_PRIME_COUNT", 4)
    earlier_call, call = draw_calls(change_name, is_reversed)
    with monkeypatch.context() as patch:
        patch.setattr(packs, "MIN_MODEL_COUNT", 1000)
        expected_failures, expected_bound = run_call(client, call, "alone")
    assert run_call(client, call, "packed")[0] == expected_failures
    part_failures = [run_call(client, call, "parts", part=(index, 2))[0] for index in range(2)]
    assert set.union(*part_failures) == expected_failures
    interrupt_call(client, earlier_call)
    failures, error_bound = run_call(client, call, "resumed")
    assert failures == expected_failures
    if call.options != earlier_call.options:
        assert expected_bound / 3 <= error_bound <= 3 * expected_bound
    assert client.list_jobs() == client.list_matrices() == []
