import subprocess
import sys
from pathlib import Path

import pytest

from privmm.runtime import die_with_parent

UNSHARE_COMMAND = ("unshare", "--user", "--map-root-user", "--mount")


@pytest.mark.parametrize("filler", ["chunks", "other_files"])
def test_cluster_with_full_disks_restarts_and_deletes(tmp_path, filler):
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode:
        pytest.skip("this machine does not permit user namespaces")
    script = Path(__file__).with_name("full_disks.py")
    command = [*UNSHARE_COMMAND, sys.executable, script, tmp_path / "cluster", filler]
    run = subprocess.run(command, capture_output=True, text=True, timeout=400, preexec_fn=die_with_parent)
    assert run.returncode == 0, run.stderr
