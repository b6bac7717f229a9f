# category_vector_labels_rows

**Found by** the tester of the format fixes, a model. An open HDF5 dataset was scored under its sibling vector `sex`. The release did so only for a
path.

**Cause.** The only text of the rows' length became the row IDs, whatever it held.

**Fix.** Text that repeats is no candidate, unless it is named like patients or features. Weights are exempt, so that a duplicate name is refused.

**Test.** tests/formats/test_container_labels.py::test_vector_of_categories_holds_no_row_ids.
