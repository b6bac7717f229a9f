"""Row IDs and column names: their conversion to text, their checks and their listing in errors."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence

from privmm.client.formats.options import ReadSettings
from privmm.errors import FailureKind, InvalidInputError

_MAX_LISTED_NAME_COUNT = 10
NULL_SPELLINGS = frozenset(
    {"NA", "N/A", "n/a", "<NA>", "NULL", "null", r"\N", "None", "nan", "NaN", ".", "#N/A", "#REF!", "#VALUE!"}
)
"""What R, pandas, SQL, SAS and spreadsheets write for a null. The case matters: Na is sodium."""
TOTAL_ROW_IDS = frozenset({"total", "totals", "total:", "grand total", "sum"})
"""In lower case."""
FLOAT_ID_PATTERN = re.compile(r"-?\d+\.0+|-?\d(\.\d+)?[eE]\+\d+")
"""How pandas, R and spreadsheets write an integer that they hold as a float."""
_FEATURE_ID_NAME_PATTERN = re.compile(r"(?i:feature)|feature \(not \w+\)")
_FEATURE_LIST_NAME_PATTERN = re.compile(r"(feature|variable|covariate)(.?(name|id))?", re.IGNORECASE)


class DefaultNames(list[str]):
    """The column names 0, 1, ... of a pandas frame. They take part in alignment, but no output has them."""


def format_label(label: object) -> str:
    if not isinstance(label, bytes):
        return str(label)
    try:
        return label.decode()
    except UnicodeError:
        raise InvalidInputError(
            f"The binary label {label!r} is not UTF-8. Convert the labels to text, or set id_column."
        ) from None


def is_feature_id_name(name: str) -> bool:
    """Return whether `name` is `feature`, which `export_weights` may follow with `(not logistic)`."""
    return bool(_FEATURE_ID_NAME_PATTERN.fullmatch(name))


def may_hold_any_text(id_name: str | None, options: ReadSettings) -> bool:
    """Return whether row IDs such as NA or 428.0 are meant as written, as the names of features are."""
    name = id_name or ""
    holds_features = is_feature_id_name(name) or _FEATURE_LIST_NAME_PATTERN.fullmatch(name)
    return bool(options.get("is_weights") or holds_features or options.get("raw_values"))


def format_ids(
    ids: Iterable[object], locate: Callable[[int], str], *, allows_null_spellings: bool, noun: str = "row ID"
) -> list[str]:
    """Return the row IDs or codes of any reader as text. Refuse one that is null or blank.

    Args:
        locate: Describes the cell at an index of `ids`.
        allows_null_spellings: Whether text such as NA is an ID, as it is in a format that has a null.
    """
    labels = [
        label if type(label) is str else "" if label is None or label != label else format_label(label)
        for label in ids
    ]
    refused_labels = {""} if allows_null_spellings else {"", *NULL_SPELLINGS}
    if refused_labels.isdisjoint(map(str.strip, labels)):
        return labels
    index = next(index for index, label in enumerate(labels) if label.strip() in refused_labels)
    label = labels[index].strip()
    advice = ", or set raw_values=True if that text is the ID" if label else ""
    raise InvalidInputError(
        f"{locate(index)}: missing {noun}{label and f' ({label!r})'}. Fill it in or remove the row{advice}.",
        kind=FailureKind.MISSING_ROW_ID,
    )


def remove_invisible_characters(label: str) -> str:
    """Remove the format and control characters, and all white space except plain spaces."""
    return label if label.isprintable() else "".join(filter(str.isprintable, label))


def format_axis_labels(
    description: str, option_name: str, labels: Iterable[object], options: ReadSettings
) -> list[str]:
    if option_name == "column_names":
        labels = list(labels)
        if any(label is None or label != label for label in labels):
            raise InvalidInputError(f"{description} has a missing column name. Fill it in.")
        return list(map(format_label, labels))
    is_any_text = may_hold_any_text(None, options)
    return format_ids(labels, lambda row: f"{description}, row {row}", allows_null_spellings=is_any_text)


def check_ordered_labels(option_name: str, labels: object) -> None:
    if isinstance(labels, set | frozenset):
        raise InvalidInputError(f"{option_name} must be a sequence: a set has no order.")
    if isinstance(labels, Mapping):
        raise InvalidInputError(
            f"{option_name} must be a sequence: the order of a mapping's keys need not be that of the matrix."
        )


def check_label_count(description: str, option_name: str, labels: Sequence[str], count: int) -> None:
    if len(labels) != count:
        raise InvalidInputError(f"{option_name} has {len(labels)} entries, but {description} needs {count}.")


def is_counter(labels: Sequence[str], starts: Sequence[int] = (0, 1)) -> bool:
    """Return whether labels are consecutive integers that begin at one of starts."""
    return any(all(label == str(number) for number, label in enumerate(labels, start)) for start in starts)


def find_duplicates(names: Sequence[str]) -> list[str]:
    return [name for name, count in Counter(names).items() if count > 1]


def check_unique_names(names: Sequence[str], description: str) -> None:
    if duplicates := find_duplicates(names):
        raise InvalidInputError(f"Duplicate {description}: {format_names(duplicates)}. Make each unique.")


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    listing = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    return f"{listing} and {omitted_count} more" if omitted_count > 0 else listing
