"""Checks the provider's record of a fleet controller's commands, and the probes of its credential."""

import math
from collections import defaultdict
from collections.abc import Sequence
from http import HTTPStatus

from audit.checks.report import Report
from audit.history import Event, select_events


def check_fleet(events: Sequence[Event], report: Report) -> None:
    if not (controllers := select_events(events, "controller")):
        return
    _check_commands(events, controllers[0].request["max_worker_count"], report)
    _check_keys(events, report)
    for probe in (event.request for event in select_events(events, "probe")):
        report.require(probe["promise"], not probe["is_accepted"], f"accepted {probe['description']}")
    for scan in (event.request for event in select_events(events, "log_scan")):
        report.require("secret", not scan["has_token"], f"{scan['name']} has part of a token")


def _check_commands(events: Sequence[Event], max_worker_count: int, report: Report) -> None:
    launched_names, excluded_at = set[str](), dict[str, float]()
    kinds = ("provider_launch", "provider_terminate", "provider_list", "exclude", "reinstate")
    for event in select_events(events, *kinds):
        name, description = event.request["name"], f"{event.kind} {event.request} at {event.start:.3f}"
        if event.kind in ("exclude", "reinstate"):
            excluded_at[name] = event.end if event.kind == "exclude" and not event.error else math.inf
            continue
        has_stray_token = event.kind != "provider_launch" and event.request["point"] is not None
        report.require(
            "secret", not (has_stray_token or event.request["has_token_in_arguments"]), description
        )
        if event.kind == "provider_launch":
            names = event.request["machine_names"]
            report.require("bounded", len(set(names)) == len(names) <= max_worker_count, description)
            report.require("excluded", event.start < excluded_at.get(name, math.inf), description)
            launched_names.add(name)
        elif event.kind == "provider_terminate":
            report.require("owned", name in launched_names, description)
    foreign_names = launched_names & set(select_events(events, "controller")[0].request["foreign_names"])
    report.require("owned", not foreign_names, f"launched the foreign names {sorted(foreign_names)}")


def _check_keys(events: Sequence[Event], report: Report) -> None:
    points_by_name, names_by_point = defaultdict(set), defaultdict(set)
    for item in (event.request for event in select_events(events, "provider_launch", "key")):
        points_by_name[item["name"]].add(item["point"])
        names_by_point[item["point"]].add(item["name"])
    for key, values in (*points_by_name.items(), *names_by_point.items()):
        report.require("one_key", len(values) == 1, f"{key} belongs to each of {values}")
    for key in (event.request for event in select_events(events, "key")):
        expected = HTTPStatus.FORBIDDEN if key["is_replaced"] else HTTPStatus.OK
        report.require("one_key", set(key["statuses"]) == {expected}, f"expected {expected:d} for {key}")
