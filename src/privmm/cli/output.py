"""Plain text and JSON output. Text from users and workers is data: it never controls the terminal."""

import contextlib
import datetime
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import click

from privmm.errors import FailureKind

_UNIT_PREFIXES = ("", "k", "M", "G", "T")
_MAX_EXAMPLE_COUNT = 10
_JSON_STREAMS_KEY = "privmm.json_streams"
"""In click's `meta`: the real standard output in a list, which is empty once the document is printed."""


def escape_text(text: str) -> str:
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def print_line(text: str, *, is_diagnostic: bool = False) -> None:
    click.echo(escape_text(text), err=is_diagnostic)


def start_json_output(context: click.Context) -> None:
    """Reserve standard output for one JSON document, until the command ends. Other text goes to stderr."""
    if _JSON_STREAMS_KEY not in context.meta:
        context.meta[_JSON_STREAMS_KEY] = [sys.stdout]
        context.find_root().with_resource(contextlib.redirect_stdout(sys.stderr))


def print_json(value: object) -> None:
    """Print the command's document. Do nothing without --json, or after the first."""
    import json

    import msgspec

    context = click.get_current_context(silent=True)
    if streams := context and context.meta.get(_JSON_STREAMS_KEY):
        click.echo(json.dumps(msgspec.to_builtins(value, enc_hook=_encode_value), indent=2), streams.pop())


def _encode_value(value: Any) -> object:
    """A NumPy scalar is a number, and a path is text."""
    return value.item() if hasattr(value, "item") else str(value)


def print_json_error(message: str, kind: FailureKind, **fields: object) -> None:
    print_json({"error": message, "kind": kind.name.lower(), "is_retryable": kind.is_transient} | fields)


def print_records(
    records: Sequence[Any], columns: Mapping[str, Callable[[Any], object]], as_json: bool
) -> None:
    """Print every field as JSON, or a table of `columns`, which maps a heading to its cell's function."""
    if as_json:
        print_json(records)
        return
    rows = [
        list(columns),
        *([escape_text(str(cell(record))) for cell in columns.values()] for record in records),
    ]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        click.echo("  ".join(map(str.ljust, row, widths)).rstrip())


def print_record(record: object, as_json: bool) -> None:
    import msgspec

    if as_json:
        print_json(record)
        return
    for key, value in msgspec.to_builtins(record).items():
        if value is not None:
            print_line(f"{key}: {format_time(value) if key.endswith('_at') else value}")


def print_bottleneck(record: Any) -> None:
    """`record` is a cluster's status, a batch's status or a batch's summary."""
    if record.bottleneck:
        print_line(f"Bottleneck: the {record.bottleneck}. To go faster, {record.bottleneck_advice}.")


def format_time(timestamp: float) -> str:
    return f"{datetime.datetime.fromtimestamp(timestamp, datetime.UTC):%Y-%m-%d %H:%M:%S}Z"


def format_duration(duration_s: float) -> str:
    return f"{duration_s:.2g} s" if duration_s < 60 else str(datetime.timedelta(seconds=round(duration_s)))


def format_quantity(value: float, unit: str) -> str:
    exponent = min(len(_UNIT_PREFIXES) - 1, (len(str(int(value))) - 1) // 3)
    return f"{value / 1000**exponent:.1f} {_UNIT_PREFIXES[exponent]}{unit}"


def format_size(size_bytes: float) -> str:
    return format_quantity(size_bytes, "B")


def format_examples(names: Sequence[str], count: int) -> str:
    """Join the first of `count` names, and say how many are left out."""
    examples = names[:_MAX_EXAMPLE_COUNT]
    return ", ".join(examples) + (f" and {count - len(examples)} more" if count > len(examples) else "")


def format_shape(shape: Sequence[int]) -> str:
    return " x ".join(map(str, shape))
