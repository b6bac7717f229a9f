"""Alignment of labelled weight rows with labelled feature columns."""

import re
from collections import Counter
from collections.abc import Generator, Sequence
from contextlib import ExitStack

import numpy as np

from privmm.client.formats.source import READ_SIZE_BYTES, MatrixReader, MatrixSource
from privmm.client.formats.values import IntegerBlock, ValueConverter
from privmm.errors import InvalidInputError

_MAX_LISTED_NAME_COUNT = 10
_NUMBER_PATTERN = re.compile(r"[-+]?[0-9]{1,40}([.,][0-9]*)?([eE][-+]?[0-9]{1,2})?")


def get_row_order(
    feature_names: Sequence[str] | None, weight_row_ids: Sequence[str] | None
) -> list[int] | None:
    """Return the index of each feature's weight row, or None if the rows need no reordering.

    Rows are matched by position if either side is unlabelled. The counters that pandas and R
    write by default (0, 1, ... or 1, 2, ...) are not labels, unless the other side uses them too.
    """
    if feature_names is None or weight_row_ids is None:
        return None
    check_unique_names(feature_names, "feature name")
    check_unique_names(weight_row_ids, "weight row ID")
    index_by_id = {row_id: index for index, row_id in enumerate(weight_row_ids)}
    missing_names = [name for name in feature_names if name not in index_by_id]
    feature_name_set = set(feature_names)
    unused_ids = [row_id for row_id in weight_row_ids if row_id not in feature_name_set]
    if not missing_names and not unused_ids:
        order = [index_by_id[name] for name in feature_names]
        return None if order == list(range(len(order))) else order
    is_disjoint = len(missing_names) == len(feature_names) and not (
        parse_numbers(feature_names) & parse_numbers(weight_row_ids)
    )
    counter_count = is_counter(feature_names) + is_counter(weight_row_ids)
    if len(feature_names) == len(weight_row_ids) and counter_count >= (1 if is_disjoint else 2):
        return None
    problems = []
    if missing_names:
        problems.append(f"features with no weight row: {format_names(missing_names)}")
    if unused_ids:
        problems.append(f"weight rows with no feature: {format_names(unused_ids)}")
    advice = "Use the same names in both"
    if missing_names and not unused_ids:
        advice += ", or leave out a column that is no feature with id_column or ignore_columns"
    if missing_names and len(missing_names) < len(feature_names):
        advice += ". For a model of some features, set missing_weights='zero' in multiply or a batch"
    if len(unused_ids) == 1:
        advice += f". If {unused_ids[0]!r} is added to every score, name it as the intercept there"
    raise InvalidInputError(f"Feature names and weight row IDs differ; {'; '.join(problems)}. {advice}.")


def align_rows(source: MatrixSource, names: Sequence[str]) -> MatrixSource:
    """Return source with its rows in the order of names. The result takes ownership of source.

    A labelled source is read into memory at once, because its IDs are known only after the pass.
    """
    if source.row_ids is None:
        return source
    with source:
        step = max(1, READ_SIZE_BYTES // max(1, source.column_count * source.dtype.itemsize))
        rows = [row for block in source.iterate_blocks(step) for row in block]
    order = get_row_order(names, source.row_ids) or range(len(rows))

    def read_blocks(converter: ValueConverter, preferred_row_count: int) -> Generator[IntegerBlock]:
        for start in range(0, len(order), preferred_row_count):
            yield np.array([rows[index] for index in order[start : start + preferred_row_count]])

    reader = MatrixReader(
        source.description,
        len(rows),
        source.column_count,
        source.value_bits,
        read_blocks,
        source.column_names,
        [source.row_ids[index] for index in order],
        source.row_id_name,
    )
    converter = ValueConverter(source.value_bits, source.fractional_bits)
    converter.record_rounding_error(source.max_rounding_error)
    return MatrixSource(reader, converter, ExitStack())


def is_counter(labels: Sequence[str], starts: Sequence[int] = (0, 1)) -> bool:
    """Return whether labels are consecutive integers that begin at one of starts."""
    return any(all(label == str(number) for number, label in enumerate(labels, start)) for start in starts)


def parse_numbers(labels: Sequence[str]) -> set[float]:
    """Return the values of the labels that are numbers, so that 250 and 250.00 compare equal."""
    return {float(label.replace(",", ".")) for label in labels if _NUMBER_PATTERN.fullmatch(label)}


def check_unique_names(names: Sequence[str], description: str) -> None:
    if duplicates := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidInputError(f"Duplicate {description}: {format_names(duplicates)}. Make each unique.")


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    listing = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    return f"{listing} and {omitted_count} more" if omitted_count > 0 else listing
