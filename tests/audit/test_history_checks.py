"""Each check passes a correct history, and fails it after one edit."""

import msgspec
import pytest

from audit.checks import check_history
from audit.history import Event
from audit.matrices import MatrixSpec, compute_digest

A, B = MatrixSpec(1, (3, 5), "int16", False), MatrixSpec(2, (5, 2), "int8", False)
DIGEST = compute_digest((A.generate_values().astype(object) @ B.generate_values()).astype("int64"))


def describe_job(state, job_id="job", run_id="run"):
    return {"id": job_id, "run_id": run_id, "state": state, "a_name": "p-a", "b_name": "p-b"}


def create_event(kind, start, reply=None, duration_s=0.1, error=None, **request):
    return Event(kind=kind, start=start, end=start + duration_s, request=request, reply=reply, error=error)


def create_submit(start, reply, error=None):
    return create_event("submit", start, reply, error=error, id=None, a="p-a", b="p-b", deadline_s=100)


def create_admission(start, end):
    return create_event("admitted", start, ["liar"], end - start, coordinator="c", first_reply_at=start)


def create_history():
    return {
        "start": create_event("load_start", 0, prefix="p", collusion_threshold=1),
        "liars": create_event("liars", 0, names=["liar"]),
        "admitted": create_admission(0, 2.9),
        "a": create_event("upload", 1, {"id": "1"}, name="p-a", spec=msgspec.to_builtins(A)),
        "b": create_event("upload", 1, {"id": "2"}, name="p-b", spec=msgspec.to_builtins(B)),
        "submit": create_submit(2, describe_job("queued")),
        "workers": create_event("list_workers", 3, {"liar": 2.0}),
        "result": create_event("result", 3, describe_job("succeeded") | {"digest": DIGEST}, id="job"),
        "jobs": create_event("list_jobs", 4, [describe_job("succeeded")]),
        "matrices": create_event("list_matrices", 4, {"p-a": "1", "p-b": "2"}),
        "last workers": create_event("list_workers", 9, {"liar": 2.0}),
        "end": create_event("load_end", 10),
    }


def find_violations(changes):
    events = filter(None, (create_history() | changes).values())
    return set(check_history(sorted(events, key=lambda event: event.start), None).violations)


def create_ended_job(state):
    job = describe_job(state, "other")
    return {"other": create_submit(5, job)}


EXTRA_JOB = {"jobs": create_event("list_jobs", 4, [describe_job("succeeded"), describe_job("queued", "x")])}


def create_reinstatement(recorded_at):
    trail = [{"action": "reinstate", "subject": "liar", "recorded_at": recorded_at}]
    return {"x": create_event("reinstate", 4, name="liar"), "y": create_event("list_audit_events", 9, trail)}


LATE_ADMISSION = {"admitted": create_admission(0, 3.2)}


@pytest.mark.parametrize(
    ("promise", "changes"),
    [
        ("complete", {"end": None}),
        ("complete", {"x": create_event("fault", 5, error="TimeoutError")}),
        ("durable", {"jobs": create_event("list_jobs", 4, [])}),
        ("durable", {"matrices": create_event("list_matrices", 4, {"p-a": "1"})}),
        ("durable", {"x": create_event("delete_job", 3.5, id="job")}),
        ("durable", {"x": create_event("status", 5, error="NotFoundError", id="job")}),
        ("terminates", create_ended_job("running")),
        ("terminates", create_ended_job("failed")),
        ("terminates", create_ended_job("cancelled")),
        ("unique", EXTRA_JOB),
        ("unique", {"x": create_event("status", 5, describe_job("succeeded", run_id="second"))}),
        ("unique", {"matrices": create_event("list_matrices", 4, {"p-a": "1", "p-b": "3"})}),
        ("exact", {"x": create_event("result", 5, describe_job("succeeded") | {"digest": "0"}, id="job")}),
        ("exact", {"x": create_event("fault", 5, details={"served_corrupt_ids": ["chunk"]})}),
        ("fenced", {"x": create_event("fault", 5, details={"stale_worker_names": ["worker"]})}),
        ("monotonic", {"x": create_event("status", 5, describe_job("running"))}),
        ("monotonic", {"x": create_event("cancel", 5, describe_job("cancelled"), id="job")}),
        ("honest", {"x": create_event("list_workers", 9.5, {"liar": 2.0, "worker": 9.3})}),
        ("honest", {"x": create_event("list_audit_events", 9, [{"action": "exclude", "subject": "worker"}])}),
        ("excluded", {"workers": None, "last workers": create_event("list_workers", 9, {})}),
        ("excluded", {"x": create_event("list_workers", 5, {})}),
        ("excluded", LATE_ADMISSION),
        ("excluded", create_reinstatement(6)),
        ("durable", {"x": create_event("fault", 5, details={"acknowledged_copy_count": 1})}),
        ("durable", {"x": create_event("copies", 5, {"1": 2, "2": 1}, required_count=2)}),
        ("durable", {"x": create_event("copies", 5, error="ClusterUnavailableError", required_count=1)}),
        ("complete", {"x": create_event("copies", 5, {"1": 3}, required_count=2, max_count=2)}),
        ("revoked", {"x": create_event("fault", 5, details={"ports_serving_revoked_client": [7000]})}),
        ("durable", {"x": create_event("copies", 5, {"1": 0}, required_count=1)}),
        ("excluded", {"fault": create_event("fault", 5, duration_s=3), "x": create_admission(6, 6)}),
    ],
)
def test_violation_is_reported(promise, changes):
    assert find_violations(changes) == {promise}


@pytest.mark.parametrize(
    "changes",
    [
        {},
        create_reinstatement(4.05),
        {"x": create_event("copies", 5, {"1": 2, "2": 1}, required_count=1)},
        EXTRA_JOB | {"x": create_submit(1.5, None, "ClusterUnavailableError")},
        LATE_ADMISSION | {"x": create_event("fault", 2.5, duration_s=1)},
        {"x": create_event("status", 2.5, describe_job("running"), duration_s=5)},
        {"x": create_event("delete_job", 3.95, id="job"), "jobs": create_event("list_jobs", 4, [])},
        {"x": create_event("reinstate", 4, name="liar"), "y": create_admission(5, 6)},
    ],
)
def test_correct_history_passes(changes):
    assert find_violations(changes) == set()
