"""Conversion of row IDs and column names to text, and the options that supply them."""

from collections.abc import Iterable, Sequence

from privmm.errors import InvalidInputError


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
