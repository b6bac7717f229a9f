"""What the cluster may store of the failure of a batch's product, and how failures are grouped.

The client's message can quote row IDs, column names and values, and a batch's record outlives its data. So
only constant phrases and indexes are stored.
"""

import functools
import os
import re
from collections.abc import Iterable

from privmm.errors import FailureKind, InvalidInputError, PrivmmError, classify_error
from privmm.protocol.batch_api import MAX_CAUSE_COUNT, MAX_EXAMPLE_COUNT, FailureCause

_PAIR_KINDS = (FailureKind.DIFFERENT_NAMES, FailureKind.DIFFERENT_SHAPES, FailureKind.AMBIGUOUS_LABELS)
"""Either input may be at fault."""
_QUOTATION_PATTERN = re.compile(r"""(?<!\w)b?(?:'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")""")
_RANGE_PATTERN = re.compile("the product (does not fit|overflows) ")
_LINE_PATTERN = re.compile(r"(?:,| on) line ([0-9]+)")
_CELL_PATTERN = re.compile(r"(?:,| in) row ([0-9]+)(?: \(.*?\))?, column ([0-9]+)")
_POSITION_PATTERN = re.compile(r" in row \d+, column \d+ \(zero-based\)| on line \d+")
_NUMBER_PATTERN = re.compile(r"\b\d+(?:\.\d+)?\b")
OTHER_CAUSES = "other causes"
DEADLINE_PATTERN = re.compile(r"the deadline of \S+ s passed")


def redact_error(error: BaseException) -> str:
    """Return the kind of `error`, with its side and its position if it has them."""
    kind, subject = classify_error(error), error.subject if isinstance(error, PrivmmError) else None
    cause = f"{subject[0]}: {kind.value}" if subject and kind not in _PAIR_KINDS else kind.value
    if isinstance(error, OSError) and error.errno:
        return f"{cause} ({os.strerror(error.errno)})"
    # A position follows the path, which may resemble one. Quoted text is the user's.
    message = _QUOTATION_PATTERN.sub("TEXT", str(error)) if isinstance(error, InvalidInputError) else ""
    if cells := _CELL_PATTERN.findall(message):
        return "{} in row {}, column {} (zero-based)".format(cause, *cells[0])
    lines = _LINE_PATTERN.findall(message)
    return f"{cause} on line {lines[-1]}" if lines else cause


def redact_message(message: str) -> str:
    """Version 0.1.0 stored whole messages. Those that quote values hold the last words of their kind."""
    kinds = (kind for kind in FailureKind if " ".join(kind.value.split()[-2:]) in message)
    error, side = InvalidInputError(message, kind=next(kinds, None)), message.partition(" ")[0]
    error.subject = (side, "") if side in ("features", "weights") else None
    return redact_error(error)


def classify_job_error(message: str) -> FailureKind:
    """Only a product that exceeds its bound would fail again on any fleet."""
    return FailureKind.OVERFLOW if _RANGE_PATTERN.match(message) else FailureKind.JOB_FAILED


@functools.lru_cache(1024)
def get_failure_kind(cause: str) -> str:
    """Return a stored cause without what differs between products: its position, and other numbers."""
    if deadline := DEADLINE_PATTERN.match(cause):
        return deadline[0]
    return _NUMBER_PATTERN.sub("N", _POSITION_PATTERN.sub("", cause))


class FailureGroups:
    def __init__(self, failures: Iterable[FailureCause] = ()) -> None:
        self._groups: dict[str, FailureCause] = {}
        """By kind."""
        for failure in failures:
            self.add_failure(failure)

    def add_failure(self, failure: FailureCause) -> None:
        kind = get_failure_kind(failure.cause)
        if (group := self._groups.get(kind)) is not None:
            failure = _merge_failures(group.cause if group.cause == failure.cause else kind, [group, failure])
        self._groups[kind] = failure

    def list_groups(self) -> list[FailureCause]:
        """Return the most frequent first. The last of MAX_CAUSE_COUNT groups stands for all the others."""
        groups = sorted(self._groups.values(), key=lambda group: -group.count)
        if len(groups) > MAX_CAUSE_COUNT:
            groups[MAX_CAUSE_COUNT - 1 :] = [_merge_failures(OTHER_CAUSES, groups[MAX_CAUSE_COUNT - 1 :])]
        return groups


def _merge_failures(cause: str, failures: list[FailureCause]) -> FailureCause:
    names = sorted(name for failure in failures for name in failure.names)
    return FailureCause(cause, sum(failure.count for failure in failures), names[:MAX_EXAMPLE_COUNT])
