"""Checks that an acknowledged matrix has two copies, and stays listed under one ID."""

from collections.abc import Sequence

from audit.checks.lifetimes import Lifetime, check_listings, record_deletions
from audit.checks.report import Report
from audit.history import Event, select_events


def check_matrices(events: Sequence[Event], report: Report) -> None:
    uploads = {event.request["name"]: event for event in select_events(events, "upload") if not event.error}
    lifetimes = {name: Lifetime(event.end) for name, event in uploads.items()}
    record_deletions(lifetimes, select_events(events, "delete_matrix"), "name")
    listings = [(event, event.reply) for event in select_events(events, "list_matrices") if not event.error]
    check_listings(lifetimes, listings, report)
    for event, ids in listings:
        changed = [name for name in ids.keys() & uploads.keys() if ids[name] != uploads[name].reply["id"]]
        report.require("unique", not changed, f"the listing at {event.start:.3f} has new IDs for {changed}")
    for event in select_events(events, "fault"):
        if (count := event.request.get("details", {}).get("acknowledged_copy_count")) is not None:
            report.require("durable", count >= 2, f"an upload was acknowledged with {count} copies")
    for event in select_events(events, "copies"):
        report.require("durable", event.reply, f"no copy was counted at {event.start:.3f}: {event.message}")
        for matrix_id, count in (event.reply or {}).items():
            message = f"matrix {matrix_id} had {count} copies at {event.start:.3f}"
            report.require("durable", count >= event.request["required_count"], message)
            if "max_count" in event.request:
                report.require("complete", count <= event.request["max_count"], message)
