"""The ways in which a batch's jobs still depend on its values. docs/security.md lists them."""

import numpy as np
import pytest

from privmm import Client, Job
from privmm.client.batch import plan
from privmm.client.formats import MatrixSource

COHORT, MODEL = np.random.default_rng(0).normal(size=(20, 3)), np.array([[0.3], [-0.7], [1.1]])


@pytest.fixture
def events(harness, monkeypatch):
    """Gets "submit" for each job, "delete" at its end, "read" for each pass, and "save" for each output."""
    harness.finishes_jobs, events = True, []

    def record_calls(owner, name, list_events):
        function = getattr(owner, name)

        def call_function(self, argument, **options):
            events.extend(list_events(argument))
            return function(self, argument, **options)

        monkeypatch.setattr(owner, name, call_function)

    record_calls(Client, "submit_pairs", lambda pairs: ["submit"] * len(pairs))
    record_calls(Client, "delete", lambda record: ["delete"] * isinstance(record, Job))
    record_calls(MatrixSource, "iterate_blocks", lambda row_count: ["read"])
    record_calls(Job, "save", lambda path: ["save"])
    return events


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"values_show_to_workers: {reason}")


@expect_failure("a cohort with an invalid value gets no job")
def test_invalid_value_does_not_change_the_jobs(client, events, tmp_path):
    cohorts = {"valid": COHORT, "invalid": np.vstack([COHORT[1:], [np.nan] * 3])}
    client.run_batch(cohorts, {"m": MODEL}, tmp_path / "out", as_float=True)
    assert events.count("submit") == 2


@expect_failure("a rerun repeats only the products whose values changed")
def test_rerun_does_not_show_which_cohort_changed(client, events, tmp_path):
    for cohort in (-COHORT, COHORT[::-1]):
        events.clear()
        client.run_batch({"a": COHORT, "b": cohort}, {"m": MODEL}, tmp_path / "out", as_float=True)
    assert events.count("submit") == 2


def test_rerun_does_not_show_which_pairs_were_refused(client, events, tmp_path):
    for _ in range(2):
        events.clear()
        models = {"small": 1e-9 * MODEL, "large": 1e9 * MODEL}
        client.run_batch({"a": COHORT}, models, tmp_path / "out", as_float=True, tolerance=1e-6)
    assert events.count("submit") in (0, 2)


@pytest.mark.parametrize(("fractional_bits", "expected_count"), [(None, 2), (4, 1)])
def test_recorded_refusal_holds_until_its_causes_change(
    client, events, tmp_path, fractional_bits, expected_count
):
    """Another cohort changes the shared scales, and no fixed-point product."""

    def run_batch(cohorts, model=MODEL, tolerance=1e-30):
        events.clear()
        options = {"as_float": True, "fractional_bits": fractional_bits, "tolerance": tolerance}
        return client.run_batch(cohorts, {"m": model}, tmp_path / "out", **options).failures, events.count(
            "submit"
        )

    cohorts = {"a": (100 * COHORT).astype(np.int16)}
    failures, _ = run_batch(cohorts)
    assert "above the tolerance" in failures["a__m.npy"]
    assert run_batch(cohorts) == (failures, 0)
    assert run_batch(cohorts | {"b": -cohorts["a"]})[1] == expected_count
    assert run_batch(cohorts, -MODEL)[1] == 1
    assert run_batch(cohorts, -MODEL, np.inf) == ({}, 1)


@expect_failure("inputs are read and scores are converted while jobs run")
@pytest.mark.parametrize("event", ["read", "save"])
def test_work_that_depends_on_values_does_not_overlap_the_jobs(client, events, monkeypatch, tmp_path, event):
    monkeypatch.setattr(plan, "GROUP_BYTES", 1)
    client.run_batch({"a": COHORT, "b": -COHORT}, {"m": MODEL}, tmp_path / "out", as_float=True, window=1)
    assert event not in events[events.index("submit") : -events[::-1].index("delete") or None]
