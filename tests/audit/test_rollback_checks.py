"""A rollback excuses the loss of the writes between its saved state and itself, and nothing else."""

import msgspec
import pytest

from tests.audit.test_history_checks import DIGEST, A, B, create_event, find_violations


@pytest.mark.parametrize(
    ("saved_at", "rolled_back_at", "digest", "error", "expected"),
    [
        (5.5, 7, DIGEST, None, set()),
        (5.5, 7, "other", None, {"exact"}),
        (5.5, 7, None, "NotFoundError", set()),
        (6.5, 7, None, "NotFoundError", {"durable"}),
        (4, 4.5, None, "NotFoundError", {"durable"}),
        (5.5, 9, None, "NotFoundError", {"durable"}),
        (5.5, 7, None, "JobFailedError", {"complete"}),
    ],
)
def test_users_through_a_rollback(saved_at, rolled_back_at, digest, error, expected):
    events = [
        create_event("rollback_upload", 5, name="a", spec=msgspec.to_builtins(A)),
        create_event("rollback_upload", 5, name="b", spec=msgspec.to_builtins(B)),
        create_event("rollback_submit", 6, name="job", a="a", b="b"),
        create_event("rollback", rolled_back_at, saved_at=saved_at),
        create_event("rollback_result", 8, digest and {"digest": digest}, error=error, name="job"),
    ]
    assert find_violations(dict(enumerate(events))) == expected


@pytest.mark.parametrize(("restored_at", "expected"), [(8.5, set()), (7.5, {"durable"})])
def test_saved_matrix_is_absent_only_until_the_restore(restored_at, expected):
    events = [
        create_event("rollback_upload", 5, name="a", spec=msgspec.to_builtins(A)),
        create_event("rollback", 7, saved_at=6),
        create_event("empty_cluster", 7, duration_s=restored_at - 7),
        create_event("rollback_submit", 8, error="NotFoundError", name="job", a="a", b="a"),
    ]
    assert find_violations(dict(enumerate(events))) == expected


@pytest.mark.parametrize(
    ("saved_at", "actors", "expected"),
    [
        (4, ["coordinator-0"], set()),
        (6, ["coordinator-0"], {"excluded"}),
        (4, ["coordinator-0"] * 2, {"excluded"}),
        (4, ["operator"], {"excluded"}),
    ],
)
def test_coordinator_writes_back_only_a_lost_reinstatement(saved_at, actors, expected):
    entries = [{"action": "reinstate", "subject": "liar", "recorded_at": 8, "actor": name} for name in actors]
    events = [
        create_event("reinstate", 5, name="liar"),
        create_event("rollback", 7, saved_at=saved_at),
        create_event("list_audit_events", 9, entries),
    ]
    assert find_violations(dict(enumerate(events))) == expected
