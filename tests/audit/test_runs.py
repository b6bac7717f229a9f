"""Short audits of real clusters, with and without a planted bug."""

import re

import privmm
from audit.checks.report import PROMISES
from privmm.testing import WorkerProfile

SMALL_FLEET = ("--workers", 8, "--collusion-threshold", 2, "--shards", 1, "--sessions", 2, "--scale", 0.5)
SMALL_FLEET += ("--data-path", "direct")
KINDS = (
    "crash_after_acknowledgement",
    "crash_before_commit",
    "restart_with_old_disk",
    "pause_coordinator",
    "partition_one_way",
    "flip_bits",
    "fill_disk",
    "catch_liar",
)

ACKNOWLEDGE_ONE_COPY = """
from privmm.chunks.replication import ChunkReplicator

ChunkReplicator.copy_count = property(lambda self: 1, lambda self, value: None)
"""

REUSE_KEYS = """
from privmm.coding import masks

masks.draw_keys = lambda count: bytes(masks.KEY_SIZE_BYTES * count)
"""


def list_promises(output, verdict):
    return set(re.findall(rf"^{verdict} +(\w+)", output, re.MULTILINE))


def test_promises_hold_under_faults(run_audit, tmp_path):
    kinds = [word for kind in KINDS for word in ("--kind", kind)]
    run = run_audit("run", *SMALL_FLEET, *kinds, "--faults", len(KINDS), "--output", tmp_path / "record")
    assert run.returncode == 0, run.stdout + run.stderr
    assert list_promises(run.stdout, "held") == PROMISES.keys() - {"fenced", "revoked"}


def test_promises_hold_under_compound_faults(run_audit, tmp_path):
    kinds = ("--kind", "delay_retry", "--kind", "wipe_during_upload", "--kind", "abandon_etcd_log")
    run = run_audit("run", *SMALL_FLEET, *kinds, "--faults", 3, "--output", tmp_path / "record")
    assert run.returncode == 0, run.stdout + run.stderr
    assert list_promises(run.stdout, "held") == PROMISES.keys() - {"fenced", "revoked"}


def test_checker_catches_acknowledgement_with_one_copy(run_audit, tmp_path):
    options = ("--kind", "restart_with_empty_disk", "--faults", 3, "--timeout-s", 10)
    run = run_audit(
        "run", *SMALL_FLEET, *options, "--output", tmp_path / "record", patch=ACKNOWLEDGE_ONE_COPY
    )
    assert run.returncode == 1
    assert "durable" in list_promises(run.stdout, "VIOLATED"), run.stdout + run.stderr


def test_checker_catches_reused_masks(run_audit, tmp_path):
    options = ("--kind", "kill_shard", "--faults", 1)
    run = run_audit("run", *SMALL_FLEET, *options, "--output", tmp_path / "record", patch=REUSE_KEYS)
    assert run.returncode == 1
    assert list_promises(run.stdout, "VIOLATED") == {"masked"}, run.stdout + run.stderr


def test_load_and_checker_run_against_an_existing_cluster(run_audit, tmp_path):
    shares, record = tmp_path / "shares", tmp_path / "record"
    profiles = {index: WorkerProfile(share_log_directory=shares / str(index)) for index in range(2)}
    with privmm.LocalCluster(4, 1, worker_profiles=profiles, shards_per_coordinator=1) as cluster:
        options = ("--duration-s", 2, "--sessions", 1, "--scale", 0.5, "--output", record)
        load = run_audit("load", "--profile", cluster.profile_path, *options)
    assert load.returncode == 0, load.stderr
    raw = run_audit("check", record / "history.jsonl", "--shares", shares)
    assert raw.returncode == 0, raw.stdout + raw.stderr
    assert {"exact", "masked", "durable"} <= list_promises(raw.stdout, "held")
    assert run_audit("summarize", shares).returncode == 0
    assert not list(shares.rglob("*.npz"))
    assert run_audit("check", record / "history.jsonl", "--shares", shares).stdout == raw.stdout
