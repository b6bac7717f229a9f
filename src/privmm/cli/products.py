"""`privmm multiply`, and the options that it shares with `privmm batch`."""

import contextlib
import sys
from typing import TYPE_CHECKING, Any

import click

from privmm.cli.connection import open_client, pass_target
from privmm.cli.inputs import (
    PathOrUrlType,
    add_flag_hint,
    add_input_options,
    explain_flags,
    pop_scoring_options,
    report_fixed_point,
)
from privmm.cli.options import POSITIVE_NUMBER, add_option, combine_options, fleet_options
from privmm.cli.output import format_shape, print_line
from privmm.errors import InvalidInputError

if TYPE_CHECKING:
    from privmm.client import Job
    from privmm.client.formats import Location
    from privmm.client.scoring.options import ScoringOptions

deadline_option = add_option(
    "--deadline-s", type=POSITIVE_NUMBER, default=43200.0, help="A job fails this long after its submission."
)
output_option = add_option(
    "--output", "-o", type=PathOrUrlType(), required=True, help="A .npy, .parquet, .csv or .tsv file."
)
as_float_option = add_option(
    "--as-float",
    is_flag=True,
    help="Write decimals. Without fractional bits, decimal inputs are scaled for you.",
)
tolerance_option = add_option(
    "--tolerance",
    type=click.FloatRange(min=0),
    show_default="0.1% of a score, or of its model's spread",
    help="The largest error that rounding the inputs may cause in a score.",
)
result_bits_option = add_option(
    "--result-bits",
    type=click.IntRange(1, 64),
    help="Public bound on the product's integers, sign included; fewer bits run faster.",
)
match_by_position_option = add_option(
    "--match-by-position", is_flag=True, help="Accept a table of weights that lacks the features' names."
)
allow_duplicate_ids_option = add_option(
    "--allow-duplicate-ids", is_flag=True, help="Accept a row ID that occurs in two part files of one table."
)
run_options = combine_options(
    add_option(
        "--precision-bits",
        type=click.IntRange(2, 31),
        show_default="24",
        help="With --as-float: the public width of the scaled decimals; fewer bits run faster.",
    ),
    add_option("--intercept", metavar="NAME", help="The weight row that is added to every score."),
    add_option(
        "--missing-weights", type=click.Choice(["zero"]), help="For the features that a model does not list."
    ),
    add_option(
        "--missing-features", type=click.Choice(["zero"]), help="For the features that a cohort lacks."
    ),
    match_by_position_option,
    allow_duplicate_ids_option,
    add_option(
        "--fill-missing", metavar="VALUE", help="Replaces missing features: 0, age=54,bmi=22 or a table."
    ),
    result_bits_option,
    tolerance_option,
    as_float_option,
    deadline_option,
    add_option("--wait-for-workers", is_flag=True, help="Submit even if too few workers are active yet."),
    add_option("--local", is_flag=True, help="Use a temporary cluster on this machine."),
    fleet_options,
)


@click.command("multiply")
@click.argument("a", type=PathOrUrlType(exists=True))
@click.argument("b", type=PathOrUrlType(exists=True))
@output_option
@add_input_options("a")
@add_input_options("b", "--fractional-bits", "b_fractional_bits")
@run_options
@pass_target
def multiply_files(
    a: "Location", b: "Location", output: "Location", deadline_s: float, **arguments: Any
) -> None:
    """Multiply the matrices in two files."""
    from privmm.client import as_completed
    from privmm.client.batch.inputs import is_same_location
    from privmm.client.formats import check_output_path, get_stem
    from privmm.client.formats.suffixes import get_suffix
    from privmm.client.labels import describe_lost_ids
    from privmm.client.temporary_inputs import open_temporary_job

    def explain_errors(*sides: str) -> contextlib.AbstractContextManager[None]:
        return explain_flags(*("a" if side == "features" else "b" for side in sides))

    with explain_flags():
        scoring = pop_scoring_options(arguments, "a", "b")
    check_output_path(output)
    if any(is_same_location(output, path) for path in (a, b)):
        raise InvalidInputError(f"the output {output} is also an input: choose another --output")
    _check_inputs(a, b, scoring)
    is_interactive = sys.stderr.isatty()
    with (
        open_client(**arguments) as client,
        open_temporary_job(client, a, b, scoring, deadline_s, explain_errors, is_interactive) as opened,
    ):
        job, matrices = opened
        list(as_completed([job], progress=is_interactive))
        save_product(job, output, scoring.as_float, (get_stem(a), get_stem(b)))
    if notice := describe_lost_ids(matrices[0], get_suffix(output), bool(scoring.missing_weights)):
        print_line(add_flag_hint(f"The features {notice}.", "a"), is_diagnostic=True)
    error, name = max(
        (matrix.max_rounding_error, path.name) for matrix, path in zip(matrices, (a, b), strict=True)
    )
    error = 0.0 if job.info.is_scaled else error
    report_fixed_point(job.fractional_bits, scoring.as_float, error, name, job.info.error_bound)


def save_product(job: "Job", path: "Location", as_float: bool, names: tuple[str, str] | None = None) -> None:
    job.save(path, as_float=as_float, names=names)
    print_line(f"Wrote the {format_shape(job.shape)} product to {path}.")


def _check_inputs(a: "Location", b: "Location", scoring: "ScoringOptions") -> None:
    """Refuse unreadable files and mismatched shapes before a cluster is started or contacted."""
    from privmm.client.scoring.factors import Factor
    from privmm.client.scoring.read_settings import apply_read_settings
    from privmm.client.temporary_inputs import check_shapes
    from privmm.client.upload import UploadSource

    sources = []
    features = Factor("a", a, "features", scoring.features_options)
    weights = Factor("b", b, "weights", scoring.weights_options)
    apply_read_settings(scoring, [features], [weights])
    for factor in (features, weights):
        with explain_flags(factor.name), factor.open_source() as source:
            sources.append(UploadSource(source))
    if not scoring.changes_model:
        with explain_flags("a"):
            check_shapes(*sources)
