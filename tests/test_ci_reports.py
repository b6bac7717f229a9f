"""How the suite reports skips and expected failures when CI is set."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("marker", "body", "exit_code", "outcome"),
    [
        ("xfail(strict=True)", "assert False", 0, "1 xfailed"),
        ("xfail(strict=True)", "pass", 1, "1 failed"),
        ("xfail(strict=True)", "pytest.skip('no namespace')", 1, "1 failed"),
        ("skip", "pass", 1, "1 error"),
    ],
)
def test_ci_accepts_an_expected_failure_and_no_skip(tmp_path, marker, body, exit_code, outcome):
    shutil.copy(Path(__file__).with_name("conftest.py"), tmp_path)
    (tmp_path / "test_case.py").write_text(f"import pytest\n@pytest.mark.{marker}\ndef test_case(): {body}\n")
    command, environment = [sys.executable, "-m", "pytest", "-q"], os.environ | {"CI": "1"}
    result = subprocess.run(command, cwd=tmp_path, env=environment, capture_output=True, text=True)
    assert result.returncode == exit_code and result.stdout.splitlines()[-1].startswith(f"{outcome} in")
