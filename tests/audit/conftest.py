import os
import subprocess
import sys
from pathlib import Path

import pytest

from audit.network import UNSHARE_COMMAND

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture
def run_audit(tmp_path):
    """Return a function that runs `python -m audit`. Every process of the run first executes `patch`."""

    def run(*arguments, patch=None):
        if arguments[0] in ("run", "failover") and subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
            pytest.skip("this machine does not permit user namespaces")
        environment = dict(os.environ)
        if patch:
            (tmp_path / "sitecustomize.py").write_text(patch)
            paths = [str(tmp_path), *filter(None, [environment.get("PYTHONPATH")])]
            environment["PYTHONPATH"] = os.pathsep.join(paths)
        command = [sys.executable, "-m", "audit", *map(str, arguments)]
        return subprocess.run(command, cwd=REPOSITORY, env=environment, capture_output=True, text=True)

    return run
