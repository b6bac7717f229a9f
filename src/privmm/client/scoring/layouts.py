"""The columns with which cohorts are uploaded. Cohorts of one layout share one copy of each model."""

from collections.abc import Iterable
from typing import NamedTuple


class Layout(NamedTuple):
    """What the weights must be aligned with."""

    column_count: int
    column_names: tuple[str, ...] | None
    needs_complete_match: bool
    """Whether the coordinator accepts the features only with weights that have their names."""
    is_headerless: bool


def share_layouts(layouts: Iterable[Layout], pads_columns: bool) -> dict[Layout, Layout]:
    """Return the layout to upload for those of `layouts` that are named.

    It is the first that has the same names in any order, or with `pads_columns` the union of all.
    """
    groups: dict[object, list[Layout]] = {}
    for layout in dict.fromkeys(layouts):
        names = frozenset(layout.column_names or ())
        if names and len(names) == layout.column_count:
            is_padded = pads_columns and not layout.needs_complete_match
            groups.setdefault(None if is_padded else (names, layout.needs_complete_match), []).append(layout)
    shared_layouts: dict[Layout, Layout] = {}
    for group in groups.values():
        union = tuple(dict.fromkeys(name for layout in group for name in layout.column_names or ()))
        shared_layouts |= dict.fromkeys(group, group[0]._replace(column_count=len(union), column_names=union))
    return shared_layouts
