"""The rule that a term is 0 only if its name is truly absent from the other input.

A name is not absent if the features have it in another role, or in another spelling. Neither is ever used in
its place, because that would be a guess: the pair is refused, and ignore_columns declares the name absent.
"""

import re
import unicodedata
from collections.abc import Callable, Collection, Sequence
from decimal import Decimal

from privmm.chunks.labels import Axis
from privmm.client.formats.names import NULL_SPELLINGS, format_names, remove_invisible_characters
from privmm.errors import FailureKind, InvalidInputError

_FLOAT_PATTERN = re.compile(r"-?[0-9]+\.0|-?[0-9](\.[0-9]+)?e\+[0-9]{1,2}")
_NUMBER_PATTERN = re.compile(r"(?P<leading>0*)(?P<whole>[0-9]+)(?:(?P<decimals>\.[0-9]+?)(?P<trailing>0*))?")


def check_unread_names(features: Axis, row_ids: Sequence[str], allows_absent_features: bool = False) -> None:
    """Refuse a weight without a feature, if the features have its name in another role."""
    if not features.unread_names or features.labels == row_ids:
        return
    items_by_spelling = {_fold_spelling(name): (name, role) for name, role in features.unread_names}
    for row_id in sorted(set(row_ids).difference(features.labels or ())):
        if item := items_by_spelling.get(_fold_spelling(row_id)):
            advice = " For a term of 0, list it in ignore_columns." if allows_absent_features else ""
            raise InvalidInputError(
                f"The features have no column for the weight {row_id!r}: {item[0]!r} {item[1]}.{advice}",
                kind=FailureKind.DIFFERENT_NAMES,
            )


def check_absent_names(
    features: Axis,
    weights: Axis,
    intercept: str | None,
    allows_absent_features: bool,
    is_listed: Callable[[str], bool],
) -> None:
    """Refuse a name that only one side has, and whose term would be 0, unless it is truly absent.

    `is_listed` accepts the names that any model of the batch lists, so each is a code in its own right.
    """
    names, row_ids = features.labels or (), weights.labels or ()
    check_unread_names(features, row_ids, allows_absent_features)
    id_set = set(row_ids)
    unlisted_names, absent_ids = [name for name in names if name not in id_set], id_set.difference(names)
    if intercept is not None and (pairs := _find_near_names([intercept], absent_ids)):
        raise InvalidInputError(
            f"The weights list {pairs[0][1]!r}, but intercept is {intercept!r}. Use one spelling in both.",
            kind=FailureKind.DIFFERENT_NAMES,
        )
    # In a long table, some rows may have a null, or another spelling of a name that other rows match.
    unknown_codes = [name for name in unlisted_names if not is_listed(name)] if features.is_long_table else []
    if null_codes := sorted(NULL_SPELLINGS.intersection(unknown_codes)):
        raise InvalidInputError(
            f"The features have rows with a missing code ({format_names(null_codes)}). Fill it in or remove "
            "the rows, or list that text in ignore_columns to leave them out.",
            kind=FailureKind.DIFFERENT_NAMES,
        )
    pairs = _find_near_names(unlisted_names, absent_ids) or _find_near_names(unknown_codes, id_set)
    if weights.is_long_table and not pairs:
        pairs = _find_near_names(names, absent_ids)
    pairs += _find_unpadded_names(unlisted_names, absent_ids, names, row_ids)
    pairs += [pair[::-1] for pair in _find_unpadded_names(absent_ids, unlisted_names, row_ids, names)]
    if pairs:
        raise InvalidInputError(
            f"The features have {format_names([name for name, _ in pairs])} where the weights have "
            f"{format_names([row_id for _, row_id in pairs])}. They differ only in white space, letter case, "
            "invisible characters or formatting. Use one spelling in both, or list the features' "
            "name in ignore_columns if it is another feature.",
            kind=FailureKind.DIFFERENT_NAMES,
        )


def _fold_spelling(name: str) -> str:
    """Return `name` without its white space, letter case, invisible characters and a float's format."""
    text = unicodedata.normalize("NFC", remove_invisible_characters(name)).replace(" ", "").casefold()
    text = text.lstrip("#'")  # Text may lose the mark of a comment, or gain a spreadsheet's escape.
    if not _FLOAT_PATTERN.fullmatch(text):
        return text
    return text.removesuffix(".0") if text.endswith(".0") else f"{Decimal(text):f}"


def _find_near_names(names: Collection[str], other_names: Collection[str]) -> list[tuple[str, str]]:
    if not (names and other_names):
        return []
    others_by_spelling = {_fold_spelling(other): other for other in sorted(other_names)}
    return [(name, other) for name in names if (other := others_by_spelling.get(_fold_spelling(name)))]


def _match_numbers(names: Collection[str]) -> list[re.Match[str]]:
    return list(filter(None, map(_NUMBER_PATTERN.fullmatch, names)))


def _remove_padding(match: re.Match[str]) -> str:
    """Return what a column of numbers keeps of a name: 42 of 042, and 250.1 of 250.10."""
    return _fold_spelling(match["whole"] + (match["decimals"] or ""))


def _has_fixed_scale(axis: Collection[str]) -> bool:
    """Return whether all names are numbers with equally many decimals, as those of a DECIMAL column are."""
    return len({len(name.partition(".")[2]) for name in axis}) == 1 and len(_match_numbers(axis)) == len(axis)


def _find_unpadded_names(
    names: Collection[str], other_names: Collection[str], axis: Collection[str], other_axis: Collection[str]
) -> list[tuple[str, str]]:
    """Pair each of `names` with one of `other_names` that has further zeros, and is otherwise the same.

    If any name of `axis`, which has all of `names`, has such a zero, no column of numbers has lost that kind.
    """
    padded = [match for match in _match_numbers(sorted(other_names)) if match["leading"] or match["trailing"]]
    if not (names and padded):
        return []
    numbers = _match_numbers(axis)
    kinds = {kind for kind in ("leading", "trailing") if not any(match[kind] for match in numbers)}
    if _has_fixed_scale(other_axis) and not _has_fixed_scale(axis):  # That column has added them.
        kinds.add("trailing")
    others = {_remove_padding(match): match[0] for match in padded if any(map(match.group, kinds))}
    keys = {name: _fold_spelling(name) for name in names}
    keys |= {match[0]: _remove_padding(match) for match in _match_numbers(names)}
    return [(name, others[key]) for name, key in sorted(keys.items()) if key in others]
