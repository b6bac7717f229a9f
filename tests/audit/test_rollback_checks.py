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
