"""The checker. It reads the history and the share logs, and imports nothing from the product's logic."""

from collections.abc import Sequence
from pathlib import Path

from audit.checks.batches import check_batches
from audit.checks.completion import check_completion
from audit.checks.exclusions import check_exclusions
from audit.checks.fleet import check_fleet
from audit.checks.jobs import check_jobs
from audit.checks.matrices import check_matrices
from audit.checks.privacy import check_holders, check_peer_secrets, check_rollbacks, check_shares
from audit.checks.report import Report
from audit.checks.rollbacks import check_rollback_users
from audit.history import Event, select_events
from audit.shares import read_peer_summaries, read_summaries


def check_history(events: Sequence[Event], share_directory: Path | None) -> Report:
    report = Report()
    for check in (
        check_completion,
        check_jobs,
        check_matrices,
        check_batches,
        check_exclusions,
        check_rollback_users,
        check_fleet,
    ):
        check(events, report)
    if share_directory and (starts := select_events(events, "load_start")):
        check_shares(read_summaries(share_directory), starts[0].request["collusion_threshold"], report)
        check_peer_secrets(read_peer_summaries(share_directory), report)
        for fleet in select_events(events, "fleet"):
            check_holders(read_summaries(share_directory), fleet.request["max_holder_count"], report)
        if rollback_times := [event.start for event in select_events(events, "rollback")]:
            pauses = [
                event for event in select_events(events, "worker_fault") if event.request["name"] == "pause"
            ]
            check_rollbacks(read_summaries(share_directory), rollback_times, report, pauses)
    return report
