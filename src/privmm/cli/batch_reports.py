"""The text of a batch's estimate, summary and failures."""

from privmm.cli.inputs import add_flag_hint, report_fixed_point
from privmm.cli.output import format_duration, format_examples, format_size, print_bottleneck, print_line
from privmm.client.batch.estimate import BatchEstimate
from privmm.client.batch.plan import BatchPlan
from privmm.client.batch.summary import BatchSummary
from privmm.protocol.failure_kinds import DEADLINE_PATTERN

_SIDES = ["features", "weights"]
_LOCAL_IS_CHEAPER = "Multiplying locally is cheaper for this batch."


def print_estimate(estimate: BatchEstimate) -> None:
    print_line(
        f"{estimate.missing_count} to compute, {estimate.skipped_count} already complete. "
        "Nothing was uploaded."
    )
    if not estimate.plans:
        return
    for description, count in estimate.plans.items():
        print_line(f"{count} of {description}.")
    print_line(
        f"Estimated time: {format_duration(estimate.min_elapsed_s)} to "
        f"{format_duration(estimate.max_elapsed_s)}. "
        f"The workers are busy for {estimate.worker_hours:.3g} worker-hours."
    )
    print_line(
        f"Upload {format_size(estimate.uploaded_bytes)}, "
        f"and download {format_size(estimate.downloaded_bytes)}. "
        f"Across the trust boundary: {format_size(estimate.sent_bytes)} to the workers, "
        f"and {format_size(estimate.received_bytes)} from them. "
        f"Between workers: {format_size(estimate.peer_bytes)}."
    )
    print_line(
        f"Trusted CPU: at least {estimate.total_trusted_cpu_s:.3g} s, of which "
        f"{estimate.trusted_cpu_s:.3g} s on the coordinators and {estimate.client_cpu_s:.3g} s here."
    )
    print_line(
        f"Multiplying locally with {' and '.join(estimate.local_methods)} takes about "
        f"{estimate.local_cpu_s:.3g} CPU-seconds, or {format_duration(estimate.local_elapsed_s)} on the "
        f"coordinators' {estimate.coordinator_core_count} cores. "
        f"With reading and writing, it takes {estimate.total_local_cpu_s:.3g} CPU-seconds."
    )
    if estimate.total_local_cpu_s < estimate.total_trusted_cpu_s:
        print_line(_LOCAL_IS_CHEAPER)


def print_summary(plan: BatchPlan, summary: BatchSummary) -> None:
    rejected_count = len(plan.input_failures)
    rejections = f" {rejected_count} of the input files cannot be scored." if rejected_count else ""
    print_line(
        f"{summary.computed_count} computed, {summary.skipped_count} already complete, "
        f"{len(summary.failures) - rejected_count} failed.{rejections} "
        f"Outputs are in {plan.output_directory}."
    )
    report_fixed_point(
        summary.fractional_bits,
        plan.scoring.as_float,
        summary.max_rounding_error,
        summary.max_rounding_file,
        summary.error_bound,
    )
    if not summary.computed_count:
        return
    print_line(
        f"Batch {summary.batch_id} took {summary.elapsed_s:.1f} s. "
        f"Uploaded {format_size(summary.uploaded_bytes)}, "
        f"downloaded {format_size(summary.downloaded_bytes)}, and exchanged "
        f"{format_size(summary.sent_bytes + summary.received_bytes)} with workers"
        + (f", which sent each other {format_size(summary.peer_bytes)}." if summary.peer_bytes else ".")
    )
    print_bottleneck(summary)
    # The coordinators also served the other parts, which are assumed to be of this size and concurrent.
    part_note = ", for all running parts" if plan.part_count > 1 else ""
    print_line(
        f"Trusted CPU: {summary.trusted_cpu_s:.3g} s on the coordinators{part_note}, "
        f"and {summary.client_cpu_s:.3g} s here. "
        f"NumPy would compute these products locally in about {summary.local_cpu_s:.2g} CPU-seconds."
    )
    if summary.local_cpu_s < summary.trusted_cpu_s / plan.part_count:
        print_line(_LOCAL_IS_CHEAPER)


def print_stale_paths(paths: list[str]) -> None:
    if paths:
        print_line(
            f"These outputs are not from the present inputs and options, and were left as they are: "
            f"{format_examples(paths, len(paths))}.",
            is_diagnostic=True,
        )


def print_failures(failures: dict[str, str]) -> None:
    """Print each cause once, the most frequent first. One bad input fails all of its products."""
    names_by_cause: dict[str, list[str]] = {}
    for name, cause in sorted(failures.items()):
        deadline = DEADLINE_PATTERN.match(cause)  # The rest says how far each job had come.
        names_by_cause.setdefault(deadline[0] if deadline else cause, []).append(name)
    for names in sorted(names_by_cause.values(), key=len, reverse=True):
        cause = failures[names[0]]
        sides = [side for side in _SIDES if cause.startswith(side)] or _SIDES
        if any(failures[name] != cause for name in names):
            cause = f"for example, {cause}"
        print_line(
            f"Failed {', '.join(names)}: {add_flag_hint(cause, *sides).rstrip('.')}.", is_diagnostic=True
        )
