"""A short audit of the faults that lose acknowledged writes, and of consumers that wait for each other."""

from audit.checks.report import PROMISES
from tests.audit.test_runs import SMALL_FLEET, list_promises

KINDS = ("restore_old_disks", "roll_back_store", "restore_backup", "restore_client_disk", "block_consumers")


def test_promises_hold_under_rollbacks(run_audit, tmp_path):
    kinds = [word for kind in KINDS for word in ("--kind", kind)]
    options = ("--faults", len(KINDS), "--shard-memory", "16MiB", "--output", tmp_path / "record")
    run = run_audit("run", *SMALL_FLEET, *kinds, *options)
    assert run.returncode == 0, run.stdout + run.stderr
    assert list_promises(run.stdout, "held") == PROMISES.keys() - {"fenced"}
