"""What the cluster may store of the failure of a batch's product, and how failures are grouped.

The client's message can quote row IDs, column names and values, and a batch's record outlives its data. So
only constant phrases and indexes are stored.
"""

import functools
import re
from collections.abc import Iterable

from privmm.protocol.batch_api import MAX_CAUSE_COUNT, MAX_EXAMPLE_COUNT, FailureCause

_KINDS_BY_PATTERN = {
    "the tolerance|tolerance=": "the scores would miss the tolerance",
    "missing value": "a missing value",
    "missing row ID": "a missing row ID",
    "not a whole number": "a value that is not a whole number",
    "is not a number|is not finite": "a value that is not a finite number",
    "is outside the range|is beyond": "a value that is out of range",
    "may overflow": "the product may overflow",
    "changed while": "an input changed while it was read",
    "Cannot read|cannot be decoded|does not exist": "an input or product that cannot be read",
    "not a matrix file": "a file that is not a matrix",
    "was cancelled|was deleted": "the job was cancelled or deleted",
}
_QUOTATION_PATTERN = re.compile(r"""(?<!\w)b?(?:'(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")""")
_SIDE_PATTERN = re.compile("(features|weights) ")
_LINE_PATTERN = re.compile(r"(?:,| on) line ([0-9]+)")
_CELL_PATTERN = re.compile(r"(?:,| in) row ([0-9]+)(?: \(.*?\))?, column ([0-9]+)")
_POSITION_PATTERN = re.compile(r" in row \d+, column \d+ \(zero-based\)| on line \d+")
_NUMBER_PATTERN = re.compile(r"\b\d+(?:\.\d+)?\b")
OTHER_CAUSES = "other causes"
DEADLINE_PATTERN = re.compile(r"the deadline of \S+ s passed")


def redact_cause(message: str, paths: Iterable[str] = ()) -> str:
    """Return the kind of failure that `message` describes, with its side and position if it has them.

    The user's own text does not count: quoted names and values, `paths`, and the paths below those.
    """
    side = _SIDE_PATTERN.match(message)
    for path in sorted(paths, key=len, reverse=True):
        message = re.sub(rf"(?<![\w'\"]){re.escape(path)}(?:/[^\s,:]*|(?!\w))", "PATH", message)
    message = _QUOTATION_PATTERN.sub("TEXT", message)
    kinds = (kind for pattern, kind in _KINDS_BY_PATTERN.items() if re.search(pattern, message))
    cause = next(kinds, "invalid or mismatched inputs")
    if side:
        cause = f"{side[1]}: {cause}"
    if cell := _CELL_PATTERN.search(message):
        cause += f" in row {cell[1]}, column {cell[2]} (zero-based)"
    elif line := _LINE_PATTERN.search(message):
        cause += f" on line {line[1]}"
    return cause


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
