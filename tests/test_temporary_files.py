"""The suite deletes the files of each passed test, since a cluster's take up to 1 GB."""

import subprocess
import sys

TEST_SOURCE = """
import pytest

@pytest.mark.parametrize("outcome", ["passed", "failed"])
def test_write_file(tmp_path, outcome):
    (tmp_path / f"{outcome}.data").touch()
    assert outcome == "passed"
"""


def test_only_a_failed_test_keeps_its_files(tmp_path, pytestconfig):
    (tmp_path / "test_example.py").write_text(TEST_SOURCE)
    options = [f"--config-file={pytestconfig.inipath}", "--rootdir=.", "--basetemp=files"]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", *options, "test_example.py"],
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert "1 failed, 1 passed" in result.stdout
    assert [path.name for path in tmp_path.rglob("*.data")] == ["failed.data"]
