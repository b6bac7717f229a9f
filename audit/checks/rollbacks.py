"""Checks the users that work through rollbacks: exact products, and no loss that no rollback explains."""

import functools
from collections.abc import Sequence

import msgspec

from audit.checks.report import Report
from audit.history import Event, select_events
from audit.matrices import MatrixSpec, compute_expected_digest

ROLLBACK_CALL_KINDS = ("rollback_upload", "rollback_submit", "rollback_result", "rollback_delete")
_LOSS_ERRORS = ("NotFoundError", "InvalidInputError")
_REPEATED_ERRORS = ("ClusterUnavailableError", "TimeoutError")


def check_rollback_users(events: Sequence[Event], report: Report) -> None:
    writes = reversed(select_events(events, "rollback_upload", "rollback_submit"))
    creations = {event.request["name"]: event for event in writes}
    rollbacks, empty_periods = select_events(events, "rollback"), select_events(events, "empty_cluster")
    compute_digest = functools.cache(compute_expected_digest)
    for event in select_events(events, *ROLLBACK_CALL_KINDS):
        creation = creations[name := event.request["name"]]
        inputs = [creations[creation.request[side]] for side in "ab" if side in creation.request]
        message = f"{event.kind} of {name} at {event.start:.3f}: {event.error}: {event.message}"
        if event.error in _LOSS_ERRORS:
            is_explained = any(
                write.end > rollback.request["saved_at"] and write.start < rollback.start < event.end
                for write in (creation, *inputs)
                for rollback in rollbacks
            )
            awaits_restore = any(item.start < event.end and event.start < item.end for item in empty_periods)
            report.require("durable", is_explained or awaits_restore, message)
        elif event.error:
            report.require("complete", event.error in _REPEATED_ERRORS, message)
        elif event.kind == "rollback_result":
            expected = compute_digest(*(msgspec.convert(item.request["spec"], MatrixSpec) for item in inputs))
            report.require("exact", event.reply["digest"] == expected, f"job {name} delivered {event.reply}")
