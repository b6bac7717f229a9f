"""Labels through the commands, and through batches."""

import json
from pathlib import Path

import numpy as np
import pytest

COHORT = "patient_id,age,bmi\np1,54,22\n"
MODEL = np.array([[2], [1]])
BATCH = ("batch", "--features", "cohorts", "--weights", "models", "--output", "scores")


def write_inputs(directory, **sources):
    Path(directory).mkdir(exist_ok=True)
    for name, source in sources.items():
        if isinstance(source, str):
            Path(directory, f"{name}.csv").write_text(source)
        else:
            np.save(Path(directory, name), source)


def read_scores():
    return {path.stem: np.load(path).ravel().tolist() for path in Path("scores").glob("*.npy")}


def test_every_command_takes_match_by_position(client, run_cli):
    write_inputs("cohorts", a=COHORT)
    write_inputs("models", m="risk\n2\n1\n")
    run_cli("matrix", "upload", "cohorts/a.csv", "--name", "a")
    run_cli("matrix", "upload", "models/m.csv", "--name", "m")
    commands = [
        ("multiply", "cohorts/a.csv", "models/m.csv", "-o", "c.npy"),
        ("job", "submit", "a", "m", "--job-id", "j"),
        BATCH,
    ]
    for command in commands:
        assert "--match-by-position" in run_cli(*command, exit_code=1).output
        run_cli(*command, "--match-by-position")
    assert np.load("c.npy").tolist() == client.get_job("j").result().tolist() == [[130]]
    assert read_scores() == {"a__m": [130]}


@pytest.mark.parametrize("options", [(), ("--as-float", "--precision-bits", 24), ("--match-by-position",)])
def test_array_model_needs_one_column_order(client, run_cli, options):
    write_inputs("cohorts", a=COHORT, b="patient_id,bmi,age\np1,22,54\n")
    write_inputs("models", bare=MODEL, named="feature,risk\nbmi,1\nage,2\n")
    failures = json.loads(run_cli(*BATCH, *options, "--json", exit_code=1).stdout)["failures"]
    assert failures.keys() == {"a__bare.npy", "b__bare.npy"}
    assert all("'a' and 'b'" in cause and "weights as a table" in cause for cause in failures.values())
    assert read_scores() == {"a__named": [pytest.approx(130)], "b__named": [pytest.approx(130)]}
    Path("models/bare.npy").unlink()
    write_inputs("models", bare="feature,risk\nage,2\nbmi,1\n")
    run_cli(*BATCH, *options)
    assert list(read_scores().values()) == [[pytest.approx(130)]] * 4


def test_cohort_with_another_order_is_refused_in_a_rerun(client, run_cli):
    write_inputs("cohorts", a=COHORT, b=COHORT, bare=np.array([[54, 22]]))
    write_inputs("models", m=MODEL)
    run_cli(*BATCH)
    write_inputs("cohorts", c="bmi,age\n22,54\n")
    run_cli(*BATCH, exit_code=1)
    assert read_scores() == {"a__m": [130], "b__m": [130], "bare__m": [130]}


def test_cohorts_with_other_names_need_match_by_position(client, run_cli):
    write_inputs("cohorts", a=COHORT, b="patient_id,Alter,bmi\np1,54,22\n")
    write_inputs("models", m=MODEL)
    assert "--match-by-position" in run_cli(*BATCH, exit_code=1).output
    assert read_scores() == {}
    run_cli(*BATCH, "--match-by-position")
    assert read_scores() == {"a__m": [130], "b__m": [130]}


@pytest.mark.parametrize("cohort", [np.array([[54, 22]]), "54,22\n"], ids=["npy", "csv"])
def test_cohort_without_names_needs_one_row_order(client, run_cli, cohort):
    write_inputs("cohorts", bare=cohort, named=COHORT)
    write_inputs("models", m="feature,risk\nage,2\nbmi,1\n", n="feature,risk\nbmi,1\nage,2\n")
    assert "'m' and 'n'" in run_cli(*BATCH, exit_code=1).output
    assert read_scores() == {"named__m": [130], "named__n": [130]}
