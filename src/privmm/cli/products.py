"""`privmm multiply` and `privmm batch`."""

import contextlib
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from privmm.cli.connection import open_client, pass_target
from privmm.cli.inputs import (
    LocalPath,
    add_input_options,
    explain_flags,
    pop_input_options,
    report_fixed_point,
)
from privmm.cli.options import (
    POSITIVE_INTEGER,
    POSITIVE_NUMBER,
    SIZE,
    add_option,
    combine_options,
    fleet_options,
)
from privmm.cli.output import format_shape, print_json, print_line
from privmm.errors import InvalidInputError, JobFailedError, PrivmmError

if TYPE_CHECKING:
    from privmm.client import Client, Job, Matrix

deadline_option = add_option(
    "--deadline-s", type=POSITIVE_NUMBER, default=43200.0, help="A job fails this long after its submission."
)
as_float_option = add_option(
    "--as-float", is_flag=True, help="Write decimals in place of fixed-point integers."
)
tolerance_option = add_option(
    "--tolerance",
    type=click.FloatRange(min=0),
    show_default="1% of a column's typical sum of |a| x |b|",
    help="The largest error that rounding the inputs may cause in a score.",
)
_run_options = combine_options(
    tolerance_option,
    as_float_option,
    deadline_option,
    add_option("--wait-for-workers", is_flag=True, help="Submit even if too few workers are active yet."),
    add_option("--local", is_flag=True, help="Use a temporary cluster on this machine."),
    fleet_options,
)


@click.command("multiply")
@click.argument("a", type=LocalPath(exists=True))
@click.argument("b", type=LocalPath(exists=True))
@add_option("--output", "-o", type=LocalPath(), required=True, help="A .npy, .parquet, .csv or .tsv file.")
@add_input_options("a")
@add_input_options("b", "--fractional-bits", "b_fractional_bits")
@_run_options
@pass_target
def multiply_files(
    a: Path,
    b: Path,
    output: Path,
    as_float: bool,
    deadline_s: float,
    tolerance: float | None,
    **arguments: Any,
) -> None:
    """Multiply the matrices in two files."""
    from privmm.client import as_completed
    from privmm.client.formats import check_output_path
    from privmm.client.temporary_inputs import TEMPORARY_LIFETIME_S

    options = [pop_input_options(arguments, side) for side in ("a", "b")]
    check_output_path(output)
    if output.exists() and any(output.samefile(path) for path in (a, b)):
        raise InvalidInputError(f"the output {output} is also an input: choose another --output")
    _check_shapes((a, b), options)
    is_interactive = sys.stderr.isatty()
    with open_client(**arguments) as client, contextlib.ExitStack() as cleanup:

        def delete_later(record: Any) -> Any:
            cleanup.callback(_try_delete, client, record)
            return record

        matrices = []
        for side, path, keywords in zip("ab", (a, b), options, strict=True):
            with explain_flags(side):
                matrices.append(
                    delete_later(
                        client.upload(path, ttl_s=TEMPORARY_LIFETIME_S, progress=is_interactive, **keywords)
                    )
                )
        with explain_flags("a", "b"):
            job = delete_later(
                client.submit(
                    *matrices, deadline_s=deadline_s, result_ttl_s=TEMPORARY_LIFETIME_S, tolerance=tolerance
                )
            )
        list(as_completed([job], progress=is_interactive))
        save_product(job, output, as_float)
    print_line(f"Wrote the {format_shape(job.shape)} product to {output}.")
    error, path = max(
        (matrix.max_rounding_error, path) for matrix, path in zip(matrices, (a, b), strict=True)
    )
    report_fixed_point(job.fractional_bits, as_float, error, path.name, job.info.error_bound or 0.0)


def save_product(job: "Job", path: Path, as_float: bool) -> None:
    from concurrent.futures import CancelledError

    try:
        job.save(path, as_float=as_float)
    except CancelledError as error:
        raise JobFailedError(str(error)) from error


def _try_delete(client: "Client", record: "Job | Matrix") -> None:
    with contextlib.suppress(PrivmmError):
        client.delete(record)


def _check_shapes(paths: tuple[Path, Path], options: list[dict[str, Any]]) -> None:
    """Refuse unreadable files and mismatched shapes before any upload."""
    from privmm.client.formats import open_source
    from privmm.protocol.api import check_inner_dimension

    sources = []
    for side, path, keywords in zip("ab", paths, options, strict=True):
        reader_options = {key: value for key, value in keywords.items() if key != "public"}
        with explain_flags(side), open_source(path, **reader_options) as source:
            sources.append(source)
    a, b = sources
    if b.row_count is not None and (a.column_names is None or b.row_ids is None):
        with explain_flags("a"):
            check_inner_dimension(a.column_count, b.row_count)


@click.command("batch")
@add_option(
    "--features",
    type=LocalPath(exists=True, file_okay=False),
    required=True,
    help="Left factors, one a file.",
)
@add_option(
    "--weights",
    type=LocalPath(exists=True, file_okay=False),
    required=True,
    help="Right factors, one a file.",
)
@add_option(
    "--output",
    "-o",
    type=LocalPath(file_okay=False),
    required=True,
    help="Receives <features>__<weights>.<format>.",
)
@add_option(
    "--format",
    "output_format",
    type=click.Choice(["npy", "parquet", "csv", "tsv", "csv.gz", "tsv.gz"]),
    default="npy",
    help="Tables keep row IDs and column names; npy does not.",
)
@add_input_options("features")
@add_input_options("weights", "--fractional-bits", "weights_fractional_bits")
@add_option(
    "--window", type=POSITIVE_INTEGER, default=2, help="Groups of feature files on the cluster at once."
)
@add_option(
    "--result-space",
    "result_limit_bytes",
    type=SIZE,
    show_default="half of the cluster's free space",
    help="Limit on the products that are submitted and not yet downloaded, such as 50GB.",
)
@add_option("--json", "as_json", is_flag=True, help="Print the summary as JSON.")
@_run_options
@pass_target
def run_batch(
    features: Path,
    weights: Path,
    output: Path,
    output_format: str,
    window: int,
    result_limit_bytes: int | None,
    as_json: bool,
    as_float: bool,
    deadline_s: float,
    tolerance: float | None,
    **arguments: Any,
) -> None:
    """Multiply every feature file by every weight file.

    A rerun computes only the outputs that are missing or whose inputs have changed.
    """
    from privmm.cli.batch.budget import ResultBudget, choose_result_limit
    from privmm.cli.batch.ledger import open_ledger
    from privmm.cli.batch.plan import estimate_input_bytes, list_inputs, list_products
    from privmm.cli.batch.runner import BatchRunner, summarize_batch

    unscored: dict[str, str] = {}
    feature_files = list_inputs(features, "features", pop_input_options(arguments, "features"), unscored)
    weight_files = list_inputs(weights, "weights", pop_input_options(arguments, "weights"), unscored)
    products = list_products(feature_files, weight_files, output, output_format, as_float)
    with open_ledger(output) as ledger:
        missing = [product for product in products if not ledger.is_complete(product)]
        failures: dict[str, str] = {}
        if missing or (ledger.has_cluster_data and not arguments["local"]):
            arguments["wait_for_workers"] |= not missing
            try:
                with open_client(**arguments) as client:
                    if result_limit_bytes is None:
                        input_bytes = estimate_input_bytes(missing, window)
                        result_limit_bytes = choose_result_limit(client.get_cluster_status(), input_bytes)
                    budget = ResultBudget(result_limit_bytes)
                    runner = BatchRunner(
                        client,
                        ledger,
                        missing,
                        deadline_s=deadline_s,
                        as_float=as_float,
                        tolerance=tolerance,
                        budget=budget,
                    )
                    failures = runner.run(window, len(products))
            except (KeyboardInterrupt, PrivmmError, OSError):
                complete_count = sum(map(ledger.is_complete, products))
                message = (
                    f"{complete_count} of {len(products)} outputs are complete; a rerun resumes the batch."
                )
                print_line(message, is_diagnostic=True)
                raise
        summary = summarize_batch(ledger, products, len(missing), failures)
    failures |= unscored
    if as_json:
        print_json(summary)
    else:
        print_line(
            f"{summary.computed_count} computed, {summary.skipped_count} already complete, "
            f"{len(failures)} failed. Outputs are in {output}."
        )
        report_fixed_point(
            summary.fractional_bits, as_float, summary.max_rounding_error, summary.max_rounding_file, 0.0
        )
    _report_failures(failures, output)
    if failures:
        raise click.ClickException(f"{len(failures)} products or inputs failed; a rerun retries only these")


def _report_failures(failures: dict[str, str], output_directory: Path) -> None:
    """Print each cause once, because one bad file fails all of its products."""
    names_by_cause: dict[str, list[str]] = {}
    for name, cause in sorted(failures.items()):
        names_by_cause.setdefault(cause, []).append(name)
    for cause, names in names_by_cause.items():
        is_outdated = any((output_directory / name).exists() for name in names)
        note = " Existing files of these names are outdated." if is_outdated else ""
        print_line(f"Failed {', '.join(names)}: {cause.rstrip('.')}.{note}", is_diagnostic=True)
