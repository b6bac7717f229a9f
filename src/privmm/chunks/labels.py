"""The labels of a matrix, as its label chunks store them. No worker receives them."""

import msgspec


class Refusals(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The error messages for the uses of a matrix that its source leaves ambiguous.

    A complete match means that the features' column names and the weights' row IDs are the same set.
    """

    undeclared_rows: str | None = None
    """Raised if the rows are matched, or if their IDs are written."""
    undeclared_columns: str | None = None
    """Raised if the columns are matched, or if their names are written."""
    unproven_rows: str | None = None
    """Raised for weights without a complete match."""
    unproven_columns: str | None = None
    """Raised for features without a complete match, and for any weights: the header may be data."""
