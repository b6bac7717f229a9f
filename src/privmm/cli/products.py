"""`privmm multiply`, and the options that it shares with `privmm batch`."""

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
    POSITIVE_NUMBER,
    add_option,
    combine_options,
    fleet_options,
)
from privmm.cli.output import format_shape, print_line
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
result_bits_option = add_option(
    "--result-bits",
    type=click.IntRange(1, 64),
    help="Public bound on the product's integers, sign included; fewer bits run faster.",
)
run_options = combine_options(
    result_bits_option,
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
@run_options
@pass_target
def multiply_files(
    a: Path,
    b: Path,
    output: Path,
    as_float: bool,
    deadline_s: float,
    tolerance: float | None,
    result_bits: int | None,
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
                    *matrices,
                    deadline_s=deadline_s,
                    result_ttl_s=TEMPORARY_LIFETIME_S,
                    tolerance=tolerance,
                    result_bits=result_bits,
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
