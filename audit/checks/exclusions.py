"""Checks who is excluded, how soon every coordinator acts on it, and that it lasts."""

import math
from collections import defaultdict
from collections.abc import Sequence

from audit.checks.report import Report
from audit.history import Event, select_events

PROPAGATION_LIMIT_S = 1.0


def find_propagation_deadline(excluded_at: float, faults: Sequence[Event]) -> float:
    """Return the end of the first second without a coordinator fault. `faults` is in order of start time."""
    start = excluded_at
    for fault in faults:
        if fault.start < start + PROPAGATION_LIMIT_S:
            start = max(start, fault.end)
    return start + PROPAGATION_LIMIT_S


def check_exclusions(events: Sequence[Event], report: Report) -> None:
    liars = {name for event in select_events(events, "liars") for name in event.request["names"]}
    listings = [event for event in select_events(events, "list_workers") if not event.error]
    first_seen_at: dict[tuple[str, float], float] = defaultdict(lambda: math.inf)
    for event in listings:
        for exclusion in event.reply.items():
            first_seen_at[exclusion] = min(first_seen_at[exclusion], event.end)
        report.require(
            "honest", event.reply.keys() <= liars, f"excluded: {sorted(event.reply.keys() - liars)}"
        )
    for event in select_events(events, "list_audit_events"):
        names = {item["subject"] for item in event.reply or () if item["action"] == "exclude"} - liars
        report.require("honest", not names, f"the audit trail has exclusions of {sorted(names)}")
    for name in liars:
        report.require(
            "excluded", listings and name in listings[-1].reply, f"{name} is not excluded at the end"
        )

    faults, reports = select_events(events, "fault", "snapshot"), select_events(events, "admitted")
    reinstatements = select_events(events, "reinstate")
    _check_reinstatements(events, reinstatements, report)
    delays_s = []
    for (name, excluded_at), seen_at in first_seen_at.items():
        # A reinstatement without an answer may apply at any later time.
        ends_at = min(
            (
                event.start
                for event in reinstatements
                if event.request["name"] == name and (event.error or event.end > excluded_at)
            ),
            default=math.inf,
        )
        lapses = [e.start for e in listings if seen_at < e.start and e.end < ends_at and name not in e.reply]
        report.require("excluded", not lapses, f"{name} is no longer excluded at {lapses[:1]}")
        deadline = find_propagation_deadline(excluded_at, faults)
        admissions = [
            (min(event.end, ends_at), event.request["coordinator"])
            for event in reports
            if event.end > excluded_at and event.request["first_reply_at"] < ends_at and name in event.reply
        ]
        admitted_at, coordinator = max(admissions, default=(excluded_at, ""))
        if deadline < ends_at:
            message = f"{coordinator} admits {name} {admitted_at - excluded_at:.2f} s after {excluded_at:.3f}"
            report.require("excluded", admitted_at <= deadline, message)
            if deadline == excluded_at + PROPAGATION_LIMIT_S:
                delays_s.append(max(0.0, admitted_at - excluded_at))
    report.figures["exclusions"] = {
        "count": len(first_seen_at),
        "count_without_fault": len(delays_s),
        "max_propagation_s": round(max(delays_s, default=0.0), 3),
    }


def _check_reinstatements(events: Sequence[Event], calls: Sequence[Event], report: Report) -> None:
    """A liar is often caught again before a listing shows it as active, so this reads the audit trail."""
    if not calls:
        return  # The reinstatements of an external operator are not in the history.
    for event in select_events(events, "list_audit_events"):
        # A coordinator writes a reinstatement back, once for each rollback that has lost it.
        losses = [
            (call.request["name"], rollback.start)
            for rollback in reversed(select_events(events, "rollback"))
            for call in calls
            if call.start < rollback.start and (call.error or call.end > rollback.request["saved_at"])
        ]
        for item in (item for item in event.reply or () if item["action"] == "reinstate"):
            name, recorded_at = item["subject"], item["recorded_at"]
            is_requested = any(
                call.request["name"] == name
                and call.start <= recorded_at
                and (call.error or recorded_at <= call.end)
                for call in calls
            )
            loss = next((loss for loss in losses if loss[0] == name and loss[1] < recorded_at), None)
            if loss and item["actor"].startswith("coordinator-"):
                losses.remove(loss)
                is_requested = True
            report.require(
                "excluded", is_requested, f"{name} was reinstated at {recorded_at:.3f} with no request"
            )
