# linked_zarr_subgroup_unreadable_coordinate

**Found by** a tester, a model, as a lead.

**Symptom.** A symbolic link to a Zarr subgroup silently lost the coordinates that it inherits if one of them, or its ancestor's metadata, was unreadable.

**Cause.** `_open_outer_coordinates` took a local `PermissionError` for absence.

**Fix.** An unlabelled axis is refused if the directory of its coordinate exists, but cannot be opened. The other axis keeps its coordinate.

**Cost.** Such an axis needs `row_ids` or `column_names`. Each ancestor group is opened once for each axis.

**Test.** `tests/formats/test_denied_outer_coordinates.py`, which injects the error.
