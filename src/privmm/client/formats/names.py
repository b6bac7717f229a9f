"""Row IDs and column names: their conversion to text, their checks and their listing in errors."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence

from privmm.client.formats.options import ReadSettings
from privmm.errors import FailureKind, InvalidInputError

_MAX_LISTED_NAME_COUNT = 10
_MISSING_IDS = frozenset(
    {"NA", "N/A", "n/a", "<NA>", "NULL", "null", r"\N", "None", "nan", "NaN", ".", "#N/A", "#REF!", "#VALUE!"}
)
"""What R, pandas, SQL, SAS and spreadsheets write for a null. The case matters: Na is sodium."""
FEATURE_ID_NAME_PATTERN = re.compile(r"(feature|variable|covariate)(.?(name|id))?", re.IGNORECASE)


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


def format_row_ids(description: str, ids: Iterable[object], first_row: int = 0) -> list[str]:
    labels: list[str] = []
    for label in ids:
        if label is None or label != label or (isinstance(label, str | bytes) and not label.strip()):
            raise InvalidInputError(
                f"{description}, row {first_row + len(labels)}: missing row ID. "
                "Fill it in or remove the row.",
                kind=FailureKind.MISSING_ROW_ID,
            )
        labels.append(label if type(label) is str else format_label(label))
    return labels


def check_text_ids(
    ids: Sequence[str], id_name: str | None, options: ReadSettings, locate: Callable[[int], str]
) -> None:
    """Refuse the spelling of a null among IDs whose format has no null. A feature may have such a name."""
    holds_features = options.get("is_weights") or FEATURE_ID_NAME_PATTERN.fullmatch(id_name or "")
    if holds_features or options.get("raw_values") or _MISSING_IDS.isdisjoint(ids):
        return
    row = next(row for row, row_id in enumerate(ids) if row_id in _MISSING_IDS)
    raise InvalidInputError(
        f"{locate(row)}: missing row ID ({ids[row]!r}). Fill it in or remove the row, "
        "or set raw_values=True if that text is the ID.",
        kind=FailureKind.MISSING_ROW_ID,
    )


def format_axis_labels(
    description: str, option_name: str, labels: Iterable[object], options: ReadSettings
) -> list[str]:
    if option_name == "column_names":
        labels = list(labels)
        if any(label is None or label != label for label in labels):
            raise InvalidInputError(f"{description} has a missing column name. Fill it in.")
        return list(map(format_label, labels))
    row_ids = format_row_ids(description, labels)
    check_text_ids(row_ids, None, options, lambda row: f"{description}, row {row}")
    return row_ids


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
