"""The batch checks pass a killed run and its rerun, and fail them after one edit."""

import msgspec
import pytest

from audit.checks.batches import check_batches
from audit.checks.report import Report
from tests.audit.test_history_checks import DIGEST, A, B, create_event

FILE = {"digest": DIGEST, "written_at": 1.5}
RUNNING = {"state": "running", "digest": None}


def create_state(start, files, jobs=None, matrices=(), partial_names=(), state="succeeded", count=2):
    reply = {"state": state, "count": count, "jobs": jobs or {}, "matrices": matrices}
    return create_event("batch_state", start, reply, name="batch", files=files, partial_names=partial_names)


def create_run(failures=None, succeeded_count=2):
    summary = {"failures": failures or {}, "succeeded_count": succeeded_count}
    return create_event("batch_run", 3, summary, name="batch")


def create_rewrite(kept_names):
    """The rerun writes x again, after a rollback."""
    return {
        "rollback": create_event("batch_rollback", 2.5, name="batch", kept_names=kept_names),
        "last": create_state(4, {"x": FILE | {"written_at": 3.5}, "y": FILE}),
    }


def create_consumer_batch(digests):
    outputs, reply = {"x": msgspec.to_builtins([A, B])}, {"digests": digests, "failures": {}}
    return {"consumers": create_event("consumer_batch", 5, reply, outputs=outputs)}


def find_violations(changes):
    outputs = dict.fromkeys(("x", "y"), msgspec.to_builtins([A, B]))
    history = {
        "batch": create_event("batch", 0, name="batch", outputs=outputs),
        "killed": create_event("batch_run", 1, error="Killed", name="batch"),
        "first": create_state(2, {"x": FILE}, {"y": RUNNING}),
        "rerun": create_run(),
        "last": create_state(4, {"x": FILE, "y": FILE}),
    }
    report = Report()
    check_batches(list(filter(None, (history | changes).values())), report)
    return set(report.violations)


@pytest.mark.parametrize(
    ("promise", "changes"),
    [
        ("exact", {"first": create_state(2, {"x": FILE | {"digest": "a truncated file"}})}),
        ("exact", {"last": create_state(4, {"x": FILE, "y": FILE, "z": FILE})}),
        ("exact", {"first": create_state(2, {}, {"y": {"state": "succeeded", "digest": "0"}})}),
        ("durable", {"first": create_state(2, {}, {"y": {"state": "succeeded", "digest": None}})}),
        ("durable", {"last": create_state(4, {"x": FILE})}),
        ("terminates", {"rerun": None, "last": None}),
        ("terminates", {"rerun": create_run({"y": "a cause"}), "last": create_state(4, {"x": FILE})}),
        ("terminates", {"first": create_state(2, {}, {"y": {"state": "failed", "digest": None}})}),
        ("resumable", {"last": create_state(4, {"x": FILE | {"written_at": 3.5}, "y": FILE})}),
        ("resumable", create_rewrite(["x"])),
        ("terminates", create_consumer_batch({})),
        ("exact", create_consumer_batch({"x": "0"})),
        ("resumable", {"rerun": create_run(succeeded_count=3)}),
        ("resumable", {"last": create_state(4, {"x": FILE, "y": FILE}, state="incomplete")}),
        ("resumable", {"last": create_state(4, {"x": FILE, "y": FILE}, matrices=["matrix"])}),
        ("resumable", {"last": create_state(4, {"x": FILE, "y": FILE}, partial_names=[".y.tmp"])}),
    ],
)
def test_violation_is_reported(promise, changes):
    assert find_violations(changes) == {promise}


@pytest.mark.parametrize(
    "changes",
    [
        {},
        create_rewrite([]),
        create_consumer_batch({"x": DIGEST}),
        {"first": create_state(2, {}, {"y": {"state": "succeeded", "digest": DIGEST}})},
        {"first": create_state(2, {"x": FILE | {"written_at": 1.2}}, {"x": RUNNING})},
    ],
)
def test_correct_history_passes(changes):
    assert find_violations(changes) == set()


@pytest.mark.parametrize(
    ("first_state", "expected"),
    [
        (create_state(2, {}, {"y": {"state": "succeeded", "digest": None}}), set()),
        (create_state(2, {"x": FILE | {"written_at": 1.2}}, {"x": RUNNING}), {"resumable"}),
    ],
)
def test_batch_in_parts_keeps_exactly_its_completed_pairs(first_state, expected):
    outputs = dict.fromkeys(("x", "y"), msgspec.to_builtins([A, B]))
    batch = create_event("batch", 0, name="batch", outputs=outputs, part_count=2)
    assert find_violations({"batch": batch, "first": first_state}) == expected
