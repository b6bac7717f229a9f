"""Row IDs and column names: their conversion to text, their checks and their listing in errors."""

from collections import Counter
from collections.abc import Iterable, Sequence

from privmm.errors import InvalidInputError

_MAX_LISTED_NAME_COUNT = 10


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
        if label is None or label != label:
            raise InvalidInputError(
                f"{description}, row {first_row + len(labels)}: missing row ID. Fill it in or remove the row."
            )
        labels.append(label if type(label) is str else format_label(label))
    return labels


def check_label_count(description: str, option_name: str, labels: Sequence[str], count: int) -> None:
    if len(labels) != count:
        raise InvalidInputError(f"{option_name} has {len(labels)} entries, but {description} needs {count}.")


def is_counter(labels: Sequence[str], starts: Sequence[int] = (0, 1)) -> bool:
    """Return whether labels are consecutive integers that begin at one of starts."""
    return any(all(label == str(number) for number, label in enumerate(labels, start)) for start in starts)


def check_unique_names(names: Sequence[str], description: str) -> None:
    if duplicates := [name for name, count in Counter(names).items() if count > 1]:
        raise InvalidInputError(f"Duplicate {description}: {format_names(duplicates)}. Make each unique.")


def format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - _MAX_LISTED_NAME_COUNT
    listing = ", ".join(map(repr, names[:_MAX_LISTED_NAME_COUNT]))
    return f"{listing} and {omitted_count} more" if omitted_count > 0 else listing
