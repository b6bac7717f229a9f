"""Checks each batch's output files, its summaries, and what its runs left on the cluster."""

import functools
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence

import msgspec

from audit.checks.report import Report
from audit.history import Event, select_events
from audit.matrices import MatrixSpec, compute_expected_digest


def check_batches(events: Sequence[Event], report: Report) -> None:
    runs, states = defaultdict[str, list[Event]](list), defaultdict[str, list[Event]](list)
    for event in select_events(events, "batch_run", "batch_state"):
        if event.kind == "batch_run" or not event.error:
            (runs if event.kind == "batch_run" else states)[event.request["name"]].append(event)
    counts, rollbacks = (
        Counter[str](),
        {e.request["name"]: e for e in select_events(events, "batch_rollback")},
    )
    for batch in select_events(events, "batch"):
        name, outputs = batch.request["name"], batch.request["outputs"]
        has_consumer = batch.request.get("part_count", 1) > 1
        get_digest = functools.cache(functools.partial(_compute_output_digest, outputs))
        for state in states[name]:
            _check_state(state, get_digest, has_consumer, report)
        has_ended = len(runs[name]) == len(states[name]) > 0 and not runs[name][-1].error
        report.require("terminates", has_ended, f"batch {name} never returned a summary")
        if has_ended:
            _check_end(set(outputs), runs[name][-1], states[name], rollbacks.get(name), has_consumer, report)
        counts.update(batch_in_parts_count=int(has_consumer))
        counts.update(batch_count=1, output_count=len(outputs), rerun_count=max(0, len(runs[name]) - 1))
    report.figures["batches"] = dict(counts)
    for event in select_events(events, "consumer_batch"):
        _check_consumer_batch(event, report)


def _check_consumer_batch(event: Event, report: Report) -> None:
    outputs, digests = event.request["outputs"], event.reply["digests"] if event.reply else {}
    cause = event.message or event.reply["failures"]
    report.require("terminates", digests.keys() == outputs.keys(), f"consumers lack products: {cause}")
    for name, digest in digests.items():
        message = f"a consumer got {digest} for {name}"
        report.require("exact", digest == _compute_output_digest(outputs, name), message)


def _compute_output_digest(outputs: dict[str, object], name: str) -> str:
    if name not in outputs:
        return "no file"
    return compute_expected_digest(*msgspec.convert(outputs[name], tuple[MatrixSpec, MatrixSpec]))


def _check_state(state: Event, get_digest: Callable[[str], str], has_consumer: bool, report: Report) -> None:
    """These hold after any run. A `consumer` may be killed between the end of a job and its file."""
    batch, files = state.request["name"], state.request["files"]
    for name, file in files.items():
        message = f"{name} of batch {batch} has {file['digest']}, not {get_digest(name)}"
        report.require("exact", file["digest"] == get_digest(name), message)
    for name, job in (state.reply["jobs"] if state.reply else {}).items():
        description = f"the job of {name} in batch {batch}"
        report.require("terminates", job["state"] not in ("failed", "cancelled"), f"{description} failed")
        if job["state"] == "succeeded" and not has_consumer:
            has_product = name in files or job["digest"]
            report.require("durable", has_product, f"{description} succeeded, with no file or stored product")
        if job["digest"]:
            report.require("exact", job["digest"] == get_digest(name), f"{description} is wrong")


def _check_end(
    names: set[str],
    run: Event,
    states: Sequence[Event],
    rollback: Event | None,
    has_consumer: bool,
    report: Report,
) -> None:
    batch, summary, last = run.request["name"], run.reply, states[-1]
    files, cluster = last.request["files"], last.reply or {"state": "absent"}
    report.require("terminates", not summary["failures"], f"batch {batch} has {summary['failures']}")
    missing = names - files.keys() - summary["failures"].keys()
    report.require("durable", not missing, f"batch {batch} ended without {sorted(missing)}")
    if summary["failures"] or missing:
        return
    counts = summary["succeeded_count"], cluster.get("count"), cluster["state"]
    message = f"batch {batch} of {len(names)} outputs reports {counts}"
    report.require("resumable", counts == (len(names), len(names), "succeeded"), message)
    leftovers = [*last.request["partial_names"], *cluster.get("jobs", ()), *cluster.get("matrices", ())]
    report.require("resumable", not leftovers, f"batch {batch} left {leftovers}")
    for state in states[:-1]:
        for name, file in state.request["files"].items():
            if rollback and state.start < rollback.start and name not in rollback.request["kept_names"]:
                continue
            # A consumer records an output before it deletes the job, so only such a file must be kept.
            # With `completed_pairs`, each file must be kept.
            if has_consumer or name not in (state.reply["jobs"] if state.reply else ()):
                message = f"a rerun of batch {batch} wrote {name} again"
                report.require("resumable", files[name]["written_at"] == file["written_at"], message)
