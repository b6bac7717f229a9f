"""Directories of part files, as the commands meet them."""

from pathlib import Path

import pytest

from privmm import InvalidInputError
from privmm.client.formats import parse_location
from tests.formats.test_directories import STALE_DIRECTORIES, write_files

BATCH = ("batch", "--weights", "models", "--output", "scores", "--format", "csv")


@pytest.fixture(autouse=True)
def write_model(isolate_environment):
    write_files(parse_location("models"), {"risk.csv": b"feature,risk\nage,2\n"})


@pytest.mark.parametrize("case", STALE_DIRECTORIES)
def test_batch_scores_no_file_of_a_stale_table(run_cli, cluster, case):
    files, subdirectory, _ = STALE_DIRECTORIES[case]
    write_files(parse_location("table"), files)
    result = run_cli(*BATCH, "--features", Path("table", subdirectory), exit_code=1)
    assert "empty directory" in " ".join(result.stderr.split())
    assert list(Path().glob("scores/*.csv")) == []


def test_stale_cohort_fails_no_other(run_cli, cluster):
    write_files(parse_location("cohorts/north"), STALE_DIRECTORIES["delta_root"][0])
    write_files(parse_location("cohorts"), {"south.csv": b"patient_id,age\np1,54\n"})
    run_cli(*BATCH, "--features", "cohorts", exit_code=1)
    assert [path.name for path in Path().glob("scores/*.csv")] == ["south__risk.csv"]


def test_allow_duplicate_ids(run_cli, client):
    part = b"patient_id,age\np1,54\n"
    write_files(parse_location("cohorts/north"), {"0.csv": part, "1.csv": part})
    for arguments in (
        (*BATCH, "--features", "cohorts"),
        ("multiply", "cohorts/north", "models/risk.csv", "-o", "one.csv"),
        ("matrix", "upload", "cohorts/north"),
    ):
        output = " ".join(run_cli(*arguments, exit_code=1).output.split())
        assert "row ID 'p1'" in output and "--allow-duplicate-ids" in output
        run_cli(*arguments, "--allow-duplicate-ids")
    for path in ("scores/north__risk.csv", "one.csv"):
        assert Path(path).read_text() == "patient_id,risk\np1,108\np1,108\n"
    run_cli(*BATCH, "--features", "cohorts", exit_code=1)
    with pytest.raises(InvalidInputError, match="allow_duplicate_ids=True"):
        client.multiply("cohorts/north", "models/risk.csv")
    product = client.multiply("cohorts/north", "models/risk.csv", allow_duplicate_ids=True)
    assert product.tolist() == [[108], [108]]
    assert client.run_batch("cohorts", "models", "other", allow_duplicate_ids=True).computed_count == 1
