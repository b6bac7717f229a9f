"""What the cluster may store of a failure that a batch's client has found.

The client's message can quote row IDs, column names and values, and a batch's record outlives its data. So
only constant phrases and indexes are stored.
"""

import re

_KINDS_BY_PATTERN = {
    "tolerance": "the scores would miss the tolerance",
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
_SIDE_PATTERN = re.compile("(features|weights) ")
_LINE_PATTERN = re.compile(r"(?:,| on) line ([0-9]+)")
_CELL_PATTERN = re.compile(r"(?:,| in) row ([0-9]+)(?: \(.*?\))?, column ([0-9]+)")


def redact_cause(message: str) -> str:
    """Return the kind of failure that `message` describes, with its side and position if it has them."""
    kinds = (kind for pattern, kind in _KINDS_BY_PATTERN.items() if re.search(pattern, message))
    cause = next(kinds, "invalid or mismatched inputs")
    if side := _SIDE_PATTERN.match(message):
        cause = f"{side[1]}: {cause}"
    if cell := _CELL_PATTERN.search(message):
        cause += f" in row {cell[1]}, column {cell[2]} (zero-based)"
    elif line := _LINE_PATTERN.search(message):
        cause += f" on line {line[1]}"
    return f"{cause}; the batch's own summary has the details"
